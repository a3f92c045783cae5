package flowlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/control"
)

func (c *incident) announce(since int) {
	c.view.Expected = []control.ExpectedProbe{{Source: "a", Since: at(since)}}
	c.pass(1, false)
	c.view.Expected = nil
}

// closeAll passes some seconds in which control lets every window close.
func (c *incident) closeAll(seconds int) {
	c.view.SkipSilent, c.view.CloseBefore = true, at(c.clock).Floor()
	c.pass(seconds, false)
}

// The predecessor ends before its successor is due or a little after, or dies. Its requests and their copies come in any order.
func TestAnAnnouncedRunIsAwaitedWhateverItsPredecessorSends(t *testing.T) {
	for seed := range uint64(500) {
		c, r := newIncident(t, 0), rand.New(rand.NewPCG(seed, 0))
		old := request{run: "old", seq: 1, since: 900, flows: []int{990}, states: 990 * r.IntN(2)}
		c.play(old)
		away := 400 * r.IntN(2)
		c.closeAll(away)
		since := c.clock + 20
		c.pass(40, false)
		end := request{run: "old", seq: 2, since: 900, flows: []int{since - 5 + 10*r.IntN(2)}, last: r.IntN(4) > 0}
		if old.states != 0 {
			end.states = end.flows[0]
		}
		beat := request{run: "old", since: 900, states: end.states, last: end.last}
		steps := []*request{nil, nil, &old, &end, &end, &beat, &beat}
		if away > 0 && !end.last {
			steps = steps[:3]
		}
		var story []string
		for _, i := range r.Perm(len(steps)) {
			if story = append(story, fmt.Sprintf("%+v", steps[i])); steps[i] == nil {
				c.announce(since)
			} else {
				c.apply(steps[i].header(), steps[i].flows...)
			}
		}
		c.pass(200, false)
		c.closeAll(50)
		next := request{run: "new", seq: 1, since: since, flows: []int{since + 11}, states: since + 12, last: true}
		if c.apply(next.header(), next.flows...).verdict != saved {
			t.Fatalf("seed %d: the announced run is late after %q", seed, story)
		}
		c.wantState(api.SourceEnded)
	}
}

func TestAnAnnouncedRunThatNeverReportsIsPassedOverWithANotice(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "old", since: 900, states: 1000})
	c.announce(1010)
	c.play(request{run: "old", states: 1001, last: true})
	c.closeAll(200)
	c.closeAll(101)
	c.wantNotices("sources_silent 1000-1200")
}

func TestAProbeThatKeepsBeingAnnouncedHoldsWindowsForOneSilence(t *testing.T) {
	c := newIncident(t, 0)
	for range 20 {
		c.announce(c.clock)
		c.closeAll(60)
	}
	if c.Closed < at(c.clock-370) {
		t.Errorf("at %d it is closed before %d", c.clock, (c.Closed-at(0))/1e9)
	}
	c.wantNotices(fmt.Sprintf("sources_silent 1000-%d", (c.Closed-at(0))/1e9+10))
}

func TestTheAnnouncedRunEndsItsSource(t *testing.T) {
	for name, sent := range map[string]request{
		"it began a moment early":    {run: "x", since: 998, states: 1005, last: true},
		"it was at work all along":   {run: "x", since: 10, states: 1400, last: true},
		"its first flows are old":    {run: "x", seq: 1, flows: []int{500, 1005}, last: true},
		"it has no name":             {states: 1005, last: true},
		"it has nothing to say":      {run: "x", last: true},
		"it has no name and no time": {last: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newIncident(t, 0)
			c.announce(1000)
			c.play(sent)
			c.wantState(api.SourceEnded)
		})
	}
}

func TestRetiringASourceEndsTheWaitForItsAnnouncedRun(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "old", since: 900, states: 1000})
	c.announce(1010)
	_ = c.changeSource(&api.SourceChange{Name: "a", Action: api.Retire})
	c.play(request{run: "old", states: 1001, last: true})
	c.wantState(api.SourceEnded)
}

