package lease

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Conflict says that two sources both claimed some address throughout [From, To).
type Conflict struct {
	// Sources are in order.
	Sources [2]string
	// Network and Prefix give one such address.
	Network  string
	Prefix   netip.Prefix
	From, To hop.Time
	// Exported says whether other regions copy those addresses.
	Exported bool
}

// ExportOnly says which addresses other regions copy. It is for the writer, and holds for the conflicts that are found from then on.
func (t *Table) ExportOnly(ranges []netip.Prefix) { t.exported = ranges }

func (t *Table) isExported(a address.Address) bool {
	return slices.ContainsFunc(t.exported, func(p netip.Prefix) bool { return address.FromPrefix(address.Shared, p).Covers(a) })
}

// senders sums up who sent some acquires, so that most need no search for conflicts.
type senders struct {
	// source sent one, mixed says that another source did too, and promises that one is
	// until released, or a claim.
	source                    sourceID
	acquired, mixed, promises bool
}

func (s *senders) note(f *fact) {
	if !f.is(isRelease) {
		s.mixed = s.mixed || s.acquired && f.source != s.source
		s.source, s.acquired, s.promises = f.source, true, s.promises || f.is(promised|isClaim)
	}
}

func (s *senders) mayConflict() bool { return s.mixed && s.promises }

// A conflictSpan is a time in which rival sources claim one address.
type conflictSpan struct {
	rivals      [2]sourceID
	from, until hop.Time
}

func (d *dictionary) rivalNames(rivals [2]sourceID) [2]string {
	if rivals[0] == rivals[1] {
		return [2]string{}
	}
	a, b := d.sources.name(rivals[0]), d.sources.name(rivals[1])
	return [2]string{min(a, b), max(a, b)}
}

// findConflicts works out an address's conflicts again from a time on, which is not
// before its horizon.
func (c *contents) findConflicts(a address.Address, from hop.Time) {
	if s := c.store.of(a); !s.mayConflict() || s.histories[a] != nil && !s.histories[a].mayConflict() {
		return
	}
	spans := slices.DeleteFunc(c.conflicts[a], func(s conflictSpan) bool { return s.from >= from })
	for i := range spans {
		spans[i].until = min(spans[i].until, from)
	}
	records := c.store.appendRecords(make([]record, 0, usualEvents), a, newest, from, hop.Forever)
	var own senders
	for i := range records {
		own.note(&records[i].fact)
	}
	ownerships := make([]ownership, 0, 2*usualEvents)
	if own.mayConflict() {
		slices.SortFunc(records, record.compare)
		ownerships = append(appendOwnerships(ownerships, records), ownership{at: hop.Forever})
	}
	for i, t := range ownerships {
		if t.rivals[0] != t.rivals[1] && ownerships[i+1].at > from {
			spans = append(spans, conflictSpan{t.rivals, max(t.at, from), ownerships[i+1].at})
		}
	}
	c.setConflicts(a, spans)
}

func (c *contents) setConflicts(a address.Address, spans []conflictSpan) {
	if len(spans) == 0 {
		delete(c.conflicts, a)
	} else {
		c.conflicts[a] = spans
	}
}

