package flowlog

import (
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// A probe in a large fleet checks its calls long after it has sent them. Its description bounds that lag.
//
// Invariant: a window closes only once every probe has checked its calls, or else with a notice.

// checkedBefore returns how far the source lets windows close.
func (s *source) checkedBefore() hop.Time { return max(0, s.Progress.Add(-s.CheckLag)) }

// unchecked returns the time that the run has sent, and may not have checked.
func (r *run) unchecked() progress.Span {
	sent := r.Watch.vouched()
	return progress.Span{From: max(sent.From, sent.To.Add(-r.CheckLag)), To: sent.To}
}

// followChecks follows a request of a run, given whether that had ended before. A probe
// that stops says first that it has no lag, unless it could not check its last calls.
func (s *state) followChecks(src *source, r *run, hadEnded bool) {
	if r.CheckLag != src.CheckLag && r.Watch.since() >= src.Described.WatchingSince {
		r.CheckLag = src.CheckLag
	}
	if r.Watch.Ended && !hadEnded {
		s.note(control.NewNotice(control.FlowsLost, src.Name, r.unchecked()))
	}
}

// noteUnchecked marks the part of a span that a source which is no longer awaited has not checked.
func (s *state) noteUnchecked(src *source, span progress.Span) {
	if src.CheckLag != 0 && !src.Stopped() {
		span.From, span.To = max(span.From, src.checkedBefore(), src.ProbedSince), min(span.To, src.Progress)
		s.note(control.NewNotice(control.FlowsLost, src.Name, span))
	}
}
