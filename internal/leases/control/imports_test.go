package control

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestEventsThatAreSentOnASourcesBehalfLeaveItsProgressAlone(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "a", EventsOnly: true, Events: acquired(905, "cart-2")})
	s.wantState(api.SourceEnded)
	s.send(api.LeaseRequest{Source: "a", Events: acquired(305, "cart-1")})
	s.send(api.LeaseRequest{Source: "a", EventsOnly: true, Events: acquired(950, "cart-3")})
	s.wantState(api.SourceActive)
	s.want(200, unset)
	s.wantHolder(960, "cart-3")
}

func TestRunningAnImportAgainTakesUpItsRetiredLeaseSource(t *testing.T) {
	s := newScenario(t)
	hold := api.LeaseRequest{Source: "import-1", Run: "x", CompleteBefore: at(100)}
	s.send(hold)
	s.change(api.Retire, hold.Source)
	if s.send(hold); !s.source(hold.Source).Stopped() {
		t.Fatal("a repeat brought it back")
	}
	hold.Run = "y"
	s.send(hold)
	s.states("a", 900)
	s.want(100, unset)
	s.send(api.LeaseRequest{Source: hold.Source, Run: "y", Last: true})
	s.want(900, unset)
}
