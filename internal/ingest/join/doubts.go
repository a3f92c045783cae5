package join

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const (
	// doubtsAhead is how far past the records in hand a doubter's verdicts reach, for the rest of a ledger.
	doubtsAhead = 10 * time.Minute
	// maxDoubted bounds the verdicts on unlisted addresses, at 30 MB. A full cache is emptied.
	maxDoubted = 1 << 19
)

// Doubt is what is unknown at a joiner's position, of the times before Fixed.
type Doubt struct {
	*lease.Doubts
	Fixed hop.Time
}

// A doubter caches when each address is in doubt, during some fixed times.
type doubter struct {
	owners *owners
	doubts *lease.Doubts
	at     lease.Position
	during Period
	// listed is by the ids of table. It and unlisted have one more than a place in verdicts, or zero.
	table    *table
	listed   []uint32
	unlisted map[address.Address]uint32
	// verdicts starts with that of an address which is never in doubt.
	verdicts [][]lease.DoubtSpan
}

// use prepares d for the records in a period, whose owners may matter from some time before it.
func (d *doubter) use(o *owners, doubt Doubt, at lease.Position, p Period, reach time.Duration) {
	d.owners, d.at = o, at
	ahead := p.From.Add(doubtsAhead)
	p.From = min(p.From, max(p.From.Add(-reach), doubt.Oldest()))
	if d.doubts == doubt.Doubts && d.table == o.table && p.within(d.during) == p && len(d.unlisted) < maxDoubted {
		return
	}
	d.doubts, d.table, d.during = doubt.Doubts, o.table, Period{p.From.Floor(), min(doubt.Fixed, max(p.Until, ahead))}
	d.listed, d.unlisted, d.verdicts = slices.Grow(d.listed[:0], len(o.slots))[:len(o.slots)], map[address.Address]uint32{}, append(d.verdicts[:0], nil)
	clear(d.listed)
}

// of returns when an end that has been looked up is in doubt.
func (d *doubter) of(w endWord, wide wideAddresses) []lease.DoubtSpan {
	var narrow address.Address
	if !w.hasID() {
		return d.ofAddress(wide.address(w, &narrow))
	}
	known := &d.listed[w.id()]
	if *known == 0 {
		*known = d.judge(d.table.address(w.id(), &narrow))
	}
	return d.verdicts[*known-1]
}

func (d *doubter) ofAddress(a *address.Address) []lease.DoubtSpan {
	if d.doubts.From(*a) >= d.during.Until {
		return nil
	}
	known := d.unlisted[*a]
	if known == 0 {
		known = d.judge(a)
		d.unlisted[*a] = known
	}
	return d.verdicts[known-1]
}

func (d *doubter) judge(a *address.Address) (known uint32) {
	if known = 1; d.doubts.From(*a) >= d.during.Until {
		return known
	}
	err := d.owners.leases.InDoubt(d.doubts, []address.Address{*a}, d.at, d.during.From, d.during.Until, func(_ address.Address, spans []lease.DoubtSpan) {
		if !slices.Equal(spans, d.verdicts[len(d.verdicts)-1]) {
			d.verdicts = append(d.verdicts, slices.Clone(spans))
		}
		known = uint32(len(d.verdicts))
	})
	if err != nil {
		d.owners.err, d.during = err, Period{} // Nothing is kept of a failed read.
	}
	return known
}

// certainOwner is owner, but gives an end that is in doubt to nobody.
func (o *owners) certainOwner(w endWord, wide wideAddresses, at hop.Time, v version) (hop.Party, Period) {
	d := o.givenUp
	o.givenUp = nil
	party, same := o.owner(w, wide, at, v)
	o.givenUp = d
	for _, s := range d.of(w, wide) {
		if s.From <= at && at < s.Until {
			return 0, Period{s.From, s.Until}
		}
		if s.From > at {
			same.Until = min(same.Until, s.From)
		}
	}
	return party, same
}

// pastOwnerAt is pastOwner for a version that lacks a change of the address, as a source that was passed over can make one.
func (o *owners) pastOwnerAt(a *address.Address, at hop.Time, v version) (h holder, same Period) {
	h, same = holderOf(lease.Span{}), Always
	err := o.leases.OwnersOf([]address.Address{*a}, v.position, at, o.horizon, func(_ address.Address, spans []lease.Span) {
		h, same = append(appendSpans(nil, spans), span{from: o.horizon}).at(at)
	})
	if err != nil {
		o.err = err
	}
	return h, same
}

// lacksChange reports whether a version lacks a change of an end, or of a range around it.
func (o *owners) lacksChange(v version, w endWord, a *address.Address) bool {
	for r := o.ranges.around(a); r != nil; r = o.ranges.around(&r.Address) {
		if r.newest >= v.next {
			return true
		}
	}
	return w.hasID() && o.tenures[w.id()].newest >= v.next
}
