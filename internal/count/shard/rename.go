package shard

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// A Renaming gives each service of one cluster its id in another. Several may get the same.
type Renaming func(hop.ServiceID) hop.ServiceID

// Pair renames both ends.
func (to Renaming) Pair(p Pair) Pair { return NewPair(to(p.Caller()), to(p.Callee())) }

// Via renames each middlebox.
func (to Renaming) Via(via collapse.Via) (renamed collapse.Via) {
	for i := range via.Len() {
		renamed += collapse.NewVia(to(via.At(i)))
	}
	return renamed
}

func (to Renaming) party(p hop.Party) hop.Party { return hop.NewParty(to(p.Service()), p.Role()) }

// partLists are those of a part that regions share, by type.
type partLists struct {
	edges     [8]*[]Edge
	ways      [2]*[]PairPath
	sightings [2]*[]Sighting
	hops      [3]*[]Hop
	pairs     [3]*[]Pair
}

func (p *Part) lists() partLists {
	return partLists{
		[...]*[]Edge{&p.Edges, &p.Through, &p.Relays, &p.Late, &p.Witnessed, &p.Undirected, &p.Unserved, &p.Graded},
		[...]*[]PairPath{&p.Vouched, &p.VouchedRelays}, [...]*[]Sighting{&p.Earlier, &p.EarlierRelays},
		[...]*[]Hop{&p.Hops, &p.LateHops, &p.UnmatchedHops}, [...]*[]Pair{&p.SetAside, &p.Passed, &p.Relayed},
	}
}

// Rename changes, in place, the ids of a part that has no Targets, RecentBackends or Parties. Sort puts it in order again.
func (p *Part) Rename(to Renaming) {
	l := p.lists()
	change(func(e *Edge) { e.Pair, e.Via = to.Pair(e.Pair), to.Via(e.Via) }, l.edges[:]...)
	change(func(w *PairPath) { w.Pair, w.Via = to.Pair(w.Pair), to.Via(w.Via) }, l.ways[:]...)
	change(func(s *Sighting) { s.Pair, s.Via = to.Pair(s.Pair), to.Via(s.Via) }, l.sightings[:]...)
	change(func(h *Hop) {
		h.Key, h.Via = hop.NewKey(to.party(h.Key.Caller()), to.party(h.Key.Callee()), h.Key.Port()), to.Via(h.Via)
	}, l.hops[:]...)
	change(func(p *Pair) { *p = to.Pair(*p) }, l.pairs[:]...)
	change(func(l *Link) { l.Caller, l.Callee = to(l.Caller), to(l.Callee) }, &p.Links)
	change(func(s *hop.ServiceID) { *s = to(*s) }, &p.Relayers)
}

func change[T any](each func(*T), lists ...*[]T) {
	for _, list := range lists {
		for i := range *list {
			each(&(*list)[i])
		}
	}
}

// Sort puts each list in its order. Rows that compare equal stay apart.
func (p *Part) Sort() {
	l := p.lists()
	sortEach(compareEdges, l.edges[:]...)
	sortEach(PairPath.Compare, l.ways[:]...)
	sortEach(func(a, b Sighting) int { return cmp.Or(cmp.Compare(a.Pair, b.Pair), cmp.Compare(a.Via, b.Via)) }, l.sightings[:]...)
	sortEach(func(a, b Hop) int { return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Via, b.Via)) }, l.hops[:]...)
	sortEach(cmp.Compare[Pair], l.pairs[:]...)
	sortEach(func(a, b Link) int { return cmp.Compare(a.Callee, b.Callee) }, &p.Links)
	slices.Sort(p.Relayers)
}

func sortEach[T any](compare func(a, b T) int, lists ...*[]T) {
	for _, list := range lists {
		slices.SortFunc(*list, compare)
	}
}

// Join adds the rows of another part, in no order.
func (p *Part) Join(other *Part) {
	to, from := p.lists(), other.lists()
	joinEach(to.edges[:], from.edges[:])
	joinEach(to.ways[:], from.ways[:])
	joinEach(to.sightings[:], from.sightings[:])
	joinEach(to.hops[:], from.hops[:])
	joinEach(to.pairs[:], from.pairs[:])
	p.Links, p.Relayers = append(p.Links, other.Links...), append(p.Relayers, other.Relayers...)
}

func joinEach[T any](to, from []*[]T) {
	for i, list := range to {
		*list = append(*list, *from[i]...)
	}
}
