package kube

import (
	"fmt"
	"net/netip"
	"testing"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
)

func (p *play) wantScope(want string) {
	p.Helper()
	if scope := p.StatedScope("test"); fmt.Sprint(scope.Prefixes) != want || len(scope.Ranges) > 0 {
		p.Errorf("the scope is %v, not %s", scope, want)
	}
}

func nodeWithRange(name, pods string) *corev1.Node {
	node := nodeOf(name, corev1.ConditionTrue)
	node.Spec.PodCIDRs, node.Status.Addresses = []string{pods}, nil
	return node
}

func TestScopeIsTheNodesRangesAndTheServices(t *testing.T) {
	p := newPlay(t)
	p.see(5)
	if p.wantScope("[]"); !p.StatedScope("test").IsStated() {
		t.Error("an empty cluster states no scope")
	}
	p.see(10, nodeWithRange("n1", "10.3.0.0/24"), nodeWithRange("n2", "10.3.1.0/24"), podOf("n1", "10.3.0.7", runs(8)), serviceOf("cart", "10.96.0.9", "n1"))
	p.wantScope("[10.3.0.0/23 10.96.0.9/32]")
}

func TestPodOutsideEveryRangeMayBeFollowedAtAnyAddress(t *testing.T) {
	p := newPlay(t)
	p.see(10, nodeWithRange("n1", "10.3.0.0/24"), podOf("n1", "10.8.4.7", runs(8)))
	p.wantScope("[0.0.0.0/0]")
	p.source.Pools = []netip.Prefix{netip.MustParsePrefix("10.8.0.0/16")}
	p.see(11)
	p.wantScope("[10.3.0.0/24 10.8.0.0/16]")
}

func TestPodThatOutlivesItsNodeLeavesTheScopeBounded(t *testing.T) {
	p := newPlay(t)
	p.see(10, podOf("cart", "10.3.0.7", runs(8)))
	p.wantScope("[10.3.0.7/32]")
}

func TestCiliumsRangesArePools(t *testing.T) {
	node := reduceCiliumNode(&unstructured.Unstructured{Object: map[string]any{"spec": map[string]any{"ipam": map[string]any{"podCIDRs": []any{"10.0.5.0/24"}}}}})
	if pools := new(Source).pools(nil, []ciliumNode{node}, nil); fmt.Sprint(pools) != "[10.0.5.0/24]" {
		t.Errorf("the pools are %v", pools)
	}
}
