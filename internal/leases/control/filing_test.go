package control

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// live lets seconds pass in which every source is up to date, and some nodes are absent.
func (s *scenario) live(seconds int, absent ...AbsentNode) {
	for range seconds {
		s.probes(0, 1, s.now)
		s.states("leases", s.now)
		s.board.fileForNodes(absent, sec(s.now))
		s.run(1)
	}
}

func (s *scenario) partition() hop.Time { return s.Holds.Because(api.HoldPartition).From() }

func TestWindowsStayOpenForProbesThatStartBeyondAPartition(t *testing.T) {
	s := newScenario(t)
	stopped, off := AbsentNode{Name: "b"}, AbsentNode{Name: "b", CutOff: true}
	for _, step := range []struct {
		absent []AbsentNode
		lasts  int
		want   hop.Time
	}{
		{[]AbsentNode{stopped}, 60, hop.Forever},
		{[]AbsentNode{off}, 240, sec(1046)},
		{nil, 20, sec(1046)},
		{nil, 20, hop.Forever},
		{[]AbsentNode{off}, 360, hop.Forever},
	} {
		s.live(step.lasts, step.absent...)
		listed := slices.ContainsFunc(s.view().DescribeHolds(), func(h api.Hold) bool { return h.Cause == api.HoldPartition && h.Of == "b" })
		if want := min(step.want, sec(s.now-30)).Floor(); s.partition() != step.want || s.CloseBefore != want || listed != (step.want != hop.Forever) {
			t.Fatalf("after %+v, windows close before %v, and the holds are %+v", step, s.CloseBefore.UTC(), s.Holds)
		}
	}
}

func TestANewLeaderGoesByWhenANodeWent(t *testing.T) {
	for name, tc := range map[string]struct{ since, hold, cutAt hop.Time }{
		"cut off a moment ago": {sec(999), sec(984), sec(1001)},
		"cut off a minute ago": {sec(941), sec(926), sec(956)},
		"off for long":         {sec(601), hop.Forever, sec(616)},
		"at an unknown time":   {0, sec(986), sec(1001)},
	} {
		s := newScenario(t)
		s.board = newBoard(&s.state)
		if s.live(5, AbsentNode{Name: "c", Since: tc.since, CutOff: true}); s.partition() != tc.hold || s.Holds.CutAt() != tc.cutAt {
			t.Errorf("%s: the holds are %+v", name, s.Holds)
		}
	}
}

func TestAMachineThatStaysOffNeitherSpendsNorRenewsTheHold(t *testing.T) {
	s := newScenario(t)
	off := AbsentNode{Name: "c", Since: sec(400), CutOff: true}
	for _, step := range []struct {
		what   string
		absent []AbsentNode
		lasts  int
		held   bool
	}{
		{"a machine is off", []AbsentNode{off}, 360, false},
		{"another is cut off", []AbsentNode{off, {Name: "b", CutOff: true}}, 240, true},
		{"a third is given up", []AbsentNode{off, {Name: "d", Since: sec(400), CutOff: true, GivenUp: true}}, 60, false},
		{"that is drained", []AbsentNode{off, {Name: "d", Since: sec(400), CutOff: true}}, 60, false},
	} {
		if s.live(step.lasts, step.absent...); (s.partition() != hop.Forever) != step.held {
			t.Errorf("after %s, the holds are %+v", step.what, s.Holds)
		}
	}
}

func TestTheHoldForAPartitionOutlastsItsLeaderAndTheRebuildingOfItsNode(t *testing.T) {
	s := newScenario(t)
	s.live(20, AbsentNode{Name: "b", CutOff: true})
	held, givenUp := s.partition(), AbsentNode{Name: "b", CutOff: true, GivenUp: true}
	s.board = newBoard(&s.state)
	if s.live(240, givenUp); held == hop.Forever || s.partition() != held {
		t.Errorf("the hold was from %d, and then from %d", held, s.partition())
	}
	if s.live(60, givenUp); s.partition() != hop.Forever {
		t.Errorf("after outage-pause the holds are %+v", s.Holds)
	}
}

func TestANewClusterWaitsOnceForTheFleetOfOneThatItReplaces(t *testing.T) {
	s := newScenario(t)
	s.logs[1].Replaces = true
	if s.live(290); s.CloseBefore != 0 || !s.view().Recovering() {
		t.Errorf("windows close before %v", s.CloseBefore.UTC())
	}
	if s.live(20); s.CloseBefore < sec(s.now-40) || s.view().Recovering() {
		t.Errorf("the wait does not end: %+v", s.Holds)
	}
}

func TestWindowsCloseWhileSlotsMoveOnceTheirGiverHasFenced(t *testing.T) {
	s := newScenario(t)
	s.live(60)
	s.beginMoves(&plan{Moves: []SlotMove{{ID: 1, From: 1, To: 2, Slots: []uint16{1}}}, CloseBefore: s.CloseBefore})
	closed := s.CloseBefore
	if s.live(20); s.CloseBefore != closed {
		t.Fatal("windows closed before the fence")
	}
	s.logs[1].Fenced = 1
	if s.live(20); s.CloseBefore < sec(s.now-40) || len(s.Moving) != 1 {
		t.Errorf("windows close before %v, and the moves are %v", s.CloseBefore.UTC(), s.Moving)
	}
}

