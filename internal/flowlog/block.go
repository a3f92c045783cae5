package flowlog

import (
	"fmt"

	"github.com/leasemap/leasemap/internal/hop"
	"github.com/leasemap/leasemap/internal/join"
	"github.com/leasemap/leasemap/wire"
)

// A block is the batches that one step counted. The flows stay in the log's entries.
type block struct {
	_ struct{} `cbor:",toarray"`
	// First and Last are entries. First is zero while the block has no flows.
	First, Last uint64
	// Earliest and Latest bound the times of Flows, which leaves out late ones.
	Earliest, Latest hop.Time
	Flows            int64
	// Exceptions lists, in order, the batches with flows that were not plainly
	// saved. It is only ever appended to.
	Exceptions []exception

	// At is the lease position that the steps so far leave the block's flows at.
	At mark
	// Step is the last that reads it.
	Step uint64
	// LateDue is the time before which leases must be fixed for its late flows to be
	// counted. It is zero if it has none, or once a step counts them.
	LateDue hop.Time
}

type exception struct {
	_     struct{} `cbor:",toarray"`
	Entry uint64
	Batch int
	Late  bool // Otherwise it is not counted at all.
}

func (k *block) add(entry uint64, i int, b *wire.Batch, v verdict) {
	if b.Flows == 0 {
		return
	}
	if k.First == 0 {
		k.First, k.Earliest = entry, hop.Forever
	}
	k.Last = entry
	if v == late {
		k.LateDue = max(k.LateDue, hop.Time(b.Latest)+1)
	}
	if v != saved {
		k.Exceptions = append(k.Exceptions, exception{Entry: entry, Batch: i, Late: v == late})
		return
	}
	k.Earliest, k.Latest = min(k.Earliest, hop.Time(b.Earliest)), max(k.Latest, hop.Time(b.Latest))
	k.Flows += int64(b.Flows)
}

// settled reports whether no lease can move the block's flows any more.
func (k *block) settled() bool { return k.Flows == 0 || k.Latest < k.At.Fixed }

// An entryReader reads a log's entries into one buffer, so it belongs to one lane.
type entryReader struct {
	group Group
	buf   []byte
}

// readBuffer holds most entries, so that reading one from disk allocates nothing.
const readBuffer = 2 * entryBytes

// forJoin returns the block as stage 1 reads it.
func (r *entryReader) forJoin(k block) join.Block {
	return join.Block{ID: k.First, Earliest: k.Earliest, Latest: k.Latest, Flows: k.Flows,
		Read: func(visit func(*wire.Batch, bool) bool) error { return r.read(k, visit) }}
}

// part returns only the block's late batches, or only the others.
func (r *entryReader) part(k block, late bool) join.Block {
	if late {
		k.Flows = 0
	}
	part := r.forJoin(k)
	part.Read = func(visit func(*wire.Batch, bool) bool) error {
		return r.read(k, func(b *wire.Batch, isLate bool) bool { return isLate != late || visit(b, late) })
	}
	return part
}

func (r *entryReader) read(k block, visit func(b *wire.Batch, late bool) bool) error {
	if r.buf == nil {
		r.buf = make([]byte, readBuffer)
	}
	exceptions := k.Exceptions
	for index := k.First; index <= k.Last; index++ {
		entry, err := r.group.ReadEntry(index, r.buf)
		if err != nil {
			return fmt.Errorf("read entry %d: %w", index, err)
		}
		if len(entry) == 0 || entry[0] != batchesEntry {
			continue
		}
		for i, b := range batchesOf(entry) {
			counts, isLate := b.Flows > 0, false
			if len(exceptions) > 0 && exceptions[0].Entry == index && exceptions[0].Batch == i {
				counts, isLate, exceptions = exceptions[0].Late, exceptions[0].Late, exceptions[1:]
			}
			if counts && !visit(b, isLate) {
				return nil
			}
		}
	}
	return nil
}
