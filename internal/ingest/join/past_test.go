package join

import (
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// An archive counts the calls that would each read all its files.
type archive struct {
	*model
	passes int
}

func (a *archive) OwnersOf(ips []address.Address, v lease.Position, from, to hop.Time, visit func(address.Address, []lease.Span)) error {
	a.passes++
	return a.model.OwnersOf(ips, v, from, to, visit)
}

func TestOldFlowsReadTheArchiveOnceForAllTheirAddresses(t *testing.T) {
	const pods, start = 3000, hop.Time(1e18)
	pod := func(i int) wire.Addr {
		return wire.AddrFrom(netip.AddrFrom4([4]byte{10, 0, byte(i % pods >> 8), byte(i % pods)}))
	}
	for _, late := range []bool{false, true} {
		leases, flows := &archive{model: newModel()}, make([]wire.Flow, pods)
		for i := range flows {
			leases.add(shared(pod(i)), lease.Span{From: start, Party: service(1 + i%7)})
			leases.add(shared(pod(i)), lease.Span{From: start + 1500e6, Party: service(10 + i%5)})
			flows[i] = wire.Flow{Time: int64(start) + int64(i)*1e6, Src: pod(i), Dst: pod(i + 1000)}
		}
		leases.horizon = start + 2500e6
		j, k, want := New(leases, sim.NewDisk(), "index"), blockOf(t, 1, plain(flows...)...), totals{}
		j.Seek(leases.position(), leases.position(), 0)
		var tally Tally
		if late {
			must(t, j.CountLate(&tally, k.Read))
		} else {
			must(t, j.Count(&tally, k.Block))
		}
		leases.join(want, sent{flows: flows, period: Always}, late)
		if (totals{}).drain(t, &tally, 1).mustEqual(t, want); leases.passes != 1 {
			t.Errorf("the archive was read %d times", leases.passes)
		}
	}
}
