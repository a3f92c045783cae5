package control

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

func (s *scenario) wantRefused(req api.LeaseRequest, code api.Code) {
	s.Helper()
	if _, refusal := s.try(req); refusal == nil || refusal.Code != code {
		s.Errorf("%+v is answered with %v", req, refusal)
	}
}

func TestALastThatCannotBeToldFromItsCopyIsRefused(t *testing.T) {
	for _, clocked := range []bool{false, true} {
		s, last := newScenario(t), api.LeaseRequest{Source: "a", Last: true}
		if clocked {
			last.Clock = at(s.now)
		}
		s.states("a", 100)
		s.send(last)
		s.send(last)
		s.run(5)
		s.states("a", 200)
		s.wantRefused(last, api.CodeInvalid)
		s.wantRefused(api.LeaseRequest{Source: "a", Last: true, Clock: HeldUpClock}, api.CodeUnavailable)
		s.run(100)
		s.wantState(api.SourceActive)
		if clocked {
			last.Clock = at(s.now)
		} else {
			last.Events = []api.Event{leased(250, 0, "cart")}
		}
		s.send(last)
		s.wantState(api.SourceEnded)
	}
}

func TestALastIsNotRefusedOnceItsNewStatementOnReadinessIsSaved(t *testing.T) {
	s, last := newScenario(t), api.LeaseRequest{Source: "a", Last: true}
	s.states("a", 100)
	s.send(last)
	s.send(api.LeaseRequest{Source: "a", CompleteBefore: at(200), Events: []api.Event{leased(190, 0, "cart")}})
	last.Events = []api.Event{{Kind: api.Unready, Time: at(150), Service: "cart"}}
	s.send(last)
	s.wantState(api.SourceEnded)
	s.states("a", 300)
	s.wantRefused(last, api.CodeInvalid)
	s.wantState(api.SourceActive)
}

func TestARelistThatCannotBeToldFromItsCopyIsRefused(t *testing.T) {
	for _, clocked := range []bool{false, true} {
		s, relist := newScenario(t), api.LeaseRequest{Source: "a", Relist: true}
		if clocked {
			relist.Clock = at(s.now)
		}
		answer, _ := s.try(relist)
		s.send(api.LeaseRequest{Source: "a", Listed: answer.RestoredAt, CompleteBefore: at(100), Last: true})
		s.wantRefused(relist, api.CodeInvalid)
		s.wantState(api.SourceEnded)
		if s.run(5); clocked {
			relist.Clock = at(s.now)
		} else {
			relist.Run = "next"
		}
		if answer, refusal := s.try(relist); !answer.MustList {
			t.Errorf("a return is answered with %+v, %v", answer, refusal)
		}
	}
}
