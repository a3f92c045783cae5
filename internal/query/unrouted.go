package query

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// Every port of a proxy is followed to its backend, though some may be its own, as that of its metrics is. Invariant: once routes say
// which ports lead there, a caller that uses only others is no more than possible in a blast radius. Counts can't show more: the
// proxy's own checks may be as many as that caller's flows.

// findUnrouted fills in the reading's unrouted, for its sorted edges.
func (e *Engine) findUnrouted(r *reading, edges []shard.Edge, done func()) {
	f, routed := newLegFinder(r.table, r.question.To-1), map[shard.Pair]bool{}
	var proxies []hop.ServiceID
	for i := range edges {
		if edge := &edges[i]; edge.Via != "" {
			relay := relayOf(edge, 0)
			if _, seen := routed[relay]; seen {
				continue
			}
			if routed[relay] = r.roleOf(relay.Caller()) == hop.Proxy && len(r.table.RouteOwners(relay.Caller())) > 0; routed[relay] {
				proxies = append(proxies, relay.Caller())
			}
		}
	}
	if proxies == nil {
		done()
		return
	}
	in := r.between(ends{callees: proxies})
	in.question.Kind = shard.Hops
	e.readMore(r, []plan{in}, func(more *reading) {
		entries := map[hop.ServiceID][]shard.Hop{}
		for _, h := range more.hops() {
			entries[h.Key.Callee().Service()] = append(entries[h.Key.Callee().Service()], h)
		}
		untied := map[shard.Pair]map[hop.ServiceID]bool{}
		for relay := range routed {
			untied[relay] = f.untiedCallers(relay, entries[relay.Caller()])
		}
		r.unrouted = map[shard.Way]bool{}
		for i := range edges {
			if edge := &edges[i]; edge.Via != "" && untied[relayOf(edge, 0)][edge.Pair.Caller()] {
				r.unrouted[edge.Way()] = true
			}
		}
		done()
	})
}

// untiedCallers says, for the callers of some hops into a proxy, whether its routes for one of its relays are all for other ports.
func (f *legFinder) untiedCallers(relay shard.Pair, entries []shard.Hop) map[hop.ServiceID]bool {
	bypass := func(port uint16, w hop.Window) bool {
		routes, _ := f.table.RoutesIn(relay.Caller(), port, w)
		return (port == 0 || len(routes) == 0) && f.routesTo(relay, w)
	}
	untied := map[hop.ServiceID]bool{}
	for _, h := range entries {
		was, met := untied[h.Key.Caller().Service()]
		untied[h.Key.Caller().Service()] = (was || !met) && bypass(h.Key.Port(), h.First) && bypass(h.Key.Port(), h.Last)
	}
	return untied
}

// isOnlyPossible reports whether a pair has ways that are unrouted or only refused, and no other that is confirmed.
func (r *reading) isOnlyPossible(ways []shard.Edge) bool {
	untied := func(e shard.Edge) bool { return r.unrouted[e.Way()] || r.onlyRefused[e.Way()] }
	return slices.ContainsFunc(ways, untied) && !slices.ContainsFunc(ways, func(e shard.Edge) bool { return e.Confirmed && !untied(e) })
}