// Conflicts returns the conflicts within [from, to), merged for each pair of sources. It
// is for the writer, as that time becomes fixed: from is not before Horizon, and what lies
// before to can't be asked for again. For an address in doubt, both are its own fixed time
// instead. It costs nothing while there are none.
func (t *Table) Conflicts(from, to hop.Time) []Conflict {
	type kind struct {
		conflictSpan
		exported bool
	}
	type found struct {
		kind
		addr address.Address
	}
	// Lasting conflicts all fill the whole span, so they are merged here and need no sorting.
	lowest := map[kind]address.Address{}
	judged := t.judged
	t.judged = t.doubts
	for a, spans := range t.conflicts {
		from, to := judged.fixed(a, from), t.doubts.fixed(a, to)
		for _, s := range spans {
			s = conflictSpan{[2]sourceID{min(s.rivals[0], s.rivals[1]), max(s.rivals[0], s.rivals[1])}, max(s.from, from), min(s.until, to)}
			k := kind{s, t.isExported(a)}
			if other, ok := lowest[k]; s.from < s.until && (!ok || a.Compare(other) < 0) {
				lowest[k] = a
			}
		}
		if spans[0].until <= to {
			t.setConflicts(a, slices.DeleteFunc(spans, func(s conflictSpan) bool { return s.until <= to }))
		}
	}
	var all []found
	for s, a := range lowest {
		all = append(all, found{s, a})
	}
	slices.SortFunc(all, func(a, b found) int {
		return cmp.Or(slices.Compare(a.rivals[:], b.rivals[:]), cmp.Compare(bit(a.exported), bit(b.exported)), cmp.Compare(a.from, b.from), a.addr.Compare(b.addr))
	})
	var merged []Conflict
	for i, f := range all {
		if i > 0 && all[i-1].rivals == f.rivals && all[i-1].exported == f.exported && f.from <= merged[len(merged)-1].To {
			merged[len(merged)-1].To = max(merged[len(merged)-1].To, f.until)
			continue
		}
		merged = append(merged, Conflict{t.rivalNames(f.rivals), t.networks.name(f.addr.Network), f.addr.Prefix(), f.from, f.until, f.exported})
	}
	return merged
}

// Retire takes back, at a position later than all before it, the promises that a source
// has made so far. Each lasts until progress, or not at all if it is later, and as with
// any event nothing changes before fixedBefore. An acquire holds on while another source
// has promised its release. The source's claims, promised routes and its word on readiness end too.
func (t *Table) Retire(at Position, source string, progress, fixedBefore hop.Time) Outcome {
	id, a, out := t.sources.lookup(source), arrival{at: at, fixedBefore: fixedBefore}, Outcome{Oldest: hop.Forever}
	own, end := t.oneOf([]string{source}), func(c terms) []terms { return []terms{c.until(progress)} }
	buried := func(s *store) bool {
		return slices.ContainsFunc(s.tombstones, func(b tombstone) bool { return b.Source == id })
	}
	if t.BeforeScopes || t.FirstClaims || slices.ContainsFunc(t.store.list, buried) {
		out = t.rewrite(a, own, nil, end)
	} else {
		t.bury(tombstone{Source: id, At: at, Progress: progress, Fixed: fixedBefore}, &out)
		t.rewriteRoutes(a, own, nil, end, &out)
	}
	withdrawals := func(yield func(record) bool) {
		for records := range t.recordsAmong(t.sweepFor(false, id.is), func(e *event) bool { return e.source == id && e.is(promised) }) {
			for _, c := range appendTenures(make([]tenure, 0, usualEvents), records) {
				r, from := records[c.record], max(progress, fixedBefore, c.from)
				if c.promised && r.source == id && from < c.until {
					if r.flags, r.from, r.details = promised|withdrawn, from, nil; !yield(r) {
						return
					}
				}
			}
		}
	}
	t.addEach(withdrawals, func(r *record) {
		out.add(max(progress, r.verdict))
		t.addRecord(at, r)
	})
	t.withdrawRoutes(max(progress, fixedBefore), func(r *routeRecord) bool { return r.Source == id && r.Promised })
	t.mu.Lock()
	defer t.mu.Unlock()
	t.readiness.withdraw(id, progress, saysNothing, nil)
	return out
}

// NewestPromise returns the greatest time among a source's events of the kinds that Retire takes back, and perhaps its plain ones, or 0.
func (t *Table) NewestPromise(source string, plain bool) (latest hop.Time) {
	id := t.sources.lookup(source)
	for e := range t.events {
		if e.source == id && (e.is(promised) || plain && !e.is(isClaim)) {
			latest = max(latest, e.time)
		}
	}
	for _, r := range t.routes.records {
		if r.Source == id && (r.Promised || plain) {
			latest = max(latest, r.Event.Time)
		}
	}
	for _, s := range t.readiness.all {
		if s.Source == id {
			latest = max(latest, s.Time)
		}
	}
	return latest
}

