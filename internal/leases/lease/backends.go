package lease

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A WindowRoute is a route of one window. Partial means that it stood for only a part of the window, and that none of its port's stood for all.
// It also marks the routes of a port that was Unsure in the window, and a pattern's routes of a port on which the service's fleets differ.
type WindowRoute struct {
	Route
	Partial bool
}

// RoutesIn returns a service's routes of a window, by port, and the first later window
// that may have others. Port 0 asks for all ports. A virtual IP's port may have several backends, and has the
// routes of the patterns that match it, but for other fleets'. A route to the service itself leads nowhere, and is left out.
func (t *Table) RoutesIn(s hop.ServiceID, number uint16, w hop.Window) (routes []WindowRoute, until hop.Window) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	_, middlebox := t.middleboxes[s]
	fleets, change := sourcesIn(t.routes.fleetsOf(s), w)
	for _, owner := range t.routeOwners(s) {
		numbers := []uint16{number}
		if number == 0 {
			numbers = t.routes.byService[owner]
		}
		for _, number := range numbers {
			if h := t.routes.ports[newPort(owner, number)]; h != nil && (number != api.SharedPort || middlebox) {
				standing, next := h.standingIn(w, t.unsureFrom, func(r Route) bool {
					lacking, next := h.lackedBy(r, w, fleets)
					change = min(change, next)
					return lacking > 0 && lacking == len(fleets) && owner != s
				})
				unsure := len(fleets) > 1 && owner != s && slices.ContainsFunc(standing, func(r WindowRoute) bool {
					lacking, _ := h.lackedBy(r.Route, w, fleets)
					return lacking > 0
				})
				for i := 0; unsure && i < len(standing); i++ {
					standing[i].Partial = true
				}
				routes, change = append(routes, standing...), min(change, next)
			}
		}
	}
	slices.SortStableFunc(routes, func(a, b WindowRoute) int { return cmp.Compare(a.Port, b.Port) })
	return slices.DeleteFunc(routes, func(r WindowRoute) bool { return r.Backend == s }), max(w+1, change.Window())
}

// CountUnsureFrom sets the start of the first window for which RouteSpan.Unsure counts. It is for the writer.
func (t *Table) CountUnsureFrom(from hop.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if from != t.unsureFrom {
		t.routes.invalidate(min(from, t.unsureFrom))
		t.unsureFrom = from
	}
}

// standingIn returns the routes of a window but the foreign ones, and the first later time that may give others.
func (h *portHistory) standingIn(w hop.Window, unsureFrom hop.Time, foreign func(Route) bool) (routes []WindowRoute, change hop.Time) {
	next := h.spanAfter(w.Start())
	whole, stood := h.standingOver(w.Start(), w.End())
	if whole = slices.DeleteFunc(whole, foreign); len(whole) > 0 {
		stood = whole
	}
	unsure := slices.ContainsFunc(h.spans[max(next-1, 0):h.spanAfter(w.End()-1)], func(s RouteSpan) bool { return s.Unsure })
	if change = spanStart(h.spans, next); unsure && w.Start() < unsureFrom {
		unsure, change = false, min(change, unsureFrom)
	}
	for _, r := range slices.DeleteFunc(stood, foreign) {
		routes = append(routes, WindowRoute{r, len(whole) == 0 || unsure})
	}
	return routes, change
}

func (h *portHistory) spanAfter(at hop.Time) int {
	return sort.Search(len(h.spans), func(i int) bool { return h.spans[i].From > at })
}

// standingOver returns the routes that stand or may stand throughout [from, to), and those that do at any time in it.
func (h *portHistory) standingOver(from, to hop.Time) (whole, stood []Route) {
	next := h.spanAfter(from)
	first, _ := h.standingAt(next - 1)
	stood, changed := first.sorted(), routeSet{}
	for i := next; spanStart(h.spans, i) < to; i++ {
		for _, r := range h.spans[i].changed {
			if !first[r] && !changed[r] {
				stood = append(stood, r)
			}
			changed[r] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(stood[:len(first)]), func(r Route) bool { return changed[r] }), stood
}

// standingAt returns the routes of the span at an index, which may be -1, and how many spans and changes it read for that.
func (h *portHistory) standingAt(i int) (routes routeSet, read int) {
	for routes = (routeSet{}); i >= 0 && h.spans[i].all == nil; i-- {
		routes.toggle(h.spans[i].changed...)
		read += 1 + len(h.spans[i].changed)
	}
	if i >= 0 {
		routes.toggle(h.spans[i].all...)
	}
	return routes, read
}

// A routeSet has some routes of one port.
type routeSet map[Route]bool

func (s routeSet) toggle(routes ...Route) {
	for _, r := range routes {
		if s[r] = !s[r]; !s[r] {
			delete(s, r)
		}
	}
}

// sorted is never nil.
func (s routeSet) sorted() []Route {
	routes := slices.AppendSeq(make([]Route, 0, len(s)), maps.Keys(s))
	slices.SortFunc(routes, compareTargets)
	return routes
}

// Backends returns, in order, those of a service's own routes at any time in [from, to).
func (t *Table) Backends(s hop.ServiceID, from, to hop.Time) (backends []hop.ServiceID) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, number := range t.routes.byService[s] {
		_, stood := t.routes.ports[newPort(s, number)].standingOver(from, to)
		for _, r := range stood {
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
	if slices.ContainsFunc(t.routes.byService[s], func(number uint16) bool { return !t.routes.onlyNamesFleets(newPort(s, number)) }) {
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
	if last == 0 {
		return name == p[0]
	}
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
			if !t.routes.onlyNamesFleets(p) {
				routers = append(routers, hop.ServiceID(p>>16))
			}
		}
	}
	slices.Sort(routers)
	return slices.Compact(routers)
}

// HasBeenProxy reports whether a service has had a lease with that role, whatever others it has had.
func (t *Table) HasBeenProxy(s hop.ServiceID) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	since, middlebox := t.rolesOf(s)
	return middlebox && since[hop.Proxy] != hop.Forever
}
