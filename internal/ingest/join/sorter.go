package join

import (
	"math"
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A sorter is a radix sort that skips the bits in which no two keys differ.
type sorter struct {
	scratch []cell
	digits  [1 << maxDigitBits]uint32
}

const (
	// maxDigitBits keeps a line for each digit's cells in the processor's cache.
	maxDigitBits = 12
	// Up to fewCells are sorted by insertion.
	fewCells = 24
)

// sort puts cells in the order of their keys. It goes by callee first, since all of one callee's fit in the cache.
func (s *sorter) sort(cells []cell) {
	if !slices.IsSortedFunc(cells, func(a, b cell) int { return int(a.key.Callee()) - int(b.key.Callee()) }) {
		s.sortBy(cells, hop.PortKey(0, hop.Key(math.MaxUint64).Callee(), 0))
	}
	for len(cells) > 0 {
		n, sorted := 1, true
		for ; n < len(cells) && cells[n].key.Callee() == cells[0].key.Callee(); n++ {
			sorted = sorted && cells[n-1].key <= cells[n].key
		}
		switch {
		case sorted:
		case n <= fewCells:
			insertionSort(cells[:n])
		default:
			s.sortBy(cells[:n], math.MaxUint64)
		}
		cells = cells[n:]
	}
}

func insertionSort(cells []cell) {
	for i, c := range cells {
		for ; i > 0 && cells[i-1].key > c.key; i-- {
			cells[i] = cells[i-1]
		}
		cells[i] = c
	}
}

// sortBy sorts by some bits of the keys.
func (s *sorter) sortBy(cells []cell, by hop.Key) {
	var varying hop.Key
	for _, c := range cells {
		varying |= c.key ^ cells[0].key
	}
	varying &= by
	s.scratch = slices.Grow(s.scratch[:0], len(cells))[:len(cells)]
	from, to := cells, s.scratch
	for widest := min(bits.Len(uint(len(cells)))+1, maxDigitBits); varying != 0; from, to = to, from {
		left := bits.OnesCount64(uint64(varying))
		passes := (left + widest - 1) / widest
		shift, width := bits.TrailingZeros64(uint64(varying)), (left+passes-1)/passes
		varying &^= (1<<width - 1) << shift
		distribute(to, from, s.digits[:1<<width], shift)
	}
	if &from[0] != &cells[0] {
		copy(cells, from)
	}
}

// distribute copies cells in the order of the digit at a bit. Digits is its memory, with one for each.
//
//go:noinline
func distribute(to, from []cell, digits []uint32, shift int) {
	mask := hop.Key(len(digits) - 1)
	clear(digits)
	for i := range from {
		digits[from[i].key>>(shift&63)&mask]++
	}
	var start uint32
	for digit, n := range digits {
		digits[digit], start = start, start+n
	}
	for _, c := range from {
		at := &digits[c.key>>(shift&63)&mask]
		to[*at] = c
		*at++
	}
}
