package query

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// The defaults and bounds of a series answer.
const (
	DefaultPoints = 60
	MaxPoints     = 360
	DefaultSeries = 20
	MaxSeries     = 200
)

// Series answers GET /v1/series, in at most the given number of points. It reads the
// range's edges first, so that only the pairs that it shows need a series of their own.
func (e *Engine) Series(f Filter, points int, done func(*api.SeriesAnswer, *api.Error)) {
	p, refusal := e.plan(shard.Edges, f)
	switch {
	case refusal != nil:
	case f.Caller == "" && f.Callee == "":
		refusal = api.Errorf(api.CodeInvalid, "a series needs a caller or a callee")
	case p.overTime().question.Points() > MaxPoints:
		refusal = api.Errorf(api.CodeInvalid, "a series covers at most %d days", MaxPoints)
	}
	if refusal != nil {
		done(nil, refusal)
		return
	}
	e.readPairSeries(p, f.Limit, points, func(r *reading, a *api.SeriesAnswer, pairs []shard.Edge) {
		e.addRequestSeries(r, a, pairs, f.Limit, points, func() {
			a.Coverage = e.coverage(r)
			if a.Warnings = r.appendUncounted(a.Warnings, r.uncounted(nil), a.Total == 0); a.Total == 0 && len(r.relays()) == 0 {
				a.Warnings = r.appendPending(a.Warnings)
			}
			done(a, nil)
		})
	})
}

// readPairSeries passes on a reading of p's edges, an answer that lacks its coverage, and all the sorted pairs.
func (e *Engine) readPairSeries(p plan, limit, points int, done func(*reading, *api.SeriesAnswer, []shard.Edge)) {
	addSeries := func(r *reading) {
		pairs := byPair(r.edges(nil))
		var shown []shard.Pair
		for _, rank := range r.busiest(pairs, limit) {
			shown = append(shown, pairs[rank.row].Pair)
		}
		if q := &r.question; q.Caller != shard.Any && q.Callee != shard.Any && len(r.relays()) > 0 && r.fleet == nil {
			q.Ways = []shard.PairPath{{Pair: shard.NewPair(q.Caller, q.Callee), Relay: true}}
		}
		e.readSeries(r.plan, shown, func(overTime *reading) {
			r.plan, r.overBudget = overTime.plan, r.overBudget || overTime.overBudget
			r.include(overTime.asOf, overTime.missing)
			a := r.series(overTime, shown, points)
			a.Total = len(pairs)
			done(r, a, pairs)
		})
	}
	e.read(p, func(r *reading) { e.readArriving(r, func() { addSeries(r) }) })
}

// addRequestSeries adds the requests of r's range to its answer, if there may be any. Its labels then cover them.
func (e *Engine) addRequestSeries(r *reading, a *api.SeriesAnswer, pairs []shard.Edge, limit, points int, done func()) {
	if !r.hasLoggedPart() {
		done()
		return
	}
	p := r.plan
	p.question.Kind, p.question.Records, p.question.Pairs, p.question.Ways, p.question.Step = shard.Edges, collapse.Requests, nil, nil, 0
	e.readPairSeries(p, limit, points, func(own *reading, requests *api.SeriesAnswer, logged []shard.Edge) {
		defer done()
		if r.include(own.asOf, own.missing); len(requests.Points) != len(a.Points) {
			r.miss(errBehind)
			return
		}
		for i, point := range requests.Points {
			a.Points[i].Logged = api.Logged{Requests: point.Flows, Errors: point.Failed}
		}
		if relays := requests.Relays; relays != nil {
			none := make([]int64, len(a.Points))
			a.Relays = cmp.Or(a.Relays, &api.Series{Caller: relays.Caller, Callee: relays.Callee, Flows: none, Failed: none})
			a.Relays.Requests, a.Relays.Errors = relays.Flows, relays.Failed
		}
		a.Total += len(slices.DeleteFunc(logged, func(e shard.Edge) bool { return len(waysOf(pairs, e.Pair)) > 0 }))
		for _, s := range requests.Series {
			at := slices.IndexFunc(a.Series, func(had api.Series) bool { return had.Caller == s.Caller && had.Callee == s.Callee })
			if at < 0 && slices.ContainsFunc(pairs, func(e shard.Edge) bool {
				return r.names.Name(e.Pair.Caller()) == s.Caller && r.names.Name(e.Pair.Callee()) == s.Callee
			}) {
				continue // Its flows are beyond the limit, and must not show as none.
			}
			if at < 0 {
				none := make([]int64, len(a.Points))
				at, a.Series = len(a.Series), append(a.Series, api.Series{Caller: s.Caller, Callee: s.Callee, Flows: none, Failed: none})
			}
			a.Series[at].Requests, a.Series[at].Errors = s.Flows, s.Failed
		}
	})
}

