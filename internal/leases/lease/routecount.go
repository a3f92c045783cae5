package lease

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// RouteEvents counts a source's. They stay in memory until they expire.
func (t *Table) RouteEvents(source string) int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.routes.sent[t.sources.lookup(source)]
}

// RepeatsRoute reports whether an event only gives its port's last route a later time.
func (t *Table) RepeatsRoute(e api.Event) bool {
	if e.Kind != api.Route || e.Backend == "" {
		return false
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	r := Route{t.services.lookup(e.Service), e.Port, t.services.lookup(e.Backend), e.BackendPort}
	h := t.routes.ports[newPort(r.Service, r.Port)]
	if h == nil || len(h.events) == 0 {
		return false
	}
	last := h.events[len(h.events)-1]
	return !last.Withdrawn && last.Event.Route == r && last.Event.Time < hop.At(e.Time)
}
