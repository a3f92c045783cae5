package flowlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// Closing pauses while a log refuses, for the senders that it can't know of. But open windows may be
// what fills a disk or some node's memory, and then the refusals would never end. So a leader remembers how old the flows
// are that it turns away, and while it is full or overloaded it lets the windows before those close.

const (
	// leastMemory is more than a refused sender waits to try again.
	leastMemory = 30 * time.Second
	// holderLag is how far a batch must be behind the stored flows for open windows to be waiting for it.
	holderLag = time.Minute
)

// relief is what one leader knows of the senders that its log has kept out.
type relief struct {
	// memory is how long a refusal holds its windows at least, which is as long as any outage does.
	memory time.Duration
	// newer and older are the earliest times that senders may have flows for, since turnedAt and before.
	newer, older hop.Time
	turnedAt     time.Duration
	fullUntil    time.Duration
	// Before hurriedUntil memory is leastMemory, since the node has no room for longer.
	hurriedUntil time.Duration
	// unseen pauses as the log does, but only for refusals that did not come by here. Blind says
	// that there may have been some since its last reading.
	unseen progress.Timekeeper
	blind  bool
}

// watch is called each tick. While the cluster starves, nodes refuse batches without asking the log.
func (r *relief) watch(now time.Duration, full, starving bool, pause time.Duration) {
	r.memory, r.blind = max(pause, leastMemory), r.blind || starving
	if full {
		r.fullUntil = now + r.memory
	}
	if now < r.hurriedUntil {
		r.memory = leastMemory
	}
	if r.newer == 0 || now-r.turnedAt >= r.memory {
		r.older, r.newer, r.turnedAt = cmp.Or(r.newer, hop.Forever), hop.Forever, now
	}
}

func (r *relief) keepOut(from ...hop.Time) { r.newer = max(1, min(r.newer, slices.Min(from))) }

// pass takes the clock of a count.
func (r *relief) pass(clock hop.Time) {
	if r.unseen.Clock == 0 { // What the last leader refused is not known.
		r.unseen.Paused = r.memory
	}
	r.unseen.Pass(clock, r.blind, progress.Outages{Gap: outageGap, MaxPause: r.memory})
	r.blind = false
}

// spared returns the time before which windows may close in a pause, or 0.
func (r *relief) spared(now time.Duration) hop.Time {
	if now >= r.fullUntil || r.blind || r.unseen.Clock == 0 || r.unseen.Paused > 0 {
		return 0
	}
	return min(r.newer, r.older).Floor()
}

// keepOut notes the progress that a refused batch would have given a new source.
func (a *admission) keepOut(b *wire.Batch) {
	from := hop.Time(b.CompleteBefore)
	switch earliest := hop.Time(b.Earliest); {
	case b.Flows == 0:
	case from == 0:
		from = earliest.Add(-a.slack)
	default:
		from = min(from, earliest)
	}
	a.keptOut = min(cmp.Or(a.keptOut, hop.Forever), max(from, 1))
}

// holders says whose batches a full log still takes: those that the open windows are waiting for,
// and none that would only open more. Even they get nothing of the reserve, or of memory that is short.
func (l *leader) holders(view *control.View) (before hop.Time, laggards []string) {
	if cfg := &l.m.cfg; cfg.Env.Memory().Short() || cfg.Starved != nil && cfg.Starved() {
		return 0, nil
	}
	before = max(0, min(view.SettledBefore, view.Fleet.Newest.Add(-holderLag)))
	for _, s := range view.Fleet.Behind {
		if hop.At(s.Progress) < before.Add(-view.Settings.Slack) {
			laggards = append(laggards, s.Name)
		}
	}
	return before, laggards
}

func (a *admission) isHolder(b *wire.Batch) bool {
	return hop.Time(b.Earliest) < a.settled || slices.Contains(a.laggards, string(b.Source))
}
