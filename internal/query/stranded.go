package query

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// This file tells whom the stopped legs leave stranded. Invariant: a call is behind the first middlebox
// on its way that has stopped, in every view, also if its edge ends before its target.

// An unrelayed is an edge's calls for one target, which have not got past a middlebox since a window.
type unrelayed struct {
	way            shard.Way
	target, behind hop.ServiceID
	since          hop.Window
	// These are as in a suspect.
	unseen, unsure bool
	// step is the middlebox's place on the way.
	step int
	// by is how the search that found it named legs.
	by grain
}

func (u unrelayed) hits() bool { return !u.unseen && !u.unsure }

// listVictims adds those of the suspects that are left to the reading's unrelayed, which it keeps sorted by way.
func (s *relaySearcher) listVictims() {
	r, passed := s.r, map[shard.Way][]hop.ServiceID{}
	for leg, u := range s.suspects {
		for _, e := range u.edges {
			legs, way := s.appendNeeded(nil, e), r.wayOf(e)
			if s.firstStopped(legs) != leg || e.Last < u.since {
				continue
			}
			passes := r.reaches(e) || r.question.AsksCallee(way.Pair.Callee()) || slices.ContainsFunc(legs, func(l legName) bool { return r.question.AsksCallee(l.Caller()) })
			last := legs[len(legs)-1]
			for _, target := range s.targetsOf(last, u) {
				// A proxy's edges are followed to whatever it calls in their window, as to its DNS server.
				if e.Via.Contains(last.Caller()) && !slices.Contains(s.endsOf(e.Pair.Callee()), target) || s.isOtherPorts(e, target) {
					continue
				}
				if (passes || r.question.AsksCallee(target)) && !s.failsElsewhere(shard.NewPair(e.Pair.Caller(), target), leg) {
					r.unrelayed = append(r.unrelayed, unrelayed{way, target, leg.Caller(), u.since, u.unseen, u.unsure, slices.Index(legs, leg), s.by})
					passed[way] = append(passed[way], slices.DeleteFunc(r.stopsOn(e), func(stop hop.ServiceID) bool { return s.by == byStop || u.unsure || stop == target })...)
				}
			}
		}
	}
	// The first search may have taken a stop for the target.
	r.unrelayed = slices.DeleteFunc(r.unrelayed, func(u unrelayed) bool { return slices.Contains(passed[u.way], u.target) })
	slices.SortFunc(r.unrelayed, func(a, b unrelayed) int {
		return cmp.Or(a.way.Compare(b.way), cmp.Compare(a.target, b.target), collapse.CompareFlags(a.unsure, b.unsure), collapse.CompareFlags(a.unseen, b.unseen),
			cmp.Compare(a.step, b.step), cmp.Compare(a.since, b.since))
	})
	r.unrelayed = slices.CompactFunc(r.unrelayed, func(a, b unrelayed) bool { return a.way == b.way && a.target == b.target })
}

// dropServed takes from the reading's unrelayed those whose middlebox has lately logged a request that got through to their target. A pool that stays open has
// no flows. A log does not show which port or route a request took, so where only one of those has stopped, the request must be that caller's own.
func (s *relaySearcher) dropServed(done func()) {
	r := s.r
	if len(r.unrelayed) == 0 || !r.mayHaveLogs() {
		done()
		return
	}
	var at ends
	for _, u := range r.unrelayed {
		at.callees = append(at.callees, u.target)
	}
	p := r.between(at)
	p.question.Records, p.question.From = collapse.Requests, r.back(s.final, minUnrelayed)
	s.readMore(r, []plan{p}, func(requests *reading) {
		edges, relays := requests.edges(nil), requests.relays()
		r.unrelayed = slices.DeleteFunc(r.unrelayed, func(u unrelayed) bool {
			return slices.ContainsFunc(slices.Concat(into(edges, u.target), into(relays, u.target)), func(e shard.Edge) bool {
				return e.Failed < e.Flows && e.Via.Contains(u.behind) && (u.by == byStop || e.Pair.Caller() == u.way.Pair.Caller())
			})
		})
		done()
	})
}

// isOtherPorts reports whether an edge ends at a front, and a backend of that is one only of ports that it did not call.
func (s *relaySearcher) isOtherPorts(e *shard.Edge, target hop.ServiceID) bool {
	front := e.Pair.Callee()
	return target != front && s.r.endsAtFront(e) && s.portsDiffer(front) && s.role(target) == hop.Plain &&
		len(waysOf(s.r.pastFronts, shard.NewPair(e.Pair.Caller(), target))) == 0
}

