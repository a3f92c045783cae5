package query

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// Path answers GET /v1/path. The path is the caller's in the callee's blast radius, so the two never disagree.
func (e *Engine) Path(f Filter, done func(*api.PathAnswer, *api.Error)) {
	radius := f
	radius.Caller, radius.Limit = "", 0
	e.Blast(BlastFilter{Filter: radius, Depth: MaxDepth}, func(blast *api.BlastAnswer, refusal *api.Error) {
		if refusal != nil {
			done(nil, refusal)
			return
		}
		a := &api.PathAnswer{Coverage: blast.Coverage, Path: []string{}, Calls: []api.PathCall{}, Suggestions: blast.Suggestions}
		all, stops := slices.Concat(blast.Confirmed, blast.Doubtful), []string{f.Caller, f.Callee}
		i := slices.IndexFunc(all, func(d api.Dependent) bool { return d.Service == f.Caller })
		if pattern := lease.NewPattern(f.Caller); i < 0 {
			i = slices.IndexFunc(all, func(d api.Dependent) bool { return pattern.Matches(d.Service) })
		}
		if i >= 0 {
			a.Path, a.Certainty, stops = all[i].Path, all[i].Certainty, all[i].Path
		}
		f.Range = Range{From: a.From, To: a.To}
		e.addCalls(a, f, stops, done)
	})
}

// addCalls reads the edges between each two stops. With no path those are the ends, and only add warnings.
func (e *Engine) addCalls(a *api.PathAnswer, f Filter, stops []string, done func(*api.PathAnswer, *api.Error)) {
	answers, refusals := make([]*api.EdgesAnswer, len(stops)-1), make([]*api.Error, len(stops)-1)
	e.gather(len(answers), func(i int, finish func()) {
		step := Filter{Caller: stops[i], Callee: stops[i+1], Range: f.Range, Limit: f.Limit, Turn: f.Turn}
		e.Edges(EdgeFilter{Filter: step}, func(edges *api.EdgesAnswer, refusal *api.Error) {
			answers[i], refusals[i] = edges, refusal
			finish()
		})
	}, func() {
		if refusal := cmp.Or(refusals...); refusal != nil {
			done(nil, refusal)
			return
		}
		for i, edges := range answers {
			a.Stale, a.Partial = a.Stale || edges.Stale, a.Partial || edges.Partial
			for _, w := range edges.Warnings {
				repeated := slices.ContainsFunc(a.Warnings, func(own api.Warning) bool { return own.Code == w.Code })
				if !repeated && (w.Code != api.WarnLeasesPending || len(a.Path) == 0) {
					a.Warnings = append(a.Warnings, w)
				}
			}
			if len(a.Path) > 0 {
				a.Calls = append(a.Calls, api.PathCall{Caller: stops[i], Callee: stops[i+1], Edges: edges.Edges, Relays: edges.Relays, Failing: edges.Failing})
			} else if len(a.Suggestions) == 0 {
				a.Suggestions = edges.Suggestions
			}
		}
		done(a, nil)
	})
}
