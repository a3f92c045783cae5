package simulation

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 16, "how many schedules to run")
	processes = flag.Int("processes", 1, "how many processes share the schedules")
	showLogs  = flag.Bool("logs", false, "print the faults, the requests and the nodes' logs")
)

func TestSchedules(t *testing.T) {
	slowtest.SkipIfShort(t)
	if *processes > 1 {
		shareOut(t)
		return
	}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, plan{fleetSeed: seed, seed: seed}) })
	}
}

// shareOut runs the schedules in other processes, because Raft's randomness is global.
func shareOut(t *testing.T) {
	t.Helper()
	const share = 20
	var group errgroup.Group
	var failed atomic.Int64
	group.SetLimit(*processes)
	for first, end := *firstSeed, *firstSeed+*seeds; first < end; first += share {
		group.Go(func() error {
			cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestSchedules$", "-test.timeout=10m",
				fmt.Sprint("-seed=", first), fmt.Sprint("-seeds=", min(share, end-first)))
			cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=800")
			if out, err := cmd.CombinedOutput(); err == nil {
				t.Logf("from seed %d: passed", first)
			} else {
				failed.Add(int64(max(1, strings.Count(string(out), "--- FAIL: TestSchedules/"))))
				t.Errorf("from seed %d: %v\n%s", first, err, out)
			}
			return nil
		})
	}
	_ = group.Wait()
	t.Logf("%d of %d schedules failed", failed.Load(), *seeds)
}

func TestASeedReplaysExactly(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/8); seed++ {
		first, second := play(t, plan{fleetSeed: seed, seed: seed}), play(t, plan{fleetSeed: seed, seed: seed})
		if first.trace.Sum64() != second.trace.Sum64() || first.describe() != second.describe() {
			t.Errorf("seed %d gave two histories", seed)
		}
	}
}

// One fleet reaches clusters of different shapes in different orders, in different
// batches, and with different repeats.
func TestDeliveryAndShapeNeverChangeAFinalWindow(t *testing.T) {
	slowtest.SkipIfShort(t)
	const deliveries = 3
	for fleetSeed := *firstSeed; fleetSeed < *firstSeed+max(1, *seeds/8); fleetSeed++ {
		var first []answer
		for i := range uint64(deliveries) {
			s := play(t, plan{fleetSeed: fleetSeed, seed: fleetSeed*deliveries + i, calm: true})
			var got []answer
			for _, w := range s.oracle(api.Saved) {
				f := query.Filter{Range: query.Range{From: w.Start, To: w.Start.Add(1)}}
				got = append(got, s.askFinal(s.members[0], f, true), s.askFinal(s.members[1], f, false))
			}
			if first == nil {
				first = got
			}
			if len(got) != len(first) {
				t.Fatalf("fleet %d has %d windows in one delivery, and %d in another", fleetSeed, len(first)/2, len(got)/2)
			}
			for j, a := range got {
				if diff := first[j].counts().Diff(a.counts()); len(diff) > 0 {
					t.Fatalf("fleet %d differs in the window of %v, in delivery %d: %q", fleetSeed, a.From, i, diff)
				}
			}
		}
	}
}
