package query

import (
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A route names no region, and an edge is stored by routes alone. Only the merged relays show that it was followed
// to the wrong region's middlebox of a name. Invariant: an answer that has such an edge says so.

// ofStrayEdges warns of the first few relays that went to a namesake which leads elsewhere. The table is the asker's own.
func (w *warnings) ofStrayEdges(r *reading, table *lease.Table) {
	m, regions, warned := r.merged, &r.view.Regions, 0
	seen := map[placedPair]bool{}
	for i := 0; i < len(m.crossings) && warned < namedSources && table != nil; i++ {
		c := &m.crossings[i]
		if c.relay.Callee() == c.edge.Pair.Callee() || seen[c.relay] {
			continue
		}
		landed, has := m.landings[c.relay]
		if !has || landed == c.onward {
			continue
		}
		seen[c.relay] = true
		next := r.table.Name(c.relay.Callee())
		leads := func(region string) []string {
			q := &r.question
			return slices.Concat(waysOn(table, regions, Place{region, next}, q.From), waysOn(table, regions, Place{region, next}, max(q.From, min(q.To-1, r.now.Window()))))
		}
		followed, where := leads(c.onward), landed
		differs := func(p control.Peer) bool {
			_, known := table.Service(regions.StoredName(p.Name, next))
			return (p.Name == landed || landed == api.UnknownRegion && known) && !slices.Equal(leads(p.Name), followed)
		}
		if !differs(control.Peer{Name: regions.Name}) && !slices.ContainsFunc(regions.Peers, differs) {
			continue
		}
		if warned++; landed == api.UnknownRegion {
			where = "several regions"
		}
		w.add(api.WarnTargetUnknown, "Calls through %s in %s are followed by the routes of %s in %s, but its relays went to %s, where that name leads elsewhere. "+
			"So their edges may end at the wrong service. Give the two services different names.", r.table.Name(c.relay.Caller()), c.relay.region, next, c.onward, where)
	}
}

// waysOn returns, in order, where the ports of one region's middlebox lead in a window.
func waysOn(table *lease.Table, regions *control.Regions, at Place, w hop.Window) (ways []string) {
	id, known := table.Service(regions.StoredName(at.Region, at.Service))
	if !known || table.MiddleboxRoutes(w).Role(id) == hop.Plain {
		return nil
	}
	routes, _ := table.RoutesIn(id, 0, w)
	for _, route := range routes {
		if _, backend := regions.Locate(table.Name(route.Backend)); route.Port != api.SharedPort {
			ways = append(ways, fmt.Sprint(route.Port, " ", backend))
		}
	}
	slices.Sort(ways)
	return ways
}
