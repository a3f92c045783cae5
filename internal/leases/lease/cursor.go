package lease

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Cursor is how much of a table a reader has seen. It means the same on every replica. The zero Cursor has seen nothing.
//
// Invariant: a reader that has taken the tenures of each page's addresses, from the page's time for each, differs from
// the table only on addresses with a record after Position, and only from the time from which that record counts.
type Cursor struct {
	// The reader has had the addresses of all records up to Position, and of all that the first Cuts cuts have archived.
	Position Position
	Cuts     uint64
	// Step is zero, or the step that has taken more than one page.
	Step Step `cbor:",omitzero"`
	// Read is the position of the replica that gave the last page. One that is behind it can give none.
	Read Position
	// Listing is 0, or the Read of the first page while the reader needs every address in full. The reader clears it.
	Listing Position `cbor:",omitempty"`
	// RouteEvents and RouteClaims count those of the route table, which only grows between two expiries. LastRoutes shows if one has come.
	RouteEvents, RouteClaims int
	LastRoutes               uint64
}

// A Step takes a cursor to a position and a cut. Its addresses come in order, and the reader has had those up to After.
type Step struct {
	Position Position
	Cuts     uint64
	After    *address.Address
	Slice    Slice `cbor:",omitzero"`
}

// A Reader says what a page is to have.
type Reader struct {
	// Position is the table's, and Complete the time before which no later record is to change a wanted address.
	Position Position
	Complete hop.Time
	// From is the first time that it needs.
	From   hop.Time
	Wanted func(address.Address) bool
	Most   Bound
	// SliceRecords is 0 if it takes no slices. None ends before Vouched, up to which it already goes by what it has.
	SliceRecords int
	Vouched      hop.Time
}

// A Page is the next addresses after a cursor.
type Page struct {
	// From has the time from which each one's tenures may have changed.
	From map[address.Address]hop.Time
	Next Cursor
	// Before is hop.Forever, or the time before which the later pages change nothing.
	Before hop.Time
	// Until is hop.Forever, or the end of the page's slice. EndsSlice says that another follows it.
	Until     hop.Time
	EndsSlice bool
	// amid is Next, but for Step.After, if the step or slice has more addresses.
	amid Cursor
}

// EndAt leaves the addresses after one for the next page.
func (p *Page) EndAt(last address.Address) {
	p.Next, p.Before, p.EndsSlice = p.amid, 0, false
	p.Next.Step.After = &last
}

// newPage returns one with the addresses that have been found in a step, given the time before which later steps change nothing.
func newPage(c Cursor, step Step, found *firstAddresses, before hop.Time) Page {
	found.trim()
	p := Page{From: found.from, Next: c, amid: c, Before: before, Until: cmp.Or(step.Slice.Until, hop.Forever)}
	switch p.amid.Step = step; {
	case found.last != nil:
		p.EndAt(*found.last)
	case p.Until != hop.Forever:
		p.Next.Step = Step{Position: step.Position, Cuts: step.Cuts, Slice: Slice{From: p.Until, Complete: step.Slice.Complete}}
		p.Before, p.EndsSlice = min(p.Until, step.Slice.Complete), true
	default:
		p.Next.Position, p.Next.Cuts, p.Next.Step = step.Position, step.Cuts, Step{}
	}
	return p
}

// ErrBehind says that a replica has yet to get as far as a cursor.
var ErrBehind = errors.New("this node is behind the last one that was read")

// taken says that none of the newest Cuts cuts has archived a record after Position, so that a reader
// who has got that far need not read them. It is derived, and knows of no cut from before a restart.
type taken struct {
	Cuts     uint64
	Position Position
}

