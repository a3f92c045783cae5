package flowlog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/join"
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
	// Cut lists, in order, the batches whose earlier flows were late. It too is only appended to.
	Cut []cutBatch
	// Reach is as in a join.Block.
	Reach hop.Time
}

// A batchAt names a batch by its entry and its place in that.
type batchAt struct {
	_     struct{} `cbor:",toarray"`
	Entry uint64
	Batch int
}

// A cutBatch is in its block with only its flows from From on.
type cutBatch struct {
	_    struct{} `cbor:",toarray"`
	At   batchAt
	From hop.Time
}

// A lateBatch is the flows of a batch from before Before, or all if that is 0. It waits in
// the late ledger until their leases are fixed. It is then attributed once, and never moved.
type lateBatch struct {
	_      struct{} `cbor:",toarray"`
	At     batchAt
	Latest hop.Time
	Flows  int64
	Before hop.Time
}

// A part is the flows of a batch that are on one side of the closed time.
type part struct {
	flows, uncounted int64 // As in a wire.Batch.
	earliest, latest hop.Time
}

func whole(b *wire.Batch) part {
	return part{flows: int64(b.Flows), uncounted: int64(b.Uncounted), earliest: hop.Time(b.Earliest), latest: hop.Time(b.Latest)}
}

// hasFlowBefore reads the flows if it must, since a batch's Earliest may lie before its first.
func hasFlowBefore(b *wire.Batch, t hop.Time) bool {
	return b.Flows > 0 && hop.Time(b.Earliest) < t && (hop.Time(b.Latest) < t || hop.Time(columnsOf(b).Times()[0]) < t)
}

func columnsOf(b *wire.Batch) *wire.Columns {
	var columns wire.Columns
	if err := columns.Open(b); err != nil {
		panic(fmt.Sprintf("BUG: stored batch: %v", err))
	}
	return &columns
}

// split divides a batch that has a flow before closed.
func split(b *wire.Batch, closed hop.Time) (before, from part) {
	if hop.Time(b.Latest) < closed {
		return whole(b), part{}
	}
	columns := columnsOf(b)
	times := columns.Times()
	n, _ := slices.BinarySearch(times, int64(closed))
	uncounted := wire.CountUncounted(columns.Marks()[:n])
	if b.Requests {
		uncounted = n
	}
	return part{flows: int64(n), uncounted: int64(uncounted), earliest: hop.Time(times[0]), latest: hop.Time(times[n-1])},
		part{flows: int64(len(times) - n), uncounted: int64(b.Uncounted - uncounted), earliest: hop.Time(times[n]), latest: hop.Time(b.Latest)}
}

// add takes the part of a batch that is to be counted, which is its later flows, if any.
func (k *block) add(at batchAt, b *wire.Batch, p part) {
	if b.Flows == 0 {
		return
	}
	if k.First == 0 {
		k.First, k.Earliest = at.Entry, hop.Forever
	}
	k.Last = at.Entry
	if p.flows == 0 {
		k.Skipped = append(k.Skipped, at)
		return
	}
	if p.flows < int64(b.Flows) {
		k.Cut = append(k.Cut, cutBatch{At: at, From: p.earliest})
	}
	k.Earliest, k.Latest, k.Flows = min(k.Earliest, p.earliest), max(k.Latest, p.latest), k.Flows+p.flows
	k.Reach = earliest(k.Reach, join.Reach(b))
}

// firstOwned returns the first time whose owners may bear on the block. Until the block has the leases of
// a time from then on, that time can't settle, or the table could forget the owners that it was counted by.
func (k *block) firstOwned() hop.Time { return min(k.Earliest, cmp.Or(k.Reach, k.Earliest)) }

// period returns the times of the flows that are the block's, of the batch at a place.
func (k *block) period(at batchAt) (p join.Period, counted bool) {
	_, skipped := slices.BinarySearchFunc(k.Skipped, at, batchAt.compare)
	i, cut := slices.BinarySearchFunc(k.Cut, at, func(c cutBatch, at batchAt) int { return c.At.compare(at) })
	p = join.Always
	if cut {
		p.From = k.Cut[i].From
	}
	return p, !skipped
}

// period returns the times of the batch's flows that are in the ledger.
func (l lateBatch) period() join.Period {
	p := join.Always
	p.Until = cmp.Or(l.Before, p.Until)
	return p
}

func (a batchAt) compare(b batchAt) int {
	return cmp.Or(cmp.Compare(a.Entry, b.Entry), cmp.Compare(a.Batch, b.Batch))
}

// settled reports whether no lease can move the block's flows any more.
func (k *block) settled() bool { return k.Flows == 0 || k.Latest < k.At.Fixed }
