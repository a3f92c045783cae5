package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

const (
	// outageChurn gives the Kestrel fleet 290 lease events a second, with its redeploys.
	outageChurn = 3 * time.Second / 235
	// inferredLag is how far a cluster keeps settling behind a source that states no progress.
	inferredLag = 100 * time.Second
	// settlingTime is what a cluster may take to settle a window when nothing is behind.
	settlingTime = 5 * time.Second
)

// StageOutage puts an outage of lease sources before a plan's load. The figures then cover the
// time after it, and the outage too if other sources go on through it at the clock's speed.
func StageOutage(plan *fleet.Plan, o fleet.Outage) {
	o.Length = o.Length.Truncate(time.Second)
	plan.Outage, plan.Warmup, plan.Duration = o, o.Timed(), o.Length+plan.Duration
	plan.Shape.ChurnEvery = min(plan.Shape.ChurnEvery, outageChurn)
}

// A CatchUp runs from a lease source's return until settling is where it would be with no
// outage, or until the load ends. Behind is how far it still had to go then.
type CatchUp struct {
	Took   time.Duration `json:"took"`
	Behind time.Duration `json:"behind,omitempty"`
}

func (w *watcher) catchUp(ctx context.Context) error {
	_, until := w.plan.Steady()
	back := w.plan.Return()
	lag := inferredLag
	if w.plan.Stated {
		lag = 2 * w.plan.MaxLate
	}
	query := client.Query{Callee: w.plan.CanariesOf(0).Callee, Since: hop.WindowLength}
	settled := hop.At(w.plan.Start).Floor().Add(-lag)
	for turn, next := 0, back; wait.Until(ctx, next); turn, next = turn+1, time.Now().Add(finalityPoll) {
		if at := w.ask(ctx, turn, query).SettledBefore; !at.IsZero() {
			settled = hop.At(at)
		}
		now := time.Now()
		usual := max(hop.At(back), hop.At(now).Add(-settlingTime)).Add(-lag).Floor()
		if settled >= usual || now.After(until) {
			w.record(func(waits *Waits) {
				waits.CatchUp = &CatchUp{Took: now.Sub(back), Behind: time.Duration(max(0, usual-settled))}
			})
			break
		}
	}
	return ctx.Err()
}

func (c CatchUp) describe(o fleet.Outage) string {
	outage := fmt.Sprintf("%v, played at %dx", o.Length, o.Speed)
	if c.Behind > 0 {
		return fmt.Sprintf("%s; NOT settled after %s: still %v behind", outage, formatSeconds(c.Took.Seconds()), c.Behind.Round(time.Second))
	}
	return fmt.Sprintf("%s; settled in %s, or %.1f%% of that", outage, formatSeconds(c.Took.Seconds()), 100*c.Took.Seconds()/o.Length.Seconds())
}
