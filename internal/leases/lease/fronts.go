package lease

import (
	"cmp"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Front is a route of a service that is no middlebox, and the times [From, Until) in which it held.
// Such a service is an address that is translated on the caller's way, as a Kubernetes Service is.
// Only the calls that it rejects are seen to end there.
type Front struct {
	Route
	From, Until hop.Time
}

// Fronts returns those of a backend that overlap [from, to). A front may have several backends,
// so all the routes that stand count.
func (t *Table) Fronts(backend hop.ServiceID, from, to hop.Time) (fronts []Front) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for p := range t.routes.byBackend[backend] {
		if _, middlebox := t.middleboxes[hop.ServiceID(p>>16)]; !middlebox {
			fronts = t.routes.appendFronts(fronts, t.routes.ports[p], backend)
		}
	}
	fronts = slices.DeleteFunc(fronts, func(f Front) bool { return f.From >= to || f.Until <= from })
	slices.SortStableFunc(fronts, func(a, b Front) int { return compareRoutes(a.Route, b.Route) })
	return fronts
}

// Backends returns, for each of some services that has been a front, all that it has led to.
func (t *Table) Backends(services []hop.ServiceID) map[hop.ServiceID][]hop.ServiceID {
	t.mu.RLock()
	defer t.mu.RUnlock()
	found := map[hop.ServiceID][]hop.ServiceID{}
	for _, s := range services {
		if _, middlebox := t.middleboxes[s]; !middlebox && len(t.routes.backends[s]) > 0 {
			found[s] = slices.Sorted(maps.Keys(t.routes.backends[s]))
		}
	}
	return found
}

// Routers returns the middleboxes that have had a route to a service.
func (t *Table) Routers(backend hop.ServiceID) (routers []hop.ServiceID) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for p := range t.routes.byBackend[backend] {
		s := hop.ServiceID(p >> 16)
		if _, middlebox := t.middleboxes[s]; middlebox {
			routers = append(routers, s)
		}
	}
	slices.Sort(routers)
	return slices.Compact(routers)
}

// appendFronts appends the spells in which one port's events and claims lead to a backend.
func (t *routeTable) appendFronts(fronts []Front, h *portHistory, backend hop.ServiceID) []Front {
	events := slices.SortedStableFunc(slices.Values(h.events), func(a, b routeRecord) int { return cmp.Compare(a.Event.Time, b.Event.Time) })
	var spells []Front
	next, ownNext, counted := hop.Forever, map[sourceID]hop.Time{}, len(events)
	for _, r := range slices.Backward(events) {
		for ; events[counted-1].Event.Time > r.Event.Time; counted-- {
			later := &events[counted-1]
			next, ownNext[later.Source] = later.Event.Time, later.Event.Time
		}
		until := next
		if r.Promised {
			until = cmp.Or(ownNext[r.Source], hop.Forever)
		}
		if at, withdrawn := t.withdrawn[r.routeCopy]; withdrawn {
			until = min(until, at)
		}
		if r.Event.Route.Backend == backend && r.Event.Time < until {
			spells = append(spells, Front{r.Event.Route, r.Event.Time, until})
		}
	}
	for i, v := range routeRevisions(h.claims) {
		if sure := v.sure(); !sure.isEmpty() && h.claims[i].Route.Backend == backend {
			spells = append(spells, Front{h.claims[i].Route, sure.From, sure.Until})
		}
	}
	slices.SortStableFunc(spells, func(a, b Front) int { return cmp.Compare(b.From, a.From) })
	first := len(fronts)
	for _, f := range slices.Backward(spells) {
		if last := len(fronts) - 1; last >= first && f.From <= fronts[last].Until {
			fronts[last].Until = max(fronts[last].Until, f.Until)
		} else {
			fronts = append(fronts, f)
		}
	}
	return fronts
}

// HasBeenProxy reports whether a service has had a lease with that role, whatever others it has had.
func (t *Table) HasBeenProxy(s hop.ServiceID) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	since, middlebox := t.middleboxes[s]
	return middlebox && since[hop.Proxy] != hop.Forever
}
