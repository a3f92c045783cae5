package query

import (
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/leasemap/leasemap/internal/hop"
	"github.com/leasemap/leasemap/internal/lease"
	"github.com/leasemap/leasemap/internal/shard"
)

// routesInto lists a window's routes by their backend.
type routesInto map[hop.ServiceID][]lease.Route

var routeIndexes, _ = lru.New[*lease.Routes, routesInto](256)

func indexRoutes(routes *lease.Routes) routesInto {
	into, ok := routeIndexes.Get(routes)
	if !ok {
		into = routesInto{}
		for r := range routes.All() {
			into[r.Backend] = append(into[r.Backend], r)
		}
		routeIndexes.Add(routes, into)
	}
	return into
}

// shardsFor returns the shards that can have a plan's rows, unless a proxy leads there.
// With hops placed by callee, those are the callee's and those of the ports routed to it.
func (p plan) shardsFor(n int) []int {
	q := p.question
	var shards []int
	if hop.HotCallee == nil || p.everyShard || p.empty || n == 0 || q.Kind != shard.Edges || q.Caller != shard.Any ||
		q.Callee == shard.Any || q.Callee == hop.Unattributed || q.To-q.From > shard.LookBack || hop.HotCallee(q.Callee) ||
		p.table.Routes(q.To).Role(q.Callee) != hop.Plain {
		for i := range n {
			shards = append(shards, i)
		}
		return shards
	}
	shards = append(shards, hop.CalleeShard(q.Callee, 0, n))
	var last *lease.Routes
	for w := max(0, q.From-shard.LookBack); w < q.To; w++ {
		if routes := p.table.Routes(w); routes != last {
			last = routes
			into, reached := indexRoutes(routes), []hop.ServiceID{q.Callee}
			for i := 0; i < len(reached); i++ { //nolint:intrange // The list grows.
				for _, r := range into[reached[i]] {
					if shards = append(shards, hop.CalleeShard(r.Service, r.Port, n)); !slices.Contains(reached, r.Service) {
						reached = append(reached, r.Service)
					}
				}
			}
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// behindProxy reports whether a proxy relayed to the callee. Which ports of it lead
// there shows only in its own hops, so every shard must be asked after all.
func (r *reading) behindProxy() bool {
	routes := r.table.Routes(r.question.To)
	isProxy := func(s hop.ServiceID) bool { return routes.Role(s) == hop.Proxy }
	return slices.ContainsFunc(r.relayers(), isProxy) || slices.ContainsFunc(r.parts, func(p shard.Part) bool {
		return slices.ContainsFunc(p.Late, func(e shard.Edge) bool { return isProxy(e.Pair.Caller()) })
	})
}
