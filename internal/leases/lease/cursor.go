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
}

// A Page is the next addresses after a cursor.
type Page struct {
	// From has the time from which each one's tenures may have changed.
	From map[address.Address]hop.Time
	Next Cursor
	// Before is hop.Forever, or the time before which the later pages change nothing.
	Before hop.Time
}

// ErrBehind says that a replica has yet to get as far as a cursor.
var ErrBehind = errors.New("this node is behind the last one that was read")

// taken says that none of the newest Cuts cuts has archived a record after Position, so that a reader
// who has got that far need not read them. It is derived, and knows of no cut from before a restart.
type taken struct {
	Cuts     uint64
	Position Position
}

// PageAfter returns up to limit of the wanted addresses whose tenures may have changed between a cursor and a position,
// oldest first. Those of a resync, and those that have left memory meanwhile, may have changed from a time on.
//
// A page costs its own records, and one look at each of those that wait in memory for later pages.
func (t *Table) PageAfter(c Cursor, v Position, from hop.Time, limit int, wanted func(address.Address) bool) (Page, error) {
	t.mu.RLock()
	changed, segments, cuts, taken := t.store.since(c.Position), t.segments, t.cuts, t.taken
	begun := cuts + uint64(bit(t.cutting.Packed > 0))
	t.mu.RUnlock()
	if v < c.Read || cuts < max(c.Cuts, c.Step.Cuts) {
		return Page{}, ErrBehind
	}
	if c.Read == 0 {
		c.Listing = v
	}
	r := pageReader{runs: changed.runs(c.Position, v), cursor: c, position: v, from: from, wanted: wanted, found: newFirstAddresses(c.Step.After, limit)}
	step, found := c.Step, r.found
	if step.After == nil {
		step = Step{Position: r.stepEnd(limit), Cuts: cuts}
	}
	page := Page{Next: c, Before: min(r.addEvents(step.Position), r.addBuried(step.Position))}
	if begun-c.Cuts > taken.Cuts || taken.Position > c.Position {
		unread := slices.DeleteFunc(slices.Clone(segments), func(s *segment) bool { return s.Last <= c.Cuts || c.Listing != 0 && s.Horizon <= from })
		if err := t.addArchived(found, unread, from, wanted); err != nil {
			return Page{}, err
		}
		if len(unread) > 0 && step.Cuts < begun { // A cut has come since the step began.
			page.Before = 0
		}
	}
	found.trim()
	if page.From, page.Next.Read, step.After = found.from, v, found.last; step.After != nil {
		page.Next.Step, page.Before = step, 0
	} else if page.Next.Position, page.Next.Cuts, page.Next.Step = step.Position, step.Cuts, (Step{}); step.Position < v {
		page.Before = min(page.Before, hop.Forever-1)
	}
	return page, nil
}

// A pageReader finds a page's addresses in memory.
type pageReader struct {
	runs     []changeRun
	cursor   Cursor
	position Position
	from     hop.Time
	wanted   func(address.Address) bool
	found    *firstAddresses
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
	return (e.at > r.cursor.Listing || e.previous == 0) && r.wanted(e.addr)
}

func (r *pageReader) add(a address.Address, from hop.Time) {
	if r.cursor.Listing != 0 {
		from = r.from
	}
	r.found.add(a, from)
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
	return r.position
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
		case e.from < before && r.wanted(e.addr):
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
			if e := &run.store.events[i]; b.covers(e) && r.wanted(e.addr) {
				r.add(e.addr, b.Fixed)
			}
		}
	}
	return before
}

// AddressesAfter returns, in order, the first IPs and ranges that matter from a time on. A nil after asks for the very first.
func (t *Table) AddressesAfter(after *address.Address, from hop.Time, limit int) (list []address.Address, more bool, err error) {
	t.mu.RLock()
	all, segments := t.store.freeze(), t.segments
	t.mu.RUnlock()
	found := newFirstAddresses(after, limit)
	for e := range all.events {
		found.add(e.addr, from)
	}
	segments = slices.DeleteFunc(slices.Clone(segments), func(s *segment) bool { return s.Horizon <= from })
	err = t.addArchived(found, segments, from, func(address.Address) bool { return true })
	found.trim()
	return slices.SortedFunc(maps.Keys(found.from), address.Address.Compare), found.last != nil, err
}

// addArchived reads only the blocks whose addresses can be among the first.
func (t *Table) addArchived(found *firstAddresses, segments []*segment, from hop.Time, wanted func(address.Address) bool) error {
	for _, s := range segments {
		for r, err := range t.recordsIn(s, func(b *block) bool { return found.after == nil || b.last.Compare(*found.after) > 0 }) {
			if err != nil {
				return err
			}
			if found.isPast(r.addr) {
				break
			}
			if wanted(r.addr) {
				found.add(r.addr, from)
			}
		}
	}
	return nil
}

// firstAddresses keeps the least limit of the addresses after one, with the earliest time of each.
type firstAddresses struct {
	from  map[address.Address]hop.Time
	limit int
	// after may be nil, and last is until some have been left out.
	after, last *address.Address
}

func newFirstAddresses(after *address.Address, limit int) *firstAddresses {
	return &firstAddresses{from: map[address.Address]hop.Time{}, limit: limit, after: after}
}

func (f *firstAddresses) isPast(a address.Address) bool {
	return f.last != nil && a.Compare(*f.last) > 0
}

func (f *firstAddresses) add(a address.Address, from hop.Time) {
	if f.after != nil && a.Compare(*f.after) <= 0 || f.isPast(a) {
		return
	}
	if was, has := f.from[a]; !has || from < was {
		f.from[a] = from
	}
	if len(f.from) > 2*f.limit {
		f.trim()
	}
}

func (f *firstAddresses) trim() {
	if len(f.from) > f.limit {
		f.last = new(slices.SortedFunc(maps.Keys(f.from), address.Address.Compare)[f.limit-1])
		maps.DeleteFunc(f.from, func(a address.Address, _ hop.Time) bool { return f.isPast(a) })
	}
}
