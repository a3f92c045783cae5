package join

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/hop"
	"github.com/leasemap/leasemap/internal/platform"
)

const (
	recordBytes = 8
	portBits    = 16
	// bucketFlows sets the number of buckets, a power of two. Each then has 64 to 128
	// records on average, and costs 8 bytes of memory.
	bucketFlows = 64
	// A read of the index takes in a gap of up to readGap bytes, which costs less
	// than another call, until it is readBytes long.
	readGap   = 4 << 10
	readBytes = 256 << 10
)

var errDamagedIndex = errors.New("the address index is damaged")

// An index finds a block's flows by address, without reading the log. It has a record
// for each end of each flow, on disk, in buckets by that end's id.
//
// A record is all that a correction needs. From its lowest bit, it has: the low bits
// of this end's id, whether this end is the destination, the destination's port, the
// other end's id, and the time in as many bits as are left.
type index struct {
	layout
	place  place
	latest hop.Time
	// generation is that of the ids in the records.
	generation int
	// Bucket i has records [starts[i], starts[i+1]), whose checksum is sums[i].
	starts, sums []uint32
}

type layout struct {
	lowBits, idBits uint
	// A record's time is in ticks of 2^tickShift ns since base.
	base      hop.Time
	tickShift uint
}

func (l *layout) tickAt() uint { return l.lowBits + 1 + portBits + l.idBits }

// A record is one end of one flow, whose time is between first and last.
type record struct {
	own, other  addrID
	ownIsDst    bool
	port        uint16
	first, last hop.Time
}

func (l *layout) own(bucket int, word uint64) addrID {
	return addrID(bucket<<l.lowBits) | addrID(word)&(1<<l.lowBits-1)
}

func (l *layout) unpack(bucket int, word uint64) record {
	first := l.base + hop.Time(word>>l.tickAt())<<l.tickShift
	rest := word >> l.lowBits
	return record{
		own: l.own(bucket, word), ownIsDst: rest&1 == 1, port: uint16(rest >> 1),
		other: addrID(rest>>(1+portBits)) & (1<<l.idBits - 1),
		first: first, last: first + 1<<l.tickShift - 1,
	}
}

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

func (ix *index) offset(bucket int) int { return recordBytes * int(ix.starts[bucket]) }

// buckets appends those that have records and may hold any of ids, which are in order.
func (ix *index) buckets(dst []int, ids []addrID) []int {
	for _, id := range ids {
		b := int(id >> ix.lowBits)
		if b < len(ix.sums) && ix.starts[b] < ix.starts[b+1] && (len(dst) == 0 || dst[len(dst)-1] != b) {
			dst = append(dst, b)
		}
	}
	return dst
}

// read visits the records of each of buckets, which are in order. Buf is its memory.
func (ix *index) read(buf *[]byte, buckets []int, visit func(bucket int, records []byte) error) error {
	for len(buckets) > 0 {
		from, n := ix.offset(buckets[0]), 1
		for n < len(buckets) && ix.offset(buckets[n])-ix.offset(buckets[n-1]+1) <= readGap && ix.offset(buckets[n])-from < readBytes {
			n++
		}
		size := ix.offset(buckets[n-1]+1) - from
		*buf = slices.Grow((*buf)[:0], size)[:size]
		if err := ix.place.read(*buf, from); err != nil {
			return err
		}
		for _, b := range buckets[:n] {
			records := (*buf)[ix.offset(b)-from : ix.offset(b+1)-from]
			if platform.Checksum(0, records) != ix.sums[b] {
				return errDamagedIndex
			}
			if err := visit(b, records); err != nil {
				return err
			}
		}
		buckets = buckets[n:]
	}
	return nil
}
