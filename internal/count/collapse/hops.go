package collapse

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// Hops is a list of rows with rising keys. Its keys are apart from its counts, so finding
// a row costs the same however many measures a count has.
type Hops struct {
	Keys   []hop.Key
	Counts []hop.Count
}

// HopsOf returns a copy of sorted rows.
func HopsOf(rows []hop.Row) Hops {
	h := Hops{make([]hop.Key, len(rows)), make([]hop.Count, len(rows))}
	for i, r := range rows {
		h.Keys[i], h.Counts[i] = r.Key, r.Count
	}
	return h
}

// AppendRows appends the rows that have flows to dst.
func (h Hops) AppendRows(dst []hop.Row) []hop.Row {
	dst = slices.Grow(dst, len(h.Keys))
	for i, k := range h.Keys {
		if h.Counts[i].Flows != 0 {
			dst = append(dst, hop.Row{Key: k, Count: h.Counts[i]})
		}
	}
	return dst
}

// Len returns the number of rows.
func (h Hops) Len() int { return len(h.Keys) }

// Clone returns a copy that shares no memory with h.
func (h Hops) Clone() Hops { return Hops{slices.Clone(h.Keys), slices.Clone(h.Counts)} }

// Slice returns the rows at the places [from, to).
func (h Hops) Slice(from, to int) Hops { return Hops{h.Keys[from:to], h.Counts[from:to]} }

// In returns the rows whose keys are in r.
func (h Hops) In(r KeyRange) Hops {
	from, _ := slices.BinarySearch(h.Keys, r.First)
	return h.Slice(from, from+r.Leading(h.Keys[from:]))
}

// AppendSum appends the sum of a and b to h. Their counts may be signed.
func (h Hops) AppendSum(a, b Hops) Hops {
	n, most := h.Len(), h.Len()+a.Len()+b.Len()
	keys, counts := slices.Grow(h.Keys, most-n)[:most], slices.Grow(h.Counts, most-n)[:most]
	i := 0
	for j, k := range b.Keys {
		for ; i < len(a.Keys) && a.Keys[i] < k; i, n = i+1, n+1 {
			keys[n], counts[n] = a.Keys[i], a.Counts[i]
		}
		keys[n], counts[n] = k, b.Counts[j]
		if i < len(a.Keys) && a.Keys[i] == k {
			counts[n] = counts[n].Plus(a.Counts[i])
			i++
		}
		n++
	}
	return Hops{append(keys[:n], a.Keys[i:]...), append(counts[:n], a.Counts[i:]...)}
}
