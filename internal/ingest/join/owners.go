package join

import (
	"iter"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// Leases is the part of a lease.Table that the join reads.
type Leases interface {
	Spans(dst []lease.Span, a address.Address, v lease.Position, from, to hop.Time) ([]lease.Span, error)
	OwnersOf(ips []address.Address, v lease.Position, from, to hop.Time, visit func(address.Address, []lease.Span)) error
	EachChange(u, v lease.Position) iter.Seq[lease.Change]
	Changed(u, v lease.Position) bool
	Addresses(v lease.Position) iter.Seq[address.Address]
	SoleLeases(v lease.Position) iter.Seq2[address.Address, lease.Span]
	Network(name string) address.Network
	Horizon() hop.Time
	IsNobody(id hop.ServiceID) bool
	InDoubt(d *lease.Doubts, ips []address.Address, v lease.Position, from, to hop.Time, visit func(address.Address, []lease.DoubtSpan)) error
	Holder(a address.Address, at hop.Time) (lease.Holder, error)
}

// spareAddresses is the room for new IPs, and for new ranges, that even a small fleet gets.
const spareAddresses = 256

// owners is a cache of the lease table, at every position of its change log at once. It
// keeps these true:
//
//   - The table and the ranges list every address that has a lease at any of those
//     positions, at any time from the horizon on. So a miss needs no further look.
//   - A tenure is as of the log's head. What a change hides from it is kept with the
//     change, for the versions that lack it.
//   - A slot that is not slow has the IP's own party for every time from recent on, in the
//     version that flows are being counted at.
//
// Spans are read from the lease table only when a flow needs them, so an event costs a
// few stores until then.
type owners struct {
	leases Leases
	onMany func(changes int)
	// template may be nil. MaxChanges, unless it is zero, is the size at which the log counts as full.
	template   *Template
	maxChanges int
	*table
	tenures []tenure // By id.
	ranges  rangeMap[leasedRange]
	// maxRanges is the size at which ranges counts as full.
	maxRanges int
	log       changeLog
	horizon   hop.Time
	// recent never falls.
	recent hop.Time

	// need is the times of the flows in hand.
	need Period
	// past has the owners of some IPs before the horizon, as of the log's head. Only a source that was passed over
	// changes those, and revised says that one may have since the version in hand.
	past      map[address.Address]timeline
	pastSpans int
	revised   bool
	// former has the owners of some addresses that failed flows went to, from some time on.
	former      map[formerKey][]lease.Span
	formerSpans int
	// ownSpans has the leases of some silent backends that have had two owners, until the next seek.
	ownSpans map[ownKey][]lease.Span
	// givenUp, unless nil, says which ends are nobody's.
	givenUp *doubter
	// err is the first failure to read the lease table since the last seek. Nothing is
	// cached of such a read, but the results that it went into are void.
	err      error
	spans    []lease.Span
	lastRead timeline
	probe    probe
	strays   struct {
		places    [chunkFlows]uint8
		names     [chunkFlows]endWord
		stretches [chunkFlows]uint32
	}
}

type leasedRange struct {
	tenure
	address.Address
}

// seek makes the positions from oldest to v usable.
func (o *owners) seek(oldest, v lease.Position) {
	o.err, o.ownSpans = nil, nil
	head := max(v, o.log.head)
	if o.table == nil || o.isWorn() || o.log.end > maxSerial || oldest < o.log.base {
		o.load(oldest, head, spareAddresses)
	}
	for spare := spareAddresses; !o.advance(max(head, o.log.head)); spare *= 2 {
		o.load(oldest, head, spare)
	}
	o.log.trim(oldest)
	o.horizon = o.leases.Horizon() // The listing is complete from a time no later than this.
}

// load starts afresh, with an empty log at oldest and the addresses that have leases at
// head. That is also how those leave whose events have all been archived.
func (o *owners) load(oldest, head lease.Position, spare int) {
	if o.template.copyTo(o, oldest, head) {
		return
	}
	var keys []slot
	var others []address.Address // Those that a key can't hold.
	for a := range o.leases.Addresses(head) {
		key := keyOf(&a)
		if !a.IsRange() {
			keys = append(keys, key)
		}
		if a.IsRange() || key.isWide() {
			others = append(others, a)
		}
	}
	o.table, o.ranges, o.log = newTable(keys, spare), rangeMap[leasedRange]{}, newChangeLog(oldest)
	o.tenures, o.past, o.former, o.madeAt = platform.MakeTable[tenure](len(o.slots)), nil, nil, head
	for chunk := range slices.Chunk(keys, chunkFlows) {
		platform.Prefetch(o.ordinals, o.fetchHomes(chunk))
		for _, key := range chunk {
			if !key.isWide() {
				o.internKey(key, nil)
			}
		}
	}
	for i := range others {
		o.intern(&others[i])
	}
	o.maxRanges = 2*o.ranges.size + spare
	o.loadSoleLeases(oldest)
}

// loadSoleLeases goes a chunk at a time, so that the cache misses overlap.
func (o *owners) loadSoleLeases(at lease.Position) {
	var ips [chunkFlows]address.Address
	var tenures [chunkFlows]tenure
	keys := make([]slot, 0, chunkFlows)
	flush := func() {
		platform.Prefetch(o.tenures, o.fetchHomes(keys))
		for i, key := range keys {
			if id, listed := o.find(key, &ips[i]); listed {
				o.tenures[id].since, o.tenures[id].last = tenures[i].since, tenures[i].last
			}
		}
		keys = keys[:0]
	}
	for a, s := range o.leases.SoleLeases(at) {
		if a.IsRange() {
			continue
		}
		ips[len(keys)], tenures[len(keys)] = a, tenure{since: s.From, last: holderOf(s)}
		if keys = append(keys, keyOf(&a)); len(keys) == chunkFlows {
			flush()
		}
	}
	flush()
}

// fetchHomes brings the first slots of up to a chunk of keys into the cache, and returns their ids.
func (o *owners) fetchHomes(keys []slot) []addressID {
	ids := o.probe.ids[:len(keys)]
	for i, key := range keys {
		ids[i] = o.home(key)
	}
	platform.Prefetch(o.slots, ids)
	return ids
}

func (o *owners) intern(a *address.Address) (addressID, *tenure) {
	if a.IsRange() {
		r := o.ranges.intern(*a)
		r.Address = *a
		return noID, &r.tenure
	}
	id := o.table.intern(a)
	return id, &o.tenures[id]
}

// advance brings the log's head to v. It returns false if it ran out of room, and then
// everything must be loaded again.
func (o *owners) advance(v lease.Position) bool {
	if v == o.log.head { // As for each block of a pass. Even an empty listing looks at every source.
		return true
	}
	taken := 0
	for c := range o.leases.EachChange(o.log.head, v) {
		if taken++; taken%ManyChanges == 0 && o.onMany != nil {
			o.onMany(taken)
		}
		if o.isFull() || o.ranges.size >= o.maxRanges || o.maxChanges > 0 && o.log.len() >= o.maxChanges {
			return false
		}
		if c.From < o.horizon {
			o.past = nil
		}
		id, t := o.intern(&c.Address)
		var ordinal uint32
		if id != noID {
			o.slots[id], ordinal = o.slots[id]|slow, o.ordinals[id]
		}
		before := t.forget(Period{c.From, c.Until}, o.horizon)
		t.newest = o.log.add(change{Change: c, id: id, ordinal: ordinal, previous: t.newest, before: before})
	}
	o.log.head = v
	return true
}

// countAt prepares the slots for flows that are counted in version v.
func (o *owners) countAt(v version) {
	for _, c := range o.log.between(v.next, o.log.end) {
		if c.id != noID {
			o.slots[c.id] |= slow
		}
	}
}

// resolve sets found to the owners at one end of a chunk of flows, which are in order of time,
// and gives that end its id if it has one. It follows countAt for the same version.
func (o *owners) resolve(found *parties, flows []flow, e end, wide wideAddresses, v version) {
	recent := max(o.recent, o.horizon)
	rest := o.identify(&o.probe, found, flows, e, wide)
	rest = o.resolveRanges(found, flows, e, rest, v)
	if len(flows) > 0 && flows[0].time < recent {
		o.fetchHistories(flows, e, v)
	} else {
		o.fetchSome(flows, e, rest)
	}
	old := 0
	for ; old < len(flows) && flows[old].time < recent; old++ {
		found[old], _ = o.owner(flows[old].ends[e], wide, flows[old].time, v)
	}
	for _, i := range rest {
		w := flows[i].ends[e]
		if int(i) >= old {
			found[i], _ = o.owner(w, wide, flows[i].time, v)
		}
		if w.hasID() && o.tenures[w.id()].isSteady(v, recent) {
			o.slots[w.id()] = o.slots[w.id()]&^slow | slot(o.tenures[w.id()].last.party())
		}
	}
}

// resolveRanges sets found for the unlisted IPv4 ends at some places, unless their ranges have
// changed hands of late. It returns the other places. What it sets for a flow before the horizon is void.
func (o *owners) resolveRanges(found *parties, flows []flow, e end, places []uint8, v version) []uint8 {
	s, n, left := &o.strays, 0, 0
	for _, i := range places {
		n += int(oneIf(flows[i].ends[e&1].isNarrow()))
	}
	if n == 0 || !o.ranges.isFlat(n) {
		return places
	}
	n = 0
	for _, i := range places {
		w := flows[i].ends[e&1]
		s.places[uint8(n)], s.names[uint8(n)], places[left] = i, w&nameMask, i
		n, left = n+int(oneIf(w.isNarrow())), left+int(oneIf(!w.isNarrow()))
	}
	o.ranges.flat.locate(s.stretches[:n], s.names[:n])
	var touched hop.Time
	for _, at := range s.stretches[:n] {
		if r := o.ranges.flat.values[at]; r != nil {
			touched += r.since
		}
	}
	keepLoads(uint64(touched))
	for k, i := range s.places[:n] {
		switch r := o.ranges.flat.values[s.stretches[k]]; {
		case r == nil:
			found[i] = 0
		case r.isSteady(v, flows[i].time):
			found[i] = r.last.party()
		default:
			places[left] = i
			left++
		}
	}
	return places[:left]
}

// owner returns who owns an end that has been looked up, and some times around at
// which have the same.
func (o *owners) owner(w endWord, wide wideAddresses, at hop.Time, v version) (hop.Party, Period) {
	if o.givenUp != nil {
		return o.certainOwner(w, wide, at, v)
	}
	var narrow address.Address
	var a *address.Address
	if !w.hasID() {
		a = wide.address(w, &narrow)
	} else if t := &o.tenures[w.id()]; t.isSteady(v, at) && at >= o.horizon {
		return t.last.party(), Period{max(t.since, o.horizon), hop.Forever}
	} else {
		a = o.address(w.id(), &narrow)
	}
	if at < o.horizon && o.revised && o.lacksChange(v, w, a) {
		h, same := o.pastOwnerAt(a, at, v)
		return h.party(), same
	}
	if at < o.horizon {
		h, same := o.pastOwner(a, at)
		return h.party(), same
	}
	h, same := vacant, Always
	if w.hasID() {
		h, same = o.holder(&o.tenures[w.id()], a, at, v)
	}
	same.From = max(same.From, o.horizon)
	for h == vacant {
		r := o.ranges.around(a)
		if r == nil {
			return 0, same
		}
		var held Period
		h, held = o.holder(&r.tenure, &r.Address, at, v)
		a, same = &r.Address, same.within(held)
	}
	return h.party(), same
}

// fetchEnds brings the tenures of one end of a chunk into the cache, so that the misses overlap. It returns their ids.
func (o *owners) fetchEnds(flows []flow, e end) []addressID {
	n := 0
	for i := range flows {
		w := flows[i].ends[e&1]
		o.probe.ids[uint8(n)] = w.id()
		n += int(oneIf(w.hasID()))
	}
	platform.Prefetch(o.tenures, o.probe.ids[:n])
	return o.probe.ids[:n]
}

// fetchHistories is fetchEnds for flows that are likely to need more than a tenure. Each
// further miss gives the next one's address, so each has a loop of its own.
func (o *owners) fetchHistories(flows []flow, e end, v version) {
	ids := o.fetchEnds(flows, e)
	var lines [2 * chunkFlows]*timeline
	n := 0
	for _, id := range ids {
		t := &o.tenures[id]
		if t.spans != nil {
			lines[n] = t.spans
			n++
		}
		if t.newest >= v.next {
			lines[n] = &o.log.at(t.newest).before
			n++
		}
	}
	var sum uint64
	for _, l := range lines[:n] {
		sum += uint64(len(*l))
	}
	for _, l := range lines[:n] {
		if len(*l) > 0 {
			sum += uint64((*l)[0].from)
		}
	}
	keepLoads(sum)
}

// fetchSome is fetchEnds for the flows in some places.
func (o *owners) fetchSome(flows []flow, e end, places []uint8) {
	n := 0
	for _, i := range places {
		w := flows[i].ends[e&1]
		o.probe.ids[uint8(n)] = w.id()
		n += int(oneIf(w.hasID()))
	}
	platform.Prefetch(o.tenures, o.probe.ids[:n])
}
