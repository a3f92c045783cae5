package probe

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

// onEachUplink plays a scene with a card in the host's bridge, and with a veth there, which might lead to a guest.
func onEachUplink(t *testing.T, play func(t *testing.T, uplink string)) {
	t.Parallel()
	for _, uplink := range []string{"card", "eth0"} {
		t.Run(uplink, func(t *testing.T) { play(t, uplink) })
	}
}

func addUplink(host *rig.Machine, uplink string) {
	if uplink == "card" {
		host.Run("ip link add card link eth0 type macvlan mode passthru")
	}
	host.Run("ip link set " + uplink + " up master br0")
}

// watchBridge declares the LAN's callers if the uplink is a veth, since nothing then shows which ports are guests'.
func watchBridge(t *testing.T, host *rig.Machine, uplink string) *tally {
	if uplink == "card" {
		return watchInFleet(t, host)
	}
	return watchInFleet(t, host, prefixes("203.0.113.0/24")...)
}

func TestFramesThatASwitchFloodsAreNoCalls(t *testing.T) {
	onEachUplink(t, func(t *testing.T, uplink string) {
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
		addUplink(host, uplink)
		host.Run("ip route add default via 10.1.0.254")
		host.Nft(`table ip firewall { chain forward { type filter hook forward priority 0; udp dport 515 drop; }; }`)
		hub.Run("ip link set br0 type bridge ageing_time 0")
		server.Serve("203.0.113.9:8080")
		server.Sink("203.0.113.9:514")
		guest.Serve("203.0.113.7:8080")
		s := watchBridge(t, host, uplink)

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
		s.want(map[string]int{"203.0.113.2 -> 203.0.113.7:8080 failed": 1})
		s.wantWitnesses("203.0.113.2 -> 203.0.113.8:514", "203.0.113.2 -> 203.0.113.9:514", "203.0.113.2 -> 203.0.113.9:8080")
	})
}

// bridgedGuest returns an outsider, a watched host that bridges to its LAN, and a guest there that the bridge knows.
func bridgedGuest(t *testing.T, uplink string) (outsider, host, guest *rig.Machine, s *tally) {
	t.Parallel()
	lan := rig.NewMachine(t).Bridge("203.0.113.254/24")
	outsider, host = lan.Join("203.0.113.2"), lan.Join("203.0.113.1")
	guest = host.Bridge("10.1.0.1/24").Join("10.1.0.7")
	guest.Run("ip link set eth0 address 02:00:00:00:00:07")
	guest.Run("ip address add 203.0.113.7/24 dev eth0")
	host.Track()
	host.Set("bridge/bridge-nf-call-iptables", "1")
	host.Run("ip address flush dev eth0")
	addUplink(host, uplink)
	host.Run("ip route add default via 10.1.0.254")
	guest.Serve("203.0.113.7:8080")
	guest.Nft(`table ip firewall { chain input { type filter hook input priority 0; tcp dport 81 drop; }; }`)
	outsider.Call("203.0.113.7:8080", 1)
	return outsider, host, guest, watchBridge(t, host, uplink)
}

func TestAnsweredCallsCountThoughTheBridgeDoesNotLearn(t *testing.T) {
	onEachUplink(t, func(t *testing.T, uplink string) {
		outsider, host, _, s := bridgedGuest(t, uplink)
		host.Run("ip link set br0 type bridge ageing_time 0 fdb_flush")
		outsider.Call("203.0.113.7:8080", 2)
		s.want(map[string]int{"203.0.113.2 -> 203.0.113.7:8080": 2})
	})
}

// hangOnGuest begins a call that gets no answer, and returns once the probe has had time to see it.
func hangOnGuest(t *testing.T, outsider *rig.Machine) {
	outsider.Set("ipv4/tcp_syn_retries", "1")
	var call sync.WaitGroup
	t.Cleanup(call.Wait)
	call.Go(func() { _, _ = outsider.Dial("203.0.113.7:81") })
	time.Sleep(time.Second)
}

func TestCallThatHangsOnABridgedGuestCountsThoughThatIsRemoved(t *testing.T) {
	onEachUplink(t, func(t *testing.T, uplink string) {
		outsider, _, guest, s := bridgedGuest(t, uplink)
		hangOnGuest(t, outsider)
		guest.Unplug()
		s.want(map[string]int{"203.0.113.2 -> 203.0.113.7:81 failed": 1})
	})
}

