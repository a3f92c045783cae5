package control

import (
	"fmt"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func (s *scenario) wantState(want api.SourceState) {
	s.Helper()
	if got := s.source("a").State; got != want {
		s.Fatalf("a is %s, want %s", got, want)
	}
}

func TestALeaseSourceThatComesBackLosesWhatEndingGaveIt(t *testing.T) {
	for name, c := range map[string][2]api.LeaseRequest{
		"past its events":         {{CompleteBefore: at(190)}, {CompleteBefore: at(206)}},
		"behind its events":       {{CompleteBefore: at(190)}, {CompleteBefore: at(201)}},
		"with a clock, just sent": {{}, {CompleteBefore: at(201), Clock: at(1001)}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.states("other", 100)
			end, back := c[0], c[1]
			end.Source, end.Events, end.Last, back.Source = "a", acquired(205, "cart-1"), true, "a"
			s.send(end)
			s.send(back)
			s.states("other", 900)
			s.want(200, unset)
		})
	}
}

func TestADelayedLastDoesNotEndALeaseSourceThatIsBack(t *testing.T) {
	for _, pair := range [][2]api.LeaseRequest{{{CompleteBefore: at(20)}, {CompleteBefore: at(100)}}, {{Now: at(20)}, {Now: at(100)}}} {
		s := newScenario(t)
		end, back := pair[0], pair[1]
		end.Source, end.Last, back.Source = "a", true, "a"
		for _, r := range []api.LeaseRequest{end, back, end} {
			s.send(r)
		}
		s.wantState(api.SourceActive)
		back.Last = true
		s.send(back)
		s.wantState(api.SourceEnded)
		s.change(api.Declare, "a")
		s.wantState(api.SourceDeclared)
		s.send(end)
		s.wantState(api.SourceEnded)
	}
}

func TestADelayedHeartbeatDoesNotBringBackAnEndedLeaseSource(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "a", CompleteBefore: at(10), Events: acquired(25, "cart-1")})
	s.send(api.LeaseRequest{Source: "a", Last: true})
	s.states("a", 20)
	s.wantState(api.SourceEnded)
	s.states("a", 26)
	s.wantState(api.SourceActive)
}

func TestRetiringAgainReleasesWhatARetiredSourceHasSentSince(t *testing.T) {
	s := newScenario(t)
	s.states("new", 10)
	s.states("a", 10)
	s.change(api.Retire, "a")
	s.send(api.LeaseRequest{Source: "a", CompleteBefore: at(10), Events: untilReleased(20, "cart-1")})
	first := s.source("a").RetiredAt
	s.change(api.Retire, "a")
	second := s.source("a").RetiredAt
	if s.change(api.Retire, "a"); second == first || s.source("a").RetiredAt != second {
		t.Errorf("it was retired at %v, %v and %v; only the first two released anything", first, second, s.source("a").RetiredAt)
	}
	s.send(api.LeaseRequest{Source: "new", Events: acquired(60, "search-1")})
	s.wantHolder(150, "search-1")
}

func TestADeclaredSourceIsRetiredAtTheProgressThatItHad(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "a", CompleteBefore: at(900), Events: untilReleased(20, "cart-1"), Last: true})
	s.change(api.Declare, "a")
	s.change(api.Retire, "a")
	s.wantNotices()
	s.wantHolder(899, "cart-1")
	s.wantHolder(900, "")
}

func TestADeclaredSourceOutlastsARepeatOfItsLastAndEndsWithTheNext(t *testing.T) {
	s := newScenario(t)
	end := api.LeaseRequest{Source: "a", Run: "x", Last: true}
	s.send(end)
	s.change(api.Declare, "a")
	s.send(end)
	s.wantState(api.SourceDeclared)
	end.Run = "y"
	s.send(end)
	s.wantState(api.SourceEnded)
}

func TestALeaseClockThatIsKnownToBeSlowIsMarkedAfterAStall(t *testing.T) {
	s := newScenario(t)
	s.states("other", 10)
	s.send(api.LeaseRequest{Source: "right", Clock: HeldUpClock, Events: acquired(905, "cart-0")})
	for range 3 {
		s.send(api.LeaseRequest{Source: "a", Clock: at(s.now - 3), Events: acquired(105, "cart-1")})
		s.run(1)
	}
	s.send(api.LeaseRequest{Source: "a", Clock: HeldUpClock, Events: acquired(205, "cart-2")})
	s.run(60)
	s.wantNotices(Notice{Code: ClockSkew, Source: "a", From: sec(100), To: sec(110)}, Notice{Code: ClockSkew, Source: "a", From: sec(200), To: sec(210)})
}

func TestAHeartbeatOfALongForgottenRunDoesNotBringASourceBack(t *testing.T) {
	s := newScenario(t)
	for run := range 3 * keptRuns {
		s.send(api.LeaseRequest{Source: "a", Run: fmt.Sprint(run), CompleteBefore: at(10 + run), Last: true})
	}
	s.send(api.LeaseRequest{Source: "a", Run: "0", CompleteBefore: at(10)})
	s.wantState(api.SourceEnded)
}

func TestALastThatStatesLessEndsASourceThatThenStaysQuiet(t *testing.T) {
	for _, goesOn := range []bool{false, true} {
		s := newScenario(t)
		s.states("a", 100)
		s.insist(api.LeaseRequest{Source: "a", CompleteBefore: at(20), Last: true})
		if s.run(30); goesOn {
			s.states("a", 100)
		}
		s.wantState(api.SourceActive)
		if s.run(40); (s.source("a").State == api.SourceEnded) == goesOn {
			t.Errorf("it is %s, and went on: %v", s.source("a").State, goesOn)
		}
	}
}

func TestRunsEndInTheOrderInWhichTheyLived(t *testing.T) {
	states := func(run string, n int) api.LeaseRequest {
		return api.LeaseRequest{Source: "a", Run: run, CompleteBefore: at(n)}
	}
	ends := func(run string, n int) api.LeaseRequest {
		return api.LeaseRequest{Source: "a", Run: run, CompleteBefore: at(n), Last: true}
	}
	for name, c := range map[string]struct {
		requests []api.LeaseRequest
		want     api.SourceState
	}{
		"a last is delayed past a successor that states less": {[]api.LeaseRequest{states("1", 10), states("2", 20), ends("1", 50)}, api.SourceActive},
		"a job's only request is overtaken":                   {[]api.LeaseRequest{ends("2", 20), ends("1", 10)}, api.SourceEnded},
	} {
		s := newScenario(t)
		for _, r := range c.requests {
			s.send(r)
		}
		if got := s.source("a").State; got != c.want {
			t.Errorf("%s: it is %s", name, got)
		}
	}
}
