package flowlog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// live lets time pass with a healthy probe, and closes what it can up to the clock.
func (c *incident) live(seconds int) {
	c.view.SkipSilent = true
	for range seconds / 100 {
		c.send(stating(wire.Header{Source: "healthy"}, c.clock), saved)
		c.view.CloseBefore = at(c.clock).Floor()
		c.pass(100, false)
	}
}

func (c *incident) wantState(want api.SourceState) {
	c.Helper()
	if got := c.describe(c.byName["a"].source).State; got != want {
		c.Fatalf("a is %s, want %s", got, want)
	}
}

func TestAVanishedProbeMarksItsWindowsUntilItsMachineIsReleased(t *testing.T) {
	c := newIncident(t, 0)
	c.send(stating(batch("a", 1), 1000), saved)
	c.live(400)
	c.wantState(api.SourceSilent)
	if r := c.summarize(); r.Abandoned != 1 || r.Sources != 1 || len(r.Onsets) > 0 {
		t.Fatalf("once it is passed over, the report is %+v", r)
	}
	c.retireReleased([]string{"a"})
	c.live(4000)
	c.wantState(api.SourceSilent)
	c.retireReleased([]string{"a"})
	c.live(1000)
	c.wantState(api.SourceRetired)
	c.wantNotices("sources_silent 1000-5300")
	if r := c.summarize(); r.Abandoned+r.Silent > 0 {
		t.Fatalf("once it is retired, the report is %+v", r)
	}

	c.send(stating(batch("a", 2), 6400), late, 1005) // It was only cut off.
	c.wantState(api.SourceActive)
	c.wantNotices("sources_silent 1000-6300")
}

func TestAPassedOverProbeIsNotAwaitedInALaterSharedFault(t *testing.T) {
	c := newIncident(t, 0)
	c.send(stating(batch("a", 1), 1000), saved)
	c.live(400)
	c.view.SkipSilent = false
	c.send(stating(wire.Header{Source: "healthy"}, 1400), saved)
	c.closeTo(1400, 1400)
}

func TestAProbeThatReturnsJustAfterClosingStillLeavesItsNotice(t *testing.T) {
	c := newIncident(t, 0)
	c.send(stating(batch("a", 1), 1000), saved)
	c.live(400)
	c.send(stating(batch("a", 2), 1400), saved)
	c.wantNotices("sources_silent 1000-1300")
}

func TestMissingSeqsAreAwaitedWhileTheyKeepComing(t *testing.T) {
	c := newIncident(t, 0)
	c.send(batch("a", 1), saved, 200)
	c.send(wire.Header{Source: "a", Run: "r", Seq: 5, Last: true}, saved, 900)
	for seq := range 2 { // A backlog drains behind the live batch.
		c.pass(250, false)
		c.send(batch("a", uint64(seq+2)), saved, 300+100*seq)
	}
	c.pass(600, true)
	c.pass(299, false)
	c.wantState(api.SourceActive)
	c.wantNotices("")
	c.pass(1, false)
	c.wantState(api.SourceEnded)
	c.wantNotices("flows_lost a 100-910")
	c.send(batch("a", 4), saved, 500) // It is no repeat, so it still counts.
}

func TestSeqsThatGoMissingOneAfterAnotherCostOneSilencePeriod(t *testing.T) {
	c := newIncident(t, 0)
	for seq := range uint64(100) {
		c.send(batch("a", 2*seq+1), saved, c.clock)
		c.pass(10, false)
	}
	if behind := (at(c.clock) - c.Sources[0].Progress) / 1e9; behind > 410 {
		t.Errorf("the source is %d s behind", behind)
	}
}

func TestANoticeIsKeptUntilControlHasIt(t *testing.T) {
	c := closedAt(t, 900)
	for i := range 2 * maxNotices {
		c.send(wire.Header{Source: fmt.Sprint("p", i), Run: "r", Seq: 1, Lost: 1, Last: true}, late, -20*i)
	}
	c.view.Final = at(900)
	c.pass(600, false)
	for i := range 2 * maxNotices {
		marks := func(n control.Notice) bool { return n.From <= at(-20*i) && at(-20*i) < n.To }
		if !slices.ContainsFunc(c.summarize().Notices, marks) || len(c.Notices) > maxNotices {
			t.Fatalf("the loss of probe %d is not among the %d notices", i, len(c.Notices))
		}
	}
	c.view.Noted = c.Notices
	c.send(wire.Header{Source: "q", Run: "r", Seq: 1, Lost: 1}, saved, 905)
	c.pass(1, false)
	c.wantNotices("flows_lost q 900-910")
}

func TestLostFlowsOfAnOvertakenBatchReachBackToTheBatchBeforeIt(t *testing.T) {
	c := newIncident(t, 0)
	c.send(batch("a", 1), saved, 5)
	c.send(batch("a", 3), saved, 65)
	c.send(wire.Header{Source: "a", Run: "r", Seq: 2, Lost: 7}, saved, 45)
	c.wantNotices("flows_lost a 0-50")
}

func TestFlowsLostByAProbeThatIsBehindReachOnToItsClock(t *testing.T) {
	c := newIncident(t, 0)
	c.send(batch("a", 1), saved, c.clock-45)
	h := c.clocked(2, 0)
	h.Lost = 7
	c.send(h, saved, c.clock-35)
	c.wantNotices("flows_lost a 950-1010")
}

func TestABlindProbeMarksItsWindowsAndSaysWhy(t *testing.T) {
	c := newIncident(t, 0)
	for _, beat := range []struct {
		second int
		blind  string
	}{{15, ""}, {25, "no rule"}, {35, "no rule"}, {45, ""}, {55, ""}} {
		c.send(stating(wire.Header{Source: "a", Blind: beat.blind}, beat.second), saved)
		if c.pass(1, false); c.list().Sources[0].Blind != beat.blind {
			t.Errorf("at %d s the sources are %+v", beat.second, c.list().Sources)
		}
	}
	c.wantNotices("probe_blind a 10-40 no rule")
}

func TestASourceThatMissesOnlyRefusalsIsNotABlindProbe(t *testing.T) {
	c := newIncident(t, 0)
	for i, blind := range []string{"", api.BlindToRefusals, api.BlindToRefusals, "a node is silent"} {
		c.send(stating(wire.Header{Source: "a", Blind: blind}, 15+10*i), saved)
		c.pass(1, false)
	}
	c.wantNotices("refusals_unseen a 10-40, probe_blind a 30-50 a node is silent")
}
