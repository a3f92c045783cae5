package join

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/hop"
	"github.com/leasemap/leasemap/internal/platform"
)

// An indexer gathers a block's flows as they are attributed, and sorts them into an index.
type indexer struct {
	flows   []indexedFlow
	records []byte
	// base and shift fit the block's times in 32 bits.
	base  hop.Time
	shift uint
}

type indexedFlow struct {
	src, dst addrID
	tick     uint32
	port     uint16
}

// tickAlign divides a window's length, so no tick of up to that size spans two windows.
const tickAlign = 1 << 10

func (x *indexer) start(b Block) {
	x.base = b.Earliest &^ (tickAlign - 1)
	x.shift = uint(max(0, bits.Len64(uint64(b.Latest-x.base))-32))
	x.flows = slices.Grow(x.flows[:0], int(b.Flows))
}

func (x *indexer) add(f flows, src, dst *ends) {
	n := len(x.flows)
	x.flows = x.flows[:n+len(f.times)]
	added := x.flows[n:]
	for i, t := range f.times {
		added[i] = indexedFlow{src.ids[i], dst.ids[i], uint32((hop.Time(t) - x.base) >> (x.shift & 63)), uint16(f.ports[i])}
	}
}

// finish returns the index of what was added, and its records. Ids are below ids.
func (x *indexer) finish(b Block, ids int) (*index, []byte) {
	l := layout{idBits: uint(bits.Len(uint(ids))), base: x.base}
	l.lowBits = uint(max(0, int(l.idBits)-bits.Len(uint(len(x.flows)/bucketFlows))))
	if l.tickAt() >= 64 {
		l.lowBits = 0
	}
	drop := uint(max(0, bits.Len64(uint64(b.Latest-x.base)>>x.shift)-(64-int(l.tickAt()))))
	l.tickShift = x.shift + drop

	// While records are placed, next[i+1] is where bucket i's next one goes. It ends
	// as the start of bucket i+1.
	next, low := make([]uint32, ids>>l.lowBits+3), l.lowBits&31
	for _, f := range x.flows {
		next[f.src>>low+2]++
		next[f.dst>>low+2]++
	}
	for i := 1; i < len(next); i++ {
		next[i] += next[i-1]
	}
	size := 2 * recordBytes * len(x.flows)
	if cap(x.records) < size {
		x.records = platform.MakeTable[byte](size + size/4)
	}
	x.records = x.records[:size]
	records, mask, otherAt, tickAt := x.records, addrID(1)<<low-1, (low+1+portBits)&63, l.tickAt()&63
	for _, f := range x.flows {
		both := uint64(f.tick>>drop)<<tickAt | uint64(f.port)<<(low+1)
		at := &next[f.src>>low+1]
		binary.LittleEndian.PutUint64(records[recordBytes*int(*at):], both|uint64(f.dst)<<otherAt|uint64(f.src&mask))
		*at++
		at = &next[f.dst>>low+1]
		binary.LittleEndian.PutUint64(records[recordBytes*int(*at):], both|uint64(f.src)<<otherAt|uint64(f.dst&mask)|1<<low)
		*at++
	}
	ix := &index{layout: l, latest: b.Latest, starts: next[:len(next)-1], sums: make([]uint32, len(next)-2)}
	for i := range ix.sums {
		ix.sums[i] = platform.Checksum(0, records[ix.offset(i):ix.offset(i+1)])
	}
	return ix, records
}
