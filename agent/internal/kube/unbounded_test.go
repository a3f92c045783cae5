package kube

import (
	"net/netip"
	"testing"
)

func TestScopeIsUnboundedUntilTheGivenRangesHoldAllThatIsLeased(t *testing.T) {
	p := newPlay(t)
	p.see(10, nodeWithRange("n1", "10.3.0.0/24"), podOf("n1", "10.3.0.7", runs(8)), serviceOf("cart", "10.96.0.9", "n1"))
	for i, given := range []string{"10.3.0.0/16", "10.96.0.0/12"} {
		if !p.StatedScope("test").Unbounded {
			t.Errorf("the scope is bounded by %v", p.source.Pools)
		}
		p.source.Pools = append(p.source.Pools, netip.MustParsePrefix(given))
		p.see(float64(11 + i))
	}
	if p.StatedScope("test").Unbounded {
		t.Errorf("the scope is not bounded by %v", p.source.Pools)
	}
}
