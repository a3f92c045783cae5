package observe

import (
	"cmp"
	"math/bits"
	"slices"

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
		p := packings.get()
		p.sums.reset(len(b.parties))
		for service := from; service < to; service++ {
			p.gather(b, places, viaPlaces, rows.of(service), runs.of(service))
			p.pack(index(service), len(b.parties))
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
		packings.put(p)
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
	placeMask  uint64
	// touched keeps the loads that warm the cache from being optimized away.
	touched int64
}

var packings spares[packing]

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
	for _, at := range runs { // Likewise.
		p.touched += b.direct[at].rows[0].Flows + int64(b.direct[at].path.Port)
	}
	for _, at := range runs {
		own := &b.direct[at]
		byPort, port := own.path.Kind == hop.Failure, cmp.Or(own.path.Port, scanned)
		for i := range own.rows {
			r := &own.rows[i]
			if r.Flows <= 0 || r.Caller.Middlebox() {
				continue
			}
			caller := places.Get(r.Caller.Service())
			sum := p.sums.of(caller)
			switch {
			case !byPort:
				sum.Calls, sum.Bad = sum.Calls+r.Flows, sum.Bad+r.Failed
				continue
			case sum.port == 0:
				sum.port, sum.atPort = port, outage.Count{Calls: r.Flows, Bad: r.Failed}
			default:
				p.own = append(p.own, row{Count: outage.Count{Calls: r.Flows, Bad: r.Failed}, caller: caller, port: port})
			}
			sum.Calls, sum.Bad = sum.Calls-r.Flows, sum.Bad-r.Failed // These move from the row that has no port.
		}
	}
}

// sortOwn gives the service in hand its keys. Each has a row's signal and caller, which keyOf gives, then so many bits, which end in its place.
func (p *packing) sortOwn(service index, parties int) (low int) {
	placeBits, behindBits := bits.Len(uint(len(p.own))), bits.Len(uint(parties))
	if bits.Len64(keyOf(signals, index(parties)))+behindBits+placeBits > 64 { // They only spare addSums its sort.
		behindBits = 0
	}
	p.keys = slices.Grow(p.keys[:0], len(p.own))[:len(p.own)]
	for i := range p.own {
		r := &p.own[i]
		r.service = service
		p.keys[i] = (keyOf(r.signal, r.caller)<<behindBits|uint64(r.behind)%(1<<behindBits))<<placeBits | uint64(i)
	}
	slices.Sort(p.keys)
	p.placeMask = 1<<placeBits - 1
	return behindBits + placeBits
}

func keyOf(s signal, caller index) uint64 {
	return uint64(max(s, entries))*(hop.MaxServices+1) + uint64(caller)
}

// pack adds the service in hand.
func (p *packing) pack(service index, parties int) {
	low := p.sortOwn(service, parties)
	keys := p.keys
	packAlike := func(alike []row) {
		for first := keys[0] >> low; len(keys) > 0 && keys[0]>>low == first; keys = keys[1:] {
			alike = append(alike, p.own[keys[0]&p.placeMask])
		}
		p.addSums(alike)
		p.alike = alike[:0]
	}
	direct := [2]row{{service: service}, {service: service}}
	for caller, sum := range p.sums.drain {
		key, own := keyOf(flows, caller), direct[:1+packed.Bit(sum.port != 0)]
		direct[0].caller, direct[0].Count = caller, sum.Count
		direct[1].caller, direct[1].Count, direct[1].port = caller, sum.atPort, sum.port
		for len(keys) > 0 && keys[0]>>low < key {
			packAlike(p.alike)
		}
		if len(keys) > 0 && keys[0]>>low == key {
			packAlike(append(p.alike, own...))
			continue
		}
		for i := range own {
			p.add(&own[i])
		}
	}
	for len(keys) > 0 {
		packAlike(p.alike)
	}
}

// A callerSum has a plain caller's direct flows: those that failed at one port, unless that is 0, and those with no port.
type callerSum struct {
	outage.Count
	atPort outage.Count
	port   uint16
}

// callerSums has those by the caller's place, and gives them back in order with no sort.
type callerSums struct {
	counts []callerSum
	// used has a bit for each count, and usedWords one for each word of those.
	used, usedWords []uint64
}

// reset makes room for so many callers. All counts are zero after a drain.
func (s *callerSums) reset(callers int) {
	if len(s.counts) < callers {
		s.counts, s.used = make([]callerSum, callers+callers/8), make([]uint64, (callers+callers/8)/64+1)
	}
	s.usedWords = make([]uint64, callers/(64*64)+1)
}

func (s *callerSums) of(caller index) *callerSum {
	s.used[caller/64] |= 1 << (caller % 64)
	s.usedWords[caller/(64*64)] |= 1 << (caller / 64 % 64)
	return &s.counts[caller]
}

// drain yields all that were added to, and empties them.
func (s *callerSums) drain(yield func(index, *callerSum) bool) {
	for i := range s.usedWords {
		for words := &s.usedWords[i]; *words != 0; *words &= *words - 1 {
			word := i*64 + bits.TrailingZeros64(*words)
			for used := &s.used[word]; *used != 0; *used &= *used - 1 {
				caller := word*64 + bits.TrailingZeros64(*used)
				if !yield(index(caller), &s.counts[caller]) {
					return
				}
				s.counts[caller] = callerSum{}
			}
		}
	}
}

// addSums takes the rows of one service, signal and caller.
func (p *packing) addSums(rows []row) {
	for i := 1; i < len(rows); i++ {
		if rows[i-1].compare(&rows[i]) > 0 {
			slices.SortFunc(rows, func(a, b row) int { return a.compare(&b) })
			break
		}
	}
	for i := range rows {
		if r := &rows[i]; i+1 < len(rows) && r.compare(&rows[i+1]) == 0 {
			rows[i+1].Calls, rows[i+1].Bad = rows[i+1].Calls+r.Calls, rows[i+1].Bad+r.Bad
			rows[i+1].parked = rows[i+1].parked && r.parked
		} else {
			p.add(r)
		}
	}
}

// add takes the next row, unless it says nothing.
func (p *packing) add(r *row) {
	if r.Calls <= 0 && r.signal != answered {
		return
	}
	p.rows, p.count = p.rows.with(r), p.count+1
	if n := len(p.released); r.released && (n == 0 || p.released[n-1] != r.service) {
		p.released = append(p.released, r.service)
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
