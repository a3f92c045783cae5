package importer

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
	"github.com/leasemap/leasemap/wire"
)

const firewallHeader = "time,exporter,src_ip,src_port,dst,proto,action\n"

func firewallRow(second int, exporter string, port int, rest string) string {
	return fmt.Sprintf("%d,%s,10.0.0.1,%d,10.0.0.2:443,%s\n", start+second, exporter, port, rest)
}

// A loggedCall is a second and a source port.
type loggedCall [2]int

// A firewallLog has whole seconds, and rows that are out of order, have no port, are of ICMP, or deny an earlier call.
type firewallLog struct {
	*rand.Rand
	text        string
	now, port   int
	unconfirmed []loggedCall
	calls       map[loggedCall]int
	// apart sends the calls with no source port to a port of their own, so that no other observer's row can be of them.
	apart bool
}

func (l *firewallLog) grow() {
	for range 1 + l.IntN(8) {
		l.now += l.IntN(3)
		c := loggedCall{l.now - l.IntN(2)*l.IntN(4), 0}
		switch kind := l.IntN(6); {
		case kind == 0:
			l.text += firewallRow(c[0], "a", 0, "icmp,allow")
			continue
		case kind <= 2 && len(l.unconfirmed) > 0:
			c, l.unconfirmed = l.unconfirmed[0], l.unconfirmed[1:]
			l.text += firewallRow(max(c[0], l.now-3), "b", c[1], []string{"tcp,allow", "tcp,deny"}[l.IntN(2)])
			continue
		case kind != 3:
			l.port++
			c[1] = l.port
			l.unconfirmed = append(l.unconfirmed, c)
		}
		row := firewallRow(c[0], "a", c[1], "tcp,allow")
		if l.apart && c[1] == 0 {
			row = strings.Replace(row, ":443", ":80", 1)
		}
		l.text += row
		l.calls[c]++
	}
}

func countedCalls(cluster *ingesttest.Cluster) map[loggedCall]int {
	calls := map[loggedCall]int{}
	for _, f := range cluster.State().Flows {
		if f.Counts() {
			calls[loggedCall{int(f.Time/1e9 - start), int(f.SrcPort)}]++
		}
	}
	return calls
}

// importAsAdvised gives one command the flags that a log with no source ports is asked for, which are true of a firewallLog.
func importAsAdvised(t *testing.T, cluster *ingesttest.Cluster, opts Options, path, text string) error {
	t.Helper()
	before := len(cluster.State().Taken)
	err := importAt(t, cluster, opts, path, text)
	switch {
	case !errors.Is(err, errMayRepeat) || len(cluster.State().Taken) != before:
		return err
	case !opts.Distinct && strings.Contains(err.Error(), "no source port shows"):
		opts.Distinct = true
	case !opts.SkipCovered && strings.Contains(err.Error(), "--skip-covered") && hasOnlyOneSecond(cluster):
		opts.SkipCovered = true
	default:
		return err
	}
	return importAsAdvised(t, cluster, opts, path, text)
}

func hasOnlyOneSecond(cluster *ingesttest.Cluster) bool {
	all := cluster.Imports().Imports
	return !slices.ContainsFunc(all, func(i api.Import) bool { return !i.First.Equal(all[0].First) || !i.Last.Equal(i.First) })
}

// interruptAt has an import fail at its first batch, which is saved.
func interruptAt(t *testing.T, cluster *ingesttest.Cluster, opts Options, path, text string) {
	t.Helper()
	cluster.Inject(func(a ingesttest.Attempt) (f ingesttest.Fault) {
		if carriesData(a) {
			f.Save, f.Refuse = true, api.CodeForbidden
		}
		return f
	})
	if err := importAsAdvised(t, cluster, opts, path, text); err != nil && api.CodeOf(err) != api.CodeForbidden {
		t.Fatal(err)
	}
	cluster.Inject(nil)
}

