package observe

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// unfollowedPort has the routes that say only under which name a service's calls are counted.
const unfollowedPort = 65535

// maxSteps is how many routes are followed in a row.
const maxSteps = 8

// An intendedPath is the way that a path's calls would take if they got through, as far as their own window shows it.
type intendedPath struct {
	// virtualIP is the first stop, if that is a virtual IP that would have passed them on.
	virtualIP hop.ServiceID
	// boxes has the middleboxes on the way. Ends has the services after those, of which a virtual IP's port may have
	// several. It is empty if nothing shows where the last middlebox sends them.
	boxes, ends []hop.ServiceID
	// port is where the calls arrive at the first stop after any virtual IP, or 0 if no route says.
	port uint16
	// answered means that the input has the rows which say that its first stop answered.
	answered bool
	// onward is the builder's for its path, once it has been looked up.
	onward [2]int
}

// dialled returns the services whose addresses the calls were to reach first.
func (c *intendedPath) dialled() []hop.ServiceID {
	if len(c.boxes) > 0 {
		return c.boxes[:1]
	}
	return c.ends
}

// A router follows the routes of one window, or of the first of an hour's.
type router struct {
	table       Leases
	at, end     hop.Window
	middleboxes *lease.Routes
	// relayPorts has, for each middlebox and backend, the ports that routes name, beyond any virtual IPs. It has 0 if one names none.
	relayPorts map[[2]hop.ServiceID][]uint16
	routed     map[hop.ServiceID]bool
}

func newRouter(table Leases, at, end hop.Window) *router {
	r := &router{table, at, end, table.MiddleboxRoutes(at), map[[2]hop.ServiceID][]uint16{}, map[hop.ServiceID]bool{}}
	for route := range r.middleboxes.All() {
		r.routed[route.Service] = true
		r.arrive(route.Backend, route.BackendPort, maxSteps, func(backend hop.ServiceID, port uint16) {
			addPort(r.relayPorts, [2]hop.ServiceID{route.Service, backend}, port)
		})
	}
	return r
}

func addPort(ports map[[2]hop.ServiceID][]uint16, pair [2]hop.ServiceID, port uint16) {
	if at, found := slices.BinarySearch(ports[pair], port); !found {
		ports[pair] = slices.Insert(ports[pair], at, port)
	}
}

// relayPort returns the port by which a relay is told from its middlebox's others to that backend, or 0.
// Each port of a middlebox may lead elsewhere, so a relay into one has its own, unless a route leaves that open.
func (r *router) relayPort(box, backend hop.ServiceID, port uint16) uint16 {
	ports := r.relayPorts[[2]hop.ServiceID{box, backend}]
	if !slices.Contains(ports, 0) && (r.middleboxes.Role(backend) != hop.Plain || len(ports) > 1 && slices.Contains(ports, port)) {
		return port
	}
	return 0
}

// arrive passes on where the calls to a port end up, once at most so many virtual IPs have passed them on.
func (r *router) arrive(at hop.ServiceID, port uint16, virtualIPs int, use func(hop.ServiceID, uint16)) {
	routes := r.virtualIPRoutes(at, port)
	if len(routes) == 0 || virtualIPs == 0 {
		use(at, port)
		return
	}
	for _, route := range routes {
		if len(routes) > 1 {
			virtualIPs = 1
		}
		r.arrive(route.Backend, route.BackendPort, virtualIPs-1, use)
	}
}

// portAt returns the port at which the calls to one arrive at a service, if they do.
func (r *router) portAt(to, at hop.ServiceID, port uint16) (arrival uint16, arrives bool) {
	if at == to {
		return port, true
	}
	r.arrive(at, port, maxSteps, func(s hop.ServiceID, port uint16) {
		if s == to {
			arrival, arrives = port, true
		}
	})
	return arrival, arrives
}

