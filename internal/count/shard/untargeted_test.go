package shard

import (
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

func TestNoReplicaSealsTargetsIntoWindowsOfAnEarlierRelease(t *testing.T) {
	s := newScenario(t, Config{})
	s.route(day.Start(), gatewayID, 443, checkout, 80)
	s.targetsFrom = (day + 2).Start()
	for _, w := range []hop.Window{day + 1, day + 2} {
		s.count(w, flows{hop.NewKey(plain(cart), gateway, 443): 1})
	}
	for _, final := range []hop.Window{day + 3, day + 12} { // They are sealed by the second.
		s.advance(final, final)
		q := callersOf(checkout, day, day+6)
		q.Targets = true
		if got := s.read(q).Edges; len(got) != 2 || (got[0].Target == collapse.PortUnknown) == (got[1].Target == collapse.PortUnknown) {
			t.Errorf("the edges are %+v", got)
		}
	}
}
