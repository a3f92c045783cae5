package observe

import (
	"cmp"
	"slices"
	"sync"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
)

// packRows gives the input its rows by service, signal and path, with places for ids, and adds up those that are alike. A relay's entries
// follow its flows, in the order of their own paths. Ends has a party's count of rows after its own place. Each service's are sorted in the cache.
func (b *builder) packRows(places *hop.PerService[index], viaPlaces []index, ends []uint32) {
	for i := range b.parties {
		ends[i+1] += ends[i]
	}
	cuts := divide(len(b.rows), len(b.parties), func(party int) uint32 { return ends[party] })
	starts := slices.Clone(ends)
	b.order = slices.Grow(b.order[:0], len(b.rows))[:len(b.rows)]
	for i := range b.rows {
		end := &ends[places.Get(hop.ServiceID(b.rows[i].service))]
		b.order[*end] = uint32(i)
		*end++
	}
	parts, size := inParts(cuts, func(from, to int) *packing { return b.packPart(places, viaPlaces, starts, from, to) }), 0
	for _, p := range parts {
		size += len(p.rows)
	}
	b.Input.rows = make(packedRows, 0, size)
	for i, p := range parts {
		for service := cuts[i]; service < cuts[i+1]; service++ {
			b.starts[service+1].rows += uint32(len(b.Input.rows))
		}
		b.Input.rows, b.count, b.released = append(b.Input.rows, p.rows...), b.count+p.count, append(b.released, p.released...)
		*p = packing{rows: p.rows[:0]}
		packings.Put(p)
	}
}

// A packing has a part of those of an input.
type packing struct {
	rows     packedRows
	count    int
	released []index
}

var packings = sync.Pool{New: func() any { return new(packing) }}

// packPart packs the rows of the parties [from, to), and sets where they end within the part. Starts has their places in the order.
func (b *builder) packPart(places *hop.PerService[index], viaPlaces []index, starts []uint32, from, to int) *packing {
	// A key has a row's signal, its caller, and then its place.
	const placeBits, callerBits = 31, 30
	var (
		own, alike []row
		keys       []uint64
	)
	p := packings.Get().(*packing)
	for service := from; service < to; service++ {
		order := b.order[starts[service]:starts[service+1]]
		own, keys = slices.Grow(own[:0], len(order))[:len(order)], slices.Grow(keys[:0], len(order))[:len(order)]
		for i, at := range order { // Alone in their loop, these misses overlap.
			own[i] = b.rows[at]
		}
		for i := range own {
			r := &own[i]
			r.service, r.caller, r.via = index(service), places.Get(hop.ServiceID(r.caller)), viaPlaces[r.via]
			if s, plus, has := r.partyBehind(); has {
				r.behind = places.Get(s) + plus
			}
			keys[i] = (uint64(max(r.signal, entries))<<callerBits|uint64(r.caller))<<placeBits | uint64(i)
		}
		slices.Sort(keys)
		for i, key := range keys {
			if alike = append(alike, own[key%(1<<placeBits)]); i+1 == len(keys) || keys[i+1]>>placeBits != key>>placeBits {
				p.addSums(alike)
				alike = alike[:0]
			}
		}
		b.starts[service+1].rows = uint32(len(p.rows))
	}
	return p
}

// addSums takes the rows of one service, signal and caller.
func (p *packing) addSums(rows []row) {
	if len(rows) > 1 {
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
