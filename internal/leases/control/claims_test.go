package control

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestLateEventMarksOnlyTheTimeThatItsSourceClaims(t *testing.T) {
	s := newScenario(t)
	s.states("sched", 900)
	if late := s.send(api.LeaseRequest{Source: "moved", ClaimsFrom: at(900), Events: []api.Event{leased(100, 0, "mail")}}); len(late) != 1 {
		t.Errorf("the verdicts are %+v", late)
	}
	s.wantHolders(899, "")
	s.wantHolders(900, "mail")
	s.wantNotices()
	s.send(api.LeaseRequest{Source: "moved", ClaimsFrom: at(800), Events: []api.Event{leased(100, 1, "web")}})
	s.wantNotices(Notice{Code: LeaseTooLate, Source: "moved", From: sec(800), To: sec(900)})
}
