package join

import (
	"maps"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const (
	// Up to maxMisses wait to be looked up together, at 4 MB, since that reads each block of the lease archive about once.
	maxMisses = 1 << 16
	// The cache of owners is emptied at maxFormerSpans, or about 30 MB if no address has had any.
	maxFormerSpans = 1 << 18
)

// A miss is a failed flow to an address that had no owner then.
type miss struct {
	to   address.Address
	time hop.Time
	// key has its caller and port. findLastOwners makes it that of the miss's row.
	key   hop.Key
	asked formerKey
}

func (o *owners) isMiss(marks uint32, callee hop.Party) bool {
	return isFailure(marks) && o.leases.IsNobody(callee.Service())
}

// soughtFrom returns the first time whose owner may be the last for a flow.
func soughtFrom(at hop.Time) hop.Time { return max(0, at.Floor().Add(-hop.ReleasedFor)) }

// A formerKey names one state of an address's history, and so no change need clear the cache.
type formerKey struct {
	address.Address
	// newest is the last change of the address or of a range around it. If the version lacks that, lacking is the position after it.
	newest  serial
	lacking lease.Position
}

func (o *owners) formerKey(a address.Address, v version) formerKey {
	k := formerKey{Address: a}
	if id, listed := o.find(keyOf(&a), &a); listed {
		k.newest = o.tenures[id].newest
	}
	for r := o.ranges.around(&a); r != nil; r = o.ranges.around(&r.Address) {
		k.newest = max(k.newest, r.newest)
	}
	if k.newest >= v.next {
		k.lacking = v.position + 1
	}
	return k
}

// lastOwner returns the last owner for a flow, or zero, if some spans reach far enough back to tell. An
// address that they give an owner at the flow's time was only given up as doubtful, and has none.
func (o *owners) lastOwner(spans []lease.Span, at hop.Time) (owner hop.Party, known bool) {
	after := sort.Search(len(spans), func(i int) bool { return spans[i].From > at })
	for i := after - 1; i >= 0; i-- {
		if s := spans[i]; !o.leases.IsNobody(s.Party.Service()) {
			return s.Party * hop.Party(oneIf(i < after-1)), true
		} else if s.From <= soughtFrom(at) {
			return 0, true
		}
	}
	return 0, false
}

// findLastOwners returns, in their memory, the misses that have a last owner in version v, with their keys.
// It asks memory first, and the archive only for the addresses that have had no owner since the horizon.
func (o *owners) findLastOwners(misses []miss, v version) []miss {
	if len(misses) == 0 {
		return misses
	}
	if o.former == nil || o.formerSpans > maxFormerSpans {
		o.former, o.formerSpans = map[formerKey][]lease.Span{}, 0
	}
	for i := range misses {
		misses[i].asked = o.formerKey(misses[i].to, v)
	}
	for _, floor := range [...]hop.Time{o.leases.Horizon(), 0} {
		from, wanted := hop.Forever, map[address.Address]formerKey{}
		for i := range misses {
			m := &misses[i]
			if _, known := o.lastOwner(o.former[m.asked], m.time); !known && m.time >= floor {
				from, wanted[m.to] = min(from, max(floor, soughtFrom(m.time))), m.asked
			}
		}
		err := o.leases.OwnersOf(slices.SortedFunc(maps.Keys(wanted), address.Address.Compare), v.position, from, hop.Forever, func(a address.Address, spans []lease.Span) {
			if had := o.former[wanted[a]]; had == nil || spans[0].From < had[0].From {
				o.former[wanted[a]], o.formerSpans = slices.Clone(spans), o.formerSpans+len(spans)-len(had)
			}
		})
		if err != nil {
			o.err = err
			return misses[:0]
		}
	}
	found := misses[:0]
	for _, m := range misses {
		if owner, _ := o.lastOwner(o.former[m.asked], m.time); owner != 0 {
			m.key = hop.PortKey(m.key.Caller(), owner, m.key.Port())
			found = append(found, m)
		}
	}
	return found
}

// addReleased adds n for each miss that findLastOwners has returned.
func (t *Tally) addReleased(misses []miss, n int64) {
	for i := range misses {
		c := t.counters(deltaKey{window: misses[i].time.Window(), kind: hop.Released})
		for m := range c {
			c[m].reserve(1, dense)
			c[m].put([]hop.Key{misses[i].key}, n)
		}
	}
}

// noteFailures counts the last chunk's failed flows by IP, and takes its misses for countMisses.
func (j *Joiner) noteFailures(t *Tally, flows []flow, hops []hop.Key) {
	var spare address.Address
	j.failures = j.failures[:0]
	for _, i := range j.decoder.marked {
		if !isFailure(j.decoder.marks[i]) || flows[i].time < j.mover.portsFrom {
			continue
		}
		to, callee, port := j.addressOf(flows[i].ends[destination], &spare), hops[i].Callee(), uint16(j.decoder.ports[i])
		if hasIP(callee) && flows[i].time >= j.mover.ipsFrom {
			j.failures = append(j.failures, failedAt{flows[i].time.Window(), hop.IPKey(hop.HashIP(to.IP), callee, port)})
		}
		if j.owners.leases.IsNobody(callee.Service()) {
			j.misses = append(j.misses, miss{to: *to, time: flows[i].time, key: hops[i].WithPort(port)})
		}
	}
	t.addFailedAt(j.failures, 1)
	if len(j.misses) >= maxMisses {
		j.countMisses(t)
	}
}

func (j *Joiner) countMisses(t *Tally) {
	t.addReleased(j.owners.findLastOwners(j.misses, j.at), 1)
	j.misses = j.misses[:0]
}

// appendMiss appends a flow that has been found, if it is a miss with these owners.
func (m *mover) appendMiss(dst []miss, f *flow, caller, callee hop.Party) []miss {
	t := m.book[f.code()]
	if !m.owners.isMiss(t.marks(), callee) || f.time < m.portsFrom {
		return dst
	}
	var spare address.Address
	return append(dst, miss{to: *m.owners.addressOf(f.ends[destination], m.wide, &spare), time: f.time, key: hop.PortKey(caller, 0, t.port())})
}

// mayOutlast reports whether a change that is over by a time may still give flows from then on another last owner.
func (o *owners) mayOutlast(c *change, from hop.Time, v version) bool {
	if c.Until <= soughtFrom(from) {
		return false
	}
	if c.id == noID || c.Until < o.horizon {
		return true
	}
	next, _ := o.owner(idSpace|endWord(c.id), nil, c.Until, v)
	return o.leases.IsNobody(next.Service())
}
