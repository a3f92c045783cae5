package query

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A leg is a step of a call's way: the pair of a middlebox, and the stop that its route names. A proxy with
// no such route has shard.Any there. Invariant: a call that gets through shows among the relays of each of its legs.

// A legName is a leg's pair, and what a finer search tells it from that pair's others by.
type legName struct {
	shard.Pair
	// gateways are those between the two, and port is the callee's.
	gateways collapse.Via
	port     uint16
}

func (l legName) compare(m legName) int {
	return cmp.Or(cmp.Compare(l.Pair, m.Pair), cmp.Compare(l.gateways, m.gateways), cmp.Compare(l.port, m.port))
}

// A legFinder follows the routes of one window.
type legFinder struct {
	table  *lease.Table
	window hop.Window
	// These keep what has been found.
	legs   map[shard.Pair]shard.Pair
	onward map[hop.ServiceID][]legName
	ends   map[hop.ServiceID][]hop.ServiceID
	fronts map[shard.Pair][]hop.ServiceID
}

func newLegFinder(table *lease.Table, w hop.Window) legFinder {
	return legFinder{table, w, map[shard.Pair]shard.Pair{}, map[hop.ServiceID][]legName{}, map[hop.ServiceID][]hop.ServiceID{}, map[shard.Pair][]hop.ServiceID{}}
}

func (f *legFinder) role(s hop.ServiceID) hop.Role { return f.table.MiddleboxRoutes(f.window).Role(s) }

// appendLegs appends those of an edge in order, with any beyond the front or the proxy at which it ends.
func (f *legFinder) appendLegs(dst []legName, e *shard.Edge) []legName {
	if e.Via == "" && !e.Unresolved {
		return dst
	}
	for i := range e.Via.Len() {
		dst = append(dst, legName{Pair: f.legOf(relayOf(e, i))})
	}
	onward, known := f.onward[e.Pair.Callee()]
	if !known {
		onward = f.legsFrom(e.Pair.Callee())
		f.onward[e.Pair.Callee()] = onward
	}
	return append(dst, onward...)
}

func (f *legFinder) legOf(relay shard.Pair) shard.Pair {
	leg, known := f.legs[relay]
	if !known {
		if leg = relay; f.role(relay.Caller()) == hop.Proxy && !slices.Contains(f.table.Routers([]hop.ServiceID{relay.Callee()}), relay.Caller()) {
			leg = shard.NewPair(relay.Caller(), shard.Any)
		}
		f.legs[relay] = leg
	}
	return leg
}

// routesTo reports whether, in a window, a middlebox has a route that leads to a relay's callee, if only by fronts.
func (f *legFinder) routesTo(relay shard.Pair, w hop.Window) bool {
	routes, _ := f.table.RoutesIn(relay.Caller(), 0, w)
	return slices.ContainsFunc(routes, func(r lease.WindowRoute) bool {
		return slices.Contains(f.endsAt(door{r.Backend, r.BackendPort}, w), relay.Callee())
	})
}

// legsFrom returns those after an edge's end, for as long as there is one way on. A middlebox's port that lacks a route may be its own.
func (f *legFinder) legsFrom(at hop.ServiceID) (legs []legName) {
	var port uint16
	for range maxOnward {
		routes, _ := f.table.RoutesIn(at, port, f.window)
		differs := func(r lease.WindowRoute) bool { return r.Backend != routes[0].Backend }
		switch role := f.role(at); {
		case role == hop.Proxy && len(routes) == 0:
			return append(legs, legName{Pair: shard.NewPair(at, shard.Any)})
		case len(routes) == 0 || slices.ContainsFunc(routes, differs) || role != hop.Plain && port == 0:
			return legs
		case role != hop.Plain:
			legs = append(legs, legName{Pair: shard.NewPair(at, routes[0].Backend)})
		}
		at, port = routes[0].Backend, routes[0].BackendPort
		if slices.ContainsFunc(routes, func(r lease.WindowRoute) bool { return r.BackendPort != port }) {
			port = 0
		}
	}
	return legs
}

// endsOf returns, in order, the services at which flows to a stop are seen: itself, and a front's backends.
func (f *legFinder) endsOf(stop hop.ServiceID) []hop.ServiceID {
	if f.ends[stop] == nil {
		all, seen := []hop.ServiceID{stop}, map[hop.ServiceID]bool{stop: true}
		for i := 0; i < len(all); i++ { //nolint:intrange // The list grows.
			routes, _ := f.table.RoutesIn(all[i], 0, f.window)
			for n := 0; n < len(routes) && f.role(all[i]) == hop.Plain; n++ {
				all = append(all, take(seen, []hop.ServiceID{routes[n].Backend})...)
			}
		}
		slices.Sort(all)
		f.ends[stop] = all
	}
	return f.ends[stop]
}

// meantBy returns the services that all calls to a stop were meant for. A front whose ports differ, and a machine, stand for themselves.
func (f *legFinder) meantBy(stop hop.ServiceID) (targets []hop.ServiceID) {
	for _, end := range f.endsOf(stop) {
		if len(f.endsOf(end)) == 1 {
			targets = append(targets, end)
			continue
		}
		routes, _ := f.table.RoutesIn(end, 0, f.window)
		ports, backends := map[uint16]bool{}, map[hop.ServiceID]bool{}
		for _, r := range routes {
			ports[r.Port], backends[r.Backend] = true, true
		}
		if len(routes) < len(ports)*len(backends) || slices.ContainsFunc(routes, func(r lease.WindowRoute) bool { return r.Service != end }) {
			return []hop.ServiceID{stop}
		}
	}
	return targets
}
