package importer

import (
	"cmp"
	"errors"
	"flag"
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
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

var seeds = flag.Int("seeds", 6, "how many histories of each kind are generated")

// A trueCall is what happened. Its time is in milliseconds after start.
type trueCall struct {
	ms, port int
	failed   bool
}

// A line is written to a log at some time.
type line struct {
	ms   int
	text string
}

// A history is some calls, and the lines that they leave in one feed.
type history struct {
	header string
	calls  map[trueCall]int
	lines  []line
}

func (h *history) write(ms int, text string) { h.lines = append(h.lines, line{ms, text}) }

// quietLog has whole seconds, no source ports and many equal rows.
func quietLog(r *rand.Rand) history {
	h := history{header: file(), calls: map[trueCall]int{}}
	for n, second := 0, 0; n < 60; n, second = n+1, second+r.IntN(6)/5*(1+r.IntN(20)) {
		h.calls[trueCall{ms: 1000 * second}]++
		h.write(1000*second, fmt.Sprintf("%d,10.0.0.1,,10.0.0.2,443\n", start+second))
	}
	return h
}

// firewalls have clocks that differ, write their rows late, and may each deny a call.
func firewalls(r *rand.Rand) history {
	h := history{header: firewallHeader, calls: map[trueCall]int{}}
	for n, second := 0, 30; n < 60; n, second = n+1, second+r.IntN(12) {
		call := trueCall{ms: 1 << 30, port: 40000 + n}
		for _, observer := range []string{"a", "b", "c"}[r.IntN(2) : 2+r.IntN(2)] {
			dated, denied := second-r.IntN(20), r.IntN(5) == 0
			call.ms, call.failed = min(call.ms, 1000*dated), call.failed || denied
			h.write(1000*(second+r.IntN(20)), firewallRow(dated, observer, call.port, map[bool]string{false: "tcp,allow", true: "tcp,deny"}[denied]))
		}
		h.calls[call]++
	}
	return h
}

// oneFirewall writes its rows in order of time.
func oneFirewall(r *rand.Rand) history {
	h := history{header: firewallHeader, calls: map[trueCall]int{}}
	for n, second := 0, 0; n < 80; n, second = n+1, second+r.IntN(12) {
		h.calls[trueCall{ms: 1000 * second, port: 40000 + n}]++
		h.write(1000*second, firewallRow(second, "a", 40000+n, "tcp,allow"))
	}
	return h
}

// handshakes are answered, refused or repeated in vain.
func handshakes(r *rand.Rand) history {
	h := history{calls: map[trueCall]int{}}
	for n, ms := 0, 0; n < 60; n, ms = n+1, ms+1+r.IntN(4000) {
		call := trueCall{ms: ms, port: 40000 + n}
		event := func(after int, reply bool, flags string) {
			text := capture(n, n+1, time.Duration(ms+after-n)*time.Millisecond)
			if reply {
				text = strings.NewReplacer(`"source"`, `"destination"`, `"destination"`, `"source"`, "source_port", "destination_port", "destination_port", "source_port", "false", "true").Replace(text)
			}
			h.write(ms+after, strings.Replace(text, `"SYN":true`, flags, 1))
		}
		event(0, false, `"SYN":true`)
		switch delay, fate := 1+r.IntN(900), r.IntN(3); {
		case fate == 0:
			event(delay, true, `"RST":true,"ACK":true`)
			call.failed = true
		case fate == 1:
			event(1000, false, `"SYN":true`)
			event(3000, false, `"SYN":true`)
			call.failed = true
		case ms/10000 == (ms+delay+1)/10000: // In a second window it would rightly be a second flow.
			event(delay, true, `"SYN":true,"ACK":true`)
			event(delay+1, false, `"ACK":true`)
		default:
			h.lines = h.lines[:len(h.lines)-1]
			continue
		}
		h.calls[call]++
	}
	return h
}

// A job imports a log as it grows and is rotated. It knows what has happened to the log, and so which advice is true.
type job struct {
	t       *testing.T
	r       *rand.Rand
	cluster *ingesttest.Cluster
	// paths has the rotated files, and then the log.
	paths []string
}

func (j *job) run(opts Options, paths ...string) error {
	j.t.Helper()
	if j.r.IntN(4) == 0 { // It is killed once, after a batch was saved.
		j.cluster.Inject(func(a ingesttest.Attempt) ingesttest.Fault {
			if carriesData(a) {
				return ingesttest.Fault{Save: true, Refuse: api.CodeForbidden}
			}
			return ingesttest.Fault{}
		})
		_, _ = importPaths(j.t, j.cluster, opts, paths...)
		j.cluster.Inject(nil)
	}
	before := len(j.cluster.State().Taken)
	_, err := importPaths(j.t, j.cluster, opts, paths...)
	if err != nil && (!errors.Is(err, errMayRepeat) || !strings.Contains(err.Error(), "give ") || len(j.cluster.State().Taken) != before) {
		j.t.Fatalf("this is no refusal that names a step: %v", err)
	}
	return err
}

func (j *job) counted() map[trueCall]int {
	calls := map[trueCall]int{}
	for _, f := range j.cluster.State().Flows {
		if f.Counts() {
			calls[trueCall{int(f.Time/1e6 - start*1e3), int(f.SrcPort), f.Failed}]++
		}
	}
	return calls
}

func (j *job) save(path, text string) {
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		j.t.Fatal(err)
	}
}

