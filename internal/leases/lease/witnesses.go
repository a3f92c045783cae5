package lease

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"
)

// witnesses finds, among any number of tenures that hold, a few that give the same owner and rivals.
type witnesses struct {
	tenures []tenure
	records []record
	// byAcquire has the latest acquire of the last workload first. The others start at the lowest source.
	byAcquire, promises, bySource ranking
}

func newWitnesses(tenures []tenure, records []record, holding []int32) *witnesses {
	w := &witnesses{tenures: slices.Clone(tenures), records: slices.Clone(records)} // Or the caller's would be on the heap.
	w.byAcquire, w.bySource = newRanking(len(tenures), w.compareAcquires), newRanking(len(tenures), w.compareOwners)
	w.promises = newRanking(len(tenures), func(a, b int32) int { return cmp.Or(w.compareSources(a, b), compareEvents(w.record(a), w.record(b))) })
	for _, i := range holding {
		w.set(i, true)
	}
	return w
}

func (w *witnesses) record(i int32) *record { return &w.records[w.tenures[i].record] }

func (w *witnesses) compareAcquires(a, b int32) int {
	return cmp.Compare(w.tenures[b].first, w.tenures[a].first)
}

func (w *witnesses) compareWorkloads(a, b int32) int {
	return bytes.Compare(w.record(b).workload, w.record(a).workload)
}

func (w *witnesses) compareSources(a, b int32) int {
	return cmp.Compare(w.record(a).source, w.record(b).source)
}

func (w *witnesses) compareOwners(a, b int32) int {
	return cmp.Or(w.compareSources(a, b), w.compareWorkloads(a, b), cmp.Compare(w.record(a).party, w.record(b).party))
}

func (w *witnesses) set(i int32, holds bool) {
	w.byAcquire.set(i, holds)
	w.bySource.set(i, holds)
	w.promises.set(i, holds && w.tenures[i].promised)
}

// appendTo appends the tenures that ownerAmong and rivalsAmong need. Some tenure must hold.
func (w *witnesses) appendTo(dst []int32) []int32 {
	latest, promise := w.byAcquire.from(0), w.promises.from(0)
	dst = append(dst, latest, w.byAcquire.after(latest, w.compareAcquires), w.byAcquire.after(latest, w.compareWorkloads), promise, w.rivalOf(promise))
	return slices.DeleteFunc(dst, func(i int32) bool { return i == none })
}

// rivalOf returns a tenure of the lowest other source that is for another owner.
func (w *witnesses) rivalOf(promise int32) int32 {
	for i := w.bySource.from(0); i != none && promise != none; {
		switch {
		case w.compareSources(i, promise) == 0:
			i = w.bySource.after(i, w.compareSources)
		case w.compareWorkloads(i, promise) == 0 && w.record(i).party == w.record(promise).party:
			i = w.bySource.after(i, w.compareOwners)
		default:
			return i
		}
	}
	return none
}

// none stands for no tenure, and ranks after all.
const none = math.MaxInt32

// A ranking is a set of tenures in some order.
type ranking struct {
	sorted, rank []int32
	// least is a binary tree whose second half has the members' ranks. Each node is the lesser of its two.
	least []int32
}

func newRanking(n int, compare func(a, b int32) int) ranking {
	r := ranking{make([]int32, n), make([]int32, n), slices.Repeat([]int32{none}, 2*n)}
	for i := range r.sorted {
		r.sorted[i] = int32(i)
	}
	slices.SortFunc(r.sorted, compare)
	for rank, i := range r.sorted {
		r.rank[i] = int32(rank)
	}
	return r
}

func (r *ranking) set(i int32, member bool) {
	at := len(r.rank) + int(r.rank[i])
	if r.least[at] = none; member {
		r.least[at] = r.rank[i]
	}
	for ; at > 1; at /= 2 {
		r.least[at/2] = min(r.least[at], r.least[at^1])
	}
}

// from returns the first member from a rank on.
func (r *ranking) from(rank int) int32 {
	found := int32(none)
	for low, high := len(r.rank)+rank, len(r.least); low < high; low, high = (low+1)/2, high/2 {
		found = min(found, r.least[low], r.least[high-1])
	}
	if found == none {
		return none
	}
	return r.sorted[found]
}

// after returns the first member that is greater than a tenure, by an order that agrees with the ranking's.
func (r *ranking) after(i int32, compare func(a, b int32) int) int32 {
	return r.from(sort.Search(len(r.sorted), func(rank int) bool { return compare(r.sorted[rank], i) > 0 }))
}
