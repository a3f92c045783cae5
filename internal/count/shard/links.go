package shard

import (
	"math"
	"slices"

	"github.com/leasemap/leasemap/internal/base/bulk"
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

// add adds a count, whose first failed flow is in the given window if it has any.
func (l *Link) add(c hop.Count, firstFailed hop.Window) {
	// Without failed flows a window counts as the greatest, and then is stored as zero.
	l.firstFailed = min(l.firstFailed-uint32(isZero(l.Failed)), uint32(firstFailed)|-uint32(isZero(c.Failed)))
	l.Count = l.Plus(c)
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
		links[i] = Link{e.Pair.Callee(), e.Pair.Caller(), e.Count, e.Open, marks, uint32(e.FirstFailed)}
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
	places hop.PerService[[2]uint32]
}

func (s *linkSum) reset() {
	s.links, s.first, s.places = s.links[:0], 0, hop.PerService[[2]uint32]{}
}

// link returns the link of the present callee and a caller, with the given marks added.
func (s *linkSum) link(caller, callee hop.ServiceID, marks Marks) *Link {
	at := &s.places.At(caller)[marks&Relay]
	if int(*at) <= s.first {
		s.links = append(bulk.Grow(s.links, 1), Link{})
		*at = uint32(len(s.links))
	}
	l := &s.links[*at-1]
	l.Callee, l.Caller, l.Marks = callee, caller, l.Marks|marks
	return l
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
				l := &links[0]
				sum := s.link(l.Caller, callee, l.Marks|marks)
				sum.add(l.Count, hop.Window(l.firstFailed))
				sum.Open += l.Open
				if sources[i].open {
					sum.Open += l.Flows
				}
			}
			if sources[i].links = links; len(links) > 0 {
				next = min(next, links[0].Callee)
			}
		}
		callee = next
	}
}
