package flowlog

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

func (c *incident) part() {
	c.view.SkipSilent, c.view.Absent, c.view.Parted = true, true, true
	c.pass(1, false)
	c.view.Parted = false
}

func TestAProbeThatStoppedAsANodeWentIsAwaitedUntilThatIsBack(t *testing.T) {
	c := newIncident(t, 0)
	c.send(stating(batch("a", 1), 1000), saved)
	c.part()
	c.live(1000)
	c.view.Absent = false
	c.live(200)
	c.closeTo(2000, 1000)
	c.live(100)
	c.closeTo(2200, 2200)
}

func TestANodeThatStaysAwayHoldsAProbeForAnHourAndNoneThatStopsLater(t *testing.T) {
	for later, want := range map[bool]int{false: 3600, true: 400} {
		c := newIncident(t, 0)
		c.send(stating(batch("a", 1), 999), saved)
		if c.part(); later {
			c.pass(1, false)
			c.send(stating(batch("a", 2), 1000), saved)
		}
		if c.live(want - 200); c.Closed > at(1000) {
			t.Fatalf("closed before %v", c.Closed.UTC())
		}
		if c.live(200); c.Closed <= at(1000) {
			t.Errorf("it is still awaited after %d s", want)
		}
	}
}

func TestWindowsStayOpenForProbesThatStartBeyondAPartition(t *testing.T) {
	c := takeOver(t)
	c.commit(command{Count: &countCommand{At: mark{Position: 30, Fixed: at(10)}, Settings: newState(0, 1).Settings}}.encode())
	c.store(wire.Header{Source: "a", Last: true})
	for _, step := range []struct {
		absence Absence
		lasts   time.Duration
		want    hop.Time
	}{
		{Absence{Nodes: []AbsentNode{{}}}, time.Minute, hop.Forever},
		{Absence{Nodes: []AbsentNode{{CutOff: true}}}, 4 * time.Minute, at(5)},
		{Absence{}, 20 * time.Second, at(5)},
		{Absence{}, 20 * time.Second, hop.Forever},
		{Absence{Nodes: []AbsentNode{{CutOff: true}}}, 6 * time.Minute, hop.Forever},
	} {
		c.absence = step.absence
		if c.world.Run(step.lasts); c.report.HoldLive != step.want {
			t.Fatalf("after %+v, the log holds at %d", step, c.report.HoldLive)
		}
	}
}

func (c *takeover) store(h wire.Header) {
	entry := withBatch(make([]byte, batchesAt), new(wire.Encoder).Append(nil, h, nil))
	stampBatches(entry, at(20))
	c.commit(entry)
}

func TestANewClusterPausesForTheFleetOfOneThatItReplaces(t *testing.T) {
	for name, run := range map[string]struct {
		seq           uint64
		since         int
		first, pauses bool
	}{
		"a busy probe":                          {seq: 70, since: -100, pauses: true},
		"a quiet probe":                         {seq: 0, since: -100, pauses: true},
		"a replay":                              {seq: 1, since: -100},
		"an overtaken starter":                  {seq: 2, since: 15, first: true},
		"a new probe that lost its first batch": {seq: 2, since: 25},
		"a slow probe of a cluster that has just gone": {seq: 2, since: 15, pauses: true},
		"a probe that turns to a standby":              {seq: 45, since: 25, pauses: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := takeOver(t)
			c.store(wire.Header{Source: "b", Run: "r", Seq: run.seq, WatchingSince: int64(at(run.since)), Clock: ClockOffset(1, 1)})
			if run.first {
				c.store(wire.Header{Source: "b", Run: "r", Seq: 1, WatchingSince: int64(at(run.since)), Clock: ClockOffset(1, 1)})
			}
			if c.world.Run(290 * time.Second); c.report.Paused != run.pauses {
				t.Errorf("paused: %v", c.report.Paused)
			}
			if c.world.Run(20 * time.Second); c.report.Paused {
				t.Error("the pause does not end")
			}
		})
	}
}

func TestANewLeaderGoesByWhenANodeWent(t *testing.T) {
	for name, tc := range map[string]struct {
		absence      Absence
		hold         hop.Time
		parted, down bool
	}{
		"cut off a moment ago": {Absence{Nodes: []AbsentNode{{"c", at(998), true}}}, at(983), true, false},
		"cut off a minute ago": {Absence{Nodes: []AbsentNode{{"c", at(940), true}}}, at(925), false, false},
		"off for long":         {Absence{Nodes: []AbsentNode{{"c", at(600), true}}}, hop.Forever, false, false},
		"at an unknown time":   {Absence{Nodes: []AbsentNode{{"c", 0, true}}}, at(985), true, false},
		"itself out of touch":  {Absence{Stranded: true}, hop.Forever, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := takeOver(t)
			c.absence, c.ahead = tc.absence, 980*time.Second
			c.commit(command{Count: &countCommand{Clock: at(1000), At: mark{Position: 30, Fixed: at(10)}, Settings: newState(0, 1).Settings}}.encode())
			c.store(wire.Header{Source: "a", Last: true})
			before := len(c.entries)
			c.world.Run(5 * time.Second)
			var parted, down bool
			for _, entry := range c.entries[before:] {
				var cmd command
				if entry[0] == commandEntry && codec.Decode(entry[1:], &cmd) == nil && cmd.Count != nil {
					parted, down = parted || cmd.Count.Parted, cmd.Count.Down
				}
			}
			if c.report.HoldLive != tc.hold || parted != tc.parted || down != tc.down {
				t.Errorf("it holds at %v, with parted = %v and down = %v", time.Duration(c.report.HoldLive-at(0)), parted, down)
			}
		})
	}
}

