package control

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/leasemap/leasemap/api"
)

// Peers are added, retired and restored, and are heard through nodes that are behind.
func TestFleetsWatermarksRetreatOnlyForARestoreThatIsNamed(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 0)), newScenario(t)
	var restores [3]int
	var high Marks
	retreats := 0
	for range 600 {
		s.keepUp(1, "own")
		i := random.IntN(len(restores))
		peer := Peer{Name: fmt.Sprint("r", i)}
		switch n := random.IntN(40); {
		case n == 0:
			s.commit(EncodeRegionChange(RegionChange{Action: api.RetireRegion, Peer: peer}))
		case n < 5:
			s.addRegion(peer.Name, fmt.Sprintf("10.%d.0.0/16", i+1))
		case n == 5:
			restores[i]++
		default:
			final := sec(s.now - random.IntN(40)).Floor()
			peer.ClusterID, peer.Marks = fmt.Sprint("cluster", restores[i]), Marks{Settled: final, Final: final}
			s.commit(EncodeRegionChange(RegionChange{Action: MarkRegion, Peer: peer}))
		}
		for _, p := range s.Regions.Peers {
			if p.RetiredAt == 0 {
				s.states(p.Source(), s.now)
			}
		}
		view := s.view()
		least := view.Regions.Least(view.Marks())
		if least.raisedTo(high) != least {
			if retreats++; len(view.Retreated()) == 0 {
				t.Fatalf("at %d s they went from %+v to %+v, with %+v", s.now, high, least, view.Regions.Peers)
			}
		}
		high = least
	}
	if retreats == 0 || high.Final < sec(s.now-100) {
		t.Errorf("after %d retreats they end at %+v", retreats, high)
	}
}
