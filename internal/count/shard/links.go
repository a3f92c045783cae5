package shard

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/leasemap/leasemap/internal/base/bulk"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Link is all the edges, or all the relays, from one service to another. A list of
// links is sorted by callee, and has each callee's callers in no particular order: sorting
// those would be the greatest cost of reading the whole graph.
type Link struct {
	Callee, Caller hop.ServiceID
	hop.Count
	Recent      hop.Count
	Open        int64 // The flows in windows that are not settled.
	windows     [hop.Measures]hop.WindowSet
	firstFailed uint32 // Every window fits, and a graph has up to a million links.
	Marks       Marks
}

// add adds a count, whose first failed flow is in the given window if it has any.
func (l *Link) add(c hop.Count, firstFailed hop.Window, windows [hop.Measures]hop.WindowSet) {
	// Without failed flows a window counts as the greatest, and then is stored as zero.
	l.firstFailed = min(l.firstFailed-uint32(isZero(l.Failed)), uint32(firstFailed)|-uint32(isZero(c.Failed)))
	l.Count = l.Plus(c)
	l.firstFailed += uint32(isZero(l.Failed))
	l.windows[0] |= windows[0]
	l.windows[1] |= windows[1]
}

// Edge returns the link as an edge with no Via. It lacks First, Last, LastFailed and Provisional.
func (l *Link) Edge() Edge {
	total := hop.Total{Count: l.Count, FirstFailed: hop.Window(l.firstFailed), Windows: l.windows}
	return Edge{
		Pair: NewPair(l.Caller, l.Callee), Counts: Counts{Total: total, Open: l.Open, Recent: l.Recent},
		Relay: l.Marks&Relay != 0, Confirmed: l.Marks&Confirmed != 0, LastKnown: l.Marks&LastKnown != 0,
	}
}

// Marks describe a Link.
type Marks uint8

// A link has a mark if any of its flows earns it.
const (
	Relay Marks = 1 << iota
	Unresolved
	Provisional
	Confirmed
	// Flagged is the asker's to use. No shard sets it.
	Flagged
	Parked
	LastKnown
)

// LinksOf returns a link for each of the sorted edges.
func LinksOf(edges []Edge) []Link {
	links := make([]Link, len(edges))
	for i := range edges {
		links[i] = linkOf(&edges[i])
	}
	return links
}

func linkOf(e *Edge) Link {
	marks := Relay.when(e.Relay) | Unresolved.when(e.Unresolved) | Provisional.when(e.Provisional > 0) | Confirmed.when(e.Confirmed) |
		Parked.when(e.Parked > 0) | LastKnown.when(e.LastKnown)
	return Link{e.Pair.Callee(), e.Pair.Caller(), e.Count, e.Recent, e.Open, e.Windows, uint32(e.FirstFailed), marks}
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

// reset empties s, and makes room for a few more links than it had the last time. Growing to that would copy each several times.
func (s *linkSum) reset(last *atomic.Int64) {
	s.links, s.first, s.places = bulk.Grow(s.links[:0], int(last.Load()*9/8)), 0, hop.PerService[[2]uint32]{}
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
	links        []Link
	marks        Marks
	open, recent bool // All its flows are in such windows.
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
				open, recent := l.Open, l.Recent
				if sources[i].open {
					open = l.Flows
				}
				if sources[i].recent {
					recent = l.Count
				}
				sum := s.link(l.Caller, callee, l.Marks|marks|Confirmed.when(open < l.Flows))
				sum.add(l.Count, hop.Window(l.firstFailed), l.windows)
				sum.Open, sum.Recent = sum.Open+open, sum.Recent.Plus(recent)
			}
			if sources[i].links = links; len(links) > 0 {
				next = min(next, links[0].Callee)
			}
		}
		callee = next
	}
}
