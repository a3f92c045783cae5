package lease

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
)

// sendEndedClaims sends claims that hold, and then their ends. It returns those.
func (s *scenario) sendEndedClaims(rng *rand.Rand) []api.Claim {
	claims := make([]api.Claim, 1500)
	for i := range claims {
		claims[i] = api.Claim{
			Address: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 1, byte(rng.IntN(256)), byte(i % 250)}), 32), Service: "jobs",
			Workload: fmt.Sprintf("w%d-%0*d", i, rng.IntN(60), 0), Node: fmt.Sprint("node-", rng.Int()), Sure: api.Period{From: sec(10 + i/250*20).UTC()},
		}
	}
	send := func() {
		b, err := s.PrepareRequest(&api.LeaseRequest{Source: s.source, Claims: claims})
		s.must(err)
		s.at++
		if _, refusal := s.Apply(s.at, b, s.fixed); refusal != nil {
			s.Fatal(refusal)
		}
	}
	send()
	for i := range claims {
		claims[i].Sure.Until = sec(11 + i/250*20 + rng.IntN(19)).UTC()
	}
	send()
	return claims
}

func (s *scenario) wantSomeOf(claims []api.Claim, rng *rand.Rand) {
	for range 10 {
		c := claims[rng.IntN(len(claims))]
		h, err := s.Holder(shared(c.Address.Addr().String()), sec(int(c.Sure.From.Unix())))
		if s.must(err); h.Workload != c.Workload || h.Node != c.Node {
			s.Fatalf("%v was %s's on %s, and the table says %+v", c.Address, c.Workload, c.Node, h)
		}
	}
}

// The claims' ends borrow their labels, and cuts of any size take lenders and borrowers apart.
func TestCutsInPiecesKeepEveryTenantAndItsLabels(t *testing.T) {
	for seed := range uint64(4) {
		s, rng := newScenario(t), rand.New(rand.NewPCG(seed, 0))
		claims, cuts := s.sendEndedClaims(rng), 0
		for s.fixed = sec(25); s.Weight().Need != s.Weight().Names && s.fixed < sec(400); cuts++ {
			if !s.ArchiveSome(s.fixed, s.at, 1+rng.IntN(40_000)).OverLimit {
				s.fixed += sec(1 + rng.IntN(40))
			}
			if before := s.Weight(); rng.IntN(3) == 0 {
				if s.restart(); s.Weight() != before {
					t.Fatalf("seed %d: a restart took the weight from %v to %v", seed, before, s.Weight())
				}
			}
			if s.wantSomeOf(claims, rng); rng.IntN(2) == 0 {
				s.chore()
			}
		}
		if w := s.Weight(); w != (Weight{Names: w.Names, Need: w.Names}) || cuts < 10 {
			t.Errorf("seed %d: %v is left after %d cuts", seed, w, cuts)
		}
	}
}
