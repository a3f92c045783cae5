package main

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasemap/leasemap/agent/internal/netns"
	"github.com/leasemap/leasemap/agent/internal/rig"
)

// sendLastFragment sends 10.0.0.9 the end of a datagram whose start went another way.
func sendLastFragment(t *testing.T, from *rig.Machine) {
	rig.Check(t, netns.Do(from.Path, func() error {
		socket, err := unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
		if err != nil {
			return err
		}
		defer unix.Close(socket)
		const offsetAt, ttlAt, protocolAt, destinationAt = 7, 8, 9, 16
		fragment := []byte{0: 0x45, offsetAt: 185, ttlAt: 64, protocolAt: unix.IPPROTO_UDP, destinationAt: 10, 0, 0, 9, 27: 0}
		return unix.Sendto(socket, fragment, 0, &unix.SockaddrInet4{Addr: [4]byte{10, 0, 0, 9}})
	}))
}

func TestProbeChangesNoPacketsFateOnAMachineWithNoConntrack(t *testing.T) {
	t.Parallel()
	// That is more than conntrack's default limit of 262,144.
	const exchanges, connections = 300_000, 1000
	router := rig.NewMachine(t)
	router.Set("netfilter/nf_conntrack_udp_timeout", "600")
	caller, callee := router.Guest("10.0.0.7"), router.Guest("10.0.0.9")
	callee.Serve("10.0.0.9:8080")
	callee.Nft(`table ip count { chain before { type filter hook prerouting priority 0; ip protocol udp counter drop; }; }`)
	// The probe starts while a firewall has conntrack on, and must not keep it on.
	router.Track()
	caller.Call("10.0.0.9:8080", 1)
	_, probe := startProbed(t, router)
	router.Nft("delete table inet tracking")
	router.FlushConntrack()

	for round, state := range []syscall.Signal{syscall.SIGCONT, syscall.SIGSTOP, syscall.SIGKILL} {
		rig.Check(t, probe.Signal(state))
		caller.Flood("10.0.0.9", exchanges)()
		sendLastFragment(t, caller)
		if entries := router.Entries(); entries > 0 {
			t.Fatalf("after %v, conntrack has %d entries", state, entries)
		}
		caller.Call("10.0.0.9:8080", connections)
		if got, want := callee.Nft("list table ip count"), fmt.Sprintf("packets %d ", (round+1)*(exchanges+1)); !strings.Contains(got, want) {
			t.Fatalf("after %v, want %s\n%s", state, want, got)
		}
	}
}

func TestProbeBacksOffFromAStoppedClusterAndDrawsNoneOfItsDials(t *testing.T) {
	t.Parallel()
	// The probe runs on a machine, and reaches the cluster through another.
	gateway := rig.NewMachine(t)
	m, cluster := gateway.Guest("10.0.0.7"), rig.StartCluster(t)
	m.Track()
	m.Nft(`table ip count { chain output { type filter hook output priority 0; tcp flags syn tcp dport 7400 counter; }; }`)
	dials := func() (count int) {
		_, counter, _ := strings.Cut(m.Nft("list table ip count"), "packets")
		_, err := fmt.Sscan(counter, &count)
		rig.Check(t, err)
		return count
	}
	began := time.Now()
	m.Start(rig.Build(t, "agent", "leasemap-agent"), "probe", "--source", "router", "--dir", t.TempDir(), "--to", "10.0.0.254:7400")
	rig.Eventually(t, func() error { return rig.Unless(dials() > 0, "the probe does not dial") })
	time.Sleep(20 * time.Second)
	before := dials()
	time.Sleep(10 * time.Second)
	late := dials() - before
	t.Logf("%d dials in the first 20 s, and %d in the next 10 s", before, late)
	if late > 10 {
		t.Error("it does not back off")
	}
	if _, err := m.Dial("10.0.0.254:7400"); err == nil { // Another program's attempt does count.
		t.Fatal("something listens")
	}

	gateway.Forward("10.0.0.254:7400", cluster.Addresses[0])
	m.Relay(cluster.Addresses...)
	awaitProgress(t, cluster, "router")
	var failed int64
	for _, e := range finalWithNoLeases(t, cluster, began).Edges {
		failed += e.Failed
	}
	if failed != 1 {
		t.Errorf("%d flows failed, want 1", failed)
	}
}

func TestAgentsAreLiveWhileTheClusterIsAway(t *testing.T) {
	t.Parallel()
	agent, nobody := rig.Build(t, "agent", "leasemap-agent"), rig.FreeAddress(t)
	for _, command := range [][]string{{"probe", "--netns", rig.NewMachine(t).Path}, {"kubernetes", "--kubeconfig", rig.StartKubernetes(t).Kubeconfig(t)}} {
		health := rig.FreeAddress(t)
		rig.Start(t, agent, append(command, "--dir", t.TempDir(), "--to", nobody, "--health", health)...)
		rig.Eventually(t, func() error {
			response, err := http.Get("http://" + health + "/livez")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			return rig.Unless(response.StatusCode == http.StatusOK, "%s answers %s", command[0], response.Status)
		})
	}
}
