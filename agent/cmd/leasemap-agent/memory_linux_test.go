package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

func peakMiB(t testing.TB, p *rig.Process) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.Pid()))
	rig.Check(t, err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var kib int
	_, err = fmt.Sscan(rest, &kib)
	rig.Check(t, err)
	return kib >> 10
}

// startProbed starts a cluster, and a probe that watches a machine.
func startProbed(t testing.TB, m *rig.Machine) (*rig.Cluster, *rig.Process) {
	cluster := rig.StartCluster(t)
	probe := rig.Start(t, rig.Build(t, "agent", "leasemap-agent"), "probe", "--source", "router", "--dir", t.TempDir(), "--netns", m.Path, "--to", cluster.To())
	awaitProgress(t, cluster, "router")
	return cluster, probe
}

func finalWithNoLeases(t testing.TB, cluster *rig.Cluster, from time.Time) api.EdgesAnswer {
	_, err := cluster.NewLeaseSource("scheduler").Send(t.Context(), nil, time.Now().Add(30*time.Second))
	rig.Check(t, err)
	return cluster.Final(t, from)
}

func hasNotice(answer api.EdgesAnswer) bool {
	return slices.ContainsFunc(answer.Windows, func(w api.Window) bool { return len(w.Notices) > 0 })
}

func TestProbeFitsItsManifestWith200000BusyEntries(t *testing.T) {
	t.Parallel()
	const entries, rounds = 200_000, 3
	router := rig.NewRouter(t)
	router.Set("netfilter/nf_conntrack_udp_timeout", "600")
	caller, callee := router.Guest("10.0.0.7"), router.Guest("10.0.0.9")
	callee.Nft(dropAll)
	cluster, probe := startProbed(t, router)

	began, flood := time.Now(), caller.Flood("10.0.0.9", entries)
	for range rounds {
		flood()
		time.Sleep(6 * time.Second) // The next round is in another sweep.
	}
	answer, peak := finalWithNoLeases(t, cluster, began), peakMiB(t, probe)
	t.Logf("%d flows of %d, at a peak of %d MiB", answer.Flows, rounds*entries, peak)
	if peak >= 128 {
		t.Errorf("the probe took %d MiB", peak)
	}
	// A busy machine may not keep up, but then it must say so.
	if answer.Flows > rounds*entries || answer.Flows < entries || answer.Flows < rounds*entries && !hasNotice(answer) {
		t.Errorf("got %d flows, of %d", answer.Flows, rounds*entries)
	}
}
