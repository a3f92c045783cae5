package control

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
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

// The region's last flow is before second 1010, and its scheduler ends just after that. West has flows in the next window.
func TestRegionWhoseSourcesHaveEndedClosesAsFarAsItsPeersFlows(t *testing.T) {
	for name, c := range map[string]struct {
		probes func(*Report)
		want   int
	}{
		"ended":       {func(*Report) {}, 1020},
		"live":        {func(r *Report) { r.Sources, r.HoldAll, r.HoldLive = 1, sec(1010), sec(1010) }, 1010},
		"passed over": {func(r *Report) { r.Abandoned = 1 }, 1010},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.addRegion("west", "10.0.0.4/30")
			s.keepUp(10, "own", "region:west")
			s.send(api.LeaseRequest{Source: "own", CompleteBefore: at(1011), Last: true})
			for log := range s.logs {
				r := &s.logs[log]
				r.Sources, r.HoldAll, r.HoldLive, r.Furthest = 0, hop.Forever, hop.Forever, sec(1010)
			}
			c.probes(&s.logs[0])
			s.run(60)
			s.states("region:west", 1020)
			s.want(1010, 1010)

			news := Peer{Name: "west", Furthest: sec(1020)}
			if !s.Regions.Peer("west").IsMovedBy(&news) {
				t.Error("a follower would not log how far west's flows go")
			}
			s.commit(EncodeRegionChange(RegionChange{Action: MarkRegion, Peer: news}))
			s.run(2)
			s.want(c.want, c.want)
			if got := s.view().OwnLeasesBefore.Floor(); got != sec(c.want) {
				t.Errorf("it tells its peers that its leases are complete before %v", got.UTC())
			}
		})
	}
}
