package lease

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// Routes is how the middleboxes forward during one window. It is immutable.
type Routes struct {
	sorted []Route
	roles  map[hop.ServiceID]hop.Role
}

// Role returns a service's role as the backend of a route. It is a gateway or a
// proxy from its first acquire with that role on, and gateway wins.
func (r *Routes) Role(s hop.ServiceID) hop.Role { return r.roles[s] }

// All yields the routes by service and then port.
func (r *Routes) All() iter.Seq[Route] { return slices.Values(r.sorted) }

// A port is a middlebox and one of its listening ports.
type port uint64

func newPort(s hop.ServiceID, number uint16) port { return port(s)<<16 | port(number) }

// A routeEvent sets a route at Time. A Backend of hop.Unattributed removes it.
type routeEvent struct {
	Route Route
	Time  hop.Time
}

func (e routeEvent) port() port { return newPort(e.Route.Service, e.Route.Port) }

// A routeRecord is a route event with the first instant for which it counts.
type routeRecord struct {
	Event routeEvent
	From  hop.Time
}

// maxCachedRoutes covers an hour of windows in which routes change every half
// minute. Beyond it the oldest entry goes, and costs one pass over the ports.
const maxCachedRoutes = 256

// A routeTable keeps every route event of the retention in memory: there are few,
// and collapse must never wait for a disk. Table.mu guards it.
type routeTable struct {
	// records is only appended to, so a snapshot can share it.
	records []routeRecord
	from    map[routeEvent]hop.Time
	ports   map[port]*portHistory
	// byBackend has the ports that any event has routed to each service.
	byBackend map[hop.ServiceID]map[port]bool

	// The cache is replaced, never changed, so a hit takes no lock. A question may ask for
	// thousands of windows, and each time that it took Table.mu would hold up a backlog of leases.
	// cacheMu is for the readers who add to it, since they share Table.mu.
	cacheMu sync.Mutex
	cache   atomic.Pointer[[]cachedRoutes]
}

type portHistory struct {
	// events are in the order of their From, but for those added since the last resolve.
	events []routeRecord
	spans  []RouteSpan
}

// cachedRoutes holds for the windows within [from, until).
type cachedRoutes struct {
	routes      *Routes
	from, until hop.Time
}

func newRouteTable(records ...routeRecord) *routeTable {
	t := &routeTable{from: map[routeEvent]hop.Time{}, ports: map[port]*portHistory{}, byBackend: map[hop.ServiceID]map[port]bool{}}
	t.cache.Store(new([]cachedRoutes))
	for _, r := range records {
		t.add(r)
	}
	for p := range t.ports {
		t.resolve(p, 0)
	}
	return t
}

// add stores a new event. It counts once its port has been resolved again.
func (t *routeTable) add(r routeRecord) {
	history := t.ports[r.Event.port()]
	if history == nil {
		history = &portHistory{}
		t.ports[r.Event.port()] = history
	}
	if to := r.Event.Route.Backend; to != hop.Unattributed {
		if t.byBackend[to] == nil {
			t.byBackend[to] = map[port]bool{}
		}
		t.byBackend[to][r.Event.port()] = true
	}
	history.events = append(history.events, r)
	t.records, t.from[r.Event] = append(t.records, r), r.From
}

