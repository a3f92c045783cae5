package probe

import (
	"net"
	"syscall"
	"testing"

	"github.com/leasemap/leasemap/agent/internal/netns"
	"github.com/leasemap/leasemap/agent/internal/rig"
)

func TestResetFromBeyondAnotherRouterHidesNoFailure(t *testing.T) {
	outsider, gateway, firewall := gatewayScene(t)
	gateway.Run("ip route add 10.5.0.128/25 via 10.5.0.2")
	firewall.Nft(`table ip firewall { chain before { type filter hook prerouting priority 0; tcp dport 80 reject with tcp reset; }; }`)
	s := watchInFleet(t, gateway)
	fail(t, outsider, "10.5.0.129:80", syscall.ECONNREFUSED)
	s.want(map[string]int{})
	s.wantWitnesses("203.0.113.2 -> 10.5.0.129:80 failed")
}

func TestCallWhoseAnswerGoesBackAnotherWayHasNotFailed(t *testing.T) {
	t.Parallel()
	router := rig.NewMachine(t)
	caller, callee := router.Guest("10.0.0.7"), router.Guest("10.0.0.9")
	callee.Run("ip link add back up type veth peer name back netns " + caller.Path)
	caller.Run("ip link set back up")
	callee.Run("ip route add 10.0.0.7/32 dev back")
	for _, m := range []*rig.Machine{caller, callee} {
		for _, link := range []string{"all", "back", "eth0"} {
			m.Set("ipv4/conf/"+link+"/rp_filter", "0")
		}
	}
	callee.Serve("10.0.0.9:8080")
	s := watch(t, router, DefaultBuffer)
	caller.Call("10.0.0.9:8080", 3)
	s.want(map[string]int{toCheckout: 3})
}

func TestMulticastAndBroadcastAreNeitherCallsNorLosses(t *testing.T) {
	t.Parallel()
	m := rig.NewMachine(t)
	m.Track()
	guest := m.Bridge("10.1.0.1/24").Join("10.1.0.7")
	m.Run("ip route add default dev br0")
	s := watch(t, m, DefaultBuffer)
	own := m.Sink("0.0.0.0:0")
	sendTo(t, own, "224.0.0.1:5353") // Every machine is in this group, so a copy is looped back.
	sendTo(t, own, "255.255.255.255:5353")
	sendTo(t, own, "10.1.0.255:137")
	sendTo(t, guest.Sink("0.0.0.0:0"), "10.1.0.255:137")
	s.want(map[string]int{})
}

func TestSocketMayCallAPodBothDirectlyAndByItsService(t *testing.T) {
	router, caller := pair(t)
	server := router.Guest("10.0.0.8").Sink("10.0.0.8:7946")
	router.Nft(`table ip service { chain before { type nat hook prerouting priority -100; ip daddr 10.96.0.10 dnat to 10.0.0.8; }; }`)
	client := caller.Sink("10.0.0.7:0")
	sendTo(t, client, "10.96.0.10:7946") // So its entry is there however soon the probe asks.
	receive(t, server)
	s := watch(t, router, DefaultBuffer)
	for _, to := range []string{"10.0.0.8:7946", "10.96.0.10:7946"} {
		sendTo(t, client, to)
		receive(t, server)
	}
	// A probe that lags can't know where the second went.
	if flows, lost := s.take(); len(flows) != 1 || lost > 1 || flows["10.0.0.7 -> 10.0.0.8:7946"]+int(lost) != 2 {
		t.Errorf("got %v and %d lost", flows, lost)
	}
}

func TestUnusedTapLeavesABridgeToItsGuests(t *testing.T) {
	t.Parallel()
	m := rig.NewMachine(t)
	m.Bridge("10.1.0.1/24").Join("10.1.0.7")
	m.Run("ip tuntap add unused mode tap")
	m.Run("ip link set unused up master br0")
	rig.Eventually(t, func() error {
		return netns.Do(m.Path, func() error {
			s, err := openSurvey()
			if err != nil {
				return err
			}
			defer s.close()
			found, err := s.read()
			if err != nil {
				return err
			}
			tap, err := net.InterfaceByName("unused")
			if err != nil {
				return err
			}
			return rig.Unless(found.hosts(socket("10.1.0.7").Addr()) && found.foreignLinks[uint32(tap.Index)], "got %+v", found)
		})
	})
}

func TestAddressThatIsItsOwnBroadcastAddressTakesCalls(t *testing.T) {
	router, caller := pair(t)
	router.Bridge("10.1.0.1/24")
	router.Run("ip address add 10.2.0.1/32 brd 10.2.0.1 dev br0")
	router.Serve("0.0.0.0:8080")
	router.Sink("0.0.0.0:8125")
	s := watch(t, router, DefaultBuffer)
	caller.Call("10.2.0.1:8080", 1)
	caller.Datagram("10.2.0.1:8125")
	s.want(map[string]int{"10.0.0.7 -> 10.2.0.1:8080": 1, "10.0.0.7 -> 10.2.0.1:8125": 1})
}
