package flowlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// Two machines send under one name. They start in any order, and either is then away for a while.
func TestNoRunsProgressClosesTheWindowsOfItsNamesake(t *testing.T) {
	for seed := range uint64(100) {
		c, r := newIncident(t, 0), rand.New(rand.NewPCG(seed, 0))
		states, away, second := r.IntN(2), r.IntN(2), c.clock+r.IntN(20)
		var seqs [2]uint64
		send := func(run, flow int) verdict {
			seqs[run]++
			sent := request{run: fmt.Sprint(run), seq: seqs[run], flows: []int{flow}, states: states * flow}
			return c.apply(sent.header(), flow).verdict
		}
		for c.clock < 1030 {
			if send(0, c.clock); c.clock >= second {
				send(1, c.clock)
			}
			c.pass(2, false)
		}
		for c.clock < 1270 {
			send(1-away, c.clock)
			c.closeAll(30)
		}
		if send(away, 1031) != saved {
			t.Fatalf("seed %d: the run that was away is late", seed)
		}
		for c.clock < 1800 {
			send(1-away, c.clock)
			c.closeAll(50)
		}
		marks := func(n control.Notice) bool {
			return n.Code == control.SourcesSilent && n.Source == "" && n.From <= at(1040) && n.To >= at(1600)
		}
		if c.Closed < at(1600) || !slices.ContainsFunc(c.Notices, marks) {
			t.Fatalf("seed %d: once it is gone, windows close before %d with %s", seed, (c.Closed-at(0))/1e9, describe(c.Notices))
		}
	}
}

func TestAKilledRunsSpoolMakesItNoNamesake(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "old", seq: 1, since: 900, flows: []int{990}, states: 990})
	c.pass(20, false)
	c.play(request{run: "new", since: 1010, states: 1020})
	c.pass(20, false)
	c.play(request{run: "old", seq: 2, since: 900, flows: []int{1009}, states: 1010}, request{run: "new", states: 1040})
	c.closeTo(1040, 1040)
	c.wantNotices("")
}

func TestAFormerRunsBatchWithItsSourcesPresentProgressMakesItNoNamesake(t *testing.T) {
	for _, flows := range [][]int{{999}, nil} {
		c := newIncident(t, 0)
		c.play(request{run: "old", seq: 1, since: 900, flows: []int{990}, states: 990})
		c.pass(20, false)
		c.play(request{run: "new", since: 1000, states: 1020})
		c.pass(20, false)
		c.play(request{run: "old", seq: 2, since: 900, flows: flows, states: 1040})
		c.pass(40, false)
		c.play(request{run: "new", states: 1080})
		if owed := c.owedFrom(c.Sources[0]); owed != hop.Forever {
			t.Errorf("with the flows %v, the former run holds the windows from %d", flows, (owed-at(0))/1e9)
		}
	}
}

func TestAProbeWhoseSlowClockKeepsItInClosedWindowsIsPassedOver(t *testing.T) {
	for slow, want := range map[bool]api.SourceState{true: api.SourceSilent, false: api.SourceActive} {
		c := closedAt(t, 1000)
		for seq := range uint64(7) {
			h := stating(batch("slow", 1+seq), c.clock-1200)
			if h.Clock, h.ClockSlow = ClockOffset(1, hop.Time(2*time.Second)), true; slow { // Otherwise it sends a backlog.
				h.Clock = ClockOffset(1, hop.Time(20*time.Minute))
			}
			c.apply(h, c.clock-1200)
			c.send(stating(wire.Header{Source: "a"}, c.clock), saved)
			c.closeAll(60)
		}
		if got := c.describe(c.byName["slow"].source).State; got != want || (c.Closed > at(1000)) != slow {
			t.Errorf("slow %v: it is %s, and windows close before %d", slow, got, (c.Closed-at(0))/1e9)
		}
	}
}