// overTime returns the plan of the series of p's edges.
func (p plan) overTime() plan {
	q := &p.question
	q.Kind, q.Step, q.Quiet = shard.Series, shard.RetentionOf(p.view).SeriesStep(q.From, q.To), false
	for i := 0; p.merged != nil && i < len(p.merged.replies); i++ { // Another region may keep the range only by the hour.
		if share := p.merged.replies[i].share; share != nil {
			q.Step = max(q.Step, share.Kept.SeriesStep(q.From, q.To))
		}
	}
	return p
}

// readSeries reads the series of p's edges, and that of each of the pairs.
func (e *Engine) readSeries(p plan, pairs []shard.Pair, done func(*reading)) {
	p = p.overTime()
	p.question.Pairs = slices.Sorted(slices.Values(pairs))
	e.read(p, func(r *reading) {
		// A part with other points was read for another range, and is labelled missing.
		r.parts = slices.DeleteFunc(r.parts, func(p shard.Part) bool { return len(p.Points) != r.question.Points() })
		done(r)
	})
}

// series lays out what readSeries has read, and takes names and labels from r.
func (r *reading) series(overTime *reading, pairs []shard.Pair, points int) *api.SeriesAnswer {
	// The shards' points are joined in runs of per.
	n := r.question.Points()
	per := max(1, (n+points-1)/points)
	a := &api.SeriesAnswer{Points: []api.Point{}, Series: []api.Series{}}
	flows, failed := overTime.sumPoints(per, func(p *shard.Part) []hop.Count { return p.Points })
	for i := range flows {
		from, _ := r.question.Point(i * per)
		_, to := r.question.Point(min((i+1)*per, n) - 1)
		a.Points = append(a.Points, api.Point{
			Start: from.Start().UTC(), End: to.Start().UTC(), State: r.state(to), WatchedSeconds: r.watchedSeconds(from, to),
			Flows: flows[i], Failed: failed[i],
		})
	}
	for _, pair := range pairs {
		s := api.Series{Caller: r.names.Name(pair.Caller()), Callee: r.names.Name(pair.Callee())}
		s.Flows, s.Failed = overTime.pairSeries(pair, per)
		a.Series = append(a.Series, s)
	}
	for _, way := range overTime.question.Ways {
		a.Relays = &api.Series{Caller: r.names.Name(way.Pair.Caller()), Callee: r.names.Name(way.Pair.Callee())}
		a.Relays.Flows, a.Relays.Failed = overTime.sumPoints(per, func(p *shard.Part) []hop.Count { return p.PairPoints[len(pairs)*n:][:n] })
	}
	// Flows may have come since the pairs were ranked.
	slices.SortStableFunc(a.Series, func(x, y api.Series) int { return cmp.Compare(sumOf(y.Flows), sumOf(x.Flows)) })
	return a
}

func sumOf(counts []int64) (sum int64) {
	for _, n := range counts {
		sum += n
	}
	return sum
}

// pairSeries returns the series of one of the pairs that were asked for.
func (r *reading) pairSeries(pair shard.Pair, per int) (flows, failed []int64) {
	n := r.question.Points()
	at, _ := slices.BinarySearch(r.question.Pairs, pair)
	return r.sumPoints(per, func(p *shard.Part) []hop.Count { return p.PairPoints[at*n:][:n] })
}

// sumPoints adds up a series of each part, with its points joined in runs of per.
func (r *reading) sumPoints(per int, series func(*shard.Part) []hop.Count) (flows, failed []int64) {
	points := (r.question.Points() + per - 1) / per
	flows, failed = make([]int64, points), make([]int64, points)
	for i := range r.parts {
		for point, c := range series(&r.parts[i]) {
			flows[point/per] += c.Flows
			failed[point/per] += c.Failed
		}
	}
	return flows, failed
}
