package control

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestAnImportEndsNothingAfterARestore(t *testing.T) {
	const name = "import-0123456789ab"
	for _, finished := range []bool{true, false} {
		s := newScenario(t)
		s.send(api.LeaseRequest{Source: name, Run: "x", CompleteBefore: at(100), Last: finished, Events: []api.Event{endpoint(), endpointRoute(1, "checkout")}})
		s = s.restoreAsBefore(100)
		answer, _ := s.try(api.LeaseRequest{Source: name, Run: "y", CompleteBefore: at(100)})
		s.send(api.LeaseRequest{Source: name, Run: "y", Last: true, Listed: answer.RestoredAt})
		s.wantHolders(1500, "door")
		s.wantBackends(1500, "checkout")
		if state := s.source(name).State; state != api.SourceEnded {
			t.Errorf("finished %v: it is %s", finished, state)
		}
	}
}

func TestALeaseEndsWhenNobodyStandsBehindIt(t *testing.T) {
	for name, story := range map[string]func(*scenario) *scenario{
		"the other was retired": func(s *scenario) *scenario {
			s.change(api.Retire, "a")
			s.send(api.LeaseRequest{Source: "b", Relist: true})
			return s
		},
		"both had ended at a backup": func(s *scenario) *scenario {
			s.send(api.LeaseRequest{Source: "a", Last: true})
			s.send(api.LeaseRequest{Source: "b", Last: true})
			return s.restoreAt(800, 2000)
		},
		"the other has left it out": func(s *scenario) *scenario {
			s.send(api.LeaseRequest{Source: "a", Relist: true})
			s.list("a")
			s.wantHolders(3000, "cart")
			s = s.startFrom(bytes.NewBuffer(snapshotOf(s, s.core)), s.now)
			s.send(api.LeaseRequest{Source: "b", Relist: true})
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := story(sharingALease(t))
			s.list("b")
			s.wantHolders(3000, "")
		})
	}
}

func sharingALease(t *testing.T) *scenario {
	s := newScenario(t)
	s.change(api.Declare, "b")
	for _, source := range []string{"a", "b"} {
		s.send(api.LeaseRequest{Source: source, CompleteBefore: at(900), Events: []api.Event{leased(100, 0, "cart")}})
	}
	return s
}

func TestASourceStandsBehindALeaseThatItHasListedOrSentSince(t *testing.T) {
	cart := []api.Event{leased(100, 0, "cart")}
	for _, events := range [][2][]api.Event{{cart, nil}, {nil, cart}} {
		s := sharingALease(t)
		s.send(api.LeaseRequest{Source: "a", Relist: true})
		s.list("a", events[0]...)
		s.send(api.LeaseRequest{Source: "a", Events: events[1]})
		s.send(api.LeaseRequest{Source: "b", Relist: true})
		s.list("b")
		s.wantHolders(3000, "cart")
	}
}

func TestDelayedRequestsNeitherReviveNorEndASourceThatHasYetToList(t *testing.T) {
	s, end := newScenario(t), api.LeaseRequest{Source: "a", CompleteBefore: at(940), Last: true}
	s.send(api.LeaseRequest{Source: "a", CompleteBefore: at(920), Last: true})
	s = s.restoreAt(800, 2000)
	s.states("a", 930)
	s.send(end)
	s.states("a", 930)
	s.wantState(api.SourceEnded)
	s.states("a", 1900)
	if answer, _ := s.try(end); !answer.MustList {
		t.Errorf("the source is %+v", s.source("a"))
	}
	s.send(api.LeaseRequest{Source: "a", CompleteBefore: at(1900), Last: true})
	s.wantState(api.SourceEnded)
}

func TestARetiredSourceStaysSoAfterARestoreUntilItStatesMore(t *testing.T) {
	s, events := newScenario(t), []api.Event{leased(100, 0, "db"), leased(100, 1, "cart")}
	s.send(api.LeaseRequest{Source: "a", CompleteBefore: at(900), Events: events})
	s.change(api.Retire, "a")
	s = s.restoreAt(800, 2000)
	answer, _ := s.try(api.LeaseRequest{Source: "a", Relist: true})
	s.send(api.LeaseRequest{Source: "a"})
	s.send(api.LeaseRequest{Source: "a", CompleteBefore: at(900), Events: events, Listed: answer.RestoredAt})
	s.wantState(api.SourceRetired)

	// That resync was not followed, so its end must not be taken for an empty one.
	if answer, _ = s.try(api.LeaseRequest{Source: "a", CompleteBefore: at(2000), Listed: answer.RestoredAt}); !answer.MustList {
		t.Error("it is not asked to list")
	}
	s.list("a", events[0])
	s.wantHolders(1500, "db", "")
	s.wantState(api.SourceActive)
}

func TestASourceMayEndAtAClusterThatHasNothingOfIt(t *testing.T) {
	for _, run := range []string{"", "x"} {
		s := newScenario(t)
		for range 2 {
			if answer, _ := s.try(api.LeaseRequest{Source: "a", Run: run, Relist: true, CompleteBefore: at(900), Last: true}); answer.MustList || answer.RestoredAt.IsZero() {
				t.Errorf("the answer is %+v", answer)
			}
			s.wantState(api.SourceEnded)
		}
		if answer, _ := s.try(api.LeaseRequest{Source: "a", CompleteBefore: at(950)}); !answer.MustList {
			t.Error("it is not asked to list when it is back")
		}
	}
}

