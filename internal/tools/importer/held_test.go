package importer

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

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
			cluster, opts := ingesttest.Start(t), Options{Patience: time.Minute, SkipCovered: true}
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
		cluster, opts := ingesttest.Start(t), Options{Patience: time.Minute, SkipCovered: true}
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
		j := job{t: t, r: rand.New(rand.NewPCG(seed, 0)), cluster: ingesttest.Start(t)}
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
