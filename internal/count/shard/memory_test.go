package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/count/history"
)

type limitedEnv struct {
	platform.Env
	memory *platform.Memory
}

func (e limitedEnv) Memory() platform.Memory { return *e.memory }

// newSmallScenario gives replica a room for LeastRows in a file or an index. Replica b has no limit.
func newSmallScenario(t *testing.T) (*scenario, *platform.Memory) {
	s, memory := newScenario(t, Config{}), &platform.Memory{Limit: 8 << 20}
	env, _ := s.world.Node("small").Boot()
	s.a = startReplica(limitedEnv{env, memory}, s.fakeControl, Config{Shards: 1})
	return s, memory
}

func (s *scenario) flood(w hop.Window, thousands int) { s.count(w, newPairs(w, thousands)) }

// newPairs returns so many thousand pairs that no other window has, and cart's call to checkout.
func newPairs(w hop.Window, thousands int) flows {
	counts := flows{direct(cart, checkout): 1}
	for i := range hop.ServiceID(1000 * thousands) {
		counts[direct(services+i%1000, services+100*hop.ServiceID(w-day)+i/1000)] = 1
	}
	return counts
}

func TestAFileThatDoesNotFitInMemoryWaitsAndLosesNothing(t *testing.T) {
	for _, span := range []history.Span{{Start: day, Length: history.Minute}, {Start: day, Length: history.TenMinutes}} {
		s, memory := newSmallScenario(t)
		s.flood(day, 30)
		s.flood(span.End()-1, 30)
		s.flood(day+history.Hour, 0)
		now := day + 4*24*history.Hour // Past fine retention.
		s.advance(now, now)
		for _, fits := range []bool{false, true} {
			s.world.Run(2 * time.Minute)
			if built := s.a.state.Load().catalog.Has(history.Span{Start: day, Length: history.Hour}); built != fits || s.a.LacksMemory() == fits {
				t.Fatalf("%s with %d bytes: its hour is built: %v, and memory is lacking: %v", span.Name(), memory.Limit, built, s.a.LacksMemory())
			}
			s.wantEdges(s.read(callersOf(checkout, day, day+2*history.Hour)).Edges, "cart > checkout 3 confirmed")
			memory.Limit = 1 << 30
		}
	}
}

func TestEverNewPairsDoNotFillTheLookBacksIndex(t *testing.T) {
	s, _ := newSmallScenario(t)
	s.count(day, flows{direct(search, checkout): 1})
	now := day + 5*history.Minute
	s.count(now, flows{direct(search, checkout): 1, direct(cart, checkout): 1, direct(payments, checkout): 1})
	for w := day; w < now; w += history.Minute {
		s.flood(w, 30)
		s.advance(w+history.Minute, w+history.Minute)
		if ways := len(s.a.state.Load().seen.sealed.pairs); ways > 2*LeastRows {
			t.Fatalf("the index has %d ways", ways)
		}
		q := callersOf(checkout, now, now+1)
		if got, want := s.read(q).Edges, must(s.b.Read(q)).Edges; len(got) != 3 || !slices.Equal(got, want) {
			t.Fatalf("the edges are %v, and with a whole index %v", got, want)
		}
	}
}
