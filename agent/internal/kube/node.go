package kube

import (
	"encoding/json"
	"net/netip"
	"slices"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/kubename"
)

// Annotations that network plugins put on a node.
const (
	ovnSubnets     = "k8s.ovn.org/node-subnets"
	flannelBackend = "flannel.alpha.coreos.com/backend-type"
)

// tunnelAnnotations give the address from which a node calls pods, under plugins that
// pick it as they would a pod's.
var tunnelAnnotations = []string{
	"projectcalico.org/IPv4IPIPTunnelAddr", "projectcalico.org/IPv4VXLANTunnelAddr", "projectcalico.org/IPv6VXLANTunnelAddr",
	"projectcalico.org/IPv4WireguardInterfaceAddr", "projectcalico.org/IPv6WireguardInterfaceAddr",
	"network.cilium.io/ipv4-cilium-host", "network.cilium.io/ipv6-cilium-host",
	"io.cilium.network.ipv4-cilium-host", "io.cilium.network.ipv6-cilium-host",
}

// reduceNode returns a holder for the node, and one for its pod ranges. Those are leased
// to nobody, so that an address between tenants does not take a wider range's name.
func reduceNode(o runtime.Object) []*ledger.Holder {
	node := o.(*corev1.Node)
	unreachable, since := false, hop.Time(0)
	for _, c := range node.Status.Conditions {
		if c.Type == corev1.NodeReady && c.Status == corev1.ConditionUnknown {
			unreachable, since = true, hop.At(c.LastTransitionTime.Time)
		}
	}
	basis := machineBasis(unreachable)
	var own, podRanges addresses
	for _, a := range node.Status.Addresses {
		if a.Type == corev1.NodeInternalIP || a.Type == corev1.NodeExternalIP {
			own.add(basis, a.Address)
		}
	}
	own.dateAsMade(node)
	for _, key := range tunnelAnnotations {
		own.add(basis, node.Annotations[key])
	}
	ranges, offsets := bridgeOf(node)
	for _, p := range ranges {
		podRanges.addRange(ledger.Assigned, p)
		for _, offset := range offsets {
			a := p.Addr()
			for range offset {
				a = a.Next()
			}
			if p.Contains(a) {
				own.addRange(ledger.Presumed, api.Range(a))
			}
		}
	}
	return []*ledger.Holder{
		{
			Workload: string(node.UID), Name: node.Name, Node: node.Name, Owner: ledger.Owner{Service: kubename.Node(node.Name), Role: api.RoleFront},
			Tags: ledger.Tags{Zone: node.Labels[corev1.LabelTopologyZone]}.Share(), Addresses: own, Machine: true, Unreachable: unreachable, UnreachableSince: since, Created: created(node),
		},
		{Workload: string(node.UID) + "/pods", Node: node.Name, Owner: ledger.Owner{Service: api.Unattributed}, Addresses: podRanges, Created: created(node)},
	}
}

func machineBasis(unreachable bool) ledger.Basis {
	if unreachable {
		return ledger.Heard // The machine may be gone, and its addresses anybody's.
	}
	return ledger.Assigned
}

// hasNoBridge reports whether a node's condition was set by a plugin that keeps no place in the pod range for the node.
func hasNoBridge(c corev1.NodeCondition) bool {
	return c.Reason == "CiliumIsUp" || c.Reason == "CalicoIsUp"
}

// bridgeOf returns a node's pod ranges, and the places in each that are the node's own.
func bridgeOf(node *corev1.Node) (ranges []netip.Prefix, offsets []int) {
	if subnets := parseRanges(ovnRanges(node.Annotations[ovnSubnets])); len(subnets) > 0 {
		return subnets, []int{2} // The management port. The first address is a router's.
	}
	ranges = parseRanges(node.Spec.PodCIDRs)
	switch {
	case node.Annotations[flannelBackend] != "":
		return ranges, []int{0, 1} // The tunnel and the bridge.
	case slices.ContainsFunc(tunnelAnnotations, func(key string) bool { return node.Annotations[key] != "" }),
		slices.ContainsFunc(node.Status.Conditions, hasNoBridge):
		return ranges, nil
	}
	return ranges, []int{1}
}

// ovnRanges reads the default network's ranges, which are a list, or once were one text.
func ovnRanges(annotation string) []string {
	var list struct{ Default []string }
	if json.Unmarshal([]byte(annotation), &list) == nil {
		return list.Default
	}
	var one struct{ Default string }
	_ = json.Unmarshal([]byte(annotation), &one) // Anything else gives no range.
	return []string{one.Default}
}

// parseRanges leaves out what is not a range of several addresses.
func parseRanges(texts []string) (ranges []netip.Prefix) {
	for _, text := range texts {
		if p, err := api.ParseRange(text); err == nil && !p.IsSingleIP() {
			ranges = append(ranges, p)
		}
	}
	return ranges
}
