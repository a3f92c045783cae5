package join

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// freshTime is how long before a block's median batch nearly all flows of the next are.
const freshTime = 4 * time.Second

// Count adds the block's flows to t. After an error, t is void. It leaves the disk alone:
// Store then gives the block its index.
func (j *Joiner) Count(t *Tally, b Block) error {
	j.owners.need, j.owners.revised, j.starts = b.reach(), b.Doubted != 0, j.starts[:0]
	if b.Flows > 0 && b.Earliest < j.owners.horizon {
		b.Read = j.withPast(b.Read)
	}
	err := j.readBlock(b, func(batch *wire.Batch, p Period) {
		for flows, hops := range j.joinBatch(batch, p) {
			t.count(flows, hops, &j.decoder, counting{queued: true, portsFrom: j.mover.portsFrom})
			j.noteFailures(t, flows, hops)
			j.note(j.notes, flows, hops)
			j.indexer.add(flows, j.decoder.wide)
		}
		if batch.Requests {
			j.countRequests(t, batch, p, false)
		}
		j.starts = append(j.starts, hop.Time(batch.Earliest))
	})
	if j.countMisses(t); len(j.starts) > 0 {
		// The median keeps one probe's fast clock from making every other's flows look old.
		slices.Sort(j.starts)
		j.owners.recent = max(j.owners.recent, j.starts[len(j.starts)/2].Add(-freshTime))
	}
	return cmp.Or(err, j.owners.err)
}

// Index prepares a block's index for Store, if the disk has room. It needs no owners.
func (j *Joiner) Index(b Block) error {
	if !j.scratch.hasRoom() {
		return nil
	}
	var unused parties
	err := j.readBlock(b, func(batch *wire.Batch, p Period) {
		for flows := range j.decoder.chunks(batch, p) {
			j.owners.identify(&j.owners.probe, &unused, flows, source, j.decoder.wide)
			j.owners.identify(&j.owners.probe, &unused, flows, destination, j.decoder.wide)
			j.indexer.add(flows, j.decoder.wide)
		}
		for requests := range j.decoder.requests(batch, p) {
			j.indexer.requests.add(requests, j.decoder.wide)
		}
	})
	return err
}

// readBlock passes the block's batches to visit, which must add their flows to the indexer.
func (j *Joiner) readBlock(b Block, visit func(*wire.Batch, Period)) error {
	j.indexer.ix = nil
	if b.Flows == 0 {
		return nil
	}
	j.begin()
	j.indexer.start(b, j.owners.table)
	err := b.Read(func(batch *wire.Batch, p Period) bool {
		visit(batch, p)
		return true
	})
	if err != nil {
		j.indexer.ix = nil
		return err
	}
	j.indexer.end(&j.decoder)
	return nil
}

// CountLate is Count for batches of the late ledger, which are never moved, and have no rows by port.
func (j *Joiner) CountLate(t *Tally, batches Batches) error { return j.countOnce(t, batches, true) }

// countOnce counts batches that get no index.
func (j *Joiner) countOnce(t *Tally, batches Batches, late bool) error {
	how := counting{late: late, portsFrom: j.mover.portsFrom}
	batches = j.withPast(batches)
	j.begin()
	err := batches(func(batch *wire.Batch, p Period) bool {
		j.owners.need = periodOf(batch)
		for flows, hops := range j.joinBatch(batch, p) {
			if t.count(flows, hops, &j.decoder, how); !late {
				j.noteFailures(t, flows, hops)
			}
		}
		j.countRequests(t, batch, p, late)
		return j.owners.err == nil
	})
	j.countMisses(t)
	return cmp.Or(err, j.owners.err)
}

func periodOf(b *wire.Batch) Period {
	return Block{Earliest: hop.Time(b.Earliest), Latest: hop.Time(b.Latest), Reach: Reach(b)}.reach()
}

// begin comes before a run of calls to joinBatch.
func (j *Joiner) begin() {
	j.decoder.reset()
	j.owners.countAt(j.at)
}

// joinBatch yields the batch's flows that are in p, in order and a chunk at a time: each
// with its ends looked up, and its hop. The decoder has the batch open meanwhile.
func (j *Joiner) joinBatch(b *wire.Batch, p Period) iter.Seq2[[]flow, []hop.Key] {
	return func(yield func([]flow, []hop.Key) bool) {
		var callers, callees parties
		for flows := range j.decoder.chunks(b, p) {
			j.owners.resolve(&callers, flows, source, j.decoder.wide, j.at)
			j.owners.resolve(&callees, flows, destination, j.decoder.wide, j.at)
			if !yield(flows, hopsOf(&j.hops, &callers, &callees, j.decoder.ports)) {
				return
			}
		}
	}
}

//go:noinline
func hopsOf(hops *[chunkFlows]hop.Key, callers, callees *parties, ports []uint32) []hop.Key {
	for i, port := range ports {
		hops[uint8(i)] = hop.NewKey(callers[uint8(i)], callees[uint8(i)], uint16(port))
	}
	return hops[:len(ports)]
}
