package flowlog

import (
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A pass that gives way leaves blocks out. Were the next to start from the newest again,
// those would wait until they held settling back.
func TestPassStartsWithTheBlocksThatTheLastLeftOut(t *testing.T) {
	p := pass{w: &worker{joiner: join.New(nil, sim.NewDisk(), "index")}}
	for i, position := range []lease.Position{5, 5, 9, 9} {
		p.add(block{First: uint64(1 + i), At: mark{Position: position}})
	}
	p.order()
	var got []uint64
	for p.left() > 0 {
		k, _ := p.next()
		got = append(got, k.First)
	}
	if !slices.Equal(got, []uint64{2, 1, 4, 3}) {
		t.Errorf("the blocks come in the order %v", got)
	}
}