// play writes a history's lines, and imports them now and then. It stops at a refusal, and returns it.
// Whatever is in by then must be true, and after the last command all must be in.
func (j *job) play(h history, opts Options, rotates bool) error {
	slices.SortStableFunc(h.lines, func(a, b line) int { return cmp.Compare(a.ms, b.ms) })
	dir, text := j.t.TempDir(), h.header
	log := filepath.Join(dir, "log")
	for rest := h.lines; len(rest) > 0; {
		n := min(len(rest), 1+j.r.IntN(1+j.r.IntN(40)))
		for _, l := range rest[:n] {
			text += l.text
		}
		rest, opts.More = rest[n:], n < len(rest)
		j.save(log, text)
		for range 1 + j.r.IntN(2) {
			err := j.run(opts, append(j.paths, log)...)
			for call, n := range j.counted() {
				if n > h.calls[call] {
					j.t.Fatalf("%+v counts %d times, and happened %d times", call, n, h.calls[call])
				}
			}
			if err != nil {
				return err
			}
		}
		if lines := strings.SplitAfter(strings.TrimPrefix(text, h.header), "\n"); opts.More && len(lines) > 4 && j.r.IntN(3) == 0 { // An export that overlaps it.
			j.save(log+".cut", h.header+strings.Join(lines[1:len(lines)/2], ""))
			_ = j.run(Options{Patience: time.Minute, More: true}, log+".cut")
		}
		if rotates && j.r.IntN(3) == 0 { // It is copied, and truncated in place.
			j.paths = append(j.paths, filepath.Join(dir, fmt.Sprint(len(j.paths))))
			j.save(j.paths[len(j.paths)-1], text)
			text = h.header
		}
	}
	if got := j.counted(); !maps.Equal(got, h.calls) || len(holding(j.cluster)) > 0 {
		j.t.Fatalf("the cluster has %v, and the holds %q; want %v", got, holding(j.cluster), h.calls)
	}
	return nil
}

