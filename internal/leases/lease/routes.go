package lease

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Routes is how the middleboxes forward during one window. It is immutable.
type Routes struct {
	sorted   []Route
	roles    map[hop.ServiceID]hop.Role
	declared map[hop.ServiceID]bool
}

// NewRoutes returns those that a caller has worked out by itself. It keeps its arguments.
func NewRoutes(routes []Route, roles map[hop.ServiceID]hop.Role, declared map[hop.ServiceID]bool) *Routes {
	slices.SortFunc(routes, compareRoutes)
	return &Routes{routes, roles, declared}
}

// Declared reports whether a service has any route at any time of the window, even one that is disputed, only possible or not known.
func (r *Routes) Declared(s hop.ServiceID) bool { return r.declared[s] }

// Role returns a service's role as the backend of a route. It is a gateway or a
// proxy from its first acquire with that role on, and gateway wins.
func (r *Routes) Role(s hop.ServiceID) hop.Role { return r.roles[s] }

// Middleboxes yields the services that have a role.
func (r *Routes) Middleboxes() iter.Seq[hop.ServiceID] { return maps.Keys(r.roles) }

// All yields the routes by service and then port.
func (r *Routes) All() iter.Seq[Route] { return slices.Values(r.sorted) }

// Of returns the route of a service's port, if it has one.
func (r *Routes) Of(s hop.ServiceID, port uint16) (Route, bool) {
	i, found := slices.BinarySearchFunc(r.sorted, Route{Service: s, Port: port}, compareRoutes)
	if !found {
		return Route{}, false
	}
	return r.sorted[i], true
}

// A port is a middlebox and one of its listening ports.
type port uint64

func newPort(s hop.ServiceID, number uint16) port { return port(s)<<16 | port(number) }

// target returns the port that a route leads to.
func (r Route) target() port { return newPort(r.Backend, r.BackendPort) }

func compareTargets(a, b Route) int { return cmp.Compare(a.target(), b.target()) }

// A routeEvent sets a route at Time. A Backend of hop.Unattributed removes it.
type routeEvent struct {
	Route Route
	Time  hop.Time
}

func (e routeEvent) port() port { return newPort(e.Route.Service, e.Route.Port) }

// maxCachedRoutes covers an hour of windows in which routes change every half
// minute. Beyond it the oldest entry goes, and costs one pass over the ports.
const maxCachedRoutes = 256

// A routeTable keeps every route event of the retention in memory: there are few,
// and collapse must never wait for a disk. Table.mu guards it.
type routeTable struct {
	// unresolved has the ports whose spans lack their newest events or claims. It is empty between two entries.
	unresolved map[port]bool

	// records and claims are only appended to, so a snapshot can share them.
	records []routeRecord
	claims  []routeClaim
	weights weights
	// speakers has the sources that have named each port.
	speakers map[speaker]bool
	// thinned has the times of the events that Thin has dropped, by their timeless copy.
	thinned map[routeCopy][]period
	// newest has the index of each claim's last revision.
	newest map[routeClaimName]int
	// verdicts has each copy's, and withdrawn the time from which it was taken back, if it was.
	verdicts, withdrawn map[routeCopy]hop.Time
	// firstVerdict is that of an event's first copy, or hop.Forever once any has been taken back.
	firstVerdict map[routeEvent]hop.Time
	ports        map[port]*portHistory
	// byBackend has the ports that any event has routed to each service.
	byBackend map[hop.ServiceID]map[port]bool
	// byService has the ports of each service that have a history.
	byService map[hop.ServiceID][]uint16
	// patterns has those of its services whose names have a wildcard, or is nil until they are next needed.
	patterns atomic.Pointer[[]routePattern]

	// The cache is replaced, never changed, so a hit takes no lock. A question may ask for
	// thousands of windows, and each time that it took Table.mu would hold up a backlog of leases.
	// cacheMu is for the readers who add to it, since they share Table.mu.
	cacheMu sync.Mutex
	cache   atomic.Pointer[[]cachedRoutes]
}

type speaker struct {
	port
	sourceID
}

