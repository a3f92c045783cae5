package query

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// The defaults and bounds of a series answer.
const (
	DefaultPoints = 60
	MaxPoints     = 360
	DefaultSeries = 20
	MaxSeries     = 200
)

// Series answers GET /v1/series, in at most the given number of points.
func (e *Engine) Series(f Filter, points int, done func(*api.SeriesAnswer, *api.Error)) {
	p, refusal := e.plan(shard.Edges, f)
	q := &p.question
	q.Step, q.PerEdge = shard.RetentionOf(p.view).SeriesStep(q.From, q.To), true
	switch {
	case refusal != nil:
	case f.Caller == "" && f.Callee == "":
		refusal = api.Errorf(api.CodeInvalid, "a series needs a caller or a callee")
	case q.Points() > MaxPoints:
		refusal = api.Errorf(api.CodeInvalid, "a series covers at most %d days", MaxPoints)
	}
	if refusal != nil {
		done(nil, refusal)
		return
	}
	e.read(p, func(r *reading) {
		a := r.series(points, f.Limit)
		a.Coverage = e.coverage(r)
		if a.Total == 0 && len(r.relays()) == 0 {
			a.Warnings = r.appendPending(a.Warnings)
		}
		done(a, nil)
	})
}

func (r *reading) series(points, limit int) *api.SeriesAnswer {
	// The shards' points are joined in runs of per.
	n := r.question.Points()
	per := max(1, (n+points-1)/points)
	a := &api.SeriesAnswer{Points: []api.Point{}}
	for i := 0; i < n; i += per {
		from, _ := r.question.Point(i)
		_, to := r.question.Point(min(i+per, n) - 1)
		a.Points = append(a.Points, api.Point{
			Start: from.Start().UTC(), End: to.Start().UTC(), State: r.state(to), WatchedSeconds: r.watchedSeconds(from, to),
		})
	}
	for _, part := range r.partsWithSeries() {
		for i := range n {
			a.Points[i/per].Flows += part.Points[i].Flows
			a.Points[i/per].Failed += part.Points[i].Failed
		}
	}

	pairs := byPair(r.edges(nil))
	var shown []shard.Edge
	for _, rank := range r.busiest(pairs, limit) {
		shown = append(shown, pairs[rank.row])
	}
	a.Total, a.Series = len(pairs), r.pairSeries(shown, per)
	return a
}

// partsWithSeries leaves out each part that has no flows, or was read for another range
// and is labelled missing.
func (r *reading) partsWithSeries() []shard.Part {
	n := r.question.Points()
	return slices.DeleteFunc(slices.Clone(r.parts), func(p shard.Part) bool { return len(p.Points) != n || n == 0 })
}

// pairSeries returns a series for each of the pairs, with the shards' points joined in runs of per.
func (r *reading) pairSeries(pairs []shard.Edge, per int) []api.Series {
	n := r.question.Points()
	list, byPair := make([]api.Series, len(pairs)), map[shard.Pair]*api.Series{}
	for i, e := range pairs {
		points := (n + per - 1) / per
		list[i] = api.Series{
			Caller: r.names[e.Pair.Caller()], Callee: r.names[e.Pair.Callee()], Flows: make([]int64, points), Failed: make([]int64, points),
		}
		byPair[e.Pair] = &list[i]
	}
	for _, part := range r.partsWithSeries() {
		edges := slices.Concat(part.Edges, part.Through)
		for row := range len(part.EdgePoints) / n {
			sums := byPair[edges[row].Pair]
			for i := 0; sums != nil && i < n; i++ {
				sums.Flows[i/per] += part.EdgePoints[row*n+i].Flows
				sums.Failed[i/per] += part.EdgePoints[row*n+i].Failed
			}
		}
	}
	return list
}
