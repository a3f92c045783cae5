package join

import (
	"errors"
	"math/bits"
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

// An index finds a block's flows by address, without reading the log. It has a record for
// each end of each flow, on disk, with all that a correction needs. Records say nothing of
// owners, so an index is right at every lease position.
type index struct {
	layout
	// Records are in buckets, by the high bits of their own ends' ids. Bucket i has the
	// bytes [starts[i], starts[i+1]), whose checksum is sums[i].
	starts, sums []uint32
	// present has a bit for each id, or for a few, which is set if one of them has a record. Most
	// changes are of addresses that a block lacks, above all where leases come from other regions.
	present []uint64

	// table is the one that gave the ids, and listed how many IPs it had then. An index
	// keeps it when the joiner starts another.
	table  *table
	listed census
	book   []traits
	// networks has the ids in the records. A change voids the index, as with a network's first lease.
	networks map[string]address.Network

	// requests is nil unless the block has any.
	requests *requestIndex

	place  place
	latest hop.Time
}

// idOf returns the id that the records have for an IP that t lists.
func (ix *index) idOf(t *table, s suspect) addressID {
	if t != ix.table {
		var found bool
		var spare address.Address
		if s.id, found = ix.table.find(s.key, t.address(s.id, &spare)); !found {
			return ix.hashedID(s.key)
		}
		s.ordinal = ix.table.ordinals[s.id]
	}
	if s.ordinal < *ix.listed.of(s.key) {
		return s.id
	}
	return ix.hashedID(s.key)
}

// presentBits bounds a bucket's part of present, at 32 bytes.
const presentBits = 8

// presentScale times an id has the place of its bit from bit 32 on.
func (l *layout) presentScale() uint64 { return 1 << 32 >> (max(l.lowBits, presentBits) - presentBits) }

func (l *layout) makePresent() []uint64 {
	return make([]uint64, uint64(l.ids)*l.presentScale()>>32/64+1)
}

func setPresent(present []uint64, id addressID, scale uint64) {
	bit := uint64(id) * scale >> 32
	present[bit/64] |= 1 << (bit % 64)
}

// buckets appends, in order, those that may have records of any of ids, or of any id from
// rest on. Wanted is its memory.
func (ix *index) buckets(dst []int, ids []addressID, rest addressID, wanted *idSet) []int {
	first, scale := len(ix.sums), ix.presentScale()
	if rest != noID {
		first = ix.bucket(rest)
	}
	wanted.reset(first)
	for _, id := range ids {
		if b, bit := ix.bucket(id), uint64(id)*scale>>32; b < first && ix.present[bit/64]>>(bit%64)&1 != 0 {
			wanted.add(addressID(b))
		}
	}
	for i, word := range wanted.bits[:first/64+1] {
		for ; word != 0; word &= word - 1 {
			dst = append(dst, 64*i+bits.TrailingZeros64(word))
		}
	}
	for b := first; b < len(ix.sums); b++ {
		if ix.starts[b] < ix.starts[b+1] {
			dst = append(dst, b)
		}
	}
	return dst
}

// read visits the records of each of buckets, which are in order. Buf is its memory.
func (ix *index) read(buf *[]byte, buckets []int, visit func(bucket int, records []byte) error) error {
	for len(buckets) > 0 {
		from, n := ix.starts[buckets[0]], 1
		for n < len(buckets) && ix.starts[buckets[n]]-ix.starts[buckets[n-1]+1] <= readGap && ix.starts[buckets[n]]-from < readBytes {
			n++
		}
		size := int(ix.starts[buckets[n-1]+1] - from)
		*buf = slices.Grow((*buf)[:0], size)[:size]
		if err := ix.place.read(*buf, int(from)); err != nil {
			return err
		}
		for _, b := range buckets[:n] {
			records := (*buf)[ix.starts[b]-from : ix.starts[b+1]-from]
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
