package query

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A leg is a step of a call's way: the pair of a middlebox, and the stop that its route names. A proxy with
// no such route has shard.Any there. Invariant: a call that gets through shows among the relays of each of its legs.

// A legFinder follows the routes of one window.
type legFinder struct {
	table  *lease.Table
	window hop.Window
	// These keep what has been found.
	legs   map[shard.Pair]shard.Pair
	onward map[hop.ServiceID][]shard.Pair
	ends   map[hop.ServiceID][]hop.ServiceID
}

func newLegFinder(table *lease.Table, w hop.Window) legFinder {
	return legFinder{table, w, map[shard.Pair]shard.Pair{}, map[hop.ServiceID][]shard.Pair{}, map[hop.ServiceID][]hop.ServiceID{}}
}

func (f *legFinder) role(s hop.ServiceID) hop.Role { return f.table.MiddleboxRoutes(f.window).Role(s) }

// appendLegs appends those of an edge in order, with any beyond the front or the proxy at which it ends.
func (f *legFinder) appendLegs(dst []shard.Pair, e *shard.Edge) []shard.Pair {
	if e.Via == "" && !e.Unresolved {
		return dst
	}
	for i := range e.Via.Len() {
		dst = append(dst, f.legOf(relayOf(e, i)))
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

// legsFrom returns those after an edge's end, for as long as there is one way on. A middlebox's port that lacks a route may be its own.
func (f *legFinder) legsFrom(at hop.ServiceID) (legs []shard.Pair) {
	var port uint16
	for range maxOnward {
		routes, _ := f.table.RoutesIn(at, port, f.window)
		differs := func(r lease.WindowRoute) bool { return r.Backend != routes[0].Backend }
		switch role := f.role(at); {
		case role == hop.Proxy && len(routes) == 0:
			return append(legs, shard.NewPair(at, shard.Any))
		case len(routes) == 0 || slices.ContainsFunc(routes, differs) || role != hop.Plain && port == 0:
			return legs
		case role != hop.Plain:
			legs = append(legs, shard.NewPair(at, routes[0].Backend))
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

// relaysOf returns those of a middlebox's relays that may be of one of its legs.
func (f *legFinder) relaysOf(leg shard.Pair, made []shard.Edge) (relays []shard.Edge) {
	if leg.Callee() == shard.Any {
		return made
	}
	for _, end := range f.endsOf(leg.Callee()) {
		relays = append(relays, into(made, end)...)
	}
	return relays
}
