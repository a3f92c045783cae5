package recompute

import (
	"maps"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

// A Scene is one window in the detail that outages are judged by. It needs CountPorts.
type Scene struct{ c collapser }

// A Stop is a service's port, or 0 if that is not kept.
type Stop struct {
	Service string
	Role    api.Role
	Port    uint16
}

func (s stop) exported() Stop { return Stop{s.service, s.role, s.port} }

// A Call is the flows of one hop, the unmatched witnesses of a relay, or some requests. Those have their last stop as their Entry.
type Call struct {
	Caller, Entry Stop
	Edge          Edge
	// Onward has the edge's last stop, and then those that follow for as long as the window shows exactly one way.
	Onward    []Stop
	Witnessed bool
	// Logged means that they are requests, and Unserved that those are errors that name an upstream, and have no backend.
	Logged, Unserved bool
	PortCount
}

// A Route is where a middlebox's port leads all through a window.
type Route struct{ From, To Stop }

// Scene completes the leases, and returns the window that starts at a time.
func (m *Map) Scene(start time.Time) Scene {
	m.LeasesComplete()
	c := m.collapser(start, m.hops[start.Unix()])
	c.patterns = m.patterns()
	return Scene{c}
}

// Calls returns all of them.
func (s Scene) Calls() (calls []Call) {
	for h, flows := range s.c.hops {
		call := Call{Caller: stop{party: h.caller}.exported(), Entry: stop{h.callee, h.port}.exported(), Witnessed: h.kind == witnessed}
		if h.kind == logged {
			logged, end := s.c.loggedCall(h)
			if end.role == api.RoleService {
				end.port = 0
			}
			if call.Edge, call.Entry, call.Logged, call.Unserved, call.Flows = logged.Edge, end.exported(), true, h.unserved, flows; h.failed {
				call.Failed = flows
			}
			calls = append(calls, call)
		}
		if h.kind != counted && (!call.Witnessed || !h.caller.middlebox() || !unmatched(h, s.c.hops, s.c.start.Before(s.c.MatchingFrom))) {
			continue
		}
		end := stop{h.callee, h.port}
		if call.Edge = (Edge{Caller: h.caller.service, Callee: end.service, Unresolved: end.middlebox()}); !h.caller.middlebox() {
			call.Edge, end = s.c.followToEnd(h)
		}
		if call.Flows, call.Onward = flows, s.onward(end); h.failed {
			call.Failed = flows
		}
		if s.refusedByProxy(h) {
			call.Onward = []Stop{{Service: h.callee.service, Role: api.RoleProxy}}
		}
		calls = append(calls, call)
	}
	return calls
}

// refusedByProxy reports whether a hop enters a proxy that only its own hops lead on from, and that took none of its flows.
func (s Scene) refusedByProxy(h wireHop) bool {
	at := stop{h.callee, h.port}
	_, routed := s.c.routed(at)
	_, proxied := s.c.proxied(at)
	return proxied && !routed && !s.c.accepted(h)
}

// onward follows routes and proxies from a stop. A loop leads nowhere.
func (s Scene) onward(at stop) (stops []Stop) {
	for {
		if stops = append(stops, at.exported()); at.role == api.RoleService {
			at.role = api.RoleFront // A route makes one of it.
		}
		next, sole := s.c.soleNext(at)
		if !sole {
			return stops
		}
		if at = next; slices.ContainsFunc(stops, func(old Stop) bool { return old.Service == at.service && old.Port == at.port }) {
			return []Stop{{Service: stops[0].Service, Role: api.RoleService}}
		}
	}
}

// Behind returns the stops that a virtual IP's port leads to, and whether any of them is in doubt.
func (s Scene) Behind(virtualIP string, port uint16) (backends []Stop, uncertain bool) {
	for _, next := range s.c.nextStops(stop{party{virtualIP, api.RoleFront}, port}, &uncertain) {
		backends = append(backends, next.exported())
	}
	return backends, uncertain
}

// Middleboxes returns their roles and routes, and those of them that have any route in any part of the window.
func (s Scene) Middleboxes() (roles map[string]api.Role, routes []Route, declared map[string]bool) {
	roles, declared = map[string]api.Role{}, map[string]bool{}
	for p := range s.c.roles {
		if role := s.c.role(p.service); role != api.RoleService {
			roles[p.service] = role
		}
	}
	listeners := map[listener]bool{}
	for _, at := range slices.AppendSeq(slices.Collect(maps.Keys(s.c.routes)), maps.Keys(s.c.routeClaims)) {
		if roles[at.service] == "" || listeners[at] {
			continue
		}
		listeners[at] = true
		s.c.eachRouting(at, func(backends map[listener]bool, _ bool) {
			declared[at.service] = declared[at.service] || len(backends) > 0 && at.port != api.SharedPort
		})
		from := s.c.stopAt(at)
		if to, ok := s.c.routed(from); ok && to.service != at.service {
			routes = append(routes, Route{from.exported(), to.exported()})
		}
	}
	return roles, routes, declared
}

// Holders returns the services that own some address or range at a time. It completes the leases.
func (m *Map) Holders(at time.Time) map[string]bool {
	m.LeasesComplete()
	holders := map[string]bool{}
	for _, h := range m.leases {
		if claims := h.claimsAt(at.UnixNano()); len(claims) == 1 {
			holders[claims[0].Service] = true
		}
	}
	return holders
}

// HasBeenProxy reports whether any lease gives a service that role.
func (m *Map) HasBeenProxy(service string) bool {
	_, has := m.roles[party{service, api.RoleProxy}]
	return has
}

// HasBeenUnready reports whether any event says that a service had no ready workload.
func (m *Map) HasBeenUnready(service string) bool { return m.unready[service] }
