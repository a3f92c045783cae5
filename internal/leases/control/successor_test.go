package control

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

// insist sends a request each second until it is acknowledged.
func (s *scenario) insist(req api.LeaseRequest) {
	s.Helper()
	for range 10 {
		if _, refusal := s.try(req); refusal == nil {
			return
		} else if refusal.Code != api.CodeUnavailable {
			s.Fatal(refusal)
		}
		s.live(1)
	}
	s.Fatal("the request is still refused")
}

func TestASuccessorThatWasAcknowledgedIsAwaitedHoweverLongItIsQuiet(t *testing.T) {
	for _, acknowledgedFirst := range []bool{true, false} {
		s := newScenario(t)
		s.send(api.LeaseRequest{Source: "a", Run: "old", CompleteBefore: at(900), Clock: at(s.now), Events: acquired(1000, "cart-1")})
		first := api.LeaseRequest{Source: "a", Run: "new", CompleteBefore: at(910), Clock: at(920)}
		if _, _ = s.try(first); acknowledgedFirst {
			s.insist(first)
		}
		s.live(2)
		s.send(api.LeaseRequest{Source: "a", Run: "old", CompleteBefore: at(910), Clock: at(s.now), Last: true})
		s.insist(first)
		s.live(200)
		if late := s.send(api.LeaseRequest{Source: "a", Run: "new", Clock: at(s.now - 80), Events: acquired(930, "web-1")}); len(late) > 0 {
			t.Errorf("acknowledged first %v: an event is too late: %+v", acknowledgedFirst, late)
		}
	}
}

func TestADeadRunsOnlyRequestsDoNotEndASuccessorThatStatesLess(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "a", Run: "new", CompleteBefore: at(910), Clock: at(920)})
	for _, last := range []bool{false, true} {
		_, _ = s.try(api.LeaseRequest{Source: "a", Run: "old", CompleteBefore: at(980), Clock: at(990), Last: last})
	}
	s.wantState(api.SourceActive)
}

func TestAJobWithASlowClockEndsTheSourceOfOneThatDied(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "a", Run: "dead", CompleteBefore: at(900), Clock: at(910)})
	s.insist(api.LeaseRequest{Source: "a", Run: "job", CompleteBefore: at(920), Clock: at(920), Last: true})
	s.wantState(api.SourceEnded)
}

func TestAJobWithASlowClockIsAcknowledgedThoughAnotherRunHasEndedItsSource(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "a", Run: "old", CompleteBefore: at(900), Clock: at(s.now)})
	job := api.LeaseRequest{Source: "a", Run: "job", CompleteBefore: at(920), Clock: at(920), Last: true}
	s.wantCode(job, api.CodeUnavailable)
	s.live(2)
	s.send(api.LeaseRequest{Source: "a", Run: "old", CompleteBefore: at(990), Clock: at(s.now), Last: true})
	s.insist(job)
	s.wantState(api.SourceEnded)
}
