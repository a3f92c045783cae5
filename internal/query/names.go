package query

import (
	"errors"
	"slices"

	"github.com/leasemap/leasemap/internal/collapse"
	"github.com/leasemap/leasemap/internal/hop"
	"github.com/leasemap/leasemap/internal/shard"
)

var errNamesBehind = errors.New("this node's lease table is behind the shards, and can't name every service")

// resolveNames takes the table's names, and drops the rows that they don't cover.
// A shard can be ahead of this node's copy of the control log.
func (r *reading) resolveNames() {
	r.names = r.table.Names()
	known := hop.ServiceID(len(r.names))
	dropped := false
	nameless := func(caller, callee hop.ServiceID, via collapse.Via) bool {
		highest := max(caller, callee)
		for i := range via.Len() {
			highest = max(highest, via.At(i))
		}
		dropped = dropped || highest >= known
		return highest >= known
	}
	for i := range r.parts {
		part := &r.parts[i]
		before := len(part.Edges) + len(part.Through)
		for _, list := range []*[]shard.Edge{&part.Edges, &part.Through, &part.Relays, &part.Late} {
			*list = slices.DeleteFunc(*list, func(e shard.Edge) bool { return nameless(e.Pair.Caller(), e.Pair.Callee(), e.Via) })
		}
		for _, list := range []*[]shard.Hop{&part.Hops, &part.LateHops} {
			*list = slices.DeleteFunc(*list, func(h shard.Hop) bool {
				return nameless(h.Key.Caller().Service(), h.Key.Callee().Service(), h.Via)
			})
		}
		part.Relayers = slices.DeleteFunc(part.Relayers, func(s hop.ServiceID) bool { return nameless(s, s, "") })
		if len(part.Edges)+len(part.Through) != before {
			part.EdgeSeries = nil // Its rows no longer line up.
		}
	}
	if dropped {
		r.miss(errNamesBehind)
	}
}

// via names the middleboxes of a path.
func (r *reading) via(v collapse.Via) []string {
	names := make([]string, v.Len())
	for i := range names {
		names[i] = r.names[v.At(i)]
	}
	return names
}
