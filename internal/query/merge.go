package query

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"
	"strings"

	"github.com/leasemap/leasemap/internal/base/bulk"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// collect returns one list of each part.
func collect[T any](parts []shard.Part, list func(*shard.Part) []T) [][]T {
	lists := make([][]T, 0, len(parts))
	for i := range parts {
		if l := list(&parts[i]); len(l) > 0 {
			lists = append(lists, l)
		}
	}
	return lists
}

// mergeEdges appends the sum of sorted lists to dst, in the same order. It consumes lists.
func mergeEdges(dst []shard.Edge, lists [][]shard.Edge) []shard.Edge {
	const exhausted = shard.Pair(math.MaxUint64)
	heads, rows := make([]shard.Pair, len(lists)), 0
	for i, list := range lists {
		heads[i], rows = list[0].Pair, rows+len(list)
	}
	dst = bulk.Grow(dst, rows)
	for range rows {
		next := 0
		for i, pair := range heads[1:] {
			if pair < heads[next] || (pair == heads[next] && pair != exhausted && lists[i+1][0].Compare(&lists[next][0]) < 0) {
				next = i + 1
			}
		}
		e := &lists[next][0]
		if lists[next], heads[next] = lists[next][1:], exhausted; len(lists[next]) > 0 {
			heads[next] = lists[next][0].Pair
		}
		if last := len(dst) - 1; last >= 0 && dst[last].Pair == e.Pair && dst[last].Compare(e) == 0 {
			dst[last].Add(e.Counts)
			dst[last].Confirmed, dst[last].LastKnown = dst[last].Confirmed || e.Confirmed, dst[last].LastKnown || e.LastKnown
		} else {
			dst = append(dst, *e)
		}
	}
	return dst
}

// sumEdges is mergeEdges for lists that may be empty.
func sumEdges(lists ...[]shard.Edge) []shard.Edge {
	return mergeEdges(nil, slices.DeleteFunc(lists, func(l []shard.Edge) bool { return len(l) == 0 }))
}

// edges appends the reading's edges to dst, sorted by pair. Those that pass through
// the callee are among them.
func (r *reading) edges(dst []shard.Edge) []shard.Edge {
	dst = mergeEdges(dst, append(
		collect(r.parts, func(p *shard.Part) []shard.Edge { return p.Edges }),
		collect(r.parts, func(p *shard.Part) []shard.Edge { return p.Through })...))
	return confirm(dst, collect(r.parts, func(p *shard.Part) []shard.PairPath { return p.Vouched }))
}

func (r *reading) relays() []shard.Edge {
	return confirm(mergeEdges(nil, collect(r.parts, func(p *shard.Part) []shard.Edge { return p.Relays })),
		collect(r.parts, func(p *shard.Part) []shard.PairPath { return p.VouchedRelays }))
}

// confirm marks the sorted edges whose ways are vouched for, by another edge or in one of the lists.
func confirm(edges []shard.Edge, vouched [][]shard.PairPath) []shard.Edge {
	for i := range edges {
		e := &edges[i]
		if e.Confirmed {
			continue
		}
		way := e.Way() // Two edges have the same if only one is unresolved.
		for j := max(0, i-1); j < min(len(edges), i+2) && !e.Confirmed; j++ {
			e.Confirmed = edges[j].Confirmed && edges[j].Way() == way
		}
		for n := 0; n < len(vouched) && !e.Confirmed; n++ {
			_, e.Confirmed = slices.BinarySearchFunc(vouched[n], way, shard.PairPath.Compare)
		}
	}
	return edges
}

// leadingPair returns the ways of the first pair of sorted edges.
func leadingPair(edges []shard.Edge) []shard.Edge {
	n := 1
	for n < len(edges) && edges[n].Pair == edges[0].Pair {
		n++
	}
	return edges[:n]
}

// sumWays sums the confirmed edges, and the others.
func sumWays(edges []shard.Edge) (confirmed, others hop.Count) {
	for i := range edges {
		if edges[i].Confirmed {
			confirmed = confirmed.Plus(edges[i].Count)
		} else {
			others = others.Plus(edges[i].Count)
		}
	}
	return confirmed, others
}

