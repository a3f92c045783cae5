package flowlog

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

func TestAProbeThatComesBackLosesWhatEndingGaveIt(t *testing.T) {
	for name, back := range map[string]request{
		"with a batch":     {run: "y", seq: 1, since: 22, flows: []int{22}, states: 22},
		"with a heartbeat": {run: "y", since: 22, states: 21},
	} {
		t.Run(name, func(t *testing.T) {
			c := newIncident(t, 0)
			c.play(request{run: "x", seq: 1, flows: []int{21}, states: 21, last: true}, back)
			c.closeTo(90, 20)
		})
	}
}

func TestALastInAHeartbeatWaitsForAMissingSeq(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "x", seq: 1, flows: []int{105}}, request{run: "x", seq: 3, flows: []int{125}}, request{run: "x", last: true})
	c.closeTo(200, 0)
	c.play(request{run: "x", seq: 2, flows: []int{115}})
	c.wantState(api.SourceEnded)
}

func TestANewRunWaitsForTheMissingSeqOfAnEarlierOne(t *testing.T) {
	for _, comes := range []bool{true, false} {
		c := newIncident(t, 0)
		c.play(request{run: "x", seq: 1, flows: []int{105}}, request{run: "x", seq: 3, flows: []int{125}},
			request{run: "y", seq: 1, since: 125, flows: []int{400}})
		c.closeTo(500, 0)
		c.play(request{run: "y", seq: 2, flows: []int{410}, last: true})
		c.closeTo(500, 0)
		if comes {
			c.play(request{run: "x", seq: 2, flows: []int{115}})
			c.wantNotices("")
		} else {
			c.pass(298, false)
			c.wantNotices("flows_lost a 0-130")
		}
		c.wantState(api.SourceEnded)
	}
}

func TestAnEarlierRunsBacklogMovesProgressWhileALaterRunHasAGap(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "y", seq: 2, since: 900, flows: []int{910}}, request{run: "x", seq: 1, flows: []int{305}})
	c.closeTo(900, 200)
}

func TestARunThatReadsFromAnEarlierTimeEndsItsSource(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "x", seq: 1, since: 20, flows: []int{25}, states: 25},
		request{run: "y", seq: 1, since: 10, flows: []int{10, 30}, states: 30}, request{run: "y", states: 30, last: true})
	c.wantState(api.SourceEnded)
}

func TestADelayedLastDoesNotEndAProbeThatIsBack(t *testing.T) {
	for _, runs := range [][2]string{{"", ""}, {"x", "x"}, {"x", "y"}} {
		c := newIncident(t, 0)
		end := request{run: runs[0], states: 20, last: true}
		c.play(end, request{run: runs[1], states: 30}, end)
		c.wantState(api.SourceActive)
		c.play(request{run: runs[1], states: 30, last: true})
		c.wantState(api.SourceEnded)
		_ = c.changeSource(&api.SourceChange{Name: "a", Action: api.Declare})
		c.wantState(api.SourceDeclared)
		if c.play(request{run: runs[1], last: true}); runs[1] != "" { // It may be a copy.
			c.wantState(api.SourceDeclared)
			c.play(request{run: runs[1], states: 40, last: true})
		}
		c.wantState(api.SourceEnded)
	}
}

func TestAWatchingSinceInTheFutureMarksNothingAndHoldsNothing(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "x", seq: 1, since: 1e7, flows: []int{1}, states: 10}, request{run: "y", seq: 1, since: 10, flows: []int{11}, states: 20, last: true})
	c.closeTo(600, 600)
	c.wantNotices("")
}

func TestAVictimOfASharedFaultIsAwaitedAfterTheOthersHaveReturned(t *testing.T) {
	c := newIncident(t, 0)
	c.send(stating(batch("a", 1), 1000), saved)
	c.send(stating(batch("a", 3), 1000), saved, 1000)
	c.pass(400, false)
	c.live(3000)
	if r := c.summarize(); c.Closed != at(1000) || r.HoldLive != at(1000) {
		t.Fatalf("closed before %v, and the report is %+v", c.Closed.UTC(), r)
	}
	c.wantNotices("")
	c.live(300)
	if c.Closed < at(4000) {
		t.Errorf("after an hour it is closed before %v", c.Closed.UTC())
	}
}

