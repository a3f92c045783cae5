package probed

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

func TestEveryMachineThatMayHaveAnAddressIsHeard(t *testing.T) {
	socket := netip.MustParseAddrPort("10.0.0.3:443")
	own := wire.NewMachine("", []wire.MachineRange{{Prefix: api.Range(socket.Addr()), Own: true}})
	host := wire.NewMachine("", []wire.MachineRange{{Prefix: netip.MustParsePrefix("10.0.0.0/28")}})
	running := Probe{Machine: own, Since: 1, Reached: 90}
	quiet, stopped := Probe{Machine: own, Since: 1, Reached: 50, Quiet: true}, Probe{Machine: own, Since: 1, Reached: 40, Stopped: true}
	for name, tc := range map[string]struct {
		probes []Probe
		want   []hop.Time // How far each that is heard has come.
	}{
		"two at once":                {[]Probe{running, {Machine: own, Since: 1, Reached: 85}}, []hop.Time{90, 85}},
		"one of two is paused":       {[]Probe{running, quiet}, []hop.Time{90, 50}},
		"one of two has stopped":     {[]Probe{stopped, running}, []hop.Time{90}},
		"both have stopped":          {[]Probe{stopped, {Machine: own, Reached: 45, Stopped: true}}, []hop.Time{45}},
		"one joined during a pause":  {[]Probe{quiet, {Machine: own, Since: 60, Reached: 90}}, []hop.Time{50, 90}},
		"a guest took a dead one's":  {[]Probe{quiet, stopped, {Machine: host, Reached: 90}}, nil},
		"a guest that has a probe":   {[]Probe{running, {Machine: host, Reached: 91}}, []hop.Time{90}},
		"the guest's host is silent": {[]Probe{stopped, {Machine: host, Reached: 30, Quiet: true}}, []hop.Time{40}},
	} {
		var got []hop.Time
		for _, s := range NewForwards(tc.probes).Answer(&api.ForwardsQuery{Sockets: []netip.AddrPort{socket}}).Sockets {
			got = append(got, hop.At(s.Through))
		}
		if !slices.Equal(got, tc.want) {
			t.Errorf("%s: got %v, want %v", name, got, tc.want)
		}
	}
}

func TestMachineInAnotherNetworkDoesNotSpeakForASharedAddress(t *testing.T) {
	socket := netip.MustParseAddrPort("10.0.0.3:443")
	said := wire.Forwarding{Sweep: 1, Forwards: []wire.Forward{{Socket: socket, Protocol: 6, Backend: netip.MustParseAddrPort("10.1.0.2:443"), First: 1, Last: 2}}}
	for local, want := range map[bool]int{false: 1, true: 0} {
		machine := wire.NewMachine("other", []wire.MachineRange{{Prefix: api.Range(socket.Addr()), Own: true, Local: local}}).WithForwarding(&said)
		if got := NewForwards([]Probe{{Machine: machine}}).Answer(&api.ForwardsQuery{Sockets: []netip.AddrPort{socket}}).Sockets; len(got) != want {
			t.Errorf("its address is local: %v, and the answer has %+v", local, got)
		}
	}
}
