package shard

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// A Sighting is the last window in which a way was seen. Lists of them are sorted by pair, then Via.
type Sighting struct {
	Pair Pair
	Via  collapse.Via
	Last hop.Window
	// Confirmed means that it was seen in a settled window.
	Confirmed bool
}

// add makes s the later of two sightings. Of two ways in one window it takes the least.
func (s *Sighting) add(other Sighting) {
	confirmed := s.Confirmed || other.Confirmed
	if other.Last > s.Last || other.Last == s.Last && other.Via < s.Via {
		*s = other
	}
	s.Confirmed = confirmed
}

// latest merges two sorted lists, and leaves out what was last seen before
// since. The result is a new list.
func latest(a, b []Sighting, since hop.Window) []Sighting {
	all := make([]Sighting, 0, max(len(a), len(b))+min(len(a), len(b))/8)
	for len(a)+len(b) > 0 {
		var s Sighting
		if len(b) == 0 || len(a) > 0 && a[0].Pair < b[0].Pair {
			s, a = a[0], a[1:]
		} else {
			s, b = b[0], b[1:]
		}
		if s.Last >= since {
			all = appendSighting(all, s)
		}
	}
	return all
}

// appendSighting adds s to a sorted list that has no later pair.
func appendSighting(seen []Sighting, s Sighting) []Sighting {
	at := len(seen)
	for ; at > 0 && seen[at-1].Pair == s.Pair && seen[at-1].Via >= s.Via; at-- {
		if seen[at-1].Via == s.Via {
			seen[at-1].add(s)
			return seen
		}
	}
	if at == len(seen) {
		return append(seen, s)
	}
	return slices.Insert(seen, at, s)
}

// QuietCallers returns, sorted by pair, the last way of each that had a confirmed edge in the
// look-back and has no edge in the range. A pair's hops may be in several shards, so it takes
// all the parts of a question that had Quiet set.
//
// For one callee it has each caller once, and counts the edges through the callee too. So
// at a middlebox, a sighting's pair names the service that its caller last reached.
func QuietCallers(q Question, parts []Part) []Sighting {
	var ways []Sighting
	for i := range parts {
		ways = latest(ways, parts[i].Earlier, 0)
	}
	quiet := ways[:0]
	for _, s := range ways {
		if last := len(quiet) - 1; last >= 0 && quiet[last].Pair == s.Pair {
			quiet[last].add(s)
		} else {
			quiet = append(quiet, s)
		}
	}
	quiet = slices.DeleteFunc(quiet, func(s Sighting) bool { return !s.Confirmed })
	if q.Callee != Any {
		return quietAtOneCallee(quiet, parts)
	}
	for i := range parts {
		quiet = appendAbsent(quiet[:0], &parts[i], quiet)
	}
	if q.Callees.Narrows() {
		return quietAtMiddleboxes(q.Callees, quiet, parts)
	}
	return quiet
}

// quietAtMiddleboxes judges the sightings that only pass through a group as a question about
// each of those middleboxes would: by any edge of their caller that reaches it.
func quietAtMiddleboxes(group collapse.Group, seen []Sighting, parts []Part) []Sighting {
	visit := func(pair Pair, via collapse.Via, reached func(Pair)) {
		reached(pair)
		for i := range via.Len() {
			reached(NewPair(pair.Caller(), via.At(i)))
		}
	}
	last := map[Pair]Sighting{}
	for _, s := range seen {
		visit(s.Pair, s.Via, func(to Pair) {
			if had, ok := last[to]; group.Admits(to.Callee()) && (!ok || s.Last > had.Last) {
				last[to] = s
			}
		})
	}
	for i := 0; i < len(parts) && len(last) > 0; i++ {
		for _, edges := range [][]Edge{parts[i].Edges, parts[i].Through} {
			for j := range edges {
				visit(edges[j].Pair, edges[j].Via, func(to Pair) { delete(last, to) })
			}
		}
	}
	return slices.DeleteFunc(seen, func(s Sighting) bool {
		quiet := false
		visit(s.Pair, s.Via, func(to Pair) { quiet = quiet || last[to] == s })
		return !quiet
	})
}

func quietAtOneCallee(seen []Sighting, parts []Part) []Sighting {
	if len(seen) == 0 {
		return nil
	}
	byCaller := make(map[hop.ServiceID]Sighting, len(seen))
	for _, s := range seen {
		last, ok := byCaller[s.Pair.Caller()]
		if !ok {
			last = s
		}
		last.add(s)
		byCaller[s.Pair.Caller()] = last
	}
	for i := range parts {
		for _, edges := range [][]Edge{parts[i].Edges, parts[i].Through} {
			for j := range edges {
				delete(byCaller, edges[j].Pair.Caller())
			}
		}
	}
	return slices.DeleteFunc(seen, func(s Sighting) bool {
		last, ok := byCaller[s.Pair.Caller()]
		return !ok || last.Pair != s.Pair
	})
}

// ended returns, in a new list, the sorted sightings that belong in a part's Earlier.
func ended(kind Kind, part *Part, seen []Sighting) []Sighting {
	absent := appendAbsent(nil, part, seen)
	if kind != Graph {
		return absent
	}
	var left []Sighting
	for _, s := range seen {
		if s.Via == "" {
			continue
		}
		way := PairPath{Pair: s.Pair, Via: s.Via}
		if _, used := slices.BinarySearchFunc(part.Edges, way, func(e Edge, w PairPath) int { return e.Way().Compare(w) }); !used {
			left = append(left, s)
		}
	}
	if len(left) == 0 {
		return absent
	}
	return latest(absent, left, 0)
}

// appendAbsent appends the sorted sightings whose pairs have no edge in a part.
func appendAbsent(absent []Sighting, part *Part, seen []Sighting) []Sighting {
	edges, through, links := part.Edges, part.Through, part.Links
	var calls hop.PerService[hop.ServiceID] // By caller, one more than the last callee that it has a link to.
	for i := range seen {
		pair := seen[i].Pair
		for ; len(links) > 0 && links[0].Callee <= pair.Callee(); links = links[1:] {
			if l := &links[0]; l.Flows > 0 && l.Marks&Relay == 0 {
				*calls.At(l.Caller) = l.Callee + 1
			}
		}
		linked := calls.Get(pair.Caller()) == pair.Callee()+1
		if !linked && !skipTo(&edges, pair) && !skipTo(&through, pair) {
			absent = append(absent, seen[i])
		}
	}
	return absent
}

// skipTo drops the sorted edges that are before a pair, and reports whether the next is its own.
func skipTo(edges *[]Edge, pair Pair) bool {
	rest := *edges
	for len(rest) > 0 && rest[0].Pair < pair {
		rest = rest[1:]
	}
	*edges = rest
	return len(rest) > 0 && rest[0].Pair == pair
}
