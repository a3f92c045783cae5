package history

import (
	"fmt"
	"math"
	"math/bits"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
)

// blockRows is how many rows share a checksum and an index entry. At about 7 bytes
// a row, a lookup reads and decodes under 1 KiB, and the index is 1% of the file.
const blockRows = packed.ChunkRows

// A file's rows are keyed by two numbers, a target and a caller, in either order.
const (
	minorBits = 24
	maxNumber = 1<<minorBits - 1
)

func rowKey(major, minor uint32) hop.Key { return hop.Key(major)<<minorBits | hop.Key(minor) }

func splitKey(k hop.Key) (major, minor uint32) {
	return uint32(k >> minorBits), uint32(k & maxNumber)
}

// An entry is a row of a block, with a cell for each measure.
type entry struct {
	key   hop.Key
	cells [hop.Measures]cell
}

// A cell is three numbers. In a roll-up they are the measure's sum, the windows before its
// first, and those after its last. A minute's six counts are close to each other, so there
// they are the least count, the width in bits of each one's excess over that, and the place
// of those bits in the block. The place is not stored.
type cell [3]uint64

const (
	sumAt, beforeAt, afterAt  = 0, 1, 2
	leastAt, widthAt, placeAt = 0, 1, 2
)

// stored returns how many numbers of each cell are in the span's file.
func (s Span) stored() int {
	if s.Length == Minute {
		return placeAt
	}
	return len(cell{})
}

// setMinute fills e's cells from a row of the windows, and appends its excesses. A window that
// ends before that row has no flows there.
func (e *entry) setMinute(windows *[Minute][]hop.Count, row int, excess *packed.BitWriter) {
	var counts [Minute]hop.Count
	for w := range windows {
		if row < len(windows[w]) {
			counts[w] = windows[w][row]
		}
	}
	for m := range e.cells {
		var values [Minute]uint64
		least, most := uint64(math.MaxUint64), uint64(0)
		for w := range counts {
			values[w] = uint64(*counts[w].Measure(m))
			least, most = min(least, values[w]), max(most, values[w])
		}
		if most >= 1<<packed.MaxWidth { // That is 450 years of the Kestrel load.
			panic(fmt.Sprintf("BUG: a hop has %d flows in one window", most))
		}
		width := uint(bits.Len64(most - least))
		e.cells[m] = cell{leastAt: least, widthAt: uint64(width), placeAt: uint64(excess.Len())}
		if width > 0 {
			for w := range values {
				values[w] -= least
			}
			excess.Write(width, values[:]...)
		}
	}
}

// setRollUp fills e's cells, which must be zero.
func (e *entry) setRollUp(t *hop.Total, span Span) {
	for m := range e.cells {
		if sum := *t.Measure(m); sum > 0 {
			first, last := t.Seen(m)
			e.cells[m] = cell{sumAt: uint64(sum), beforeAt: uint64(*first - span.Start), afterAt: uint64(span.End() - 1 - *last)}
		}
	}
}

// sum sets t, which must be zero, to the total of the windows [from, to) of a minute, or of
// a whole roll-up, which is too long for t.Windows.
func (e *entry) sum(t *hop.Total, span Span, excess []byte, from, to hop.Window) {
	for m := range e.cells {
		c := &e.cells[m]
		first, last := t.Seen(m)
		if span.Length != Minute {
			if c[sumAt] > 0 {
				*t.Measure(m), *first, *last = int64(c[sumAt]), span.Start+hop.Window(c[beforeAt]), span.End()-1-hop.Window(c[afterAt])
			}
			continue
		}
		var counts [Minute]uint64
		packed.ReadBits(counts[:], excess, uint(c[placeAt]), uint(c[widthAt]))
		var sum, seen uint64 // Seen has a bit for each window with a count.
		for w := max(from-span.Start, 0); w < min(to-span.Start, Minute); w++ {
			n := c[leastAt] + counts[w]
			sum, seen = sum+n, seen|-n>>63<<uint(w&7)
		}
		if seen != 0 {
			*t.Measure(m), *first, *last = int64(sum), span.Start+hop.Window(bits.TrailingZeros64(seen)), span.Start+hop.Window(bits.Len64(seen)-1)
			t.Windows[m] = hop.WindowsFrom(span.Start, uint32(seen))
		}
	}
}

