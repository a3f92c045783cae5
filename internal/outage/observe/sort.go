package observe

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/outage"
)

// A grouping has the places of some items, by party.
type grouping struct{ order, starts []uint32 }

// group sorts so many items by their parties, in the memory of order.
func group(order *[]uint32, items, parties int, partyOf func(item int) index) grouping {
	*order = slices.Grow((*order)[:0], items)[:items]
	starts := make([]uint32, parties+2)
	for i := range items {
		starts[partyOf(i)+2]++
	}
	for i := range parties {
		starts[i+2] += starts[i+1]
	}
	for i := range items {
		end := &starts[partyOf(i)+1]
		(*order)[*end] = uint32(i)
		*end++
	}
	return grouping{*order, starts[:parties+1]}
}

func (g grouping) of(party int) []uint32 { return g.order[g.starts[party]:g.starts[party+1]] }

// packRows gives the input its rows by service, signal and path, with places for ids, and adds up those that are alike. A relay's entries
// follow its flows, in the order of their own paths. Each service's are sorted in the cache.
func (b *builder) packRows(places *hop.PerService[index], viaPlaces []index) {
	rows := group(&b.order[0], len(b.rows), len(b.parties), func(i int) index { return places.Get(hop.ServiceID(b.rows[i].service)) })
	runs := group(&b.order[1], len(b.direct), len(b.parties), func(i int) index { return places.Get(b.direct[i].path.Callee) })
	before := slices.Clone(rows.starts)
	for party := range b.parties {
		before[party+1] = before[party] + uint32(len(rows.of(party)))
		for _, i := range runs.of(party) {
			before[party+1] += uint32(len(b.direct[i].rows))
		}
	}
	cuts := divide(int(before[len(b.parties)]), len(b.parties), func(party int) uint32 { return before[party] })
	parts, size := inParts(cuts, func(from, to int) *packing {
		p := packings.Get().(*packing)
		p.sums.reset(len(b.parties))
		for service := from; service < to; service++ {
			p.gather(b, places, viaPlaces, rows.of(service), runs.of(service))
			p.pack(index(service))
			b.starts[service+1].rows = uint32(len(p.rows))
		}
		return p
	}), 0
	for _, p := range parts {
		size += len(p.rows)
	}
	b.Input.rows = make(packedRows, 0, size)
	for i, p := range parts {
		for service := cuts[i]; service < cuts[i+1]; service++ {
			b.starts[service+1].rows += uint32(len(b.Input.rows))
		}
		b.Input.rows, b.count, b.released = append(b.Input.rows, p.rows...), b.count+p.count, append(b.released, p.released...)
		p.rows, p.count, p.released = p.rows[:0], 0, nil
		packings.Put(p)
	}
}

// A packing has a part of those of an input.
type packing struct {
	rows     packedRows
	count    int
	released []index

	// The service in hand has the flows of its direct runs in sums, and its other rows in own.
	sums       callerSums
	own, alike []row
	keys       []uint64
}

var packings = sync.Pool{New: func() any { return new(packing) }}

// gather takes one service's rows and direct runs in hand.
func (p *packing) gather(b *builder, places *hop.PerService[index], viaPlaces []index, rows, runs []uint32) {
	p.own = slices.Grow(p.own[:0], len(rows))[:len(rows)]
	for i, at := range rows { // Alone in their loop, these misses overlap.
		p.own[i] = b.rows[at]
	}
	for i := range p.own {
		r := &p.own[i]
		r.caller, r.via = places.Get(hop.ServiceID(r.caller)), viaPlaces[r.via]
		if s, plus, has := r.partyBehind(); has {
			r.behind = places.Get(s) + plus
		}
	}
	for _, at := range runs {
		own := &b.direct[at]
		byPort, port := own.path.Kind == hop.Failure, cmp.Or(own.path.Port, scanned)
		for _, r := range own.rows {
			if r.Flows <= 0 || r.Caller.Middlebox() {
				continue
			}
			caller, n := places.Get(r.Caller.Service()), outage.Count{Calls: r.Flows, Bad: r.Failed}
			if byPort { // These move from the row that has no port.
				p.own = append(p.own, row{Count: n, caller: caller, port: port})
				n = outage.Count{Calls: -n.Calls, Bad: -n.Bad}
			}
			p.sums.add(caller, n)
		}
	}
}

