package shard

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
)

// capAt keeps the published watermarks at a window, or lets them go if that is 0.
func (s *scenario) capAt(w hop.Window) {
	s.last.Caps = hop.Caps{Settled: hop.Cap(w.Start()), Closed: hop.Cap(w.Start())}
}

func (s *scenario) shelve(shelf hop.Shelf, w hop.Window, counts flows) {
	s.step(hop.Delta{Window: w, Shelf: shelf, Rows: sortedRows(counts)})
}

// Search's source has been silent for two hours, and then all others stall too.
func TestAStallAmidParkingConfirmsWhatIsFixedAndNothingThatIsParked(t *testing.T) {
	for _, stall := range []hop.Window{0, 20 * history.Minute, 5 * history.Hour} {
		s, silent := newScenario(t, Config{}), day+history.Hour
		fixed := silent + 2*history.Hour
		s.count(silent-1, flows{direct(search, checkout): 1})
		s.capAt(silent)
		s.count(fixed-1, flows{direct(cart, checkout): 1})
		s.shelve(hop.Parked, fixed-1, flows{direct(search, checkout): 1, direct(payments, checkout): 1})
		s.advance(fixed, fixed)
		s.count(fixed+stall, flows{direct(cart, checkout): 1, direct(search, checkout): 1, direct(payments, checkout): 1})
		q := callersOf(checkout, fixed+stall, fixed+stall+1)
		q.Settled, q.Final, q.Fixed = silent, silent, fixed
		s.wantEdges(s.read(q).Edges, "cart > checkout 1 provisional=1 confirmed", "search > checkout 1 provisional=1", "payments > checkout 1 provisional=1")
	}
}

func TestADraftThatDoesNotFitInMemoryWaitsToBeSealedAgain(t *testing.T) {
	for _, thousands := range [][2]int{{30, 30}, {0, 60}} {
		s, memory := newSmallScenario(t)
		s.capAt(day)
		s.flood(day, thousands[0])
		s.advance(day+2*history.Minute, day+2*history.Minute)
		if _, drafted := s.a.state.Load().catalog.FirstDraft(); !drafted {
			t.Fatal("the minute has no draft")
		}
		s.shelve(hop.Added, day+1, newPairs(day+1, thousands[1]))
		s.capAt(0)
		s.step()
		for _, fits := range []bool{false, true} {
			s.world.Run(2 * time.Minute)
			part := s.read(callersOf(checkout, day, day+history.Minute))
			if final := part.Final >= day+history.Minute; final != fits || s.a.LacksMemory() == fits {
				t.Fatalf("with %d bytes the minute is final: %v, and memory is lacking: %v", memory.Limit, final, s.a.LacksMemory())
			}
			if len(part.Edges) != 1 || part.Edges[0].Flows != 2 {
				t.Fatalf("with %d bytes the edges are %+v", memory.Limit, part.Edges)
			}
			memory.Limit = 1 << 30
		}
	}
}
