package importer

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

func TestACallCountsAtItsEarliestRowInEveryOrder(t *testing.T) {
	for seed := range uint64(8) {
		r, cluster, want := rand.New(rand.NewPCG(seed, 0)), startCluster(t), map[loggedCall]int{}
		path, text, denied := filepath.Join(t.TempDir(), "log"), firewallHeader, map[uint16]bool{}
		for part := range 3 {
			var rows []string
			for call := range 10 {
				port, first := 40000+10*part+call, 1000
				for _, observer := range []string{"a", "b", "c"}[:1+r.IntN(3)] {
					second, action := 10*part+r.IntN(5), []string{"allow", "allow", "deny"}[r.IntN(3)]
					rows, first = append(rows, firewallRow(second, observer, port, "tcp,"+action)), min(first, second)
					denied[uint16(port)] = denied[uint16(port)] || action == "deny"
				}
				want[loggedCall{first, port}]++
			}
			r.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
			text += strings.Join(rows, "")
			interruptAt(t, cluster, Options{}, path, text)
		}
		mustImport(t, cluster, text)
		if got := countedCalls(cluster); !maps.Equal(got, want) {
			t.Errorf("seed %d: got %v, want %v", seed, got, want)
		}
		for _, f := range cluster.State().Flows {
			if f.Counts() && f.Failed != denied[f.SrcPort] {
				t.Errorf("seed %d: got %+v", seed, f)
			}
		}
	}
}

func TestAnEarlierRowOfAnImportedCallIsAWitness(t *testing.T) {
	cluster, later := startCluster(t), firewallHeader+firewallRow(7, "b", 40000, "tcp,allow")
	mustImport(t, cluster, later)
	for range 2 {
		mustImport(t, cluster, later+firewallRow(5, "a", 40000, "tcp,allow"))
	}
	if got := countedCalls(cluster); len(cluster.State().Flows) != 2 || !maps.Equal(got, map[loggedCall]int{{7, 40000}: 1}) {
		t.Errorf("got %+v", cluster.State().Flows)
	}
}

// Some of its batches may be in, and a call may have rows in two.
func TestAnImportOfAnEarlierReleaseIsFinishedAsItWasDated(t *testing.T) {
	scratch, cluster, text := startCluster(t), startCluster(t), firewallHeader+firewallRow(7, "b", 40000, "tcp,allow")+firewallRow(5, "a", 40000, "tcp,allow")
	mustImport(t, scratch, text)
	c, err := client.New(client.Config{Nodes: cluster.Nodes})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	old := scratch.Imports().Imports[0]
	old.Origin, old.State = api.ImportOrigin{}, ""
	if err := c.Post(t.Context(), api.ImportsPath, api.ImportRequest{Source: commandPrefix + "old", Feed: old.Feed, HoldAt: old.First, Imports: []api.Import{old}}, nil); err != nil {
		t.Fatal(err)
	}
	interrupt(t, cluster, text)
	mustImport(t, cluster, text)
	if got := countedCalls(cluster); !maps.Equal(got, map[loggedCall]int{{7, 40000}: 1}) {
		t.Errorf("got %v", got)
	}
}

func TestCopiesOfOneLogAreRefusedThoughCalledDistinct(t *testing.T) {
	opts := Options{Patience: time.Minute, Distinct: true}
	for name, copies := range map[string][2][]string{
		"longer":                {log(0, 100, withPort), log(0, 101, withPort)},
		"longer, with no ports": {log(0, 105, noPort), log(0, 150, noPort)},
		"longer at its start":   {log(50, 100, withPort), log(0, 100, withPort)},
		"an excerpt":            {log(45, 65, withPort), log(0, 100, withPort)},
		"overlapping":           {log(0, 100, withPort), log(85, 185, withPort)},
	} {
		cluster := startCluster(t)
		for first := range copies {
			if _, err := importWith(t, cluster, opts, file(copies[first]), file(copies[1-first])); !errors.Is(err, errMayRepeat) {
				t.Errorf("%s: got %v", name, err)
			}
		}
	}
}

func TestLogsThatAreAlikeWithinTheSecondOfTheirCutAreDistinct(t *testing.T) {
	twoPorts := func(i int) string { return withPort(i % 2) }
	for _, row := range []func(int) string{noPort, onePort, twoPorts} {
		for _, first := range []int{0, 100} {
			cluster := startCluster(t)
			mustImportWith(t, cluster, Options{Distinct: true}, file(log(first, 104, row)), file(log(104, 200, row)))
			wantAllEnded(t, cluster, 200-first)
		}
	}
}

