package shard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// backendsBefore returns the hops that count as some proxy's backends.
func (s *scenario) backendsBefore(to, settled hop.Window) (hops []hop.Key) {
	s.Helper()
	q := callersOf(Any, day, to)
	q.Kind, q.Settled, q.Final = Backends, settled, 0
	for _, h := range s.read(q).Habits {
		hops = append(hops, h.Hop)
	}
	return hops
}

// A proxy relays to one backend in every window, and redeploys then add ghosts to most of them.
func TestGhostsAreNoBackendsWhetherOrNotAWindowHasSettled(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newScenario(t, Config{})
		s.count(day, flows{usualHop: 1})
		for w := day + 1; w < day+10; w++ {
			counted := flows{usualHop: 1}
			for range random.IntN(4) {
				counted[hop.NewKey(proxy, plain(hop.ServiceID(100+random.IntN(50))), 0)] = 1
			}
			s.count(w, counted)
		}
		for _, settled := range []hop.Window{day, day + 1} {
			s.advance(settled, day)
			if got := s.backendsBefore(day+10, settled); !slices.Equal(got, []hop.Key{usualHop}) {
				t.Fatalf("seed %d: with %d windows settled, the proxy has %d backends", seed, settled-day, len(got))
			}
		}
	}
}

func TestAProxyThatMovesWhileNothingHasSettledHasBothBackends(t *testing.T) {
	moved := hop.NewKey(proxy, plain(search), 0)
	s := newScenario(t, Config{})
	s.count(day, flows{usualHop: 1})
	s.count(day+1, flows{moved: 1})
	s.count(day+2, flows{moved: 1, ghostHop: 1})
	if got := s.backendsBefore(day+3, day); len(got) != 2 || !slices.Contains(got, usualHop) || !slices.Contains(got, moved) {
		t.Fatalf("the backends are %v", got)
	}
}
