package flowlog

import (
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// A pass that gives way leaves blocks out. Were the next to start from the newest again,
// those would wait until they held settling back.
func TestPassStartsWithTheBlocksThatTheLastLeftOut(t *testing.T) {
	batch, err := wire.Parse(new(wire.Encoder).Append(nil, wire.Header{Source: "probe"}, []wire.Flow{{Time: 1}}))
	if err != nil {
		t.Fatal(err)
	}
	read := func(visit func(*wire.Batch, join.Period) bool) error {
		visit(&batch, join.Always)
		return nil
	}
	joiner := join.New(lease.NewTable(nil, ""), sim.NewDisk(), "index")
	joiner.Seek(0, 0, 0)
	p := pass{w: &worker{joiner: joiner}}
	for i, position := range []lease.Position{5, 5, 9, 9, 5, 5, 9, 9} {
		k := block{First: uint64(1 + i), At: mark{Position: position}}
		p.add(k)
		if i < 4 {
			if err := joiner.Index(join.Block{ID: k.First, Earliest: 1, Latest: 1, Flows: 1, Read: read}); err != nil {
				t.Fatal(err)
			}
			joiner.Store()
		}
	}
	p.order()
	var got []uint64
	for p.left() > 0 {
		k, _ := p.next()
		got = append(got, k.First)
	}
	if !slices.Equal(got, []uint64{2, 1, 4, 3, 6, 5, 8, 7}) {
		t.Errorf("the blocks come in the order %v", got)
	}
}

// In a redeploy no pass may get to its end for minutes, though each lease is applied within a few.
func TestTheReportedLagIsThatOfTheOldestLeaseThatABlockLacks(t *testing.T) {
	b := startBusyLog(t, 0)
	b.world.Run(2 * time.Second)
	b.paused = true
	b.world.Run(2 * time.Second)
	c := &b.machine.leader.Load().corrections
	c.running = 1 // No real pass gets in the way.
	for i := range 100 {
		b.world.Run(maxPassGap)
		for n := range b.machine.state.Blocks { // Each pass has reached every other block.
			if n%2 == i%2 {
				b.machine.state.Blocks[n].At.Position = b.view.Position
			}
		}
		b.view.Position++
		c.noteStart(b.machine.state.oldestPosition(), b.view.Position)
	}
	if c.lag() < 3*time.Minute || c.longestWait() != maxPassGap {
		t.Errorf("after %v without a whole pass, a lease is said to have waited for %v", c.lag(), c.longestWait())
	}
}
