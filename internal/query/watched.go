package query

import (
	"fmt"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
)

const (
	// futureAllowed is how far past the clock a range may end without a warning. An
	// asker's clock may be a little fast, and the page rounds up to a whole window.
	futureAllowed = 10 * time.Second
	// namedSpans is how many stretches of watched time a warning names.
	namedSpans = 3
)

// watched returns the parts of [from, to) that had a flow source, in order.
func (p *plan) watched(from, to hop.Time) []control.Span {
	if p.view == nil || from >= to {
		return nil
	}
	return p.view.Watched(from, to)
}

// A run is the windows [from, to).
type run struct{ from, to hop.Window }

// unwatched returns the runs among the windows [from, to) of which no instant had a flow
// source. Nobody has watched a window that has yet to begin.
func (p *plan) unwatched(from, to hop.Window) []run {
	var gaps []run
	for _, s := range p.watched(from.Start(), min(to.Start(), p.now.Window().End())) {
		if s.From.Window() > from {
			gaps = append(gaps, run{from, s.From.Window()})
		}
		from = (s.To - 1).Window() + 1
	}
	if from < to {
		gaps = append(gaps, run{from, to})
	}
	return gaps
}

// reach returns the time up to which the reading can have flows.
func (r *reading) reach() hop.Time {
	reach := max(r.asOf, r.final().Start())
	if reach <= r.question.From.Start() { // One log is far behind, and the flows are the others'.
		return r.now
	}
	return reach
}

// watchedSeconds returns how much of the windows [from, to) was watched, and has passed.
func (r *reading) watchedSeconds(from, to hop.Window) float64 {
	var total time.Duration
	for _, s := range r.watched(from.Start(), min(to.Start(), r.reach())) {
		total += time.Duration(s.To - s.From)
	}
	return total.Seconds()
}

// ofWatching warns if any of the range, as it was asked for, was not watched.
func (w *warnings) ofWatching(r *reading) {
	if r.view == nil {
		w.add(api.WarnNotObserved, "This node has not caught up, so it can't tell whether any of the range was watched.")
		return
	}
	var causes []string
	from, to := r.asked.From, min(r.asked.To, r.now)
	if from < to && len(r.unwatched(from.Window(), (to-1).Window()+1)) > 0 {
		causes = append(causes, "had no probe")
	}
	if r.asked.To > r.now.Add(futureAllowed) {
		causes = append(causes, "lies in the future")
	}
	spans := r.watched(from, to)
	if len(causes) == 0 {
		return
	}
	if len(spans) == 0 && (r.hasLoggedPart() || !r.logs.empty()) {
		w.add(api.WarnNotObserved, "No probe watched the range, so it has only the calls that access logs show.%s", describeRecord(r.watched(0, r.now)))
		return
	}
	if len(spans) == 0 {
		w.add(api.WarnNotObserved, "None of the range was watched, so it says nothing about who called: it %s.%s",
			strings.Join(causes, ", or "), describeRecord(r.watched(0, r.now)))
		return
	}
	w.add(api.WarnNotObserved, "Part of the range %s. Callers and rates are those of the time that was watched: %s.",
		strings.Join(causes, ", and part "), describeSpans(spans))
}

// describeRecord says where to look instead.
func describeRecord(all []control.Span) string {
	if len(all) == 0 {
		return ""
	}
	return fmt.Sprintf(" The cluster's flows are from %s to %s.", stamp(all[0].From), stamp(all[len(all)-1].To))
}

func describeSpans(spans []control.Span) string {
	var parts []string
	for _, s := range head(spans, namedSpans) {
		parts = append(parts, stamp(s.From)+" to "+stamp(s.To))
	}
	if more := len(spans) - len(parts); more > 0 {
		parts = append(parts, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(parts, ", ")
}
