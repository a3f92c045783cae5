package control

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestNewLeaderKeepsTheLastSumUntilEveryLogHasReported(t *testing.T) {
	s := newScenario(t)
	s.states("a", 900)
	s.probes(0, 50, 900)
	s.probes(2, 50, 900)
	s.silence(2, 3, 505)
	s.want(900, 500)

	s.board = newBoard(&s.state)
	for second := range 8 {
		s.now++
		s.hear(s.nextReport(0))
		s.hear(s.nextReport(1))
		if v := s.view(); v.Fleet.Silent != 3 || v.CloseBefore != sec(500) || slices.Equal(v.Mute, []uint16{2}) != (second >= 5) {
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

func TestANewClustersLogsAreNotMuteBeforeTheirFirstReports(t *testing.T) {
	s := newScenario(t)
	s.Clock = 0
	b := newBoard(&s.state)
	if mute := b.digest(sec(1000)).Mute; len(mute) > 0 {
		t.Errorf("at the first tick, logs %v are mute", mute)
	}
	if mute := b.digest(sec(1006)).Mute; len(mute) != 3 {
		t.Errorf("after 6 s without a report, logs %v are mute", mute)
	}
}

func TestNewLeaderEndsAMoveWithoutOvertakingItsProbe(t *testing.T) {
	s := newScenario(t)
	s.states("a", 900)
	s.probes(0, 1, 100)
	s.probes(1, 1, 900)
	s.want(900, 100)
	s.beginMoves(&plan{Moves: []SlotMove{{ID: 1, From: 0, To: 2, Slots: []uint16{0}}}, CloseBefore: s.CloseBefore})
	s.probes(0, 1, 900) // The slow probe is now in neither log's report.
	s.run(3)

	s.board = newBoard(&s.state)
	s.probes(2, 1, 100)
	s.adopt()
	for range 4 { // The logged sum stays as it was, since two logs have yet to report.
		s.hear(s.nextReport(2))
	}
	if len(s.Moving) > 0 || s.CloseBefore != sec(100) {
		t.Errorf("the moves are %v, and logs may close before %v", s.Moving, s.CloseBefore.UTC())
	}
}

func TestLogsWatermarksNeitherRetreatNorPassWhatControlAllows(t *testing.T) {
	s := newScenario(t)
	s.states("a", 900)
	s.probes(0, 1, 500)
	s.want(900, 500)
	for _, claimed := range []int{100, 990} {
		for log := range s.logs {
			r := s.nextReport(log)
			r.Settled, r.Closed = sec(claimed), sec(claimed)
			s.hear(r)
		}
		if f := s.Fleet; f.Settled != sec(900) || f.Closed != sec(500) {
			t.Errorf("after claims of %d, the sum has settled %v and closed %v", claimed, f.Settled.UTC(), f.Closed.UTC())
		}
	}
}

func TestSumIsAsFarAsTheSlowestLog(t *testing.T) {
	ahead := &Report{Seen: 9, OldestPosition: 9, Settled: 9, Closed: 9, HoldAll: 9, HoldLive: 9, WatchingFrom: 9}
	behind := &Report{Seen: 1, OldestPosition: 2, Settled: 3, Closed: 4, HoldAll: 5, HoldLive: 6, WatchingFrom: 7}
	if sum := sumOf([]*Report{ahead, behind, ahead}); !reflect.DeepEqual(&sum, behind) {
		t.Errorf("the sum is %+v", sum)
	}
}

func TestNoticeOutlivesATickThatWasNotStored(t *testing.T) {
	s := newScenario(t)
	r := s.nextReport(0)
	r.Notices = []Notice{{Code: FlowsLost, Source: "p", From: sec(990), To: sec(1000)}}
	s.tell(r)
	s.board.digest(sec(s.now))
	if s.sendTick(); len(s.Notices) != 1 || len(s.board.digest(sec(s.now)).Notices) > 0 {
		t.Errorf("the log has %v, and the leader still holds %v", s.Notices, s.board.digest(sec(s.now)).Notices)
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
