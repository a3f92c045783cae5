package flowlog

import (
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// Settling goes on without the silent source, so a refused flow is soon older than the settled time.
func TestAUsedUpParkBudgetTakesNoBacklogEither(t *testing.T) {
	c := takeOver(t)
	c.world.Run(time.Second)
	view, _ := c.View()
	view.SettledBefore, view.Settings.ParkBudget = at(10), 20e9
	for _, parked := range []int64{0, view.ParkBytes()} {
		view.Fleet.Parked.Bytes = parked
		var a admission
		_ = a.update(c.machine.leader.Load().conditions(view))
		backlog := wire.Batch{Flows: 1, Earliest: int64(at(0)), Latest: int64(at(0))}
		if refusal := a.admit(100, &backlog, false); (refusal != nil) != (parked > 0) {
			t.Errorf("with %d bytes parked, a backlog gets %v", parked, refusal)
		}
	}
}

func TestALossReachesIntoWindowsThatParkedFlowsKeepOpen(t *testing.T) {
	c := newIncident(t, 0)
	c.send(batch("a", 1), saved, 905)
	c.Closed, c.LateCap = at(900), hop.CapAt(at(700))
	c.send(wire.Header{Source: "a", Run: "r", Seq: 2, Lost: 5}, saved)
	c.wantNotices("flows_lost a 800-1010")
}

func TestAMachineIsNotReleasedWhileItsLeaseSourceIsPassedOver(t *testing.T) {
	ip, table := netip.MustParseAddr("10.0.0.1"), lease.NewTable(nil, "")
	batch, err := table.PrepareRequest(&api.LeaseRequest{Source: "cloud", LeaseScope: api.LeaseScope{Prefixes: []netip.Prefix{api.Range(ip)}}, Events: []api.Event{
		{Kind: api.Acquire, Time: at(0).UTC(), Address: ip, Workload: "vm", Service: "vm"},
		{Kind: api.Release, Time: at(100).UTC(), Address: ip, Workload: "vm"},
	}})
	if err != nil {
		t.Fatal(err)
	}
	if _, refusal := table.Apply(1, batch, 0); refusal != nil {
		t.Fatal(refusal)
	}
	probe := &source{Machine: wire.NewMachine("", []wire.MachineRange{{Prefix: api.Range(ip), Own: true}}), ProbedSince: at(10)}
	for _, passedOver := range [][]lease.Lag{{{Name: "cloud", Fixed: at(200)}}, nil} {
		table.Fix(at(200), at(5000), passedOver, 0)
		if released := probe.isReleased(table, table.Doubts(), at(4000)); released != (passedOver == nil) {
			t.Errorf("with %v passed over, it is released: %v", passedOver, released)
		}
	}
}

// amidParking returns a log whose windows have closed to 900 s, and still take flows from 700 s on.
func amidParking(t *testing.T) *incident {
	c := newIncident(t, 0)
	c.view.Published, c.view.SkipSilent = hop.CapAt(at(700)), true
	c.closeTo(900, 900)
	return c
}

func TestASourceHoldsAndMarksTheWindowsThatParkedFlowsKeptOpen(t *testing.T) {
	c := amidParking(t)
	c.send(stating(batch("a", 1), 750), saved, 740)
	c.view.Published = 0
	c.pass(1, false)
	c.send(stating(batch("a", 2), 760), saved, 750)
	c.wantNotices("")
	c.pass(int(c.Settings.Silence.Seconds()), false)
	c.wantNotices("sources_silent 760-900")
	c.send(stating(batch("a", 3), 770), late, 760)
}

func TestAMissingBatchMarksTheWindowsThatParkedFlowsKeptOpen(t *testing.T) {
	c := amidParking(t)
	c.send(stating(batch("a", 1), 750), saved, 740)
	c.send(stating(batch("a", 3), 770), saved, 760)
	c.pass(int(c.Settings.Silence.Seconds())+1, false)
	c.wantNotices("flows_lost a 750-780")
}

func TestASlowClockIsPassedOverThoughParkedFlowsKeepItsWindowsOpen(t *testing.T) {
	c := amidParking(t)
	c.pass(1000, false)
	c.closeTo(2000, 2000)
	for seq := range uint64(7) {
		h := stating(batch("slow", 1+seq), c.clock-1200)
		h.Clock, h.ClockSlow = ClockOffset(1, hop.Time(20*time.Minute)), true
		c.send(h, saved)
		c.send(stating(wire.Header{Source: "a"}, c.clock), saved)
		c.closeAll(60)
	}
	if got := c.describe(c.byName["slow"].source).State; got != api.SourceSilent {
		t.Errorf("it is %s, and so holds finality by its clock's error", got)
	}
}
