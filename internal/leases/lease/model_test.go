package lease

import (
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// model is the rules, written slowly and obviously over a plain list of events.
type model []*modelEvent

type modelEvent struct {
	api.Event
	from hop.Time
	at   Position
}

// add returns the event's verdict: the time that it counts from.
func (m *model) add(e api.Event, at Position, fixedBefore hop.Time) hop.Time {
	e.Address = e.Address.Unmap()
	if e.Role == api.RoleService {
		e.Role = ""
	}
	for _, old := range *m {
		if old.Event == e {
			return old.from
		}
	}
	*m = append(*m, &modelEvent{e, max(hop.At(e.Time), fixedBefore), at})
	return max(hop.At(e.Time), fixedBefore)
}

// latest returns the matching events that count at t and have the greatest time.
func (m model) latest(t hop.Time, v Position, match func(*modelEvent) bool) (found []*modelEvent) {
	for _, e := range m {
		switch {
		case e.from > t || e.at > v || !match(e):
		case len(found) == 0 || e.Time.After(found[0].Time):
			found = []*modelEvent{e}
		case e.Time.Equal(found[0].Time):
			found = append(found, e)
		}
	}
	return found
}

func (m model) owner(a netip.Addr, t hop.Time, v Position) (api.Event, Reason) {
	claims := m.latest(t, v, func(e *modelEvent) bool { return e.Kind == api.Acquire && e.Address == a })
	if len(claims) == 0 {
		return api.Event{Service: api.Unattributed}, NeverLeased
	}
	claims = slices.DeleteFunc(claims, func(c *modelEvent) bool {
		return len(m.latest(t, v, func(e *modelEvent) bool {
			return e.Kind == api.Release && e.Address == a && e.Workload == c.Workload && !e.Time.Before(c.Time)
		})) > 0
	})
	switch len(claims) {
	case 0:
		return api.Event{Service: api.Unattributed}, BetweenTenants
	case 1:
		return claims[0].Event, Owned
	}
	return api.Event{Service: api.Unattributed}, TwoClaims
}

func (m model) route(service string, port uint16, t hop.Time) (backend string) {
	found := m.latest(t, newest, func(e *modelEvent) bool { return e.Kind == api.Route && e.Service == service && e.Port == port })
	if len(found) != 1 {
		return ""
	}
	return found[0].Backend
}

func (m model) role(service string, w hop.Window) hop.Role {
	role := hop.Plain
	for _, e := range m {
		if e.Kind == api.Acquire && e.Service == service && e.from < w.End() {
			role = max(role, roleOf(e.Role))
		}
	}
	return role
}

func roleOf(r api.Role) hop.Role {
	return map[api.Role]hop.Role{api.RoleProxy: hop.Proxy, api.RoleGateway: hop.Gateway}[r]
}
