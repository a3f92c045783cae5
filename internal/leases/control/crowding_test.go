package control

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestRefusalsForBodyMemoryAreAnOutage(t *testing.T) {
	for _, kind := range []Crowding{CrowdedFlows, CrowdedLeases} {
		s := newScenario(t)
		advance := func(to int) {
			s.probes(0, 1, to)
			s.send(api.LeaseRequest{Source: "a", Now: at(to)})
			s.run(1)
		}
		advance(500)
		s.run(3)
		settled, final := s.SettledBefore, s.FinalBefore
		for range 10 {
			s.commit(EncodeCrowding(kind))
			advance(900)
		}
		s.run(5)
		if s.FinalBefore != final || (s.SettledBefore == settled) != (kind == CrowdedLeases) || (s.view().Fleet.Refusing != "") != (kind == CrowdedFlows) {
			t.Errorf("after refusals of kind %d, windows are settled before %v and final before %v", kind, s.SettledBefore.UTC(), s.FinalBefore.UTC())
		}
		s.run(15)
		s.want(800, 800)
	}
}