type portHistory struct {
	// events are in the order of their From, but for those added since the last resolve.
	events []routeRecord
	// newest is the index in the table's records of the event that came last.
	newest int
	// claims are in the order in which they came.
	claims []routeClaim
	spans  []RouteSpan
	// claimants has those of each route.
	claimants map[Route][]claimant
	// displaced is what the claims do to plain routes, as of the last resolve.
	displaced displacements
	// promising has the sources that have promised some event.
	promising map[sourceID]bool
	senders
}

// cachedRoutes holds for the windows within [from, until).
type cachedRoutes struct {
	virtualIPs  bool // It has their routes too.
	routes      *Routes
	from, until hop.Time
}

func newRouteTable(records []routeRecord, claims []routeClaim) *routeTable {
	t := &routeTable{
		newest: map[routeClaimName]int{}, speakers: map[speaker]bool{}, thinned: map[routeCopy][]period{},
		verdicts: map[routeCopy]hop.Time{}, withdrawn: map[routeCopy]hop.Time{}, firstVerdict: map[routeEvent]hop.Time{},
		ports: map[port]*portHistory{}, byBackend: map[hop.ServiceID]map[port]bool{}, byService: map[hop.ServiceID][]uint16{},
	}
	t.cache.Store(new([]cachedRoutes))
	for _, r := range records {
		t.add(r)
	}
	for _, c := range claims {
		t.addClaim(c)
	}
	for p := range t.ports {
		t.resolve(p, 0)
	}
	return t
}

// index notes that a source has named a route, and returns its port's history.
func (t *routeTable) index(r Route, source sourceID) *portHistory {
	p := newPort(r.Service, r.Port)
	if t.unresolved == nil {
		t.unresolved = map[port]bool{}
	}
	t.unresolved[p] = true
	if who := (speaker{p, source}); !t.speakers[who] {
		t.speakers[who] = true
		t.weights.charge(source, portBytes, routeBytes)
	}
	if t.ports[p] == nil {
		t.ports[p], t.byService[r.Service] = &portHistory{}, append(t.byService[r.Service], r.Port)
		t.patterns.Store(nil)
	}
	if r.Backend != hop.Unattributed {
		if t.byBackend[r.Backend] == nil {
			t.byBackend[r.Backend] = map[port]bool{}
		}
		t.byBackend[r.Backend][p] = true
	}
	return t.ports[p]
}

// add stores a new event. It counts once its port has been resolved again.
func (t *routeTable) add(r routeRecord) {
	if t.restates(&r) {
		t.weights.addRoute(routeBytes, 0, false)
	} else {
		t.weights.charge(r.Source, routeBytes, 0)
	}
	h := t.index(r.Event.Route, r.Source)
	h.add(r)
	h.newest, t.records = len(t.records), append(t.records, r)
	if r.Since != 0 {
		t.thinned[r.timeless()] = append(t.thinned[r.timeless()], newPeriod(r.Since, r.From))
	}
	if r.Withdrawn {
		t.withdrawn[r.routeCopy], t.firstVerdict[r.Event] = r.From, hop.Forever
		return
	}
	t.verdicts[r.routeCopy] = r.verdict()
	if _, known := t.firstVerdict[r.Event]; !known {
		t.firstVerdict[r.Event] = r.verdict()
	}
}

func (h *portHistory) add(r routeRecord) {
	h.events = append(h.events, r)
	h.note(&fact{source: r.Source, flags: promised * flags(bit(r.Promised))})
	if r.Promised {
		if h.promising == nil {
			h.promising = map[sourceID]bool{}
		}
		h.promising[r.Source] = true
	}
}

// resolve works out a port's spans again from a time on.
func (t *routeTable) resolve(p port, from hop.Time) {
	delete(t.unresolved, p)
	t.respan(p, from)
	t.resolveShared(p, from)
}

