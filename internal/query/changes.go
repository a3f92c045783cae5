package query

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// DefaultFactor is how many times a rate must rise or fall to count as changed.
const DefaultFactor = 2

// A Comparison asks how the edges of a range differ from those of Base. A zero
// Base.To means the range's start, and a zero Base.From means a base as long as the range.
type Comparison struct {
	Filter
	Base   Range
	Factor float64
}

// Changes answers GET /v1/changes.
func (e *Engine) Changes(c Comparison, done func(*api.ChangesAnswer, *api.Error)) {
	p, refusal := e.plan(shard.Edges, c.Filter)
	if refusal != nil {
		done(nil, refusal)
		return
	}
	earlier := c.Filter
	earlier.Range = Range{From: c.Base.From, To: c.Base.To, Since: max(1, time.Duration(p.question.To.Start()-p.question.From.Start()))}
	if earlier.To.IsZero() {
		earlier.To = p.question.From.Start().UTC()
	}
	basePlan, refusal := e.plan(shard.Edges, earlier)
	if refusal != nil {
		done(nil, api.Errorf(refusal.Code, "base: %s", refusal.Message))
		return
	}
	if basePlan.question.Epoch != p.question.Epoch {
		e.Changes(c, done) // Ids can be compared only within one epoch.
		return
	}
	plans := [...]plan{basePlan, p}
	var sides [len(plans)]graph
	e.gatherAtOnce(len(plans), func(i int, finish func()) {
		e.readGraph(plans[i], func(g graph) {
			sides[i] = g
			finish()
		})
	}, func() {
		base, r := &sides[0], &sides[1]
		if q := &r.question; r.merged != nil && (q.From < p.question.From || q.To > p.question.To) { // Another region has widened the range, which the base goes by.
			c.Range = Range{From: q.From.Start().UTC(), To: q.To.Start().UTC()}
			e.Changes(c, done)
			return
		}
		r.comparable = lackTheSameRegions(base.merged, r.merged)
		base.comparable = r.comparable
		e.readEnding(&r.reading, c.Latest && (c.Caller != "" || c.Callee != ""), func(end *ending) {
			e.readHints(&r.reading, func() {
				e.findStopsBeside(base, r, func(stopped []*stops) {
					e.findVerdicts(&r.reading, r.edges, r.relays, stopped, func() {
						e.readPassed(base, r, func(passed map[hop.ServiceID]passed) {
							e.compareRanges(base, r, passed, c.Factor, func(sure, doubtful differences) {
								done(e.changesAnswer(base, r, sure, doubtful, end, c), nil)
							})
						})
					})
				})
			})
		})
	})
}

// compareRanges is compare, and then reads what may put a sure change in doubt.
func (e *Engine) compareRanges(base, r *graph, passed map[hop.ServiceID]passed, factor float64, done func(sure, doubtful differences)) {
	r.miss(base.missing)
	sure, doubtful := compare(base, r, passed, factor)
	e.doubtUnseen(base, r, &sure, &doubtful, func() {
		e.doubtChance(base, r, &sure, &doubtful, func() {
			e.compareLogs(base, r, factor, &sure, &doubtful, func() { done(sure, doubtful) })
		})
	})
}

// doubtChance moves to the doubtful changes those that rare calls, schedules or bursts could have given.
func (e *Engine) doubtChance(base, r *graph, sure, doubtful *differences, done func()) {
	e.doubtRare(&base.reading, &r.reading, sure, doubtful, func() {
		e.doubtScheduled(scheduleSearches, &base.reading, &r.reading, sure, doubtful, func() {
			e.doubtBursts(&base.reading, &r.reading, sure, doubtful, done)
		})
	})
}

// findStopsBeside is findStops for a comparison. What its base lacks is read in the same round.
func (e *Engine) findStopsBeside(base, r *graph, done func([]*stops)) {
	var found []*stops
	e.gather(2, func(i int, finish func()) {
		if i == 0 {
			e.readLandings(&base.reading, finish)
		} else {
			e.findStops(&r.reading, func(stopped []*stops) { found = stopped; finish() })
		}
	}, func() { done(found) })
}

func (e *Engine) changesAnswer(base, r *graph, sure, doubtful differences, end *ending, c Comparison) *api.ChangesAnswer {
	if base.names.Len() > r.names.Len() {
		r.names = base.names
	}
	l := changeList{flows: [2]*graph{base, r}, requests: [2]*graph{base.requestGraph(), r.requestGraph()}, end: end, limit: c.Limit}
	list := func(ds []difference) []api.Change { return r.withRegions(l.list(ds), base) }
	likelyReal, likelyGhosts := r.labelNew(doubtful.added)
	earlier := e.coverage(&base.reading)
	a := &api.ChangesAnswer{
		Coverage: e.coverage(&r.reading), BaseFrom: earlier.From, BaseTo: earlier.To, BaseWatchedSeconds: earlier.WatchedSeconds,
		TotalNew: len(sure.added), TotalVanished: len(sure.vanished), TotalChanged: len(sure.changed),
		New: list(sure.added), Vanished: list(sure.vanished), Changed: list(sure.changed),
		Doubtful: api.DoubtfulChanges{
			TotalNew: len(doubtful.added), TotalVanished: len(doubtful.vanished), TotalChanged: len(doubtful.changed),
			New: list(doubtful.added), Vanished: list(doubtful.vanished), Changed: list(doubtful.changed),
			TotalLikelyReal: likelyReal, TotalLikelyGhosts: likelyGhosts,
		},
		Failures: r.listFailures("", c.Limit), Suggestions: e.suggestions(&r.reading),
	}
	if a.Stale = a.Stale || earlier.Stale; a.Stale {
		d := &a.Doubtful
		dropLatest(func(change *api.Change) { change.Latest = nil }, a.New, a.Vanished, a.Changed, d.New, d.Vanished, d.Changed)
	}
	a.Warnings = withBaseWarnings(r.appendNewUncounted(a.Warnings, base), &earlier, base.totals.Flows)
	if len(r.links)+len(base.links) == 0 && r.logs.empty() && base.logs.empty() { // Between steady pairs, no changes are a plain answer.
		a.Warnings = r.appendPending(a.Warnings)
	}
	return a
}

func withBaseWarnings(w warnings, base *api.Coverage, baseFlows int64) []api.Warning {
	for _, b := range base.Warnings {
		// Each range has its own watched time, and the other warnings would only repeat.
		if b.Code == api.WarnNotObserved || !slices.ContainsFunc(w, func(own api.Warning) bool { return own.Code == b.Code }) {
			w.add(b.Code, "In the earlier range: %s", b.Message)
		}
	}
	switch {
	case baseFlows > 0:
	case base.WatchedSeconds == 0:
		w.add(api.WarnEmptyBase, "The earlier range has no flows at all, so there is nothing to compare with.")
	default:
		w.add(api.WarnEmptyBase, "The earlier range has no flows at all, so every edge counts as new.")
	}
	return w
}
