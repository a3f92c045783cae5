package lease

import (
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A routeCopy is one source's statement of a route event. It stands as an acquire holds: until
// a later event of the port, or if it is promised, until a later one from the same source. A
// port has a route while all that stand agree.
type routeCopy struct {
	Event routeEvent
	// Source is unknownSource in what releases up to 0.4.0 stored.
	Source   sourceID `cbor:",omitempty"`
	Promised bool     `cbor:",omitempty"`
}

// saysNothing is true of a plain removal. A promised one says that the port's backend is not known.
func (c routeCopy) saysNothing() bool {
	return c.Event.Route.Backend == hop.Unattributed && !c.Promised
}

// A routeRecord is a copy with the first instant for which it counts, or with the instant
// from which it has been taken back.
type routeRecord struct {
	routeCopy
	From      hop.Time
	Withdrawn bool `cbor:",omitempty"`
	// Earlier is by how much the sender's verdict comes before From, for a late copy that changed nothing.
	Earlier hop.Time `cbor:",omitempty"`
	// Since, unless 0, says that it also stands for the same source's events from then on, which Thin has dropped.
	Since hop.Time `cbor:",omitempty"`
}

func (r *routeRecord) verdict() hop.Time { return r.From - r.Earlier }

// An instant has the copies that stand among the latest events of a port, or of a source for it.
type instant struct {
	time    hop.Time
	copies  map[routeCopy]bool
	removed bool
}

// A standing follows one port's records in the order of their From.
type standing struct {
	plain    instant
	promised map[sourceID]*instant
	// routes counts the copies that stand and the claims that are possible, and ties the instants at which one meets a removal.
	routes map[Route]int
	ties   int
	// unsure counts the claims that are possible and not sure.
	unsure int
	// touched has the routes that may have come or gone since changes was called. Sole is the exclusive or of the targets of routes.
	touched []Route
	sole    port
}

func (i *instant) tied() int { return int(bit(i.removed && len(i.copies) > 0)) }

func (s *standing) take(step *routeStep) {
	if s.promised == nil {
		s.promised, s.routes = map[sourceID]*instant{}, map[Route]int{}
	}
	r := &step.routeRecord
	if step.ofClaim {
		s.takeInto(&s.plain, &routeRecord{routeCopy: routeCopy{Event: r.Event, Promised: true}}, false)
		s.count(r.Event.Route, step.possible)
		s.unsure += step.possible - step.sure
		return
	}
	if s.promised[r.Source] == nil {
		s.promised[r.Source] = new(instant)
	}
	s.takeInto(&s.plain, r, !r.Promised)
	s.takeInto(s.promised[r.Source], r, r.Promised)
}

func (s *standing) takeInto(i *instant, r *routeRecord, belongs bool) {
	s.ties -= i.tied()
	if r.Event.Time > i.time {
		for c := range i.copies {
			s.drop(i, c)
		}
		i.time, i.removed = r.Event.Time, false
	}
	switch {
	case r.Event.Time < i.time:
	case r.Withdrawn:
		s.drop(i, r.routeCopy)
	case r.saysNothing():
		i.removed = true
	case belongs:
		if i.copies == nil {
			i.copies = map[routeCopy]bool{}
		}
		i.copies[r.routeCopy] = true
		s.count(r.Event.Route, 1)
	}
	s.ties += i.tied()
}

func (s *standing) drop(i *instant, c routeCopy) {
	if !i.copies[c] {
		return
	}
	delete(i.copies, c)
	s.count(c.Event.Route, -1)
}

func (s *standing) count(r Route, more int) {
	before := s.routes[r]
	if s.routes[r] += more; before+more == 0 {
		delete(s.routes, r)
	}
	if (before == 0) != (before+more == 0) {
		s.touched, s.sole = append(s.touched, r), s.sole^r.target()
	}
}

// span returns how the port of r stands from r on, without the routes that may stand.
func (s *standing) span(r *routeRecord) RouteSpan {
	span := RouteSpan{From: r.From, Route: Route{Service: r.Event.Route.Service, Port: r.Event.Route.Port}}
	if span.Disputed = len(s.routes) > 1 || s.ties > 0; !span.Disputed && len(s.routes) == 1 {
		route := Route{span.Service, span.Port, hop.ServiceID(s.sole >> 16), uint16(s.sole)}
		if span.Disputed = route.Backend == hop.Unattributed || s.routes[route] == s.unsure; !span.Disputed {
			span.Route = route
		}
	}
	span.Unsure = span.Disputed && (s.ties > 0 || s.routes[Route{Service: span.Service, Port: span.Port}] != 0)
	return span
}

// changes brings a set up to date with the routes that stand or may stand, and returns those that have come or gone.
func (s *standing) changes(stood routeSet) (changed []Route) {
	for _, r := range s.touched {
		if r.Backend != hop.Unattributed && stood[r] != (s.routes[r] != 0) {
			stood.toggle(r)
			changed = append(changed, r)
		}
	}
	s.touched = s.touched[:0]
	slices.SortFunc(changed, compareTargets)
	return changed
}

// replaced reports whether an event that ends a copy counts at a time. That is mostly the last that does.
func (h *portHistory) replaced(c routeCopy, at hop.Time) bool {
	counting := sort.Search(len(h.events), func(i int) bool { return h.events[i].From > at })
	for _, r := range slices.Backward(h.events[:counting]) {
		if r.ends(c) {
			return true
		}
	}
	return false
}

func (c routeCopy) ends(other routeCopy) bool {
	return c.Event.Time > other.Event.Time && (!other.Promised || c.Source == other.Source)
}

// firstFrom returns the index of the first of a port's events that counts from a time or later.
func firstFrom(events []routeRecord, at hop.Time) int {
	return sort.Search(len(events), func(i int) bool { return events[i].From >= at })
}

// harmless returns the verdict of an earlier copy of c's event, if c would have changed
// nothing by coming with it. When in doubt it returns false.
func (t *routeTable) harmless(c routeCopy) (verdict hop.Time, ok bool) {
	if verdict, ok = t.firstVerdict[c.Event]; !ok || verdict == hop.Forever {
		return 0, false
	}
	h := t.ports[c.Event.port()]
	if !c.Promised && len(h.promising) == int(bit(h.promising[doubtSource])) {
		return verdict, true
	}
	_, tied := t.firstVerdict[routeEvent{Route{Service: c.Event.Route.Service, Port: c.Event.Route.Port}, c.Event.Time}]
	last := len(h.spans) - 1
	return verdict, !tied && last >= 0 && h.spans[last].From <= verdict && h.spans[last].Route == c.Event.Route
}

// withdrawRoutes takes back, from end on, the copies that match and would still stand then.
// A copy that names no source goes with any other of its event.
func (t *Table) withdrawRoutes(end hop.Time, match func(*routeRecord) bool) {
	t.withdrawRoutesAt(func(r *routeRecord) (hop.Time, bool) { return end, match(r) })
}

// withdrawRoutesAt is withdrawRoutes with an end for each copy.
func (t *Table) withdrawRoutesAt(endOf func(*routeRecord) (end hop.Time, matches bool)) {
	// They are all found first, since a port's events are out of order from an add until it is resolved.
	var ending []routeRecord
	for _, r := range t.routes.records {
		end, matches := endOf(&r)
		if from := max(end, r.From); !r.Withdrawn && !r.saysNothing() && matches && !t.routes.ports[r.Event.port()].replaced(r.routeCopy, from) {
			for _, c := range []routeCopy{r.routeCopy, {Event: r.Event}} {
				ending = append(ending, routeRecord{routeCopy: c, From: from, Withdrawn: true})
			}
		}
	}
	changed := map[port]hop.Time{}
	for _, r := range ending {
		_, stored := t.routes.verdicts[r.routeCopy]
		if _, withdrawn := t.routes.withdrawn[r.routeCopy]; stored && !withdrawn {
			t.mu.Lock()
			t.routes.add(r)
			t.mu.Unlock()
			noteChange(changed, r.Event.port(), r.From)
		}
	}
	t.resolveRoutes(changed)
}

func noteChange(changed map[port]hop.Time, p port, from hop.Time) {
	if earlier, ok := changed[p]; !ok || from < earlier {
		changed[p] = from
	}
}

func (t *Table) resolveRoutes(changed map[port]hop.Time) {
	for p, from := range changed {
		t.mu.Lock()
		t.routes.resolve(p, from)
		t.mu.Unlock()
	}
}
