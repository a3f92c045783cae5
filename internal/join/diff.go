package join

import (
	"github.com/leasemap/leasemap/internal/hop"
	"github.com/leasemap/leasemap/internal/lease"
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
	// listed has a bit for each of those. It is small enough to stay in the cache, and
	// answers for the far end of nearly every flow that moves.
	listed []uint64
}

// update makes d the difference between position from and o's own.
func (d *diff) update(o *owners, from lease.Position, floor hop.Time) {
	if d.from == from && d.to == o.position && d.floor == floor && d.generation == o.generation {
		return
	}
	events := o.leases.Changes(nil, from, o.position)
	o.reserve(len(events) + 2*chunkFlows)
	clear(d.listed)
	if len(d.indexOf) != len(o.slots) {
		d.indexOf, d.listed = make([]int32, len(o.slots)), make([]uint64, len(o.slots)/64+1)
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
			d.listed[c.id/64] |= 1 << (c.id % 64)
			d.changes = append(d.changes, c)
		}
	}
}

func (d *diff) find(id addrID) *change {
	if d.listed[id/64]>>(id%64)&1 == 0 {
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
