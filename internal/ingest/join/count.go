package join

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// freshTime is how long before a block's median batch nearly all flows of the next are.
const freshTime = 4 * time.Second

// Count adds the block's flows to t, and indexes them if a lease could still move them.
// After an error, t is void.
func (j *Joiner) Count(t *Tally, b Block) error { return j.joinBlock(b, t.count) }

// Index gives a block an index, as Count does.
func (j *Joiner) Index(b Block) error { return j.joinBlock(b, func([]joined) {}) }

// CountLate is Count for batches of the late ledger, which are never moved.
func (j *Joiner) CountLate(t *Tally, batches Batches) error {
	j.begin()
	err := batches(func(batch *wire.Batch, p Period) bool {
		j.owners.need = periodOf(batch)
		for _, done := range j.joinBatch(batch, p) {
			t.add(done, true, 1) // Nothing bounds their number, so they don't queue.
		}
		return j.owners.err == nil
	})
	return cmp.Or(err, j.owners.err)
}

func periodOf(b *wire.Batch) Period { return Period{hop.Time(b.Earliest), hop.Time(b.Latest) + 1} }

// begin comes before a run of calls to joinBatch.
func (j *Joiner) begin() {
	j.decoder.reset()
	j.owners.countAt(j.at)
}

// joinBatch yields the batch's flows that are in p, in order and a chunk at a time: each
// with its ends looked up, and joined. The decoder has the batch open meanwhile.
func (j *Joiner) joinBatch(b *wire.Batch, p Period) iter.Seq2[[]flow, []joined] {
	return func(yield func([]flow, []joined) bool) {
		var callers, callees parties
		for flows := range j.decoder.chunks(b, p) {
			j.owners.resolve(&callers, flows, source, j.decoder.wide, j.at)
			j.owners.resolve(&callees, flows, destination, j.decoder.wide, j.at)
			book, done := j.decoder.book.traits, &j.joined
			for i := range flows {
				done[uint8(i)].set(&flows[i], callers[uint8(i)], callees[uint8(i)], book)
			}
			if !yield(flows, done[:len(flows)]) {
				return
			}
		}
	}
}

// joinBlock passes the block's flows to use, and indexes them.
func (j *Joiner) joinBlock(b Block, use func([]joined)) error {
	if b.Flows == 0 {
		return nil
	}
	j.begin()
	j.owners.need, j.starts = b.period(), j.starts[:0]
	j.indexer.start(b, j.owners.table)
	var seen int64
	err := b.Read(func(batch *wire.Batch, p Period) bool {
		for flows, done := range j.joinBatch(batch, p) {
			use(done)
			j.indexer.add(flows, j.decoder.wide)
			seen += int64(len(flows))
		}
		j.starts = append(j.starts, hop.Time(batch.Earliest))
		return true
	})
	if err != nil {
		return err
	}
	if seen != b.Flows {
		panic(fmt.Sprintf("BUG: read %d of a block's %d flows", seen, b.Flows))
	}
	// The median keeps one probe's fast clock from making every other's flows look old.
	slices.Sort(j.starts)
	j.owners.recent = max(j.owners.recent, j.starts[len(j.starts)/2].Add(-freshTime))
	if b.Latest >= j.settled {
		j.keepIndex(b)
	}
	return j.owners.err
}

func (j *Joiner) keepIndex(b Block) {
	j.dropIndex(b.ID)
	ix, records := j.indexer.finish(&j.decoder)
	place, err := j.scratch.write(records)
	if err == nil { // Without its index a block is only slower to correct.
		ix.place, j.indexes[b.ID] = place, ix
	}
}
