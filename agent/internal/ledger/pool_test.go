package ledger

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
)

func TestPoolIsBoundedAndHasEveryRangeBetweenItsAddressesAndTheirHull(t *testing.T) {
	for seed := range uint64(30) {
		r, p := rand.New(rand.NewPCG(seed, 0)), pool{}
		var seen []netip.Addr
		for subnets, n := 1+r.IntN(256), 1<<r.IntN(11); len(seen) < n; {
			seen = append(seen, netip.AddrFrom4([4]byte{10, 1, byte(r.IntN(subnets)), byte(r.IntN(256))}))
			p.learn(families[0], seen[len(seen)-1:])
		}
		hull := around(seen[0], 24)
		for slices.ContainsFunc(seen, func(a netip.Addr) bool { return !hull.Contains(a) }) {
			hull = around(seen[0], hull.Bits()-1)
		}
		want := 0
		for bits := hull.Bits(); bits <= 31; bits++ {
			level := pool{}
			for _, a := range seen {
				level[around(a, bits)] = true
			}
			if want+len(level) > maxPoolRanges {
				break
			}
			for prefix := range level {
				if want++; !p[prefix] {
					t.Fatalf("seed %d: the pool lacks %s", seed, prefix)
				}
			}
		}
		if len(p) != want {
			t.Errorf("seed %d: the pool has %d ranges, want %d", seed, len(p), want)
		}
	}
}
