package bulk

import (
	"cmp"
	"math/bits"
	"slices"
)

// A Keyed is a row's place in a table, with the key that it is sorted by.
type Keyed struct {
	Key uint64
	Row int
}

// radixSortFrom is the length at which passes over 256 buckets beat comparing.
const radixSortFrom = 48

// Sort sorts rows by key, and keeps the order of equal ones. It works in the memory of both
// lists, and returns what is left of that too. Keys differ in few of their bits, so a radix sort
// that skips the rest is several times quicker than comparing.
func Sort(rows, spare []Keyed) (sorted, left []Keyed) {
	if len(rows) < radixSortFrom {
		slices.SortStableFunc(rows, func(a, b Keyed) int { return cmp.Compare(a.Key, b.Key) })
		return rows, spare
	}
	var differs uint64
	for _, r := range rows {
		differs |= r.Key ^ rows[0].Key
	}
	spare = Grow(spare[:0], len(rows))[:len(rows)]
	for differs != 0 {
		shift := bits.TrailingZeros64(differs) & 63
		differs &^= 0xff << shift
		var next [256]int
		for _, r := range rows {
			next[byte(r.Key>>shift)]++
		}
		at := 0
		for b, n := range next {
			next[b], at = at, at+n
		}
		for _, r := range rows {
			b := byte(r.Key >> shift)
			spare[next[b]] = r
			next[b]++
		}
		rows, spare = spare, rows
	}
	return rows, spare
}
