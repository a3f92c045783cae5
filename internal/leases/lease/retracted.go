package lease

import (
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A gap's doubts depend on the claims that it met, and a revision may take those back.
//
// Invariant: in open time, no doubt outlasts a claim that its source has taken back, and none is lacking for a claim that is gone.

// Revised has, by address, the revisions that a request has replaced while they had open time that was sure. Sure is just that time.
type Revised map[address.Address][]terms

// RevisedSince returns those that the records since an extent have replaced. The time from open on is not fixed.
func (t *Table) RevisedSince(since Extent, open hop.Time) Revised {
	added, revised := map[address.Address]Position{}, Revised{}
	for r := range t.recordsSince(since) {
		if added[r.addr] == 0 && r.is(isClaim) && r.party != 0 && t.store.eventOf(&r).previous != 0 {
			added[r.addr] = t.store.eventOf(&r).at
		}
	}
	for a, first := range added {
		records, revisions := t.revisionsOn(a)
		for _, v := range revisions {
			if taken := v.Sure.within(max(v.until, open), hop.Forever); !taken.isEmpty() && t.store.eventOf(&records[v.record+1]).at >= first {
				revised[a] = append(revised[a], terms{Sure: taken, Since: v.rank(), Yields: v.Yields})
			}
		}
	}
	return revised
}

func (t *Table) revisionsOn(a address.Address) ([]record, []revision) {
	records := t.store.appendRecords(nil, a, newest, 0, hop.Forever)
	slices.SortFunc(records, record.compare)
	_, revisions := revisionsOf(records)
	return records, revisions
}

// DoubtRevised is DoubtGap for the parts of a gap's bounds that a sure claim may have spared.
func (t *Table) DoubtRevised(at Position, revised Revised, source string, in Bounds, from, until hop.Time) bool {
	if len(revised) == 0 {
		return false
	}
	parts := slices.DeleteFunc(slices.Clone(in.scope().parts), func(p scopePart) bool {
		return !slices.ContainsFunc(revised[p.addr], func(c terms) bool { return c.Sure.From < until })
	})
	claims, inRange := t.doubtsOfParts(t.sources.lookup(source), parts, newPeriod(from, until), func(wide address.Address) bool { return t.store.of(wide).last(wide) != 0 })
	t.addDoubts(at, claims, from)
	return inRange
}

// WithdrawDoubts takes from each doubt on a claim that yields the open time in which no such claim is sure any more.
func (t *Table) WithdrawDoubts(at Position, revised Revised, open hop.Time) {
	var doubts []record
	for _, a := range slices.SortedFunc(maps.Keys(revised), address.Address.Compare) {
		records, revisions := t.revisionsOn(a)
		for _, doubt := range revisions {
			r := records[doubt.record]
			isOn := func(c terms) bool { return c.Yields == doubt.Yields && c.rank() == doubt.Since }
			isYieldingDoubt := r.party == 0 && r.source == unknownSource && string(r.workload) == yieldingWorkload(doubt.terms)
			if doubt.until != hop.Forever || !isYieldingDoubt || !slices.ContainsFunc(revised[a], isOn) {
				continue
			}
			var needed period
			had := doubt.Possible.within(open, hop.Forever)
			for _, v := range revisions {
				if records[v.record].party != 0 && isOn(v.terms) {
					needed = needed.hull(v.sure().within(had.From, had.Until))
				}
			}
			if needed != had {
				doubt.Possible = needed
				doubts = append(doubts, record{fact: fact{addr: a, flags: isClaim}, workload: slices.Clone(r.workload), details: doubt.pack()})
			}
		}
	}
	t.addDoubts(at, doubts, open)
}