func TestARestoredClusterPausesForTheFleetToo(t *testing.T) {
	c := takeOver(t)
	c.restoredAt = at(-200)
	c.store(wire.Header{Source: "b", Run: "r", Seq: 70, WatchingSince: int64(at(-300)), Clock: ClockOffset(1, 1)})
	if c.world.Run(290 * time.Second); !c.report.Paused {
		t.Error("the first probe closes the others' windows")
	}
}

func TestStatusNamesTheHoldForAPartitionWhileItKeepsWindowsOpen(t *testing.T) {
	c := takeOver(t)
	c.commit(command{Count: &countCommand{At: mark{Position: 30, Fixed: at(10)}, Settings: newState(0, 1).Settings}}.encode())
	c.store(wire.Header{Source: "a", Last: true})
	for _, step := range []struct {
		nodes []AbsentNode
		lasts time.Duration
		want  string
	}{
		{[]AbsentNode{{Name: "stopped"}}, time.Minute, "[]"},
		{[]AbsentNode{{Name: "stopped"}, {Name: "off", CutOff: true}}, time.Minute, "since the machine of off can't be reached]"},
		{nil, 20 * time.Second, "which has just ended]"},
		{nil, 20 * time.Second, "[]"},
		{[]AbsentNode{{Name: "off", CutOff: true}}, 6 * time.Minute, "[]"},
	} {
		c.absence = Absence{Nodes: step.nodes}
		if c.world.Run(step.lasts); !strings.HasSuffix(fmt.Sprint(c.report.Troubles), step.want) {
			t.Fatalf("after %+v, the log reports %q", step, c.report.Troubles)
		}
	}
}

func TestAMachineThatStaysOffNeitherSpendsNorRenewsTheHold(t *testing.T) {
	c := takeOver(t)
	c.commit(command{Count: &countCommand{At: mark{Position: 30, Fixed: at(10)}, Settings: newState(0, 1).Settings}}.encode())
	c.store(wire.Header{Source: "a", Last: true})
	off, dead := AbsentNode{"c", at(-600), true}, AbsentNode{"d", at(-600), false}
	for _, step := range []struct {
		what    string
		absence Absence
		lasts   time.Duration
		held    bool
	}{
		{"a machine is off", Absence{Nodes: []AbsentNode{off}}, 6 * time.Minute, false},
		{"another is cut off", Absence{Nodes: []AbsentNode{off, {Name: "b", CutOff: true}}}, 4 * time.Minute, true},
		{"a third is given up", Absence{Nodes: []AbsentNode{off, dead}, GivenUp: []string{"d"}}, time.Minute, false},
		{"that is drained", Absence{Nodes: []AbsentNode{off, {"d", at(-600), true}}}, time.Minute, false},
	} {
		c.absence = step.absence
		if c.world.Run(step.lasts); (c.report.HoldLive != hop.Forever) != step.held {
			t.Errorf("after %s, the log holds at %d", step.what, c.report.HoldLive)
		}
	}
}

func TestTheHoldForAPartitionOutlastsTheRebuildingOfItsNode(t *testing.T) {
	c := takeOver(t)
	c.commit(command{Count: &countCommand{At: mark{Position: 30, Fixed: at(10)}, Settings: newState(0, 1).Settings}}.encode())
	c.store(wire.Header{Source: "a", Last: true})
	c.absence = Absence{Nodes: []AbsentNode{{Name: "b", CutOff: true}}}
	c.world.Run(20 * time.Second)
	held := c.report.HoldLive
	c.absence = Absence{Nodes: []AbsentNode{{Name: "b"}}, GivenUp: []string{"b"}}
	c.world.Run(4 * time.Minute)
	if held == hop.Forever || c.report.HoldLive != held || c.report.Unheard != max(held, 1) {
		t.Errorf("the log held at %d, and then at %d", held, c.report.HoldLive)
	}
	if c.world.Run(time.Minute); c.report.HoldLive != hop.Forever || c.report.Unheard != 0 {
		t.Errorf("after outage-pause it holds at %d", c.report.HoldLive)
	}
}

func TestAWaitForCreditDoesNotEndTheWaitForAProbeBeyondAPartition(t *testing.T) {
	c := newIncident(t, 0)
	c.send(stating(batch("a", 1), 1000), saved)
	c.part()
	var w Waiting
	w.Add(wire.Slot("a"), at(1000))
	c.view.Waiting = &w.Slots
	c.pass(10, false)
	c.view.Waiting = nil
	c.live(1000)
	c.closeTo(2000, 1000)
}

