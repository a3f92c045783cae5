package lease

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/internal/base/address"
)

func TestAReachIsBoundedAndHasEveryAddressThatWasLeased(t *testing.T) {
	s, rng := newScenario(t), rand.New(rand.NewPCG(1, 0))
	var reach Reach
	var leased []netip.Addr
	for range 1000 {
		a := netip.AddrFrom4([4]byte{10, byte(rng.IntN(8)), byte(rng.IntN(256)), 1})
		leased, reach = append(leased, a), reach.With(&Batch{Events: []Event{{Addr: a.AsSlice()}}})
	}
	for _, a := range leased {
		if len(s.reached(reach, address.From(address.Shared, a))) != 1 {
			t.Fatalf("%s is not reached", a)
		}
	}
	if far := address.From(address.Shared, netip.MustParseAddr("10.9.0.1")); len(reach.Subnets) > maxSubnets || len(s.reached(reach, far)) > 0 {
		t.Errorf("the reach is %v", reach)
	}
}
