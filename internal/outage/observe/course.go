package observe

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// unfollowedPort has the routes that say only under which name a service's calls are counted.
const unfollowedPort = 65535

// A course is the way that a path's calls would take if they got through, as far as their own window shows it.
type course struct {
	// front is the first stop, if that is a front that would have passed them on.
	front hop.ServiceID
	// boxes has the middleboxes on the way. Ends has the services after those, of which a front's port may have
	// several. It is empty if nothing shows where the last middlebox sends them.
	boxes, ends []hop.ServiceID
	// ports has, for each of the boxes, the port that its route leads to, or 0.
	ports []uint16
}

// dialled returns the services whose addresses the calls were to reach first.
func (c *course) dialled() []hop.ServiceID {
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
	// relayPorts has, for each middlebox and backend, the ports that routes name.
	relayPorts map[[2]hop.ServiceID][]uint16
	routed     map[hop.ServiceID]bool
}

func newRouter(table Leases, at, end hop.Window) *router {
	r := &router{table, at, end, table.MiddleboxRoutes(at), map[[2]hop.ServiceID][]uint16{}, map[hop.ServiceID]bool{}}
	for route := range r.middleboxes.All() {
		r.routed[route.Service] = true
		if key := [2]hop.ServiceID{route.Service, route.Backend}; route.BackendPort != 0 && !slices.Contains(r.relayPorts[key], route.BackendPort) {
			r.relayPorts[key] = append(r.relayPorts[key], route.BackendPort)
		}
	}
	return r
}

// relayPort returns the port by which a relay is told from its middlebox's others to that backend, or 0.
func (r *router) relayPort(box, backend hop.ServiceID, port uint16) uint16 {
	if ports := r.relayPorts[[2]hop.ServiceID{box, backend}]; len(ports) > 1 && slices.Contains(ports, port) {
		return port
	}
	return 0
}

// backends returns the services that a front's port leads to. A route that stood for
// only a part of the window counts if its backend was not ready, since a front rejects calls for such a one.
func (r *router) backends(front hop.ServiceID, port uint16) (backends []hop.ServiceID) {
	if port == 0 || port == unfollowedPort || r.middleboxes.Role(front) != hop.Plain {
		return nil
	}
	routes, until := r.table.RoutesIn(front, port, r.at)
	for _, route := range routes {
		route.Partial = route.Partial || until < r.end
		if unready, _ := r.table.UnreadyIn(route.Backend, r.at); route.Backend != front && (unready || !route.Partial) && !slices.Contains(backends, route.Backend) {
			backends = append(backends, route.Backend)
		}
	}
	return backends
}

// course returns that of a path. Its port is the first hop's.
func (r *router) course(p *collapse.Path) (c course) {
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
	last := end.Party.Service()
	switch backends := r.backends(last, end.Port); {
	case end.Party.Middlebox() || len(passed) == 0 && p.Unresolved:
		c.boxes = append(c.boxes, last)
	case len(backends) > 0:
		c.ends = backends
	default:
		c.ends = []hop.ServiceID{last}
	}
	if first := p.Entry.Service(); p.Kind != hop.Request && !p.Entry.Middlebox() && !slices.Contains(c.dialled(), first) {
		c.front = first
	}
	port := p.Port
	if c.front != 0 {
		port = 0
	}
	for _, box := range c.boxes {
		route, _ := r.middleboxes.Of(box, port)
		port = route.BackendPort
		c.ports = append(c.ports, port)
	}
	return c
}
