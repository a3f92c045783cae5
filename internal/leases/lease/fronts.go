package lease

import (
	"cmp"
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
// so the routes of one instant all count.
func (t *Table) Fronts(backend hop.ServiceID, from, to hop.Time) (fronts []Front) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for p := range t.routes.byBackend[backend] {
		events := t.routes.ports[p].events
		if _, middlebox := t.middleboxes[events[0].Event.Route.Service]; !middlebox {
			fronts = appendFronts(fronts, events, backend)
		}
	}
	fronts = slices.DeleteFunc(fronts, func(f Front) bool { return f.From >= to || f.Until <= from })
	slices.SortStableFunc(fronts, func(a, b Front) int { return compareRoutes(a.Route, b.Route) })
	return fronts
}

// appendFronts appends the spells in which one port's events lead to a backend.
func appendFronts(fronts []Front, events []routeRecord, backend hop.ServiceID) []Front {
	events = slices.SortedStableFunc(slices.Values(events), func(a, b routeRecord) int { return cmp.Compare(a.Event.Time, b.Event.Time) })
	for held := false; len(events) > 0; {
		at, n := events[0].Event.Time, 1
		for n < len(events) && events[n].Event.Time == at {
			n++
		}
		i := slices.IndexFunc(events[:n], func(r routeRecord) bool { return r.Event.Route.Backend == backend })
		if i >= 0 && !held {
			fronts = append(fronts, Front{events[i].Event.Route, at, hop.Forever})
		} else if i < 0 && held {
			fronts[len(fronts)-1].Until = at
		}
		held, events = i >= 0, events[n:]
	}
	return fronts
}
