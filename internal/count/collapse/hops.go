package collapse

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/bulk"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Hops is a list of rows with rising keys. Its keys are apart from its counts, so finding
// a row costs the same however many measures a count has.
type Hops struct {
	Keys   []hop.Key
	Counts []hop.Count
}

// HopsOf returns a copy of sorted rows.
func HopsOf(rows []hop.Row) Hops { return Hops{}.Append(rows) }

// Append returns h with sorted rows after its own.
func (h Hops) Append(rows []hop.Row) Hops {
	n, end := h.Len(), h.Len()+len(rows)
	h = Hops{bulk.Grow(h.Keys, len(rows))[:end], bulk.Grow(h.Counts, len(rows))[:end]}
	for i, r := range rows {
		h.Keys[n+i], h.Counts[n+i] = r.Key, r.Count
	}
	return h
}

// AppendRows appends the rows whose counts are not zero to dst.
func (h Hops) AppendRows(dst []hop.Row) []hop.Row {
	dst = bulk.Grow(dst, len(h.Keys))
	for i, k := range h.Keys {
		if h.Counts[i] != (hop.Count{}) {
			dst = append(dst, hop.Row{Key: k, Count: h.Counts[i]})
		}
	}
	return dst
}

// Len returns the number of rows.
func (h Hops) Len() int { return len(h.Keys) }

// Clone returns a copy that shares no memory with h, and has room for more rows.
func (h Hops) Clone(room int) Hops {
	return Hops{bulk.Clone(h.Keys, room), bulk.Clone(h.Counts, room)}
}

// Slice returns the rows at the places [from, to).
func (h Hops) Slice(from, to int) Hops { return Hops{h.Keys[from:to], h.Counts[from:to]} }

// In returns the rows whose keys are in r.
func (h Hops) In(r KeyRange) Hops {
	if r == AllKeys {
		return h
	}
	from, _ := slices.BinarySearch(h.Keys, r.First)
	return h.Slice(from, from+r.Leading(h.Keys[from:]))
}

// From returns the rows from a key on. It is quickest if that is near the start.
func (h Hops) From(k hop.Key) Hops {
	if k == 0 {
		return h
	}
	return h.Slice(KeyRange{Last: k - 1}.Leading(h.Keys), h.Len())
}

// AppendSum appends the sum of a and b to h. Their counts may be signed, and those that
// cancel leave no row.
func (h Hops) AppendSum(a, b Hops) Hops {
	n, most := h.Len(), h.Len()+a.Len()+b.Len()
	keys, counts := bulk.Grow(h.Keys, most-n)[:most], bulk.Grow(h.Counts, most-n)[:most]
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
		if counts[n] != (hop.Count{}) {
			n++
		}
	}
	return Hops{append(keys[:n], a.Keys[i:]...), append(counts[:n], a.Counts[i:]...)}
}
