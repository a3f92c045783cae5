package lease

import (
	"bytes"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file judges a new copy of an acquire by the ends that its copies have.

// A term sums up those ends. No copy holds past cap, and none would past reach.
type term struct{ cap, reach hop.Time }

func termOf(copies []record) term {
	t := term{cap: hop.Forever}
	for i := range copies {
		t = t.with(&copies[i])
	}
	return t
}

func (t term) with(c *record) term {
	if t.reach = max(t.reach, c.end()); !c.is(sighted) {
		t.cap = min(t.cap, c.end())
	}
	return t
}

func (t term) end() hop.Time { return min(t.cap, t.reach) }

// termDiffers returns the first instant at which r's end changes whether its acquire holds, or hop.Forever.
func termDiffers(r *record, copies []record) hop.Time {
	before := termOf(copies)
	if was, is := before.end(), before.with(r).end(); was != is {
		return min(was, is)
	}
	return hop.Forever
}

// lapsed reports whether one address's sorted records release or renew r's workload by r's end.
func lapsed(r *record, sorted []record) bool {
	next := sort.Search(len(sorted), func(i int) bool { return compareEvents(&sorted[i], r) > 0 })
	return r.is(hasEnd) && next < len(sorted) && !sorted[next].is(isClaim) && bytes.Equal(sorted[next].workload, r.workload) && sorted[next].time <= r.end()
}

// needlessEnd returns the verdict of the copy to which r adds only a past end that changes nothing. Up to
// release 0.4.1, an import sent that end as a release, or left it out if the lease was renewed.
func (p *pass) needlessEnd(s *store, r *record, copies []record, lapsedInArchive bool) (verdict hop.Time, ok bool) {
	if r.end() > r.from {
		return 0, false
	}
	open := *r
	open.flags &^= hasEnd | sighted
	i := slices.IndexFunc(copies, func(c record) bool { return c.isSentAs(&open) })
	if i < 0 {
		return 0, false
	}
	if p.sorted == nil {
		p.sorted = map[address.Address][]record{}
	}
	if p.sorted[r.addr] == nil {
		p.sorted[r.addr] = s.appendRecords(nil, r.addr, newest, 0, hop.Forever)
		slices.SortFunc(p.sorted[r.addr], record.compare)
	}
	return copies[i].verdict, lapsedInArchive || lapsed(r, p.sorted[r.addr])
}

// findShiftedRenewals gives the ends of an import's terms to the acquires that release 0.4.1 stored for them. If a
// term began at the instant of its workload's release, that acquire is a nanosecond later, and has no end.
func (t *Table) findShiftedRenewals(b *Batch) {
	var walk pass
	for i := range b.Events {
		if e := &b.Events[i]; e.Kind == acquire && e.End > e.Time+1 {
			t.mu.RLock()
			shifted := t.record(b, e)
			shifted.time++
			if slices.ContainsFunc(walk.appendCopies(nil, &t.store, &shifted), func(c record) bool { return !c.is(hasEnd) }) {
				e.Time++
			}
			t.mu.RUnlock()
		}
	}
}
