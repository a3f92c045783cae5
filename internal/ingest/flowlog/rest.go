package flowlog

import (
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// restAfter is how long a starving log goes on writing after a watermark has moved.
const restAfter = 30 * time.Second

// rest has the watermarks as a leader last saw them, and the uptime until which their last move keeps it writing.
type rest struct {
	marks [5]hop.Time
	until time.Duration
}

// rests reports whether the log should write nothing. It keeps every entry since its oldest
// unsettled flow, so while the cluster starves it writes only for as long as that moves a watermark.
func (l *leader) rests(view *control.View) bool {
	r, s := &l.rest, l.m.state
	fixed := min(view.FixedBefore, view.Doubts.Oldest()) // There is no room for parking, so it waits for every source.
	marks := [...]hop.Time{fixed, view.SettledBefore, view.CloseBefore, view.LateBefore(), view.FinalBefore}
	// Each entry keeps a segment, so neither a new leader nor a moment of room starts that time again.
	if marks != r.marks && (r.marks != [5]hop.Time{} || view.FinalBefore < view.CloseBefore) {
		r.until = l.now() + restAfter
	}
	r.marks = marks
	return l.m.cfg.starving() && s.Open.First == 0 && !s.replaying() && view.SettledBefore >= fixed && l.now() > r.until
}
