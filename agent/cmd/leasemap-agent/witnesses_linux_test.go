package main

import (
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/client"
)

func TestCallsOfAGuestThatRunsAProbeOfItsOwnCountOnce(t *testing.T) {
	f := newFleet(t)
	f.cart.Track()
	// Its host can't have heard of that probe by the first call.
	rig.Check(t, f.a.probe.Signal(syscall.SIGSTOP))
	f.startProbes(&host{workload: f.cart, name: "nested", dir: t.TempDir()})
	called := time.Now()
	f.cart.Call("10.244.2.9:8080", 1)
	rig.Check(t, f.a.probe.Signal(syscall.SIGCONT))
	if f.Final(t, f.began).Flows != 1 {
		f.wantAudited(called, "10.244.1.7 may count twice")
	}

	f.began = time.Now()
	f.call(f.cart, "10.244.2.9:8080", "checkout", 10)
	f.wantPossible(f.wantMap())
}

// addBalancer has legacy pass its port 443 on to checkout, with the caller's address.
func (f *fleet) addBalancer() {
	f.legacy.Set("ipv4/ip_forward", "1")
	for _, link := range []string{"all", "eth0"} {
		f.legacy.Set("ipv4/conf/"+link+"/send_redirects", "0")
	}
	f.legacy.Nft(`table ip balancer { chain before { type nat hook prerouting priority -100; tcp dport 443 dnat to 10.244.2.9:8080; }; }`)
	f.legacy.Run("ip route add 10.244.1.0/24 via 192.168.0.1")
	f.b.Run("ip route replace 10.244.1.0/24 via 192.168.0.9")
	f.a.Nft("insert rule ip plugin postrouting tcp dport 443 accept")
}

func TestCallerBehindABalancerWithNoProbeIsAPossibleCaller(t *testing.T) {
	f := newUnprobedFleet(t)
	f.addBalancer()
	conn := f.pool(f.cart, "192.168.0.9:443", "legacy") // It is older than the probes.
	f.begin(probedRanges)
	time.Sleep(time.Second) // A repeat may be dated this much before its packets.
	rig.Echo(t, conn)
	// Neither probe has anything to remember.
	for _, h := range []*host{f.a, f.b} {
		rig.Check(t, h.probe.Stop(syscall.SIGTERM))
		f.startProbes(h)
	}
	f.wantPossible(f.wantMap(), "cart -> checkout")
}

func TestCallToAPublishedPortOfAStoppedProbeIsNoticedThoughNobodyHeldIt(t *testing.T) {
	f := newFleet(t)
	f.call(f.cart, checkoutService, "checkout", 1) // So a's probe knows that nobody forwards 8080.
	f.wantMap()
	rig.Check(t, f.b.probe.Stop(syscall.SIGTERM))
	f.b.Nft(publishedPorts)
	f.a.Nft("insert rule ip plugin postrouting tcp dport 8080 accept")
	f.wantMap()
	called := time.Now()
	f.call(f.cart, "192.168.0.2:8080", "node:b", 2)
	f.wantAudited(called, "192.168.0.2 can't be followed")
}

func TestFirstCallToAMachineShowsWithoutWaitingForItsProbe(t *testing.T) {
	f := newFleet(t)
	f.b.Serve("192.168.0.2:9100")
	f.wantMap() // So the nodes know b's address.
	rig.Check(t, f.b.probe.Signal(syscall.SIGSTOP))
	f.call(f.cart, "192.168.0.2:9100", "node:b", 1)
	rig.Eventually(t, func() error {
		answer, err := f.Edges(t.Context(), client.Query{From: f.began, Callee: "node:b"})
		return rig.Unless(answer.Flows == 0 && len(answer.PossibleCallers) == 1 && answer.PossibleCallers[0].Caller == "cart", "%v, %+v", err, answer)
	})
	rig.Check(t, f.b.probe.Signal(syscall.SIGCONT))
	f.wantPossible(f.wantMap())
}
