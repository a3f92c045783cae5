package control

import (
	"bytes"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func (s *scenario) label(source, team string, events ...api.Event) {
	s.Helper()
	s.send(api.LeaseRequest{Source: source, Events: events, Services: []api.ServiceLabels{{Service: "cart", Labels: api.Labels{Team: team}}}})
}

func (s *scenario) wantTeam(want string) {
	s.Helper()
	s.run(int(reviewLabelsEvery.Seconds()) + 1)
	if got := s.view().Catalogue.Of("cart").Team; got != want {
		s.Errorf("at %d s the team is %q, want %q", s.now, got, want)
	}
}

func TestAServiceHasTheTeamsOfTheSourcesThatRunIt(t *testing.T) {
	s := newScenario(t)
	leave := func(source string, n byte) {
		s.send(api.LeaseRequest{Source: source, Events: []api.Event{{Kind: api.Release, Time: at(s.now), Address: host(n), Workload: "cart"}}})
	}
	s.label("old", "retail", leased(100, 1, "cart"), leased(100, 9, "db"))
	s.wantTeam("retail")
	s.label("new", "platform", leased(s.now, 2, "cart"))
	s.wantTeam("platform,retail")
	leave("old", 1)
	s.wantTeam("platform")
	s.label("old", "retail")
	s = s.startFrom(bytes.NewBuffer(snapshotOf(t, s.core)), s.now)
	leave("new", 2)
	s.wantTeam("platform")
	s.label("old", "retail", leased(s.now, 3, "cart"))
	s.wantTeam("retail")

	// A source that has never run it speaks as an inventory does.
	s.label("inventory", "finance", leased(100, 8, "printer"))
	s.wantTeam("finance,retail")
	s.label("inventory", "")
	s.label("old", "")
	s.wantTeam("platform")
}
