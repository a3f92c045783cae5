package ledger

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestRangesOutsideThePoolsAreLeasedWhole(t *testing.T) {
	b := newState()
	b.pools = NewPools(netip.MustParsePrefix("10.3.0.0/24"))
	for _, text := range []string{"10.3.0.0/24", "10.3.0.7/32", "10.0.0.5/32", "10.0.0.0/8", "0.0.0.0/0"} {
		b.addresses[netip.MustParsePrefix(text)] = nil
	}
	if got := fmt.Sprint(b.leaseScope()); got != "{[10.0.0.5/32 10.3.0.0/24] [0.0.0.0/0 10.0.0.0/8] false false}" {
		t.Errorf("the scope is %s", got)
	}
}

func TestScopeOverTheLimitIsWidened(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, bits := range []int{32, 30} {
		b := newState()
		for len(b.addresses) < api.MaxScope+5000 {
			n := random.Uint32()
			b.addresses[netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)}), bits).Masked()] = nil
		}
		scope := fitted(b.leaseScope())
		if n := len(scope.Prefixes) + len(scope.Ranges); n > api.MaxScope || n < api.MaxScope/2 {
			t.Errorf("the scope has %d prefixes", n)
		}
		for p := range b.addresses {
			if !Pools(scope.Prefixes).Hold(p) {
				t.Fatalf("the scope lacks %v", p)
			}
		}
	}
}

func TestScopeHoldsWhatASourceClaimsAfterItsSilence(t *testing.T) {
	b, cart := newState(), holder("cart").started(0)
	cart.Member, cart.Node = true, "n1"
	seen := func(n float64) Snapshot {
		return Snapshot{Known: second(n), Taken: second(n), Holders: []*Holder{cart}, Pools: NewPools(netip.MustParsePrefix("10.0.0.0/26")), Relisted: n > 10, Missed: n > 10}
	}
	b.update(seen(10), testDelay)
	scope := b.statedScope()
	b.update(seen(500), testDelay)
	for p := range b.addresses {
		if !Pools(scope.Prefixes).Hold(p) && !slices.Contains(scope.Ranges, p) {
			t.Errorf("%v is claimed, and the scope was %v", p, scope)
		}
	}
}
