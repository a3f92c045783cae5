package main

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

func TestDatagramsCountWhateverTheirPorts(t *testing.T) {
	f := newFleet(t)
	f.place(f.b.pods, "vpn", "10.244.2.2")
	f.place(f.b.pods, "dns", "10.244.2.3").Sink("10.244.2.3:53")
	f.place(f.b.pods, "metrics", "10.244.2.4").Sink("10.244.2.4:8125")
	f.place(f.b.pods, "published", "10.244.2.5").Sink("10.244.2.5:8125")
	f.place(f.b.pods, "untracked", "10.244.2.6").ServeUDP("10.244.2.6:9000")
	f.b.Nft(`table ip ports {
		chain raw { type filter hook prerouting priority -300; udp dport 9000 notrack; udp sport 9000 notrack; }
		chain before { type nat hook prerouting priority -100; udp dport 32768 dnat to 10.244.2.5:8125; udp dport 53 dnat to 10.244.2.3; }
		chain forward { type filter hook forward priority 0; udp dport 53 drop; }
	}`)
	var senders []net.PacketConn // They come first, or an earlier call might be given one of their ports.
	for port := 1024; port < 1<<16; port += 1600 {
		senders = append(senders, f.cart.Sink(fmt.Sprint("10.244.1.7:", port)))
	}
	f.cart.Datagram("10.244.2.2:51820") // Nothing listens.
	f.expect("cart -> vpn", 1, 1)
	f.cart.Datagram("192.168.0.2:32768")
	f.expect("cart -> published", 1, 0)
	f.cart.Query("192.168.0.2:53")
	f.expect("cart -> dns", 1, 1)
	rig.Echo(t, f.cart.Datagram("10.244.2.6:9000"))
	f.expect("cart -> untracked", 1, 0) // Its sender's machine tracks it, so the other need not.
	for _, sender := range senders {
		_, err := sender.WriteTo([]byte{1}, net.UDPAddrFromAddrPort(netip.MustParseAddrPort("10.244.2.4:8125")))
		rig.Check(t, err)
		f.expect("cart -> metrics", 1, 0)
	}
	answer := f.wantMap()
	f.wantPossible(answer)
	wantNoNotice(t, answer)

	// a's probe finds no entry for this one.
	rig.Check(t, f.a.probe.Signal(syscall.SIGSTOP))
	f.cart.Datagram("10.244.2.4:8125")
	f.a.FlushConntrack()
	rig.Check(t, f.a.probe.Signal(syscall.SIGCONT))
	if possible := f.wantMap().PossibleCallers; !slices.ContainsFunc(possible, func(p api.PossibleCaller) bool { return p.Caller == "metrics" }) {
		t.Errorf("got the possible callers %+v", possible)
	}
}

func TestMasqueradedDatagramsThatTheirCalleesMachineDropsAreFailedPossibleCalls(t *testing.T) {
	f := newFleet(t)
	f.b.Nft(`table ip ports {
		chain before { type nat hook prerouting priority -100; udp dport 9125 dnat to 10.244.2.9:8125; }
		chain forward { type filter hook forward priority 0; udp dport 8125 drop; }
		chain input { type filter hook input priority 0; udp dport 8125 drop; }
	}`)
	for range 20 { // So in some window, b's probe has had seconds to spare.
		f.cart.Datagram("192.168.0.2:9125")
		f.expect("cart -> checkout", 1, 0)
		f.place(f.a.pods, "job", "10.244.1.30").Datagram("192.168.0.2:8125")
		f.expect("job -> node:b", 1, 0)
		time.Sleep(time.Second)
	}
	answer := f.wantMap()
	f.wantPossible(answer, "node:a -> checkout", "node:a -> node:b") // Only their machine's address shows where they fail.
	for _, p := range answer.PossibleCallers {
		if !p.Failed {
			t.Errorf("%+v has not failed", p)
		}
	}
}