func TestEachCallOfAGrowingLogCountsOnceAsItHappenedOrTheImportIsRefused(t *testing.T) {
	for name, tc := range map[string]struct {
		generate func(*rand.Rand) history
		opts     Options
		rotates  bool
	}{
		"firewalls":        {generate: firewalls},
		"capture":          {generate: handshakes},
		"rotated captures": {generate: handshakes, rotates: true},
		"quiet log":        {generate: quietLog, opts: Options{SkipCovered: true}},
	} {
		for seed := range uint64(*seeds) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				j := job{t: t, r: rand.New(rand.NewPCG(seed, 0)), cluster: startCluster(t)}
				opts := tc.opts
				opts.Patience = time.Minute
				if err := j.play(tc.generate(j.r), opts, tc.rotates); err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}

// The job is not told of truncations. Each command must then count all its new rows, or none and say so.
func TestALogThatIsTruncatedInPlaceLosesNoRowInSilence(t *testing.T) {
	for seed := range uint64(4 * *seeds) {
		j := job{t: t, r: rand.New(rand.NewPCG(seed, 0)), cluster: startCluster(t)}
		h, log, opts := quietLog(j.r), filepath.Join(t.TempDir(), "log"), Options{Patience: time.Minute, More: true, Distinct: seed%2 == 0}
		text, pending, want := h.header, 0, 0
		for rest := h.lines; len(rest) > 0; {
			if j.r.IntN(2) == 0 {
				text, pending = h.header, 0
			}
			n := min(len(rest), 1+j.r.IntN(5))
			for _, l := range rest[:n] {
				text += l.text
			}
			rest, pending = rest[n:], pending+n
			if j.save(log, text); j.run(opts, log) == nil {
				want, pending = want+pending, 0
			}
			if got := len(j.cluster.State().Flows); got != want {
				t.Fatalf("seed %d: the commands that succeeded had %d rows, and %d count, after\n%s", seed, want, got, text)
			}
		}
	}
}

func TestHeldFlowsKeepTheirWindowsOpenUntilTheirFileComesAgain(t *testing.T) {
	for name, texts := range map[string][3]string{
		"log":     {firewallHeader + firewallRow(5, "a", 1, "tcp,allow"), firewallHeader + firewallRow(6, "b", 1, "tcp,deny"), firewallHeader + firewallRow(500, "a", 2, "tcp,allow")},
		"capture": {capture(1, 2, 5*time.Second), capture(1, 2, 11*time.Second), capture(2, 3, 500*time.Second)},
	} {
		cluster := startCluster(t)
		first := mustImportWith(t, cluster, Options{More: true}, texts[0])
		var report strings.Builder
		if first.Print(&report); !strings.Contains(report.String(), "HELD: 1 more") || len(cluster.State().Flows) > 0 {
			t.Fatalf("%s: it prints %q", name, &report)
		}
		wantRefused(t, cluster, texts[1])
		for _, opts := range []Options{{Patience: time.Minute}, {Patience: time.Minute, Distinct: true}} {
			got, err := importWith(t, cluster, opts, texts[2])
			if !errors.Is(err, errMayRepeat) || !slices.Equal(got.Holding, []string{first.Awaiting}) || !slices.Equal(holding(cluster), got.Holding) {
				t.Errorf("%s: %q hold, and the result names %q: %v", name, holding(cluster), got.Holding, err)
			}
		}
		if at := cluster.Imports().Sources[0].Progress; at.After(time.Unix(start+6, 0)) {
			t.Errorf("%s: the hold is at %v", name, at)
		}
		mustImport(t, cluster, texts[0], texts[2])
		wantAllEnded(t, cluster, 2)
	}
}

func TestACallThatIsTurnedDownJustAfterItsCaptureEndsHasFailed(t *testing.T) {
	event := func(second int, from, to, l4 string) string {
		return fmt.Sprintf(`{"flow":{"time":%q,"verdict":"FORWARDED","IP":{"source":"10.0.0.%s","destination":"10.0.0.%s"},"l4":{%s},"is_reply":%t}}`+"\n",
			stamp(time.Unix(start+int64(second), int64(from[0]))), from, to, l4, from == "2")
	}
	answered := event(2, "1", "2", `"UDP":{"source_port":40001,"destination_port":123}`) + event(2, "2", "1", `"UDP":{"source_port":123,"destination_port":40001}`)
	for _, texts := range [][2]string{
		{event(5, "1", "2", `"UDP":{"source_port":40000,"destination_port":53}`), event(5, "2", "1", `"ICMPv4":{"type":3,"code":3}`)},
		{event(5, "1", "2", `"TCP":{"source_port":40000,"destination_port":53,"flags":{"ACK":true}}`), event(6, "2", "1", `"TCP":{"source_port":53,"destination_port":40000,"flags":{"RST":true}}`)},
	} {
		later := strings.ReplaceAll(strings.ReplaceAll(answered, ":02.", ":08."), "40001", "40002")
		for _, next := range [][]string{{answered + texts[0] + texts[1] + later}, {answered + texts[0], texts[1] + later}} {
			j := job{cluster: startCluster(t)}
			mustImportWith(t, j.cluster, Options{More: true}, answered+texts[0])
			mustImport(t, j.cluster, next...)
			if want := map[trueCall]int{{2000, 40001, false}: 1, {5000, 40000, true}: 1, {8000, 40002, false}: 1}; !maps.Equal(j.counted(), want) {
				t.Errorf("got %v of %q", j.counted(), next)
			}
		}
	}
}

// Each export begins well before the one before it ended, and may have its newest row first.
func TestOverlappingExportsOfALogCountOnceThoughEachHoldsItsEndBack(t *testing.T) {
	for seed := range uint64(3 * *seeds) {
		j := job{t: t, r: rand.New(rand.NewPCG(seed, 0)), cluster: ingesttest.Start(t)}
		if seed%2 == 0 {
			j.cluster.Finalize()
		}
		h := firewalls(j.r)
		if seed%3 > 0 {
			h = oneFirewall(j.r)
		}
		slices.SortStableFunc(h.lines, func(a, b line) int { return cmp.Compare(a.ms, b.ms) })
		path, last := filepath.Join(t.TempDir(), "export"), h.lines[len(h.lines)-1].ms
		var err error
		for from, to := 0, 0; to <= last && err == nil; from = to - 200_000 {
			to += 1000 * (30 + j.r.IntN(100))
			var rows []string
			for _, l := range h.lines {
				if from <= l.ms && l.ms < to {
					rows = append(rows, l.text)
				}
			}
			if seed%3 == 2 && from <= 0 && to < 100_000 {
				slices.Reverse(rows)
			}
			j.save(path, h.header+strings.Join(rows, ""))
			err = j.run(Options{Patience: time.Minute, More: to <= last, SkipCovered: true}, path)
		}
		for call, n := range j.counted() {
			if n > h.calls[call] {
				t.Fatalf("seed %d: %+v counts %d times, and happened %d times", seed, call, n, h.calls[call])
			}
		}
		if !maps.Equal(j.counted(), h.calls) || len(holding(j.cluster)) > 0 {
			t.Errorf("seed %d: %d of %d calls count, and %q hold: %v", seed, len(j.counted()), len(h.calls), holding(j.cluster), err)
		}
	}
}

func rows(seconds ...int) (text string) {
	for _, second := range seconds {
		text += firewallRow(second, "a", 40000+second, "tcp,allow")
	}
	return firewallHeader + text
}

func TestAHeldRowThatIsOlderThanASentOneCountsWithTheNextExport(t *testing.T) {
	cluster := startCluster(t)
	mustImportWith(t, cluster, Options{More: true}, rows(10, 15, 30, 100, 20, 120))
	if _, err := importWith(t, cluster, Options{Patience: time.Minute, SkipCovered: true}, rows(130, 120, 100, 30, 20, 15)); !errors.Is(err, errMayRepeat) {
		t.Errorf("got %v for an export in another order", err)
	}
	for range 2 {
		mustImportWith(t, cluster, Options{SkipCovered: true}, rows(15, 30, 100, 20, 120, 130))
		wantAllEnded(t, cluster, 7)
	}
}

func TestTwoFilesOfOneSecondWithTheSameRowsNeedTheUsersWord(t *testing.T) {
	cluster, text := startCluster(t), file(log(0, 2, noPort))
	if _, err := importWith(t, cluster, Options{Patience: time.Minute, Distinct: true}, text, text); !errors.Is(err, errMayRepeat) {
		t.Errorf("got %v", err)
	}
	mustImportWith(t, cluster, Options{SkipCovered: true, More: true}, text, text)
	wantRefused(t, cluster, text)
	mustImportWith(t, cluster, Options{Distinct: true, Feed: "successor"}, text)
	mustImportWith(t, cluster, Options{SkipCovered: true}, text)
	wantAllEnded(t, cluster, 4)
}

func TestAnExportThatLacksHeldRowsDoesNotSettleThem(t *testing.T) {
	cluster := startCluster(t)
	mustImportWith(t, cluster, Options{More: true}, rows(1, 2, 100, 110, 120))
	for _, text := range []string{rows(2, 100, 120, 130), rows(110, 120, 130), rows(2, 100, 110)} {
		if _, err := importWith(t, cluster, Options{Patience: time.Minute, SkipCovered: true}, text); !errors.Is(err, errMayRepeat) {
			t.Errorf("got %v for\n%s", err, text)
		}
	}
	mustImportWith(t, cluster, Options{SkipCovered: true}, rows(2, 100, 110, 120, 130))
	wantAllEnded(t, cluster, 6)
}
