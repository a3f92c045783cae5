package join

import (
	"errors"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

const (
	recordBytes = 8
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
