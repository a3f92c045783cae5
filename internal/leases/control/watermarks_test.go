package control

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
)

func (s *scenario) wantNotices(want ...Notice) {
	s.Helper()
	if got := s.view().NoticesIn(0, hop.Forever); !slices.Equal(got, want) {
		s.Fatalf("notices:\n got %v\nwant %v", got, want)
	}
}

func TestNoTimerAloneMovesAWatermark(t *testing.T) {
	s := newScenario(t)
	s.probes(0, 1, 900)
	s.run(600)
	s.want(unset, unset)
	s.send(api.LeaseRequest{Source: "a", Now: at(700)})
	s.run(4000)
	s.want(600, 600)
}

func TestSettlingWaitsForEveryLeaseSourceUntilItIsRetired(t *testing.T) {
	s := newScenario(t)
	if refusal := s.tryChange(api.Retire, "b"); refusal == nil || refusal.Code != api.CodeNotFound {
		t.Errorf("retiring a stranger: %v", refusal)
	}
	s.change(api.Declare, "b")
	s.states("a", 505)
	s.want(unset, unset)
	s.states("b", 200)
	s.want(200, unset)
	s.change(api.Retire, "b")
	s.send(api.LeaseRequest{Source: "b", CompleteBefore: at(200), Now: at(1000)})
	s.want(500, unset)
	s.states("b", 600)
	s.states("a", 900)
	s.want(600, unset)
}

func TestRetiringTheOnlyLeaseSourceSettlesNothing(t *testing.T) {
	s := newScenario(t)
	s.probes(0, 1, 900)
	s.states("a", 500)
	s.change(api.Retire, "a")
	s.want(500, 500)
}

func TestInferredProgressIsCappedByTheClock(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "a", Events: acquired(1050, "cart-1")})
	s.want(900, unset)
}

func TestSourceThatHasStatedIsJudgedByStatementsAlone(t *testing.T) {
	s := newScenario(t)
	s.states("b", 100)
	s.send(api.LeaseRequest{Source: "a", Now: at(900)})
	s.states("a", 300)
	s.send(api.LeaseRequest{Source: "a", Now: at(1000)})
	s.states("b", 900)
	s.want(300, unset)
}

func TestEndedLeasesSettleAsFarAsTheFlowsGo(t *testing.T) {
	s := newScenario(t)
	first := api.LeaseRequest{Source: "a", Events: acquired(15, "cart-1")}
	s.send(first)
	s.send(api.LeaseRequest{Source: "a", Last: true})
	s.want(20, unset)
	s.send(first) // A stray repeat does not bring the source back.
	s.logs[1].Furthest = sec(300)
	s.want(300, 300)
	s.send(api.LeaseRequest{Source: "a", Events: acquired(500, "cart-2")})
	s.logs[1].Furthest = sec(800)
	s.want(400, 400)
}

func TestClosingWaitsForProbesAndStaysBehindTheClock(t *testing.T) {
	s := newScenario(t)
	s.states("a", 1000)
	s.probes(0, 1, 1000)
	s.probes(1, 1, 509)
	s.want(1000, 500)
	s.probes(1, 1, 1000)
	s.want(1000, 970)
	s.states("a", 1060)
	s.run(200)
	s.want(1060, 1000)
}

func TestReportInFlightDoesNotLetANewProbeBeOvertaken(t *testing.T) {
	s := newScenario(t)
	s.states("a", 900)
	s.run(1)
	delayed := s.nextReport(0)
	s.probes(0, 1, 100)
	s.probes(1, 1, 900)
	for _, log := range []int{1, 2, 1, 2} {
		s.hear(s.nextReport(log))
	}
	s.hear(delayed)
	s.want(900, 100)
	if s.CloseBefore != sec(100) {
		t.Errorf("other logs may close before %v", s.CloseBefore.UTC())
	}
}

func TestOlderReportIsIgnored(t *testing.T) {
	s := newScenario(t)
	old := s.nextReport(0)
	s.probes(0, 1, 100)
	s.run(1)
	for _, old.Step = range []uint64{old.Step, s.logs[0].Step} {
		if s.hear(old); s.view().Fleet.Sources != 1 {
			t.Errorf("the old report, at step %d, replaced the new one", old.Step)
		}
	}
}

func TestSilentProbesAreAwaitedOnlyInASharedFault(t *testing.T) {
	for name, c := range map[string]struct {
		sources int
		// onsets has, for each of three logs, its stuck sources by tenths of the silence period.
		onsets  [3]progress.Onsets
		awaited bool
	}{
		"one of five":                {5, [3]progress.Onsets{{10: 1}}, false},
		"two of five":                {5, [3]progress.Onsets{{10: 1}, {10: 1}}, false},
		"three of five":              {5, [3]progress.Onsets{{10: 1}, {10: 1}, {5: 1}}, true},
		"exactly 1%":                 {400, [3]progress.Onsets{{10: 4}}, false},
		"over 1%":                    {399, [3]progress.Onsets{{10: 2}, {9: 2}}, true},
		"over 1%, within 5 minutes":  {399, [3]progress.Onsets{{30: 2}, {20: 2}}, true},
		"over 1%, one after another": {399, [3]progress.Onsets{{10: 2, 40: 2}, {25: 2}, {55: 2}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.states("a", 900)
			s.probes(0, c.sources, 900)
			s.silence(0, 1, 505)
			for log, onsets := range c.onsets {
				s.logs[log].Onsets = onsets
			}
			if c.awaited {
				s.want(900, 500)
			} else {
				s.want(900, 900)
			}
		})
	}
}