func TestCallsAreFollowedThroughPublishedPortsOfAndFromProbedGuests(t *testing.T) {
	f := newUnprobedFleet(t)
	vm := &host{workload: f.place(f.b.pods, "vm", "10.244.2.20"), name: "vm", dir: t.TempDir()}
	f.place(vm.Bridge("172.17.0.1/16"), "registry", "172.17.0.2").Serve("172.17.0.2:5000")
	vm.Nft(`table ip docker { chain before { type nat hook prerouting priority -100; tcp dport { 5000, 5001 } dnat to 172.17.0.2:5000; }; }`)
	f.b.Nft(publishedPorts)
	f.b.Nft(`table ip guests {
		chain before { type nat hook prerouting priority -100; ip daddr 192.168.0.2 tcp dport 5000 dnat to 10.244.2.20; }
		chain after { type nat hook postrouting priority 100; ip saddr 192.168.0.9 masquerade; }
	}`)
	f.cart.Track()
	f.probeFlags = []string{probedRanges}
	f.startProbes(vm, &host{workload: f.cart, name: "cart", dir: t.TempDir()})
	time.Sleep(5 * time.Second) // So the hosts hear of them in their first answers.
	f.begin(probedRanges)
	f.call(f.legacy, "192.168.0.2:5000", "registry", 3)
	f.call(f.cart, "192.168.0.2:8080", "checkout", 2)
	answer := f.wantMap()
	f.wantPossible(answer)
	wantNoNotice(t, answer)

	rig.Check(t, vm.probe.Stop(syscall.SIGTERM))
	// Its host hears of that between the two. Had the port been used lately, the caller's probe would give a notice too, and an answer words only one.
	for range 2 {
		called := time.Now()
		f.call(f.a.workload, "10.244.2.20:5001", "vm", 1)
		wantBlind(t, f.wantMap(), called, "10.244.2.20 can't be followed")
	}
}

func TestCallThatPassesTwoRoutersCountsOnce(t *testing.T) {
	for name, c := range map[string]struct{ server, dialled, onA, onB string }{
		"the first changes its destination": {"10.2.0.2", "10.1.0.1", "add rule ip way before ip daddr 10.1.0.1 dnat to 10.2.0.2", ""},
		"the second masquerades it":         {"203.0.113.2", "203.0.113.2", "", "add rule ip way after ip saddr 10.1.0.2 masquerade"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newUnprobedFleet(t)
			// A bridge with a default route leads to other machines.
			attach := func(h *host, rule, service, address string) *workload {
				network := netip.MustParseAddr(address).Prev().String() + "/24"
				w := f.place(h.Bridge(network), service, address)
				h.Run("ip route add 0.0.0.0/1 via " + address + " metric 9")
				h.Nft(`table ip way { chain before { type nat hook prerouting priority -100; }; chain after { type nat hook postrouting priority 100; }; };` + rule)
				return w
			}
			app := attach(f.a, c.onA, "app", "10.1.0.2")
			attach(f.b, c.onB, "server", c.server).Serve(c.server + ":80")
			f.a.Run("ip route add " + c.server + " via 192.168.0.2")
			f.b.Run("ip route add 10.1.0.2 via 192.168.0.1")
			f.probeFlags = []string{probedRanges, "--unprobed=10.1.0.2,10.2.0.2", "--counts-for=10.1.0.0/24"}
			f.startProbes(f.a)
			rig.Eventually(t, func() error { // Until the cluster has granted the range.
				app.Call(c.dialled+":80", 1)
				answer, err := f.Edges(t.Context(), client.Query{Caller: "app"})
				return errors.Join(err, rig.Unless(len(answer.Edges) > 0, "no call counts"))
			})
			f.startProbes(f.b) // The cluster refuses it the same range.
			f.began = time.Now().Truncate(10 * time.Second).Add(10 * time.Second)
			time.Sleep(time.Until(f.began))
			f.call(app, c.dialled+":80", "server", 3)
			f.wantMap()
		})
	}
}

func TestCallsThroughABalancerWithNoRouteCountOnceWhereTheyWereDialled(t *testing.T) {
	f := newUnprobedFleet(t)
	f.addBalancer()
	f.begin(probedRanges, "--unprobed=192.168.0.9")
	f.call(f.cart, "192.168.0.9:443", "legacy", 3)
	f.call(f.cart, "10.244.2.9:8080", "checkout", 3)
	f.wantMap()
}

func TestCallsThroughABalancerWithARouteHaveNoNotice(t *testing.T) {
	f := newUnprobedFleet(t)
	f.addBalancer()
	rig.Check(t, f.send(
		api.Event{Kind: api.Acquire, Address: f.legacy.address, Workload: "edge-1", Service: "edge", Role: api.RoleGateway},
		api.Event{Kind: api.Route, Service: "edge", Port: 443, Backend: "checkout", BackendPort: 8080},
	))
	routed := time.Now().Truncate(10 * time.Second).Add(10 * time.Second)
	f.begin(probedRanges, "--unprobed=192.168.0.9")
	time.Sleep(time.Until(routed))
	f.call(f.cart, "192.168.0.9:443", "edge -> checkout", 3)
	f.call(f.cart, "10.244.2.9:8080", "checkout", 3)
	wantNoNotice(t, f.wantMap())
}