func TestARunThatWasOnlyHeardLateDoesNotOutliveOneThatIsAtWork(t *testing.T) {
	for name, c := range map[string]struct {
		firstClock, lastClock int
		want                  api.SourceState
	}{
		"a dead run's request was delayed": {990, 1003, api.SourceEnded},
		"the other run is a successor":     {1001, 1003, api.SourceActive},
		"the last was delayed too":         {990, 995, api.SourceActive},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.send(api.LeaseRequest{Source: "a", Run: "b", CompleteBefore: at(994), Clock: at(1001)})
			other := api.LeaseRequest{Source: "a", Run: "a", CompleteBefore: at(990), Clock: at(c.firstClock)}
			sendOther := func() {
				if _, refusal := s.try(other); (refusal != nil) != (c.firstClock < 1000) {
					t.Fatalf("the other run is told %v", refusal)
				}
			}
			sendOther()
			s.run(2)
			s.send(api.LeaseRequest{Source: "a", Run: "b", CompleteBefore: at(994), Clock: at(c.lastClock), Last: true})
			sendOther()
			s.wantState(c.want)
		})
	}
}

func TestALastDoesNotEndASuccessorWhoseClockIsSlow(t *testing.T) {
	for _, measuresFirst := range []bool{true, false} {
		s := newScenario(t)
		s.send(api.LeaseRequest{Source: "a", Run: "old", CompleteBefore: at(994), Clock: at(1001)})
		s.wantCode(api.LeaseRequest{Source: "a", Run: "new", CompleteBefore: at(980), Clock: at(980)}, api.CodeUnavailable)
		s.run(2)
		measured := api.LeaseRequest{Source: "a", Run: "new", CompleteBefore: at(982), Clock: at(982), ClockSlow: true}
		if measuresFirst {
			s.send(measured)
		}
		if s.send(api.LeaseRequest{Source: "a", Run: "old", CompleteBefore: at(994), Clock: at(1003), Last: true}); !measuresFirst {
			s.send(measured)
		}
		s.wantState(api.SourceActive)
		measured.Last, measured.CompleteBefore = true, at(995)
		s.send(measured)
		s.wantState(api.SourceEnded)
	}
}

// Until it is heard again, nothing tells it from a dead run whose request was delayed.
func TestASuccessorWhoseClockIsSlowIsNotTooLateThoughItNeverSaysSo(t *testing.T) {
	for _, alive := range []bool{true, false} {
		s := newScenario(t)
		slow := func(events []api.Event) []api.TooLate {
			return s.send(api.LeaseRequest{Source: "a", Run: "new", CompleteBefore: at(s.now - 90), Clock: at(s.now - 80), Events: events})
		}
		s.send(api.LeaseRequest{Source: "a", Run: "old", CompleteBefore: at(900), Clock: at(s.now), Events: acquired(1000, "cart-1")})
		s.wantCode(api.LeaseRequest{Source: "a", Run: "new", CompleteBefore: at(s.now - 90), Clock: at(s.now - 80)}, api.CodeUnavailable)
		s.live(2)
		s.send(api.LeaseRequest{Source: "a", Run: "old", CompleteBefore: at(s.now - 90), Clock: at(s.now), Last: true})
		for range 12 {
			if s.live(10); alive {
				if late := slow(acquired(s.now-85, fmt.Sprint("web-", s.now))); len(late) > 0 {
					t.Fatalf("at %d s an event is too late: %+v", s.now, late)
				}
			}
		}
		if s.live(1); s.SettledBefore < sec(s.now-100) || !alive && s.SettledBefore < sec(s.now-10) {
			t.Errorf("alive %v: at %d s windows are settled before %v", alive, s.now, s.SettledBefore.UTC())
		}
	}
}

func TestRequestsThatOnlyArriveFarApartProveNoRun(t *testing.T) {
	s := newScenario(t)
	late := func(clock int) api.LeaseRequest {
		return api.LeaseRequest{Source: "a", Run: "late", CompleteBefore: at(clock), Clock: at(clock)}
	}
	s.send(api.LeaseRequest{Source: "a", Run: "next", CompleteBefore: at(994), Clock: at(s.now)})
	s.wantCode(late(980), api.CodeUnavailable)
	s.run(2)
	s.send(api.LeaseRequest{Source: "a", Run: "next", CompleteBefore: at(994), Clock: at(s.now), Last: true})
	s.run(4)
	s.wantCode(late(981), api.CodeUnavailable)
	s.wantState(api.SourceEnded)
	s.send(late(986))
	s.wantState(api.SourceActive)
}

func TestAnUnchangedRetryGetsThroughNodesThatReadItAtUnequalSpeeds(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "a", Run: "old", CompleteBefore: at(900), Clock: at(s.now)})
	retry := func(node time.Duration) api.LeaseRequest {
		return api.LeaseRequest{Source: "a", Run: "new", CompleteBefore: at(910), Clock: at(920).Add(node * 150 * time.Millisecond)}
	}
	for node := range time.Duration(3) {
		s.wantCode(retry(node), api.CodeUnavailable)
		s.live(2)
	}
	s.send(retry(0))
}
