package probe

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

func TestCallToANodePortOnLoopbackIsTheMachines(t *testing.T) {
	t.Parallel()
	machine := rig.NewMachine(t)
	pod := machine.Bridge("10.1.0.1/24").Join("10.1.0.9")
	pod.Serve("10.1.0.9:8080")
	pod.Sink("10.1.0.9:8080")
	machine.Set("ipv4/conf/all/route_localnet", "1")
	machine.Nft(`table ip proxy {
		chain output { type nat hook output priority -100; meta l4proto { tcp, udp } th dport 30080 dnat to 10.1.0.9:8080; }
		chain postrouting { type nat hook postrouting priority 100; ct status dnat masquerade fully-random; }
	}`)
	const edge = "10.1.0.1 -> 10.1.0.9:8080"
	s := watch(t, machine, DefaultBuffer)
	machine.Call("127.0.0.1:30080", 3)
	machine.Datagram("127.0.0.1:30080")
	conn, err := machine.Dial("127.0.0.1:30080")
	rig.Check(t, err)
	defer conn.Close()
	s.want(map[string]int{edge: 5})

	time.Sleep(sweep)
	rig.Echo(t, conn)
	s.want(map[string]int{edge: 1})
}

func TestQueryToLoopbackIsFromTheMachinesMainAddressAndCanFail(t *testing.T) {
	t.Parallel()
	machine := rig.NewMachine(t)
	bridge := machine.Bridge("10.1.0.1/24")
	bridge.Join("10.1.0.8").ServeUDP("10.1.0.8:53")
	bridge.Join("10.1.0.9").Sink("10.1.0.9:53")
	bridge.Join("10.1.0.6").ServeUDP("10.1.0.6:5353")
	bridge.Join("10.1.0.7").Sink("10.1.0.7:5353")
	machine.Run("ip link add up0 type veth peer name up1")
	machine.Run("ip address add 10.0.0.1/24 dev up0")
	machine.Run("ip link set up0 up")
	machine.Run("ip link set up1 up")
	machine.Run("ip route add default via 10.0.0.254")
	machine.Set("ipv4/conf/all/route_localnet", "1")
	machine.Nft(`table ip proxy {
		chain output { type nat hook output priority -100; ip daddr 127.0.0.8 dnat to 10.1.0.8; ip daddr 127.0.0.9 dnat to 10.1.0.9;
			ip daddr 127.0.0.6 udp dport 53 dnat to 10.1.0.6:5353; ip daddr 127.0.0.7 udp dport 53 dnat to 10.1.0.7:5353;
			udp dport 30053 dnat to 10.1.0.8:53; udp dport 30054 dnat to 10.1.0.9:53; }
		chain postrouting { type nat hook postrouting priority 100; ct status dnat masquerade fully-random; }
	}`)
	s := watch(t, machine, DefaultBuffer)
	machine.Query("127.0.0.8:53")
	machine.Query("127.0.0.9:53")
	machine.Query("127.0.0.6:53")
	machine.Query("127.0.0.7:53")
	s.want(map[string]int{
		"10.0.0.1 -> 10.1.0.8:53": 1, "10.0.0.1 -> 10.1.0.9:53 failed": 1, "10.0.0.1 -> 10.1.0.6:5353": 1, "10.0.0.1 -> 10.1.0.7:5353 failed": 1,
	})
	machine.Query("127.0.0.1:30053")
	machine.Query("127.0.0.1:30054")
	s.want(map[string]int{"10.0.0.1 -> 10.1.0.8:53": 1, "10.0.0.1 -> 10.1.0.9:53 failed": 1})
}

func TestQueryThatNATSendsToLoopbackCanFail(t *testing.T) {
	t.Parallel()
	machine := rig.NewMachine(t)
	pod := machine.Bridge("10.1.0.1/24").Join("10.1.0.9")
	machine.ServeUDP("127.0.0.1:5353")
	machine.Sink("127.0.0.1:5354")
	machine.Set("ipv4/conf/all/route_localnet", "1")
	machine.Nft(`table ip proxy { chain prerouting { type nat hook prerouting priority -100;
		ip daddr 10.96.0.3 udp dport 53 dnat to 127.0.0.1:5353; ip daddr 10.96.0.4 udp dport 53 dnat to 127.0.0.1:5354; }; }`)
	s := watch(t, machine, DefaultBuffer)
	pod.Query("10.96.0.3:53")
	pod.Query("10.96.0.4:53")
	s.want(map[string]int{"10.1.0.9 -> 10.1.0.1:5353": 1, "10.1.0.9 -> 10.1.0.1:5354 failed": 1})
}

func TestCallThatNATSendsToLoopbackEndsAtTheMachine(t *testing.T) {
	t.Parallel()
	machine := rig.NewMachine(t)
	pod := machine.Bridge("10.1.0.1/24").Join("10.1.0.9")
	machine.Serve("127.0.0.1:8080")
	machine.ServeUDP("127.0.0.1:8080")
	machine.Set("ipv4/conf/all/route_localnet", "1")
	machine.Nft(`table ip proxy {
		chain prerouting { type nat hook prerouting priority -100; meta l4proto { tcp, udp } th dport 80 dnat to 127.0.0.1:8080; }
	}`)
	s := watch(t, machine, DefaultBuffer)
	pod.Call("10.1.0.1:80", 2)
	pod.Datagram("10.1.0.1:80")
	pod.Call("10.96.0.1:80", 1)
	pod.Call("169.254.0.9:80", 1)
	machine.Call("127.0.0.1:8080", 1)
	s.want(map[string]int{"10.1.0.9 -> 10.1.0.1:80": 3, "10.1.0.9 -> 10.1.0.1:8080": 1})
}

func TestConnectionOfAMachineToItselfCountsWhileItIsBusy(t *testing.T) {
	t.Parallel()
	machine := rig.NewMachine(t)
	machine.Bridge("10.1.0.1/24").Join("10.1.0.9")
	machine.Serve("10.1.0.1:6443")
	machine.Nft(`table ip proxy { chain output { type nat hook output priority -100; tcp dport 443 dnat to 10.1.0.1:6443; }; }`)
	const edge = "10.1.0.1 -> 10.1.0.1:6443"
	s := watchInFleet(t, machine)
	conn, err := machine.Dial("10.1.0.96:443")
	rig.Check(t, err)
	defer conn.Close()
	s.want(map[string]int{edge: 1})

	time.Sleep(sweep)
	rig.Echo(t, conn)
	s.want(map[string]int{edge: 1})
	s.wantWitnesses()
}
