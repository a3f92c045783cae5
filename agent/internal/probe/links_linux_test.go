package probe

import (
	"maps"
	"net"
	"testing"

	"github.com/leasemap/leasemap/agent/internal/netns"
	"github.com/leasemap/leasemap/agent/internal/rig"
)

func TestOnlyAHypervisorsTapLeadsToGuests(t *testing.T) {
	t.Parallel()
	m := rig.NewMachine(t)
	m.Run("ip tuntap add vpn mode tap")
	m.Run("ip tuntap add vm mode tap vnet_hdr")
	rig.Check(t, netns.Do(m.Path, func() error {
		s, err := openSurvey()
		if err != nil {
			return err
		}
		defer s.close()
		links, err := s.links()
		foreign := map[string]bool{}
		for _, l := range links {
			if l.kind == "tun" {
				foreign[l.name] = l.isForeign()
			}
		}
		return rig.Unless(maps.Equal(foreign, map[string]bool{"vpn": true, "vm": false}), "got %v, %v", foreign, err)
	}))
}

func TestDatagramInAnotherZoneIsNotLeftInSilence(t *testing.T) {
	outsider, gateway, server := gatewayScene(t)
	server.Sink("10.5.0.2:514")
	gateway.Nft(`table ip zones {
		chain raw { type filter hook prerouting priority -300; ct zone set 7; }
		chain after { type nat hook postrouting priority 100; masquerade; }
	}`)
	s := watchInFleet(t, gateway)
	outsider.Datagram("10.5.0.2:514")
	s.want(map[string]int{})
	s.wantWitnesses("203.0.113.2 -- 10.5.0.2")
}

func TestLastContainerOnABridgeKeepsItsLastCalls(t *testing.T) {
	router, _ := pair(t)
	router.Guest("10.0.0.8").Sink("10.0.0.8:514")
	router.Set("bridge/bridge-nf-call-iptables", "0")
	job := router.Bridge("10.1.0.1/24").Join("10.1.0.7")
	job.Call("10.0.0.9:8080", 1) // So it knows its gateway.
	s := watchInFleet(t, router)
	job.Datagram("10.0.0.8:514")
	job.Unplug()
	s.want(map[string]int{"10.1.0.7 -> 10.0.0.8:514": 1})
}

func TestBridgeThatLosesItsCardStaysForeign(t *testing.T) {
	t.Parallel()
	m := rig.NewMachine(t)
	m.Bridge("10.1.0.1/24")
	m.Run("ip link add card up master br0 type vxlan id 1 dstport 4789")
	var (
		s      *survey
		bridge *net.Interface
	)
	rig.Check(t, netns.Do(m.Path, func() (err error) {
		if bridge, err = net.InterfaceByName("br0"); err == nil {
			s, err = openSurvey()
		}
		return err
	}))
	defer s.close()
	for _, change := range []string{"ip link set card down", "ip link delete card"} {
		m.Run(change)
		if found, err := s.read(); err != nil || !found.foreignLinks[uint32(bridge.Index)] {
			t.Errorf("after %q: got %+v, %v", change, found, err)
		}
	}
}

func TestRouteThroughSeveralContainersLeavesTheirBridgeTheMachines(t *testing.T) {
	t.Parallel()
	m := rig.NewMachine(t)
	m.Track()
	m.Set("bridge/bridge-nf-call-iptables", "1")
	m.Serve("0.0.0.0:8080")
	bridge := m.Bridge("10.1.0.1/24")
	caller := bridge.Join("10.1.0.7")
	m.Run("ip route add 10.7.0.0/24 nexthop via 10.1.0.8 nexthop via 10.1.0.9")
	s := watchInFleet(t, m)
	caller.Call("10.1.0.1:8080", 1)
	s.want(map[string]int{"10.1.0.7 -> 10.1.0.1:8080": 1})
}