// firstStopped returns the first of some legs that has stopped, or else the first that may have.
func (s *relaySearcher) firstStopped(legs []legName) legName {
	legs = slices.DeleteFunc(slices.Clone(legs), func(leg legName) bool { return s.suspects[leg] == nil })
	return slices.MinFunc(legs, func(a, b legName) int {
		u, v := s.suspects[a], s.suspects[b]
		return cmp.Or(collapse.CompareFlags(u.unsure, v.unsure), collapse.CompareFlags(u.unseen, v.unseen))
	})
}

// targetsOf returns the services that a call's last leg leads to, as surely as one of its legs has stopped.
func (s *relaySearcher) targetsOf(last legName, stopped *suspect) []hop.ServiceID {
	if u := s.suspects[last]; u != nil && (stopped.unsure || !u.unsure) {
		return u.targets
	}
	return s.leadsTo(last)
}

// leadsTo returns those that its route names, or that its proxy has ever had.
func (s *relaySearcher) leadsTo(last legName) []hop.ServiceID {
	switch doors := s.r.backends.doors[last.Caller()]; {
	case last.Callee() != shard.Any:
		return s.meantBy(last.Callee())
	case len(doors) > 0 && !isShared(doors):
		return s.meantBy(doors[0].Party.Service())
	}
	return []hop.ServiceID{last.Caller()}
}

// markUnrelayed says so on an edge if one of its legs has stopped.
func (r *reading) markUnrelayed(edge *api.Edge, e *shard.Edge) {
	i, _ := slices.BinarySearchFunc(r.unrelayed, e.Way(), func(u unrelayed, way shard.Way) int { return u.way.Compare(way) })
	for ; i < len(r.unrelayed) && r.unrelayed[i].way == e.Way(); i++ {
		if u := r.unrelayed[i]; u.hits() {
			edge.UnrelayedSince, edge.UnrelayedBy = u.since.Start().UTC(), r.names.Name(u.behind)
			return
		}
	}
}

func (r *reading) listUnrelayed(limit int) (list []api.Unrelayed, total int) {
	m := r.matcher()
	for _, u := range r.unrelayed {
		if u.hits() && (m.path(u.way.Pair, u.way.Via) || m.service(u.target)) {
			list = append(list, api.Unrelayed{Caller: r.names.Name(u.way.Pair.Caller()), Callee: r.names.Name(u.target), Behind: r.names.Name(u.behind), Since: u.since.Start().UTC()})
		}
	}
	slices.SortFunc(list, func(a, b api.Unrelayed) int {
		return cmp.Or(strings.Compare(a.Caller, b.Caller), strings.Compare(a.Callee, b.Callee), strings.Compare(a.Behind, b.Behind), a.Since.Compare(b.Since))
	})
	list = slices.Compact(list)
	return head(list, limit), len(list)
}

// unrelayedCalls returns those to the services asked about whose edges end before them.
func (r *reading) unrelayedCalls(troubled map[shard.Pair]*trouble) (calls []call) {
	for _, u := range r.unrelayed {
		if pair := shard.NewPair(u.way.Pair.Caller(), u.target); u.hits() && !r.reaches(&shard.Edge{Pair: u.way.Pair, Via: u.way.Via}) {
			calls = append(calls, call{caller: pair.Caller(), callee: r.question.Callee, doubt: possible, trouble: troubled[pair]})
		}
	}
	return calls
}

func (r *reading) warnOfUnrelayed(w *warnings) {
	stops := map[shard.Pair]unrelayed{}
	for _, u := range r.unrelayed {
		if stop := shard.NewPair(u.behind, u.target); !u.unsure || stops[stop].behind == 0 {
			stops[stop] = u
		}
	}
	sureFirst := func(a, b shard.Pair) int {
		return cmp.Or(collapse.CompareFlags(stops[a].unsure, stops[b].unsure), cmp.Compare(a, b))
	}
	for _, stop := range head(slices.SortedFunc(maps.Keys(stops), sureFirst), namedSources) {
		u := stops[stop]
		if u.unsure {
			w.add(api.WarnNotRelayed, "Calls that may be for %q still go into %s, but none has been seen to reach it since %s. It may be down. Flows can't show whether those calls need it, or are only health checks.",
				r.names.Name(u.target), r.names.Name(u.behind), stamp(u.since.Start()))
			continue
		}
		if u.unseen {
			w.add(api.WarnNotRelayed, "Calls for %q still go into %s, but none has been seen to come out since %s, to any service. It has stopped relaying, or its probe has stopped.",
				r.names.Name(u.target), r.names.Name(u.behind), stamp(u.since.Start()))
			continue
		}
		w.add(api.WarnNotRelayed, "Calls for %q still go into %s, but none has got through since %s. The service may have lost its addresses, or the middlebox has stopped trying. Those callers are hit.",
			r.names.Name(u.target), r.names.Name(u.behind), stamp(u.since.Start()))
	}
	if more := len(stops) - namedSources; more > 0 {
		w.add(api.WarnNotRelayed, "%d more relays have stopped while their calls go on.", more)
	}
}
