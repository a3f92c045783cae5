package lease

import (
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// One pattern, such as node:*, may match the machines of several fleets, each with its own routes. So a source
// may say that a service is of its fleet, by claiming the service's route to itself on api.SharedPort. The routes
// that other sources claim for a pattern are then not the service's. All this follows from the claims, and is not stored.

func fleetRoute(s hop.ServiceID) Route { return Route{Service: s, Port: api.SharedPort, Backend: s} }

// noteClaimant records who has claimed a route of the port.
func (h *portHistory) noteClaimant(c routeClaim) {
	if h.claimants == nil {
		h.claimants = map[Route][]sourceID{}
	}
	if i, known := slices.BinarySearch(h.claimants[c.Route], c.Source); !known {
		h.claimants[c.Route] = slices.Insert(h.claimants[c.Route], i, c.Source)
	}
}

// fleetsOf returns, in order, the sources that have said that a service is theirs.
func (t *routeTable) fleetsOf(s hop.ServiceID) []sourceID {
	if h := t.ports[newPort(s, api.SharedPort)]; h != nil {
		return h.claimants[fleetRoute(s)]
	}
	return nil
}

// onlyNamesFleets reports whether a port has had no route but that which says whose its service is.
func (t *routeTable) onlyNamesFleets(p port) bool {
	if uint16(p) != api.SharedPort {
		return false
	}
	h := t.ports[p]
	return len(h.events) == 0 && len(h.claimants) == 1 && h.claimants[fleetRoute(hop.ServiceID(p>>16))] != nil
}

// isForeign reports whether a pattern's route has been claimed only by others than a service's fleets, if it has any.
func (h *portHistory) isForeign(r Route, fleets []sourceID) bool {
	claimants := h.claimants[r]
	return len(fleets) > 0 && len(claimants) > 0 && !slices.ContainsFunc(claimants, func(id sourceID) bool { return slices.Contains(fleets, id) })
}

// Fleets returns a text that is equal for services that the same sources have said are theirs.
func (t *Table) Fleets(s hop.ServiceID) string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return fmt.Sprint(t.routes.fleetsOf(s))
}
