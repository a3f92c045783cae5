package query

import (
	"cmp"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/api"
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

// quietOwnCalls returns, in order, the own calls that gateways made in the hour before and not in the
// range. Links and now are of the range.
func (r *reading) quietOwnCalls(links []shard.Link, now carriers) []shard.Sighting {
	quiet := map[shard.Pair]shard.Sighting{}
	for i := range r.parts {
		for _, s := range r.parts[i].EarlierRelays {
			if s.Confirmed && r.isOwnCall(s.Pair, now) {
				quiet[s.Pair] = s
			}
		}
	}
	for i := 0; i < len(r.parts) && len(quiet) > 0; i++ {
		for _, s := range r.parts[i].Earlier {
			for n := range s.Via.Len() {
				delete(quiet, relayOf(&shard.Edge{Pair: s.Pair, Via: s.Via}, n))
			}
		}
	}
	for i := 0; i < len(links) && len(quiet) > 0; i++ {
		if l := &links[i]; l.Flows > 0 {
			delete(quiet, shard.NewPair(l.Caller, l.Callee))
		}
	}
	return slices.SortedFunc(maps.Values(quiet), func(a, b shard.Sighting) int { return cmp.Compare(a.Pair, b.Pair) })
}

// appendOwnCallsAt appends the gateways whose own calls went into a middlebox that leads to callee.
// No relay is followed, so they are only possible callers.
func (b *blast) appendOwnCallsAt(dst []call, middlebox, callee hop.ServiceID) []call {
	for _, l := range b.into(middlebox) {
		if !isEdge(l) && b.root.isOwnCall(shard.NewPair(l.Caller, middlebox), b.carriers) {
			dst = append(dst, call{caller: l.Caller, callee: callee, doubt: possible, trouble: b.hitAt(middlebox, l)})
		}
	}
	for _, s := range sightingsInto(b.quietOwn, middlebox) {
		if b.root.roleOf(s.Pair.Caller()) == hop.Gateway {
			dst = append(dst, call{caller: s.Pair.Caller(), callee: callee, doubt: possible})
		}
	}
	return dst
}

// hitAt returns the trouble of a confirmed call into a proxy, if that or a proxy beyond it has one backend and fails to relay.
func (b *blast) hitAt(proxy hop.ServiceID, into shard.Link) *trouble {
	if into.Marks&shard.Confirmed == 0 || into.Recent.Flows == 0 || len(b.troubles) == 0 {
		return nil
	}
	for n := 0; n < maxOnward && b.root.roleOf(proxy) == hop.Proxy; n++ {
		backend := b.index().onlyBackend.Get(proxy)
		if backend == hop.Unattributed || backend == shard.Any {
			break
		}
		if t := b.troubles[shard.NewPair(proxy, backend)]; t != nil && t.kind == api.CallFailing && !t.spared {
			return &trouble{kind: api.CallHit, behind: proxy}
		}
		proxy = backend
	}
	return nil
}

// firstOwnCalls returns the own calls to the root that only the whole graph shows: those that have
// stopped, and those into the middleboxes on the way.
func (b *blast) firstOwnCalls(found []*stops) (calls []call) {
	for _, s := range b.quietOwn {
		if b.root.question.AsksCallee(s.Pair.Callee()) && b.root.roleOf(s.Pair.Caller()) == hop.Gateway {
			calls = append(calls, call{caller: s.Pair.Caller(), callee: s.Pair.Callee(), doubt: quiet})
		}
	}
	for _, s := range found {
		calls = b.appendOwnCallsAt(calls, s.at, b.root.question.Callee)
	}
	return calls
}
