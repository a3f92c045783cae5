package control

import (
	"fmt"
	"testing"

	"github.com/leasemap/leasemap/api"
)

// offer sends a request through a node whose backlog is full at 5 passing events, or 20 held.
func (s *scenario) offer(req api.LeaseRequest) *api.Error {
	s.Helper()
	m := &Machine{core: s.core, config: Config{Backlog: Backlog{Passing: 5, Held: 20}}}
	m.view.Store(s.view())
	data, refusal := m.EncodeLeases(&req, sec(s.now))
	if refusal != nil {
		s.Fatal(refusal)
	}
	_, refusal = DecodeLeaseResult(s.commit(data))
	return refusal
}

// replayed returns a source's request for the nth hour of ten days ago.
func replayed(source string, n int) api.LeaseRequest {
	second := 3600*n - 86400*10
	return api.LeaseRequest{Source: source, CompleteBefore: at(second + 10), Events: acquired(second, fmt.Sprint(source, n))}
}

func TestLeasesWaitForTheFlowLogsToTakeThemIn(t *testing.T) {
	s := newScenario(t)
	n := 0
	for ; s.offer(replayed("a", n)) == nil; n++ {
		if n > 6 {
			t.Fatal("nothing is refused")
		}
	}
	_, before, _ := s.table.Size()
	refusal := s.offer(replayed("a", n))
	if _, after, _ := s.table.Size(); refusal.Code != api.CodeOverloaded || after != before || s.source("a").Progress != sec(3600*(n-1)-864000+10) {
		t.Errorf("%v left %d events of %d, and progress at %v", refusal, after, before, s.source("a").Progress.UTC())
	}
	if refusal := s.offer(api.LeaseRequest{Source: "a"}); refusal != nil {
		t.Errorf("a heartbeat got %v", refusal)
	}
	s.run(1)
	if refusal := s.offer(replayed("a", n)); refusal != nil {
		t.Errorf("after the logs have caught up: %v", refusal)
	}
}

func TestASourceThatIsBackFromAnOutageIsNotRefusedWhileTheLogsCatchUp(t *testing.T) {
	s := newScenario(t)
	s.probes(0, 1, s.now)
	s.run(1)
	for n := range 10 {
		if refusal := s.offer(replayed("a", n)); refusal != nil {
			t.Fatal(refusal)
		}
	}
}

func TestAnImportOfAnySizeGetsInBehindItsOwnHold(t *testing.T) {
	s := newScenario(t)
	s.states("import", -864000)
	for n := range 40 {
		r := replayed("named", n)
		if refusal := s.offer(api.LeaseRequest{Source: r.Source, Events: r.Events, Last: true}); refusal != nil {
			t.Fatal(refusal)
		}
		s.run(1)
	}
}

func TestTheSourceThatSettlingWaitsForIsNeverRefused(t *testing.T) {
	s := newScenario(t)
	if refusal := s.offer(replayed("down", 0)); refusal != nil {
		t.Fatal(refusal)
	}
	ahead := 0
	for ; s.offer(replayed("ahead", ahead)) == nil; ahead++ {
		if s.run(1); ahead > 21 {
			t.Fatal("nothing is refused")
		}
	}
	// No flow comes, so nothing is ever archived. Each source still gets in as its turn comes.
	for n := 1; n < 60; n++ {
		if refusal := s.offer(replayed("down", n)); refusal != nil {
			t.Fatalf("hour %d: %v", n, refusal)
		}
		s.run(1)
		if n < ahead {
			continue
		}
		if refusal := s.offer(replayed("ahead", n)); refusal != nil {
			t.Fatalf("hour %d of the other source: %v", n, refusal)
		}
		s.run(1)
	}
}

func TestARefusedRequestIsNotOvertakenByInferredProgress(t *testing.T) {
	s := newScenario(t)
	inferred := func(n int) api.LeaseRequest {
		r := replayed("a", n)
		return api.LeaseRequest{Source: "a", Events: r.Events}
	}
	n := 0
	for s.offer(inferred(n)) == nil {
		n++
	}
	s.run(1)
	s.send(inferred(n + 1))
	if tooLate := s.send(inferred(n)); len(tooLate) > 0 {
		t.Errorf("the retry is too late: %v", tooLate)
	}
	if s.run(3); s.source("a").Progress != sec(3600*(n+1)-864000-100) {
		t.Errorf("progress is still at %v", s.source("a").Progress.UTC())
	}
}

func TestAReplayIsArchivedWhileAProbeHoldsClosingBack(t *testing.T) {
	s := newScenario(t)
	s.crowded = 10
	s.probes(1, 1, -864000)
	for n := range 50 {
		s.send(replayed("a", n))
		s.probes(0, 1, 3600*n-864000)
		s.run(1)
	}
	if _, events, _ := s.table.Size(); events > 15 || s.FinalBefore > sec(-864000) || s.table.Horizon() > s.SettledBefore {
		t.Errorf("%d events are in memory, from %v, and windows are final before %v", events, s.table.Horizon().UTC(), s.FinalBefore.UTC())
	}
}
