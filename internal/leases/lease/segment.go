package lease

import (
	"bytes"
	"fmt"
	"iter"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A file holds 1, 12 or 144 consecutive cuts. With a cut every 3 minutes the largest
// covers 7.2 hours, so 30 days take 100 of those and at most 22 smaller ones.
const (
	mergeWidth  = 12
	largestFile = mergeWidth * mergeWidth
	// widestFile is how far apart the horizons of files may be for them to be merged, so that
	// a file leaves soon after its oldest records have, even if cuts are rare or a replay is fast.
	widestFile = 12 * time.Hour
)

// A cutRange is the cuts First to Last, both included. They count from 1. It names
// a file: any replica's file of that name holds the same records.
type cutRange struct{ First, Last uint64 }

const fileNameFormat = "leases-%010d-%010d"

func (r cutRange) name() string { return fmt.Sprintf(fileNameFormat, r.First, r.Last) }

func parseName(name string) (r cutRange, ok bool) {
	_, err := fmt.Sscanf(name, fileNameFormat, &r.First, &r.Last)
	return r, err == nil && r.name() == name
}

func (r cutRange) contains(o cutRange) bool { return r.First <= o.First && o.Last <= r.Last }

// parent returns the range that r gets merged into, if there is one.
func (r cutRange) parent() (cutRange, bool) {
	width := (r.Last - r.First + 1) * mergeWidth
	first := (r.First-1)/width*width + 1
	return cutRange{first, first + width - 1}, width <= largestFile
}

// segmentInfo is what a snapshot says of a segment.
type segmentInfo struct {
	cutRange
	// The records count from before Horizon, and no time from then on needs them.
	Horizon hop.Time
	// Packed holds the sorted records until they are in a file.
	Packed []byte
	// Squeezed has those that follow Packed in a large cut, in compressed blocks.
	Squeezed []squeezed `cbor:",omitempty"`
}

// A squeezed block has the records of the addresses First to Last, of which either may go on in its neighbour.
type squeezed struct {
	_           struct{} `cbor:",toarray"`
	First, Last address.Address
	Data        []byte
}

// isBounded is false for a block that release 0.6.0 has stored, or must be able to read.
func (b *squeezed) isBounded() bool { return b.Last != address.Address{} }

// MarshalCBOR writes a block with no bounds as that release did.
func (b squeezed) MarshalCBOR() ([]byte, error) {
	if !b.isBounded() {
		return codec.EncodeValue(b.Data)
	}
	return codec.EncodeGrown(&b, 3)
}

// UnmarshalCBOR reads either form.
func (b *squeezed) UnmarshalCBOR(data []byte) error {
	type fields squeezed
	if !codec.IsArray(data) {
		return codec.DecodeValue(data, &b.Data)
	}
	return codec.DecodeValue(data, (*fields)(b))
}

// A segment is a part of the archive. Only its atomic fields change.
type segment struct {
	segmentInfo
	// index is the file's, loaded on first use.
	index atomic.Pointer[[]block]
	// names is nil until a chore has read the whole file.
	names atomic.Pointer[claimNames]
	// damaged is set by whoever fails to read the file.
	damaged atomic.Bool
}

// readArchive returns the sorted addresses' archived records that may matter from from on.
func (t *Table) readArchive(segments []*segment, addresses []address.Address, from hop.Time) ([]record, error) {
	var found []record
	for _, s := range segments {
		if s.Horizon <= from {
			continue
		}
		err := t.readSegment(s, addresses, func(records []record) {
			for _, r := range records {
				r.workload, r.details = bytes.Clone(r.workload), bytes.Clone(r.details) // Or they would pin the block.
				found = append(found, r)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// readSegment calls visit with the sorted records of each of the sorted addresses
// that has any. The slice is reused.
func (t *Table) readSegment(s *segment, addresses []address.Address, visit func([]record)) error {
	if len(addresses) == 0 {
		return nil
	}
	var group []record
	flush := func() {
		if len(group) > 0 {
			visit(group)
			group = group[:0]
		}
	}
	rest := addresses
	for r, err := range t.records(s, addresses) {
		if err != nil {
			return err
		}
		for len(rest) > 0 && rest[0].Compare(r.addr) < 0 {
			flush()
			rest = rest[1:]
		}
		if len(rest) == 0 {
			break
		}
		if r.addr == rest[0] {
			group = append(group, r)
		}
	}
	flush()
	return nil
}

// records yields, in order, the records of the blocks that may hold one of the
// sorted addresses, or of all blocks if those are nil. An error ends it.
func (t *Table) records(s *segment, addresses []address.Address) iter.Seq2[record, error] {
	return t.recordsIn(s, func(b *block) bool {
		i, _ := slices.BinarySearchFunc(addresses, b.first, address.Address.Compare)
		return addresses == nil || i < len(addresses) && addresses[i].Compare(b.last) <= 0
	})
}

// recordsIn yields, in order, at least the records of the wanted blocks. An error ends it.
func (t *Table) recordsIn(s *segment, wanted func(*block) bool) iter.Seq2[record, error] {
	return func(yield func(record, error) bool) {
		var malformed error
		visit := func(packed []byte) bool {
			for len(packed) > 0 {
				var r record
				r, packed, malformed = parseRecord(packed)
				if malformed != nil || !yield(r, nil) {
					return false
				}
			}
			return true
		}
		var err error
		if s.Packed != nil {
			err = s.visitUnwritten(wanted, visit)
		} else {
			err = t.readBlocks(s, wanted, visit)
		}
		if err == nil {
			err = malformed
		}
		if err != nil {
			s.damaged.Store(true)
			yield(record{}, fmt.Errorf("read lease archive %s: %w", t.path(s.cutRange), err))
		}
	}
}

// visitUnwritten calls visit with each run of the packed records that are in memory, until it returns false.
func (s *segment) visitUnwritten(wanted func(*block) bool, visit func(packed []byte) bool) error {
	if !visit(s.Packed) {
		return nil
	}
	for _, b := range s.Squeezed {
		if b.isBounded() && !wanted(&block{first: b.First, last: b.Last}) {
			continue
		}
		packed, err := decompressor().DecodeAll(b.Data, make([]byte, 0, blockBytes+maxRecordBytes))
		if err != nil || !visit(packed) {
			return err
		}
	}
	return nil
}

func (t *Table) path(r cutRange) string { return path.Join(t.dir, r.name()) }
