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
		done(a, nil)
	})
}

func (r *reading) series(points, limit int) *api.SeriesAnswer {
	// The shards' points are joined in runs of per.
	n := r.question.Points()
	per := max(1, (n+points-1)/points)
	a := &api.SeriesAnswer{Points: []api.Point{}, Series: []api.Series{}}
	for i := 0; i < n; i += per {
		from, _ := r.question.Point(i)
		_, to := r.question.Point(min(i+per, n) - 1)
		a.Points = append(a.Points, api.Point{Start: from.Start().UTC(), End: to.Start().UTC(), State: r.state(to)})
	}

	pairs := byPair(r.edges(nil))
	a.Total = len(pairs)
	shown := map[shard.Pair][]int64{}
	for _, rank := range r.busiest(pairs, limit) {
		pair := pairs[rank.row].Pair
		shown[pair] = make([]int64, len(a.Points))
		a.Series = append(a.Series, api.Series{Caller: r.names[pair.Caller()], Callee: r.names[pair.Callee()], Flows: shown[pair]})
	}
	for _, part := range r.parts {
		if len(part.Series) != n || n == 0 {
			continue // The part has no flows, or was read for another range and is labelled missing.
		}
		for i, flows := range part.Series {
			a.Points[i/per].Flows += flows
		}
		edges := slices.Concat(part.Edges, part.Through)
		for row := range len(part.EdgeSeries) / n {
			if sums := shown[edges[row].Pair]; sums != nil {
				for i, flows := range part.EdgeSeries[row*n:][:n] {
					sums[i/per] += flows
				}
			}
		}
	}
	return a
}
