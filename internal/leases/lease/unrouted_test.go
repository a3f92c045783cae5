package lease

import (
	"math/rand/v2"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestUnroutedCoversTheTimesAtWhichNoHopIsFollowed(t *testing.T) {
	const seconds = 120
	whole := 0
	for seed := range uint64(300) {
		s, r := newScenario(t), rand.New(rand.NewPCG(seed, 0))
		gateway := acquired(r.IntN(30), pod, "edge-1")
		gateway.Role = api.RoleGateway
		s.send(gateway, acquired(60+r.IntN(seconds), pod, "cart-1"), routed(0, "cart", 443, "db"), routed(r.IntN(30), "edge", 443, "db"))
		for range r.IntN(4) {
			s.send(routed(r.IntN(seconds), "edge", []uint16{80, 443}[r.IntN(2)], []string{"", "db", "search"}[r.IntN(3)]))
		}
		from := r.IntN(seconds)
		to := from + 1 + r.IntN(40)
		var wantFirst, wantEnd hop.Time
		for at := to - 1; at >= from; at-- {
			h, err := s.Holder(shared(pod), sec(at))
			s.must(err)
			id, _ := s.Service(h.Service)
			if _, has := s.MiddleboxRoutes(sec(at).Window()).Of(id, 443); !has || h.Role != hop.Gateway {
				wantFirst, wantEnd = sec(at), max(wantEnd, sec(at+1))
			}
		}
		if first, end, err := s.Unrouted(shared(pod), 443, sec(from), sec(to)); err != nil || first != wantFirst || end != wantEnd {
			t.Fatalf("seed %d: got [%d, %d) and %v, want [%d, %d)", seed, first, end, err, wantFirst, wantEnd)
		}
		if wantEnd == 0 {
			whole++
		}
	}
	if whole == 0 {
		t.Error("no history had a route throughout")
	}
}