// pack adds the service in hand.
func (p *packing) pack(service index) {
	// A key has a row's signal, its caller, and then its place.
	const placeBits, callerBits = 31, 30
	keyOf := func(s signal, caller index) uint64 { return uint64(max(s, entries))<<callerBits | uint64(caller) }
	p.keys = slices.Grow(p.keys[:0], len(p.own))[:len(p.own)]
	for i := range p.own {
		p.own[i].service = service
		p.keys[i] = keyOf(p.own[i].signal, p.own[i].caller)<<placeBits | uint64(i)
	}
	keys := p.keys
	slices.Sort(keys)
	packAlike := func(alike []row) {
		for first := keys[0] >> placeBits; len(keys) > 0 && keys[0]>>placeBits == first; keys = keys[1:] {
			alike = append(alike, p.own[keys[0]%(1<<placeBits)])
		}
		p.addSums(alike)
		p.alike = alike[:0]
	}
	for caller, n := range p.sums.drain {
		key := keyOf(flows, caller)
		for len(keys) > 0 && keys[0]>>placeBits < key {
			packAlike(p.alike)
		}
		if r := (row{Count: n, service: service, caller: caller}); len(keys) > 0 && keys[0]>>placeBits == key {
			packAlike(append(p.alike, r))
		} else if n.Calls > 0 {
			p.rows, p.count = p.rows.with(&r), p.count+1
		}
	}
	for len(keys) > 0 {
		packAlike(p.alike)
	}
}

// callerSums adds up counts by the caller's place, and gives them back in order with no sort.
type callerSums struct {
	counts []outage.Count
	// used has a bit for each count, and usedWords one for each word of those.
	used, usedWords []uint64
}

// reset makes room for so many callers. All counts are zero after a drain.
func (s *callerSums) reset(callers int) {
	if len(s.counts) < callers {
		s.counts, s.used = make([]outage.Count, callers+callers/8), make([]uint64, (callers+callers/8)/64+1)
	}
	s.usedWords = make([]uint64, callers/(64*64)+1)
}

func (s *callerSums) add(caller index, n outage.Count) {
	sum := &s.counts[caller]
	sum.Calls, sum.Bad = sum.Calls+n.Calls, sum.Bad+n.Bad
	s.used[caller/64] |= 1 << (caller % 64)
	s.usedWords[caller/(64*64)] |= 1 << (caller / 64 % 64)
}

// drain yields all that were added to, and empties them.
func (s *callerSums) drain(yield func(index, outage.Count) bool) {
	for i := range s.usedWords {
		for words := &s.usedWords[i]; *words != 0; *words &= *words - 1 {
			word := i*64 + bits.TrailingZeros64(*words)
			for used := &s.used[word]; *used != 0; *used &= *used - 1 {
				caller := word*64 + bits.TrailingZeros64(*used)
				if !yield(index(caller), s.counts[caller]) {
					return
				}
				s.counts[caller] = outage.Count{}
			}
		}
	}
}

// addSums takes the rows of one service, signal and caller.
func (p *packing) addSums(rows []row) {
	if len(rows) > 2 || len(rows) == 2 && rows[0].compare(&rows[1]) > 0 {
		slices.SortFunc(rows, func(a, b row) int { return a.compare(&b) })
	}
	for i := range rows {
		r := &rows[i]
		switch {
		case i+1 < len(rows) && r.compare(&rows[i+1]) == 0:
			rows[i+1].Calls, rows[i+1].Bad = rows[i+1].Calls+r.Calls, rows[i+1].Bad+r.Bad
			rows[i+1].parked = rows[i+1].parked && r.parked
		case r.Calls > 0 || r.signal == answered:
			p.rows, p.count = p.rows.with(r), p.count+1
			if n := len(p.released); r.released && (n == 0 || p.released[n-1] != r.service) {
				p.released = append(p.released, r.service)
			}
		}
	}
}

// compare orders the rows of one caller.
func (r *row) compare(s *row) int {
	if x, y := r.pathOrder(), s.pathOrder(); x != y {
		return cmp.Compare(x, y)
	}
	if r.behind != s.behind || r.via != s.via {
		return cmp.Compare(uint64(r.behind)<<32|uint64(r.via), uint64(s.behind)<<32|uint64(s.via))
	}
	return cmp.Compare(uint64(r.port)<<1|packed.Bit(r.released), uint64(s.port)<<1|packed.Bit(s.released))
}

func (r *row) pathOrder() uint64 {
	own := uint64(r.via)
	if r.signal == entries {
		own = 0
	}
	return own<<24 | packed.Bit(r.relay)<<20 | uint64(r.relayPort)<<4 | uint64(r.signal)
}
