package query

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A gateway may make calls of its own. Those are the relays of one that no edge goes on by, and
// for a blast radius or a comparison it is then a caller like any other.

// carriers has the pairs of the relays that some edge goes on by, and entered the callers
// of the edges that pass through each middlebox.
type carriers struct {
	pairs   map[shard.Pair]bool
	entered map[hop.ServiceID][]hop.ServiceID
}

func carriersOf(edges []shard.Edge) carriers {
	c := carriers{map[shard.Pair]bool{}, map[hop.ServiceID][]hop.ServiceID{}}
	for n := range edges {
		for i := range edges[n].Via.Len() {
			relay := relayOf(&edges[n], i)
			c.pairs[relay], c.entered[relay.Caller()] = true, append(c.entered[relay.Caller()], edges[n].Pair.Caller())
		}
	}
	return c
}

// isOwnCall reports whether a relay is a gateway's own call.
func (p *plan) isOwnCall(relay shard.Pair, c carriers) bool {
	return !c.pairs[relay] && p.roleOf(relay.Caller()) == hop.Gateway
}

// ownCalls returns those among some relays. The edges must be those of every caller.
func (p *plan) ownCalls(relays, edges []shard.Edge) []shard.Edge {
	c := carriersOf(edges)
	return slices.DeleteFunc(slices.Clone(relays), func(e shard.Edge) bool { return !p.isOwnCall(e.Pair, c) })
}
