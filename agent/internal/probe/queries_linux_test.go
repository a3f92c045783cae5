package probe

import (
	"fmt"
	"net"
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

// ask sends a query, and has the server answer it with so many bytes.
func ask(t *testing.T, client, server net.PacketConn, to string, id byte, size int) {
	t.Helper()
	_, err := client.WriteTo([]byte{1: id, 11: 0}, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(to)))
	rig.Check(t, err)
	answer := append([]byte{0, id, dnsResponse}, make([]byte, size)...)
	_, err = server.WriteTo(answer, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(receive(t, server))))
	rig.Check(t, err)
	receive(t, client)
}

func TestEachQueryIsFollowedToAnotherPortInAnyZone(t *testing.T) {
	router, caller := pair(t)
	server, client := router.Guest("10.0.0.8").Sink("10.0.0.8:5353"), caller.Sink("10.0.0.7:0")
	router.Nft(`table ip dns {
		chain raw { type filter hook prerouting priority -300; ct zone set 7; }
		chain before { type nat hook prerouting priority -100; ip daddr 10.96.0.10 udp dport 53 dnat to 10.0.0.8:5353; }
	}`)
	s := watch(t, router, DefaultBuffer)
	for id := range byte(3) {
		ask(t, client, server, "10.96.0.10:53", id, 12)
	}
	s.want(map[string]int{"10.0.0.7 -> 10.0.0.8:5353": 3})
}

func TestAnswerInFragmentsIsAnAnswer(t *testing.T) {
	for _, c := range [][3]string{{"10.0.0.7", "10.0.0.8", "%s:%d"}, {"fd00::7", "fd00::8", "[%s]:%d"}} {
		t.Run(c[0], func(t *testing.T) {
			t.Parallel()
			m, to := rig.NewMachine(t), fmt.Sprintf(c[2], c[1], dnsPort) // Without conntrack, nothing puts them together.
			client, server := m.Guest(c[0]).Sink(fmt.Sprintf(c[2], c[0], 0)), m.Guest(c[1]).Sink(to)
			s := watch(t, m, DefaultBuffer)
			ask(t, client, server, to, 1, 4000)
			s.want(map[string]int{c[0] + " -> " + to: 1})
		})
	}
}

func TestReplyToAMasqueradedPortIsNoTunnel(t *testing.T) {
	router, caller := pair(t)
	router.Guest("10.0.0.8").ServeUDP("10.0.0.8:9000")
	server := router.Guest("10.0.0.6").Sink("10.0.0.6:53")
	router.Run("ip link add overlay type vxlan id 1 dstport 8472")
	router.Nft(`table ip hide { chain after { type nat hook postrouting priority 100; udp dport 9000 masquerade to :4789; }; }`)
	s := watch(t, router, DefaultBuffer)
	client := caller.Sink("10.0.0.7:0")
	_, err := client.WriteTo([]byte{0x08, 29: 0}, net.UDPAddrFromAddrPort(socket("10.0.0.8:9000")))
	rig.Check(t, err)
	receive(t, client)
	ask(t, caller.Sink("10.0.0.7:8472"), server, "10.0.0.6:53", 1, 12) // As from a machine that has masqueraded it.
	s.want(map[string]int{"10.0.0.7 -> 10.0.0.8:9000": 1, "10.0.0.7 -> 10.0.0.6:53": 1})
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.blind != "" {
		t.Errorf("the probe says %q", s.blind)
	}
}