func TestAGrowingLogCountsOnceThroughInterruptionsExpiryAndRestores(t *testing.T) {
	for seed := range uint64(32) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := firewallLog{Rand: rand.New(rand.NewPCG(seed%16, 0)), apart: seed >= 16, text: firewallHeader, now: 5, port: 40000, calls: map[loggedCall]int{}}
			cluster, opts, final, restored := startCluster(t), Options{Patience: time.Minute, Distinct: seed%2 == 0}, 0, 0
			path := filepath.Join(t.TempDir(), "log")
			for range 12 {
				held := l.now - 3
				if l.grow(); l.IntN(3) == 0 {
					interruptAt(t, cluster, opts, path, l.text)
					l.grow()
				}
				if final = max(final, held-l.IntN(8)); seed%4 < 2 {
					cluster.Expire(time.Unix(int64(start+final), 0))
				} else if l.IntN(3) == 0 {
					restored = final
					cluster.Restore(time.Unix(int64(start+final), 0))
				}
				if err := importAsAdvised(t, cluster, opts, path, l.text); err != nil {
					t.Fatalf("%v\n%s", err, l.text)
				}
				got, isLate := countedCalls(cluster), func(c loggedCall, _ int) bool { return c[0] < restored }
				maps.DeleteFunc(got, isLate)
				if maps.DeleteFunc(l.calls, isLate); !maps.Equal(got, l.calls) {
					t.Fatalf("the cluster has %v, want %v, of\n%s", got, l.calls, l.text)
				}
			}
			if result, err := importPaths(t, cluster, opts, path); err != nil || result.Refusal != nil || result.Flows[client.Saved] > 0 || len(result.Holding) > 0 {
				t.Errorf("the same log again gives %+v and %v", result, err)
			}
		})
	}
}

func TestADenialOfAnImportedCallIsAFailedWitness(t *testing.T) {
	cluster, allowed := startCluster(t), firewallHeader+firewallRow(1, "a", 40000, "tcp,allow")
	mustImport(t, cluster, allowed)
	for range 2 {
		mustImport(t, cluster, allowed+firewallRow(1, "b", 40000, "tcp,deny"))
	}
	if got := cluster.State().Flows; len(got) != 2 || !got[1].Witness || !got[1].Failed {
		t.Errorf("got %+v", got)
	}
}

func TestALogsSuccessorAtItsPathDoesNotPassForGrown(t *testing.T) {
	cluster, path, rows := startCluster(t), filepath.Join(t.TempDir(), "log"), log(0, 20, noPort)
	if err := errors.Join(importAt(t, cluster, Options{}, path, file(rows[:2])), os.Rename(path, path+".1")); err != nil {
		t.Fatal(err)
	}
	for _, opts := range []Options{{}, {Distinct: true}} {
		if err := importAt(t, cluster, opts, path, file(rows)); !errors.Is(err, errMayRepeat) {
			t.Fatalf("got %v", err)
		}
	}
	if _, err := importPaths(t, cluster, Options{Patience: time.Minute, Distinct: true}, path+".1", path); err != nil {
		t.Fatal(err)
	}
	wantAllEnded(t, cluster, 22)
}

// formerLog has each kind of row that an earlier release read otherwise.
var formerLog = firewallHeader + firewallRow(1, "a", 40001, "tcp,allow") + firewallRow(1, "b", 40001, "tcp,deny") +
	firewallRow(0, "a", 0, "icmp,allow") + firewallRow(2, "a", 53, "tcp,OTH") + firewallRow(3, "a", 8, "icmp,allow") + firewallRow(3, "a", 40003, "tcp,allow")

func TestALogIsKnownAsAnEarlierReleaseReadIt(t *testing.T) {
	// Those releases gave formerLog these digests.
	for digest, flows := range map[string]int{"8840a42724655e4d262360ab": 5, "21e1d1e1cc99c215165be4ed": 6} {
		for variant := range 4 {
			// That release would not have known the log again itself, after a denial or a row with no port.
			done, more := variant%2 == 1, strings.Repeat(firewallRow(3, "a", 0, "icmp,allow")+firewallRow(3, "b", 40003, "tcp,deny"), variant/2)
			cluster, first, last := startCluster(t), time.Unix(start, 0), time.Unix(start+3, 0)
			c, err := client.New(client.Config{Nodes: cluster.Nodes})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(c.Close)
			for _, finish := range []bool{false, done} {
				i := api.Import{Name: digest, Digest: digest, Feed: api.DefaultFeed, From: first, First: first, Last: last, To: last, Flows: flows}
				if err := c.Post(t.Context(), api.ImportsPath, api.ImportRequest{Source: commandPrefix + "old", Feed: i.Feed, HoldAt: first, Imports: []api.Import{i}, Finish: finish}, nil); err != nil {
					t.Fatal(err)
				}
			}
			for n := range 4 {
				mustImport(t, cluster, formerLog+more+strings.Repeat(firewallRow(3, "a", 8, "icmp,allow")+firewallRow(3, "a", 50000, "tcp,allow"), n+1))
				got := slices.DeleteFunc(cluster.State().Flows, func(f wire.Flow) bool { return f.Witness })
				old := len(slices.DeleteFunc(slices.Clone(got), func(f wire.Flow) bool { return f.SrcPort == 50000 }))
				if len(got)-old != n+1 || old != map[bool]int{false: flows}[done] || len(holding(cluster)) > 0 {
					t.Fatalf("%s, done: %v, step %d: got %+v, and %q hold", digest, done, n, got, holding(cluster))
				}
			}
		}
	}
}

