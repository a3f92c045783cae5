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
	"github.com/leasemap/leasemap/wire"
)

// chunkFlows is how many flows are joined at a time. The cache lines that they
// fetch, 16 KiB for each end, stay in the first-level cache until they are used.
const chunkFlows = 256

// maxStrays bounds the addresses that a joiner remembers beyond those that the
// fleet uses: at 70 bytes each, 280 MB. Past it the joiner starts afresh.
const maxStrays = 4 << 20

// A Block is a run of stored batches, which are all counted at one lease position.
type Block struct {
	// Earliest and Latest bound the times of its Flows, late ones left out.
	Earliest, Latest hop.Time
	Flows            int64
	// Read visits each batch in order, until visit returns false.
	Read func(visit func(b *wire.Batch, late bool) bool) error
}

// A Joiner attributes flows as of one lease position. It belongs to one lane.
type Joiner struct {
	owners *owners
	diff   diff

	columns  wire.Columns
	src, dst ends
	keys     [chunkFlows]hop.Key
}

// New returns a Joiner, which must Seek before it is used.
func New(leases Leases) *Joiner { return &Joiner{owners: newOwners(leases)} }

// Seek makes v the position that flows are attributed at. No flow that is still to
// be moved may be from before floor.
func (j *Joiner) Seek(v lease.Position, floor hop.Time) {
	if j.owners.err != nil || len(j.owners.slotOf) > maxStrays {
		j.owners, j.diff = newOwners(j.owners.leases), diff{}
	}
	j.owners.seek(v, floor)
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
	j.owners.resolve(&j.src, f.srcs, f.times)
	j.owners.resolve(&j.dst, f.dsts, f.times)
	keys := j.keys[:len(f.ports)]
	for i, port := range f.ports {
		keys[i] = hop.NewKey(j.src.parties[i], j.dst.parties[i], uint16(port))
	}
	return keys
}

func (j *Joiner) read(b Block, visit func(*wire.Batch, bool) bool) error {
	if err := b.Read(visit); err != nil {
		return err
	}
	return j.owners.err
}

// Count adds the block's flows to t. After an error, t holds only some of them.
func (j *Joiner) Count(t *Tally, b Block) error {
	var counted int64
	err := j.read(b, func(batch *wire.Batch, late bool) bool {
		for w, f := range j.decode(batch).chunks {
			t.counter(w, late).add(j.attribute(f), 1)
		}
		if !late {
			counted += int64(batch.Flows)
		}
		return true
	})
	if err == nil && counted != b.Flows {
		panic(fmt.Sprintf("BUG: counted %d of a block's %d flows", counted, b.Flows))
	}
	return err
}
