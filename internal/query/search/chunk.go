package search

import (
	"iter"
	"math/bits"
	"strings"
	"unicode/utf8"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// maxChunk is how many names a chunk may have. Any change builds it again, in under a
// millisecond, and 4 million names make about 2,500 chunks for a search to look at.
const maxChunk = 64 * len(set{})

// A set has a bit for each name of a chunk. Only the first chunk.words are used.
type set [32]uint64

// A shape is what the names of a chunk have in common, once they are in lower case.
type shape struct {
	whole size
	// namespace reaches to just after the first slash, and is zero if there is none.
	namespace size
}

type size struct{ bytes, runes int }

func sizeOf(s string) size { return size{len(s), utf8.RuneCountInString(s)} }

func shapeOf(name string) shape {
	lower := strings.ToLower(name)
	return shape{sizeOf(lower), sizeOf(lower[:strings.IndexByte(lower, '/')+1])}
}

// A chunk is some names of one shape that are next to each other in order. It stores their
// letters by position and then by bit, so one instruction tests 64 names. It is immutable.
type chunk struct {
	shape
	first   string // The least name.
	ids     []hop.ServiceID
	words   int
	columns []column
}

// A column is the letters at one position. The bits in which they all agree take no room
// and no time, and sorted names agree in many.
type column struct {
	fixed, varying rune
	// present has a bit for each letter, modulo 128.
	present [2]uint64
	// planes has chunk.words for each bit of varying, from the lowest.
	planes []uint64
}

func newChunk(s shape, names []Name) *chunk {
	c := &chunk{
		shape: s, first: strings.Clone(names[0].Name), ids: make([]hop.ServiceID, len(names)),
		words: (len(names) + 63) / 64, columns: make([]column, s.whole.runes),
	}
	letters := make([]rune, len(names)*len(c.columns)) // By position.
	for i, name := range names {
		c.ids[i] = name.ID
		at := i
		for _, r := range strings.ToLower(name.Name) {
			letters[at], at = r, at+len(names)
		}
	}
	for at := range c.columns {
		c.columns[at] = newColumn(letters[at*len(names):][:len(names)], c.words)
	}
	return c
}

func newColumn(letters []rune, words int) (c column) {
	for _, r := range letters {
		c.varying |= r ^ letters[0]
		c.present[r>>6&1] |= 1 << (r & 63)
	}
	c.fixed, c.planes = letters[0]&^c.varying, make([]uint64, words*bits.OnesCount32(uint32(c.varying)))
	for rest, plane := uint32(c.varying), c.planes; rest != 0; rest, plane = rest&(rest-1), plane[words:] {
		bit := bits.TrailingZeros32(rest)
		for i, r := range letters {
			plane[i/64] |= uint64(r>>bit&1) << (i % 64)
		}
	}
	return c
}

// mayHave is false only if no name has the letter here.
func (c *column) mayHave(r rune) bool {
	return r&^c.varying == c.fixed && c.present[r>>6&1]>>(r&63)&1 == 1
}

// keep takes out of names those that lack a letter which the column may have. It reports
// whether any is left.
func (c *column) keep(names []uint64, r rune) bool {
	left := uint64(1)
	for rest, planes := uint32(c.varying), c.planes; rest != 0 && left != 0; rest, planes = rest&(rest-1), planes[len(names):] {
		flip := uint64(r>>bits.TrailingZeros32(rest)&1) - 1
		left = 0
		for i, word := range planes[:len(names)] {
			names[i] &= word ^ flip
			left |= names[i]
		}
	}
	return left != 0
}

// all returns the set of every name.
func (c *chunk) all() (s set) {
	for i := range c.words {
		s[i] = 1<<min(64, len(c.ids)-64*i) - 1
	}
	return s
}

// members yields the ids of a set, in the order of their names.
func (c *chunk) members(s *set) iter.Seq[hop.ServiceID] {
	return func(yield func(hop.ServiceID) bool) {
		for i, word := range s[:c.words] {
			for ; word != 0; word &= word - 1 {
				if !yield(c.ids[64*i+bits.TrailingZeros64(word)]) {
					return
				}
			}
		}
	}
}

func (s *set) len() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}