// respan leaves a port unresolved if it was, since its own news may be of an earlier time.
func (t *routeTable) respan(p port, from hop.Time) {
	h := t.ports[p]
	slices.SortStableFunc(h.events, func(a, b routeRecord) int { return cmp.Compare(a.From, b.From) })
	// Go back only as far as an event could be the latest at from.
	first := firstFrom(h.events, from)
	for latest := hop.Time(-1); first > 0 && h.events[first-1].From >= latest; first-- {
		latest = max(latest, h.events[first-1].Event.Time)
	}
	if h.mayConflict() || len(h.claims) > 0 {
		first = 0 // Another source's promise or claim may be of any age.
	}
	kept := sort.Search(len(h.spans), func(i int) bool { return h.spans[i].From >= from })
	old, spans := slices.Clone(h.spans[kept:]), h.spans[:kept]
	stood, unstored := h.standingAt(kept - 1)
	steps, state := h.steps(first, t.sharers(p)), standing{touched: stood.sorted()}
	for i := range steps {
		r := &steps[i].routeRecord
		if state.take(&steps[i]); r.From < from || i+1 < len(steps) && steps[i+1].From == r.From {
			continue
		}
		now := state.span(r)
		if now.changed = state.changes(stood); len(spans) > 0 && spans[len(spans)-1].standsAs(&now) && len(now.changed) == 0 {
			continue
		}
		if unstored += 1 + len(now.changed); unstored > len(stood) {
			now.all, unstored = stood.sorted(), 0
		}
		spans = append(spans, now)
	}
	same := 0
	for same < min(len(old), len(spans)-kept) && old[same].From == spans[kept+same].From && old[same].standsAs(&spans[kept+same]) {
		same++
	}
	t.invalidate(min(spanStart(old, same), spanStart(spans, kept+same)))
	h.spans = spans
}

// steps returns, in order, those of a port's claims, of its fleets, and of its events from an index on.
func (h *portHistory) steps(first int, fleets []claimant) (steps []routeStep) {
	for _, r := range h.events[first:] {
		steps = append(steps, routeStep{routeRecord: r})
	}
	steps = h.appendFleetSteps(h.appendClaimSteps(steps), fleets)
	slices.SortStableFunc(steps, func(a, b routeStep) int { return cmp.Compare(a.From, b.From) })
	return steps
}

func (s *RouteSpan) standsAs(other *RouteSpan) bool {
	return s.Route == other.Route && s.Disputed == other.Disputed && s.Unsure == other.Unsure
}

// declares is false on api.SharedPort, which says whose the service is.
func (s RouteSpan) declares() bool {
	return s.Port != api.SharedPort && (s.Disputed || s.Backend != hop.Unattributed)
}

func spanStart(spans []RouteSpan, i int) hop.Time {
	if i < len(spans) {
		return spans[i].From
	}
	return hop.Forever
}

// invalidate forgets what is cached for times from at on.
func (t *routeTable) invalidate(at hop.Time) {
	cache := *t.cache.Load()
	if slices.ContainsFunc(cache, func(c cachedRoutes) bool { return c.until > at }) {
		cut := slices.Clone(cache)
		for i := range cut {
			cut[i].until = min(cut[i].until, at)
		}
		t.cache.Store(&cut)
	}
}

// cached returns a window's routes, or nil.
func (t *routeTable) cached(w hop.Window, virtualIPs bool) *Routes {
	for _, c := range slices.Backward(*t.cache.Load()) {
		if c.from <= w.Start() && w.End() <= c.until && c.virtualIPs == virtualIPs {
			return c.routes
		}
	}
	return nil
}

// without returns the table less the events that no time from before on needs.
func (t *routeTable) without(before hop.Time) *routeTable {
	latest, own := map[port]hop.Time{}, map[speaker]hop.Time{}
	for _, r := range t.records {
		if who := (speaker{r.Event.port(), r.Source}); r.From < before {
			latest[who.port], own[who] = max(latest[who.port], r.Event.Time), max(own[who], r.Event.Time)
		}
	}
	return t.less(t.claimsSince(before, latest), func(r routeRecord) bool {
		p := r.Event.port()
		promises := t.ports[p].promising[r.Source]
		return max(r.From, t.withdrawn[r.routeCopy]) < before && r.Event.Time < latest[p] && (!promises || r.Event.Time < own[speaker{p, r.Source}])
	})
}

// withoutRemoved returns the table less the ports on which nothing has stood or happened from
// before on. Earlier releases also dropped those whose routes disagree, as a virtual IP's do.
func (t *routeTable) withoutRemoved(before hop.Time, replaying bool) *routeTable {
	return t.less(t.claims, func(r routeRecord) bool {
		h := t.ports[r.Event.port()]
		last := h.spans[len(h.spans)-1]
		return h.events[len(h.events)-1].From < before && last.Backend == hop.Unattributed && (!last.Disputed || replaying)
	})
}