// PageAfter returns the next of the wanted addresses whose tenures may have changed between a cursor and the reader's position,
// oldest first. Those of a resync, and those that have left memory meanwhile, may have changed from a time on.
//
// A page costs its own records, and one look at each of those that wait in memory for later pages.
func (t *Table) PageAfter(c Cursor, reader Reader) (Page, error) {
	t.mu.RLock()
	changed, segments, cuts, taken := t.store.since(c.Position), t.segments, t.cuts, t.taken
	begun := cuts + uint64(bit(t.cutting.Packed > 0))
	t.mu.RUnlock()
	if reader.Position < c.Read || cuts < max(c.Cuts, c.Step.Cuts) {
		return Page{}, ErrBehind
	}
	if c.Read == 0 {
		c.Listing = reader.Position
	}
	if c.Read = reader.Position; c.Step.Slice.From != 0 {
		return t.pageOfLaterSlice(c, reader)
	}
	var unread []*segment
	if begun-c.Cuts > taken.Cuts || taken.Position > c.Position {
		unread = slices.DeleteFunc(slices.Clone(segments), func(s *segment) bool { return s.Last <= c.Cuts || c.Listing != 0 && s.Horizon <= reader.From })
	}
	r := pageReader{Reader: reader, runs: changed.runs(c.Position, reader.Position), cursor: c, found: newFirstAddresses(c.Step.After, reader.Most)}
	step := c.Step
	if step.After == nil {
		until, err := t.endOfSlice(0, reader, unread)
		if err != nil {
			return Page{}, err
		}
		if step = (Step{Position: r.stepEnd(reader.Most.Addresses), Cuts: cuts}); until != hop.Forever {
			step.Position, step.Slice = reader.Position, Slice{Until: until, Complete: reader.Complete}
		}
	}
	before, until := min(r.addEvents(step.Position), r.addBuried(step.Position)), cmp.Or(step.Slice.Until, hop.Forever)
	err := t.addArchived(r.found, unread, interval{from: reader.From, to: until}, func(f *fact) bool { return reader.Wanted(f.addr) })
	if len(unread) > 0 && step.Cuts < begun { // A cut has come since the step began.
		before = 0
	} else if step.Position < reader.Position {
		before = min(before, hop.Forever-1)
	}
	page := newPage(c, step, r.found, before)
	maps.DeleteFunc(page.From, func(_ address.Address, from hop.Time) bool { return from >= until })
	return page, err
}

// A pageReader finds a page's addresses in memory.
type pageReader struct {
	Reader
	runs   []changeRun
	cursor Cursor
	found  *firstAddresses
}

// events yields those after the cursor, in the order of their positions.
func (r *pageReader) events(yield func(*event) bool) {
	for _, run := range r.runs {
		for i := range run.events {
			if !yield(&run.events[i]) {
				return
			}
		}
	}
}

// isNews passes over what a resync has had, since that takes an address in full with its first record.
func (r *pageReader) isNews(e *event) bool {
	return (e.at > r.cursor.Listing || e.previous == 0) && r.Wanted(e.addr)
}

func (r *pageReader) add(a address.Address, from hop.Time) {
	if r.cursor.Listing != 0 {
		from = r.From
	}
	r.found.add(a, from, 0)
}

// stepEnd returns the last position whose events hold at most limit of news, but no less than one entry's.
func (r *pageReader) stepEnd(limit int) Position {
	var first Position
	for e := range r.events {
		if r.isNews(e) {
			first = cmp.Or(first, e.at)
			if limit--; limit < 0 {
				return max(first, e.at-1)
			}
		}
	}
	return r.Position
}

// addEvents adds those up to a position, and returns the time before which the later ones change nothing.
func (r *pageReader) addEvents(end Position) hop.Time {
	before := hop.Forever
	for e := range r.events {
		switch {
		case e.at <= end && r.isNews(e):
			r.add(e.addr, e.from)
		case e.at <= end:
		case r.cursor.Listing != 0:
			return 0
		case e.from < before && r.Wanted(e.addr):
			before = e.from
		}
	}
	return before
}

// addBuried is addEvents for the revisions that tombstones stand for. It looks at all of a partition for each.
func (r *pageReader) addBuried(end Position) hop.Time {
	before := hop.Forever
	for _, run := range r.runs {
		b := run.tombstone
		if b == nil || b.At <= r.cursor.Listing {
			continue
		}
		if b.At > end {
			before = min(before, b.Fixed)
			continue
		}
		for i := range run.store.events {
			if e := &run.store.events[i]; b.covers(e) && r.Wanted(e.addr) {
				r.add(e.addr, b.Fixed)
			}
		}
	}
	return before
}
