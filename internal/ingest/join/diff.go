package join

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// A change is an address whose owners differ between two positions.
type change struct {
	addr wire.Addr
	id   addrID
	// The owners agree outside [from, until).
	from, until hop.Time
	was         []lease.Span
}

// A diff is how the lease table at position from differs from that at position to,
// for times from floor on.
type diff struct {
	from, to   lease.Position
	floor      hop.Time
	generation int
	changes    []change
	// indexOf gives, by addrID, the index in changes of each address that is there.
	indexOf []int32
	// listed has those, and answers for the far end of nearly every flow that moves.
	listed idSet
}

// An idSet has a bit for each id of a table, so it is small enough to stay in the cache.
type idSet []uint64

// reset empties the set, and makes room for the ids below n.
func (s *idSet) reset(n int) {
	*s = slices.Grow((*s)[:0], n/64+1)[:n/64+1]
	clear(*s)
}

func (s idSet) add(id addrID)      { s[id/64] |= 1 << (id % 64) }
func (s idSet) has(id addrID) bool { return s[id/64]>>(id%64)&1 == 1 }

// update makes d the difference between position from and o's own.
func (d *diff) update(o *owners, from lease.Position, floor hop.Time) {
	if d.from == from && d.to == o.position && d.floor == floor && d.generation == o.generation {
		return
	}
	events := o.leases.Changes(nil, from, o.position)
	o.reserve(len(events) + 2*chunkFlows)
	d.listed.reset(len(o.slots))
	if len(d.indexOf) != len(o.slots) {
		d.indexOf = make([]int32, len(o.slots))
	}
	d.from, d.to, d.floor, d.generation, d.changes = from, o.position, floor, o.generation, d.changes[:0]
	var is []lease.Span
	for _, event := range events {
		c := change{addr: wire.AddrFrom(event.Addr)}
		if c.id = o.intern(&c.addr); d.find(c.id) != nil {
			continue
		}
		c.was, is = o.timeline(nil, c.addr, from, d.floor), o.timeline(is[:0], c.addr, d.to, d.floor)
		if c.from, c.until = differences(c.was, is); c.from < c.until {
			d.indexOf[c.id] = int32(len(d.changes))
			d.listed.add(c.id)
			d.changes = append(d.changes, c)
		}
	}
}

func (d *diff) find(id addrID) *change {
	if !d.listed.has(id) {
		return nil
	}
	return &d.changes[d.indexOf[id]]
}

// partyWas returns who owned address id at time t by the earlier position, given
// who does by the later.
func (d *diff) partyWas(id addrID, t hop.Time, is hop.Party) hop.Party {
	if c := d.find(id); c != nil && t >= c.from && t < c.until {
		was, _ := spanAt(c.was, t)
		return was
	}
	return is
}

func (c *change) touches(b Block) bool { return c.from <= b.Latest && c.until > b.Earliest }

// differences returns the shortest interval outside which two timelines agree.
// They must start at the same time.
func differences(a, b []lease.Span) (from, until hop.Time) {
	from = hop.Forever
	for t := a[0].From; t != hop.Forever; {
		partyA, endA := spanAt(a, t)
		partyB, endB := spanAt(b, t)
		next := min(endA, endB)
		if partyA != partyB {
			from, until = min(from, t), next
		}
		t = next
	}
	return from, until
}
