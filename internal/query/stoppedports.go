package query

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A relay into a gateway or a front goes on for as long as any of that one's ports is in use. So a second search names each such
// leg, and its relays, by where the port leads. Invariant: a middlebox that gives up on one port strands that port's callers, and no others.

// searchByPort adds to the reading's unrelayed those of single ports, for some lists of edges.
func (s *relaySearcher) searchByPort(lists [][]shard.Edge, done func()) {
	s.byPort, s.suspects = true, map[shard.Pair]*suspect{}
	var edges []shard.Edge
	var at ends
	for i, list := range append([][]shard.Edge{s.r.pastFronts}, lists...) {
		for n := range list {
			e := &list[n]
			if s.passesGateways(e) && (i == 0 || !s.r.endsAtFront(e)) || i == 0 && s.portsDiffer(s.r.wayOf(e).Pair.Callee()) {
				edges, at.callees = append(edges, *e), append(at.callees, s.r.stopsOn(e)...)
				for m := range e.Via.Len() {
					at.callers = append(at.callers, e.Via.At(m))
				}
			}
		}
	}
	if len(edges) == 0 || s.r.missing != nil {
		done()
		return
	}
	p := s.r.between(at)
	p.question.From, p.question.Targets = s.r.back(s.final, minUnrelayed), true
	s.readMore(s.r, []plan{p}, func(lately *reading) { s.search([][]shard.Edge{edges}, s.relaysIn(lately), done) })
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

// appendNeeded appends the legs of an edge, as this search names them.
func (s *relaySearcher) appendNeeded(dst []shard.Pair, e *shard.Edge) []shard.Pair {
	legs := s.appendLegs(dst, e)
	for i := 0; s.byPort && i < e.Via.Len(); i++ {
		if leg := &legs[len(dst)+i]; leg.Callee() != shard.Any {
			*leg = s.toRoutesEnd(leg.Caller(), e.Via.From(i+1)+collapse.NewVia(e.Pair.Callee()))
		}
	}
	return legs
}

func (s *relaySearcher) toRoutesEnd(middlebox hop.ServiceID, stops collapse.Via) shard.Pair {
	route := s.r.routeOf(stops)
	return shard.NewPair(middlebox, route.At(route.Len()-1))
}

// relaysIn returns a reading's relays in order, as this search names them.
func (s *relaySearcher) relaysIn(r *reading) []shard.Edge {
	relays := r.relays()
	if s.byPort {
		for i := range relays {
			relays[i].Pair = s.toRoutesEnd(relays[i].Pair.Caller(), seenStops(&relays[i]))
		}
		slices.SortFunc(relays, func(a, b shard.Edge) int { return a.Compare(&b) })
	}
	return relays
}

// seriesOf returns the way that counts one of those relays.
func seriesOf(relay shard.Edge) shard.Way {
	relay.Pair = shard.NewPair(relay.Pair.Caller(), stopsOf(&relay).At(0))
	return relay.Series()
}

// edgesIn returns a reading's edges. In a search by port they go on past their fronts.
func (s *relaySearcher) edgesIn(r *reading) []shard.Edge {
	edges := r.edges(nil)
	for i := 0; s.byPort && i < len(edges); i++ {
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