// Unshift moves back each promise of a batch that only repeats, a shift later, one from within [first, last] that has not been taken back.
// It may do the same for plain acquires and routes.
func (t *Table) Unshift(b *Batch, first, last, shift hop.Time, plain bool) {
	var walk pass
	for i, e := range b.Events {
		shifted := e.UntilReleased || plain && (e.Kind == acquire || e.Kind == route)
		if e.Time -= shift; !shifted || e.Time < first || e.Time > last {
			continue
		}
		if t.promiseStands(&walk, b, &e) {
			b.Events[i] = e
		}
	}
}

func (t *Table) promiseStands(walk *pass, b *Batch, e *Event) bool {
	if e.Kind == route {
		_, stored := t.routes.verdicts[t.routeCopy(b, e)]
		_, takenBack := t.routes.withdrawn[t.routeCopy(b, e)]
		return stored && !takenBack
	}
	r := t.record(b, e)
	copies := walk.appendCopies(nil, &t.store, &r)
	if _, repeat := repeated(&r, copies); !repeat || slices.ContainsFunc(copies, func(c record) bool { return c.is(withdrawn) }) {
		return false
	}
	release := releaseOf(&r, r.time) // Retiring a stale source ends its later leases so.
	if len(walk.appendCopies(nil, &t.store, &release)) > 0 {
		return false
	}
	release = releaseOf(&r, t.releaseTime(copies, r.time))
	return t.BeforeTurns || release.time == r.time || len(walk.appendCopies(nil, &t.store, &release)) == 0
}

// recordsWhere yields, in one buffer, the sorted records of each address that has an event that matches.
// The caller may add records meanwhile, at the addresses that it has had.
func (t *Table) recordsWhere(match func(*event) bool) iter.Seq[[]record] {
	return t.recordsAmong(t.sweep, match)
}

func (t *Table) recordsAmong(stores iter.Seq[*store], match func(*event) bool) iter.Seq[[]record] {
	return func(yield func([]record) bool) {
		var records []record
		for s := range stores {
			seen := make([]bool, len(s.events))
			for i := range seen {
				e := &s.events[i]
				if seen[i] || !match(e) {
					continue
				}
				records = s.appendRecords(records[:0], e.addr, newest, 0, hop.Forever)
				for j := s.last(e.addr); j != 0; j = s.event(j).previous {
					seen[j-1] = true
				}
				slices.SortFunc(records, record.compare)
				if t.spend(len(records) * rewriteWork); !yield(records) {
					return
				}
			}
		}
	}
}

// addRecords stores records that the table has made itself.
func (t *Table) addRecords(at Position, records []record) {
	t.addEach(slices.Values(records), func(r *record) { t.addRecord(at, r) })
}

func (t *Table) addRecord(at Position, r *record) {
	r.from = t.unfixed(r.addr, r.from)
	t.store.add(r, at)
}

// addEach calls add for each of some records, with the lock held. They may be as many as the table has
// leases, so it keeps no list of them. Adding one must not alter the rest.
func (t *Table) addEach(records iter.Seq[record], add func(*record)) {
	var piece []record
	flush := func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		for i := range piece {
			add(&piece[i])
		}
		piece = piece[:0]
	}
	derived := t.Extent()
	finish := func() {
		flush()
		t.derive(derived)
		derived = t.Extent()
	}
	if l := t.running(); l != nil {
		l.beforePause = finish
		defer func() { l.beforePause = nil }()
	}
	for r := range records {
		t.spend(rewriteWork)
		if piece = append(piece, r); len(piece) == lockedEvents {
			flush()
		}
	}
	finish()
}
