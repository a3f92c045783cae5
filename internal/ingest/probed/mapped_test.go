package probed

import (
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

func TestAMappedSocketIsItsIPv4Socket(t *testing.T) {
	socket := netip.MustParseAddrPort("10.0.0.1:8080")
	machine := wire.NewMachine("", []wire.MachineRange{{Prefix: api.Range(socket.Addr()), Own: true}}).WithForwarding(&wire.Forwarding{
		Through: 9, Forwards: []wire.Forward{{Socket: socket, Backend: netip.MustParseAddrPort("10.1.0.7:80"), First: 2, Last: 3}},
	})
	for _, asked := range []netip.AddrPort{socket, netip.MustParseAddrPort("[::ffff:10.0.0.1]:8080")} {
		got := NewForwards([]Probe{{Machine: machine}}).Answer(&api.ForwardsQuery{Sockets: []netip.AddrPort{asked}})
		if len(got.Sockets) != 1 || len(got.Sockets[0].Forwards) != 1 {
			t.Errorf("%v gave %+v", asked, got.Sockets)
		}
	}
}
