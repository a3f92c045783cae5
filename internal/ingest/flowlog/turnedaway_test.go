package flowlog

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

func (c *incident) part() {
	c.view.SkipSilent, c.view.CutAt = true, at(c.clock+1)
	c.pass(1, false)
}

func TestAProbeThatStoppedAsANodeWentIsAwaitedUntilThatIsBack(t *testing.T) {
	c := newIncident(t, 0)
	c.send(stating(batch("a", 1), 1000), saved)
	c.part()
	c.live(1000)
	c.view.CutAt = 0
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
			if c.world.Run(290 * time.Second); c.report.Replaces != run.pauses {
				t.Errorf("replaces: %v", c.report.Replaces)
			}
		})
	}
}

func TestALeaderThatIsOutOfTouchIsInAnOutage(t *testing.T) {
	for _, stranded := range []bool{false, true} {
		c := takeOver(t)
		c.stranded = stranded
		c.world.Run(5 * time.Second)
		var last command
		if err := codec.Decode(c.entries[len(c.entries)-1][1:], &last); err != nil || last.Count.Down != stranded || stranded && !c.report.Paused {
			t.Errorf("stranded: %v; the count is %+v (%v)", stranded, last.Count, err)
		}
	}
}

func TestARefusedFlowIsReportedUntilAViewHasItsHold(t *testing.T) {
	c := takeOver(t)
	c.world.Run(time.Second)
	c.commit(command{Fence: &control.SlotMove{ID: 1, To: 1, Slots: []uint16{uint16(wire.Slot("new"))}}}.encode())
	b := wire.Batch{Source: []byte("new"), Flows: 1, Earliest: int64(at(-50)), CompleteBefore: int64(at(-40))}
	if c.machine.Ingest(nil, &b, wire.Slot("new"), false, nil) {
		t.Fatal("a batch of a slot that has left was taken")
	}
	if c.world.Run(time.Minute); c.report.RefusedFrom != at(-50) || c.report.Fenced != 1 {
		t.Fatalf("the report is %+v", c.report)
	}
	c.holds = control.Holds{{Cause: api.HoldRefusal, Of: control.LogName(0), From: at(-50)}}
	if c.world.Run(5 * time.Second); c.report.RefusedFrom != 0 {
		t.Error("the refusal is reported for good")
	}
}

func TestARestoredClusterPausesForTheFleetToo(t *testing.T) {
	c := takeOver(t)
	c.restoredAt = at(-200)
	c.store(wire.Header{Source: "b", Run: "r", Seq: 70, WatchingSince: int64(at(-300)), Clock: ClockOffset(1, 1)})
	if c.world.Run(290 * time.Second); !c.report.Replaces {
		t.Error("the first probe closes the others' windows")
	}
}

// One node is drained and stopped for good, and another restarts as the probe dies.
func TestAProbeIsAwaitedOnlyForTheNodesThatWentAfterItStopped(t *testing.T) {
	c := newIncident(t, 0)
	c.part()
	drained := c.view.CutAt
	c.pass(25, false)
	c.send(stating(batch("a", 1), 1020), saved)
	c.part()
	c.live(400)
	c.view.CutAt = drained
	c.live(200)
	c.closeTo(1600, 1020)
	c.live(100)
	c.closeTo(1620, 1620)
}

func TestTheWaitForAProbeBeyondAPartitionOutlastsAnUpgrade(t *testing.T) {
	c := newIncident(t, 0)
	c.send(stating(batch("a", 1), 1000), saved)
	c.Version, c.Sources[0].AdvancedOn = version4, 0
	c.view.SkipSilent, c.view.Absent, c.view.Parted = true, true, true
	cutAt := at(c.clock + 15)
	for range 1000 {
		c.clock++
		c.view.Clock = at(c.clock)
		c.count(&c.view)
		c.view.Parted = false
	}
	c.view.Absent, c.view.CutAt = false, cutAt
	c.live(1000)
	c.closeTo(3000, 1000)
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
