package join

import (
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Looking at one flow costs about as much as passing over scansPerFlow changes, or as
// following up a changed address for flowsPerChange. Up to fewChanges are always worth it.
const (
	scansPerFlow   = 32
	flowsPerChange = 4
	fewChanges     = 64
)

// suspects says which addresses may have other owners, during one block, in one version
// than in another. It may name too many, since every flow that it leads to is judged exactly.
type suspects struct {
	// all says that the changes are too many for the block, and judging every flow is cheaper.
	// So a move costs no more than its block's flows, however long the backlog of leases.
	all bool
	// listed may have an IP more than once. With all, it has none.
	listed []suspect
	// ranges, unless it is nil, has the changed ranges. Any unlisted IP in them is a suspect.
	ranges *rangeMap[struct{}]

	// changed is the last search for ranges, which blocks share.
	changed changedRanges
}

// A suspect is a listed IP. It has all that finds it in an index, so that no block need look in the table.
type suspect struct {
	key     slot
	id      addressID
	ordinal uint32
}

// changedRanges is the ranges among the changes from first to last, and the listed IPs in
// them that may be vacant or unattributed at some time since settled.
type changedRanges struct {
	rangeSearch
	ranges rangeMap[struct{}]
	ips    []suspect
}

type rangeSearch struct {
	table       *table
	listed      census
	first, last serial
	settled     hop.Time
}

// find sets s for a block that goes from version was to version is, and reports whether
// there are any suspects.
func (s *suspects) find(o *owners, b Block, was, is version, settled hop.Time) bool {
	s.listed, s.ranges = s.listed[:0], nil
	if s.all = !s.list(o, b, was, is, settled); s.all {
		s.listed, s.ranges = s.listed[:0], nil
	}
	return s.all || len(s.listed) > 0 || s.ranges != nil
}

// list fills listed and ranges. It gives up once that costs more than judging the block's flows.
func (s *suspects) list(o *owners, b Block, was, is version, settled hop.Time) bool {
	maxScans, maxListed := scansPerFlow*(int(b.Flows)+fewChanges), int(b.Flows)/flowsPerChange+fewChanges
	if int(is.next-was.next) > maxScans {
		return false
	}
	search, rangeTouches, reach := rangeSearch{table: o.table, listed: o.used, settled: settled}, false, b.reach()
	if b.Reach != 0 { // A request may have begun in a settled window.
		search.settled = min(settled, reach.From.Floor())
	}
	for n, c := range o.log.between(was.next, is.next) {
		touches := c.From < reach.Until && (c.Until > reach.From || o.mayOutlast(c, reach.From, is))
		switch {
		case c.id == noID:
			search.last, rangeTouches = n, rangeTouches || touches
			if search.first == 0 {
				search.first = search.last
			}
		case !touches:
		case len(s.listed) == maxListed:
			return false
		default:
			s.listed = append(s.listed, suspect{keyOf(&c.Address), c.id, c.ordinal})
		}
	}
	if !rangeTouches {
		return true
	}
	if len(o.slots) > maxScans { // A search for ranges passes over the whole table.
		return false
	}
	if s.changed.update(o, search); len(s.listed)+len(s.changed.ips) > maxListed {
		return false
	}
	s.ranges, s.listed = &s.changed.ranges, append(s.listed, s.changed.ips...)
	return true
}

func (r *changedRanges) update(o *owners, search rangeSearch) {
	if r.rangeSearch == search {
		return
	}
	*r = changedRanges{rangeSearch: search, ips: r.ips[:0]}
	for _, c := range o.log.between(search.first, search.last+1) {
		if c.id == noID {
			r.ranges.intern(c.Address)
		}
	}
	var spare address.Address
	for id, s := range o.slots {
		t := &o.tenures[id]
		owned := t.isSteady(version{next: o.log.first}, search.settled) && !o.leases.IsNobody(t.last.party().Service())
		if s != 0 && !owned && r.ranges.around(o.address(addressID(id), &spare)) != nil {
			r.ips = append(r.ips, suspect{s.key(), addressID(id), o.ordinals[id]})
		}
	}
}

// inRange reports whether an end that has no id is in a changed range.
func (s *suspects) inRange(w endWord, wide wideAddresses) bool {
	var narrow address.Address
	return s.ranges != nil && s.ranges.around(wide.address(w, &narrow)) != nil
}

// An idSet has a bit for each id of a table, so it is small enough to stay in the cache.
type idSet struct {
	bits []uint64
	// ids lists the members, so that emptying it costs no more than filling it.
	ids []addressID
}

// reset empties the set, and makes room for the ids up to n.
func (s *idSet) reset(n int) {
	for _, id := range s.ids {
		s.bits[id/64] = 0
	}
	s.ids = s.ids[:0]
	if len(s.bits) <= n/64 {
		s.bits = make([]uint64, n/64+1)
	}
}

func (s *idSet) add(id addressID) {
	s.bits[id/64] |= 1 << (id % 64)
	s.ids = append(s.ids, id)
}

func (s *idSet) has(id addressID) bool { return s.bits[id/64]>>(id%64)&1 == 1 }

// sieveBits gives a sieve 128 KB. With 10,000 keys, it passes 1% of the others.
const sieveBits = 20

// A sieve passes some keys of the table, and few others.
type sieve struct{ set idSet }

func (s *sieve) reset()               { s.set.reset(1<<sieveBits - 1) }
func (s *sieve) add(key slot)         { s.set.add(addressID(key.hash() >> (64 - sieveBits))) }
func (s *sieve) passes(key slot) bool { return s.set.has(addressID(key.hash() >> (64 - sieveBits))) }