func TestOutagePausesInferenceAndClosingForAsLongAsItLasted(t *testing.T) {
	for _, c := range []struct{ outage, pause int }{{10, 10}, {60, 60}, {600, 300}} {
		s := newScenario(t)
		s.probes(0, 1, 900)
		s.send(api.LeaseRequest{Source: "a", Now: at(500)})
		s.want(400, 400)
		s.now += c.outage - 1
		s.send(api.LeaseRequest{Source: "a", Now: at(s.now)})
		s.run(c.pause - 2)
		s.want(400, 400)
		s.want((1002+c.outage-100)/10*10, 900)
		if idle := s.view().LeaseSources[0].IdleSeconds; idle > float64(c.pause+2) { // It was silent through the pause.
			t.Errorf("the source has been idle for %v s", idle)
		}
	}
}

func TestLeaderChangeCostsClosingOnlyAsLongAsItTook(t *testing.T) {
	s := newScenario(t)
	s.probes(0, 1, 900)
	s.now += 2
	s.run(1)
	s.states("a", 900)
	s.want(900, unset)
	s.want(900, 900)
}

func TestRefusingOrPausedLogHoldsClosingButNotSettling(t *testing.T) {
	s := newScenario(t)
	s.probes(0, 1, 900)
	s.logs[2].Refusing = "disk full"
	s.run(1)
	s.send(api.LeaseRequest{Source: "a", Now: at(600)})
	s.want(500, unset)
	s.logs[2].Refusing, s.logs[2].Paused = "", true
	s.want(500, unset)
	s.logs[2].Paused = false
	s.want(500, 500)
}

func TestClockSetBackHoldsClosing(t *testing.T) {
	s := newScenario(t)
	s.now = 500
	s.run(1)
	s.probes(0, 1, 550)
	s.states("a", 550)
	s.want(500, 470)
}

func TestTooLateLeaseGetsOneVerdictAndANotice(t *testing.T) {
	s := newScenario(t)
	inTime := api.LeaseRequest{Source: "a", CompleteBefore: at(500), Events: acquired(10, "cart-1")}
	tooLate := api.LeaseRequest{Source: "a", CompleteBefore: at(700), Events: acquired(255, "cart-2")}
	for range 2 {
		if got := s.send(inTime); len(got) > 0 {
			t.Errorf("an event that came in time is %v", got)
		}
		if got := s.send(tooLate); !slices.Equal(got, []api.TooLate{{Index: 0, EffectiveFrom: at(500)}}) {
			t.Errorf("got %v", got)
		}
	}
	s.wantNotices(Notice{Code: LeaseTooLate, Source: "a", From: sec(250), To: sec(500)})
	if v := s.view(); v.Handovers != 1 {
		t.Errorf("%d handovers", v.Handovers)
	}
	if s.run(70); s.view().Handovers != 0 {
		t.Errorf("churn is still %d", s.view().Handovers)
	}
}

func TestFutureAndExpiredRequestsSaveNothing(t *testing.T) {
	s := newScenario(t)
	s.probes(0, 1, 900)
	s.states("a", 900)
	s.want(900, 900)
	s.run(1)
	for want, req := range map[string]api.LeaseRequest{
		"future_time: events[1]":       {Events: append(acquired(950, "cart-1"), acquired(1100, "cart-2")...)},
		"future_time: now":             {Now: at(1100)},
		"future_time: complete_before": {CompleteBefore: at(1100)},
		"expired: events[0]":           {Events: acquired(-31*86400, "cart-1")},
	} {
		req.Source = "b"
		if _, refusal := s.try(req); refusal == nil || !strings.HasPrefix(refusal.Error(), want) {
			t.Errorf("got %v, want %s", refusal, want)
		}
	}
	if _, events, _ := s.table.Size(); events > 0 || len(s.view().LeaseSources) != 1 {
		t.Errorf("%d events and the sources %v", events, s.view().LeaseSources)
	}
}

func TestSkewedClockMarksItsWindowsUntilTheyExpire(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "a", Clock: at(s.now + 1), Events: acquired(105, "cart-1")})
	s.send(api.LeaseRequest{Source: "a", Clock: at(s.now + 2), Events: acquired(205, "cart-2")})
	s.logs[1].Notices = []Notice{{Code: FlowsLost, Source: "probe", From: sec(795), To: sec(801)}}
	s.run(1)
	lost := Notice{Code: FlowsLost, Source: "probe", From: sec(790), To: sec(810)}
	s.wantNotices(Notice{Code: ClockSkew, Source: "a", From: sec(200), To: sec(210)}, lost)
	s.Settings.Retention = 200e9
	s.probes(0, 1, 900)
	s.states("a", 900)
	s.run(3)
	s.wantNotices(Notice{Code: ClockSkew, Source: "a", From: sec(200), To: sec(210)}, lost) // The counts of their hour are still kept.
	later := Notice{Code: FlowsLost, Source: "probe", From: sec(3610), To: sec(3620)}
	s.run(3000)
	s.logs[1].Notices = []Notice{later}
	s.probes(0, 1, 3900)
	s.states("a", 3900)
	s.run(3)
	s.wantNotices(later)
	s.logs[1].Notices = nil
	s.Settings.DeletedBefore = sec(7200)
	s.run(3)
	s.wantNotices()
}

func TestEndedSourceMakesRoomForANewOne(t *testing.T) {
	s := newScenario(t)
	for i := range maxLeaseSources {
		s.change(api.Declare, fmt.Sprint("host-", i))
	}
	if _, refusal := s.try(api.LeaseRequest{Source: "more"}); refusal == nil {
		t.Error("one source too many was taken")
	}
	s.send(api.LeaseRequest{Source: "host-7", Last: true})
	s.states("more", 100)
	if _, known := s.findSource("host-7"); known || len(s.Sources) != maxLeaseSources {
		t.Errorf("%d sources, host-7 among them: %v", len(s.Sources), known)
	}
}