// handovers returns captures of a minute. In each the callee has a new pod, which resets the connection of the one before.
func handovers(count int) (captures []string) {
	for n := range count {
		event := func(port, second int, flag string) string {
			text := strings.Replace(capture(port, port+1, time.Duration(60*n+second)*time.Second), "SYN", flag, 1)
			return strings.Replace(text, `"l4"`, fmt.Sprintf(`"destination":{"namespace":"shop","pod_name":"job-%d"},"l4"`, n), 1)
		}
		captures = append(captures, strings.Repeat(event(n, 5, "ACK"), min(n, 1))+event(n+1, 20, "SYN")+event(n+1, 21, "ACK"))
	}
	return captures
}

func TestACaptureWithStraysIsKnownInAnyCompany(t *testing.T) {
	captures, sliding, apart := handovers(4), startCluster(t), startCluster(t)
	for n := range captures {
		mustImport(t, sliding, captures[max(0, n-1):n+1]...)
		mustImport(t, apart, captures[n])
	}
	mustImport(t, apart, captures...)
	wantAllEnded(t, sliding, 4)
	wantAllEnded(t, apart, 4+3) // Alone, no capture shows its stray for one.
}

func TestACaptureWithStraysIsFinishedAsItWasBegun(t *testing.T) {
	captures, cluster := handovers(2), startCluster(t)
	mustImport(t, cluster, captures[0])
	interruptAt(t, cluster, Options{}, filepath.Join(t.TempDir(), "capture"), captures[1])
	mustImport(t, cluster, captures...)
	wantAllEnded(t, cluster, 3)

	cluster = startCluster(t)
	interrupt(t, cluster, captures...)
	if _, err := importTexts(t, cluster, captures[1]); err == nil || !strings.Contains(err.Error(), "captures that it had then") {
		t.Errorf("got %v", err)
	}
	mustImport(t, cluster, captures...)
	wantAllEnded(t, cluster, 2)
}

func TestALogThatEndsOnAWholeSecondByChanceIsNotTakenForRounded(t *testing.T) {
	text := func(rows ...string) string {
		return "src,dst,time\n" + strings.Join(rows, "")
	}
	row := func(port, second int, fraction string) string {
		return fmt.Sprintf("10.0.0.1:%d,10.0.0.2:443,%d%s\n", port, start+second, fraction)
	}
	next := []string{row(40001, 5, ".7"), row(40002, 9, ".1")}
	for name, tc := range map[string]struct {
		old, next []string
		refused   bool
	}{
		"another row has a fraction":  {old: []string{row(39998, 1, ".0"), row(39999, 2, ".3"), row(40000, 5, ".0")}},
		"its only row is of its own":  {old: []string{row(40000, 5, "")}},
		"its only row comes again":    {old: []string{row(40001, 5, "")}, refused: true},
		"its only row has no port":    {old: []string{row(0, 5, "")}, refused: true},
		"a next row has no port":      {old: []string{row(40000, 5, "")}, next: []string{row(0, 5, ".2")}, refused: true},
		"each of its rows is rounded": {old: []string{row(39999, 2, ".0"), row(40000, 5, ".0")}, refused: true},
	} {
		cluster := startCluster(t)
		mustImport(t, cluster, text(tc.old...))
		if _, err := importTexts(t, cluster, text(slices.Concat(tc.next, next)...)); errors.Is(err, errMayRepeat) != tc.refused || err != nil && !tc.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestDifferentLogsThatGrowAlikeAreDistinctButACopyOfOneIsNot(t *testing.T) {
	for _, row := range []func(int) string{noPort, withPort} {
		cluster, opts := startCluster(t), Options{Patience: time.Minute, Distinct: true}
		a, b := log(0, 20, noPort), log(10, 40, onePort)
		for n := range 3 {
			mustImportWith(t, cluster, opts, file(a, log(40, 40+30*n, row)), file(b, log(40, 40+30*n, row)))
		}
		if _, err := importWith(t, cluster, opts, file(a, log(40, 100, row)), file(a, log(40, 90, row))); !errors.Is(err, errMayRepeat) {
			t.Errorf("got %v", err)
		}
		wantAllEnded(t, cluster, 170)
	}
}

func TestARotatedLogIsDistinctFromAnotherLogsNewRows(t *testing.T) {
	cluster, opts := startCluster(t), Options{Distinct: true}
	mustImportWith(t, cluster, opts, file(log(0, 40, noPort)))
	mustImportWith(t, cluster, opts, file(log(0, 70, noPort)), file(log(40, 70, noPort)))
	wantAllEnded(t, cluster, 100)
}
