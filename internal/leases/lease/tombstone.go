package lease

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A tombstone ends all the claims in a partition that a source had sent by a position, as a range tombstone deletes keys.
// It stands for one more revision of each, which reads make as they need it, and which only the archive stores.
//
// Invariant: that revision is archived with the one that it follows, and a tombstone goes with the last record that it covers.
type tombstone struct {
	_      struct{} `cbor:",toarray"`
	Source sourceID
	At     Position
	// The claims end at Progress, and nothing changes before Fixed.
	Progress, Fixed hop.Time
}

func (b *tombstone) covers(e *event) bool {
	return e.source == b.Source && e.at <= b.At && e.is(isClaim)
}

// end returns the revision that follows a claim's last covered one, unless it would say nothing new.
// It has that one's ref, and is marked as imposed.
func (b *tombstone) end(last record, out *Outcome) (ended record, v revision, news bool) {
	before := last.terms()
	v.terms = before.until(b.Progress).withStartOf(before)
	if (&revision{terms: before}).repeats(v.terms) {
		return last, revision{terms: before, from: last.from}, false
	}
	a := arrival{fixedBefore: b.Fixed}
	a.judge(&v.terms, &before, true, out)
	v.from, ended = a.start(&v.terms, &before, true), last.withTerms(v.terms)
	ended.flags, ended.time, ended.from, ended.verdict = last.flags&^recalled|imposed, v.from, v.from, v.from
	return ended, v, true
}

// tombstoneOver returns the one that covers an event at a position, or nil.
func (s *store) tombstoneOver(e *event, v Position) *tombstone {
	for i := range s.tombstones {
		if b := &s.tombstones[i]; b.At <= v && b.covers(e) {
			return b
		}
	}
	return nil
}

// appendEnds adds the tombstones' revisions at a position to all of one address's records, which are those from index first on.
func (s *store) appendEnds(dst []record, first int, v Position) []record {
	covered := make([]record, 0, usualEvents)
	for _, r := range dst[first:] {
		if s.tombstoneOver(s.event(r.ref), v) != nil {
			covered = append(covered, r)
		}
	}
	slices.SortFunc(covered, record.compare)
	for i, r := range covered {
		if i+1 < len(covered) && sameEvent(&r, &covered[i+1]) {
			continue
		}
		if ended, _, news := s.tombstoneOver(s.event(r.ref), v).end(r, new(Outcome)); news {
			dst = append(dst, ended)
		}
	}
	return dst
}

// endEvents yields, in one buffer, an event for each revision that a tombstone may stand for. It needs no lock.
func (s *store) endEvents(b tombstone, yield func([]event) bool) bool {
	var events []event
	for i := range s.events {
		if !b.covers(&s.events[i]) {
			continue
		}
		if ended, _, news := b.end(s.record(ref(i+1)), new(Outcome)); news {
			events = append(events, event{fact: ended.fact, at: b.At})
		}
		if len(events) == lockedEvents {
			if !yield(events) {
				return false
			}
			events = events[:0]
		}
	}
	return len(events) == 0 || yield(events)
}

// bury ends a source's claims on addresses with a tombstone. It reads them, for the outcome and for what is derived from them.
// It stores a revision only where another source's doubt gives an address a fixed time of its own.
func (t *Table) bury(b tombstone, out *Outcome) {
	if t.doubts != nil {
		t.reviseEach(func(yield func(record) bool) {
			for r := range t.newestRevisions(b.Source.is, nil) {
				if t.unfixed(r.addr, b.Fixed) != b.Fixed && !yield(r.withTerms(r.terms().until(b.Progress).withStartOf(r.terms()))) {
					return
				}
			}
		}, arrival{at: b.At, fixedBefore: b.Fixed}, out)
	}
	for s := range t.sweepFor(true, b.Source.is) {
		b.At = max(b.At, t.store.resumedAt)
		t.buryIn(s, b, out)
	}
}

func (t *Table) buryIn(s *store, b tombstone, out *Outcome) {
	needed := false
	var contested []ref // The newest events of the addresses that may have conflicts.
	for r := range t.revisionsAmong(slices.Values([]*store{s}), b.Source.is, nil) {
		if ended, v, news := b.end(r, out); news {
			if r.party.Middlebox() {
				t.mu.Lock()
				t.noteClaimedRole(&r, &ended, &v)
				t.mu.Unlock()
			}
			if needed = true; s.mayConflict() {
				contested = append(contested, s.last(r.addr))
			}
		}
	}
	if !needed {
		return
	}
	t.mu.Lock()
	s.tombstones = append(slices.Clip(s.tombstones), b)
	t.mu.Unlock()
	t.reviewRoles()
	slices.Sort(contested)
	for _, i := range slices.Compact(contested) {
		if e := s.event(i); !s.hasOneSource(e) || t.conflicts[e.addr] != nil {
			t.findConflicts(e.addr, b.Fixed)
		}
	}
}
