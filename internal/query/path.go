package query

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// Path answers GET /v1/path. The path is the caller's in the callee's blast radius, so the two never disagree.
func (e *Engine) Path(f Filter, through []string, done func(*api.PathAnswer, *api.Error)) {
	search := func(through []string, then func(*api.BlastAnswer, api.Dependent)) {
		radius := f
		radius.Caller, radius.Limit = "", 0
		e.Blast(BlastFilter{Filter: radius, Depth: MaxDepth, Through: through}, func(blast *api.BlastAnswer, refusal *api.Error) {
			if refusal != nil {
				done(nil, refusal)
			} else {
				then(blast, dependentNamed(blast, f.Caller))
			}
		})
	}
	search(through, func(blast *api.BlastAnswer, found api.Dependent) {
		a := &api.PathAnswer{Coverage: blast.Coverage, Path: []string{}, Calls: []api.PathCall{}, Suggestions: blast.Suggestions}
		steps, ends := f, []string{f.Caller, f.Callee}
		steps.Range = Range{From: a.From, To: a.To}
		switch {
		case found.Path != nil:
			a.Path, a.Certainty, a.Unlikely = found.Path, found.Certainty, found.Unlikely
			e.addCalls(a, steps, found.Path, done)
		case len(blast.StoppedAt) == 0:
			e.addCalls(a, steps, ends, done)
		default: // Only the stops that lie between the two are worth telling of.
			search([]string{api.Wildcard}, func(wide *api.BlastAnswer, beyond api.Dependent) {
				a.Stale, a.Partial = a.Stale || wide.Stale, a.Partial || wide.Partial
				addStops(a, blast.StoppedAt, beyond.Path)
				e.addCalls(a, steps, ends, done)
			})
		}
	})
}

// dependentNamed returns the surest and nearest with a name or, failing that, of a pattern. It is zero if there is none.
func dependentNamed(blast *api.BlastAnswer, name string) api.Dependent {
	all := slices.Concat(blast.Confirmed, blast.Doubtful)
	i := slices.IndexFunc(all, func(d api.Dependent) bool { return d.Service == name })
	if pattern := lease.NewPattern(name); i < 0 {
		i = slices.IndexFunc(all, func(d api.Dependent) bool { return pattern.Matches(d.Service) })
	}
	if i < 0 {
		return api.Dependent{}
	}
	return all[i]
}

// addStops gives an answer the stops that are on a chain of calls.
func addStops(a *api.PathAnswer, stops []api.Stop, chain []string) {
	a.StoppedAt = slices.DeleteFunc(stops, func(s api.Stop) bool { return !slices.Contains(chain, s.Service) })
	if a.TotalStoppedAt = len(a.StoppedAt); a.TotalStoppedAt > 0 {
		w := warnings(a.Warnings)
		w.add(api.WarnPathStopped, "The search stopped at %s, which is many programs. Calls lead to it and from it, but nothing shows that they are one program's.",
			a.StoppedAt[0].Service)
		a.Warnings = w
	}
}

// addCalls reads the edges between each two stops. With no path those are the ends, and only add warnings.
func (e *Engine) addCalls(a *api.PathAnswer, f Filter, stops []string, done func(*api.PathAnswer, *api.Error)) {
	answers, refusals := make([]*api.EdgesAnswer, len(stops)-1), make([]*api.Error, len(stops)-1)
	e.gather(len(answers), func(i int, finish func()) {
		step := Filter{Caller: stops[i], Callee: stops[i+1], Range: f.Range, Limit: f.Limit, Budget: f.Budget}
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
