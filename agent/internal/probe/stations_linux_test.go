package probe

import (
	"syscall"
	"testing"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

func TestFramesThatASwitchFloodsAreNoCalls(t *testing.T) {
	t.Parallel()
	hub := rig.NewMachine(t)
	lan := hub.Bridge("203.0.113.254/24")
	outsider, server, host := lan.Join("203.0.113.2"), lan.Join("203.0.113.9"), lan.Join("203.0.113.1")
	bridge := host.Bridge("10.1.0.1/24")
	guest := bridge.Join("10.1.0.7")
	guest.Run("ip address add 203.0.113.7/24 dev eth0")
	host.Track()
	host.Set("bridge/bridge-nf-call-iptables", "1")
	host.Run("ip address flush dev eth0")
	host.Run("ip link set eth0 master br0")
	host.Run("ip route add default via 10.1.0.254")
	host.Nft(`table ip firewall { chain forward { type filter hook forward priority 0; udp dport 515 drop; }; }`)
	hub.Run("ip link set br0 type bridge ageing_time 0")
	server.Serve("203.0.113.9:8080")
	server.Sink("203.0.113.9:514")
	guest.Serve("203.0.113.7:8080")
	s := watchInFleet(t, host)

	outsider.Call("203.0.113.9:8080", 2)
	outsider.Datagram("203.0.113.9:514")
	outsider.Call("203.0.113.7:8080", 1)
	outsider.Datagram("203.0.113.7:515")
	s.want(map[string]int{"203.0.113.2 -> 203.0.113.7:8080": 1, "203.0.113.2 -> 203.0.113.7:515 failed": 1})

	// The host's bridge has never heard from the first of these, and has forgotten the second.
	outsider.Run("ip neighbour add 203.0.113.8 lladdr 02:00:00:00:00:08 dev eth0")
	outsider.Datagram("203.0.113.8:514")
	guest.Unplug()
	fail(t, outsider, "203.0.113.7:8080", syscall.ETIMEDOUT, syscall.EHOSTUNREACH)
	s.awaitBlind("flooded calls to 203.0.113.8:514")
	s.want(map[string]int{"203.0.113.2 -> 203.0.113.7:8080 failed": 1})
}
