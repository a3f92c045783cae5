package records

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/kubename"
)

const (
	apiServer = "kube-apiserver"
	// apiServerPort is its default one. Any other must be seen behind apiService.
	apiServerPort = 6443
	apiService    = "default/kubernetes"
)

// A tie says that a call to a Service's port went to a backend's, in a window.
type tie struct {
	service, backend end
	window           int64
}

// A sightedTerm is a lease that Hubble's names give.
type sightedTerm struct {
	address netip.Addr
	holderID
	tenure
	role api.Role
}

func (t *sightedTerm) name() string { return inNamespace(t.cluster, t.service.name) }

type listener struct {
	service string
	port    uint16
}

// backends are all that a listener was seen to lead to, and the windows for which it gets routes to them.
type backends struct {
	names       map[string]bool
	first, last int64
}

// A routeTable gathers the routes that some captures show.
type routeTable map[listener]*backends

// add makes the route last through a term of the listener's address, and a window that shows it.
func (r routeTable) add(from *sightedTerm, port uint16, backend string, window int64) {
	l := listener{from.name(), port}
	if r[l] == nil {
		r[l] = &backends{map[string]bool{}, window, window}
	}
	b := r[l]
	b.names[backend], b.first, b.last = true, min(b.first, window, from.first/reportEvery), max(b.last, window, from.last/reportEvery)
}

// findRoutes makes each Service that leads to another name a front, so that the calls which it rejects are
// listed for its backends. It makes each control-plane node a gateway, with only the API server's port routed there.
func findRoutes(terms []*sightedTerm, ties map[tie]bool) routeTable {
	routes, at, podServices := routeTable{}, map[netip.Addr][]*sightedTerm{}, map[string]bool{}
	for _, t := range terms {
		at[t.address] = append(at[t.address], t)
		switch {
		case t.kind == podHolder:
			podServices[t.name()] = true
		case t.servesAPI:
			t.role = api.RoleGateway
			routes.add(t, apiServerPort, inNamespace(t.cluster, apiServer), t.first/reportEvery)
		}
	}
	type link struct {
		tie
		from *sightedTerm
		to   string
	}
	var links []link
	fronts := map[string]bool{}
	for tie := range ties {
		from, to := soleService(at[tie.service.address.Netip()]), holderIn(at[tie.backend.address.Netip()], tie.window)
		if from == nil || to == nil {
			continue
		}
		backend := to.name()
		if from.service.name == apiService && (to.kind == nodeHolder || to.kind == controlPlaneHolder) {
			backend, to.role = inNamespace(to.cluster, apiServer), api.RoleGateway
			if tie.backend.port != 0 {
				routes.add(to, tie.backend.port, backend, tie.window)
			}
		}
		links, fronts[from.name()] = append(links, link{tie, from, backend}), fronts[from.name()] || backend != from.name()
	}
	for _, t := range terms {
		if t.kind == serviceHolder && fronts[t.name()] {
			if t.role = api.RoleFront; podServices[t.name()] {
				t.service.name = kubename.Service(t.service.name)
			}
		}
	}
	for _, l := range links {
		if l.from.role == api.RoleFront {
			routes.add(l.from, l.service.port, l.to, l.window)
		}
	}
	return routes
}

// soleService returns an address's term if it only ever was one Service's. Hubble
// names a Service in few events, so its term need not reach the calls that got through.
func soleService(terms []*sightedTerm) *sightedTerm {
	if len(terms) != 1 || terms[0].kind != serviceHolder {
		return nil
	}
	return terms[0]
}

// holderIn returns a term that reaches into a window, if all that do are of one service.
func holderIn(terms []*sightedTerm, window int64) (found *sightedTerm) {
	for _, t := range terms {
		if t.first/reportEvery <= window && window <= t.last/reportEvery {
			if found != nil && found.name() != t.name() {
				return nil
			}
			found = t
		}
	}
	return found
}

func (r routeTable) events() (events []api.Event) {
	for _, l := range slices.SortedFunc(maps.Keys(r), func(a, b listener) int {
		return cmp.Or(strings.Compare(a.service, b.service), cmp.Compare(a.port, b.port))
	}) {
		route := api.Event{Kind: api.Route, Time: time.Unix(0, r[l].first*reportEvery), Service: l.service, Port: l.port}
		for _, route.Backend = range slices.Sorted(maps.Keys(r[l].names)) {
			events = append(events, route)
		}
		route.Time, route.Backend = time.Unix(0, (r[l].last+1)*reportEvery), ""
		events = append(events, route)
	}
	return events
}
