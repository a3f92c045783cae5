package probe

import (
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

func TestCallsThatAreDroppedBeforeConntrackFail(t *testing.T) {
	router, caller := pair(t)
	router.Nft(`table ip firewall { chain raw { type filter hook prerouting priority -300; ip daddr 10.0.0.9 drop; }; }`)
	s := watch(t, router, DefaultBuffer)
	caller.Datagram("10.0.0.9:8125")
	fail(t, caller, "10.0.0.9:8080", syscall.ETIMEDOUT)
	s.want(map[string]int{toCheckout + " failed": 1, "10.0.0.7 -> 10.0.0.9:8125 failed": 1})
}

func TestHandshakeWhoseAnswerTheFirewallDropsFails(t *testing.T) {
	t.Parallel()
	m := rig.NewMachine(t)
	m.Track()
	m.Set("bridge/bridge-nf-call-iptables", "1")
	m.Nft(`table ip firewall { chain forward { type filter hook forward priority 0; tcp sport 8080 drop; }; }`)
	bridge := m.Bridge("10.1.0.1/24")
	bridge.Join("10.1.0.9").Serve("10.1.0.9:8080")
	bridged, routed := bridge.Join("10.1.0.7"), m.Guest("10.0.0.7")
	s := watch(t, m, DefaultBuffer)
	fail(t, bridged, "10.1.0.9:8080", syscall.ETIMEDOUT)
	fail(t, routed, "10.1.0.9:8080", syscall.ETIMEDOUT)
	s.want(map[string]int{"10.1.0.7 -> 10.1.0.9:8080 failed": 1, "10.0.0.7 -> 10.1.0.9:8080 failed": 1})
}

func write(t *testing.T, conns ...net.Conn) {
	t.Helper()
	for _, conn := range conns {
		_, err := conn.Write([]byte{1})
		rig.Check(t, err)
	}
}

func TestStreamFailsOnceTheFirewallDropsIt(t *testing.T) {
	router, caller := pair(t)
	router.Guest("10.0.0.8").Sink("10.0.0.8:8125")
	router.Nft(`table ip service { chain before { type nat hook prerouting priority -100; ip daddr 10.96.0.10 dnat to 10.0.0.8; }; }`)
	s := watch(t, router, DefaultBuffer)
	direct, translated := caller.Datagram("10.0.0.8:8125"), caller.Datagram("10.96.0.10:8125")
	router.Nft(`table ip firewall { chain forward { type filter hook forward priority 0; udp dport 8125 drop; }; }`)
	time.Sleep(sweep + sweep/3)
	write(t, direct, translated)
	s.want(map[string]int{"10.0.0.7 -> 10.0.0.8:8125": 2, "10.0.0.7 -> 10.0.0.8:8125 failed": 2})
}

func TestEachQueryThatTheFirewallDropsAfterNATFailsAtItsBackend(t *testing.T) {
	router, caller := pair(t)
	router.Guest("10.0.0.8")
	router.Nft(`table ip service {
		chain before { type nat hook prerouting priority -100; ip daddr 10.96.0.10 udp dport 53 dnat to 10.0.0.8:5353; }
		chain forward { type filter hook forward priority 0; udp dport 5353 drop; }
	}`)
	s := watch(t, router, DefaultBuffer)
	_, err := caller.Query("10.96.0.10:53").Write([]byte{1: 1, 11: 0})
	rig.Check(t, err)
	s.want(map[string]int{"10.0.0.7 -> 10.0.0.8:5353 failed": 2})
}

func TestTunnelOfAnotherNamespaceIsNoCallAndIsNamed(t *testing.T) {
	t.Parallel()
	lan := rig.NewMachine(t).Bridge("192.168.0.254/24")
	a, inner := lan.Join("192.168.0.1"), rig.NewMachine(t)
	lan.Join("192.168.0.2")
	a.Track()
	a.Run("ip link add overlay type vxlan id 1 dstport 4789 remote 192.168.0.2")
	a.Run("ip link set overlay netns " + inner.Path)
	s := watch(t, a, DefaultBuffer)
	inner.Run("ip address add 10.9.0.1/24 dev overlay")
	inner.Run("ip link set overlay up")
	inner.Datagram("10.9.0.2:9000")
	s.awaitBlind("tunnel on UDP port 4789")
	s.want(map[string]int{})
}

func TestConnectionThatTheFirewallHasCutNoLongerCounts(t *testing.T) {
	t.Parallel()
	router := rig.NewRouter(t)
	caller := router.Guest("10.0.0.7")
	router.Guest("10.0.0.9").ServeWithKeepalives("10.0.0.9:8080")
	conn := dial(t, caller)
	rig.Echo(t, conn)
	router.Nft(`table ip firewall { chain forward { type filter hook forward priority 0; tcp sport 8080 counter drop; drop; }; }`)
	s := watch(t, router, DefaultBuffer)
	_, err := conn.Write([]byte{1})
	rig.Check(t, err)
	time.Sleep(sweep)
	s.want(map[string]int{})
	if rules := router.Nft("list table ip firewall"); strings.Contains(rules, "packets 0 ") {
		t.Error("the callee sent nothing")
	}
}

func TestConnectionWhoseDataGoesUnansweredIsAStallSinceBeforeItsCalleeWent(t *testing.T) {
	t.Parallel()
	router := rig.NewRouter(t)
	caller, callee := router.Guest("10.0.0.7"), router.Guest("10.0.0.9")
	callee.Serve("10.0.0.9:8080")
	cfg := configFor(router, DefaultBuffer)
	cfg.OwnDials = new(OwnDials)
	cfg.OwnDials.add(ownDial{1, netip.MustParseAddrPort("10.0.0.9:8080")}) // The machine's own connection is to the cluster.
	p, err := Open(cfg)
	rig.Check(t, err)
	s, opened := run(t, p), time.Now()
	conns := []net.Conn{dial(t, router), dial(t, caller)}
	for _, conn := range conns {
		rig.Echo(t, conn)
	}
	callee.Nft(dropAll)
	went := time.Now()
	for _, conn := range conns {
		_, err := conn.Write([]byte{1})
		rig.Check(t, err)
	}
	rig.Eventually(t, func() error {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, r := range s.stalls {
			spoke := r.Time.Add(-time.Duration(r.Seconds * 1e9))
			if !r.Stalled || r.Src.Addr().String() != "10.0.0.7" || r.Backend.String() != "10.0.0.9:8080" || spoke.After(went) || spoke.Before(opened.Add(-time.Minute)) {
				t.Errorf("the callee went at %v, and the stall is %+v", went, r)
			}
		}
		return rig.Unless(len(s.stalls) > 1, "there are %d stalls", len(s.stalls))
	})
}
