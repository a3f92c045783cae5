package control

import (
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestVacancyIsUnsureUntilItsSchedulerHasVouchedForIt(t *testing.T) {
	for _, c := range []struct{ agent, promised, unsure bool }{{unsure: true}, {agent: true}, {promised: true}} {
		s, events := newScenario(t), acquired(20, "job-1")
		events[0].UntilReleased = c.promised
		events = append(events, api.Event{Kind: api.Release, Time: at(35), Address: events[0].Address, Workload: "job-1"})
		s.states("slow", 10)
		s.send(api.LeaseRequest{Source: "scheduler", ReleaseOnRetire: c.agent, Events: events})
		for progress := 34; progress <= 35; progress++ {
			s.states("scheduler", progress)
			v := &View{LeaseSources: s.describeSources(), marks: s.describeMarks()}
			got := s.table.Vacancies(&api.LeaseRequest{AskVacant: []netip.Addr{events[0].Address}}, v.lags)
			if len(got) != 1 || got[0].Unsure != (c.unsure && progress < 35) {
				t.Errorf("%+v, progress %d: got %+v", c, progress, got)
			}
		}
	}
}