func TestAProbeThatReturnedFromASharedFaultIsAwaitedNoLongerThanOthers(t *testing.T) {
	c := newIncident(t, 0)
	c.send(stating(batch("a", 1), 1000), saved)
	c.pass(400, false)
	c.send(stating(batch("a", 2), 1400), saved, 1005)
	c.live(400)
	c.closeTo(1700, 1700)
}

func TestEarlierReleasesEntriesEndASourceAsTheyDid(t *testing.T) {
	s := newState(0, 1)
	for _, h := range []wire.Header{batch("a", 1), batch("a", 3), {Source: "a", Run: "r", Last: true}} {
		entry := withBatch(make([]byte, batchesAt), new(wire.Encoder).Append(nil, h, nil))
		stampBatches(entry, at(0))
		entry[0] = batchesEntryV3
		s.applyBatches(1, entry)
	}
	if s.Sources[0].State != api.SourceEnded {
		t.Errorf("the source is %s", s.Sources[0].State)
	}
}

func TestAReportOfMissedFlowsReachesBackOnlyToTheBatchBeforeIt(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "r", seq: 1, flows: []int{5}}, request{run: "r", seq: 3, flows: []int{225}})
	c.send(wire.Header{Source: "a", Run: "r", Seq: 4, Blind: "no rule"}, saved, 235)
	c.wantNotices("probe_blind a 220-240 no rule")
}

func TestALastDoesNotEndASuccessorWhoseClockIsSlow(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "old", seq: 1, since: 50, flows: []int{55}, states: 55})
	slow := request{run: "new", seq: 1, since: 40, states: 41}.header()
	slow.ClockSlow = true
	c.send(slow, saved, 41)
	c.play(request{run: "old", states: 60, last: true})
	c.wantState(api.SourceActive)
}

func TestASeqThatWasGivenUpHoldsNothingAndItsBatchStillCountsOnce(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "x", seq: 1, flows: []int{105}}, request{run: "x", seq: 3, flows: []int{125}}, request{run: "x", seq: 2}, request{run: "x", last: true})
	c.view.Final = at(200)
	c.closeTo(200, 200)
	kept := request{run: "x", seq: 2}.header()
	c.send(kept, duplicate)
	c.send(kept, saved, 900)
	c.send(kept, duplicate, 900)
	c.send(kept, conflict, 901)
	if c.Flows != 3 {
		t.Errorf("%d flows count", c.Flows)
	}
}

func TestASpooledLastDoesNotEndARunAtWorkWhicheverClockIsSlow(t *testing.T) {
	for _, slowRun := range []string{"new", "old"} {
		c := newIncident(t, 0)
		for _, r := range []request{
			{run: "new", seq: 1, since: 50, flows: []int{55}, states: 55},
			{run: "old", seq: 1, since: 40, flows: []int{45}, states: 50, last: true},
			{run: "new", seq: 2, since: 50, flows: []int{56}, states: 56},
		} {
			h := r.header()
			h.ClockSlow = r.run == slowRun
			c.send(h, saved, r.flows...)
			c.wantState(api.SourceActive)
		}
	}
}

// Its clock may have been set back, or it reads from an earlier time. Nothing shows that it is the earlier run.
func TestARunThatGoesOnPastEveryEndIsAwaited(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "a", seq: 1, since: 10, flows: []int{15}, states: 15}, request{run: "b", seq: 1, since: 20, flows: []int{25}, states: 30, last: true})
	c.play(request{run: "a", seq: 2, since: 10, flows: []int{55}, states: 55})
	c.wantState(api.SourceActive)
}

func TestALastDoesNotEndASuccessorWhoseClockIsBehindThoughItNeverSaysSo(t *testing.T) {
	for behind, want := range map[time.Duration]api.SourceState{0: api.SourceEnded, 20 * time.Second: api.SourceActive} {
		c := newIncident(t, 0)
		c.play(request{run: "old", seq: 1, since: 50, flows: []int{55}, states: 55})
		h := request{run: "new", seq: 1, since: 40, states: 41}.header()
		h.Clock = ClockOffset(int64(at(61).Add(-behind)), at(61))
		c.send(h, saved, 41)
		c.play(request{run: "old", states: 60, last: true})
		c.wantState(want)
	}
}
