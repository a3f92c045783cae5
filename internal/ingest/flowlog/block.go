package flowlog

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// A block is the batches that one step counted. The flows stay in the log's entries.
type block struct {
	_ struct{} `cbor:",toarray"`
	// First and Last are entries. First is zero while the block has no flows.
	First, Last uint64
	// Earliest and Latest bound the times of the Flows that were saved.
	Earliest, Latest hop.Time
	Flows            int64
	// Skipped lists, in order, the other batches with flows in those entries. It is
	// only ever appended to.
	Skipped []batchAt

	// At is the lease position that the steps so far leave the block's flows at.
	At mark
	// Step is the one that counts it.
	Step uint64
}

// A batchAt names a batch by its entry and its place in that.
type batchAt struct {
	_     struct{} `cbor:",toarray"`
	Entry uint64
	Batch int
}

// A lateBatch waits in the late ledger until the leases of all its windows are fixed.
// It is then attributed once, and never moved.
type lateBatch struct {
	_      struct{} `cbor:",toarray"`
	At     batchAt
	Latest hop.Time
	Flows  int64
}

func (k *block) add(at batchAt, b *wire.Batch, v verdict) {
	if b.Flows == 0 {
		return
	}
	if k.First == 0 {
		k.First, k.Earliest = at.Entry, hop.Forever
	}
	k.Last = at.Entry
	if v != saved {
		k.Skipped = append(k.Skipped, at)
		return
	}
	k.Earliest, k.Latest = min(k.Earliest, hop.Time(b.Earliest)), max(k.Latest, hop.Time(b.Latest))
	k.Flows += int64(b.Flows)
}

// counted returns the flows of the batch at a place that are the block's, or nil if none are.
func (k *block) counted(at batchAt, b *wire.Batch) *wire.Batch {
	if _, skipped := slices.BinarySearchFunc(k.Skipped, at, batchAt.compare); skipped {
		return nil
	}
	return b
}

// flows returns the flows of the batch at l.At that are in the ledger.
func (l lateBatch) flows(b *wire.Batch) *wire.Batch { return b }

func (a batchAt) compare(b batchAt) int {
	return cmp.Or(cmp.Compare(a.Entry, b.Entry), cmp.Compare(a.Batch, b.Batch))
}

// settled reports whether no lease can move the block's flows any more.
func (k *block) settled() bool { return k.Flows == 0 || k.Latest < k.At.Fixed }
