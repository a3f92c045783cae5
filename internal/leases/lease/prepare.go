package lease

import (
	"errors"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// PrepareRequest turns a valid request's events and claims into a Batch. It reads the archive only
// for those that are older than Horizon, and that memory can't judge alone.
func (t *Table) PrepareRequest(req *api.LeaseRequest) (Batch, error) {
	scope := req.Normal()
	stated := packScope(req.LeaseScope, scope)
	for {
		b := Batch{Source: req.Source, Network: scope.Network, Scope: stated, Events: make([]Event, len(req.Events))}
		for i := range req.Events {
			b.Events[i] = newEvent(&req.Events[i], scope)
		}
		for i := range req.Claims {
			b.Claims = append(b.Claims, newClaim(&req.Claims[i], scope))
		}
		if req.EventsOnly {
			t.findShiftedRenewals(&b)
		}
		firsts := foldRepeats(b.Events)
		t.mu.RLock()
		if b.Cuts = t.moves; len(b.Claims) > 0 {
			b.Horizon = t.horizon
		}
		segments := t.segments
		t.mu.RUnlock()
		t.findDropped(&b, segments)
		err := errors.Join(t.consultArchive(t.questions(&b, firsts), segments), t.tryInArchive(&b))
		if t.isCurrent(segments) {
			for i, first := range firsts { // Once the first is in memory, a repeat needs no more.
				b.Events[i].Archived, b.Events[i].From = b.Events[first].Archived, b.Events[first].From
			}
			return b, err
		}
	}
}

// A question is an event that the archive may know something of.
type question struct {
	record
	event *Event
	// copies are the archived ones, marks what the archive earns any copy, and succeeded
	// the sources that have a later acquire there.
	copies    []record
	marks     flags
	succeeded map[sourceID]bool
	// emptied says that a release ends any copy that has no term, though perhaps not this one.
	emptied bool
	// outlasted says that an earlier lease is until released, and may have come too late to mark the copies as contested.
	outlasted bool
}

// questions returns those of the batch's first copies, sorted.
func (t *Table) questions(b *Batch, firsts []int) []*question {
	var questions []*question
	var copies []record
	var walk pass
	for start := 0; start < len(firsts); start += lockedEvents {
		t.mu.RLock()
		for i := start; i < min(start+lockedEvents, len(firsts)); i++ {
			if e := &b.Events[i]; firsts[i] == i && e.isLease() && e.Time < t.horizon {
				r := t.record(b, e)
				copies = walk.appendCopies(copies[:0], &t.store, &r)
				_, repeat := repeated(&r, copies)
				if !repeat && t.needsArchive(&r, copies) && (len(copies) > 0 || e.Time >= t.expired) {
					questions = append(questions, &question{record: r, event: e})
				}
			}
		}
		t.mu.RUnlock()
	}
	for i := range b.Claims {
		t.mu.RLock()
		if c := &b.Claims[i]; t.claimNeedsArchive(b, c) {
			questions = append(questions, &question{record: t.claimRecord(b, c), event: &c.Subject})
		}
		t.mu.RUnlock()
	}
	slices.SortFunc(questions, func(a, b *question) int { return a.compare(b.record) })
	return questions
}

// needsArchive reports whether the archive may bear on a new record, given its copies in
// memory. It does not if those have no mark: so a fleet's running leases can be listed
// again, under another name or as until released, without a read of all history.
func (c *contents) needsArchive(r *record, copies []record) bool {
	marked := func(other record) bool { return other.is(superseded | ended | recalled | contested) }
	return r.time < c.horizon && (len(copies) == 0 || slices.ContainsFunc(copies, marked)) && r.time < c.horizonOf(r.addr)
}

// claimNeedsArchive reports whether the archive may have a claim that has ended, or what one that lasts has yielded to.
func (c *contents) claimNeedsArchive(b *Batch, claim *Claim) bool {
	said := &claim.Terms
	before := func(horizon hop.Time) bool {
		return said.Possible.Until <= horizon || said.Yields == yieldForGood && said.rank() < horizon
	}
	return !said.Possible.isEmpty() && before(c.horizon) && before(c.horizonOf(c.addressOf(b, &claim.Subject)))
}

// consultArchive fills in what segments say of the questions' events.
func (t *Table) consultArchive(questions []*question, segments []*segment) error {
	// One segment at a time, so that memory does not grow with the archive.
	var errs []error
	for _, s := range segments {
		open := slices.DeleteFunc(slices.Clone(questions), func(q *question) bool {
			return q.event.Archived || q.time >= s.Horizon
		})
		addresses := make([]address.Address, len(open))
		for i, q := range open {
			addresses[i] = q.addr
		}
		errs = append(errs, t.readSegment(s, slices.Compact(addresses), func(archived []record) {
			ending, crowds := newEnding(archived, hop.Forever), map[int]*crowd{}
			for ; len(open) > 0 && open[0].addr.Compare(archived[0].addr) <= 0; open = open[1:] {
				if open[0].addr == archived[0].addr {
					open[0].hear(archived, ending, crowds)
				}
			}
		}))
	}
	for _, q := range questions {
		q.conclude()
	}
	return errors.Join(errs...)
}

// hear takes in one segment's sorted records of the question's address. Crowds has those among them by their first indexes.
func (q *question) hear(archived []record, e ending, crowds map[int]*crowd) {
	first, _ := slices.BinarySearchFunc(archived, q, func(r record, q *question) int { return compareEvents(&r, &q.record) })
	if q.marks |= e.marks(&q.record); q.is(isClaim) {
		for i, said := first, q.terms(); i < len(archived) && sameEvent(&archived[i], &q.record); i++ {
			old := archived[i].terms()
			if said.firstDifference(&old, archived[i].party == q.party, 0) == hop.Forever && said.Possible.Until <= old.Replaced {
				q.event.Archived, q.event.Tried = true, q.event.Tried || said.ranksAs(&old)
			}
		}
		return
	}
	copies := copiesFrom(archived[first:], &q.record)
	if len(copies) > usualEvents {
		if crowds[first] == nil {
			crowds[first] = newCrowd(copies)
		}
		copies = crowds[first].appendFor(nil, &q.record)
	}
	for _, found := range copies {
		found.workload, found.details = q.workload, slices.Clone(found.details) // Or they would pin the block.
		q.copies = append(q.copies, found)
	}
	q.event.From, q.event.Archived = repeated(&q.record, q.copies)
	q.event.Lapsed = q.event.Lapsed || lapsed(&q.record, archived)
	q.outlasted = q.outlasted || slices.ContainsFunc(e.latePromises, func(missed period) bool { return missed.From < q.time && q.time < missed.Until })
	q.emptied = q.emptied || e.releases(&record{fact: fact{time: q.time}, workload: q.workload})
	for source, latest := range e.acquiredBy {
		if latest > q.time && source != unknownSource {
			if q.succeeded == nil {
				q.succeeded = map[sourceID]bool{}
			}
			q.succeeded[source] = true
		}
	}
}

func (q *question) conclude() {
	if q.event.Archived || q.is(isRelease) {
		return
	}
	q.event.Superseded, q.event.Ended = q.marks&superseded != 0, q.marks&ended != 0
	listed := map[copyKind]bool{}
	for _, c := range q.copies {
		c.flags |= contested * flags(bit(q.outlasted))
		if c.workload = nil; !listed[c.kind()] {
			listed[c.kind()], q.event.Copies = true, c.append(q.event.Copies)
		}
		q.event.Ended = q.event.Ended || q.succeeded[c.source] || q.emptied && !c.is(hasEnd)
	}
}

// repeated returns the verdict of the copy that r repeats, if there is one. Labels that
// are left out repeat any.
func repeated(r *record, copies []record) (verdict hop.Time, ok bool) {
	for i := range copies {
		c := &copies[i]
		if c.isSentAs(r) && c.end() == r.end() && (len(r.labels()) == 0 || slices.Equal(c.details, r.details)) {
			if !r.is(isRelease) {
				return c.verdict, true
			}
			if !ok || c.verdict < verdict {
				verdict, ok = c.verdict, true
			}
		}
	}
	return verdict, ok
}

// isSentAs reports whether two copies of an event differ in nothing but their labels,
// and the first is no stand-in.
func (r *record) isSentAs(o *record) bool {
	return r.source == o.source && r.flags&(copyFlags|recalled) == o.flags&copyFlags
}
