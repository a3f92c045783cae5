package hop

import (
	"math/bits"

	"github.com/leasemap/leasemap/internal/base/packed"
)

// A Count is a number of flows, and how many of those had each attribute. As a change to
// another Count it is signed, and any of its measures may be zero.
//
// To add an attribute, give it a field here and in Total, and a case in their methods.
// Every format and every sum goes through those.
type Count struct {
	Flows  int64
	Failed int64
}

// Measures is the number of fields in a Count. Stored lists say how many they have, so a
// measure that is added at the end reads as zero in older data.
const Measures = 2

// Measure returns the m'th field.
func (c *Count) Measure(m int) *int64 {
	if m == 0 {
		return &c.Flows
	}
	return &c.Failed
}

// CountColumns are the columns of a table that hold counts.
type CountColumns [Measures]packed.Column

// Put sets the count of a row.
func (t *CountColumns) Put(row int, c Count) {
	t[0][row], t[1][row] = packed.Zigzag(c.Flows), packed.Zigzag(c.Failed)
}

// At returns the count of a row.
func (t *CountColumns) At(row int) Count {
	return Count{packed.Unzigzag(t[0][row]), packed.Unzigzag(t[1][row])}
}

// Plus returns the sum of c and d.
func (c Count) Plus(d Count) Count { return Count{c.Flows + d.Flows, c.Failed + d.Failed} }

// Minus returns c less d.
func (c Count) Minus(d Count) Count { return Count{c.Flows - d.Flows, c.Failed - d.Failed} }

// Valid reports whether some set of flows could have this count. A change need not be valid.
func (c Count) Valid() bool { return c.Flows >= 0 && uint64(c.Failed) <= uint64(c.Flows) }

// A Total is a Count over several windows, with the first and the last window in which
// each measure was above zero. Both are zero for a measure that never was.
type Total struct {
	Count
	First, Last             Window
	FirstFailed, LastFailed Window
	// Windows has those in which each measure was above zero.
	Windows [Measures]WindowSet
}

// A WindowSet has a bit for each window, and uses it again WindowSetSpan windows later. So it
// means something only for a range that is no longer, as the default of five minutes is.
type WindowSet uint32

// WindowSetSpan is the number of bits in a WindowSet.
const WindowSetSpan = 32

// WindowsFrom returns the set of window first+i for each bit i.
func WindowsFrom(first Window, run uint32) WindowSet {
	return WindowSet(bits.RotateLeft32(run, int(first)))
}

// From undoes WindowsFrom.
func (s WindowSet) From(first Window) uint32 { return bits.RotateLeft32(uint32(s), -int(first)) }

// Seen returns the first and the last window of the m'th measure.
func (t *Total) Seen(m int) (first, last *Window) {
	if m == 0 {
		return &t.First, &t.Last
	}
	return &t.FirstFailed, &t.LastFailed
}

// In returns c, which must be valid, as the total of window w alone.
func (c Count) In(w Window) (t Total) {
	if c.Flows > 0 {
		t.AddWindow(c, w)
	}
	return t
}

// above has every bit set if n is above zero, and otherwise none. Whether a hop has failed
// flows is a matter of chance, so a branch on it would often be mispredicted.
func above(n int64) Window { return Window(-n >> 63) }

// Add adds more to t. Either may be zero.
func (t *Total) Add(more *Total) {
	t.First, t.Last = earlier(t.First, t.Flows, more.First, more.Flows), max(t.Last, more.Last)
	t.FirstFailed, t.LastFailed = earlier(t.FirstFailed, t.Failed, more.FirstFailed, more.Failed), max(t.LastFailed, more.LastFailed)
	t.Count = t.Plus(more.Count)
	t.Windows[0] |= more.Windows[0]
	t.Windows[1] |= more.Windows[1]
}

// AddWindow adds the count of window w, which must have flows.
func (t *Total) AddWindow(c Count, w Window) {
	failing := w & above(c.Failed)
	t.First, t.Last = earlier(t.First, t.Flows, w, 1), max(t.Last, w)
	t.FirstFailed, t.LastFailed = earlier(t.FirstFailed, t.Failed, failing, c.Failed), max(t.LastFailed, failing)
	t.Count = t.Plus(c)
	bit := WindowsFrom(w, 1)
	t.Windows[0] |= bit
	t.Windows[1] |= bit & WindowSet(above(c.Failed))
}

// earlier returns the earlier of the first windows of two measures, m and n. That of a
// measure of zero is zero, and does not count.
func earlier(a Window, m int64, b Window, n int64) Window {
	return min(a|b&^above(m), b|a&^above(n))
}