// less returns the table with only some of its claims, and without the needless events.
func (t *routeTable) less(claims []routeClaim, needless func(routeRecord) bool) *routeTable {
	if len(claims) == len(t.claims) && !slices.ContainsFunc(t.records, needless) {
		return t
	}
	return newRouteTable(slices.DeleteFunc(slices.Clone(t.records), needless), claims)
}

// Routes returns the routes of a window. Windows between which no route or role
// changes get the same pointer.
func (t *Table) Routes(w hop.Window) *Routes { return t.routesOf(w, true) }

// MiddleboxRoutes is Routes without those of virtual IPs, which no hop is followed on. A fleet has
// thousands of those, and may change some in every window.
func (t *Table) MiddleboxRoutes(w hop.Window) *Routes { return t.routesOf(w, false) }

func (t *Table) routesOf(w hop.Window, virtualIPs bool) *Routes {
	if routes := t.unlockedRoutes.Load().cached(w, virtualIPs); routes != nil {
		return routes
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	r := t.routes
	r.cacheMu.Lock()
	defer r.cacheMu.Unlock()
	if routes := r.cached(w, virtualIPs); routes != nil {
		return routes
	}
	cache, built := *r.cache.Load(), r.build(w, t.allMiddleboxes(), t.rebuilt, virtualIPs)
	if t.HasCopies() {
		t.leadToOtherRegions(&built, w)
	}
	r.cache.Store(new(append(slices.Clip(cache[max(0, len(cache)+1-maxCachedRoutes):]), built)))
	return built.routes
}

// changesAt narrows the time for which a window's routes hold, so that it spans no change.
func (c *cachedRoutes) changesAt(w hop.Window, at hop.Time) {
	switch {
	case at <= w.Start():
		c.from = max(c.from, at)
	case at >= w.End():
		c.until = min(c.until, at)
	default:
		c.from, c.until = w.Start(), w.End()
	}
}

func (t *routeTable) build(w hop.Window, middleboxes map[hop.ServiceID]roleTimes, rebuilt rebuiltRoles, virtualIPs bool) cachedRoutes {
	r := &Routes{declared: map[hop.ServiceID]bool{}}
	c := cachedRoutes{routes: r, until: hop.Forever, virtualIPs: virtualIPs}
	changesAt := func(at hop.Time) { c.changesAt(w, at) }
	for p, history := range t.ports {
		if _, middlebox := middleboxes[hop.ServiceID(p>>16)]; !middlebox && !virtualIPs || t.onlyNamesFleets(p) {
			continue
		}
		spans := history.spans
		next := sort.Search(len(spans), func(i int) bool { return spans[i].From > w.Start() })
		changesAt(spanStart(spans, next))
		if slices.ContainsFunc(spans[max(next-1, 0):history.spanAfter(w.End()-1)], RouteSpan.declares) {
			r.declared[hop.ServiceID(p>>16)] = true
		}
		if next == 0 {
			continue
		}
		changesAt(spans[next-1].From)
		if route := spans[next-1].Route; route.Backend != hop.Unattributed && spanStart(spans, next) >= w.End() {
			r.sorted = append(r.sorted, route)
		}
	}
	slices.SortFunc(r.sorted, compareRoutes)
	r.roles = make(map[hop.ServiceID]hop.Role, len(middleboxes))
	changesAt(rebuilt.From)
	for s, times := range middleboxes {
		for _, role := range []hop.Role{hop.Proxy, hop.Gateway} {
			since := rebuilt.in(w, hop.NewParty(s, role), times[role])
			if changesAt(since); since < w.End() {
				r.roles[s] = role
			}
		}
	}
	return c
}

func compareRoutes(a, b Route) int {
	return cmp.Compare(newPort(a.Service, a.Port), newPort(b.Service, b.Port))
}

// RouteHistory returns the spans of a service's ports that overlap [from, to), by
// port and then time.
func (t *Table) RouteHistory(s hop.ServiceID, from, to hop.Time) []RouteSpan {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var found []RouteSpan
	for _, number := range t.routes.byService[s] {
		history := t.routes.ports[newPort(s, number)]
		for i, span := range history.spans {
			if span.From < to && spanStart(history.spans, i+1) > from {
				found = append(found, span)
			}
		}
	}
	slices.SortStableFunc(found, func(a, b RouteSpan) int { return compareRoutes(a.Route, b.Route) })
	return found
}
