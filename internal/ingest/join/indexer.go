package join

import (
	"encoding/binary"
	"math/bits"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// An indexer sorts a block's joined flows into an index.
type indexer struct {
	layout
	latest hop.Time
	// While records are placed, next[i+1] is where bucket i's next one goes. It ends as
	// the start of bucket i+1. Before that, next[i+2] counts the records of bucket i.
	next    []uint32
	records []byte
}

// tickAlign divides a window's length, so no tick of up to that size spans two windows.
const tickAlign = 1 << 10

// start begins a block whose ids are below ids.
func (x *indexer) start(b Block, ids int) {
	l := layout{idBits: uint(bits.Len(uint(ids))), base: b.Earliest &^ (tickAlign - 1)}
	l.lowBits = uint(max(0, int(l.idBits)-bits.Len(uint(b.Flows/bucketFlows))))
	if l.tickAt() >= 64 {
		l.lowBits = 0
	}
	l.tickShift = uint(max(0, bits.Len64(uint64(b.Latest-l.base))-(64-int(l.tickAt()))))
	x.layout, x.latest, x.next = l, b.Latest, make([]uint32, ids>>l.lowBits+3)
}

// note counts one end of some flows, once that has been joined.
func (x *indexer) note(flows []flow, e end) {
	counts, low := x.next[2:], x.lowBits&31
	e &= 1
	for i := range flows {
		counts[flows[i].ends[e].id()>>low]++
	}
}

// finish returns the index of the flows that were noted, and its records.
func (x *indexer) finish(g *grid) (*index, []byte) {
	next := x.next
	for i := 1; i < len(next); i++ {
		next[i] += next[i-1]
	}
	size := recordBytes * int(next[len(next)-1])
	if cap(x.records) < size {
		x.records = platform.MakeTable[byte](size + size/8)
	}
	x.records = x.records[:size]
	for s := range stripes {
		buckets := stripeOf(next, s)
		if len(buckets) > 0 {
			platform.Warm(x.records[recordBytes*int(buckets[0]) : recordBytes*int(buckets[len(buckets)-1])])
		}
		for _, e := range [...]end{source, destination} {
			for chunk := range g.stripe(e, s) {
				x.place(chunk, e)
			}
		}
	}
	ix := &index{layout: x.layout, latest: x.latest, starts: next[:len(next)-1], sums: make([]uint32, len(next)-2)}
	for i := range ix.sums {
		ix.sums[i] = platform.Checksum(0, x.records[ix.offset(i):ix.offset(i+1)])
	}
	return ix, x.records
}

func (x *indexer) place(flows []flow, e end) {
	var words [chunkFlows]uint64
	var buckets [chunkFlows]uint32
	e &= 1
	// Multiplying by these is quicker than shifting by a variable.
	low := x.lowBits & 31
	side, other, tick := uint64(1)<<low, uint64(1)<<(low+1+portBits), uint64(1)<<x.tickAt()
	for i := range flows {
		f := &flows[i]
		words[uint8(i)] = uint64(f.time-x.base)>>(x.tickShift&63)*tick + uint64(f.ends[e^1].id())*other + (uint64(f.port())<<1|uint64(e))*side
	}
	for i := range flows {
		id := flows[i].ends[e].id()
		words[uint8(i)] |= uint64(id) & (side - 1)
		buckets[uint8(i)] = uint32(id >> low)
	}
	records, next := x.records, x.next[1:]
	for i, bucket := range buckets[:len(flows)] {
		at := recordBytes * int(next[bucket])
		next[bucket]++
		binary.LittleEndian.PutUint64(records[at:at+recordBytes:at+recordBytes], words[i])
	}
}
