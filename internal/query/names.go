package query

import (
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

var errNamesBehind = errors.New("this node's lease table is behind the shards, and can't name every service")

// packedNames is a copy of the table's names, side by side in memory. The table's
// own lie all over the heap, and an answer that reads a thousand of them would
// miss the processor's cache for each.
type packedNames struct {
	mu    sync.Mutex
	names []string
}

// of returns the table's names, indexed by id. An id never changes its name.
func (p *packedNames) of(table *lease.Table) []string {
	current := table.Names()
	p.mu.Lock()
	defer p.mu.Unlock()
	added := current[min(len(p.names), len(current)):]
	text := strings.Join(added, "")
	for _, name := range added {
		p.names, text = append(p.names, text[:len(name)]), text[len(name):]
	}
	return p.names[:len(current):len(current)]
}

// resolveNames takes the table's names, and drops the rows that they don't cover.
// A shard can be ahead of this node's copy of the control log.
func (r *reading) resolveNames(names []string) {
	r.names = names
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
		for _, list := range []*[]shard.Edge{&part.Edges, &part.Through, &part.Relays, &part.Late} {
			*list = slices.DeleteFunc(*list, func(e shard.Edge) bool { return nameless(e.Pair.Caller(), e.Pair.Callee(), e.Via) })
		}
		for _, list := range []*[]shard.Hop{&part.Hops, &part.LateHops} {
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
		names[i] = r.names[v.At(i)]
	}
	return names
}
