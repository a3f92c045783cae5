package outage

import (
	"encoding/binary"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// pastWindows is how far before its cells a path's counts are kept, so that an outage can be dated from before it showed.
const pastWindows = 30

// A past has the counts of every window with calls after From, in about three bytes each. It is never changed.
type past struct {
	_ struct{} `cbor:",toarray"`
	// Packed has, for each up to Last, the windows since the one before, its calls and its bad calls.
	From, Last hop.Window
	Packed     []byte
}

// A pastEntry has the past of a path behind a relay.
type pastEntry struct {
	_     struct{} `cbor:",toarray"`
	Entry Entry
	Past  past
}

func unpackCell(data []byte, after hop.Window) (c cell, rest []byte) {
	var v [3]uint64
	for i := range v {
		value, n := binary.Uvarint(data)
		v[i], data = value, data[n:]
	}
	return cell{At: after + hop.Window(v[0]), Count: Count{int64(v[1]), int64(v[2])}}, data
}

// after returns a past without the windows up to one.
func (p past) after(w hop.Window) past {
	for len(p.Packed) > 0 {
		c, rest := unpackCell(p.Packed, p.From)
		if c.At > w {
			break
		}
		p.From, p.Packed = c.At, rest
	}
	return p
}

// plus returns a past with a later window. It ignores one that it has.
func (p past) plus(at hop.Window, c Count, lists *arena) past {
	if last := max(p.Last, p.From); at > last {
		var scratch [3 * binary.MaxVarintLen64]byte
		more := binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(scratch[:0], uint64(at-last)), uint64(c.Calls)), uint64(c.Bad))
		p.Last, p.Packed = at, append(append(lists.bytes.take(len(p.Packed)+len(more)), p.Packed...), more...)
	}
	return p
}

func (p past) cells() (cells []cell) {
	for c, rest := (cell{At: p.From}), p.Packed; len(rest) > 0; {
		c, rest = unpackCell(rest, c.At)
		cells = append(cells, c)
	}
	return cells
}

// calls sums those of the windows [since, until).
func (p past) calls(since, until hop.Window) (n int64) {
	for c, rest := (cell{At: p.From}), p.Packed; len(rest) > 0 && since < until && c.At < until; {
		if c, rest = unpackCell(rest, c.At); since <= c.At && c.At < until {
			n += c.Calls
		}
	}
	return n
}

// remember adds a cell that is being dropped to a path's past, and forgets the windows up to one.
func (p *path) remember(c *cell, forget hop.Window, lists *arena) {
	if p.Past = p.Past.after(forget).plus(c.At, c.seen().plus(Count{Calls: c.Elsewhere}), lists); c.Relay != nil {
		p.PastBehind = withEntries(p.PastBehind, c, forget, lists)
	}
}

// withEntries returns some pasts with the calls behind a later cell, and forgets the windows up to one.
func withEntries(old []pastEntry, c *cell, forget hop.Window, lists *arena) []pastEntry {
	all := lists.pasts.take(len(old) + len(c.Relay.Behind)/2 + 1)
	keepBefore := func(e *Entry) {
		for ; len(old) > 0 && (e == nil || old[0].Entry.Compare(e.Path) < 0); old = old[1:] {
			if old[0].Past.Last > forget {
				all = append(all, old[0])
			}
		}
	}
	for _, e := range c.Relay.Behind {
		var own past
		if keepBefore(&e); len(old) > 0 && old[0].Entry.Path == e.Path {
			own, old = old[0].Past, old[1:]
		}
		all = append(all, pastEntry{Entry: e, Past: own.after(forget).plus(c.At, Count{Calls: e.Calls}, lists)})
	}
	keepBefore(nil)
	return all
}

// noteUntried keeps the calls behind a window in which a relay made no attempt. They are no evidence, and are only counted.
func (p *path) noteUntried(c *cell, lists *arena) {
	kept := hop.Window(hour)
	if p.Outage != 0 {
		kept = day
	}
	p.Untried = withEntries(p.Untried, c, max(min(p.Past.From, p.Cleared), c.At-kept), lists)
}

// untried sums those of one path behind it from since up to until, which may be 0. A window that has since got a cell is counted there.
func (p *path) untried(behind Path, since, until hop.Window) (calls int64) {
	i, found := slices.BinarySearchFunc(p.Untried, behind, func(e pastEntry, q Path) int { return e.Entry.Compare(q) })
	if !found {
		return 0
	}
	cells := p.Cells
	for _, c := range from(p.Untried[i].Past.cells(), since) {
		if cells = from(cells, c.At); (until == 0 || c.At < until) && (len(cells) == 0 || cells[0].At != c.At) {
			calls += c.Calls
		}
	}
	return calls
}

// recalled returns a path's cells with those of its past. Totals has the detector's, from the first window wanted.
func (p *path) recalled(totals []cell) []cell {
	cells := from(p.Past.cells(), totals[0].At)
	if len(p.Cells) > 0 {
		cells = cells[:len(cells)-len(from(cells, p.Cells[0].At))]
	}
	for i := range cells {
		if totals = from(totals, cells[i].At); len(totals) > 0 {
			cells[i].Before = totals[0].Before
		}
		if len(p.PastBehind) > 0 {
			cells[i].Relay = new(relayed)
		}
	}
	for _, e := range p.PastBehind {
		rest := cells
		for _, c := range e.Past.cells() {
			if rest = from(rest, c.At); len(rest) > 0 && rest[0].At == c.At {
				e.Entry.Calls = c.Calls
				rest[0].Relay.Behind = append(rest[0].Relay.Behind, e.Entry)
			}
		}
	}
	return append(cells, p.Cells...)
}

// totals returns the detector's calls in each window from one on, up to that being judged.
func (j *judging) totals(since hop.Window) []cell {
	cells, rest := from(j.Past.cells(), since), j.Total
	for i := range slices.Backward(cells) {
		rest = rest.minus(cells[i].Count)
		cells[i].Before = rest
	}
	return cells
}