// virtualIPRoutes returns those of a virtual IP's port, one for each backend. A route that stood for
// only a part of the window counts if its backend was not ready, since a virtual IP rejects calls for such a one.
func (r *router) virtualIPRoutes(virtualIP hop.ServiceID, port uint16) (found []lease.Route) {
	if port == 0 || port == unfollowedPort || r.middleboxes.Role(virtualIP) != hop.Plain {
		return nil
	}
	routes, until := r.table.RoutesIn(virtualIP, port, r.at)
	for _, route := range routes {
		route.Partial = route.Partial || until < r.end
		unready, _ := r.table.UnreadyIn(route.Backend, r.at)
		if route.Backend != virtualIP && (unready || !route.Partial) && !slices.ContainsFunc(found, func(f lease.Route) bool { return f.Backend == route.Backend }) {
			found = append(found, route.Route)
		}
	}
	return found
}

// leadsNowhere reports whether a party is a virtual IP with no ready backend and no route. Its good calls were seen
// at their backends, so that a port of its own has never answered is no sign that it is closed.
func (r *router) leadsNowhere(p hop.Party) bool {
	if p.Role() != hop.VirtualIP {
		return false
	}
	if unready, _ := r.table.UnreadyIn(p.Service(), r.at); !unready {
		return false
	}
	routes, _ := r.table.RoutesIn(p.Service(), 0, r.at)
	return !slices.ContainsFunc(routes, func(own lease.WindowRoute) bool { return own.Port != unfollowedPort && own.Service == p.Service() })
}

// backends returns the services that a virtual IP's port leads to.
func (r *router) backends(virtualIP hop.ServiceID, port uint16) (backends []hop.ServiceID) {
	for _, route := range r.virtualIPRoutes(virtualIP, port) {
		backends = append(backends, route.Backend)
	}
	return backends
}

// intendedPath returns that of a path. Its port is the first hop's.
func (r *router) intendedPath(p *collapse.Path) (c intendedPath) {
	for i := range p.Via.Len() {
		c.boxes = append(c.boxes, p.Via.At(i))
	}
	passed, end := p.Target.Unpack(p.Callee)
	if len(passed) == 0 && p.Via == "" {
		end.Port = p.Port
	}
	for _, stop := range passed {
		if stop.Middlebox() {
			c.boxes = append(c.boxes, stop.Service())
		}
	}
	if last := end.Party.Service(); end.Party.Middlebox() || len(passed) == 0 && p.Unresolved {
		c.boxes = append(c.boxes, last)
	} else {
		r.goOn(&c, last, end.Port, 0)
	}
	c.port = p.Port
	if first := p.Entry.Service(); p.Kind != hop.Request && !p.Entry.Middlebox() && !slices.Contains(c.dialled(), first) {
		c.virtualIP = first
		c.port, _ = r.portAt(c.dialled()[0], first, p.Port)
	}
	return c
}

// branches returns the paths by each middlebox that a path's virtual IP leads to. Its calls count once for a service, so only the first has that end.
func (r *router) branches(c *intendedPath, port uint16) (all []intendedPath) {
	var seen []hop.ServiceID
	for _, box := range c.ends {
		if arrival, _ := r.portAt(box, c.virtualIP, port); r.middleboxes.Role(box) != hop.Plain {
			branch := intendedPath{virtualIP: c.virtualIP, port: arrival}
			r.goOn(&branch, box, arrival, 1)
			branch.ends = slices.DeleteFunc(branch.ends, func(s hop.ServiceID) bool { return slices.Contains(seen, s) || slices.Contains(c.ends, s) })
			all, seen = append(all, branch), append(seen, branch.ends...)
		}
	}
	return all
}

// goOn ends an intended path by the routes from a port, which is a plain service's at step 0. No row follows those of a virtual IP that lacks the role.
func (r *router) goOn(c *intendedPath, at hop.ServiceID, port uint16, step int) {
	for ; step < maxSteps; step++ {
		routes := r.virtualIPRoutes(at, port)
		if step > 0 && r.middleboxes.Role(at) != hop.Plain {
			route, routed := r.middleboxes.Of(at, port)
			if c.boxes = append(c.boxes, at); !routed {
				return
			}
			routes = append(routes, route)
		}
		if len(routes) != 1 {
			break
		}
		at, port = routes[0].Backend, routes[0].BackendPort
	}
	if c.ends = r.backends(at, port); len(c.ends) == 0 {
		c.ends = []hop.ServiceID{at}
	}
}
