package query

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// A LabelFilter narrows a question by teams and tiers, as they stand now. Empty labels narrow nothing.
type LabelFilter struct {
	// CallerLabels and CalleeLabels narrow the ends, as a pattern does.
	CallerLabels, CalleeLabels api.Labels
	// Listed narrows a list of services that is worked out from the whole graph.
	Listed api.Labels
}

// check refuses a team or tier that no service has, since a misspelt one would give an all-clear.
func (f LabelFilter) check(view *control.View) *api.Error {
	if f == (LabelFilter{}) || view == nil {
		return nil
	}
	exists := func(wanted api.Labels) bool {
		for _, s := range view.Catalogue.All() {
			if s.Has(wanted) {
				return true
			}
		}
		return wanted == api.Labels{}
	}
	for _, l := range [...]api.Labels{f.CallerLabels, f.CalleeLabels, f.Listed} {
		if !exists(api.Labels{Team: l.Team}) {
			return api.Errorf(api.CodeInvalid, "no service has the team %.60q", l.Team)
		} else if !exists(api.Labels{Tier: l.Tier}) {
			return api.Errorf(api.CodeInvalid, "no service has the tier %.60q", l.Tier)
		}
	}
	return nil
}

// hasLabels reports whether a service, by its name in the fleet, has a filter's.
func (p *plan) hasLabels(service string, wanted api.Labels) bool {
	return wanted == api.Labels{} || p.view.Catalogue.Of(service).Has(wanted)
}

// lookUpWith is lookUp for those of a name's services that have some labels.
func (p *plan) lookUpWith(name string, wanted api.Labels) (hop.ServiceID, collapse.Group) {
	id, group := p.lookUp(name)
	if wanted == (api.Labels{}) {
		return id, group
	}
	if id != shard.Any {
		p.empty = p.empty || !p.hasLabels(name, wanted)
		return id, group
	}
	members := group.Members()
	if name == "" {
		members = p.matching(api.Wildcard)
	}
	if members = slices.DeleteFunc(members, func(s hop.ServiceID) bool { return !p.hasLabels(p.names.Name(s), wanted) }); len(members) == 0 {
		p.empty = true
		return hop.Unattributed, collapse.Group{}
	}
	return shard.Any, collapse.NewGroup(members...)
}

// Label gives an answer the labels and the ranges of the services that it names.
func (e *Engine) Label(answer any, f *Filter) {
	view, table := e.cfg.Node.View(), e.cfg.Node.Leases()
	if view == nil || len(view.Catalogue.Entries) == 0 && !table.HasRanges() {
		return
	}
	size := 0
	if a, is := answer.(*api.EdgesAnswer); is {
		size = len(a.Edges) + len(a.PossibleCallers)
	}
	named := make(labeller, size)
	named.add(f.Caller, f.Callee)
	c := named.addAnswer(answer)
	if c == nil {
		return
	}
	labels := map[string]api.Labels{}
	for name := range named {
		if l := view.Catalogue.Of(name); l != (api.Labels{}) {
			labels[name] = l
		}
	}
	if len(labels) > 0 {
		c.Labels = labels
	}
	if ranges := table.RangesOf(named, hop.At(c.From)); len(ranges) > 0 {
		for name, list := range ranges {
			ranges[name] = list[:min(len(list), api.MaxRangesShown)]
		}
		c.Ranges = ranges
	}
}

// A labeller is the set of services that an answer names.
type labeller map[string]bool

func (l labeller) add(names ...string) {
	for _, name := range names {
		if name != "" {
			l[name] = true
		}
	}
}

func each[Row any](use func(*Row), lists ...[]Row) {
	for _, rows := range lists {
		for i := range rows {
			use(&rows[i])
		}
	}
}

func (l labeller) addCalls(edges []api.Edge, relays []api.Relay, failures api.Failures, possible []api.PossibleCaller) {
	each(func(e *api.Edge) { l.add(e.Caller, e.Callee); l.add(e.Via...) }, edges)
	each(func(r *api.Relay) { l.add(r.Caller, r.Callee) }, relays)
	each(func(f *api.Failing) { l.add(slices.Concat([]string{f.Caller, f.Callee}, f.Behind, f.Targets)...) }, failures.Failing)
	each(func(u *api.Unrelayed) { l.add(u.Caller, u.Callee, u.Behind) }, failures.Unrelayed)
	each(func(p *api.PossibleCaller) { l.add(p.Caller, p.Callee) }, possible)
}

// addAnswer returns the answer's coverage, or nil if it names no services.
func (l labeller) addAnswer(answer any) *api.Coverage {
	switch a := answer.(type) {
	case *api.EdgesAnswer:
		l.addCalls(a.Edges, a.Relays, a.Failures, a.PossibleCallers)
		l.addCalls(a.LikelyReal, nil, api.Failures{}, nil)
		each(func(q *api.QuietCaller) { l.add(q.Caller, q.Callee) }, a.QuietCallers)
		each(func(h *api.LateHop) { l.add(h.Caller, h.Callee) }, a.Late)
		return &a.Coverage
	case *api.HopsAnswer:
		each(func(h *api.Hop) { l.add(h.Caller, h.Callee) }, a.Hops)
		return &a.Coverage
	case *api.BlastAnswer:
		l.addCalls(nil, nil, a.Failures, nil)
		each(func(d *api.Dependent) { l.add(d.Service) }, a.Confirmed, a.Doubtful, a.Ranked.Services)
		each(func(h *api.Hub) { l.add(h.Service) }, a.Ranked.Hubs)
		return &a.Coverage
	case *api.ChangesAnswer:
		l.addCalls(nil, nil, a.Failures, nil)
		each(func(c *api.Change) { l.add(c.Caller, c.Callee) }, a.New, a.Vanished, a.Changed, a.Doubtful.New, a.Doubtful.Vanished, a.Doubtful.Changed)
		return &a.Coverage
	case *api.ExplainAnswer:
		l.addCalls(a.Edges, a.Relays, a.Failures, a.PossibleCallers)
		return &a.Coverage
	case *api.FailingAnswer:
		each(func(s *api.FailingService) { l.add(s.Service); l.add(s.Victims...) }, a.Services, a.Ended)
		return &a.Coverage
	case *api.OutagesAnswer:
		each(func(o *api.Outage) {
			l.add(o.Service)
			l.add(o.OrRoot...)
			each(func(v *api.Victim) { l.add(v.Caller) }, o.Victims)
		}, a.Outages)
		return &a.Coverage
	case *api.PathAnswer:
		l.add(a.Path...)
		return &a.Coverage
	}
	return nil
}