// resolve works out a port's spans again from a time on. The latest event that counts
// wins, unless two are at that instant.
func (t *routeTable) resolve(p port, from hop.Time) {
	h := t.ports[p]
	slices.SortStableFunc(h.events, func(a, b routeRecord) int { return cmp.Compare(a.From, b.From) })
	// Go back only as far as an event could be the latest at from.
	first := sort.Search(len(h.events), func(i int) bool { return h.events[i].From >= from })
	for latest := hop.Time(-1); first > 0 && h.events[first-1].From >= latest; first-- {
		latest = max(latest, h.events[first-1].Event.Time)
	}
	kept := sort.Search(len(h.spans), func(i int) bool { return h.spans[i].From >= from })
	old, spans := slices.Clone(h.spans[kept:]), h.spans[:kept]
	events, latest, now := h.events[first:], hop.Time(-1), RouteSpan{}
	for i, r := range events {
		if r.Event.Time > latest {
			latest, now = r.Event.Time, RouteSpan{Route: r.Event.Route}
		} else if r.Event.Time == latest {
			now = RouteSpan{Route: Route{Service: now.Service, Port: now.Port}, Disputed: true}
		}
		if r.From < from || i+1 < len(events) && events[i+1].From == r.From {
			continue
		}
		if n := len(spans); n == 0 || spans[n-1].Route != now.Route || spans[n-1].Disputed != now.Disputed {
			now.From = r.From
			spans = append(spans, now)
		}
	}
	same := 0
	for same < min(len(old), len(spans)-kept) && old[same] == spans[kept+same] {
		same++
	}
	t.invalidate(min(spanStart(old, same), spanStart(spans, kept+same)))
	h.spans = spans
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
func (t *routeTable) cached(w hop.Window) *Routes {
	for _, c := range slices.Backward(*t.cache.Load()) {
		if c.from <= w.Start() && w.End() <= c.until {
			return c.routes
		}
	}
	return nil
}

// without returns the table less the events that no time from before on needs.
func (t *routeTable) without(before hop.Time) *routeTable {
	latest := map[port]hop.Time{}
	for _, r := range t.records {
		if r.From < before {
			latest[r.Event.port()] = max(latest[r.Event.port()], r.Event.Time)
		}
	}
	return t.less(func(r routeRecord) bool { return r.From < before && r.Event.Time < latest[r.Event.port()] })
}

// withoutRemoved returns the table less the ports that have had no route and no event from before on.
func (t *routeTable) withoutRemoved(before hop.Time) *routeTable {
	return t.less(func(r routeRecord) bool {
		h := t.ports[r.Event.port()]
		return h.events[len(h.events)-1].From < before && h.spans[len(h.spans)-1].Backend == hop.Unattributed
	})
}

func (t *routeTable) less(needless func(routeRecord) bool) *routeTable {
	if !slices.ContainsFunc(t.records, needless) {
		return t
	}
	return newRouteTable(slices.DeleteFunc(slices.Clone(t.records), needless)...)
}

// Routes returns the routes of a window. Windows between which no route or role
// changes get the same pointer.
func (t *Table) Routes(w hop.Window) *Routes {
	if routes := t.unlockedRoutes.Load().cached(w); routes != nil {
		return routes
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	r := t.routes
	r.cacheMu.Lock()
	defer r.cacheMu.Unlock()
	if routes := r.cached(w); routes != nil {
		return routes
	}
	cache, built := *r.cache.Load(), r.build(w, t.middleboxes)
	r.cache.Store(new(append(slices.Clip(cache[max(0, len(cache)+1-maxCachedRoutes):]), built)))
	return built.routes
}

func (t *routeTable) build(w hop.Window, middleboxes map[hop.ServiceID]roleTimes) cachedRoutes {
	r := new(Routes)
	c := cachedRoutes{routes: r, until: hop.Forever}
	changesAt := func(at hop.Time) {
		switch {
		case at <= w.Start():
			c.from = max(c.from, at)
		case at >= w.End():
			c.until = min(c.until, at)
		default:
			c.from, c.until = w.Start(), w.End()
		}
	}
	for _, history := range t.ports {
		spans := history.spans
		next := sort.Search(len(spans), func(i int) bool { return spans[i].From > w.Start() })
		changesAt(spanStart(spans, next))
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
	for s, since := range middleboxes {
		for _, role := range []hop.Role{hop.Proxy, hop.Gateway} {
			changesAt(since[role])
			if since[role] < w.End() {
				r.roles[s] = role
			}
		}
	}
	return c
}

func compareRoutes(a, b Route) int {
	return cmp.Compare(newPort(a.Service, a.Port), newPort(b.Service, b.Port))
}

// RouteHistory returns the spans of a middlebox's ports that overlap [from, to), by
// port and then time.
func (t *Table) RouteHistory(s hop.ServiceID, from, to hop.Time) []RouteSpan {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var found []RouteSpan
	for _, history := range t.routes.ports {
		for i, span := range history.spans {
			if span.Service != s {
				break
			}
			if span.From < to && spanStart(history.spans, i+1) > from {
				found = append(found, span)
			}
		}
	}
	slices.SortStableFunc(found, func(a, b RouteSpan) int { return compareRoutes(a.Route, b.Route) })
	return found
}
