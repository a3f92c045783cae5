package deploytest

import (
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

// The standby waits for 90 s, which is most of this test's time.
func TestLeasesGoOnInAnotherZoneWhenTheirSourcesMachineDies(t *testing.T) {
	t.Parallel()
	s := newSite(t, "leasemap")
	s.sources = true
	s.followManual("Installing")
	s.connectAsInManual()
	named := func(pod, address string) func() error {
		s.api.RunPod(t, pod, address, time.Now())
		s.lost[pod] = true // It has no kubelet.
		return func() error {
			got, err := s.Whois(t.Context(), netip.MustParseAddr(address), time.Now())
			return rig.Unless(got.Service == "default/"+pod, "%s belongs to %+v: %v", address, got, err)
		}
	}
	s.await(named("cart", "10.244.0.7"))
	pods := s.sync()
	find := func(name string) corev1.Pod {
		return pods[slices.IndexFunc(pods, func(p corev1.Pod) bool { return p.Labels[nameLabel] == name })]
	}
	first, second := find("leasemap-leases"), find("leasemap-leases-standby")
	if zoneOf(first.Spec.NodeName) == zoneOf(second.Spec.NodeName) {
		t.Errorf("the copies are on %s and %s", first.Spec.NodeName, second.Spec.NodeName)
	}

	s.end(first.Name, syscall.SIGKILL)
	s.lost[first.Name] = true
	s.await(func() error {
		return rig.Unless(strings.Contains(s.running[second.Name].Output(), "will take over"), "the standby misses nobody")
	})
	s.await(named("search", "10.244.0.8"))
	if log := s.running[second.Name].Output(); strings.Contains(log, "another agent sends") {
		t.Errorf("the map has refused the standby: %s", log)
	}
}
