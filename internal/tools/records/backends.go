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
	"github.com/leasemap/leasemap/wire"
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

// keptWindows is how long a backend stays in a route while calls are seen to go only to others.
const keptWindows = 6

// backends are all that a listener was seen to lead to, by window, and the window in which its routes begin. Those
// stand until a later capture shows others, since an outage's own capture shows none.
type backends struct {
	names map[int64][]string
	first int64
}

// A routeTable gathers the routes that some captures show.
type routeTable map[listener]*backends

// add makes the route begin by a term of the listener's address, and by a window that shows it.
func (r routeTable) add(from *sightedTerm, port uint16, backend string, window int64) {
	l := listener{from.name(), port}
	if r[l] == nil {
		r[l] = &backends{map[int64][]string{}, window}
	}
	b := r[l]
	if b.first = min(b.first, window, from.first/reportEvery); !slices.Contains(b.names[window], backend) {
		b.names[window] = append(b.names[window], backend)
	}
}

// addAPIServer ties a port of a control-plane node to the API server, and returns the name under which calls to it
// are counted. A gateway's own calls would be relays, so a node that makes some stays as it is, and gets those calls too.
func (r routeTable) addAPIServer(node *sightedTerm, port uint16, calls bool) string {
	server := *node
	server.service.name = apiServer
	if calls || port == 0 && !node.servesAPI {
		r.add(&server, apiServerPort, node.name(), node.first/reportEvery)
		return node.name()
	}
	node.role = api.RoleGateway
	r.add(node, cmp.Or(port, apiServerPort), server.name(), node.first/reportEvery)
	return server.name()
}

// findRoutes leads each Service to its backends of other names, so that the calls which it rejects are listed for them.
func findRoutes(terms []*sightedTerm, ties map[tie]bool, callers map[wire.Addr]bool) routeTable {
	routes, at, podServices := routeTable{}, map[netip.Addr][]*sightedTerm{}, map[string]bool{}
	for _, t := range terms {
		at[t.address] = append(at[t.address], t)
		switch {
		case t.kind == podHolder:
			podServices[t.name()] = true
		case t.kind == serviceHolder:
			t.role = api.RoleFront
		case t.servesAPI:
			routes.addAPIServer(t, apiServerPort, callers[wire.AddrFrom(t.address)])
		}
	}
	type link struct {
		tie
		from *sightedTerm
		to   string
	}
	var links []link
	virtualIPs := map[string]bool{}
	for tie := range ties {
		from, to := soleService(at[tie.service.address.Netip()]), holderIn(at[tie.backend.address.Netip()], tie.window)
		if from == nil || to == nil {
			continue
		}
		backend := to.name()
		if from.service.name == apiService && (to.kind == nodeHolder || to.kind == controlPlaneHolder) {
			backend = routes.addAPIServer(to, tie.backend.port, callers[tie.backend.address])
		}
		links, virtualIPs[from.name()] = append(links, link{tie, from, backend}), virtualIPs[from.name()] || backend != from.name()
	}
	for _, t := range terms {
		if t.kind == serviceHolder && virtualIPs[t.name()] && podServices[t.name()] {
			t.service.name = kubename.Service(t.service.name)
		}
	}
	for _, l := range links {
		if l.to == l.from.name() {
			l.to = "" // That ends a route of an earlier capture.
		}
		routes.add(l.from, l.service.port, l.to, l.window)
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
		events = r[l].appendRoutes(events, l)
	}
	return events
}

func (b *backends) appendRoutes(events []api.Event, l listener) []api.Event {
	var standing []string
	windows, first, last := slices.Sorted(maps.Keys(b.names)), map[string]int64{}, map[string]int64{}
	for _, window := range windows {
		for _, name := range b.names[window] {
			first[name], last[name] = cmp.Or(first[name], window), window
		}
	}
	for _, window := range windows {
		var recent []string
		for w := window - keptWindows; w <= window; w++ {
			recent = append(recent, b.names[w]...)
		}
		// A backend that is not seen again once another has come may have been replaced. A removal beside the routes says so.
		if slices.ContainsFunc(recent, func(old string) bool {
			return slices.ContainsFunc(recent, func(next string) bool { return last[old] < first[next] })
		}) {
			recent = append(recent, "")
		}
		slices.Sort(recent)
		if recent = slices.Compact(recent); slices.Equal(recent, standing) {
			continue
		}
		if standing == nil {
			window = b.first
		}
		standing = recent
		for _, backend := range recent {
			events = append(events, api.Event{Kind: api.Route, Time: time.Unix(0, window*reportEvery), Service: l.service, Port: l.port, Backend: backend})
		}
	}
	return events
}
