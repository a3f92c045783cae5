package lease

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A WindowRoute is a route of one window. Partial means that it stood for only a part of the window, and that none of its port's stood for all.
type WindowRoute struct {
	Route
	Partial bool
}

// RoutesIn returns a service's routes of a window, by port, and the first later window
// that may have others. Port 0 asks for all ports. A front's port may have several backends, and has the
// routes of the patterns that match it. A route to the service itself leads nowhere, and is left out.
func (t *Table) RoutesIn(s hop.ServiceID, number uint16, w hop.Window) (routes []WindowRoute, until hop.Window) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	change := hop.Forever
	_, middlebox := t.middleboxes[s]
	for _, owner := range t.routeOwners(s) {
		numbers := []uint16{number}
		if number == 0 {
			numbers = t.routes.byService[owner]
		}
		for _, number := range numbers {
			if h := t.routes.ports[newPort(owner, number)]; h != nil && (number != api.SharedPort || middlebox) {
				standing, next := h.standingIn(w)
				routes, change = append(routes, standing...), min(change, next)
			}
		}
	}
	slices.SortStableFunc(routes, func(a, b WindowRoute) int { return cmp.Compare(a.Port, b.Port) })
	return slices.DeleteFunc(routes, func(r WindowRoute) bool { return r.Backend == s }), max(w+1, change.Window())
}

// standingIn returns the routes of a window, and the first change after its start.
func (h *portHistory) standingIn(w hop.Window) (routes []WindowRoute, change hop.Time) {
	next := sort.Search(len(h.spans), func(i int) bool { return h.spans[i].From > w.Start() })
	var whole []Route
	if next > 0 {
		whole = h.spans[next-1].standing()
	}
	stood := slices.Clone(whole)
	for i := next; spanStart(h.spans, i) < w.End(); i++ {
		later := h.spans[i].standing()
		stood, whole = append(stood, later...), slices.DeleteFunc(whole, func(r Route) bool { return !slices.Contains(later, r) })
	}
	if len(whole) > 0 {
		stood = whole
	}
	for _, r := range stood {
		routes = append(routes, WindowRoute{r, len(whole) == 0})
	}
	return routes, spanStart(h.spans, next)
}

func (s *RouteSpan) standing() []Route {
	if s.Backend != hop.Unattributed {
		return []Route{s.Route}
	}
	return slices.Clone(s.Candidates)
}

// Backends returns, in order, those of a service's own routes at any time in [from, to).
func (t *Table) Backends(s hop.ServiceID, from, to hop.Time) (backends []hop.ServiceID) {
	for _, span := range t.RouteHistory(s, from, to) {
		for _, r := range span.standing() {
			backends = append(backends, r.Backend)
		}
	}
	slices.Sort(backends)
	return slices.Compact(backends)
}

// RouteOwners returns those of a service and the patterns that match it which have had routes.
func (t *Table) RouteOwners(s hop.ServiceID) []hop.ServiceID {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.routeOwners(s)
}

func (t *Table) routeOwners(s hop.ServiceID) (owners []hop.ServiceID) {
	if len(t.routes.byService[s]) > 0 {
		owners = append(owners, s)
	}
	for _, p := range t.routePatterns() {
		if p.id != s && s != hop.Unattributed && !t.services.Leased(p.id) && p.Matches(t.services.Name(s)) {
			owners = append(owners, p.id)
		}
	}
	return owners
}

type routePattern struct {
	id hop.ServiceID
	Pattern
}

// routePatterns returns, in order, the services of routes whose names have a wildcard.
func (t *Table) routePatterns() []routePattern {
	if known := t.routes.patterns.Load(); known != nil {
		return *known
	}
	var patterns []routePattern
	for s := range t.routes.byService {
		if name := t.services.Name(s); strings.Contains(name, api.Wildcard) {
			patterns = append(patterns, routePattern{s, NewPattern(name)})
		}
	}
	slices.SortFunc(patterns, func(a, b routePattern) int { return cmp.Compare(a.id, b.id) })
	t.routes.patterns.Store(&patterns)
	return patterns
}

// A Pattern is the two or more pieces between a name's wildcards.
type Pattern []string

// NewPattern splits a name that has a wildcard.
func NewPattern(name string) Pattern { return strings.Split(name, api.Wildcard) }

// Matches reports whether name is the pieces in order, with anything between them.
func (p Pattern) Matches(name string) bool {
	last := len(p) - 1
	rest, ok := strings.CutPrefix(name, p[0])
	for i := 1; i < last && ok; i++ {
		_, rest, ok = strings.Cut(rest, p[i])
	}
	return ok && strings.HasSuffix(rest, p[last])
}

// Routers returns, in order, the services and patterns that have had a route to one of some backends.
func (t *Table) Routers(backends []hop.ServiceID) (routers []hop.ServiceID) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, backend := range backends {
		for p := range t.routes.byBackend[backend] {
			routers = append(routers, hop.ServiceID(p>>16))
		}
	}
	slices.Sort(routers)
	return slices.Compact(routers)
}

// HasBeenProxy reports whether a service has had a lease with that role, whatever others it has had.
func (t *Table) HasBeenProxy(s hop.ServiceID) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	since, middlebox := t.middleboxes[s]
	return middlebox && since[hop.Proxy] != hop.Forever
}
