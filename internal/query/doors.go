package query

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// History keeps the port by which a call entered its first middlebox, and routes give the later ones.
// Invariant: a port is known only while every step before it has one route for the whole window.

// A door is a service and one of its ports. Either is 0 if it is not known.
type door struct {
	service hop.ServiceID
	port    uint16
}

// byPort returns the plan with a row for each target, and each port of the first hop.
func (p plan) byPort() plan {
	p.question.Targets, p.question.Ends, p.question.Ports = true, true, true
	return p
}

// doorsOf returns the door of each middlebox of such a row, and the one after the last, by the routes of a window.
// It returns none if those lead elsewhere.
func (f *legFinder) doorsOf(e *shard.Edge, w hop.Window) []door {
	doors := make([]door, e.Via.Len()+1)
	doors[0] = door{e.Via.At(0), e.Target.EntryPort()}
	for i := 0; i < e.Via.Len() && doors[i].service == e.Via.At(i); i++ {
		next := f.doorAfter(doors[i], w)
		if doors[i+1] = next; next != (door{}) && !slices.Contains(f.endsAt(next, w), relayOf(e, i).Callee()) {
			return nil
		}
	}
	return doors
}

// doorAfter follows a middlebox's route, through the fronts whose port has one backend.
func (f *legFinder) doorAfter(middlebox door, w hop.Window) (at door) {
	if middlebox.port == 0 {
		return at
	}
	if routes, _ := f.table.RoutesIn(middlebox.service, middlebox.port, w); len(routes) == 1 && !routes[0].Partial {
		at = door{routes[0].Backend, routes[0].BackendPort}
	}
	for n := 0; n < maxOnward && at.port != 0 && f.role(at.service) == hop.Plain; n++ {
		routes, _ := f.table.RoutesIn(at.service, at.port, w)
		if len(routes) != 1 {
			break
		}
		at = door{routes[0].Backend, routes[0].BackendPort}
	}
	return at
}

// endsAt is endsOf for one port in a window.
func (f *legFinder) endsAt(at door, w hop.Window) []hop.ServiceID {
	if at.port == 0 || f.role(at.service) != hop.Plain {
		return f.endsOf(at.service)
	}
	ends := [][]hop.ServiceID{{at.service}}
	routes, _ := f.table.RoutesIn(at.service, at.port, w)
	for _, r := range routes {
		ends = append(ends, f.endsOf(r.Backend))
	}
	return union(ends)
}

// endsOfLeg returns the services at which a leg's relays are seen. One that is named by a door may be seen at a front before it, as at a load balancer.
func (f *legFinder) endsOfLeg(leg legName) []hop.ServiceID {
	if leg.port == 0 {
		return f.endsOf(leg.Callee())
	}
	fronts, known := f.fronts[leg.Pair]
	if !known {
		routes, _ := f.table.RoutesIn(leg.Caller(), 0, f.window)
		for _, r := range routes {
			fronts = append(fronts, f.endsOf(r.Backend)...)
		}
		fronts = slices.DeleteFunc(union([][]hop.ServiceID{fronts}), func(s hop.ServiceID) bool { return !slices.Contains(f.endsOf(s), leg.Callee()) })
		f.fronts[leg.Pair] = fronts
	}
	return union([][]hop.ServiceID{fronts, f.endsAt(door{leg.Callee(), leg.port}, f.window)})
}