// absent makes the counts from now on say that some nodes are away.
func (c *incident) absent(a Absence) {
	before := c.view.Away
	for range 2 {
		c.view.SkipSilent, c.view.Away, c.view.Gone = true, nil, nil
		a.describe(&c.view, before)
		c.pass(1, false)
		before = c.view.Away
	}
}

func TestOnlyTheNodesThatWentWhileAProbeAdvancedProlongItsWait(t *testing.T) {
	drained, other := AbsentNode{Name: "drained"}, AbsentNode{Name: "other"}
	c := newIncident(t, 0)
	c.absent(Absence{Nodes: []AbsentNode{drained}})
	c.send(stating(batch("a", 1), 1000), saved)
	c.absent(Absence{Nodes: []AbsentNode{drained, other}})
	c.live(1000)
	c.absent(Absence{Nodes: []AbsentNode{drained}})
	c.live(200)
	c.closeTo(2000, 1000)
	c.live(100)
	c.closeTo(2200, 2200)
}

func TestADrainedNodeDoesNotProlongTheWaitForAnAnnouncedProbe(t *testing.T) {
	for want, drained := range map[int][]string{1000: nil, 1300: {"n"}} {
		c := newIncident(t, 0)
		c.absent(Absence{Nodes: []AbsentNode{{Name: "n"}}, Drained: drained})
		c.announce(1002)
		c.live(400)
		c.closeTo(1300, want)
	}
}

func TestAnswersWarnWhileANodeThatMayBeBehindAFirewallIsSilent(t *testing.T) {
	for name, tc := range map[string]struct {
		absence Absence
		want    hop.Time
	}{
		"it is restarting": {Absence{Nodes: []AbsentNode{{Name: "c", Since: at(995)}}}, 0},
		"it stays away":    {Absence{Nodes: []AbsentNode{{Name: "c", Since: at(970)}}}, at(955)},
		"it was drained":   {Absence{Nodes: []AbsentNode{{Name: "c", Since: at(970)}}, Drained: []string{"c"}}, 0},
		"it went long ago": {Absence{Nodes: []AbsentNode{{Name: "c", Since: at(600)}}}, 0},
	} {
		c := takeOver(t)
		c.absence, c.ahead = tc.absence, 980*time.Second
		if c.world.Run(5 * time.Second); c.report.Unheard != tc.want {
			t.Errorf("if %s, answers warn from %d", name, c.report.Unheard)
		}
	}
}

func TestANodeThatIsOutOfReachForLongLeavesANotice(t *testing.T) {
	long := []AbsentNode{{Name: "c", Since: at(600)}}
	for name, tc := range map[string]struct {
		absence Absence
		lasts   time.Duration
		want    hop.Time
	}{
		"all are there":           {Absence{}, 6 * time.Minute, 0},
		"one is restarting":       {Absence{Nodes: []AbsentNode{{Name: "c", Since: at(800)}}}, 5 * time.Second, 0},
		"a cut is still awaited":  {Absence{Nodes: []AbsentNode{{Name: "c", CutOff: true}}}, 4 * time.Minute, 0},
		"it is no longer awaited": {Absence{Nodes: []AbsentNode{{Name: "c", CutOff: true}}}, 6 * time.Minute, at(985)},
		"a firewall may reject":   {Absence{Nodes: long}, 5 * time.Second, at(585)},
		"it was drained":          {Absence{Nodes: long, WrittenOff: []string{"c"}}, 5 * time.Second, 0},
	} {
		c := takeOver(t)
		c.absence, c.ahead = tc.absence, 980*time.Second
		c.commit(command{Count: &countCommand{Clock: at(1000), At: mark{Position: 30, Fixed: at(10)}, Settings: newState(0, 1).Settings}}.encode())
		c.store(wire.Header{Source: "a", Last: true})
		c.world.Run(tc.lasts)
		var logged, reported hop.Time
		for _, entry := range c.entries {
			var cmd command
			if len(entry) > 0 && entry[0] == commandEntry && codec.Decode(entry[1:], &cmd) == nil && cmd.Count != nil {
				logged = cmd.Count.OutOfReach
			}
		}
		for _, n := range c.report.Gaps {
			reported = n.From
		}
		if logged != tc.want || reported != tc.want.Floor() {
			t.Errorf("if %s, counts mark windows from %d, and reports from %d", name, logged, reported)
		}
	}
}

func TestTheNoticeOfANodeThatWasOutOfReachStaysOnTheWindowsThatClosedMeanwhile(t *testing.T) {
	c := newIncident(t, 0)
	c.send(stating(batch("a", 1), 1000), saved)
	c.closeTo(100, 100)
	c.view.OutOfReach = at(55)
	c.closeTo(200, 200)
	c.view.OutOfReach = 0
	c.closeTo(300, 300)
	c.wantNotices("node_out_of_reach 50-200")
}