func TestTheFirstOfManyNamesakesHoldsItsWindows(t *testing.T) {
	c := newIncident(t, 0)
	for round := range 10 {
		for clone := min(1, round/3); clone < 3*maxCompared; clone++ {
			c.play(request{run: fmt.Sprint(clone), since: 1000, states: c.clock})
		}
		c.closeAll(10)
	}
	if c.Closed != at(1020) {
		t.Errorf("windows close before %d", (c.Closed-at(0))/1e9)
	}
}

func TestALossReachesBackToItsOwnRunsProgress(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "old", seq: 1, since: 900, flows: []int{901}, states: 910}, request{run: "new", seq: 1, since: 946, flows: []int{947}, states: 948})
	overtaken := request{run: "old", seq: 2, since: 900, states: 946, last: true}.header()
	overtaken.Lost = 500
	c.send(overtaken, saved, 945)
	if !c.Notices.Cover(control.NewNotice(control.FlowsLost, "a", progress.Span{From: at(910), To: at(946)})) {
		t.Errorf("the notices are %s", describe(c.Notices))
	}
}

func TestANamesakesLastWaitsForItsMissingSeq(t *testing.T) {
	c := newIncident(t, 0)
	for seq := range uint64(5) {
		c.pass(2, false)
		c.play(request{run: "x", seq: seq + 1, flows: []int{c.clock}, states: c.clock}, request{run: "y", states: c.clock})
	}
	c.play(request{run: "x", seq: 7, flows: []int{1011}, states: 1010, last: true})
	for range 5 {
		c.play(request{run: "y", states: c.clock})
		c.closeAll(10)
	}
	c.send(request{run: "x", seq: 6, states: 1010}.header(), saved, 1011)
	c.closeTo(1040, 1040)
}

func TestALossInARunsFirstBatchReachesBackToItsStart(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "new", seq: 1, since: 946, flows: []int{947}, states: 948})
	overtaken := request{run: "old", seq: 1, since: 900, states: 946, last: true}.header()
	overtaken.Lost = 500
	c.send(overtaken, saved, 945)
	if !c.Notices.Cover(control.NewNotice(control.FlowsLost, "a", progress.Span{From: at(900), To: at(946)})) {
		t.Errorf("the notices are %s", describe(c.Notices))
	}
}

func TestNoWindowOfANamesakesMissingBatchClosesWithoutANotice(t *testing.T) {
	for variant := range 3 {
		c := newIncident(t, 0)
		goOn := func(seconds int) {
			c.play(request{run: "y", states: c.clock})
			c.closeAll(seconds)
		}
		for seq := range uint64(5) {
			c.pass(2, false)
			c.play(request{run: "x", seq: seq + 1, flows: []int{c.clock}, states: c.clock}, request{run: "y", states: c.clock})
		}
		c.pass(50, false)
		c.play(request{run: "y", states: c.clock})
		next := request{run: "x", seq: 7, flows: []int{c.clock}, states: 1011 + variant/2*50, last: variant == 1}
		c.play(next)
		for c.clock < 1400 {
			if goOn(10); next.states == 1011 && c.Closed > at(1010) && len(c.Notices) == 0 {
				t.Fatalf("%+v: windows close before %d with no notice", next, (c.Closed-at(0))/1e9)
			}
		}
		if !c.Notices.Cover(control.NewNotice(control.FlowsLost, "a", progress.Span{From: at(1011), To: at(1061)})) {
			t.Errorf("%+v: the notices are %s", next, describe(c.Notices))
		}
	}
}

func TestAnIdleRunThatNumbersItsEmptyBatchesIsANamesake(t *testing.T) {
	for _, runs := range [][2]string{{"idle", "busy"}, {"busy", "idle"}} {
		c := newIncident(t, 0)
		for second := range 40 {
			for _, run := range runs {
				r := request{run: run, seq: uint64(1 + second), since: 900, states: 1000 + second}
				if run == "busy" {
					r.flows = []int{1000 + second}
				}
				if run == "idle" || second <= 20 {
					c.play(r)
				}
			}
			c.pass(1, false)
		}
		if owed := c.owedFrom(c.Sources[0]); owed > at(1021) {
			t.Errorf("with the runs %q, the busy one holds no window", runs)
		}
	}
}
