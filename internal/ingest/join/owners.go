package join

import (
	"maps"
	"net/netip"
	"slices"
	"sort"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// Leases is the part of a lease.Table that the join reads.
type Leases interface {
	Timeline(dst []lease.Span, a netip.Addr, v lease.Position, from hop.Time) ([]lease.Span, error)
	Changes(dst []lease.Change, u, v lease.Position) []lease.Change
	Size() (addresses, events, files int)
}

// clutter is how many unheld addresses a table may have beyond one for each held: at
// up to 100 bytes each, 100 MB.
const clutter = 1 << 20

// freshTime is how far behind a block's newest flow nearly all the others are.
const freshTime = 4 * time.Second

// owners is a flat cache of the lease table at one position. An address enters it
// when a flow first names it.
type owners struct {
	table
	leases   Leases
	position lease.Position
	// From floor on, an address has the party in its slot, unless it is in changing.
	// Then its last handover says what it had before, or its timeline does if it has one.
	// When a cluster starts, all addresses are changing, so they hold no pointers.
	floor     hop.Time
	changing  []addrID
	last      []lastHandover // By id.
	timelines map[addrID][]lease.Span
	// fresh lists the addresses that changed hands after recent. Flows from after
	// that, which nearly all are, need the slot alone for any other address.
	recent hop.Time
	fresh  []addrID
	// past has the timelines that flows from before floor have needed.
	past map[addrID][]lease.Span
	// err is the first failure to read the lease table. Answers are void after it.
	err error
	// generation rises whenever the addresses get new ids.
	generation int

	spans    []lease.Span
	changes  []lease.Change
	uncommon [chunkFlows]wire.Addr
}

// A lastHandover is when an address got the party in its slot, and who had it before.
type lastHandover struct {
	at     hop.Time
	before hop.Party
	// only says that there is no other from the table's floor on.
	only bool
}

// reserve makes room for n more addresses, by starting afresh if it must. That is
// also the only way that addresses leave, such as those of the internet or of
// containers that are long gone.
func (o *owners) reserve(n int) {
	if o.hasRoom(n) {
		return
	}
	held, _, _ := o.leases.Size()
	o.table = newTable(n + max(held+held/4, min(o.crowd()+o.crowd()/4, 2*held+clutter)))
	o.timelines, o.past = map[addrID][]lease.Span{}, map[addrID][]lease.Span{}
	o.changing, o.fresh, o.last = nil, nil, platform.MakeTable[lastHandover](len(o.slots))
	o.generation++
}

// forget empties the table after a failure. That voids the indexes and the diff too.
func (o *owners) forget() {
	o.table, o.changing, o.fresh, o.timelines, o.err = table{}, nil, nil, nil, nil
	o.generation++
}

// intern returns a's id. There must be room for it.
func (o *owners) intern(a *wire.Addr) addrID {
	id, found := o.find(a)
	if !found {
		o.insert(id, a)
		o.load(id)
	}
	return id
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

func (o *owners) load(id addrID) {
	o.spans = o.timeline(o.spans[:0], o.addrs[id], o.position, o.floor)
	last, s := o.spans[len(o.spans)-1], &o.slots[id]
	*s = *s&(identity|changingFlag|freshFlag) | slot(last.Party)<<partyAt
	o.last[id] = lastHandover{last.From, o.spans[0].Party, len(o.spans) <= 2}
	if len(o.spans) > 1 && *s&changingFlag == 0 {
		o.changing, *s = append(o.changing, id), *s|changingFlag
	}
	if len(o.spans) > 1 && *s&freshFlag == 0 && last.From > o.recent {
		o.fresh, *s = append(o.fresh, id), *s|freshFlag
	}
	if len(o.spans) > 2 {
		o.timelines[id] = append(o.timelines[id][:0], o.spans...)
	} else {
		delete(o.timelines, id)
	}
	delete(o.past, id)
}

// seek brings the table to position v, which may be earlier than its own.
func (o *owners) seek(v lease.Position, floor hop.Time) {
	if floor > o.floor {
		o.floor = floor
		clear(o.past)
		o.changing = slices.DeleteFunc(o.changing, func(id addrID) bool { return o.unflag(id, changingFlag, floor) })
		maps.DeleteFunc(o.timelines, func(id addrID, _ []lease.Span) bool { return o.slots[id]&changingFlag == 0 })
	}
	u := o.position
	if o.position = v; u == v || o.used == 0 {
		return
	}
	o.changes = o.leases.Changes(o.changes[:0], min(u, v), max(u, v))
	for _, c := range o.changes {
		a := wire.AddrFrom(c.Addr)
		if id, found := o.find(&a); found {
			o.load(id)
		}
	}
}

// age brings the recent time forward to t.
func (o *owners) age(t hop.Time) {
	if t > o.recent {
		o.recent = t
		o.fresh = slices.DeleteFunc(o.fresh, func(id addrID) bool { return o.unflag(id, freshFlag, t) })
	}
}

// unflag clears a flag of an address, and returns true, if it last changed hands by t.
func (o *owners) unflag(id addrID, flag slot, t hop.Time) bool {
	if o.last[id].at > t {
		return false
	}
	o.slots[id] &^= flag
	return true
}

// partyAt returns the owner of an address at t, and how long that lasts.
func (o *owners) partyAt(id addrID, t hop.Time) (party hop.Party, until hop.Time) {
	var spans []lease.Span
	switch s := o.slots[id]; {
	case t < o.floor:
		if spans = o.past[id]; spans == nil || t < spans[0].From {
			spans = o.timeline(spans[:0], o.addrs[id], o.position, t.Floor())
			o.past[id] = spans
		}
	case s&changingFlag == 0 || t >= o.last[id].at:
		return s.party(), hop.Forever
	case o.last[id].only:
		return o.last[id].before, o.last[id].at
	default:
		spans = o.timelines[id]
	}
	return spanAt(spans, t)
}

// spanAt returns the party of the span that holds t, which is not before the first,
// and the span's end.
func spanAt(spans []lease.Span, t hop.Time) (party hop.Party, until hop.Time) {
	if last := spans[len(spans)-1]; t >= last.From {
		return last.Party, hop.Forever
	}
	next := sort.Search(len(spans), func(i int) bool { return spans[i].From > t })
	return spans[next-1].Party, spans[next].From
}

// resolve joins one end of a chunk of flows. There must be room for the addresses.
func (o *owners) resolve(flows []flow, e end, wide wideAddrs) {
	var places [chunkFlows]uint8
	recent := max(o.recent, o.floor)
	rest := o.resolveCommon(places[:0], flows, e, recent)
	for k, i := range rest {
		wide.read(&o.uncommon[k], flows[i].ends[e])
	}
	// No branch in this loop waits for the table, so its cache misses overlap.
	for k := range rest {
		home := o.home(identify(&o.uncommon[k]))
		o.touched += o.slots[home]
		if len(wide) > 0 {
			o.touched += slot(o.addrs[home][0])
		}
	}
	for k, i := range rest {
		f, id := &flows[i], o.intern(&o.uncommon[k])
		party := o.slots[id].party()
		if o.slots[id]&freshFlag != 0 || f.time < recent {
			party, _ = o.partyAt(id, f.time)
		}
		f.ends[e] = f.ends[e].joined(id, party)
	}
}
