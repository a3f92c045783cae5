package kube

import (
	"net/netip"
	"slices"

	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"

	"github.com/leasemap/leasemap/agent/internal/ledger"
)

var ciliumNodes = schema.GroupVersionResource{Group: "cilium.io", Version: "v2", Resource: "ciliumnodes"}

// A ciliumNode has the addresses from which the node of its name calls pods, and its pods' ranges. By default Cilium writes them nowhere else.
type ciliumNode struct {
	name      string
	addresses []string
	ranges    []netip.Prefix
}

func reduceCiliumNode(o runtime.Object) ciliumNode {
	object := o.(*unstructured.Unstructured)
	ranges, _, _ := unstructured.NestedStringSlice(object.Object, "spec", "ipam", "podCIDRs")
	node := ciliumNode{name: object.GetName(), ranges: parseRanges(ranges)}
	listed, _, _ := unstructured.NestedSlice(object.Object, "spec", "addresses")
	for _, item := range listed {
		fields, _ := item.(map[string]any)
		if ip, ok := fields["ip"].(string); ok && fields["type"] == "CiliumInternalIP" {
			node.addresses = append(node.addresses, ip)
		}
	}
	return node
}

// addCiliumAddresses puts those addresses in place of each node's presumed ones. It changes no holder, but copies it.
func addCiliumAddresses(nodes [][]*ledger.Holder, known []ciliumNode) {
	byName := make(map[string][]string, len(known))
	for _, node := range known {
		byName[node.name] = node.addresses
	}
	for i, holders := range nodes {
		if given := byName[holders[0].Node]; len(given) > 0 {
			machine := *holders[0]
			own := addresses(slices.DeleteFunc(slices.Clone(machine.Addresses), func(a ledger.Address) bool { return a.Basis == ledger.Presumed }))
			own.add(machineBasis(machine.Unreachable), given...)
			machine.Addresses = own
			nodes[i] = append([]*ledger.Holder{&machine}, holders[1:]...)
		}
	}
}