func TestAnAnnouncementThatVersion5LetGoIsTakenUpAtTheUpgrade(t *testing.T) {
	c := &incident{T: t, state: newState(0, 1), clock: 1000, version5: true}
	c.view.Settings = c.Settings
	c.play(request{run: "old", states: 990})
	c.announce(1000)
	c.play(request{run: "old", states: 995, last: true})
	c.wantState(api.SourceEnded)
	c.version5 = false
	c.pass(1, false)
	c.wantState(api.SourceDeclared)
}

func TestAnnouncementsThatFitNoOneCountAreAllDeclaredBeforeAnythingCloses(t *testing.T) {
	c := newIncident(t, 0)
	a := control.Announcement{At: 7}
	for i := range 20_000 {
		a.Probes = append(a.Probes, control.ExpectedProbe{Source: fmt.Sprint(strings.Repeat("p", 480), i), Since: at(1000 - i/19_999*500)})
	}
	c.view.At.Position, c.view.CloseBefore = 9, at(900)
	for counts := 1; len(c.Sources) < len(a.Probes); counts++ {
		c.view.Expected, c.view.Undeclared = c.undeclared([]control.Announcement{a}, maxSources)
		if size := len(command{Count: &c.view}.encode()); size > maxExpectedBytes+1000 || counts > 3 {
			t.Fatalf("count %d has %d bytes", counts, size)
		}
		if c.pass(2, false); len(c.Sources) < len(a.Probes) && c.oldestPosition() >= a.At {
			t.Fatal("control may drop the announcement before it is all in")
		}
	}
	if c.Closed != at(490) || c.oldestPosition() != 9 {
		t.Errorf("closed before %v, with position %d", c.Closed.UTC(), c.oldestPosition())
	}
}

func TestTheTimeUntilARunningProbeMovesHereByARestartIsMarked(t *testing.T) {
	for name, tc := range map[string]struct {
		announced, since int
		want             string
	}{
		"it was sending elsewhere": {500, 1040, "flows_lost a 1000-1040"},
		"it has spooled":           {500, 990, ""},
		"it is new":                {1030, 1040, ""},
	} {
		t.Run(name, func(t *testing.T) {
			c := newIncident(t, 0)
			c.view.StartedAt = at(1000)
			c.announce(tc.announced)
			c.pass(50, false)
			c.play(request{run: "x", seq: 1, since: tc.since, flows: []int{1045}, states: 1050})
			c.closeTo(1020, 1020)
			c.closeTo(1050, 1050)
			c.wantNotices(tc.want)
		})
	}
}

func TestTheEarlierOfTwoAnnouncedRunsIsAwaitedInEveryOrder(t *testing.T) {
	for _, order := range []string{"12e", "21e", "1e2", "2e1", "e12", "e21"} {
		c := newIncident(t, 0)
		c.play(request{run: "old", since: 900, states: 990})
		c.closeAll(60)
		for _, step := range order {
			if step == 'e' {
				c.play(request{run: "old", states: 995, last: true})
			} else {
				c.announce(1002 + 20*int(step-'1'))
			}
		}
		if c.closeAll(100); c.Closed != at(1000) {
			t.Errorf("in the order %s, windows close before %d", order, (c.Closed-at(0))/1e9)
		}
	}
}

func TestRepeatingEveryAnnouncementHoldsNoWindowForGood(t *testing.T) {
	c := newIncident(t, 0)
	for began := c.clock; c.clock < 2500; c.closeAll(100) {
		for since := c.clock; since >= began; since -= 50 {
			c.announce(since)
		}
	}
	if c.Closed < at(c.clock-900) {
		t.Errorf("at %d it is closed before %d", c.clock, (c.Closed-at(0))/1e9)
	}
}

func TestARunThatWasHeardBeforeAnAnnouncedTimeIsThePredecessor(t *testing.T) {
	for age := 4; age < 15; age++ {
		c := newIncident(t, 0)
		began := c.clock
		c.play(request{run: "old", since: began, states: began})
		c.pass(age, false)
		c.announce(began + age)
		c.play(request{run: "old", since: began, states: c.clock, last: true})
		c.pass(60, false)
		c.closeAll(10)
		c.send(request{run: "new", seq: 1, since: began + age}.header(), saved, began+age+10)
	}
}

