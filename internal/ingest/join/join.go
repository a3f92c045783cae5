// Package join is stage 1: it attributes both ends of each flow at the flow's own
// time and sums the hops, and later moves the flows whose leases came late.
//
// Its results are a pure function of the flows and two lease positions, so any
// replica of a flow log can work out the same step.
package join

import (
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/ingest/baseline"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// A Period is the times in [From, Until).
type Period struct{ From, Until hop.Time }

func (p Period) has(t hop.Time) bool { return t >= p.From && t < p.Until }

func (p Period) within(q Period) Period { return Period{max(p.From, q.From), min(p.Until, q.Until)} }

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
	// Reach is zero unless it has requests, and is then no later than the first time whose owners bear on one.
	Reach hop.Time
	// Doubted is zero unless some owners were in doubt at its position. It is then the time before which its
	// records were fixed or parked, and so are not to be moved.
	Doubted hop.Time
}

func (b Block) period() Period { return Period{b.Earliest, b.Latest + 1} }

// spareFiles is how many emptied index files are kept to be written over. Windows
// settle ten seconds at a time, which frees about that many.
const spareFiles = 5

// A Joiner attributes flows as of one lease position. It belongs to one executor.
type Joiner struct {
	owners  owners
	at      version
	settled hop.Time
	indexes map[uint64]*index // By block.
	scratch scratch
	notes   *baseline.Notes // May be nil.

	// The rest is memory that calls reuse.
	decoder        decoder
	starts         []hop.Time
	hops           [chunkFlows]hop.Key
	joinedRequests [chunkFlows]joinedRequest
	misses         []miss
	failures       []failedAt
	indexer        indexer
	mover          mover
	doubter        doubter
	summed         Tally
	picked         struct {
		places   []int
		flows    []wire.Flow
		requests []wire.Request
	}
}

// New returns a Joiner that keeps its indexes in dir. It must Seek before it is used.
func New(leases Leases, fs platform.FS, dir string) *Joiner {
	j := &Joiner{
		owners: owners{leases: leases}, decoder: decoder{leases: leases, scopes: scopes{}},
		indexes: map[uint64]*index{}, scratch: scratch{fs: fs, dir: dir},
	}
	j.mover.owners = &j.owners
	return j
}

// Rest gives back the memory in which blocks are indexed. An index that has not been stored is lost.
func (j *Joiner) Rest() { j.indexer = indexer{} }

// CopyFrom has the joiner copy a template's table, whenever that spares it making one. The template may be nil.
func (j *Joiner) CopyFrom(t *Template) { j.owners.template = t }

// Seek makes v the position that flows are attributed at. Blocks may then be moved from the
// positions since oldest, and their owners before settled must be the same there as at v.
// The lease table must still list the changes since oldest, and since the last Seek's v.
func (j *Joiner) Seek(oldest, v lease.Position, settled hop.Time) {
	if settled > j.settled {
		j.settled = settled
		j.dropIndexes(settled)
	}
	j.owners.seek(min(oldest, v), v)
	j.at = j.owners.log.version(v)
}

// ManyChanges is how many a Seek takes in between calls of the function that OnManyChanges sets.
const ManyChanges = 1 << 14

// OnManyChanges has Seek call f with how many changes it has taken in so far. f may wait for memory.
func (j *Joiner) OnManyChanges(f func(changes int)) { j.owners.onMany = f }

// Changes returns how many lease changes the joiner holds, at about 150 bytes each.
func (j *Joiner) Changes() int { return j.owners.log.len() }

// Store writes the index of the block that was last counted or indexed, if a lease could still move its
// flows, and deletes the files that are no longer needed. It may wait for the disk.
func (j *Joiner) Store() {
	if b := j.indexer.block; j.indexer.ix != nil && b.Latest >= j.settled {
		j.dropIndex(b.ID)
		_ = j.writeIndex(b.ID) // Without its index a block is only slower to correct.
	}
	spare := spareFiles
	if len(j.indexes) == 0 || !j.scratch.hasRoom() {
		spare = 0
	}
	j.scratch.trim(spare)
}

func (j *Joiner) writeIndex(block uint64) error {
	place, err := j.scratch.nextPlace()
	if err != nil {
		j.indexer.ix = nil
		return err
	}
	ix, size, err := j.indexer.finish(place.write)
	if err == nil {
		ix.place, j.indexes[block] = place, ix
		place.keep(size)
	}
	return err
}

// Close deletes the indexes.
func (j *Joiner) Close() {
	j.dropIndexes(hop.Forever)
	j.scratch.trim(0)
}

// Indexes are those of a joiner that has retired. They say nothing of owners, so any joiner of the same log can use them.
type Indexes struct {
	byBlock map[uint64]*index
	scratch scratch
}

// Retire ends the joiner, in place of Close.
func (j *Joiner) Retire() *Indexes {
	j.scratch.trim(0)
	x := &Indexes{j.indexes, j.scratch}
	j.indexes, j.scratch.files, j.scratch.filling = nil, nil, nil
	return x
}

// Inherit gives a new joiner another's indexes, and its directory.
func (j *Joiner) Inherit(x *Indexes) { j.indexes, j.scratch = x.byBlock, x.scratch }

// Blocks returns the ids of those that have an index, in no order.
func (x *Indexes) Blocks() []uint64 { return slices.Collect(maps.Keys(x.byBlock)) }

// Delete deletes them, with their directory.
func (x *Indexes) Delete() {
	(&Joiner{indexes: x.byBlock, scratch: x.scratch}).Close()
	_ = x.scratch.fs.Remove(x.scratch.dir) // Or else the next start does.
}

// Indexed reports whether the block has an index.
func (j *Joiner) Indexed(b Block) bool { return j.index(b) != nil }

func (j *Joiner) index(b Block) *index {
	ix := j.indexes[b.ID]
	if ix == nil {
		return nil
	}
	for name, id := range ix.networks {
		if j.owners.leases.Network(name) != id {
			return nil
		}
	}
	return ix
}

func (j *Joiner) dropIndexes(before hop.Time) {
	for block, ix := range j.indexes {
		if ix.latest < before {
			j.dropIndex(block)
		}
	}
}

func (j *Joiner) dropIndex(block uint64) {
	if ix := j.indexes[block]; ix != nil {
		ix.place.file.indexes--
		delete(j.indexes, block)
	}
}