func TestCallsThatAKilledProbeHadYetToCheckAreNoticed(t *testing.T) {
	f := newUnprobedFleet(t)
	f.begin("--probed=192.168.0.0/29")
	// The call comes late in its window, and the kill falls in the next.
	time.Sleep(10 * time.Second)
	time.Sleep(time.Until(time.Now().Add(2 * time.Second).Truncate(10 * time.Second).Add(8 * time.Second)))
	called := time.Now()
	f.cart.Call("10.244.2.9:8080", 1)
	time.Sleep(4500 * time.Millisecond)
	_ = f.b.probe.Stop(syscall.SIGKILL)
	f.startProbes(f.b)
	wantLossNoticed(t, f.Final(t, f.began), called)
}

// The caller's probe sees what it would if legacy were the server.
func TestServiceBehindAMachineWithNoProbeGetsNoAllClear(t *testing.T) {
	f := newFleet(t)
	f.place(f.legacy.Bridge("172.17.5.1/24"), "registry", "172.17.5.5").Serve("172.17.5.5:5000")
	f.legacy.Nft(`table ip docker { chain before { type nat hook prerouting priority -100; tcp dport 5000 dnat to 172.17.5.5; }; }`)
	f.call(f.cart, "192.168.0.9:5000", "legacy", 2)
	ended := time.Now()
	f.wantMap()
	for callee, want := range map[string]bool{"registry": true, "legacy": false, "checkout": false, "node:b": false} {
		answer, err := f.Edges(t.Context(), client.Query{From: f.began, To: ended, Callee: callee})
		if err != nil || slices.ContainsFunc(answer.Warnings, func(w api.Warning) bool { return w.Code == api.WarnCalleeUnprobed }) != want {
			t.Errorf("%s: got %v and %+v", callee, err, answer.Warnings)
		}
	}
}

func TestServiceThatMayBeBehindANodeWithNoProbeSaysSoBesideItsCallers(t *testing.T) {
	for name, nested := range map[string]bool{"a node": false, "a guest of a probed node": true} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			on, address := f.lan, "192.168.0.3"
			if nested {
				on, address = f.b.pods, "10.244.2.20"
			}
			c := &host{workload: f.place(on, "node:c", address), name: "c", dir: t.TempDir()}
			f.place(c.Bridge("172.17.5.1/24"), "checkout", "172.17.5.5").Serve("172.17.5.5:8080")
			c.Nft(`table ip docker { chain before { type nat hook prerouting priority -100; tcp dport 30080 dnat to 172.17.5.5:8080; }; }`)
			f.call(f.cart, address+":30080", "node:c", 2)
			f.call(f.web, "10.244.2.9:8080", "checkout", 2)
			ended := time.Now()
			f.wantMap()
			warnsOf := func(caller, callee string, want bool) error {
				answer, err := f.Edges(t.Context(), client.Query{From: f.began, To: ended, Caller: caller, Callee: callee})
				return errors.Join(err, rig.Unless(slices.ContainsFunc(answer.Warnings, func(w api.Warning) bool {
					return w.Code == api.WarnCalleeUnprobed && strings.Contains(w.Message, "node:c")
				}) == want, "%q to %q has the warnings %+v", caller, callee, answer.Warnings))
			}
			warns := func(callee string, want bool) error { return warnsOf("", callee, want) }
			rig.Check(t, errors.Join(warnsOf("", "", true), warnsOf("cart", "", true), warnsOf("web", "", false)))
			rig.Check(t, errors.Join(warns("checkout", true), warns("web", false), warns("node:b", false)))
			time.Sleep(time.Until(ended.Add(21 * time.Second))) // Probes that start within 20 s count as starting together.
			f.startProbes(c)
			rig.Eventually(t, func() error {
				return errors.Join(warns("checkout", false), warnsOf("", "", true), warnsOf("web", "", false))
			})
		})
	}
}

// The Kubernetes source leases a node as a virtual IP, under any --service-prefix.
func TestEdgeThatEndsAtAKubernetesNodeWithNoProbeSaysSo(t *testing.T) {
	f := newFleet(t)
	node := netip.MustParseAddr("192.168.0.3")
	f.lan.Join(node.String()).Serve("192.168.0.3:30080")
	rig.Check(t, f.send(api.Event{Kind: api.Acquire, Address: node, Workload: "c", Service: "east/node:c", Role: api.RoleFront}))
	f.call(f.cart, "192.168.0.3:30080", "east/node:c", 2)
	if answer := f.wantMap(); !slices.ContainsFunc(answer.Warnings, func(w api.Warning) bool { return w.Code == api.WarnCalleeUnprobed }) {
		t.Errorf("got the warnings %+v", answer.Warnings)
	}
}
