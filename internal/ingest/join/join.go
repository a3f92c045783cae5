// Package join is stage 1: it attributes both ends of each flow at the flow's own
// time and sums the hops, and later moves the flows whose leases came late.
//
// Its results are a pure function of the flows and two lease positions, so any
// replica of a flow log can work out the same step.
package join

import (
	"fmt"
	"iter"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// A Period is the times in [From, Until).
type Period struct{ From, Until hop.Time }

// Always has every time.
var Always = Period{Until: hop.Forever}

// Batches visits some stored batches in order, until visit returns false. Of each
// batch, only the flows in its period are meant.
type Batches func(visit func(*wire.Batch, Period) bool) error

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

// A stripe of the table is fetched whole for a block with a flow for every warmShare slots.
// That block needs about a quarter of its cache lines.
const warmShare = 32

// A Joiner attributes flows as of one lease position. It belongs to one lane.
type Joiner struct {
	owners  *owners
	settled hop.Time
	diff    diff
	indexes map[uint64]*index // By block.
	scratch scratch

	// The rest is memory that calls reuse.
	columns    wire.Columns
	grid       grid
	wide       wideAddrs
	chunk      [chunkFlows]flow
	keys       [chunkFlows]hop.Key
	indexer    indexer
	changed    []addrID
	touched    idSet // The same.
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
		j.owners.forget()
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

// open opens the batch's flows in p, and returns how many they are.
func (j *Joiner) open(b *wire.Batch, p Period) int {
	if err := j.columns.Open(b); err != nil {
		panic(fmt.Sprintf("BUG: stored batch %d of %q: %v", b.Seq, b.Source, err))
	}
	if hop.Time(b.Earliest) >= p.From && hop.Time(b.Latest) < p.Until {
		return b.Flows
	}
	return j.columns.Narrow(int64(p.From), int64(p.Until))
}

// attribute joins one batch, and yields its flows in order, with the place of each
// chunk's first. It leaves the batch open.
func (j *Joiner) attribute(b *wire.Batch, p Period) iter.Seq2[int, []flow] {
	return func(yield func(int, []flow) bool) {
		j.open(b, p)
		times, srcs, dsts, ports := j.columns.Times(), j.columns.Srcs(), j.columns.Dsts(), j.columns.DstPorts()
		for from := 0; from < len(times); from += chunkFlows {
			flows := j.chunk[:min(chunkFlows, len(times)-from)]
			j.wide = j.wide[:0]
			for i := range flows {
				j.wide.fill(&flows[i], times[from+i], &srcs[from+i], &dsts[from+i], ports[from+i])
			}
			j.owners.reserve(2 * len(flows))
			j.owners.resolve(flows, source, j.wide)
			j.owners.resolve(flows, destination, j.wide)
			if !yield(from, flows) {
				return
			}
		}
	}
}

// count adds a chunk of joined flows to t.
func (j *Joiner) count(t *Tally, late bool, chunk []flow) {
	for w, flows := range byWindow(chunk) {
		keys := j.keys[:len(flows)]
		for i := range flows {
			keys[i] = flows[i].hop()
		}
		if c := t.counter(w, late); late { // Nothing bounds their number, so they don't queue.
			c.add(keys, 1)
		} else {
			c.count(keys)
		}
	}
}

func (j *Joiner) read(batches Batches, visit func(*wire.Batch, Period) bool) error {
	if err := batches(visit); err != nil {
		return err
	}
	return j.owners.err
}

// Count adds the block's flows to t. After an error, t holds only some of them.
func (j *Joiner) Count(t *Tally, b Block) error {
	if err := j.attributeBlock(b, func() {}); err != nil {
		return err
	}
	for chunk := range j.grid.all {
		j.count(t, false, chunk)
	}
	return nil
}

// CountLate is Count for batches of the late ledger, which are never moved.
func (j *Joiner) CountLate(t *Tally, batches Batches) error {
	return j.read(batches, func(batch *wire.Batch, p Period) bool {
		for _, chunk := range j.attribute(batch, p) {
			j.count(t, true, chunk)
		}
		return true
	})
}

// attributeBlock leaves the block's flows in the grid, joined. If a lease could still
// move them, it indexes them. Prepare may intern addresses, and runs again if they get new ids.
func (j *Joiner) attributeBlock(b Block, prepare func()) error {
	j.owners.reserve(2 * chunkFlows)
	j.owners.age(b.Latest.Add(-freshTime))
	// The first time that the table is full, it may be of addresses that are long gone.
	// After that it must grow.
	for growth := 0; ; growth = 1 {
		if err := j.fillGrid(b); err != nil {
			return err
		}
		prepare()
		if j.resolveGrid(b) {
			break
		}
		j.owners.reserve(growth*j.owners.crowd() + 2*chunkFlows)
	}
	if j.owners.err == nil && b.Flows > 0 && b.Latest >= j.settled {
		j.dropIndex(b.ID)
		ix, records := j.indexer.finish(&j.grid)
		ix.generation = j.owners.generation
		// Without its index a block is only slower to correct.
		var err error
		if ix.place, err = j.scratch.write(records); err == nil {
			j.indexes[b.ID] = ix
		}
	}
	return j.owners.err
}

func (j *Joiner) fillGrid(b Block) error {
	j.grid.reset(int(b.Flows))
	j.wide = j.wide[:0]
	var seen int64
	err := j.read(b.Read, func(batch *wire.Batch, p Period) bool {
		seen += int64(j.open(batch, p))
		j.grid.add(&j.columns, &j.wide)
		return true
	})
	if err == nil && seen != b.Flows {
		panic(fmt.Sprintf("BUG: read %d of a block's %d flows", seen, b.Flows))
	}
	return err
}

// resolveGrid returns false if the table has no room for the block's addresses.
func (j *Joiner) resolveGrid(b Block) bool {
	j.indexer.start(b, len(j.owners.slots))
	for _, e := range [...]end{source, destination} {
		for s := range stripes {
			if int(b.Flows) > len(j.owners.slots)/warmShare {
				platform.Warm(stripeOf(j.owners.slots, s))
			}
			if len(j.wide) > len(j.owners.slots)/warmShare {
				platform.Warm(stripeOf(j.owners.addrs, s))
			}
			for chunk := range j.grid.stripe(e, s) {
				if !j.owners.hasRoom(len(chunk)) {
					return false
				}
				j.owners.resolve(chunk, e, j.wide)
				j.indexer.note(chunk, e)
			}
		}
	}
	return true
}

func (j *Joiner) dropIndex(block uint64) {
	if ix := j.indexes[block]; ix != nil {
		ix.place.file.indexes--
		delete(j.indexes, block)
	}
}
