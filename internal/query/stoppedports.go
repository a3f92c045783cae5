package query

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A relay into a middlebox or a front goes on for as long as any of that one's ports is in use. So further searches name each such leg,
// and its relays, more finely. Invariant: a middlebox that gives up on one port strands that port's callers, and no others, in every view.

// A grain says which of a middlebox's calls are one leg. Each has a search, since quiet legs may have kept up only together.
type grain uint8

const (
	byStop  grain = iota // Those for one next stop.
	byRoute              // Those that gateways' routes lead along the same stops.
	byPort               // Those for one port of the next middlebox, or of a front at which that has several backends.
)

// searchByRoute adds to the reading's unrelayed those of single routes, for some lists of edges.
func (s *relaySearcher) searchByRoute(lists [][]shard.Edge, done func()) {
	s.by = byRoute
	edges, at := s.pick(lists, func(e *shard.Edge) bool { return s.passesGateways(e) || s.passesPorts(e) && s.r.wayOf(e) != e.Way() }, s.portsDiffer)
	if len(edges) == 0 {
		done()
		return
	}
	p := s.r.between(at)
	p.question.From, p.question.Targets, p.question.Ends = s.r.back(s.final, minUnrelayed), true, true
	s.readMore(s.r, []plan{p}, func(lately *reading) { s.search([][]shard.Edge{edges}, s.relaysIn(lately), done) })
}

// searchByPort does so for single ports. Each edge stands for the ports by which its caller has lately entered it.
func (s *relaySearcher) searchByPort(lists [][]shard.Edge, done func()) {
	s.by = byPort
	edges, at := s.pick(lists, s.passesPorts, s.isSplit)
	if len(edges) == 0 {
		done()
		return
	}
	for i := range edges {
		at.callers = append(at.callers, edges[i].Pair.Caller())
	}
	p := s.r.between(at).byPort()
	p.question.From = s.r.back(s.final, 2*minUnrelayed)
	s.readMore(s.r, []plan{p}, func(lately *reading) {
		var entered []shard.Edge
		rows := lately.edges(nil)
		for _, e := range edges {
			way := s.r.wayOf(&e)
			for _, row := range waysOf(rows, way.Pair) {
				if one := e; row.Via == way.Via {
					one.Target, one.Last = row.Target, min(e.Last, row.Last)
					if entered = append(entered, one); way != e.Way() {
						s.r.toFronts[one] = s.r.toFronts[e]
					}
				}
			}
		}
		s.search([][]shard.Edge{entered}, lately.relays(), done)
	})
}

// pick returns the edges that pass a test or go on past a front that does, and the ends of their relays. It has none if anything is missing.
func (s *relaySearcher) pick(lists [][]shard.Edge, edge func(*shard.Edge) bool, front func(hop.ServiceID) bool) (edges []shard.Edge, at ends) {
	for i, list := range append([][]shard.Edge{s.r.pastFronts}, lists...) {
		for n := 0; n < len(list) && s.r.missing == nil; n++ {
			e := &list[n]
			if edge(e) && (i == 0 || !s.r.endsAtFront(e)) || i == 0 && front(s.r.wayOf(e).Pair.Callee()) {
				edges, at.callees = append(edges, *e), append(at.callees, s.r.stopsOn(e)...)
				for m := range e.Via.Len() {
					at.callers = append(at.callers, e.Via.At(m))
				}
			}
		}
	}
	return edges, at
}

// passesPorts reports whether an edge goes from one middlebox through another that isSplit.
func (s *relaySearcher) passesPorts(e *shard.Edge) bool {
	for i := 1; i < e.Via.Len(); i++ {
		if s.isSplit(e.Via.At(i)) {
			return true
		}
	}
	return false
}

// isSplit reports whether a stop has legs by port: it is a middlebox with several routes, or a front whose ports differ and of which one has several backends.
func (s *relaySearcher) isSplit(stop hop.ServiceID) bool {
	split, known := s.split[stop]
	if !known {
		routes, _ := s.table.RoutesIn(stop, 0, s.window)
		if split = len(routes) > 1; split && s.role(stop) == hop.Plain {
			split = s.portsDiffer(stop) && len(slices.CompactFunc(routes, func(a, b lease.WindowRoute) bool { return a.Port == b.Port })) < len(routes)
		}
		s.split[stop] = split
	}
	return split
}

// passesGateways reports whether an edge goes from one middlebox through a gateway.
func (s *relaySearcher) passesGateways(e *shard.Edge) bool {
	for i := 1; i < e.Via.Len(); i++ {
		if s.role(e.Via.At(i)) == hop.Gateway {
			return true
		}
	}
	return false
}

// portsDiffer reports whether a front's ports lead to different backends.
func (s *relaySearcher) portsDiffer(front hop.ServiceID) bool {
	differ, known := s.differing[front]
	if !known {
		differ = len(s.endsOf(front)) > 1 && slices.Contains(s.meantBy(front), front)
		s.differing[front] = differ
	}
	return differ
}

