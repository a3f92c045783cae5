package shard

import (
	"math"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Link is all the edges, or all the relays, from one service to another. A list of
// links is sorted by callee, and has each callee's callers in no particular order: sorting
// those would be the greatest cost of reading the whole graph.
type Link struct {
	Callee, Caller hop.ServiceID
	hop.Count
	Open        int64 // The flows in windows that are not settled.
	Marks       Marks
	firstFailed uint32 // Every window fits, and a graph has up to a million links.
}

func newLink(caller, callee hop.ServiceID, t *hop.Total, marks Marks) Link {
	return Link{Callee: callee, Caller: caller, Count: t.Count, Marks: marks, firstFailed: uint32(t.FirstFailed)}
}

func (l *Link) add(more *Link) {
	// Subtracting one makes the zero of a link that never failed the greatest.
	l.firstFailed = min(l.firstFailed-uint32(isZero(l.Failed)), more.firstFailed-uint32(isZero(more.Failed)))
	l.Count, l.Open, l.Marks = l.Plus(more.Count), l.Open+more.Open, l.Marks|more.Marks
	l.firstFailed += uint32(isZero(l.Failed))
}

// FirstFailed returns the first window in which the link had a failed flow, if it had any.
func (l Link) FirstFailed() hop.Window { return hop.Window(l.firstFailed) }

// Marks describe a Link.
type Marks uint8

// A link has a mark if any of its flows earns it.
const (
	Relay Marks = 1 << iota
	Unresolved
	Provisional
	Confirmed
)

// LinksOf returns a link for each of the sorted edges.
func LinksOf(edges []Edge) []Link {
	links := make([]Link, len(edges))
	for i := range edges {
		e := &edges[i]
		marks := Relay.when(e.Relay) | Unresolved.when(e.Unresolved) | Provisional.when(e.Provisional > 0) | Confirmed.when(e.Confirmed)
		links[i] = newLink(e.Pair.Caller(), e.Pair.Callee(), &e.Total, marks)
		links[i].Open = e.Open
	}
	return links
}

func (m Marks) when(earned bool) Marks {
	if earned {
		return m
	}
	return 0
}

// SumLinks returns the sum of some lists, without the links that have no flows.
func SumLinks(lists ...[]Link) []Link {
	var s linkSum
	sources, rows := make([]linkSource, len(lists)), 0
	for i, list := range lists {
		sources[i].links, rows = list, rows+len(list)
	}
	s.links = make([]Link, 0, rows)
	s.merge(sources)
	return slices.DeleteFunc(s.links, func(l Link) bool { return l.Flows == 0 })
}

// A linkSum adds up links, one callee after another.
type linkSum struct {
	links []Link
	first int // Where the links of the present callee start.
	// places has, by caller and Relay mark, one more than the place of its newest link.
	places []uint32
}

func (s *linkSum) reset() {
	s.links, s.first = s.links[:0], 0
	clear(s.places)
}

func (s *linkSum) add(l Link) {
	slot := int(l.Caller)<<1 | int(l.Marks&Relay)
	if slot >= len(s.places) {
		s.places = append(s.places, make([]uint32, slot+1-len(s.places))...)
	}
	if at := int(s.places[slot]); at > s.first {
		s.links[at-1].add(&l)
		return
	}
	s.links = append(s.links, l)
	s.places[slot] = uint32(len(s.links))
}

// A linkSource is a list, and marks to give each of its links.
type linkSource struct {
	links []Link
	marks Marks
	open  bool // All its flows are in open windows.
}

const noCallee = hop.ServiceID(math.MaxUint32)

// merge adds the sources, and consumes them.
func (s *linkSum) merge(sources []linkSource) {
	for callee := hop.ServiceID(0); callee != noCallee; {
		next := noCallee
		s.first = len(s.links)
		for i := range sources {
			links, marks := sources[i].links, sources[i].marks
			for ; len(links) > 0 && links[0].Callee == callee; links = links[1:] {
				l := links[0]
				l.Marks |= marks
				if sources[i].open {
					l.Open = l.Flows
				}
				s.add(l)
			}
			if sources[i].links = links; len(links) > 0 {
				next = min(next, links[0].Callee)
			}
		}
		callee = next
	}
}