// A turnedAway is a sender that no log knows. Its log refuses it, or is down, until it gets in.
type turnedAway struct {
	log, from, triesAt, refusedUntil, wait int
}

// getsIn plays a second.
func (p *turnedAway) getsIn(s *scenario) bool {
	l, out := &s.logs[p.log], s.now < p.refusedUntil
	if out && !l.Paused {
		l.Refusing = "overloaded"
	}
	if s.now < p.triesAt {
		return false
	}
	if p.triesAt, p.wait = s.now+p.wait, 2*p.wait; out && !l.Paused {
		l.RefusedFrom = sec(p.from)
	}
	return !out
}

// Spells of refusals, outages of logs, waits for credit and new leaders overlap, so that there is
// nearly always one. Each spell keeps a sender out, which backs off and has no flow that was due as it first tried.
func TestNoWindowClosesPastASenderThatIsKeptOutAndClosingKeepsUp(t *testing.T) {
	slowtest.SkipIfShort(t)
	const longest = 20
	for seed := range uint64(15) {
		s, r := newScenario(t), rand.New(rand.NewPCG(seed, 0))
		s.live(60)
		var senders []*turnedAway
		var busyUntil, pausedUntil [3]int
		troubled := 0
		for range 600 {
			log, lasts := r.IntN(3), 1+r.IntN(longest)
			if s.now > busyUntil[log] {
				senders = append(senders, &turnedAway{log: log, from: s.now - r.IntN(29), triesAt: s.now, refusedUntil: s.now + lasts, wait: 1})
				if busyUntil[log] = s.now + 2*lasts + 8; r.IntN(3) == 0 {
					pausedUntil[log] = s.now + 2*lasts + 2
				}
			}
			for i := range s.logs {
				l := &s.logs[i]
				l.Paused, l.Refusing, l.RefusedFrom = s.now <= pausedUntil[i], "", 0
			}
			senders = slices.DeleteFunc(senders, func(p *turnedAway) bool {
				if s.CloseBefore > sec(p.from) {
					t.Fatalf("seed %d: at %d s windows close before %v, past %+v; the holds are %+v", seed, s.now, s.CloseBefore.UTC(), p, s.Holds)
				}
				return p.getsIn(s)
			})
			if s.live(1); r.IntN(50) == 0 {
				s.board = newBoard(&s.state)
			}
			if len(s.Holds) > 0 {
				troubled++
			}
			if s.CloseBefore < sec(s.now-30-2*longest-20) {
				t.Fatalf("seed %d: at %d s windows close only before %v; the holds are %+v", seed, s.now, s.CloseBefore.UTC(), s.Holds)
			}
		}
		if troubled < 570 {
			t.Fatalf("seed %d: there were holds for only %d s", seed, troubled)
		}
	}
}

func TestRefusalsThatNeverEndCostABoundedLag(t *testing.T) {
	s := newScenario(t)
	for range 1800 {
		s.logs[1].Refusing, s.logs[1].RefusedFrom = "overloaded", sec(s.now)
		s.live(1)
	}
	if s.CloseBefore < sec(s.now-610) || s.CloseBefore > sec(s.now-300) {
		t.Errorf("at %d s windows close before %v", s.now, s.CloseBefore.UTC())
	}
}

func TestAnOutageKeepsOutTheSendersOfTheHoldsThatItInterrupts(t *testing.T) {
	for cause, keepOut := range map[string]func(*scenario){
		"credit":    func(s *scenario) { s.logs[1].WaitingFrom = sec(s.now); s.live(120); s.logs[1].WaitingFrom = 0 },
		"partition": func(s *scenario) { s.live(120, AbsentNode{Name: "b", CutOff: true}) },
		"control":   func(s *scenario) { s.now += 40; s.live(30) },
		"partition, and the log is mute": func(s *scenario) {
			s.live(120, AbsentNode{Name: "b", CutOff: true})
			for range 60 {
				s.now++
				s.board.fileForNodes(nil, sec(s.now))
				s.hear(s.nextReport(0))
			}
		},
	} {
		s := newScenario(t)
		s.live(60)
		from := sec(s.now)
		keepOut(s)
		s.logs[1].Paused = true
		if s.live(60); s.CloseBefore > from {
			t.Errorf("%s: windows close before %v; the holds are %+v", cause, s.CloseBefore.UTC(), s.Holds)
		}
		s.logs[1].Paused = false
		if s.live(5); s.CloseBefore < sec(s.now-40) {
			t.Errorf("%s: the holds %+v stay", cause, s.Holds)
		}
	}
}

func TestLoweringThePauseEndsTheHoldForRefusals(t *testing.T) {
	s := newScenario(t)
	s.logs[1].Refusing, s.logs[1].RefusedFrom = "overloaded", sec(s.now)
	s.live(200)
	s.logs[1].Refusing, s.logs[1].RefusedFrom = "", 0
	s.live(10)
	s.Settings.OutagePause = time.Second
	if s.live(10); s.CloseBefore < sec(s.now-40) {
		t.Errorf("the holds %+v stay", s.Holds)
	}
}
