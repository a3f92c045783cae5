package fleet

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// A Recording gives the flows and lease events that playing a plan sends, to feed a system
// that is not a cluster. The plan must have one scheduler, and no hot probe, upset or outage.
type Recording struct {
	world     *World
	plan      *Plan
	scheduler *scheduler
}

// NewRecording returns the recording of a plan. The world must have the plan's shape.
func NewRecording(w *World, plan *Plan) *Recording {
	return &Recording{world: w, plan: plan, scheduler: newScheduler(w, plan, 0)}
}

// Round returns the span of the flows in every probe's kth batch. The batches fall due in its last second.
func (r *Recording) Round(k int) (from, until time.Time) {
	from = r.plan.Start.Add(time.Duration(k) * time.Second)
	return from, from.Add(2 * time.Second)
}

// Batches calls use with the kth batch of each of a part's probes, and returns their truth.
// The flows are valid during the call. Parts may be read at the same time.
func (r *Recording) Batches(k int, part Part, use func([]wire.Flow)) Truth {
	g, truth := newGenerator(r.world), Truth{}
	for n := part.Index; n < r.plan.Sources(); n += part.Of {
		use(g.batch(r.plan, r.plan.schedule(n), k, truth))
	}
	return truth
}

// Census returns the events that are sent before the plan begins.
func (r *Recording) Census() []api.Event { return slices.Collect(r.scheduler.census) }

// Arrived returns the events that have reached the sender by now, and since the last call.
func (r *Recording) Arrived(now time.Time) []api.Event {
	r.scheduler.advance(now)
	return eventsOf(r.scheduler.transit.take(now))
}

// Rest returns the events that are still in transit as the plan ends.
func (r *Recording) Rest() []api.Event {
	r.scheduler.advance(r.plan.End())
	return eventsOf(r.scheduler.transit.take(r.plan.End().Add(r.plan.lateness())))
}
