package join

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/wire"
)

const (
	// A stripe of the table is fetched whole for a block with a flow for every warmShare
	// slots. That block needs about a quarter of its cache lines.
	warmShare = 32
	// freshTime is how long before a block's median batch nearly all its flows are.
	freshTime = 4 * time.Second
)

// Count adds the block's flows to t, and indexes them if a lease could still move them.
// After an error, t is void.
func (j *Joiner) Count(t *Tally, b Block) error {
	return j.joinBlock(b, func(flows []joined) { t.count(flows) })
}

// Index gives a block an index, as Count does.
func (j *Joiner) Index(b Block) error {
	return j.joinBlock(b, func([]joined) {})
}

// CountLate is Count for batches of the late ledger, which are never moved.
func (j *Joiner) CountLate(t *Tally, batches Batches) error {
	j.decoder.reset()
	err := batches(func(batch *wire.Batch, p Period) bool {
		for _, flows := range j.joinBatch(batch, p) {
			t.add(flows, true, 1) // Nothing bounds their number, so they don't queue.
		}
		return j.owners.err == nil
	})
	return cmp.Or(err, j.owners.err)
}

// joinBatch yields the batch's flows that are in p, in order, with the place of each chunk's
// first. The decoder has the batch open meanwhile.
func (j *Joiner) joinBatch(b *wire.Batch, p Period) iter.Seq2[int, []joined] {
	return func(yield func(int, []joined) bool) {
		j.owners.need = Period{hop.Time(b.Earliest), hop.Time(b.Latest) + 1}
		j.owners.countAt(j.at, 0)
		for at, flows := range j.decoder.chunks(b, p) {
			j.joinSources(flows)
			done := j.joinDestinations(flows)
			j.decoder.wide = j.decoder.wide[:0]
			if !yield(at, done) {
				return
			}
		}
	}
}

func (j *Joiner) joinSources(flows []flow) {
	var callers [chunkFlows]hop.Party
	j.owners.resolve(&callers, flows, source, j.decoder.wide, j.at)
	for i := range flows {
		flows[i].ends[source] |= endWord(callers[uint8(i)]) << extraAt
	}
}

// joinDestinations follows joinSources. Its result lasts until the next call.
func (j *Joiner) joinDestinations(flows []flow) []joined {
	var callees [chunkFlows]hop.Party
	j.owners.resolve(&callees, flows, destination, j.decoder.wide, j.at)
	book, done := j.decoder.book.traits, &j.joined
	for i := range flows {
		done[uint8(i)] = join(&flows[i], flows[i].caller(), callees[uint8(i)], book)
	}
	return done[:len(flows)]
}

// joinBlock passes the block's flows to use, in any order, and indexes them.
func (j *Joiner) joinBlock(b Block, use func([]joined)) error {
	if b.Flows == 0 {
		return nil
	}
	if err := j.fillGrid(b); err != nil {
		return err
	}
	j.owners.need = b.period()
	j.owners.countAt(j.at, j.starts[len(j.starts)/2].Add(-freshTime))
	j.indexer.start(b, j.owners.table, &j.decoder)
	for s := range stripes {
		j.warm(b, s)
		for chunk := range j.grid.stripe(source, s) {
			j.joinSources(*chunk)
		}
	}
	for s := range stripes {
		j.warm(b, s)
		for chunk := range j.grid.stripe(destination, s) {
			use(j.joinDestinations(*chunk))
			*chunk = j.indexer.note(*chunk)
		}
	}
	if b.Latest >= j.settled {
		j.keepIndex(b)
	}
	return j.owners.err
}

// fillGrid decodes the block into the grid. It also sorts its batches' first times into starts.
func (j *Joiner) fillGrid(b Block) error {
	j.grid.reset(int(b.Flows))
	j.decoder.reset()
	j.starts = j.starts[:0]
	var seen int64
	err := b.Read(func(batch *wire.Batch, p Period) bool {
		for _, flows := range j.decoder.chunks(batch, p) {
			j.grid.add(flows, j.decoder.wide)
			seen += int64(len(flows))
		}
		j.starts = append(j.starts, hop.Time(batch.Earliest))
		return true
	})
	if err == nil && seen != b.Flows {
		panic(fmt.Sprintf("BUG: read %d of a block's %d flows", seen, b.Flows))
	}
	j.grid.close()
	slices.Sort(j.starts)
	return err
}

// warm fetches stripe s of the table, if the block needs much of it.
func (j *Joiner) warm(b Block, s int) {
	t := j.owners.table
	if int(b.Flows) > len(t.slots)/warmShare {
		platform.Warm(stripeOf(t.slots, s))
	}
	if len(j.decoder.wide) > len(t.slots)/2 {
		platform.Warm(stripeOf(t.listings, s))
	}
}

func (j *Joiner) keepIndex(b Block) {
	j.dropIndex(b.ID)
	ix, records := j.indexer.finish(&j.grid, j.decoder.wide)
	place, err := j.scratch.write(records)
	if err == nil { // Without its index a block is only slower to correct.
		ix.place, j.indexes[b.ID] = place, ix
	}
}