func TestLastCallsOfAGuestThatMovesAwayAreWitnessed(t *testing.T) {
	onEachUplink(t, func(t *testing.T, uplink string) {
		outsider, host, _, s := bridgedGuest(t, uplink)
		hangOnGuest(t, outsider)
		host.Run("bridge fdb replace 02:00:00:00:00:07 dev " + uplink + " master static sticky")
		s.want(map[string]int{})
		s.wantWitnesses("203.0.113.2 -> 203.0.113.7:81")
	})
}

func TestOutsidersDatagramsThatAreRoutedToABridgeWithACardGoByTheirPort(t *testing.T) {
	outsider, gateway, _ := gatewayScene(t)
	bridge := gateway.Bridge("10.6.0.1/24")
	gateway.Set("bridge/bridge-nf-call-iptables", "1")
	guest, other := bridge.Join("10.6.0.2"), rig.NewMachine(t)
	// The card is a macvlan, and leads to another machine.
	gateway.Run("ip link add wire up type veth peer name eth0 netns " + other.Path)
	gateway.Run("ip link add card link wire up master br0 type macvlan mode passthru")
	gateway.Set("ipv4/conf/all/arp_ignore", "1")
	other.Run("ip address add 10.6.0.3/24 dev eth0")
	other.Run("ip link set eth0 up")
	server, here, there := guest.Sink("10.6.0.2:53"), guest.Sink("10.6.0.2:514"), other.Sink("10.6.0.3:514")
	s := watchInFleet(t, gateway)
	ask(t, outsider.Sink("203.0.113.2:0"), server, "10.6.0.2:53", 1, 12)
	sendTo(t, outsider.Sink("203.0.113.2:0"), "10.6.0.2:514")
	sendTo(t, outsider.Sink("203.0.113.2:0"), "10.6.0.3:514")
	receive(t, here)
	receive(t, there)
	s.want(map[string]int{"203.0.113.2 -> 10.6.0.2:53": 1, "203.0.113.2 -> 10.6.0.2:514": 1})

	// The guest goes, and may have come up on another machine without a word.
	gateway.Run("ip neighbour change 10.6.0.2 dev br0 nud permanent")
	guest.Unplug()
	time.Sleep(5 * surveyEvery)
	sendTo(t, outsider.Sink("203.0.113.2:0"), "10.6.0.2:514")
	s.want(map[string]int{})
	s.wantWitnesses("203.0.113.2 -> 10.6.0.2:514", "203.0.113.2 -> 10.6.0.2:53", "203.0.113.2 -> 10.6.0.3:514")
}

func TestFrameThatIsFloodedThroughASecondBridgeIsNoCall(t *testing.T) {
	onEachUplink(t, func(t *testing.T, uplink string) {
		outsider, host, _, s := bridgedGuest(t, uplink)
		host.Bridge("10.2.0.1/24").Join("10.2.0.7")
		host.Run("ip link add outer up master br0 type veth peer name inner")
		host.Run("ip link set inner up master br1")
		outsider.Run("ip neighbour add 203.0.113.8 lladdr 02:00:00:00:00:08 dev eth0")
		fail(t, outsider, "203.0.113.8:8080", syscall.ETIMEDOUT)
		s.want(map[string]int{})
	})
}

func TestGuestThatHasMovedAwayIsNotCalledHereOnceTheBridgeForgetsIt(t *testing.T) {
	onEachUplink(t, func(t *testing.T, uplink string) {
		outsider, host, guest, s := bridgedGuest(t, uplink)
		outsider.Run("ip neighbour replace 203.0.113.7 lladdr 02:00:00:00:00:07 dev eth0")
		outsider.Call("203.0.113.7:8080", 1)
		s.want(map[string]int{"203.0.113.2 -> 203.0.113.7:8080": 1})
		guest.Unplug()
		host.Run("bridge fdb replace 02:00:00:00:00:07 dev " + uplink + " master dynamic")
		time.Sleep(watchStations)
		s.want(map[string]int{}) // The probe has made a check since.
		host.Run("bridge fdb delete 02:00:00:00:00:07 dev " + uplink + " master")
		outsider.Datagram("203.0.113.7:514")
		s.want(map[string]int{})
	})
}

