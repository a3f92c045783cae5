package importer

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

// The rows at 100, 110, 120 and 130 s are held. Each export has at least as many of those times, since some have come late.
func TestLateRowsDoNotMakeUpForHeldOnesThatAnExportLacks(t *testing.T) {
	for name, lacking := range map[string][]int{
		"the first":  {105, 110, 115, 120, 125, 130, 140},
		"one within": {2, 100, 105, 115, 120, 130, 140},
		"the last":   {2, 100, 105, 110, 115, 120},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, opts := startCluster(t), Options{Patience: time.Minute, SkipCovered: true}
			mustImportWith(t, cluster, Options{More: true}, rows(1, 2, 100, 110, 120, 130))
			if _, err := importWith(t, cluster, opts, rows(lacking...)); !errors.Is(err, errMayRepeat) {
				t.Fatalf("got %v", err)
			}
			mustImportWith(t, cluster, opts, rows(2, 100, 105, 110, 115, 120, 125, 130, 140))
			wantAllEnded(t, cluster, 10)
		})
	}
}

// Two observers take turns. With a row in each 7 s, none lies just a minute before the held ones.
func TestTheExportThatARefusalAsksForIsTaken(t *testing.T) {
	for _, every := range []int{1, 7} {
		export := func(from, to int) (text string, calls int) {
			for second := 0; second < to; second += every {
				if second >= from {
					text, calls = text+firewallRow(second, []string{"a", "b"}[second%2], 40000+second, "tcp,allow"), calls+1
				}
			}
			return firewallHeader + text, calls
		}
		cluster, opts := startCluster(t), Options{Patience: time.Minute, SkipCovered: true}
		for _, to := range []int{100, 200, 230} {
			text, _ := export(0, to)
			mustImportWith(t, cluster, Options{SkipCovered: true, More: true}, text)
		}
		late, _ := export(190, 400)
		_, err := importWith(t, cluster, opts, late)
		advice := regexp.MustCompile(`all its rows from (\S+) on`).FindStringSubmatch(fmt.Sprint(err))
		if advice == nil {
			t.Fatalf("got %v", err)
		}
		from, err := time.Parse(time.RFC3339, advice[1])
		if err != nil || from.Unix() <= int64(start) {
			t.Fatalf("the refusal asks for the rows from %s on: %v", advice[1], err)
		}
		asked, _ := export(int(from.Unix())-start, 400)
		mustImportWith(t, cluster, opts, asked)
		_, calls := export(0, 400)
		wantAllEnded(t, cluster, calls)
	}
}

