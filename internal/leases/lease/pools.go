package lease

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A pool is a prefix of a scope whose addresses are leased one by one. If its source asks, the table claims it for nobody
// in that source's name, so that an address between tenants does not take a wider range's name.
//
// Invariant: that claim has no since, so it ends no other lease, and no resync ends it. It is in no conflict: on a range
// it prevails, and on a single address it stands behind every other lease.
const poolWorkload, poolID = "(scope)", "scope" + leftOutSuffix

func (t *Table) isPool(p scopePart) bool { return !p.whole && (p.addr.IsRange() || !t.BeforeTurns) }

// poolClaim returns a revision that reserves a pool, or frees it, from when it counts.
func poolClaim(a address.Address, source sourceID, reserved bool) record {
	c := terms{ID: poolID}
	if reserved {
		c.Sure = newPeriod(1, hop.Forever)
	}
	c.Possible = c.Sure
	return record{fact: fact{addr: a, source: source, flags: isClaim}, workload: []byte(poolWorkload), details: c.pack()}
}

// ReservePools brings the claims on the pools of a batch's source to its scope from a time on, or frees them all.
// It leaves alone a pool that the source leases whole, or that lies in one of its ranges.
func (t *Table) ReservePools(at Position, b *Batch, reserves bool, from hop.Time) {
	source := b.Source
	s := t.scopes[source]
	if s == nil || !slices.ContainsFunc(s.parts, t.isPool) {
		return
	}
	if reserves {
		t.mu.Lock()
		t.sources.intern(source)
		t.mu.Unlock()
	}
	id := t.sources.lookup(source)
	own := func(r record) bool { return r.source == id && r.addr.IsRange() && !r.isPoolClaim() }
	stated := s.after(hop.Forever) // That also has the ranges by which events have widened it.
	if b.Scope != nil && b.Stated.At != 0 && b.Stated.At != hop.Forever {
		stated, _ = unpackScope(b.Scope) // Check has read it.
		reserves = reserves && t.place(stated, b.Network)
	}
	var claims []record
	for _, p := range s.parts {
		if !t.isPool(p) {
			continue
		}
		reserved := reserves && p.isStated() && !stated.hasRangeAround(p.addr) &&
			!slices.ContainsFunc(t.store.appendRecords(nil, p.addr, newest, 0, hop.Forever), own)
		r := poolClaim(p.addr, id, reserved)
		if _, before := t.store.newestRevision(&r); !before.repeats(r.terms()) {
			claims = append(claims, r)
		}
	}
	t.addDoubts(at, claims, from)
}

// ProlongReservations keeps wider ranges off those that a source has claimed for nobody as a time begins, whatever becomes of its claims.
func (t *Table) ProlongReservations(at Position, source string, from, until hop.Time) {
	id := t.sources.lookup(source)
	var doubts []record
	for r := range t.recordsSince(Extent{}) {
		if r.source != id || r.party != 0 || !r.addr.IsRange() || !r.is(isClaim) {
			continue
		}
		if last, c := t.store.newestRevision(&r); last.ref == r.ref && c.Sure.has(from) {
			doubts = append(doubts, doubtOf(r.addr, lostWorkload, terms{Possible: c.Sure.within(from, until)}))
		}
	}
	t.addDoubts(at, doubts, from)
}

func (s *scope) hasRangeAround(a address.Address) (found bool) {
	s.around(a, func(p *scopePart) { found = found || p.whole })
	return found
}

func (r *record) isPoolClaim() bool { return r.is(isClaim) && string(r.claimID()) == poolID }

// FreeLeasedPools frees the pools that their own sources have leased whole since an extent, from when those leases count.
func (t *Table) FreeLeasedPools(at Position, since Extent) {
	for e := range t.recordsSince(since) {
		if e.addr.IsRange() && t.store.eventOf(&e).previous != 0 && !e.isPoolClaim() {
			freed := poolClaim(e.addr, e.source, false)
			old, _ := t.store.newestRevision(&freed)
			if old.ref != 0 && old.from > e.from { // A later lease has come first, and freeing it again would be a repeat.
				t.addDoubts(at, []record{poolClaim(e.addr, e.source, true)}, e.from)
			}
			if old.ref != 0 {
				t.addDoubts(at, []record{freed}, e.from)
			}
		}
	}
}

// addPools weighs the claims on the pools that a batch adds to its source's scope.
func (w *weighing) addPools() {
	for _, p := range w.table.newParts(w.batch) {
		if w.table.isPool(p) && (p.addr.IsRange() || w.batch.Stated.Reserves) {
			r := poolClaim(p.addr, unknownSource, true)
			w.addLease(&r, r.endingBytes())
		}
	}
}

// newParts returns those of a batch's scope that its source's lacks.
func (t *Table) newParts(b *Batch) []scopePart {
	if b.Scope == nil {
		return nil
	}
	stated, _ := unpackScope(b.Scope) // Check has read it.
	old, network := t.scopes[b.Source], t.networks.lookup(b.Network)
	for i := range stated.parts {
		stated.parts[i].addr.Network *= network
	}
	return slices.DeleteFunc(stated.parts, func(p scopePart) bool { return old != nil && old.hasPart(p) })
}

func (s *scope) hasPart(p scopePart) bool {
	_, found := slices.BinarySearchFunc(s.parts, p, scopePart.compare)
	return found
}
