package join

import (
	"maps"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/leases/lease"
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
	block.Read = func(visit func(*wire.Batch, Period) bool) error {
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

// A new leader's table starts small, so its addresses get new ids while it sifts a hot one's flows.
func TestSiftingOutlastsTheTable(t *testing.T) {
	hot, flows := wire.Addr4(1), make([]wire.Flow, 50_000)
	for i := range uint32(len(flows)) {
		flows[i] = wire.Flow{Time: 1e18, Src: wire.Addr{i / 25_000, 0, 0xffff, 2 + i}, Dst: hot}
	}
	tenant := hop.NewParty(7, 0)
	j := New(handovers{{hot, lease.Span{From: 1, Party: tenant}}}, sim.NewDisk(), "index")
	j.Seek(1, 0, 0)
	var tally Tally
	if err := j.Sift(&tally, blockOf(t, flows, 1000), 0); err != nil || j.owners.generation < 3 {
		t.Fatalf("after %d tables: %v", j.owners.generation, err)
	}
	got, w := map[cell]int64{}, hop.Time(1e18).Window()
	drainInto(t, got, &tally, 1)
	if want := (map[cell]int64{{w, 0}: -50_000, {w, hop.NewKey(0, tenant, 0)}: 50_000}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
