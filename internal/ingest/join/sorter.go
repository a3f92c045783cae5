package join

import (
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A sorter is a radix sort that skips the bits in which no two keys differ.
type sorter struct {
	scratch []cell
	digits  []uint32
}

// sort returns the cells in the order of their keys. It may keep their memory, and return its own.
func (s *sorter) sort(cells []cell) []cell {
	var varying hop.Key
	for _, c := range cells {
		varying |= c.key ^ cells[0].key
	}
	width := min(max(bits.Len(uint(len(cells))), 4), 16)
	mask := hop.Key(1)<<width - 1
	digits := slices.Grow(s.digits[:0], 1<<width)[:1<<width]
	scratch := slices.Grow(s.scratch[:0], len(cells))[:len(cells)]
	for varying != 0 {
		shift := bits.TrailingZeros64(uint64(varying)) & 63
		varying &^= mask << shift
		clear(digits)
		for _, c := range cells {
			digits[c.key>>shift&mask]++
		}
		var start uint32
		for digit, n := range digits {
			digits[digit], start = start, start+n
		}
		for _, c := range cells {
			at := &digits[c.key>>shift&mask]
			scratch[*at] = c
			*at++
		}
		cells, scratch = scratch, cells
	}
	s.digits, s.scratch = digits, scratch
	return cells
}
