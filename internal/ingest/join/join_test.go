package join

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// A handover gives an address to a party from a time on. The ith is at position i+1.
type handover struct {
	addr wire.Addr
	lease.Span
}

type handovers []handover

func (h handovers) owner(a wire.Addr, v lease.Position, t hop.Time) hop.Party {
	var latest lease.Span
	for _, e := range h[:v] {
		if e.addr == a && e.From <= t && e.From >= latest.From {
			latest = e.Span
		}
	}
	return latest.Party
}

func (h handovers) Timeline(dst []lease.Span, a netip.Addr, v lease.Position, from hop.Time) ([]lease.Span, error) {
	times := []hop.Time{from}
	for _, e := range h[:v] {
		if e.addr.Netip() == a && e.From > from {
			times = append(times, e.From)
		}
	}
	slices.Sort(times)
	for i, t := range times {
		if p := h.owner(wire.AddrFrom(a), v, t); i == 0 || p != dst[len(dst)-1].Party {
			dst = append(dst, lease.Span{From: t, Party: p})
		}
	}
	return dst, nil
}

func (h handovers) Changes(dst []lease.Change, u, v lease.Position) []lease.Change {
	for at := u + 1; at <= v; at++ {
		dst = append(dst, lease.Change{Addr: h[at-1].addr.Netip(), At: at})
	}
	return dst
}

func (handovers) Size() (addresses, events, files int) { return 0, 0, 0 }

type cell struct {
	window hop.Window
	key    hop.Key
}

func blockOf(t testing.TB, flows []wire.Flow, batchFlows int) Block {
	k := Block{Earliest: hop.Forever, Flows: int64(len(flows))}
	var batches []wire.Batch
	for part := range slices.Chunk(flows, batchFlows) {
		b, err := wire.Parse(new(wire.Encoder).Append(nil, wire.Header{Source: "probe"}, part))
		if err != nil {
			t.Fatal(err)
		}
		k.Earliest, k.Latest = min(k.Earliest, hop.Time(b.Earliest)), max(k.Latest, hop.Time(b.Latest))
		batches = append(batches, b)
	}
	k.Read = func(visit func(*wire.Batch, Period) bool) error {
		for i := range batches {
			if !visit(&batches[i], Always) {
				break
			}
		}
		return nil
	}
	return k
}

// drainInto adds the tally to totals as the shards would.
func drainInto(t *testing.T, totals map[cell]int64, tally *Tally, shards int) {
	for shard, deltas := range tally.Drain(hop.NewLayout(shards)) {
		for _, d := range deltas {
			for i, r := range d.Rows {
				if r.Flows == 0 || i > 0 && r.Key <= d.Rows[i-1].Key {
					t.Fatalf("row %d of %v is zero or out of order", i, d.Rows)
				}
				if c := (cell{d.Window, r.Key}); r.Key.Shard(shards) == shard {
					if totals[c] += r.Flows; totals[c] == 0 {
						delete(totals, c)
					}
				}
			}
		}
	}
}

// Whatever positions a block is counted at and moved through, and whichever joiner
// does it, with a damaged index or none, the totals equal a plain join at the last position.
func TestCountsAndMovesAddUpToAPlainJoin(t *testing.T) {
	damaged := 0
	for seed := range uint64(150) {
		damaged += countAndMove(t, seed, 1, 3)
	}
	if damaged < 100 {
		t.Errorf("only %d indexes were damaged", damaged)
	}
}

// The same holds for blocks that fill a grid's tiles, with enough hops to be queued.
func TestLargeBlocksAddUpToAPlainJoin(t *testing.T) {
	for seed := range uint64(6) {
		countAndMove(t, seed, tiledFlows, 1<<16)
	}
}

func countAndMove(t *testing.T, seed uint64, leastFlows, ports int) (damaged int) {
	r := rand.New(rand.NewPCG(seed, 1))
	// Few distinct instants make flows land exactly on handovers and windows' ends.
	grain, addresses := []int64{1, 1e6, 5e9}[r.IntN(3)], 2+r.Uint32N(1<<r.IntN(11))
	when := func() int64 { return 1e18 + r.Int64N(40e9/grain)*grain - r.Int64N(2) }
	address := func() wire.Addr { n := r.Uint32N(addresses); return wire.Addr{n % 2 * uint32(seed%2), 0, 0xffff, n} }
	leases := make(handovers, 60)
	for i := range leases {
		leases[i] = handover{address(), lease.Span{From: hop.Time(when()), Party: hop.NewParty(hop.ServiceID(r.IntN(9)), hop.Role(r.IntN(3)))}}
	}
	var flows []wire.Flow
	var blocks []Block
	var at []lease.Position
	var tally Tally
	disk, final := sim.NewDisk(), hop.Time(r.Int64N(2)*when()).Floor()
	j, shards, got := New(leases, disk, "index"), 1+r.IntN(7), map[cell]int64{}
	for v := lease.Position(0); v <= 60; v += 10 {
		if r.IntN(4) == 0 {
			j.Close()
			j = New(leases, disk, "index")
		}
		fresh := make([]wire.Flow, leastFlows+r.IntN(600))
		for i := range fresh {
			fresh[i] = wire.Flow{Time: when(), Src: address(), Dst: address(), DstPort: uint16(r.IntN(ports) * 30001)}
		}
		flows, blocks, at = append(flows, fresh...), append(blocks, blockOf(t, fresh, 1+r.IntN(700))), append(at, v-min(v, 5))
		blocks[len(blocks)-1].ID = uint64(v)
		j.Seek(at[len(at)-1], 0, final)
		if err := j.Count(&tally, blocks[len(blocks)-1]); err != nil {
			t.Fatal(err)
		}
		if files := disk.Files(); r.IntN(4) == 0 && len(files) > 0 {
			disk.Corrupt(files[0], r.Uint64())
			damaged++
		}
		j.Seek(v, 0, final)
		for i, k := range blocks {
			if v == 60 || r.IntN(2) == 0 {
				move := j.Move
				if (int(seed)+i)%3 == 0 {
					move = j.Sift
				}
				if err := move(&tally, k, at[i]); err != nil {
					t.Fatal(err)
				}
				at[i] = v
			}
		}
		drainInto(t, got, &tally, shards)
	}
	want := map[cell]int64{}
	for _, f := range flows {
		when := hop.Time(f.Time)
		want[cell{when.Window(), hop.NewKey(leases.owner(f.Src, 60, when), leases.owner(f.Dst, 60, when), f.DstPort)}]++
	}
	if !maps.Equal(got, want) {
		t.Fatalf("seed %d: got %v, want %v", seed, got, want)
	}
	return damaged
}

// A sparse file of a few years once took gigabytes in one step.
func TestWindowWithOneFlowTakesLittleMemory(t *testing.T) {
	flows := make([]wire.Flow, 20_000)
	for i := range flows {
		flows[i].Time = 1e18 + int64(i)*int64(hop.WindowLength)
	}
	var tally Tally
	var before, after runtime.MemStats
	j, block := New(handovers{}, sim.NewDisk(), "index"), blockOf(t, flows, 1000)
	j.Seek(0, hop.Forever, 0)
	runtime.ReadMemStats(&before)
	if err := j.Count(&tally, block); err != nil {
		t.Fatal(err)
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / uint64(len(flows)); each > 400 || len(tally.Drain(hop.NewLayout(1))[0]) != len(flows) {
		t.Errorf("a window takes %d bytes, or some are missing", each)
	}
}
