package probe

import (
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/netns"
	"github.com/leasemap/leasemap/agent/internal/rig"
)

// An outsider is at 203.0.113.2, beyond a gateway that has 10.5.0.1 on a network with 10.5.0.2.
func gatewayScene(t *testing.T) (outsider, gateway, server *rig.Machine) {
	t.Parallel()
	lan := rig.NewMachine(t).Bridge("10.5.0.254/24")
	gateway, server = lan.Join("10.5.0.1"), lan.Join("10.5.0.2")
	gateway.Track()
	server.Run("ip route replace default via 10.5.0.1")
	outsider = rig.NewMachine(t)
	gateway.Run("ip link add wan up type veth peer name eth0 netns " + outsider.Path)
	gateway.Run("ip address add 203.0.113.1/24 dev wan")
	gateway.Run("ip route add 198.51.100.0/24 via 203.0.113.2")
	outsider.Run("ip address add 203.0.113.2/24 dev eth0")
	outsider.Run("ip link set eth0 up")
	outsider.Run("ip route add default via 203.0.113.1")
	return outsider, gateway, server
}

func watchInFleet(t *testing.T, m *rig.Machine, countsFor ...netip.Prefix) *tally {
	cfg := configFor(m, DefaultBuffer)
	cfg.Fleet = Fleet{Probed: prefixes("10.0.0.0/8")}
	cfg.Fleet.CountsFor = countsFor
	p, err := Open(cfg)
	rig.Check(t, err)
	p.audit.answeredSince = p.Since.Add(-returnWithin)
	return run(t, p)
}

func TestGatewayCountsWhatItMasqueradesAndWitnessesTheRest(t *testing.T) {
	outsider, gateway, server := gatewayScene(t)
	gateway.Nft(`table ip ports {
		chain before { type nat hook prerouting priority -100; ip daddr 203.0.113.1 dnat to 10.5.0.2; }
		chain after { type nat hook postrouting priority 100; tcp dport 82 masquerade; }
	}`)
	server.Nft(`table ip firewall { chain input { type filter hook input priority 0; tcp dport 83 drop; }; }`)
	s := watchInFleet(t, gateway)
	fail(t, outsider, "203.0.113.1:81", syscall.ECONNREFUSED)
	fail(t, outsider, "203.0.113.1:82", syscall.ECONNREFUSED)
	fail(t, outsider, "203.0.113.1:83", syscall.ETIMEDOUT)
	server.Sink("10.5.0.2:53")
	outsider.Query("10.5.0.2:53") // For all that the gateway sees, its answer went back another way.
	s.want(map[string]int{"203.0.113.2 -> 10.5.0.2:82 failed": 1})
	s.wantWitnesses("203.0.113.2 -> 10.5.0.2:53", "203.0.113.2 -> 10.5.0.2:81 failed", "203.0.113.2 -> 10.5.0.2:82 failed", "203.0.113.2 -> 10.5.0.2:83 failed")
}

func TestOutsidersCallToAGuestInNoRangeIsReported(t *testing.T) {
	outsider, gateway, _ := gatewayScene(t)
	removed := gateway.Guest("10.0.0.8")
	removed.Nft(dropAll)
	// A bridge that has the machine's network card too.
	bridge := gateway.Bridge("10.6.0.1/24")
	gateway.Run("ip link add card up master br0 type vxlan id 1 dstport 4789")
	gateway.Set("bridge/bridge-nf-call-iptables", "1")
	bridge.Join("10.6.0.2").Serve("10.6.0.2:8080")
	s := watchInFleet(t, gateway)
	outsider.Call("10.6.0.2:8080", 1)
	unplugged := make(chan struct{})
	time.AfterFunc(handshakeWait/3, func() {
		defer close(unplugged)
		removed.Unplug()
	})
	fail(t, outsider, "10.0.0.8:80", syscall.ETIMEDOUT, syscall.EHOSTUNREACH)
	<-unplugged
	s.want(map[string]int{"203.0.113.2 -> 10.6.0.2:8080": 1, "203.0.113.2 -> 10.0.0.8:80 failed": 1})
}

