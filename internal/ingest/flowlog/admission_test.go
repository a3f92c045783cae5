package flowlog

import (
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// overload plays a minute of ticks in which a log counts 10M flows a second, and is offered
// so many of each kind. It returns what it took, and the most flows that waited.
func overload(t *testing.T, offered [2]int, onCredit bool) (taken [2]int, longest int64) {
	const flows, size = 1000, 1000 * flowBytes
	batches := [2]wire.Batch{wire.Live: {Flows: flows, Earliest: int64(at(60)), Latest: int64(at(60))}, wire.Backlog: {Flows: flows, Earliest: int64(at(0)), Latest: int64(at(0))}}
	var a admission
	var waiting [2]int
	for range 600 {
		_ = a.update(conditions{uncounted: max(0, a.uncounted-1_000_000), clock: at(60)})
		for range 5 {
			for _, kind := range []wire.Kind{wire.Backlog, wire.Live} {
				waiting[kind] += offered[kind] / 50 / flows
				n := waiting[kind]
				if onCredit {
					room := a.room()
					n = min(n, max(0, [2]int{room.Live, room.Backlog}[kind]+size-1)/size)
				}
				for waiting[kind] -= n; n > 0; n-- {
					if refusal := a.admit(size, &batches[kind], onCredit); refusal == nil {
						taken[kind] += flows / 60
					} else if onCredit {
						t.Fatalf("a batch on credit was refused: %v", refusal)
					}
				}
			}
			longest = max(longest, a.uncounted)
		}
	}
	return taken, longest
}

func TestBacklogTakesWhatLiveFlowsLeaveAndFormsNoQueue(t *testing.T) {
	for _, onCredit := range []bool{false, true} {
		taken, longest := overload(t, [2]int{wire.Live: 6e6, wire.Backlog: 30e6}, onCredit)
		if taken[wire.Live] < 5.7e6 || taken[wire.Backlog] < 3.8e6 || longest > backlogUncounted+1e6 {
			t.Errorf("on credit %v: it took %v a second, and %d flows waited", onCredit, taken, longest)
		}
	}
}

func TestBacklogKeepsItsShareWhenLiveFlowsAloneAreTooMany(t *testing.T) {
	for _, onCredit := range []bool{false, true} {
		taken, longest := overload(t, [2]int{wire.Live: 40e6, wire.Backlog: 4e6}, onCredit)
		if taken[wire.Live] < 7.5e6 || taken[wire.Backlog] < 0.9e6 || longest > maxUncounted+2000 {
			t.Errorf("on credit %v: it took %v a second, and %d flows waited", onCredit, taken, longest)
		}
	}
}

// A lossy link makes every step slow, and a replay has no live flows to earn it a share.
func TestBacklogAloneIsTakenWhileStepsAreSlow(t *testing.T) {
	var a admission
	for range 100 {
		_ = a.update(conditions{slow: true, clock: at(60)})
		if refusal := a.admit(1000*flowBytes, &wire.Batch{Flows: 1000, Earliest: int64(at(0)), Latest: int64(at(0))}, false); refusal != nil {
			t.Fatal(refusal)
		}
	}
}

func TestOnlyAFullDiskVoidsCredit(t *testing.T) {
	var a admission
	b := &wire.Batch{Flows: 1, Earliest: int64(at(50)), Latest: int64(at(50))}
	_ = a.update(conditions{stopped: errQueueFull, settled: at(10)})
	if room := a.room(); room.Live > 0 || room.Backlog > 0 || a.admit(1, b, true) != nil || a.admit(1, b, false) == nil {
		t.Errorf("a log that has stopped has the room %+v, or takes the wrong batches", room)
	}
	_ = a.update(conditions{stopped: errQueueFull, full: true, settled: at(10)})
	if a.admit(1, b, true) == nil || a.admit(1, &wire.Batch{}, true) != nil || a.admit(1, &wire.Batch{Flows: 1}, true) != nil {
		t.Error("a full disk must take heartbeats and what settled windows wait for, and no more")
	}
}

// Live batches got in now and then during an overload, so the backlog lies in many gaps.
func TestBacklogThatDrainsGapByGapIsNeverPassedOver(t *testing.T) {
	const patience = 5 * time.Minute
	var r run
	store := func(seq uint64, now time.Duration) {
		r.store(&wire.Batch{Seq: seq}, 0, fate{verdict: saved}, progress.Span{}, now)
	}
	for seq := uint64(3); seq <= 30; seq += 3 {
		store(seq, 0)
	}
	var now time.Duration
	for seq := uint64(1); seq < 25; seq++ {
		if !r.Stored.has(seq) {
			now += patience / 2
			if next, overdue := r.passOver(now - patience); overdue {
				t.Fatalf("the seqs before %d were passed over as %d was on its way", next.First, seq)
			}
			store(seq, now)
		}
	}
	for _, want := range []uint64{27, 30} {
		if next, _ := r.passOver(now); next.First != want {
			t.Fatalf("the gap before %d is awaited for good", want)
		}
	}
}

func TestWaitForCreditIsNoSilenceAndPausesNothing(t *testing.T) {
	c := newIncident(t, 0)
	for _, name := range []string{"waits", "dead"} {
		c.send(wire.Header{Source: name, Run: "r", Seq: 2, CompleteBefore: int64(at(900))}, saved, 950)
	}
	var w Waiting
	w.Add(wire.Slot("waits"), at(900))
	c.view.Waiting = &w.Slots
	c.pass(int(2*c.Settings.Silence/time.Second), false)
	lost := slices.ContainsFunc(c.Notices, func(n control.Notice) bool { return n.Source == "waits" })
	if r := c.summarize(); r.Silent != 1 || r.Quiet != 1 || r.HoldLive != at(900) || lost || c.Paused != 0 {
		t.Fatalf("got %+v, paused for %v", r, c.Paused)
	}
}

func TestGapIsAwaitedWhileAnEarlierRunsSpoolDrains(t *testing.T) {
	var s source
	take := func(run string, seq uint64, second int, now time.Duration) {
		s.take(s.run([]byte(run)), &wire.Batch{Seq: seq, Flows: 1, Latest: int64(at(second))}, 0, 0, progress.Span{}, now)
	}
	take("new", 5, 100, 0)
	take("old", 1, 10, time.Hour)
	take("newer", 1, 200, 2*time.Hour)
	if _, overdue := s.run([]byte("new")).passOver(time.Hour - 1); overdue {
		t.Error("the gap was passed over while older batches were arriving")
	}
	if _, overdue := s.run([]byte("new")).passOver(time.Hour); !overdue {
		t.Error("a later run's batches keep the gap awaited")
	}
}
