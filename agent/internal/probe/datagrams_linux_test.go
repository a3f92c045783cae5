package probe

import (
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

func sendTo(t *testing.T, from net.PacketConn, to string) {
	t.Helper()
	_, err := from.WriteTo([]byte{1}, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(to)))
	rig.Check(t, err)
}

func receive(t *testing.T, conn net.PacketConn) (from string) {
	t.Helper()
	rig.Check(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	_, sender, err := conn.ReadFrom(make([]byte, 1))
	rig.Check(t, err)
	return sender.String()
}

func TestSocketThatServesOnePeerMayCallAnother(t *testing.T) {
	router, caller := pair(t)
	relay := router.Guest("10.0.0.8").Sink("10.0.0.8:5060")
	router.Guest("10.0.0.6").ServeUDP("10.0.0.6:5060")
	s := watch(t, router, DefaultBuffer)
	caller.Datagram("10.0.0.8:5060")
	s.want(map[string]int{"10.0.0.7 -> 10.0.0.8:5060": 1})
	sendTo(t, relay, "10.0.0.6:5060")
	s.want(map[string]int{"10.0.0.8 -> 10.0.0.6:5060": 1})
	s.wantWitnesses()
}

func TestReplyFromAnotherPortIsNoCall(t *testing.T) {
	router, caller := pair(t)
	server := router.Guest("10.0.0.8")
	listener, client := server.Sink("10.0.0.8:69"), caller.Sink("10.0.0.7:0")
	s := watch(t, router, DefaultBuffer)
	sendTo(t, client, "10.0.0.8:69")
	server.Datagram(receive(t, listener))
	s.want(map[string]int{"10.0.0.7 -> 10.0.0.8:69": 1})
	s.wantWitnesses("10.0.0.8 -- 10.0.0.7") // A call to that socket has the same packets.
}

func TestNextTenantsDatagramFromTheSamePortCounts(t *testing.T) {
	t.Parallel()
	m := rig.NewMachine(t)
	m.Track()
	m.Set("bridge/bridge-nf-call-iptables", "1")
	m.Guest("10.0.0.8").Sink("10.0.0.8:514")
	bridge, cfg := m.Bridge("10.1.0.1/24"), configFor(m, DefaultBuffer)
	cfg.Sweep = time.Hour
	p, err := Open(cfg)
	rig.Check(t, err)
	s := run(t, p)
	for range 2 {
		tenant := bridge.Join("10.1.0.7")
		sendTo(t, tenant.Sink("10.1.0.7:5140"), "10.0.0.8:514")
		s.want(map[string]int{"10.1.0.7 -> 10.0.0.8:514": 1})
		tenant.Unplug()
	}
	s.awaitBlind("")

	// Nothing shows the second datagram of these two.
	for i := range 2 {
		tenant := bridge.Join("10.1.0.7")
		tenant.Run("ip link set eth0 address 02:42:0a:01:00:07")
		sendTo(t, tenant.Sink("10.1.0.7:5140"), "10.0.0.8:514")
		if s.take(); i == 0 {
			tenant.Unplug()
		}
	}
	rig.Eventually(t, func() error {
		s.mu.Lock()
		defer s.mu.Unlock()
		return rig.Unless(strings.Contains(s.notice, "10.1.0.7 went to a new tenant"), "the notice says %q", s.notice)
	})
}

func TestServerOnAHigherPortThanItsClientIsNeitherLostNorACaller(t *testing.T) {
	router, caller := pair(t)
	router.Guest("10.0.0.8").ServeUDP("10.0.0.8:51820")
	s, client := watch(t, router, DefaultBuffer), caller.Sink("10.0.0.7:2000")
	sendTo(t, client, "10.0.0.8:51820")
	receive(t, client)
	s.want(map[string]int{})
	s.wantWitnesses("10.0.0.7 -- 10.0.0.8", "10.0.0.8 -- 10.0.0.7")
}

// changeBackends does so in the middle of a sweep, so the gates then open at different moments.
func changeBackends(t *testing.T) (s *tally, point func(first, second string), mirror func()) {
	router, caller := pair(t)
	for _, backend := range []string{"10.0.0.4", "10.0.0.5", "10.0.0.6", "10.0.0.8"} {
		router.Guest(backend).Sink(backend + ":8125")
	}
	point = func(first, second string) {
		router.Nft(`table ip service { chain before { type nat hook prerouting priority -100; }; }; flush table ip service;
			add rule ip service before ip daddr 10.96.0.10 dnat to ` + first + `; add rule ip service before ip daddr 10.96.0.11 dnat to ` + second)
		router.FlushConntrack()
	}
	client := caller.Sink("10.0.0.7:0")
	mirror = func() {
		sendTo(t, client, "10.96.0.10:8125")
		sendTo(t, client, "10.96.0.11:8125")
	}
	point("10.0.0.4", "10.0.0.5")
	s = watch(t, router, DefaultBuffer)
	mirror()
	due := time.Now().Add(sweep + sweep/6)
	time.Sleep(sweep / 2)
	point("10.0.0.6", "10.0.0.8")
	mirror()
	time.Sleep(time.Until(due))
	mirror()
	return s, point, mirror
}

func TestDatagramGoesToTheBackendThatItReached(t *testing.T) {
	s, _, _ := changeBackends(t)
	s.want(map[string]int{"10.0.0.7 -> 10.0.0.4:8125": 1, "10.0.0.7 -> 10.0.0.5:8125": 1, "10.0.0.7 -> 10.0.0.6:8125": 1, "10.0.0.7 -> 10.0.0.8:8125": 1})
}

// A second change comes before the probe concludes. If it had not read the datagrams by then, they are lost.
func TestDatagramDoesNotGoToALaterBackend(t *testing.T) {
	s, point, mirror := changeBackends(t)
	time.Sleep(refusalWait / 2)
	point("10.0.0.4", "10.0.0.5")
	mirror()
	flows, lost := s.take()
	to := func(backend string) int { return flows["10.0.0.7 -> "+backend+":8125"] }
	if to("10.0.0.4") != 1 || to("10.0.0.5") != 1 || max(to("10.0.0.6"), to("10.0.0.8")) > 1 || len(flows)+int(lost) != 4 || to("10.0.0.6")+to("10.0.0.8")+int(lost) != 2 {
		t.Errorf("got %v and %d lost", flows, lost)
	}
}

func TestEachQueryOfASocketIsACall(t *testing.T) {
	router, caller := pair(t)
	dns := router.Guest("10.0.0.8")
	router.Nft(`table ip dns { chain before { type nat hook prerouting priority -100;
		ip daddr 10.96.0.10 udp dport 53 dnat to 10.0.0.8:5353; ip daddr 10.96.0.11 dnat to 10.0.0.8; ip daddr 10.96.0.12 udp dport 53 dnat to 10.0.0.8:54; }; }`)
	servers := map[string]net.PacketConn{"10.96.0.10:53": dns.Sink("10.0.0.8:5353"), "10.96.0.11:53": dns.Sink("10.0.0.8:53"), "10.96.0.12:53": nil}
	s := watch(t, router, DefaultBuffer)
	for service, server := range servers {
		client := caller.Sink("10.0.0.7:0")
		for _, id := range []byte{1, 2, 3, 3} { // Only the second is answered, and the last is sent again.
			query := []byte{1: id, 11: 0}
			_, err := client.WriteTo(query, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(service)))
			rig.Check(t, err)
			if server == nil {
				break
			}
			if from := receive(t, server); id == 2 {
				_, err = server.WriteTo(query, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(from)))
				rig.Check(t, err)
			}
		}
	}
	s.want(map[string]int{
		"10.0.0.7 -> 10.0.0.8:53": 1, "10.0.0.7 -> 10.0.0.8:53 failed": 2, "10.0.0.7 -> 10.0.0.8:5353": 1, "10.0.0.7 -> 10.0.0.8:5353 failed": 2,
		"10.0.0.7 -> 10.0.0.8:54 failed": 1,
	})
}

func TestDatagramKeepsItsDirectionThoughItsEntryIsDeletedWhileItWaits(t *testing.T) {
	client, server := netip.MustParseAddrPort("10.0.0.7:40000"), netip.MustParseAddrPort("10.0.0.4:8125")
	out, deleted, now := ends{protoUDP, client, server}, false, time.Now()
	var found findings
	ds := newDatagrams(&found, func(ends) (entry, bool) { return entry{out, out.reversed(), true}, !deleted }, sweep)
	p := &packet{ends: out, at: now, after: now}
	ds.arrive(p)
	ds.pass(p)
	deleted = true
	if ds.expire(now.Add(2 * refusalWait)); len(found.calls) != 1 || found.calls[0].direction != directed {
		t.Errorf("got %+v", found.calls)
	}
}
