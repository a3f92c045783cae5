package query

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

const (
	// minOnsetFailures is how many failed flows a pair needs before its series can show
	// where they rose. It also spares a healthy fleet's questions that second reading.
	minOnsetFailures = 20
	// onsetFactor is how many times the failed share must rise for the earlier failures
	// to count as background.
	onsetFactor = 4
	// maxOnsets is how many series one reading can hold. They go to the pairs that fail most.
	maxOnsets = shard.MaxSeriesCells / MaxPoints
)

func isFailing(failed, flows int64) bool { return failed > 0 && failed*100 >= flows*api.FailingPercent }

// A failure is a pair that is failing. The whole graph gives it no LastFailed.
type failure = shard.Edge

// failures sums the ways of each pair of sorted edges, and keeps the pairs that are failing.
func failures(edges []shard.Edge) []failure {
	var found []failure
	for i := 0; i < len(edges); {
		pair := failure{Pair: edges[i].Pair, Confirmed: edges[i].Confirmed}
		for ; i < len(edges) && edges[i].Pair == pair.Pair; i++ {
			pair.Add(edges[i].Counts)
		}
		if isFailing(pair.Failed, pair.Flows) {
			found = append(found, pair)
		}
	}
	return found
}

func linkFailures(links []shard.Link) []failure {
	var found []failure
	for _, l := range links {
		if isEdge(l) && isFailing(l.Failed, l.Flows) {
			f := failure{Pair: shard.NewPair(l.Caller, l.Callee), Confirmed: l.Marks&shard.Confirmed != 0}
			f.Flows, f.Failed, f.FirstFailed = l.Flows, l.Failed, l.FirstFailed()
			found = append(found, f)
		}
	}
	return found
}

// listFailing ranks the reading's failures, and says since when each has gone on.
func (e *Engine) listFailing(r *reading, found []failure, limit int, done func([]api.Failing)) {
	var shown []failure
	for _, rank := range heaviest(len(found), limit, func(i int) int64 { return found[i].Failed },
		func(i, j int) int { return r.comparePairs(found[i].Pair, found[j].Pair) }) {
		shown = append(shown, found[rank.row])
	}
	e.findOnsets(r, shown, func() {
		list := make([]api.Failing, len(shown))
		for i, f := range shown {
			list[i] = api.Failing{
				Caller: r.names.Name(f.Pair.Caller()), Callee: r.names.Name(f.Pair.Callee()), Flows: f.Flows, Failed: f.Failed, Confirmed: f.Confirmed,
				Likely: r.likelyEdge(&f),
			}
			list[i].Since = f.FirstFailed.Start().UTC()
			if f.LastFailed != 0 {
				list[i].LastFailed = f.LastFailed.End().UTC()
			}
		}
		done(list)
	})
}

// findOnsets moves each FirstFailed past the stray failures that came before the trouble.
// If the series can't be read it leaves them, which is early and never late.
func (e *Engine) findOnsets(r *reading, found []failure, done func()) {
	var unclear []*failure
	var pairs []shard.Pair
	for i := range found {
		if f := &found[i]; f.Failed >= minOnsetFailures && f.Failed < f.Flows && len(pairs) < maxOnsets {
			unclear, pairs = append(unclear, f), append(pairs, f.Pair)
		}
	}
	if q := r.question; q.AllCallers() && q.AllCallees() || len(pairs) == 0 || r.overTime().question.Points() > MaxPoints {
		done()
		return
	}
	e.readSeries(r.plan, pairs, func(overTime *reading) {
		for i := 0; i < len(unclear) && overTime.missing == nil; i++ {
			f := unclear[i]
			start, _ := overTime.question.Point(onset(overTime.pairSeries(f.Pair, 1)))
			f.FirstFailed = clamp(start, f.FirstFailed, f.LastFailed)
		}
		done()
	})
}

func clamp(w, least, most hop.Window) hop.Window { return min(max(w, least), most) }

// onset returns the point at which the failed share rose, or 0 if it did not.
//
// It cuts the series where the failures up to then fall furthest short of the overall
// share, as a cumulative sum test does.
func onset(flows, failed []int64) int {
	type sums struct{ flows, failed float64 }
	var all, before, running sums
	for i := range flows {
		all = sums{all.flows + float64(flows[i]), all.failed + float64(failed[i])}
	}
	shortfall := func(s sums) float64 { return s.flows*all.failed - s.failed*all.flows }
	cut := 0
	for i := range flows {
		if shortfall(running) > shortfall(before) {
			cut, before = i, running
		}
		running = sums{running.flows + float64(flows[i]), running.failed + float64(failed[i])}
	}
	after := sums{all.flows - before.flows, all.failed - before.failed}
	if onsetFactor*before.failed*after.flows > after.failed*before.flows {
		return 0
	}
	for cut > 0 && isFailing(failed[cut-1], flows[cut-1]) { // Trouble seldom starts on a point's edge.
		cut--
	}
	return cut
}