// minute sets counts to those of each window of a minute's row.
func (e *entry) minute(counts *[Minute]hop.Count, excess []byte) {
	for m := range e.cells {
		var over [Minute]uint64
		c := &e.cells[m]
		packed.ReadBits(over[:], excess, uint(c[placeAt]), uint(c[widthAt]))
		for w := range counts {
			*counts[w].Measure(m) = int64(c[leastAt] + over[w])
		}
	}
}

// Entries are a table. Its first column is the rise of the key's major number, and its second
// the minor number, or that one's rise if the first is zero. The cells' numbers follow.
const keyColumns = 2

func appendEntries(dst []byte, entries []entry, span Span) []byte {
	var lastMajor, lastMinor uint32
	stored := span.stored()
	return packed.AppendTable(dst, entries, keyColumns+hop.Measures*stored, func(entries []entry, columns []packed.Column) {
		for i := range entries {
			major, minor := splitKey(entries[i].key)
			if major != lastMajor {
				lastMinor = 0
			}
			columns[0][i], columns[1][i] = uint64(major-lastMajor), uint64(minor-lastMinor)
			lastMajor, lastMinor = major, minor
			for m := range hop.Measures {
				for n, v := range entries[i].cells[m][:stored] {
					columns[keyColumns+m*stored+n][i] = v
				}
			}
		}
	})
}

// readEntries reads what appendEntries wrote, and leaves r at the excesses.
func readEntries(r *packed.Reader, dst []entry, span Span) []entry {
	var last hop.Key
	stored := span.stored()
	dst = packed.ReadTable(r, dst, keyColumns+hop.Measures*stored, func(entries []entry, columns []packed.Column) {
		key := last
		for i := range entries {
			rise := hop.Key(columns[0][i])
			key = key&^(maxNumber*min(rise, 1)) + rise<<minorBits + hop.Key(columns[1][i])
			entries[i].key = key
		}
		last = key
		for m := range hop.Measures {
			for n := range stored {
				for i, v := range columns[keyColumns+m*stored+n][:len(entries)] {
					entries[i].cells[m][n] = v
				}
			}
		}
	})
	if span.Length == Minute {
		placeExcesses(r, dst, 1)
	}
	return dst
}

// placeExcesses works out where each cell's excesses are in the rest of r. Each row's are
// padded to a multiple of align bits, a power of two.
func placeExcesses(r *packed.Reader, entries []entry, align uint64) {
	var place, widest uint64
	for i := range entries {
		for m := range hop.Measures {
			c := &entries[i].cells[m]
			c[placeAt], widest = place, max(widest, c[widthAt])
			place += c[widthAt] * uint64(Minute)
		}
		place = (place + align - 1) &^ (align - 1)
	}
	if widest > packed.MaxWidth || (place+7)/8 != uint64(len(r.Rest)) {
		r.Fail()
	}
}

// readOldEntries is readEntries for a block of version 1, which has flows only. It starts with
// a list of heads. A minute's head is least<<6|width. A roll-up's is sum<<1|short, and if the
// row is short of the file's span, the rest of its cell is in r.
func readOldEntries(r *packed.Reader, dst []entry, heads []hop.Row, span Span) []entry {
	for _, row := range heads {
		e, head := entry{key: row.Key}, uint64(row.Flows)
		switch {
		case span.Length == Minute:
			e.cells[0] = cell{leastAt: head >> 6, widthAt: head & 63}
		case head&1 == 1:
			e.cells[0] = cell{head >> 1, r.Uint(), r.Uint()}
		default:
			e.cells[0] = cell{sumAt: head >> 1}
		}
		dst = append(dst, e)
	}
	if span.Length == Minute {
		placeExcesses(r, dst, 8)
	}
	return dst
}
