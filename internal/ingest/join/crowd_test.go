package join

import (
	"testing"

	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/wire"
)

// The table once stopped growing at its bound on clutter, and the block was joined again for ever.
func TestBlockWithMoreAddressesThanTheTableKeepsIsCounted(t *testing.T) {
	flows := make([]wire.Flow, clutter)
	for i := range uint32(len(flows)) {
		flows[i] = wire.Flow{Time: 1e18, Src: wire.Addr4(2 * i), Dst: wire.Addr4(2*i + 1)}
	}
	block, reads := blockOf(t, flows, 100_000), 0
	read := block.Read
	block.Read = func(visit func(*wire.Batch) bool) error {
		if reads++; reads > 15 {
			t.Fatal("the block is read again and again")
		}
		return read(visit)
	}
	var tally Tally
	j, got := New(handovers{}, sim.NewDisk(), "index"), map[cell]int64{}
	j.Seek(0, 0, 0)
	err := j.Count(&tally, block)
	if drainInto(t, got, &tally, 1); err != nil || got[cell{block.Latest.Window(), 0}] != clutter {
		t.Errorf("got %v, %v", got, err)
	}
}
