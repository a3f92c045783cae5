package lease

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Slice is the time [From, Until) of a step that has too many archived records for its reader to hold at once. Its addresses
// come as the records before Until leave them, so the reader can settle and archive one slice before it has the next.
// From is 0 in the first. Until is hop.Forever in the last, and 0 before a slice has begun. Release 0.6.0 would drop it from a cursor.
//
// Invariant: the first slice has the addresses that have changed before its end, and each later one has every address with a record
// in its time, even one that the reader has had. So whatever a slice takes back, a later one gives again, on any replica.
type Slice struct {
	From, Until hop.Time
	// Complete is the Reader's as the step began.
	Complete hop.Time
}

// endOfSlice returns that of one which begins at a time, or hop.Forever if the rest of some segments needs no other.
func (t *Table) endOfSlice(from hop.Time, reader Reader, segments []*segment) (hop.Time, error) {
	if reader.SliceRecords == 0 {
		return hop.Forever, nil
	}
	return t.endAmongArchived(newFirstTimes(max(from, reader.From, reader.Vouched), reader.SliceRecords), segments, nil, reader.Wanted)
}

func (t *Table) pageOfLaterSlice(c Cursor, reader Reader) (page Page, err error) {
	step, found := c.Step, newFirstAddresses(c.Step.After, reader.Most)
	all, segments := t.recordsFrom(step.Slice.From)
	if step.After == nil {
		if step.Slice.Until, err = t.endOfSlice(step.Slice.From, reader, segments); err != nil {
			return Page{}, err
		}
	}
	during := interval{from: step.Slice.From, to: step.Slice.Until}
	isWithin := func(f *fact) bool { return during.from <= f.from && f.from < during.to && reader.Wanted(f.addr) }
	for s, i := range all.refs {
		e := s.event(i)
		isBuried := slices.ContainsFunc(s.tombstones, func(b tombstone) bool { return b.covers(e) })
		if isWithin(&e.fact) || isBuried && reader.Wanted(e.addr) {
			found.add(e.addr, during.from, 1)
		}
	}
	err = t.addArchived(found, segments, during, isWithin)
	return newPage(c, step, found, step.Slice.Complete), err
}