func TestFloodedHandshakeIsNoCallThoughItsOpenerConfirmsIt(t *testing.T) {
	onEachUplink(t, func(t *testing.T, uplink string) {
		t.Parallel()
		hub := rig.NewMachine(t)
		lan := hub.Bridge("203.0.113.254/24")
		outsider, server, host := lan.Join("203.0.113.2"), lan.Join("203.0.113.9"), lan.Join("203.0.113.1")
		host.Bridge("10.1.0.1/24").Join("10.1.0.7")
		host.Track()
		host.Set("bridge/bridge-nf-call-iptables", "1")
		host.Run("ip address flush dev eth0")
		addUplink(host, uplink)
		host.Run("ip route add default via 10.1.0.254")
		// The server answers from another hardware address, so no bridge learns this one.
		server.Run("ip link add second link eth0 address 02:00:00:00:00:09 type macvlan")
		server.Set("ipv6/conf/second/disable_ipv6", "1")
		server.Set("ipv4/conf/all/rp_filter", "0")
		server.Set("ipv4/conf/second/rp_filter", "0")
		server.Set("ipv4/conf/second/arp_ignore", "8")
		server.Run("ip link set second up")
		outsider.Run("ip neighbour add 203.0.113.9 lladdr 02:00:00:00:00:09 dev eth0")
		server.Serve("203.0.113.9:8080")
		s := watchInFleet(t, host)
		outsider.Call("203.0.113.9:8080", 2)
		s.want(map[string]int{})
	})
}

func TestCallThatHangsOnAGuestBehindASecondBridgeCountsThoughThatHasAged(t *testing.T) {
	onEachUplink(t, func(t *testing.T, uplink string) {
		outsider, host, _, s := bridgedGuest(t, uplink)
		guest := host.Bridge("10.2.0.1/24").Join("10.2.0.7")
		host.Run("ip link add outer up master br0 type veth peer name inner")
		host.Run("ip link set inner up master br1")
		guest.Set("ipv6/conf/eth0/disable_ipv6", "1")
		guest.Run("ip link set eth0 address 02:00:00:00:00:08")
		guest.Nft(`table ip firewall { chain early { type filter hook prerouting priority 0; drop; }; }`)
		outsider.Run("ip neighbour add 203.0.113.8 lladdr 02:00:00:00:00:08 dev eth0")
		host.Run("bridge fdb replace 02:00:00:00:00:08 dev outer master dynamic")
		time.Sleep(watchStations)
		s.want(map[string]int{}) // The probe has made a check since.
		host.Run("bridge fdb delete 02:00:00:00:00:08 dev outer master")
		fail(t, outsider, "203.0.113.8:8080", syscall.ETIMEDOUT)
		s.want(map[string]int{"203.0.113.2 -> 203.0.113.8:8080 failed": 1})
	})
}

func TestCallToAGuestThatLeftInSilenceCountsHereOnlyForAMinute(t *testing.T) {
	const bridge, formerPort = 5, 6
	m, now := &machine{foreignLinks: map[uint32]bool{uplink: true}, bridgeOf: map[uint32]uint32{uplink: bridge}}, time.Now()
	c := call{opener: socket("203.0.113.2"), dialled: socket("203.0.113.7"), callee: socket("203.0.113.7"), link: uplink, sentTo: [6]byte{2}, nanos: now.UnixNano()}
	for gone, want := range map[time.Duration]bool{goneFor / 2: false, 2 * goneFor: true} {
		p := Probe{stations: stations{read: now, known: map[station]whereabouts{{bridge, c.sentTo}: {port: formerPort, seen: now.Add(-gone)}}}}
		if got := p.isStray(&c, m, now); got != want {
			t.Errorf("after %v it is only witnessed: %v", gone, got)
		}
	}
}

func TestBridgeOfVethsOnlyWitnessesCallsThatItIsNotGiven(t *testing.T) {
	t.Parallel()
	host := rig.NewMachine(t)
	lan := host.Bridge("203.0.113.254/24")
	caller, gateway := lan.Join("203.0.113.2"), lan.Join("203.0.113.1")
	gateway.Run("ip address add 198.51.100.2/32 dev lo")
	gateway.Serve("0.0.0.0:8080")
	caller.Run("ip route replace default via 203.0.113.1")
	host.Run("ip route add default via 203.0.113.1")
	host.Track()
	host.Set("bridge/bridge-nf-call-iptables", "1")
	lan.Join("203.0.113.3").Serve("203.0.113.3:8080")
	cfg := configFor(host, DefaultBuffer)
	cfg.Fleet.Probed = prefixes("203.0.113.1/32")
	p, err := Open(cfg)
	rig.Check(t, err)
	s := run(t, p)
	caller.Call("198.51.100.2:8080", 1)
	caller.Call("203.0.113.3:8080", 1)
	s.want(map[string]int{})
	s.wantWitnesses("203.0.113.2 -> 198.51.100.2:8080", "203.0.113.2 -> 203.0.113.3:8080")
}
