package shard

import "github.com/leasemap/leasemap/internal/base/hop"

// When a lease source is back from an outage, each move changes most of the windows that were
// held open, for minutes. Every question would then have to rewind and read them all for its
// look-back. So a look-back into many such rows may lack the last lagTicks of corrections.
//
// That changes no count and confirms nothing: open windows only give a look-back its relayers,
// and the last sightings of quiet callers. It never lacks a flow that has been counted.
const (
	lagTicks = 10
	// laggingRows take about 5 ms to read. With fewer, a look-back is better fresh.
	laggingRows = 200_000
)

// laggingBeforeLocked returns the window before which a question's look-back may lag where it
// is open, or zero. That is never within the question's range.
func (s *state) laggingBeforeLocked(q Question, settled hop.Window) hop.Window {
	if len(s.live) == 0 {
		return 0
	}
	before := min(q.From, s.live[len(s.live)-1].window-restingAfter)
	if s.live.in(settled, before).length() < laggingRows {
		return 0
	}
	return before
}