// byPair sums, in place, the ways of each pair of sorted edges.
func byPair(edges []shard.Edge) []shard.Edge {
	pairs := edges[:0]
	for _, e := range edges {
		if last := len(pairs) - 1; last >= 0 && pairs[last].Pair == e.Pair {
			pairs[last].Add(e.Counts)
		} else {
			pairs = append(pairs, shard.Edge{Pair: e.Pair, Counts: e.Counts})
		}
	}
	return pairs
}

// A rank is a row's place in its list, and its weight.
type rank struct {
	weight int64
	row    int
}

// heaviest returns the limit heaviest of n rows, or all if limit is zero. Ties go
// by order. Counting the rows of each magnitude first spares sorting the others.
func heaviest(n, limit int, weight func(row int) int64, order func(a, b int) int) []rank {
	least, kept := 0, n
	if limit > 0 && n > limit {
		var counts [magnitudes]int32
		for row := range n {
			counts[magnitude(weight(row))]++
		}
		for least, kept = magnitudes, 0; kept < limit; kept += int(counts[least]) {
			least--
		}
	}
	ranks := make([]rank, 0, kept)
	for row := range n {
		if w := weight(row); magnitude(w) >= least {
			ranks = append(ranks, rank{w, row})
		}
	}
	slices.SortFunc(ranks, func(a, b rank) int {
		if a.weight != b.weight {
			return cmp.Compare(b.weight, a.weight)
		}
		return order(a.row, b.row)
	})
	return head(ranks, limit)
}

const magnitudes = 64 << 4

// magnitude rises with a weight of zero or more, in 16 steps for each doubling.
func magnitude(weight int64) int {
	shift := max(0, bits.Len64(uint64(weight))-5)
	return shift<<4 + int(weight>>shift)
}

// busiest ranks edges by flows, or by requests where those are more. Ties go by name, so that the order doesn't depend
// on which lease arrived first.
func (r *reading) busiest(edges []shard.Edge, limit int) []rank {
	return heaviest(len(edges), limit, func(i int) int64 { return max(edges[i].Flows, r.logs.of(&edges[i]).Flows) }, func(i, j int) int {
		a, b := &edges[i], &edges[j]
		if a.Pair != b.Pair {
			return r.comparePairs(a.Pair, b.Pair)
		}
		return cmp.Or(slices.Compare(r.via(a.Via), r.via(b.Via)), a.Compare(b))
	})
}

func (r *reading) comparePairs(a, b shard.Pair) int {
	if a.Caller() != b.Caller() {
		return strings.Compare(r.names.Name(a.Caller()), r.names.Name(b.Caller()))
	}
	return strings.Compare(r.names.Name(a.Callee()), r.names.Name(b.Callee()))
}

// relayOf returns the pair of the relay by which an edge leaves its i'th middlebox.
func relayOf(e *shard.Edge, i int) shard.Pair {
	if i+1 < e.Via.Len() {
		return shard.NewPair(e.Via.At(i), e.Via.At(i+1))
	}
	return shard.NewPair(e.Via.At(i), e.Pair.Callee())
}

func sumRows(rows []shard.Edge) (c shard.Counts) {
	for i := range rows {
		c.Add(rows[i].Counts)
	}
	return c
}

// served returns c without its failed flows.
func served(c shard.Counts) shard.Counts {
	c.Count, c.Recent = hop.Count{Flows: c.Flows - c.Failed}, hop.Count{Flows: c.Recent.Flows - c.Recent.Failed}
	c.FirstFailed, c.LastFailed, c.Windows[1] = 0, 0, 0
	return c
}

// appendNew appends a value unless it is the last already.
func appendNew[T comparable](list []T, v T) []T {
	if len(list) > 0 && list[len(list)-1] == v {
		return list
	}
	return append(list, v)
}

// distinct returns the first of each value, in their order.
func distinct[T comparable](list []T) []T {
	seen := make(map[T]bool, len(list))
	return slices.DeleteFunc(slices.Clone(list), func(v T) bool {
		repeated := seen[v]
		seen[v] = true
		return repeated
	})
}

// into returns those of some sorted edges that end at a callee.
func into(edges []shard.Edge, callee hop.ServiceID) []shard.Edge {
	find := func(callee hop.ServiceID) int {
		return sort.Search(len(edges), func(i int) bool { return edges[i].Pair.Callee() >= callee })
	}
	return edges[find(callee):find(callee+1)]
}
