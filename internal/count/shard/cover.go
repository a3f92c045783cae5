package shard

import (
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// maxPoints bounds a series, unless its step is already a day: 30 minutes of
// windows, 3 hours of minutes, or a week of hours.
const maxPoints = 181

// Retention says which windows history keeps.
type Retention struct {
	Start hop.Window // Older windows are gone.
	Fine  hop.Window // Older windows can be read only as whole hours.
}

// RetentionOf returns what is kept as of view, which may be nil. Both bounds are
// whole hours.
func RetentionOf(view *control.View) Retention {
	if view == nil {
		return Retention{}
	}
	start := history.Floor(view.ExpiredBefore().Window(), history.Hour)
	fine := history.Floor(view.Settings.CoarseBefore(view.PublishedFinal()).Window(), history.Hour)
	return Retention{Start: start, Fine: max(start, fine)}
}

// Cover widens the times [from, to) to whole windows, or to whole hours where
// only those are kept. It does not cut off what is older than retention.
func (r Retention) Cover(from, to hop.Time) (first, end hop.Window) {
	first, end = from.Window(), to.Window()
	if end.Start() < to {
		end++
	}
	if r.Start <= first && first < r.Fine {
		first = history.Floor(first, history.Hour)
	}
	if r.Start <= end && end < r.Fine {
		end = history.Ceil(end, history.Hour)
	}
	return first, end
}

// SeriesStep returns the finest step at which the windows [from, to) are kept and
// make a series of a readable length.
func (r Retention) SeriesStep(from, to hop.Window) hop.Window {
	coarse := from < r.Fine && r.Start < min(to, r.Fine)
	for _, step := range []hop.Window{1, history.Minute, history.TenMinutes, history.Hour} {
		if (to-from)/step < maxPoints && (!coarse || step == history.Hour) {
			return step
		}
	}
	return history.Day
}

// Points returns the length of the question's series.
func (q Question) Points() int {
	if q.Step <= 0 || q.To <= q.From {
		return 0
	}
	return int((q.To-1)/q.Step-q.From/q.Step) + 1
}

// Point returns the windows [from, to) of a series' i'th point. Points are aligned
// to multiples of Step, so the first and the last may be short.
func (q Question) Point(i int) (from, to hop.Window) {
	start := history.Floor(q.From, q.Step) + hop.Window(i)*q.Step
	return max(start, q.From), min(start+q.Step, q.To)
}

// historyStart returns the oldest window that a replica answers for, and whether it
// is the disk budget that sets it.
func historyStart(catalog *history.Catalog, view *control.View) (start hop.Window, overBudget bool) {
	kept := RetentionOf(view).Start
	start = max(kept, catalog.Start, catalog.Trimmed)
	return start, catalog.Trimmed == start && start > kept
}
