package shard

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/bulk"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// counted is a table, with the provisional, the open and the recent flows of its first rows.
type counted struct {
	collapse.Table
	provisional, open []int64
	recent            []hop.Count
}

func (c *counted) counts(n int) Counts {
	counts := Counts{Total: c.Rows[n].Total}
	if n < len(c.provisional) {
		counts.Provisional = c.provisional[n]
	}
	if n < len(c.open) {
		counts.Open = c.open[n]
	}
	if n < len(c.recent) {
		counts.Recent = c.recent[n]
	}
	if c.Paths[c.Rows[n].Path].Parked {
		counts.Open, counts.Parked = counts.Flows, counts.Flows
	}
	return counts
}

func pairKey(path *collapse.Path, caller hop.Party) uint64 {
	return uint64(NewPair(caller.Service(), path.Callee))
}

func hopKey(path *collapse.Path, caller hop.Party) uint64 { return uint64(path.Hop(caller)) }

// edgeOf returns the edge or relay that a row belongs to, with no counts.
func edgeOf(path *collapse.Path, caller hop.Party) Edge {
	relay := caller.Middlebox()
	return Edge{Pair: Pair(pairKey(path, caller)), Via: path.Via, Target: path.Target, Unresolved: path.Unresolved && !relay, Relay: relay}
}

func compareEdges(a, b Edge) int { return a.Compare(&b) }

// edges lists the picked rows as edges. Rows that differ only in the port by which
// they entered a middlebox are one edge.
func (r *reading) edges(c counted, pick picker) []Edge {
	order := r.sorted(c.Table, pick, pairKey)
	edges := make([]Edge, 0, len(order))
	first := 0 // The first edge of the last pair.
	for _, o := range order {
		row := &c.Rows[o.Row]
		edge := edgeOf(&c.Paths[row.Path], row.Caller)
		edge.Counts = c.counts(o.Row)
		if len(edges) == 0 || edges[first].Pair != edge.Pair {
			first, edges = len(edges), append(edges, edge)
		} else if at, ok := slices.BinarySearchFunc(edges[first:], edge, compareEdges); ok {
			edges[first+at].Add(edge.Counts)
		} else {
			edges = slices.Insert(edges, first+at, edge)
		}
	}
	return edges
}

// hops lists the picked rows as hops: one for each way that it was followed if byWay
// is set, and otherwise one in all.
func (r *reading) hops(c counted, pick picker, byWay bool) []Hop {
	order := r.sorted(c.Table, pick, hopKey)
	hops := make([]Hop, 0, len(order))
	for _, o := range order {
		h := Hop{Key: hop.Key(o.Key), Counts: c.counts(o.Row)}
		if byWay {
			edge := edgeOf(&c.Paths[c.Rows[o.Row].Path], h.Key.Caller())
			h.Via, h.Unresolved = edge.Via, edge.Unresolved
		}
		hops = append(hops, h)
	}
	if byWay {
		slices.SortFunc(hops, compareHops)
	}
	merged := hops[:0]
	for _, h := range hops {
		if n := len(merged) - 1; n >= 0 && merged[n].Key == h.Key && compareHops(merged[n], h) == 0 {
			merged[n].Add(h.Counts)
		} else {
			merged = append(merged, h)
		}
	}
	return merged
}

func compareHops(a, b Hop) int {
	return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Via, b.Via), collapse.CompareFlags(a.Unresolved, b.Unresolved))
}

type ordered = bulk.Keyed

// sorted returns the picked rows in the order of key. The result is good until the next call.
func (s *scratch) sorted(t collapse.Table, pick picker, key func(*collapse.Path, hop.Party) uint64) []ordered {
	s.order = s.order[:0]
	for n := range t.Rows {
		row := &t.Rows[n]
		if path := &t.Paths[row.Path]; pick(path, row.Caller) {
			s.order = append(bulk.Grow(s.order, 1), ordered{Key: key(path, row.Caller), Row: n})
		}
	}
	s.order, s.spare = bulk.Sort(s.order, s.spare)
	return s.order
}