// wayOf returns that of an edge or, for one of pastFronts, of the edge that ended at the front.
func (r *reading) wayOf(e *shard.Edge) shard.Way {
	stops, past := r.toFronts[*e]
	if !past {
		return e.Way()
	}
	last := stops.Len() - 1
	return shard.Way{Pair: shard.NewPair(e.Pair.Caller(), stops.At(last)), Via: stops.Before(last)}
}

// stopsOn returns the services at which an edge, or its relays, may be seen to end.
func (r *reading) stopsOn(e *shard.Edge) []hop.ServiceID {
	stops := []hop.ServiceID{e.Pair.Callee(), r.wayOf(e).Pair.Callee()}
	for i := 1; i < e.Via.Len(); i++ {
		stops = append(stops, e.Via.At(i))
	}
	return stops
}

// behindProxy returns the services at which edges may have ended while a stop relayed, if it is a proxy.
func (s *relaySearcher) behindProxy(stop hop.ServiceID) []hop.ServiceID {
	if s.role(stop) != hop.Proxy {
		return nil
	}
	all, seen := []hop.ServiceID{stop}, map[hop.ServiceID]bool{stop: true}
	for i := 0; i < len(all); i++ { //nolint:intrange // The list grows.
		routes, _ := s.table.RoutesIn(all[i], 0, s.window)
		for _, r := range routes {
			all = append(all, take(seen, []hop.ServiceID{r.Backend})...)
		}
		for _, d := range s.r.backends.doors[all[i]] {
			all = append(all, take(seen, []hop.ServiceID{d.Party.Service()})...)
		}
	}
	return all
}

// appendNeeded appends the legs of an edge, as this search names them.
func (s *relaySearcher) appendNeeded(dst []legName, e *shard.Edge) []legName {
	legs := s.appendLegs(dst, e)
	own := legs[len(dst):][:e.Via.Len()]
	for i := 0; s.by == byRoute && i < len(own); i++ {
		if own[i].Callee() != shard.Any || s.routesTo(relayOf(e, i), s.window) {
			own[i] = s.routeName(e.Via.At(i), e.Via.From(i+1)+collapse.NewVia(e.Pair.Callee()))
		}
	}
	if s.by == byPort && e.Via != "" {
		for i, d := range s.doorsOf(e, min(e.Last, s.window)) {
			if i == 0 || d.port == 0 || !s.isSplit(d.service) {
				continue
			}
			if routes, _ := s.table.RoutesIn(d.service, d.port, s.window); len(routes) > 0 { // Any other port may be a proxy's own.
				own[i-1] = legName{Pair: shard.NewPair(e.Via.At(i-1), d.service), port: d.port}
			}
		}
	}
	return legs
}

func (s *relaySearcher) routeName(middlebox hop.ServiceID, stops collapse.Via) legName {
	route := s.r.routeOf(stops)
	last := route.Len() - 1
	return legName{Pair: shard.NewPair(middlebox, route.At(last)), gateways: route.Before(last)}
}

// relaysIn returns a reading's relays in order, as this search names them.
func (s *relaySearcher) relaysIn(r *reading) []shard.Edge {
	relays := r.relays()
	if s.by == byRoute {
		for i := range relays {
			name := s.routeName(relays[i].Pair.Caller(), seenStops(&relays[i]))
			relays[i].Pair, relays[i].Via = name.Pair, name.gateways
		}
		slices.SortFunc(relays, func(a, b shard.Edge) int { return a.Compare(&b) })
	}
	return relays
}

// seriesOf returns the way that counts one of those relays.
func seriesOf(relay shard.Edge) shard.Way {
	relay.Pair, relay.Via = shard.NewPair(relay.Pair.Caller(), stopsOf(&relay).At(0)), ""
	return relay.Series()
}

// edgesIn returns a reading's edges. After the first search they go on past their fronts.
func (s *relaySearcher) edgesIn(r *reading) []shard.Edge {
	edges := r.edges(nil)
	for i := 0; s.by != byStop && i < len(edges); i++ {
		if e := &edges[i]; s.r.endsAtFront(e) {
			stops := seenStops(e)
			last := stops.Len() - 1
			e.Pair, e.Via = shard.NewPair(e.Pair.Caller(), stops.At(last)), e.Via+stops.Before(last)
		}
	}
	return edges
}

// seenStops returns those of a row's Target that show if a call gets through: the middleboxes, and its end.
func seenStops(row *shard.Edge) (stops collapse.Via) {
	passed, end := row.Target.Unpack(row.Pair.Callee())
	for _, p := range passed {
		if p.Middlebox() {
			stops += collapse.NewVia(p.Service())
		}
	}
	return stops + collapse.NewVia(end.Party.Service())
}
