package query

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

const (
	// DefaultFactor is how many times a rate must rise or fall to count as changed.
	DefaultFactor = 2
	// minChangedFlows keeps chance out of the changed list: one flow against three is not news.
	minChangedFlows = 20
)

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
	plans := [...]plan{basePlan, p}
	var sides [len(plans)]graph
	e.gatherInHalves(len(plans), func(i int, finish func()) {
		e.readGraph(plans[i], func(g graph) {
			sides[i] = g
			finish()
		})
	}, func() { done(e.changesAnswer(&sides[0], &sides[1], c), nil) })
}

func (e *Engine) changesAnswer(base, r *graph, c Comparison) *api.ChangesAnswer {
	r.miss(base.missing)
	if len(base.names) > len(r.names) {
		r.names = base.names
	}
	a, baseCoverage := compare(base, r, c), e.coverage(&base.reading)
	a.Coverage, a.BaseFrom, a.BaseTo = e.coverage(&r.reading), baseCoverage.From, baseCoverage.To
	a.Stale = a.Stale || baseCoverage.Stale
	a.Warnings = withBaseWarnings(a.Warnings, baseCoverage.Warnings, &base.reading)
	return a
}

func withBaseWarnings(w warnings, ofBase []api.Warning, base *reading) []api.Warning {
	for _, b := range ofBase {
		if !slices.ContainsFunc(w, func(own api.Warning) bool { return own.Code == b.Code }) {
			w.add(b.Code, "In the earlier range: %s", b.Message)
		}
	}
	if base.totals.Flows == 0 {
		w.add(api.WarnEmptyBase, "The earlier range has no flows at all, so every edge counts as new.")
	}
	return w
}

// seconds returns how much of the range the reading's data can cover, and at least one.
func (r *reading) seconds() float64 {
	from, to := r.question.From.Start(), r.question.To.Start()
	return max(1, time.Duration(min(to, max(r.asOf, r.final().Start()))-from).Seconds())
}

// A difference is one pair in both ranges. It has no flows in a range that lacks it.
type difference struct {
	pair                   shard.Pair
	flows, baseFlows       int64
	provisional, confirmed bool
}

// pairs yields the edges of each pair in both graphs. One that lacks the pair gives a zero.
func pairs(base, r *graph) iter.Seq2[shard.Link, shard.Link] {
	return func(yield func(was, is shard.Link) bool) {
		earlier := make([]shard.Link, len(r.names)) // By caller.
		for callee := range hop.ServiceID(len(r.names)) {
			for _, was := range base.into(callee) {
				if was.Marks&shard.Relay == 0 {
					earlier[was.Caller] = was
				}
			}
			take := func(caller hop.ServiceID) (was shard.Link) {
				was, earlier[caller] = earlier[caller], was
				return was
			}
			for _, is := range r.into(callee) {
				if is.Marks&shard.Relay == 0 && !yield(take(is.Caller), is) {
					return
				}
			}
			for _, l := range base.into(callee) {
				if was := take(l.Caller); was.Flows > 0 && !yield(was, shard.Link{}) {
					return
				}
			}
		}
	}
}

func compare(base, r *graph, c Comparison) *api.ChangesAnswer {
	seconds, baseSeconds := r.seconds(), base.seconds()
	// In a redeploy, half of all pairs are ghosts that come or go.
	growth := len(r.links) - len(base.links)
	added, vanished := make([]difference, 0, max(0, growth)*9/8), make([]difference, 0, max(0, -growth)*9/8)
	var changed []difference
	for was, is := range pairs(base, r) {
		marks := was.Marks | is.Marks
		d := difference{
			pair: shard.NewPair(max(was.Caller, is.Caller), max(was.Callee, is.Callee)), flows: is.Flows, baseFlows: was.Flows,
			provisional: marks&shard.Provisional != 0 || r.missing != nil, confirmed: marks&shard.Confirmed != 0,
		}
		rate, baseRate := float64(is.Flows)/seconds, float64(was.Flows)/baseSeconds
		switch high := max(rate, baseRate); {
		case was.Flows == 0:
			added = append(added, d)
		case is.Flows == 0:
			d.provisional = d.provisional || r.final() < r.question.To // Its flows may yet come.
			vanished = append(vanished, d)
		case high >= c.Factor*min(rate, baseRate) && high*min(seconds, baseSeconds) >= minChangedFlows:
			changed = append(changed, d)
		}
	}
	list := func(ds []difference) []api.Change { return r.listChanges(ds, seconds, baseSeconds, c.Limit) }
	return &api.ChangesAnswer{
		TotalNew: len(added), TotalVanished: len(vanished), TotalChanged: len(changed),
		New: list(added), Vanished: list(vanished), Changed: list(changed), Suggestions: r.suggestions(),
	}
}

func (r *reading) listChanges(ds []difference, seconds, baseSeconds float64, limit int) []api.Change {
	rates := func(d *difference) (rate, baseRate float64) {
		return float64(d.flows) / seconds, float64(d.baseFlows) / baseSeconds
	}
	ranks := heaviest(len(ds), limit, func(i int) int64 {
		rate, baseRate := rates(&ds[i])
		return int64(math.Abs(rate-baseRate) * 1e9) // Fine enough for one flow in 30 days.
	}, func(i, j int) int { return r.comparePairs(ds[i].pair, ds[j].pair) })
	list := make([]api.Change, len(ranks))
	for i, rank := range ranks {
		d := &ds[rank.row]
		list[i] = api.Change{
			Caller: r.names[d.pair.Caller()], Callee: r.names[d.pair.Callee()], Flows: d.flows, BaseFlows: d.baseFlows,
			Provisional: d.provisional, Confirmed: d.confirmed,
		}
		list[i].Rate, list[i].BaseRate = rates(d)
	}
	return list
}
