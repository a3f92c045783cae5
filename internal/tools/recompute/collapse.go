package recompute

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

// maxSteps is how many middleboxes an edge may pass through.
const maxSteps = 8

// A stop is a party's port, on the way from a caller to the service that it called.
type stop struct {
	party
	port uint16
}

// A collapser follows the hops of one window.
type collapser struct {
	*Map
	start, end time.Time
	// sent holds, for each proxy, the stops of known services that its own hops go to.
	sent map[string][]stop
}

func (m *Map) collapse(start time.Time, hops map[wireHop]int64) Window {
	c := collapser{m, start, start.Add(WindowLength), map[string][]stop{}}
	for h := range hops {
		if h.caller.role == api.RoleProxy && h.callee != nobody {
			c.sent[h.caller.service] = append(c.sent[h.caller.service], stop{h.callee, h.port})
		}
	}
	w := Window{start, NewCounts()}
	for h, flows := range hops {
		var failed int64
		if h.failed {
			failed = flows
		}
		w.AddHop(Hop{h.caller.service, h.callee.service, h.port}, flows, failed)
		if h.caller.middlebox() {
			w.AddRelay(Relay{h.caller.service, h.callee.service}, flows, failed)
		} else {
			w.AddEdge(c.follow(h), flows, failed)
		}
	}
	return w
}

// follow returns the edge that begins with a hop. A loop ends at the first port
// that is reached twice.
func (c collapser) follow(h wireHop) Edge {
	at := stop{h.callee, h.port}
	var passed []listener
	var via []string
	for at.middlebox() && len(passed) < maxSteps && !slices.Contains(passed, listener{at.service, at.port}) {
		next, ok := c.routed(at)
		if !ok {
			next, ok = c.proxied(at)
		}
		if !ok {
			break
		}
		passed, via, at = append(passed, listener{at.service, at.port}), append(via, at.service), next
	}
	return Edge{h.caller.service, at.service, Via(via...), at.middlebox()}
}

// routed returns where a route leads, if it is the same all through the window.
func (c collapser) routed(from stop) (stop, bool) {
	events := c.routes[listener{from.service, from.port}]
	backend := routeAt(events, c.start)
	for _, e := range events {
		if e.from.After(c.start) && e.from.Before(c.end) && routeAt(events, e.from) != backend {
			return stop{}, false
		}
	}
	return stop{party{backend.service, c.role(backend.service)}, backend.port}, backend.service != ""
}

// routeAt returns the backend at t, or the zero listener if there is none.
func routeAt(events []route, t time.Time) listener {
	var backend listener
	for i, e := range newest(events, t) {
		next := listener{e.Backend, e.BackendPort}
		if e.Backend == "" || i > 0 && next != backend {
			return listener{}
		}
		backend = next
	}
	return backend
}

// newest returns the events that have the greatest time up to t.
func newest(events []route, t time.Time) []*route {
	var found []*route
	for i := range events {
		switch e := &events[i]; {
		case e.from.After(t):
		case len(found) == 0 || e.Time.Equal(found[0].Time):
			found = append(found, e)
		case e.Time.After(found[0].Time):
			found = append(found[:0], e)
		}
	}
	return found
}

// role returns the role of a service that is known only by its name.
func (c collapser) role(service string) api.Role {
	for _, role := range []api.Role{api.RoleGateway, api.RoleProxy} {
		if first, ok := c.roles[party{service, role}]; ok && first.Before(c.end) {
			return role
		}
	}
	return api.RoleService
}

// proxied returns the one service that a proxy's own hops go to. Its port is 0,
// which has no route, unless they all go to one.
func (c collapser) proxied(from stop) (stop, bool) {
	sent := c.sent[from.service]
	if from.role != api.RoleProxy || len(sent) == 0 {
		return stop{}, false
	}
	next := sent[0]
	for _, to := range sent {
		if to.service != next.service {
			return stop{}, false
		}
		if to.port != sent[0].port {
			next.port = 0
		}
		if to.role == api.RoleGateway || next.role == api.RoleService {
			next.role = to.role
		}
	}
	return next, true
}
