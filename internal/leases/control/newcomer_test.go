package control

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

func (s *scenario) addRegion(name, ranges string) {
	s.commit(EncodeRegionChange(RegionChange{Action: api.SetRegion, Peer: Peer{Name: "home", Ranges: prefixes("10.0.0.0/30")}}))
	s.commit(EncodeRegionChange(RegionChange{Action: api.AddRegion, Peer: Peer{Name: name, Ranges: prefixes(ranges), At: []string{name + ":7400"}}}))
}

func TestRegionThatJoinsWithNoLeaseSourceHoldsOnlyItsRanges(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "own", LeaseScope: api.LeaseScope{Prefixes: prefixes("10.0.0.0/30")}})
	s.keepUp(4, "own")
	s.addRegion("north", "10.0.0.4/30")
	s.send(api.LeaseRequest{Source: "region:north", CompleteBefore: NoProgress.UTC(), LeaseScope: api.LeaseScope{Prefixes: prefixes("10.0.0.4/30")}})
	for range 30 {
		if s.keepUp(1, "own"); s.FixedBefore != sec(s.now).Floor() {
			t.Fatalf("at %d s leases are fixed before %s", s.now, s.FixedBefore.UTC())
		}
	}
	s.wantDoubted(1010, 4, 5, 6, 7)
	if got := s.view().Awaited; len(got) != 1 || !got[0].Since.Equal(at(1000)) {
		t.Errorf("awaited: %v", got)
	}
	s.keepUp(1, "own", "region:north")
	s.wantDoubted(1010)
	fixed := s.FixedBefore
	if s.keepUp(60, "own"); s.FixedBefore != fixed {
		t.Error("a region that has had a source was not given the usual time")
	}
}