func TestARunThatBeganBeforeAnAnnouncedTimeIsThePredecessorHoweverLateItIsHeard(t *testing.T) {
	for age := 3; age < 15; age++ {
		for _, delay := range []int{-1, 0, 3} {
			c := newIncident(t, 0)
			began := c.clock
			c.pass(age, false)
			c.announce(began + age)
			c.sendBy(request{run: "old", since: began, states: c.clock, last: true}, delay)
			c.pass(60, false)
			c.closeAll(10)
			c.send(request{run: "new", seq: 1, since: began + age}.header(), saved, began+age+10)
		}
	}
}

func TestAnAnnouncedRunWhoseClockIsSlowEndsItsSource(t *testing.T) {
	c := newIncident(t, 0)
	c.announce(1000)
	c.pass(20, false)
	h := request{run: "x", seq: 1, since: 995, states: c.clock - 5, last: true}.header()
	h.Clock, h.ClockSlow = ClockOffset(int64(at(995)), at(1000)), true
	c.send(h, saved)
	c.wantState(api.SourceEnded)
}

// Each listing repeats every announcement so far, in any order.
func TestAnAnnouncementThatIsDatedAheadHidesNoOther(t *testing.T) {
	for seed := range uint64(100) {
		c, r := newIncident(t, 0), rand.New(rand.NewPCG(seed, 0))
		var announced []int
		for n := range 6 {
			since := c.clock + []int{0, 0, 40, 3600, 86400}[r.IntN(5)]
			timely := since == c.clock
			announced = append(announced, since)
			if c.announce(since); timely {
				c.pass(60, false)
				c.closeAll(10)
				if c.apply(request{run: fmt.Sprint(n), seq: 1, since: since}.header(), since+10).verdict != saved {
					t.Fatalf("seed %d: the last of %v is late", seed, announced)
				}
			}
			_ = c.changeSource(&api.SourceChange{Name: "a", Action: api.Retire})
			for _, i := range r.Perm(len(announced)) {
				c.announce(announced[i])
			}
			c.wantState(api.SourceRetired)
		}
	}
}

func TestARunThatIsAnnouncedAheadIsAwaitedAfterAnEarlierOne(t *testing.T) {
	c := newIncident(t, 0)
	c.announce(1200)
	c.announce(1000)
	c.play(request{run: "x", since: 1000, states: 1003, last: true})
	c.wantState(api.SourceDeclared)
}

// The source may have had a run. Announcements and withdrawals come in one count or in several, and views repeat them.
func TestWithdrawalEndsOnlyTheWaitForTheRunsThatItNames(t *testing.T) {
	for seed := range uint64(300) {
		c, r := newIncident(t, 0), rand.New(rand.NewPCG(seed, 0))
		ran, ended, later := r.IntN(2) == 0, r.IntN(3) > 0, r.IntN(3) == 0
		if ran {
			c.play(request{run: "old", since: 900, states: 1000, last: ended})
		}
		c.pass(40, false)
		probes := []control.ExpectedProbe{{Source: "a", Since: at(1010)}, {Source: "a", Since: at(1020)}}[r.IntN(3):]
		if probes = append(probes, control.ExpectedProbe{Source: "a", Since: at(1020), Withdrawn: true}); later {
			probes = slices.Insert(probes, r.IntN(len(probes)+1), control.ExpectedProbe{Source: "a", Since: at(1030)})
		}
		var view []control.Announcement
		for i := range len(probes) + 2 {
			if i < len(probes) {
				view = append(view, control.Announcement{Probes: probes[i : i+1]})
			}
			if r.IntN(2) == 0 || i == len(probes)-1 {
				c.view.Expected, _ = c.undeclared(view, maxSources)
				c.pass(1, false)
			}
		}
		c.view.Expected = nil
		c.closeAll(60)
		if held := c.Closed < at(1040); held != (later || ran && !ended) {
			t.Fatalf("seed %d: ran %v, ended %v, and after %+v it holds windows: %v", seed, ran, ended, probes, held)
		}
		c.wantNotices("")
	}
}
