package kube

import (
	"net/netip"

	corev1 "k8s.io/api/core/v1"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
)

// probeAnnotation marks a pod that runs its machine's probe, under the name that ProbeSource gives.
const probeAnnotation = "leasemap/probe"

// ProbeSource returns the source name of a machine's probe. Machines of two fleets may have one
// name, so it needs the fleet's name or the machine's address, and returns "" with neither.
func ProbeSource(cluster, node, address string) string {
	switch {
	case cluster != "":
		return "probe-" + cluster + "-" + node
	case address != "":
		return "probe-" + node + "-" + address
	}
	return ""
}

// expectedProbe returns the probe that a pod runs or is about to run, or nil.
func (s *Source) expectedProbe(p *corev1.Pod) *api.ExpectedProbe {
	if p.Annotations[probeAnnotation] != "true" || !p.Spec.HostNetwork || p.Spec.NodeName == "" || p.DeletionTimestamp != nil || isTerminal(p) {
		return nil
	}
	// Each start of a container is a new run, as after its machine's reboot.
	since := p.CreationTimestamp.Time
	for _, c := range p.Status.ContainerStatuses {
		if running := c.State.Running; running != nil && running.StartedAt.After(since) {
			since = running.StartedAt.Time
		}
	}
	// The time is rounded up, since the machine's last probe may have ended in the same second.
	probe := api.ExpectedProbe{Source: ProbeSource(s.cluster, p.Spec.NodeName, p.Status.HostIP), Since: since.Add(ledger.Rounding)}
	probe.Address, _ = netip.ParseAddr(p.Status.HostIP) // A pod that no kubelet has seen has none.
	if probe.Check() != nil {
		return nil
	}
	return &probe
}

// expectedProbes names the pods' probes as those of a cluster, each in its node's zone.
func expectedProbes(pods []*pod, cluster string, zones map[string]string) (probes []api.ExpectedProbe) {
	for _, p := range pods {
		if p.probe == nil {
			continue
		}
		probe, address := *p.probe, ""
		if probe.Zone = zones[p.Node]; probe.Address.IsValid() {
			address = probe.Address.String()
		}
		if probe.Source = ProbeSource(cluster, p.Node, address); probe.Check() == nil {
			probes = append(probes, probe)
		}
	}
	return probes
}
