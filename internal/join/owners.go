package join

import (
	"maps"
	"math/bits"
	"net/netip"
	"sort"

	"github.com/leasemap/leasemap/internal/hop"
	"github.com/leasemap/leasemap/internal/lease"
	"github.com/leasemap/leasemap/wire"
)

// Leases is the part of a lease.Table that the join reads.
type Leases interface {
	Timeline(dst []lease.Span, a netip.Addr, v lease.Position, from hop.Time) ([]lease.Span, error)
	Changes(dst []lease.Change, u, v lease.Position) []lease.Change
}

// An addrID numbers an address within one owners table, from 1.
type addrID uint32

// A slot answers for one address from since on. Two fit a cache line.
type slot struct {
	addr  wire.Addr
	id    addrID // Zero in an empty slot.
	party hop.Party
	since hop.Time
}

// owners is a flat cache of the lease table at one position. An address enters it
// when a flow first names it.
type owners struct {
	leases   Leases
	position lease.Position
	// floor is the time from which timelines are loaded. An earlier flow is still
	// resolved, at the cost of loading more.
	floor hop.Time
	// err is the first failure to read the lease table. Answers are void after it.
	err error

	slots  []slot   // Open addressing, at most half full.
	slotOf []uint32 // By addrID.
	// earlier has the whole timeline of each address with more than one span.
	earlier map[addrID][]lease.Span
	// lookedAt is how many addresses there were at the last look for clutter.
	lookedAt int

	spans   []lease.Span
	changes []lease.Change
}

const (
	minSlots = 64
	// clutter is how many unheld addresses a table may have beyond one for each held:
	// at about 80 bytes each, 80 MB.
	clutter = 1 << 20
)

func newOwners(leases Leases) *owners {
	return &owners{leases: leases, slots: make([]slot, minSlots), slotOf: []uint32{0}, earlier: map[addrID][]lease.Span{}}
}

func hashAddr(a *wire.Addr) uint64 {
	high, low := uint64(a[0])<<32|uint64(a[1]), uint64(a[2])<<32|uint64(a[3])
	return (high*0xC2B2AE3D27D4EB4F>>32 + high<<32 + low) * 0x9E3779B97F4A7C15
}

func home(a *wire.Addr, slots int) uint32 {
	at, _ := bits.Mul64(hashAddr(a), uint64(slots))
	return uint32(at)
}

// probe returns a's slot, or the empty one where it would go.
func (o *owners) probe(a *wire.Addr) uint32 {
	at := home(a, len(o.slots))
	for o.slots[at].id != 0 && o.slots[at].addr != *a {
		if at++; int(at) == len(o.slots) {
			at = 0
		}
	}
	return at
}

// intern returns a's slot, which stays valid until the next call.
func (o *owners) intern(a *wire.Addr) *slot {
	at := o.probe(a)
	if o.slots[at].id != 0 {
		return &o.slots[at]
	}
	if 2*len(o.slotOf) > len(o.slots) {
		o.rehash(len(o.slots) * 3 / 2)
		at = o.probe(a)
	}
	s := &o.slots[at]
	s.addr, s.id = *a, addrID(len(o.slotOf))
	o.slotOf = append(o.slotOf, at)
	o.load(s, o.floor)
	return s
}

func (o *owners) byID(id addrID) *slot { return &o.slots[o.slotOf[id]] }

// cluttered reports whether most of the table is addresses that nobody holds, such as
// those of the internet or of containers that are long gone. Starting afresh is the
// only way that addresses leave it.
func (o *owners) cluttered() bool {
	if len(o.slotOf) < o.lookedAt+clutter {
		return false
	}
	o.lookedAt = len(o.slotOf)
	held := 0
	for i := range o.slots {
		if o.slots[i].party != 0 {
			held++
		}
	}
	return len(o.slotOf) > 2*held+clutter
}

func (o *owners) rehash(size int) {
	old := o.slots
	o.slots = make([]slot, size)
	for i := range old {
		if s := &old[i]; s.id != 0 {
			at := o.probe(&s.addr)
			o.slots[at], o.slotOf[s.id] = *s, at
		}
	}
}

// timeline returns a's owners at position v. The first span starts at from.
func (o *owners) timeline(dst []lease.Span, a wire.Addr, v lease.Position, from hop.Time) []lease.Span {
	spans, err := o.leases.Timeline(dst, a.Netip(), v, from)
	if err != nil {
		o.err = err
		return append(dst, lease.Span{From: from})
	}
	spans[len(dst)].From = from
	return spans
}

func (o *owners) load(s *slot, from hop.Time) {
	o.spans = o.timeline(o.spans[:0], s.addr, o.position, from)
	last := o.spans[len(o.spans)-1]
	s.party, s.since = last.Party, last.From
	if len(o.spans) == 1 {
		delete(o.earlier, s.id)
	} else {
		o.earlier[s.id] = append(o.earlier[s.id][:0], o.spans...)
	}
}

// seek brings the table to position v, which may be earlier than its own.
func (o *owners) seek(v lease.Position, floor hop.Time) {
	if floor > o.floor {
		maps.DeleteFunc(o.earlier, func(id addrID, _ []lease.Span) bool { return o.byID(id).since <= floor })
	}
	u := o.position
	o.position, o.floor = v, floor
	if u == v || len(o.slotOf) == 1 {
		return
	}
	o.changes = o.leases.Changes(o.changes[:0], min(u, v), max(u, v))
	for _, c := range o.changes {
		a := wire.AddrFrom(c.Addr)
		if s := &o.slots[o.probe(&a)]; s.id != 0 {
			o.load(s, floor)
		}
	}
}

func (o *owners) partyAt(s *slot, t hop.Time) hop.Party {
	if t >= s.since {
		return s.party
	}
	if spans := o.earlier[s.id]; len(spans) > 0 && t >= spans[0].From {
		return spans[spanAt(spans, t)].Party
	}
	o.load(s, t.Floor())
	return o.partyAt(s, t)
}

// spanAt returns the index of the span that holds t, which is not before the first.
func spanAt(spans []lease.Span, t hop.Time) int {
	return sort.Search(len(spans), func(i int) bool { return spans[i].From > t }) - 1
}

// ends is one end of a chunk of flows.
type ends struct {
	ids     [chunkFlows]addrID
	parties [chunkFlows]hop.Party
}

// resolve fills e with the owner of each address at the time beside it.
func (o *owners) resolve(e *ends, addrs []wire.Addr, times []int64) {
	// This loop has no branch that depends on the table, so its cache misses overlap.
	var homes [chunkFlows]uint32
	slots := o.slots
	for i := range addrs {
		at := home(&addrs[i], len(slots))
		homes[i], e.ids[i] = at, slots[at].id
	}
	for i := range addrs {
		a, t := &addrs[i], hop.Time(times[i])
		s := &o.slots[homes[i]]
		if s.addr != *a || s.id == 0 {
			s = o.intern(a)
		}
		party := s.party
		if t < s.since {
			party = o.partyAt(s, t)
		}
		e.ids[i], e.parties[i] = s.id, party
	}
}
