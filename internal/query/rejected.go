package query

import (
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// rejectedCalls returns the calls of a blast radius that failed at a front, or are behind a relay that did.
func (p *plan) rejectedCalls(found []failure) (calls []call) {
	found = slices.DeleteFunc(slices.Clone(found), func(f failure) bool { return !f.front })
	troubled := troubles(found)
	add := func(e *shard.Edge, backend hop.ServiceID, served []shard.Edge) {
		c := call{caller: e.Pair.Caller(), callee: backend, flows: e.Flows, failed: e.Failed, doubt: unconfirmed, rejected: true}
		for i := range served {
			if p.reaches(&served[i]) {
				c.repeated += served[i].Flows
			}
		}
		if e.Confirmed {
			c.doubt, c.trouble = confirmed, troubled[e.Pair]
		}
		calls = append(calls, c)
	}
	for i := range found {
		f := &found[i]
		if f.backend != hop.Unattributed && (!f.Relay || f.own) {
			add(&f.Edge, f.backend, slices.Concat(f.ways, f.served))
		}
		for n := range f.behind {
			edge := &f.behind[n]
			backend := f.backend
			if backend == hop.Unattributed || len(f.targets) > 0 && p.reaches(edge) && edge.Pair.Callee() != f.Pair.Callee() {
				backend = p.reached(edge.Pair, edge.Via)
			}
			add(edge, backend, f.behind[n:n+1])
		}
	}
	return calls
}

// findFurtherRejected passes on, by callee, the calls that are failing now in front of the services
// within a radius. It asks about those as a question about them would.
func (e *Engine) findFurtherRejected(b *blast, radius *hop.PerService[*trail], done func(map[hop.ServiceID][]call)) {
	r, suspects := b.root, b.suspects(radius)
	if len(suspects) == 0 {
		done(nil)
		return
	}
	e.readEach(r, []plan{r.between(ends{callees: suspects})}, func(all []*reading) {
		at := all[0]
		e.findStops(at, func(stopped []*stops) {
			e.findFailures(at, at.edges(nil), at.relays(), stopped, func(failed []failure) {
				r.include(at.asOf, at.missing)
				r.names, r.portsUnknown = r.names.Again(), r.portsUnknown || at.portsUnknown
				calls := map[hop.ServiceID][]call{}
				for _, c := range at.rejectedCalls(failed) {
					if c.trouble != nil {
						calls[c.callee] = append(calls[c.callee], c)
					}
				}
				done(calls)
			})
		})
	})
}

// suspects returns the services within a radius that have calls failing at a front or a middlebox before them.
func (b *blast) suspects(radius *hop.PerService[*trail]) []hop.ServiceID {
	// Unconfirmed calls count too. One that ends at a front is new, and only its backend's edges vouch for it.
	failing := map[hop.ServiceID]bool{}
	for _, rows := range [...][]shard.Edge{b.edges, b.relays} {
		for i := range rows {
			if rows[i].Recent.Failed > 0 {
				failing[rows[i].Pair.Callee()] = true
			}
		}
	}
	if len(failing) == 0 {
		return nil
	}
	inner := map[hop.ServiceID]bool{}
	for s, t := range radius.All() {
		if t != nil && t.depth < b.depth && s != hop.Unattributed && b.root.roleOf(s) == hop.Plain {
			inner[s] = true
		}
	}
	// By each such service and each middlebox before one, the services that it leads to.
	leads, steps := map[hop.ServiceID][]hop.ServiceID{}, map[hop.ServiceID][]hop.ServiceID{}
	for s := range inner {
		for _, m := range b.before(s, steps) {
			leads[m] = append(leads[m], s)
		}
	}
	note := func(way shard.Way) {
		for i := 0; i < way.Via.Len() && inner[way.Pair.Callee()]; i++ {
			leads[way.Via.At(i)] = append(leads[way.Via.At(i)], way.Pair.Callee())
		}
	}
	for i := range b.edges {
		note(b.edges[i].Way())
	}
	for _, s := range b.quiet {
		note(shard.Way{Pair: s.Pair, Via: s.Via})
	}
	var suspects [][]hop.ServiceID
	for s, list := range b.root.fronts(slices.Collect(maps.Keys(leads))) {
		for i := 0; i < len(list) && failing[s]; i++ {
			suspects = append(suspects, leads[list[i].backend])
		}
	}
	for s := range leads {
		if failing[s] && b.root.table.HasBeenProxy(s) {
			suspects = append(suspects, leads[s])
		}
	}
	return union(suspects)
}

// before returns a service and the middleboxes that lead to it: by relays of the range or the hour before, or
// by routes. Steps keeps those that are directly before each.
func (b *blast) before(s hop.ServiceID, steps map[hop.ServiceID][]hop.ServiceID) []hop.ServiceID {
	found := []hop.ServiceID{s}
	for i := 0; i < len(found); i++ {
		step, known := steps[found[i]]
		if !known {
			step = append(b.root.table.Routers(found[i]), b.relayed[found[i]]...)
			for _, l := range b.into(found[i]) {
				if !isEdge(l) {
					step = append(step, l.Caller)
				}
			}
			step = union([][]hop.ServiceID{step})
			steps[found[i]] = step
		}
		for _, m := range step {
			if !slices.Contains(found, m) {
				found = append(found, m)
			}
		}
	}
	return found
}
