package query

import (
	"errors"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

var errNamesBehind = errors.New("this node's lease table is behind the shards, and can't name every service")

// resolveNames drops the rows that the plan's names don't cover. A shard can be ahead of
// this node's copy of the control log.
func (r *reading) resolveNames() {
	r.names = r.names.Again()
	dropped := false
	unknown := func(id hop.ServiceID) bool { return int(id) >= r.names.Len() || r.names.Name(id) == "" }
	nameless := func(caller, callee hop.ServiceID, via collapse.Via) bool {
		found := unknown(caller) || unknown(callee)
		for i := range via.Len() {
			found = found || unknown(via.At(i))
		}
		dropped = dropped || found
		return found
	}
	for i := range r.parts {
		part := &r.parts[i]
		for _, list := range []*[]shard.Edge{&part.Edges, &part.Through, &part.Relays, &part.Late, &part.Witnessed, &part.Undirected, &part.Graded} {
			*list = slices.DeleteFunc(*list, func(e shard.Edge) bool { return nameless(e.Pair.Caller(), e.Pair.Callee(), e.Via) })
		}
		for _, list := range []*[]shard.Hop{&part.Hops, &part.LateHops, &part.UnmatchedHops} {
			*list = slices.DeleteFunc(*list, func(h shard.Hop) bool {
				return nameless(h.Key.Caller().Service(), h.Key.Callee().Service(), h.Via)
			})
		}
		part.Links = slices.DeleteFunc(part.Links, func(l shard.Link) bool { return nameless(l.Caller, l.Callee, "") })
		part.Earlier = slices.DeleteFunc(part.Earlier, func(s shard.Sighting) bool { return nameless(s.Pair.Caller(), s.Pair.Callee(), s.Via) })
		for _, list := range []*[]shard.Pair{&part.SetAside, &part.Passed} {
			*list = slices.DeleteFunc(*list, func(p shard.Pair) bool { return nameless(p.Caller(), p.Callee(), "") })
		}
		part.Relayers = slices.DeleteFunc(part.Relayers, func(s hop.ServiceID) bool { return nameless(s, s, "") })
	}
	if dropped {
		r.miss(errNamesBehind)
	}
}

// via names the middleboxes of a path.
func (r *reading) via(v collapse.Via) []string {
	names := make([]string, v.Len())
	for i := range names {
		names[i] = r.names.Name(v.At(i))
	}
	return names
}
