// Package join is stage 1: it attributes both ends of each flow at the flow's own
// time and sums the hops, and later moves the flows whose leases came late.
//
// Its results are a pure function of the flows and two lease positions, so any
// replica of a flow log can work out the same step.
package join

import (
	"fmt"

	"github.com/leasemap/leasemap/internal/hop"
	"github.com/leasemap/leasemap/internal/lease"
	"github.com/leasemap/leasemap/internal/platform"
	"github.com/leasemap/leasemap/wire"
)

// chunkFlows is how many flows are joined at a time. The cache lines that they
// fetch, 16 KiB for each end, stay in the first-level cache until they are used.
const chunkFlows = 256

// Batches visits some stored batches in order, until visit returns false.
type Batches func(visit func(*wire.Batch) bool) error

// A Block is a run of stored batches, which are all counted at one lease position.
type Block struct {
	ID uint64
	// Earliest and Latest bound the times of its Flows.
	Earliest, Latest hop.Time
	Flows            int64
	Read             Batches
}

// spareFiles is how many emptied index files are kept to be written over. Windows
// settle ten seconds at a time, which frees about that many.
const spareFiles = 5

// A Joiner attributes flows as of one lease position. It belongs to one lane.
type Joiner struct {
	owners  *owners
	settled hop.Time
	diff    diff
	indexes map[uint64]*index // By block.
	scratch scratch

	// The rest is memory that calls reuse.
	columns    wire.Columns
	src, dst   ends
	keys       [chunkFlows]hop.Key
	indexer    indexer
	changed    []addrID
	buckets    []int
	readBuffer []byte
	found      []record
	moves
}

// New returns a Joiner that keeps its indexes in dir. It must Seek before it is used.
func New(leases Leases, fs platform.FS, dir string) *Joiner {
	return &Joiner{owners: &owners{leases: leases}, indexes: map[uint64]*index{}, scratch: scratch{fs: fs, dir: dir}}
}

// Seek makes v the position that flows are attributed at. No lease may differ before
// settled between v and a position that a block is moved from. Flows from before final
// are rare, and slower to attribute.
func (j *Joiner) Seek(v lease.Position, settled, final hop.Time) {
	if j.owners.err != nil {
		j.owners.table, j.owners.err = table{}, nil
	}
	if settled > j.settled {
		j.settled = settled
		j.dropIndexes(settled, spareFiles)
	}
	j.owners.seek(v, final)
}

// Close deletes the indexes.
func (j *Joiner) Close() { j.dropIndexes(hop.Forever, 0) }

func (j *Joiner) dropIndexes(before hop.Time, spare int) {
	for block, ix := range j.indexes {
		if ix.latest < before {
			j.dropIndex(block)
		}
	}
	if len(j.indexes) == 0 || !j.scratch.hasRoom() {
		spare = 0
	}
	j.scratch.trim(spare)
}

// flows is some flows, a column at a time and in time order.
type flows struct {
	times      []int64
	srcs, dsts []wire.Addr
	ports      []uint32
}

// chunks yields f in pieces that fit an ends and lie within one window.
func (f flows) chunks(yield func(hop.Window, flows) bool) {
	for from := 0; from < len(f.times); {
		w := hop.Time(f.times[from]).Window()
		to := min(from+chunkFlows, len(f.times))
		for hop.Time(f.times[to-1]) >= w.End() {
			to--
		}
		if !yield(w, flows{f.times[from:to], f.srcs[from:to], f.dsts[from:to], f.ports[from:to]}) {
			return
		}
		from = to
	}
}

func (j *Joiner) open(b *wire.Batch) {
	if err := j.columns.Open(b); err != nil {
		panic(fmt.Sprintf("BUG: stored batch %d of %q: %v", b.Seq, b.Source, err))
	}
}

func (j *Joiner) decode(b *wire.Batch) flows {
	j.open(b)
	return flows{j.columns.Times(), j.columns.Srcs(), j.columns.Dsts(), j.columns.DstPorts()}
}

// attribute returns the hop of each flow in a chunk, and leaves its ends in j.
func (j *Joiner) attribute(f flows) []hop.Key {
	j.owners.reserve(2 * len(f.times))
	j.owners.resolve(&j.src, f.srcs, f.times)
	j.owners.resolve(&j.dst, f.dsts, f.times)
	keys := j.keys[:len(f.ports)]
	for i, port := range f.ports {
		keys[i] = hop.NewKey(j.src.parties[i], j.dst.parties[i], uint16(port))
	}
	return keys
}

func (j *Joiner) read(batches Batches, visit func(*wire.Batch) bool) error {
	if err := batches(visit); err != nil {
		return err
	}
	return j.owners.err
}

// Count adds the block's flows to t. After an error, t holds only some of them.
func (j *Joiner) Count(t *Tally, b Block) error {
	return j.attributeBlock(b, func(w hop.Window, _ flows, hops []hop.Key) { t.counter(w, false).add(hops, 1) })
}

// CountLate is Count for batches of the late ledger, which are never moved.
func (j *Joiner) CountLate(t *Tally, batches Batches) error {
	return j.read(batches, func(batch *wire.Batch) bool {
		for w, f := range j.decode(batch).chunks {
			t.counter(w, true).add(j.attribute(f), 1)
		}
		return true
	})
}

// attributeBlock visits each chunk of the block with its hops, and indexes the block
// if a lease could still move its flows.
func (j *Joiner) attributeBlock(b Block, visit func(w hop.Window, f flows, hops []hop.Key)) error {
	indexed := b.Flows > 0 && b.Latest >= j.settled
	if indexed {
		j.indexer.start(b)
	}
	j.owners.reserve(2 * chunkFlows)
	j.owners.age(b.Latest.Add(-freshTime))
	generation := j.owners.generation
	var seen int64
	err := j.read(b.Read, func(batch *wire.Batch) bool {
		for w, f := range j.decode(batch).chunks {
			hops := j.attribute(f)
			if indexed {
				j.indexer.add(f, &j.src, &j.dst)
			}
			visit(w, f, hops)
		}
		seen += int64(batch.Flows)
		return true
	})
	if err != nil {
		return err
	}
	if seen != b.Flows {
		panic(fmt.Sprintf("BUG: read %d of a block's %d flows", seen, b.Flows))
	}
	if indexed && generation == j.owners.generation {
		j.dropIndex(b.ID)
		ix, records := j.indexer.finish(b, len(j.owners.slots))
		ix.generation = generation
		// Without its index a block is only slower to correct.
		if ix.place, err = j.scratch.write(records); err == nil {
			j.indexes[b.ID] = ix
		}
	}
	return nil
}

func (j *Joiner) dropIndex(block uint64) {
	if ix := j.indexes[block]; ix != nil {
		ix.place.file.indexes--
		delete(j.indexes, block)
	}
}