func TestALogAndItsOlderCopyCountOnceAfterTheirStartHasExpired(t *testing.T) {
	for _, opts := range []Options{{}, {Distinct: true}} {
		cluster := startCluster(t)
		mustImport(t, cluster, file(log(0, 100, withPort)))
		mustImport(t, cluster, file(log(0, 200, withPort)))
		cluster.Expire(time.Unix(start+10, 0))
		mustImportWith(t, cluster, opts, file(log(0, 200, withPort)), file(log(0, 300, withPort)))
		wantAllEnded(t, cluster, 300)
	}
}

func TestAnOriginTakesThePlaceOfAShorterImportThatItsFileBeginsWith(t *testing.T) {
	cluster, texts := startCluster(t), []string{firewallHeader + firewallRow(0, "a", 0, "tcp,allow") + firewallRow(1, "a", 0, "tcp,allow")}
	for n := range 3 {
		texts = append(texts, texts[n]+firewallRow(2+n, "a", 40000+n, "tcp,allow")+firewallRow(2+n, "a", 0, "tcp,allow"))
	}
	for _, length := range []int{1, 0, 2, 3} {
		mustImportWith(t, cluster, Options{Distinct: true}, texts[length])
	}
	wantAllEnded(t, cluster, 8+2)
}

func TestWitnessesOfRowsThatAnEarlierReleaseImportedAreKnownAgain(t *testing.T) {
	grown := func(parts int, allowed bool) string {
		text := firewallHeader
		for n := range 2 * parts {
			if allowed {
				text += firewallRow(100*n, "a", 40000+n, "tcp,allow")
			}
			text += firewallRow(100*n, "b", 40000+n, "tcp,deny")
		}
		return text
	}
	// Release 0.5.0 made one failed flow of each two rows, and recorded no origin.
	scratch, cluster := startCluster(t), startCluster(t)
	for parts := range 3 {
		mustImport(t, scratch, grown(parts+1, false))
	}
	c, err := client.New(client.Config{Nodes: cluster.Nodes})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	for _, old := range scratch.Imports().Imports {
		old.Origin, old.State = api.ImportOrigin{}, ""
		for _, finish := range []bool{false, true} {
			if err := c.Post(t.Context(), api.ImportsPath, api.ImportRequest{Source: commandPrefix + old.Name[:8], Feed: old.Feed, HoldAt: old.First, Imports: []api.Import{old}, Finish: finish}, nil); err != nil {
				t.Fatal(err)
			}
		}
	}
	for parts := 4; parts < 8; parts++ {
		mustImport(t, cluster, grown(parts, true))
		if got := slices.DeleteFunc(cluster.State().Flows, func(f wire.Flow) bool { return f.Witness }); len(got) != 2*(parts-3) {
			t.Fatalf("%d parts give %d new flows, and the imports %+v", parts, len(got), cluster.Imports().Imports)
		}
	}
}

func TestExportsOfTwoPrecisionsThatShareASecondAreRefused(t *testing.T) {
	export := func(from, to int, fraction string) string {
		text := "time,src,dst\n"
		for n := from; n < to; n++ {
			text += fmt.Sprintf("%d%s,10.0.0.1:%d,10.0.0.2:443\n", start+n, fraction, 40000+n)
		}
		return text
	}
	cluster := startCluster(t)
	mustImport(t, cluster, export(0, 10, ""))
	if _, err := importWith(t, cluster, Options{SkipCovered: true, Patience: time.Minute}, export(5, 20, ".4")); err == nil || !strings.Contains(err.Error(), "one precision") {
		t.Errorf("got %v", err)
	}
	mustImport(t, cluster, export(10, 20, ".4"))
	if _, err := importWith(t, cluster, Options{SkipCovered: true, Patience: time.Minute}, export(15, 30, "")); err == nil || !strings.Contains(err.Error(), "one precision") {
		t.Errorf("with whole seconds last, got %v", err)
	}
	wantAllEnded(t, cluster, 20)
}

// Without the field history, this release reads the rows as 0.6.0 did.
func TestALogOfZeekIsKnownAsRelease060ReadIt(t *testing.T) {
	for _, observer := range []string{"", "a"} {
		log := func(history string, seconds int) string {
			text := "time,sensor,src,dst,proto,conn_state," + history + "\n"
			for n := range seconds {
				text += fmt.Sprintf("%d,%s,10.0.0.1:%d,10.0.0.2:443,%s\n", start+10*(n/2), observer, 40000+n, []string{"tcp,SF,ShAFf", "tcp,SH,F", "icmp,OTH,-"}[n%3])
			}
			return text
		}
		cluster := startCluster(t)
		mustImportWith(t, cluster, Options{More: true}, log("unread", 31))
		mustImport(t, cluster, log("history", 60))
		wantAllEnded(t, cluster, 40)
	}
}
