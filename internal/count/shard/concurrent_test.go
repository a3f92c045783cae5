package shard

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

func openEnv(tb testing.TB) platform.Env {
	env := must(platform.Open(tb.TempDir(), slog.New(slog.DiscardHandler)))
	tb.Cleanup(func() { _ = env.Close() })
	return env
}

// onExecutor runs f on the group's executor of a real environment, and waits for it.
func (r *testReplica) onExecutor(f func()) {
	done := make(chan struct{})
	r.executor.Do(func() {
		defer close(done)
		f()
	})
	<-done
}

func TestReadersNeverSeeHalfACorrection(t *testing.T) {
	const callers, windows = 200, 60
	c := newControl(t, 1, services)
	c.publish(0, 0)
	r := startReplica(openEnv(t), c, Config{Shards: 1, ResidentRows: 4 * callers})

	var (
		readers sync.WaitGroup
		stop    atomic.Bool
	)
	for range 2 {
		readers.Go(func() {
			for !stop.Load() {
				part, err := r.Read(callersOf(Any, day, day+windows))
				var sum int64
				for _, e := range part.Edges {
					sum += e.Flows
				}
				if err != nil || sum != part.Totals.Flows || sum%callers != 0 {
					t.Errorf("the edges have %d flows and the totals %d, with error %v", sum, part.Totals.Flows, err)
					return
				}
			}
		})
	}
	var step hop.Step
	for w := day; w < day+windows; w++ {
		for callee := range hop.ServiceID(8) { // Count a window's flows, and then move them along.
			change := flows{}
			for caller := range hop.ServiceID(callers) {
				if change[direct(caller, callee)] = 1; callee > 0 {
					change[direct(caller, callee-1)] = -1
				}
			}
			step = hop.Step{Number: step.Number + 1, Settled: w.Start(), Closed: w.Start(), Deltas: []hop.Delta{{Window: w, Rows: sortedRows(change)}}}
			r.onExecutor(func() {
				r.apply(step)
				r.keep()
			})
		}
		c.publish(w, w-8)
	}
	stop.Store(true)
	readers.Wait()
	r.onExecutor(r.Close)
}
