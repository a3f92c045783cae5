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
// Invariant: only the claims that may stand in a window count for it, so no later one changes it.

func fleetRoute(s hop.ServiceID) Route { return Route{Service: s, Port: api.SharedPort, Backend: s} }

// A claimant is a source, and the time in which a revision of its claim counts and is possible.
type claimant struct {
	source sourceID
	period
}

// noteClaimants records who has claimed each route of the port, given the revisions of its claims.
func (h *portHistory) noteClaimants(revisions []revision) {
	h.claimants = map[Route][]claimant{}
	for i, c := range h.claims {
		h.claimants[c.Route] = append(h.claimants[c.Route], claimant{c.Source, revisions[i].possible()})
	}
}

// sourcesIn returns, in order, those of some claimants whose claims may stand in a window, and the first change after its start.
func sourcesIn(claimants []claimant, w hop.Window) (sources []sourceID, change hop.Time) {
	change = hop.Forever
	for _, c := range claimants {
		switch {
		case c.isEmpty() || c.Until <= w.Start():
		case c.From >= w.End():
			change = min(change, c.From)
		default:
			sources, change = append(sources, c.source), min(change, c.Until)
		}
	}
	slices.Sort(sources)
	return slices.Compact(sources), change
}

// fleetsOf returns those who have said that a service is theirs.
func (t *routeTable) fleetsOf(s hop.ServiceID) []claimant {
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

// isForeign reports whether a pattern's route is claimed in a window only by others than a service's fleets,
// if it has any. It also returns the first change of its claimants after the window's start.
func (h *portHistory) isForeign(r Route, w hop.Window, fleets []sourceID) (foreign bool, change hop.Time) {
	if len(fleets) == 0 {
		return false, hop.Forever
	}
	sources, change := sourcesIn(h.claimants[r], w)
	return len(sources) > 0 && !slices.ContainsFunc(sources, func(id sourceID) bool { return slices.Contains(fleets, id) }), change
}

// Fleets returns a text that is equal for services that have the same fleets in each window of [from, to).
func (t *Table) Fleets(s hop.ServiceID, from, to hop.Window) string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var text []byte
	var last []sourceID
	for w := from; w < to; {
		fleets, change := sourcesIn(t.routes.fleetsOf(s), w)
		if !slices.Equal(fleets, last) {
			text = fmt.Append(text, w, fleets)
		}
		last, w = fleets, max(w+1, change.Window())
	}
	return string(text)
}
