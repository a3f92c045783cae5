package lease

import (
	"math/rand/v2"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// The truth is a table that never had the false role. Windows before the upgrade keep it, since they may be sealed.
func (s *scenario) rebuildRoles(from int) {
	s.RebuildRoles(sec(from))
	if s.SurveyRoles() != nil {
		archived, err := s.SurveyRoles()()
		if err != nil {
			s.Fatal(err)
		}
		s.TakeRoles(archived, sec(from))
	}
}

func TestAnUpgradeEndsARoleThatOutlivedItsClaim(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		kept, truth := newScenario(t), newScenario(t)
		both := func(do func(*scenario)) { do(kept); do(truth) }
		lease := func(at int) {
			e := acquired(at, "10.9.9.9", "checkout-2")
			e.Role = api.RoleProxy
			both(func(s *scenario) { s.send(e) })
		}
		both(func(s *scenario) { s.claim(claimed("checkout-1", 10, 0, api.YieldNever)) })
		checkout, _ := kept.Service("checkout")
		kept.noteRole(hop.NewParty(checkout, hop.Proxy), sec(10))
		later := r.IntN(3)
		if later == 0 {
			lease(20 + r.IntN(60))
		}
		if r.IntN(2) == 0 {
			both(func(s *scenario) { s.archive(90) })
		}
		kept.Routes(sec(150).Window()) // This fills the cache.
		both(func(s *scenario) { s.rebuildRoles(100) })
		if later == 1 {
			lease(100 + r.IntN(100))
		}
		for range 2 {
			for _, i := range r.Perm(25) {
				w, want := sec(10+10*i).Window(), hop.Proxy
				if w.Start() >= sec(100) {
					want = truth.Routes(w).Role(checkout)
				}
				if got := kept.Routes(w).Role(checkout); got != want {
					t.Fatalf("seed %d: at %d its role is %v, want %v", seed, 10+10*i, got, want)
				}
			}
			kept.restart()
		}
	}
}

func TestAnUpgradeKeepsTheRoleOfAMiddleboxWhoseLeasesAreArchived(t *testing.T) {
	s := newScenario(t)
	e := acquired(10, pod, "edge-1")
	e.Role = api.RoleProxy
	s.send(e, released(20, pod, "edge-1"), acquired(10, "10.9.9.9", "edge-job"))
	s.archive(90)
	s.rebuildRoles(100)
	if edge, _ := s.Service("edge"); s.Routes(sec(150).Window()).Role(edge) != hop.Proxy {
		t.Error("it is no longer a proxy")
	}
}
