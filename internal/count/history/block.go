package history

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
)

// blockRows is how many rows share a checksum and an index entry. At about 7 bytes
// a row, a lookup reads and decodes under 1 KiB, and the index is 1% of the file.
const blockRows = 128

// A file's rows are keyed by two numbers, a target and a caller, in either order.
// They are packed like a hop.Key's callee and caller, so hop.AppendRows codes them.
const (
	minorBits = 24
	maxNumber = 1<<minorBits - 1
)

func rowKey(major, minor uint32) hop.Key { return hop.Key(major)<<minorBits | hop.Key(minor) }

func splitKey(k hop.Key) (major, minor uint32) {
	return uint32(k >> minorBits), uint32(k & maxNumber)
}

// A count is a row's value: in a minute's file the flows of each window, and in a
// roll-up the flows of the span with the first and last window that had any.
type count struct {
	windows     [Minute]int64
	flows       int64
	first, last hop.Window
}

const (
	widthBits = 6
	// maxWidth lets a count and a partial byte share 64 bits. 2^56 flows are 450
	// years of the Kestrel load.
	maxWidth = 56
)

// pack returns the number that stands beside c's key, and appends the rest of c to
// tails. A minute's counts are close to each other, so it keeps the least of them,
// and just enough bits for each one's excess. A roll-up's row usually spans the
// whole file, and then has no tail.
func (c *count) pack(span Span, tails []byte) (head int64, _ []byte) {
	if span.Length != Minute {
		if c.first == span.Start && c.last == span.End()-1 {
			return c.flows << 1, tails
		}
		return c.flows<<1 | 1, packed.Append(tails, uint64(c.first-span.Start), uint64(span.End()-1-c.last))
	}
	least, most := slices.Min(c.windows[:]), slices.Max(c.windows[:])
	if most >= 1<<maxWidth {
		panic(fmt.Sprintf("BUG: a hop has %d flows in one window", most))
	}
	width := bits.Len64(uint64(most - least))
	var pending uint64
	held := 0
	for _, flows := range c.windows {
		pending |= uint64(flows-least) << held
		for held += width; held >= 8; held -= 8 {
			tails, pending = append(tails, byte(pending)), pending>>8
		}
	}
	if held > 0 {
		tails = append(tails, byte(pending))
	}
	return least<<widthBits | int64(width), tails
}

// skipTail passes over what pack appended for head.
func skipTail(span Span, head int64, tails *packed.Reader) {
	if span.Length == Minute {
		tails.Bytes(tailBytes(head))
	} else if head&1 == 1 {
		tails.Uint()
		tails.Uint()
	}
}

func widthOf(head int64) int { return int(head & (1<<widthBits - 1)) }

func tailBytes(head int64) int { return (widthOf(head)*int(Minute) + 7) / 8 }

// unpack undoes pack, and sums the windows [from, to). A roll-up is summed whole.
func unpack(span Span, head int64, tails *packed.Reader, from, to hop.Window) (flows int64, first, last hop.Window) {
	if span.Length != Minute {
		first, last = span.Start, span.End()-1
		if head&1 == 1 {
			first += hop.Window(tails.Uint())
			last -= hop.Window(tails.Uint())
		}
		return head >> 1, first, last
	}
	width, tail := widthOf(head), tails.Bytes(tailBytes(head))
	if tails.Failed {
		return 0, 0, 0
	}
	var pending uint64
	held := 0
	for w := span.Start; w < min(to, span.End()); w++ {
		for ; held < width; held += 8 {
			pending, tail = pending|uint64(tail[0])<<held, tail[1:]
		}
		n := head>>widthBits + int64(pending&(1<<width-1))
		pending, held = pending>>width, held-width
		if w >= from && n > 0 {
			if flows == 0 {
				first = w
			}
			flows, last = flows+n, w
		}
	}
	return flows, first, last
}