// Half the rows reach a collector up to 30 s late. A job exports those of the last minutes, by their own times or by their arrival, and
// some runs begin within the calls that are held. It then follows the refusal, with an export that begins in time.
func TestAnExportThatBeginsLateLosesNoHeldCall(t *testing.T) {
	type row struct{ second, arrives, port int }
	refusals := 0
	for seed := range uint64(3 * *seeds) {
		j := job{t: t, r: rand.New(rand.NewPCG(seed, 0)), cluster: startCluster(t)}
		var all []row
		for second := range 600 {
			all = append(all, row{second, second + j.r.IntN(2)*j.r.IntN(30), 40000 + second})
		}
		order := func(r row) int { return r.second }
		if seed%2 == 1 {
			order = func(r row) int { return r.arrives }
		}
		slices.SortStableFunc(all, func(a, b row) int { return order(a) - order(b) })
		want := map[trueCall]int{}
		export := func(from, now int) error {
			text, calls := firewallHeader, map[trueCall]int{}
			for _, r := range all {
				if from <= order(r) && r.arrives < now {
					text, calls[trueCall{ms: 1000 * r.second, port: r.port}] = text+firewallRow(r.second, "a", r.port, "tcp,allow"), 1
				}
			}
			_, err := importWith(t, j.cluster, Options{Patience: time.Minute, SkipCovered: true, More: now < 630}, text)
			if err == nil {
				maps.Copy(want, calls)
			}
			return err
		}
		for last, now := 0, 150; last < 630; last, now = now, now+100+j.r.IntN(100) {
			err := export(min(last-j.r.IntN(90), 599), now) // An empty export would leave the calls held.
			if errors.Is(err, errMayRepeat) {
				refusals, err = refusals+1, export(last-100, now)
			}
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		if got := j.counted(); !maps.Equal(got, want) || len(holding(j.cluster)) > 0 {
			t.Errorf("seed %d: the commands that succeeded had %d calls, %d count, and %q hold", seed, len(want), len(got), holding(j.cluster))
		}
	}
	if refusals == 0 {
		t.Error("no export began too late")
	}
}

// A row that came late takes the place of each held one in turn.
func TestAnExportWithAHoleOfOneRowDoesNotSettleTheHeldOnes(t *testing.T) {
	cluster, held := startCluster(t), []int{1, 2}
	for second := 100; second < 160; second++ {
		held = append(held, second)
	}
	mustImportWith(t, cluster, Options{More: true}, rows(held...))
	late := firewallRow(130, "a", 50000, "tcp,allow")
	for hole := 2; hole < len(held); hole++ {
		text := rows(slices.Delete(slices.Clone(held), hole, hole+1)[1:]...) + late
		if _, err := importWith(t, cluster, Options{Patience: time.Minute, SkipCovered: true}, text); !errors.Is(err, errMayRepeat) {
			t.Fatalf("without the row at %d s, got %v", held[hole], err)
		}
	}
	mustImportWith(t, cluster, Options{SkipCovered: true}, rows(held[1:50]...)+late+strings.TrimPrefix(rows(held[50:]...), firewallHeader))
	wantAllEnded(t, cluster, len(held)+1)
}

func TestASketchFitsAndShowsAHoleAtAnySize(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for rows, hole := range map[int]int{1: 1, 16_000: 1, 200_000: 3} {
		all := make([]uint64, rows+rows/20) // The rest have come late.
		for i := range all {
			all[i] = rand.New(rand.NewPCG(uint64(rows), uint64(i))).Uint64()
		}
		text := sketchText(slices.Clone(all[:rows]))
		at := r.IntN(rows - hole + 1)
		if whole, holed := sketchIsAmong(text, slices.Clone(all)), sketchIsAmong(text, slices.Delete(all, at, at+hole)); len(text) > api.MaxSketchBytes || !whole || holed {
			t.Errorf("%d rows take %d bytes; they are found in all: %v, and beside a hole: %v", rows, len(text), whole, holed)
		}
	}
	if sketchIsAmong("no sketch", []uint64{1}) {
		t.Error("a damaged sketch passes")
	}
}

func TestHeldFlowsAreKnownToTheClusterBeforeAnyOtherIsSent(t *testing.T) {
	cluster := startCluster(t)
	cluster.Inject(func(ingesttest.Attempt) ingesttest.Fault { return ingesttest.Fault{Refuse: api.CodeForbidden} })
	_, err := importWith(t, cluster, Options{Patience: time.Minute, More: true}, rows(1, 2, 100, 110))
	unfinished, _ := errors.AsType[*Unfinished](err)
	if held := cluster.Imports().Held; unfinished == nil || len(held) != 1 || held[0].Flows != 2 || held[0].Source != unfinished.Source {
		t.Errorf("after %v, the cluster holds %+v", err, held)
	}
}

// Each call is from one port, so a late row changes which of the earlier ones are one call.
func TestALogThatHasGrownIsKnownThoughItsRowsAreGroupedOtherwise(t *testing.T) {
	cluster, text := startCluster(t), firewallHeader+firewallRow(100, "a", 514, "udp,allow")+firewallRow(111, "b", 514, "udp,allow")
	mustImportWith(t, cluster, Options{More: true}, text)
	text += firewallRow(110, "a", 514, "udp,allow")
	mustImportWith(t, cluster, Options{More: true}, text)
	mustImport(t, cluster, text)
	if got, want := (&job{cluster: cluster}).counted(), (map[trueCall]int{{100_000, 514, false}: 1, {110_000, 514, false}: 1}); !maps.Equal(got, want) || len(holding(cluster)) > 0 {
		t.Errorf("%v count, and %q hold", got, holding(cluster))
	}
}

func TestACaptureThatIsCutAtAnyLineEndsAsItWouldWhole(t *testing.T) {
	for _, name := range []string{"hubble-l7-denied.jsonl", "hubble-socket-outage.jsonl"} {
		data, err := os.ReadFile("../records/testdata/" + name)
		if err != nil {
			t.Fatal(err)
		}
		stamp := regexp.MustCompile(`"time": ?"([^"]+)"`)
		when := func(line string) time.Time {
			at, _ := time.Parse(time.RFC3339Nano, stamp.FindStringSubmatch(line)[1])
			return at
		}
		lines := slices.SortedStableFunc(strings.Lines(string(data)), func(a, b string) int { return when(a).Compare(when(b)) })
		whole := job{cluster: startCluster(t)}
		mustImportWith(t, whole.cluster, Options{}, strings.Join(lines, ""))
		for cut := 1; cut < len(lines); cut++ {
			j := job{cluster: startCluster(t)}
			mustImportWith(t, j.cluster, Options{More: true}, strings.Join(lines[:cut], ""))
			if _, err := importTexts(t, j.cluster, strings.Join(lines, "")); err != nil || !maps.Equal(j.counted(), whole.counted()) || len(holding(j.cluster)) > 0 {
				t.Errorf("%s, cut after line %d: %v count, want %v; %q hold: %v", name, cut, j.counted(), whole.counted(), holding(j.cluster), err)
			}
		}
	}
}
