package control

import (
	"fmt"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestNewLeaderKeepsTheLastSumUntilEveryLogHasReported(t *testing.T) {
	s := newScenario(t)
	s.states("a", 900)
	s.probes(0, 50, 900)
	s.probes(2, 50, 900)
	s.silence(2, 2, 505)
	s.want(900, 500)

	s.board = newBoard(&s.state)
	for second := range 8 {
		s.now++
		s.hear(s.nextReport(0))
		s.hear(s.nextReport(1))
		if v := s.view(); v.Fleet.Silent != 2 || v.CloseBefore != sec(500) || slices.Equal(v.Mute, []uint16{2}) != (second >= 5) {
			t.Fatalf("after %d s without log 2, logs %v are mute, and the fleet is %+v", second+1, v.Mute, v.Fleet)
		}
	}
	s.board = newBoard(&s.state)
	if s.sendTick(); !slices.Equal(s.view().Mute, []uint16{2}) {
		t.Errorf("under the next leader, logs %v are mute", s.view().Mute)
	}
	s.probes(2, 50, 900)
	if s.want(900, 900); len(s.view().Mute) > 0 {
		t.Errorf("logs %v are still mute", s.view().Mute)
	}
}

func TestNoticeOutlivesATickThatWasNotStored(t *testing.T) {
	s := newScenario(t)
	r := s.nextReport(0)
	r.Notices = []Notice{{Code: FlowsLost, Source: "p", From: sec(990), To: sec(1000)}}
	s.tell(r)
	s.board.digest(sec(s.now))
	if s.sendTick(); len(s.Notices) != 1 || len(s.board.digest(sec(s.now)).Notices) > 0 {
		t.Errorf("the log has %v, and the leader still holds %v", s.Notices, s.board.notices)
	}
}

func TestStuckProbeThatStatesItsProgressIsNamedAmongInferredOnes(t *testing.T) {
	s := newScenario(t)
	for i := range 3 * namedBehind {
		s.logs[i%3].Behind = append(s.logs[i%3].Behind, api.Source{Name: fmt.Sprint("healthy-", i), Progress: at(900)})
	}
	s.logs[1].Behind = append(s.logs[1].Behind, api.Source{Name: "stuck", Stated: true, Progress: at(940)})
	s.run(1)
	if behind := s.view().Fleet.Behind; len(behind) != namedBehind+1 || behind[namedBehind].Name != "stuck" {
		t.Errorf("the sum names %v", behind)
	}
}

func TestTickDoesNotGrowWithTheCluster(t *testing.T) {
	sizeAt := func(logs int) int {
		s := newScenario(t)
		s.grow(logs)
		s.balance(60)
		s.sendTick()
		return len(s.log[len(s.log)-1])
	}
	if small, large := sizeAt(4), sizeAt(64); large > small+8 {
		t.Errorf("a tick has %d bytes with 4 logs, and %d with 64", small, large)
	}
}
