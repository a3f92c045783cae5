package probe

import (
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

func TestHandshakeWhoseAnswerIsLostFurtherOnFails(t *testing.T) {
	outsider, gateway, server := gatewayScene(t)
	gateway.Serve("203.0.113.1:8080")
	gateway.Nft(`table ip ports { chain after { type nat hook postrouting priority 100; masquerade; }; }`)
	server.Serve("10.5.0.2:8080")
	s := watchInFleet(t, gateway)
	outsider.Call("10.5.0.2:8080", 1)
	outsider.Nft(`table ip lossy { chain input { type filter hook input priority 0; tcp sport 8080 drop; }; }`)
	fail(t, outsider, "203.0.113.1:8080", syscall.ETIMEDOUT)
	fail(t, outsider, "10.5.0.2:8080", syscall.ETIMEDOUT)
	s.want(map[string]int{"203.0.113.2 -> 203.0.113.1:8080 failed": 1, "203.0.113.2 -> 10.5.0.2:8080 failed": 1, "203.0.113.2 -> 10.5.0.2:8080": 1})
}

func TestDatagramThatDiesInARoutingLoopFails(t *testing.T) {
	router, caller := pair(t)
	six := router.Guest("fd00::7")
	router.Guest("10.0.0.8")
	router.Guest("fd00::8")
	router.Run("ip route add 10.7.0.1 via 10.0.0.8")
	router.Run("ip route add fd07::1 via fd00::8")
	s := watch(t, router, DefaultBuffer)
	caller.Datagram("10.7.0.1:8125")
	six.Datagram("[fd07::1]:8125")
	s.want(map[string]int{"10.0.0.7 -> 10.7.0.1:8125 failed": 1, "fd00::7 -> [fd07::1]:8125 failed": 1})
}

func TestDatagramsThatNATLeadsFromALinkLocalAddressCount(t *testing.T) {
	router, caller := pair(t)
	server := router.Guest("10.0.0.8")
	server.ServeUDP("10.0.0.8:53")
	server.Sink("10.0.0.8:8125")
	router.Nft(`table ip service { chain before { type nat hook prerouting priority -100; ip daddr 169.254.20.10 dnat to 10.0.0.8; }; }`)
	s := watch(t, router, DefaultBuffer)
	caller.Query("169.254.20.10:53")
	caller.Datagram("169.254.20.10:8125")
	caller.Datagram("169.254.20.11:8125")
	s.want(map[string]int{"10.0.0.7 -> 10.0.0.8:53": 1, "10.0.0.7 -> 10.0.0.8:8125": 1})
}

func TestCallsToADeadNeighbourOnABridgeAreWitnessed(t *testing.T) {
	t.Parallel()
	m := rig.NewMachine(t)
	m.Track()
	m.Set("bridge/bridge-nf-call-iptables", "1")
	m.Set("bridge/bridge-nf-call-ip6tables", "1")
	four, six := m.Bridge("10.1.0.1/24"), m.Bridge("fd01::1/64")
	app, app6, client, db := four.Join("10.1.0.7"), six.Join("fd01::7"), four.Join("10.1.0.6"), four.Join("10.1.0.9")
	db.Serve("10.1.0.9:8080")
	six.Join("fd01::9").Serve("[fd01::9]:8080")
	s := watch(t, m, DefaultBuffer)
	client.Call("10.1.0.9:8080", 1)
	app6.Call("[fd01::9]:8080", 1)
	s.want(map[string]int{"10.1.0.6 -> 10.1.0.9:8080": 1, "fd01::7 -> [fd01::9]:8080": 1})

	client.Unplug()
	db.Run("ip neighbour flush dev eth0")
	db.Datagram("10.1.0.6:40000") // As its late reply would.
	app.Datagram("10.1.0.8:8125")
	app6.Datagram("[fd01::8]:8125")
	s.want(map[string]int{})
	s.wantWitnesses("10.1.0.7 -> 10.1.0.8:0 failed", "fd01::7 -> [fd01::8]:0 failed")
	s.awaitBlind("")

	// The first failures of an outage are seen, and would account for the witness in a range.
	db.Unplug()
	app.Run("ip neighbour add 10.1.0.9 lladdr 02:00:00:00:00:09 dev eth0")
	app.Query("10.1.0.9:53")
	s.want(map[string]int{"10.1.0.7 -> 10.1.0.9:53 failed": 1})
	app.Run("ip neighbour delete 10.1.0.9 dev eth0")
	app.Query("10.1.0.9:53")
	s.awaitBlind("10.1.0.9 go on failing")
}

func TestMachinesCallToAServicesAddressOnItsOwnLinkIsTheMachines(t *testing.T) {
	t.Parallel()
	m := rig.NewMachine(t).Bridge("192.168.0.254/24").Join("192.168.0.1")
	m.Guest("10.0.0.9").Serve("10.0.0.9:8080")
	m.Bridge("192.168.1.1/24")
	m.Run("ip address add 192.168.0.200/32 dev eth0")
	m.Run("ip address add 10.96.0.1/32 dev lo")
	m.Nft(`table ip proxy {
		chain output { type nat hook output priority -100; tcp dport 80 dnat to 10.0.0.9:8080; }
		chain postrouting { type nat hook postrouting priority 100; ct status dnat masquerade; }
	}`)
	s := watch(t, m, DefaultBuffer)
	for _, dialled := range []string{"192.168.0.200:80", "10.96.0.1:80", "192.168.0.1:80", "192.168.1.1:80"} {
		m.Call(dialled, 1)
	}
	s.want(map[string]int{"192.168.0.1 -> 10.0.0.9:8080": 3, "192.168.1.1 -> 10.0.0.9:8080": 1})
}

func TestCallByALinkThatHasGoneOrIsNewIsStillAnotherMachines(t *testing.T) {
	t.Parallel()
	lan := rig.NewMachine(t).Bridge("192.168.0.254/24")
	here, there := lan.Join("192.168.0.1"), lan.Join("192.168.0.2")
	here.Track()
	here.Guest("10.0.0.9").Sink("10.0.0.9:8125")
	tunnel := func(m *rig.Machine, own, other string) {
		m.Run("ip link add wire up address 02:00:00:00:00:0" + own + " type vxlan id 1 dstport 4789 remote 192.168.0." + other)
		m.Run("ip address add 10.8.0." + own + "/24 dev wire")
	}
	tunnel(here, "1", "2")
	tunnel(there, "2", "1")
	there.Run("ip route add 10.0.0.9 via 10.8.0.1")
	there.Run("ip neighbour add 10.8.0.1 lladdr 02:00:00:00:00:01 dev wire")
	s := watchInFleet(t, here)
	resume := s.stall()
	there.Datagram("10.0.0.9:8125")
	here.Run("ip link delete wire")
	tunnel(here, "1", "2")
	there.Datagram("10.0.0.9:8126")
	time.Sleep(3 * surveyEvery)
	resume()
	if flows, _ := s.take(); len(flows) > 0 {
		t.Errorf("it counts %v", flows)
	}
	s.wantWitnesses("10.8.0.2 -> 10.0.0.9:8125", "10.8.0.2 -> 10.0.0.9:8126 failed")
}

func TestNextTenantOfAProbedGuestsAddressHasNoNotice(t *testing.T) {
	router, caller := pair(t)
	bridge := router.Bridge("10.1.0.1/24")
	p, err := Open(configFor(router, DefaultBuffer))
	rig.Check(t, err)
	p.audit.nested.former[keyOf(socket("10.1.0.9").Addr())] = p.machine.Load().newestLink()
	bridge.Join("10.1.0.9").ServeUDP("10.1.0.9:53")
	s := run(t, p)
	caller.Query("10.1.0.9:53")
	s.want(map[string]int{"10.0.0.7 -> 10.1.0.9:53": 1})
	if p.audit.nested.isFormer(socket("10.1.0.9").Addr()) {
		t.Error("it is still taken for the guest whose probe has stopped")
	}
}
