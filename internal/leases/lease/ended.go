package lease

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// OldestEnded returns from when the table has the history of leases that ended in (from, to), or
// to if it has none. Of an archived lease it knows only that it began before to and has ended, so
// it errs towards finding one. It may read two files of the archive.
func (t *Table) OldestEnded(from, to hop.Time) (hop.Time, error) {
	for {
		t.mu.RLock()
		all, segments := t.store.freeze(), t.segments
		t.mu.RUnlock()
		archived, err := t.oldestArchived(segments, from, to)
		if err == nil || t.isCurrent(segments) {
			for i := range all {
				archived = min(archived, oldestEnded(&all[i], from, to))
			}
			return max(from, archived), err
		}
	}
}

func oldestEnded(held *store, from, to hop.Time) hop.Time {
	type interval struct{ first, last hop.Time }
	oldest, seen := to, map[address.Address]interval{}
	for i := range held.events {
		e := &held.events[i]
		if e.from >= to {
			continue
		}
		s, followed := seen[e.addr]
		if !followed {
			s = interval{e.from, e.from}
		}
		s = interval{min(s.first, e.from), max(s.last, e.from)}
		r := held.record(ref(i + 1))
		if b := held.tombstoneOver(e, newest); b != nil {
			if ended, _, _ := b.end(r, new(Outcome)); ended.from < to {
				s.last = max(s.last, ended.from)
			}
		}
		if r.end() < to {
			s.last = max(s.last, r.end())
		}
		if seen[e.addr] = s; s.last > max(from, s.first) {
			oldest = min(oldest, s.first)
		}
	}
	return oldest
}

// oldestArchived looks where the first leases to end after from are: in the first segment that
// reaches past it, or in the next if a flow log still needed them.
func (t *Table) oldestArchived(segments []*segment, from, to hop.Time) (hop.Time, error) {
	first := slices.IndexFunc(segments, func(s *segment) bool { return s.Horizon > from })
	if first < 0 {
		return to, nil
	}
	oldest := to
	for _, s := range segments[first:min(first+2, len(segments))] {
		for r, err := range t.records(s, nil) {
			if err != nil {
				return to, err
			}
			if oldest = min(oldest, r.from); oldest <= from {
				return from, nil
			}
		}
	}
	return oldest, nil
}
