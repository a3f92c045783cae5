package join

import (
	"math/rand/v2"
	"testing"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/wire"
)

// The ranges crowd both ends of two neighbouring networks, where they nest, touch and share their bounds.
func TestFlatRangesFindTheLongestRange(t *testing.T) {
	seed := rand.Uint64()
	r := rand.New(rand.NewPCG(seed, 0))
	draw := func() address.Address {
		return address.Address{IP: address.IP(wire.Addr4(r.Uint32N(512) - 256)), Network: address.Network(r.IntN(2))}
	}
	var m rangeMap[address.Address]
	var all []address.Address
	for range 60 {
		added := draw().Widen([]int{1, 2, 3, 4, 5, 6, 7, 32}[r.IntN(8)])
		*m.intern(added), all = added, append(all, added)
		for range 200 {
			var got, want address.Address
			ip := draw()
			for _, a := range all {
				if a.Covers(ip) && (!want.IsRange() || a.HostBits < want.HostBits) {
					want = a
				}
			}
			if found := m.around(&ip); found != nil {
				got = *found
			}
			if got != want {
				t.Fatalf("seed %d: %v is in %v, not %v", seed, ip, want, got)
			}
		}
		if m.flat.firsts == nil {
			t.Fatal("the ranges were never flattened")
		}
	}
}
