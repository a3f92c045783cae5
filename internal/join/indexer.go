package join

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/hop"
	"github.com/leasemap/leasemap/internal/platform"
)

const (
	// tickAlign divides a window's length, so no tick of up to that size spans two windows.
	tickAlign = 1 << 10
	// Records are first queued by the top bits of their bucket. Each queue is then small
	// enough to be sorted, summed and written within the second-level cache.
	queueBits = 6
)

// An indexer gathers a block's flows as they are attributed, and sorts them into an index.
type indexer struct {
	index *index
	// A queue takes 2^queueShift buckets.
	queues     [1 << queueBits][]queued
	queueShift uint
	sorted     []byte
}

// queued is a record and its bucket, in 12 bytes.
type queued struct{ low, high, bucket uint32 }

// start begins the index of a block, for ids below ids.
func (x *indexer) start(b Block, ids int) {
	l := layout{idBits: uint(bits.Len(uint(ids - 1))), base: b.Earliest &^ (tickAlign - 1)}
	l.lowBits = uint(max(0, int(l.idBits)-bits.Len64(uint64(b.Flows/bucketFlows))))
	l.lowBits = min(l.lowBits, 63-1-portBits-l.idBits)
	l.tickShift = uint(max(0, bits.Len64(uint64(b.Latest-l.base))-int(64-l.tickAt())))
	buckets := (ids-1)>>l.lowBits + 1
	x.index = &index{layout: l, latest: b.Latest, starts: make([]uint32, buckets+1), sums: make([]uint32, buckets)}
	x.queueShift = uint(max(0, bits.Len(uint(buckets-1))-queueBits))
	for i := range x.queues {
		x.queues[i] = x.queues[i][:0]
	}
}

func (x *indexer) add(f flows, src, dst *ends) {
	l := x.index.layout
	low, tickShift, queueShift := l.lowBits&31, l.tickShift&63, x.queueShift&31
	mask, otherAt, tickAt := addrID(1)<<low-1, (low+1+portBits)&63, l.tickAt()&63
	queue := func(own addrID, word uint64) {
		word |= uint64(own & mask)
		q := &x.queues[own>>low>>queueShift%(1<<queueBits)]
		*q = append(*q, queued{uint32(word), uint32(word >> 32), uint32(own >> low)})
	}
	for i, t := range f.times {
		both := uint64(hop.Time(t)-l.base)>>tickShift<<tickAt | uint64(uint16(f.ports[i]))<<(low+1)
		queue(src.ids[i], both|uint64(dst.ids[i])<<otherAt)
		queue(dst.ids[i], both|uint64(src.ids[i])<<otherAt|1<<low)
	}
}

// finish writes the records of what was added to s, and returns their index.
func (x *indexer) finish(s *scratch) (ix *index, err error) {
	ix = x.index
	if ix.place, err = s.next(); err != nil {
		return nil, err
	}
	for i, first := 0, 0; first < len(ix.sums); i, first = i+1, first+1<<x.queueShift {
		if err := s.write(x.sort(x.queues[i], first, min(first+1<<x.queueShift, len(ix.sums)))); err != nil {
			return nil, err
		}
	}
	return ix, nil
}

// sort returns the records of a queue, which has the buckets [first, end), in order.
func (x *indexer) sort(queue []queued, first, end int) []byte {
	ix := x.index
	// While records are placed, next[b] is where bucket b's next one goes. It ends as
	// the start of bucket b+1.
	next, base := ix.starts[1:], ix.starts[first]
	for _, r := range queue {
		next[r.bucket]++
	}
	startsFromCounts(next[first:end])
	x.sorted = slices.Grow(x.sorted[:0], recordBytes*len(queue))[:recordBytes*len(queue)]
	sorted := x.sorted
	for _, r := range queue {
		at := &next[r.bucket]
		binary.LittleEndian.PutUint64(sorted[recordBytes*int(*at):], uint64(r.high)<<32|uint64(r.low))
		*at++
	}
	for b, from := first, uint32(0); b < end; b++ {
		ix.sums[b] = platform.Checksum(0, sorted[recordBytes*int(from):recordBytes*int(next[b])])
		from = next[b]
		next[b] += base
	}
	return sorted
}
