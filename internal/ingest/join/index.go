package join

import (
	"errors"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// A read of the index takes in a gap of up to readGap bytes, which costs less than
// another call, until it is readBytes long.
const (
	readGap   = 4 << 10
	readBytes = 256 << 10
)

var errDamagedIndex = errors.New("the address index is damaged")

// An index finds a block's flows by address, without reading the log. Its records are
// on disk, and each has all that a correction needs. They say nothing of owners, so an
// index is right at every lease position.
type index struct {
	// pairs has two records for each flow between listed IPs, one for each end. A record
	// is a word, whose other end is an id.
	pairs section
	// strays has one record for each other flow. Its own end is the listed one, and the word
	// has the form of the other, whose IP follows. If neither is listed the own id is nobody,
	// and the source's form, in 4 bytes, and IP come last.
	strays section

	// table is the one that gave the ids, and listed how many IPs it had then. An index
	// keeps it when the joiner starts another.
	table  *table
	listed uint32
	book   []traits
	// unleased names the networks that the records have as address.Unleased. The first
	// lease in one of them voids the index.
	unleased []string

	place  place
	latest hop.Time
}

// nobody is the id past the table's last.
func (ix *index) nobody() addressID { return addressID(len(ix.table.slots)) }

// idOf returns the id that the records have for an IP, or false if they spell it out.
func (ix *index) idOf(a *address.Address) (addressID, bool) {
	id, found := ix.table.find(keyOf(a), a)
	return id, found && ix.table.listings[id].ordinal < ix.listed
}

// A section has records in buckets, by the high bits of their own ids.
type section struct {
	layout
	// Bucket i has the index's bytes [starts[i], starts[i+1]), whose checksum is sums[i].
	starts, sums []uint32
	// present has a bit for each 64th of each bucket's ids, which is set if one of them has
	// a record. That spares many reads.
	present []uint64
}

func (l *layout) presentBit(id addressID) uint64 {
	return 1 << (uint64(id) << 6 >> (l.lowBits & 31) % 64)
}

// buckets appends those that may have records of any of ids, which are in order.
func (s *section) buckets(dst []int, ids []addressID) []int {
	for _, id := range ids {
		b := s.bucket(id)
		if b < len(s.present) && s.present[b]&s.presentBit(id) != 0 && (len(dst) == 0 || dst[len(dst)-1] != b) {
			dst = append(dst, b)
		}
	}
	return dst
}

// allBuckets appends those that have records.
func (s *section) allBuckets(dst []int) []int {
	for b, present := range s.present {
		if present != 0 {
			dst = append(dst, b)
		}
	}
	return dst
}

// read visits the records of each of buckets, which are in order. Buf is its memory.
func (s *section) read(p place, buf *[]byte, buckets []int, visit func(bucket int, records []byte) error) error {
	for len(buckets) > 0 {
		from, n := s.starts[buckets[0]], 1
		for n < len(buckets) && s.starts[buckets[n]]-s.starts[buckets[n-1]+1] <= readGap && s.starts[buckets[n]]-from < readBytes {
			n++
		}
		size := int(s.starts[buckets[n-1]+1] - from)
		*buf = slices.Grow((*buf)[:0], size)[:size]
		if err := p.read(*buf, int(from)); err != nil {
			return err
		}
		for _, b := range buckets[:n] {
			records := (*buf)[s.starts[b]-from : s.starts[b+1]-from]
			if platform.Checksum(0, records) != s.sums[b] {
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
