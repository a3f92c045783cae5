package lease

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// Fronts returns the routes to a backend, during [from, to), of services that are no middleboxes. Such
// a service is an address that is translated on the caller's way, as a Kubernetes Service is. Only the
// calls that it rejects are seen to end there. It may have several backends, so the routes of one
// instant all count.
func (t *Table) Fronts(backend hop.ServiceID, from, to hop.Time) (fronts []Route) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for p := range t.routes.byBackend[backend] {
		events := t.routes.ports[p].events
		if _, middlebox := t.middleboxes[events[0].Event.Route.Service]; middlebox {
			continue
		}
		var first hop.Time // Of the events that hold as the range starts.
		for _, r := range events {
			if r.Event.Time <= from {
				first = max(first, r.Event.Time)
			}
		}
		if i := slices.IndexFunc(events, func(r routeRecord) bool {
			return r.Event.Route.Backend == backend && first <= r.Event.Time && r.Event.Time < to
		}); i >= 0 {
			fronts = append(fronts, events[i].Event.Route)
		}
	}
	slices.SortFunc(fronts, compareRoutes)
	return fronts
}
