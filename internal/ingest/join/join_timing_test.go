package join

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// steadyLeases gives each address to one service for good.
type steadyLeases map[netip.Addr]hop.Party

func (s steadyLeases) Timeline(dst []lease.Span, a netip.Addr, _ lease.Position, _ hop.Time) ([]lease.Span, error) {
	return append(dst, lease.Span{Party: s[a]}), nil
}

func (steadyLeases) Changes(dst []lease.Change, _, _ lease.Position) []lease.Change { return dst }

func (s steadyLeases) Size() (addresses, events, files int) { return len(s), len(s), 0 }

// BenchmarkCount counts and indexes half-second blocks of one log's share of 5M flows
// a second: 350,000 containers of 9,000 services, on 300,000 edges of Zipf weight.
func BenchmarkCount(b *testing.B) {
	const services, containers, edges, blockFlows = 9000, 350_000, 300_000, 830_000
	r := rand.New(rand.NewPCG(1, 2))
	leases, addresses := steadyLeases{}, make([]wire.Addr, containers)
	for i := range addresses {
		addresses[i] = wire.Addr4(10<<24 | r.Uint32()>>8)
		leases[addresses[i].Netip()] = hop.NewParty(hop.ServiceID(1+i%services), hop.Plain)
	}
	pairs := make([]int, edges)
	for i := range pairs {
		pairs[i] = r.IntN(services * services)
	}
	container := func(service int) wire.Addr { return addresses[service%services+services*r.IntN(containers/services)] }
	blocks := make([]Block, 4)
	for i := range blocks {
		flows := make([]wire.Flow, blockFlows)
		for k := range flows {
			pair := pairs[int(math.Pow(edges, r.Float64()))-1]
			flows[k] = wire.Flow{Time: 1e18 + int64(k)*1200, Src: container(pair), Dst: container(pair / services), DstPort: 443}
		}
		blocks[i] = blockOf(b, flows, 250)
	}
	j := New(leases, platform.DirFS(b.TempDir()), "index")
	defer j.Close()
	var tally Tally
	for _, k := range blocks { // Fills the table.
		if err := j.Count(&tally, k); err != nil {
			b.Fatal(err)
		}
		tally.Drain(hop.NewLayout(6))
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if err := j.Count(&tally, blocks[i%len(blocks)]); err != nil {
			b.Fatal(err)
		}
		tally.Drain(hop.NewLayout(6))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*blockFlows), "ns/flow")
}
