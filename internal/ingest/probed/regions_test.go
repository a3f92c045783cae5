package probed

import (
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

func TestOtherRegionsCallersAreNotCalledUnprobed(t *testing.T) {
	table := NewTable(nil, 0)
	table.Elsewhere = []netip.Prefix{netip.MustParsePrefix("10.0.0.0/16")}
	q := wire.ProbedQuery{Since: 1}
	for i := range 2 * api.MaxProbedExceptions { // They must not crowd out this region's own.
		q.Left.Add(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}))
	}
	own := netip.MustParseAddr("10.1.0.1")
	q.Left.Add(own)
	if a := table.Answer(&q, api.Scope{}); len(a.Left) != 1 || a.Left[0].Address != own {
		t.Errorf("the addresses without a probe are %v, want only %s", a.Left, own)
	}
}
