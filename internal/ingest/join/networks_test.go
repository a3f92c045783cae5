package join

import (
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

func TestFlowsOfAFreedNetworkDoNotGoToTheNextWithItsID(t *testing.T) {
	c, ip := newTrial(t, 0, new(coverage)), wire.Addr4(10<<24|7)
	c.leases.networks["gone"] = 1
	c.leases.add(shared(wire.Addr4(1)), lease.Span{From: epoch, Party: service(2)})
	b := sent{scope: api.Scope{Network: "gone", Local: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}}, flows: []wire.Flow{{Time: int64(epoch), Src: ip, Dst: ip}}, period: Always}
	k, counted := blockOf(t, 1, b), c.leases.position()
	c.joiner.Seek(counted, counted, 0)
	must(t, c.joiner.Index(k.Block))
	c.joiner.Store()

	delete(c.leases.networks, "gone")
	c.leases.networks["next"] = 1
	c.leases.add(address.Address{IP: address.IP(ip), Network: 1}, lease.Span{From: epoch, Party: service(1)})
	c.joiner.Seek(counted, c.leases.position(), 0)
	must(t, c.joiner.Move(&c.tally, k.Block, counted))
	totals{}.drain(t, &c.tally, 1).mustEqual(t, totals{})
}
