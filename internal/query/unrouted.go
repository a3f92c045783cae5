package query

import (
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// Every port of a proxy is followed to its backend, though some may be its own, as that of its metrics is. Invariant: once routes say
// which ports lead there, a caller that uses only others is no more than possible in a blast radius, unless the relays match its calls too.

// findUnrouted fills in the reading's unrouted, for its sorted edges.
func (e *Engine) findUnrouted(r *reading, edges []shard.Edge, done func()) {
	seen := map[shard.Pair]bool{}
	var routed []shard.Pair
	var proxies []hop.ServiceID
	for i := range edges {
		if edge := &edges[i]; edge.Via != "" && !seen[relayOf(edge, 0)] {
			if seen[relayOf(edge, 0)] = true; r.roleOf(edge.Via.At(0)) == hop.Proxy && r.isRouted(edge) {
				routed, proxies = append(routed, relayOf(edge, 0)), append(proxies, edge.Via.At(0))
			}
		}
	}
	if proxies == nil {
		done()
		return
	}
	in := r.between(ends{callees: proxies})
	in.question.Kind = shard.Hops
	e.readEach(r, []plan{in, r.between(ends{callers: proxies})}, func(all []*reading) {
		entries, relays := map[hop.ServiceID][]shard.Hop{}, all[1].relays()
		for _, h := range all[0].hops() {
			entries[h.Key.Callee().Service()] = append(entries[h.Key.Callee().Service()], h)
		}
		untied := map[shard.Pair]map[hop.ServiceID]bool{}
		for _, relay := range routed {
			untied[relay] = r.untiedCallers(relay, entries[relay.Caller()], sumRows(waysOf(relays, relay)))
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

// untiedCallers says, for the callers of some hops into a proxy, whether nothing ties them to one of its relays.
// An outage spoils the counts that would, so then it has none.
func (p *plan) untiedCallers(relay shard.Pair, entries []shard.Hop, sent shard.Counts) map[hop.ServiceID]bool {
	var tied int64
	var calls shard.Counts
	loose, all := map[uint16]int64{}, int64(0)
	isLoose := make([]bool, len(entries))
	for i, h := range entries {
		calls.Add(h.Counts)
		if isLoose[i] = p.routesBypass(relay, h.Key.Port(), h.First) && p.routesBypass(relay, h.Key.Port(), h.Last); isLoose[i] {
			loose[h.Key.Port()], all = loose[h.Key.Port()]+h.Flows-h.Failed, all+h.Flows-h.Failed
		} else {
			tied += h.Flows - h.Failed
		}
	}
	if mayBeListed(sent.Count, sent.Recent) || mayBeListed(calls.Count, calls.Recent) || sent.Last+1 < calls.Last {
		return nil
	}
	relayed := min(max(tied+all, sent.Flows-sent.Failed), sent.Flows) // A failed one may have been made again.
	// A port that accounts for the relays alone leaves none for the others.
	alone := func(flows int64) bool {
		return relaysMatch(relayed, flows, tied) && relayed-tied-flows <= all+tied-relayed
	}
	together := relaysMatch(relayed, all, tied) && !slices.ContainsFunc(slices.Collect(maps.Values(loose)), alone)
	untied := map[hop.ServiceID]bool{}
	for i, h := range entries {
		was, met := untied[h.Key.Caller().Service()]
		untied[h.Key.Caller().Service()] = (was || !met) && isLoose[i] && !alone(loose[h.Key.Port()]) && !together
	}
	return untied
}

// routesBypass reports whether, in a window, a proxy has a route for one of its relays, and none for a port.
func (p *plan) routesBypass(relay shard.Pair, port uint16, w hop.Window) bool {
	routes, _ := p.table.RoutesIn(relay.Caller(), 0, w)
	return slices.ContainsFunc(routes, func(r lease.WindowRoute) bool { return r.Backend == relay.Callee() }) &&
		!slices.ContainsFunc(routes, func(r lease.WindowRoute) bool { return r.Port == port })
}

// relaysMatch reports whether a middlebox made one flow for each of some callers' and of the others'.
func relaysMatch(relayed, theirs, others int64) bool {
	return 2*(relayed-others) > theirs && theirs-theirs/10 <= relayed-others && relayed-others <= theirs+theirs/10
}

// isUnrouted reports whether a pair has such ways, and no other that is confirmed.
func (r *reading) isUnrouted(ways []shard.Edge) bool {
	return slices.ContainsFunc(ways, func(e shard.Edge) bool { return r.unrouted[e.Way()] }) &&
		!slices.ContainsFunc(ways, func(e shard.Edge) bool { return e.Confirmed && !r.unrouted[e.Way()] })
}
