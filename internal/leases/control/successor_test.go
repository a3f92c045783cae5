package control

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

// live lets seconds pass in which every other source is up to date.
func (s *scenario) live(seconds int) {
	for range seconds {
		s.probes(0, 1, s.now)
		s.states("leases", s.now)
		s.run(1)
	}
}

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

func TestADelayedLastThatStatesLessNeverEndsASource(t *testing.T) {
	s := newScenario(t)
	s.states("a", 100)
	for range 2 {
		s.wantCode(api.LeaseRequest{Source: "a", CompleteBefore: at(20), Last: true}, api.CodeUnavailable)
	}
	s.live(200)
	s.wantState(api.SourceActive)
}

func TestNeitherOfTwoRunsAtWorkSettlesTheOthersTime(t *testing.T) {
	for _, behind := range []string{"west", "east"} {
		s := newScenario(t)
		for i := range 20 {
			for _, run := range []string{"west", "east"} {
				req := api.LeaseRequest{Source: "a", Run: run, CompleteBefore: at(500 + 10*i), Last: i == 10}
				if run == behind {
					req.CompleteBefore, req.Last = at(500), false
				}
				if i <= 10 || run == behind {
					s.send(req)
				}
			}
			s.live(5)
		}
		if late := s.send(api.LeaseRequest{Source: "a", Run: behind, Events: acquired(505, "job-1")}); len(late) > 0 {
			t.Errorf("an event of %s is too late: %+v", behind, late)
		}
	}
}

func TestOneClockMakesNoRetryOfADeadRunsNextRequest(t *testing.T) {
	late := func(stated int, clock time.Time) api.LeaseRequest {
		return api.LeaseRequest{Source: "a", Run: "dead", CompleteBefore: at(stated), Clock: clock}
	}
	for name, sent := range map[string][2]api.LeaseRequest{
		"it states more":        {late(970, at(980)), late(975, at(980))},
		"it states less":        {late(975, at(980)), late(970, at(980))},
		"the first was held up": {late(970, HeldUpClock), late(975, at(980))},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.send(api.LeaseRequest{Source: "a", Run: "next", CompleteBefore: at(994), Clock: at(s.now)})
			s.wantCode(sent[0], api.CodeUnavailable)
			s.run(2)
			s.send(api.LeaseRequest{Source: "a", Run: "next", CompleteBefore: at(994), Clock: at(s.now), Last: true})
			s.run(4)
			s.wantCode(sent[1], api.CodeUnavailable)
			s.wantState(api.SourceEnded)
			s.insist(late(976, at(980))) // It was alive after all.
			s.wantState(api.SourceActive)
		})
	}
}

func TestASlowRunGetsThroughANodeThatHasStalledWhateverItStates(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "a", Run: "old", CompleteBefore: at(900), Clock: at(s.now)})
	s.wantCode(api.LeaseRequest{Source: "a", Run: "new", CompleteBefore: at(910), Clock: HeldUpClock}, api.CodeUnavailable)
	s.live(4)
	s.send(api.LeaseRequest{Source: "a", Run: "new", CompleteBefore: at(914), Clock: HeldUpClock})
}