func TestRouteThroughOneContainerHidesNoOthersCalls(t *testing.T) {
	router, _ := pair(t)
	bridge := router.Bridge("10.1.0.1/24")
	web, vpn := bridge.Join("10.1.0.7"), bridge.Join("10.1.0.8")
	router.Set("bridge/bridge-nf-call-iptables", "1")
	router.Run("ip route add 10.99.0.0/24 via 10.1.0.8")
	vpn.Run("ip address add 10.99.0.5/32 dev lo")
	vpn.Run("ip route replace default via 10.1.0.1 src 10.99.0.5")
	s := watchInFleet(t, router)
	web.Call("10.0.0.9:8080", 2)
	vpn.Call("10.0.0.9:8080", 1) // As another machine's, which its own probe reports.
	s.want(map[string]int{"10.1.0.7 -> 10.0.0.9:8080": 2})
}

func TestPolicyRouteThroughOneContainerHidesNoOthersCalls(t *testing.T) {
	router, _ := pair(t)
	bridge := router.Bridge("10.1.0.1/24")
	web, _ := bridge.Join("10.1.0.7"), bridge.Join("10.1.0.8")
	router.Set("bridge/bridge-nf-call-iptables", "1")
	router.Run("ip route add default via 10.0.0.7")
	router.Run("ip route add default via 10.1.0.8 table 100")
	s := watchInFleet(t, router)
	web.Call("10.0.0.9:8080", 2)
	s.want(map[string]int{"10.1.0.7 -> 10.0.0.9:8080": 2})
}

func TestGuestThatBecomesAGatewayIsNotLeftInSilence(t *testing.T) {
	outsider, gateway, _ := gatewayScene(t)
	outsider.Serve("203.0.113.2:8080")
	guest := gateway.Guest("10.0.0.7")
	s := watchInFleet(t, gateway)
	guest.Call("203.0.113.2:8080", 1)
	s.want(map[string]int{"10.0.0.7 -> 203.0.113.2:8080": 1})
	gateway.Run("ip route add 10.50.0.0/24 via 10.0.0.7")
	rig.Eventually(t, func() error {
		guest.Call("203.0.113.2:8080", 1)
		s.mu.Lock()
		defer s.mu.Unlock()
		return rig.Unless(s.witnesses["10.0.0.7 -> 203.0.113.2:8080"], "the witnesses are %v", s.witnesses)
	})
}

func TestGuestThatIsAGatewayCountsOnAMachineWithACard(t *testing.T) {
	router, guest := pair(t)
	router.Run("ip link add card up type vxlan id 1 dstport 4789")
	router.Run("ip route add default dev card")
	router.Run("ip route add 10.50.0.0/24 via 10.0.0.7")
	s := watchInFleet(t, router)
	guest.Call("10.0.0.9:8080", 2)
	s.want(map[string]int{toCheckout: 2})
}

func TestRuleSaysWhetherAPolicyRouteLeadsToOtherMachines(t *testing.T) {
	for rule, foreign := range map[string]bool{
		"from 10.1.0.7": false, "from 10.1.0.128/25": false,
		"from 10.1.0.1": true, "from 10.1.0.0/24": true, "from 10.5.0.0/24": true, "not from 10.1.0.7": true, "fwmark 1": true,
	} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			router := rig.NewMachine(t)
			router.Guest("10.0.0.7")
			router.Bridge("10.1.0.1/24").Join("10.1.0.8")
			router.Run("ip route add default via 10.0.0.7")
			router.Run("ip route add default via 10.1.0.8 table 1000")
			var s *survey
			if err := netns.Do(router.Path, func() (err error) { s, err = openSurvey(); return err }); err != nil {
				t.Fatal(err)
			}
			defer func() { _ = s.close() }()
			router.Run("ip rule add " + rule + " table 1000")
			m, err := s.read()
			if err != nil || !s.changed(surveyEvery) {
				t.Fatal("the rule went unheard:", err)
			}
			if guest := m.hosts(netip.MustParseAddr("10.1.0.7")); guest == foreign {
				t.Errorf("its neighbour is a guest: %v", guest)
			}
		})
	}
}
