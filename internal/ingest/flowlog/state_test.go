package flowlog

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

func at(seconds int) hop.Time { return 1.8e18 + hop.Time(seconds)*1e9 }

// An incident plays entries into one log's state, which it restores from a snapshot
// before every count.
type incident struct {
	*testing.T
	*state
	index uint64
	clock int
	view  countCommand
}

func newIncident(t *testing.T, log int) *incident {
	c := &incident{T: t, state: newState(log, 1), clock: 1000}
	c.view.Settings = c.Settings
	c.pass(1, false)
	return c
}

func (c *incident) send(h wire.Header, want verdict, seconds ...int) {
	c.Helper()
	var flows []wire.Flow
	for _, s := range seconds {
		flows = append(flows, wire.Flow{Time: int64(at(s))})
	}
	entry := wire.AppendFrame(make([]byte, batchesAt), new(wire.Encoder).Append(nil, h, flows))
	stampBatches(entry, at(c.clock))
	c.index++
	if got := c.applyBatches(c.index, entry)[0]; got != want {
		c.Fatalf("batch %+v got verdict %d, want %d", h, got, want)
	}
}

func (c *incident) pass(seconds int, down bool) {
	restored := new(state)
	if err := codec.Decode(codec.Append(nil, c.clone()), restored); err != nil {
		c.Fatal(err)
	}
	restored.reindex()
	c.state = restored
	for range seconds {
		c.clock++
		c.view.Clock, c.view.Down, c.view.Delivered = at(c.clock), down, c.lastStep().Number
		c.count(&c.view)
	}
}

func (c *incident) closeTo(seconds, want int) {
	c.Helper()
	c.view.CloseBefore = at(seconds)
	if c.pass(1, false); c.Closed != at(want) {
		c.Fatalf("closed before %v, want %v", c.Closed.UTC(), at(want).UTC())
	}
}

func batch(source string, seq uint64) wire.Header {
	return wire.Header{Source: source, Run: "r", Seq: seq}
}

func stating(h wire.Header, seconds int) wire.Header {
	h.CompleteBefore = int64(at(seconds))
	return h
}

func TestBatchesCountOnceInAnyOrder(t *testing.T) {
	for seed := range uint64(20) {
		c, r, sent := newIncident(t, 0), rand.New(rand.NewPCG(seed, 0)), map[int]bool{}
		for len(sent) < 100 {
			seq, want := 1+r.IntN(100), saved
			if sent[seq] {
				want = duplicate
			}
			c.send(batch("a", uint64(seq)), want, seq)
			sent[seq] = true
		}
		if stored := c.Sources[0].Runs[0].Stored; c.Flows != 100 || c.Open.Flows != 100 || len(stored) != 1 {
			t.Fatalf("seed %d: %d flows saved, %d to count, in stretches %v", seed, c.Flows, c.Open.Flows, stored)
		}
	}
}

func TestAReusedNameConflictsEvenAfterTheFirstBatchIsFinal(t *testing.T) {
	c := newIncident(t, 0)
	c.send(batch("a", 1), saved, 5)
	c.send(batch("a", 1), conflict, 6)
	c.send(stating(batch("a", 100), 50), saved, 45)
	c.view.Final = at(50)
	c.closeTo(50, 50)
	c.send(batch("a", 1), duplicate, 5)
	c.send(batch("a", 1), conflict, 55)
}

func TestABatchForAClosedWindowIsLateOnceAndWhole(t *testing.T) {
	c := newIncident(t, 0)
	c.send(stating(batch("a", 1), 25), saved, 5)
	c.closeTo(90, 20)
	c.send(batch("b", 1), late, 19, 21)
	c.send(batch("b", 1), lateAgain, 19, 21)
	if c.Flows != 1 || c.LateFlows != 2 {
		t.Fatalf("%d flows and %d late, want 1 and 2", c.Flows, c.LateFlows)
	}
}

// A late batch may reach into windows whose leases are still on their way.
func TestLateFlowsAreCountedOnlyOnceTheirLeasesAreFixed(t *testing.T) {
	c := newIncident(t, 0)
	c.send(stating(batch("a", 1), 25), saved)
	c.view.At = mark{Position: 1, Fixed: at(20)}
	c.closeTo(20, 20)
	c.send(batch("b", 1), late, 19, 30)
	for _, fixed := range []int{20, 30, 40} {
		c.view.At.Fixed = at(fixed)
		c.pass(1, false)
		if counted := len(c.lastStep().Late) > 0; counted != (fixed == 40) || c.firstNeeded() != c.index {
			t.Fatalf("with leases fixed before %d: step %+v, and the log is kept from entry %d", fixed, c.lastStep(), c.firstNeeded())
		}
	}
	if c.pass(1, false); len(c.lastStep().Late) > 0 || c.firstNeeded() != 0 {
		t.Fatalf("after the late flows were counted: step %+v, and the log is kept from entry %d", c.lastStep(), c.firstNeeded())
	}
}

func TestInferredProgressAndLastWaitForAMissingSeq(t *testing.T) {
	c := newIncident(t, 0)
	c.send(batch("a", 1), saved, 135)
	c.send(wire.Header{Source: "a", Run: "r", Seq: 3, Last: true}, saved, 300)
	c.closeTo(310, 30)
	c.send(batch("a", 2), saved, 40)
	c.closeTo(310, 310)
}

func TestOutagesNeverCountAgainstASourceAndPauseClosing(t *testing.T) {
	c := newIncident(t, 0)
	c.view.SkipSilent = true
	c.send(stating(batch("stuck", 1), 10), saved, 5)
	c.pass(200, false)
	c.pass(600, true)
	c.pass(98, false)
	if got := c.summarize(); got.Silent != 0 {
		t.Fatal("the source is silent after 298 s of uptime")
	}
	c.pass(200, false)
	if c.view.CloseBefore = at(100); c.summarize().Silent != 1 || c.Paused != 2*time.Second {
		t.Fatalf("silent: %d, paused for %v; want 1 and 2s", c.summarize().Silent, c.Paused)
	}
	if c.pass(1, false); c.Closed != 0 {
		t.Fatal("windows closed during the pause")
	}
	c.closeTo(100, 100)
}

func TestADeclaredSourceHoldsWindowsUntilItIsRetired(t *testing.T) {
	c := newIncident(t, 0)
	c.send(stating(batch("a", 1), 10), saved, 5)
	c.closeTo(10, 10)
	_ = c.changeSource(&api.SourceChange{Name: "b", Action: api.Declare})
	c.send(stating(batch("a", 2), 50), saved)
	c.closeTo(50, 10)
	_ = c.changeSource(&api.SourceChange{Name: "b", Action: api.Retire})
	c.closeTo(50, 50)
}

func TestWindowsSettleOnlyAfterTheirBlocksHaveMoved(t *testing.T) {
	c := newIncident(t, 0)
	c.send(batch("a", 1), saved, 15)
	c.pass(1, false)
	c.view.At = mark{Position: 7, Fixed: at(60)}
	if c.pass(1, false); c.lastStep().Settled != at(10) {
		t.Fatalf("settled before %v with a block yet to move", c.lastStep().Settled.UTC())
	}
	if c.firstNeeded() != 1 {
		t.Fatal("a block that is yet to move does not pin the log")
	}
	move := &moveCommand{To: c.view.At, Blocks: []blockAt{{First: 1, Position: lease.Position(0)}}}
	if !c.move(move) || c.move(move) || c.lastStep().Settled != at(60) {
		t.Fatalf("after the move: %+v", c.lastStep())
	}
	if c.pass(1, false); c.firstNeeded() != 0 {
		t.Fatal("a settled and delivered block still pins the log")
	}
}

func TestARetryMeetsItsOriginalAfterItsSlotHasMoved(t *testing.T) {
	giver, taker := newIncident(t, 0), newIncident(t, 1)
	giver.send(stating(batch("a", 1), 20), saved, 5)
	giver.closeTo(20, 20)
	giver.fence(&control.SlotMove{ID: 1, To: 1, Slots: []uint16{uint16(wire.Slot("a"))}})
	giver.send(batch("a", 2), misplaced, 25)
	taker.send(batch("a", 2), misplaced, 25)
	giver.closeTo(90, 20)
	taker.adopt(giver.clone().handoverWithIndex())
	taker.send(batch("a", 1), duplicate, 5)
	taker.send(batch("a", 2), late, 6)
	taker.closeTo(90, 20)
	giver.drop(1)
	giver.closeTo(90, 90)
}

func (s *state) handoverWithIndex() *handover {
	s.reindex()
	return s.handover(*s.Giving)
}

// The entries of release 0.1.0 hold the sender's own clock, and keep their rule.
func TestOneDelayedBatchIsNotASlowClock(t *testing.T) {
	c := newIncident(t, 0)
	for i, behind := range []int{0, 5, 0, 5, 5} {
		h := batch("a", uint64(i+1))
		h.Clock = int64(at(c.clock - behind))
		if c.send(h, saved, 5); (len(c.Notices) > 0) != (i == 4) {
			t.Fatalf("after batch %d the notices are %v", i+1, c.Notices)
		}
	}
}

func TestLostFlowsMarkEveryWindowSinceTheSourceLastReported(t *testing.T) {
	c := newIncident(t, 0)
	c.send(stating(batch("a", 1), 12), saved, 5)
	c.send(wire.Header{Source: "a", Run: "r", Seq: 2, Lost: 7}, saved, 55)
	if want := (control.Notice{Code: control.FlowsLost, Source: "a", From: at(10), To: at(60)}); c.Notices[0] != want {
		t.Fatalf("got %+v, want %+v", c.Notices, want)
	}
}

func TestALateBatchDoesNotWaitForOneThatCameWithIt(t *testing.T) {
	c := newIncident(t, 0)
	c.view.At = mark{Position: 1, Fixed: at(20)}
	c.send(stating(batch("a", 1), 20), saved)
	c.closeTo(20, 20)
	c.send(batch("b", 1), late, 19, 21)
	c.send(batch("b", 2), late, 19)
	if c.pass(1, false); len(c.lastStep().Late) != 1 || c.lastStep().Late[0].At.Entry != c.index {
		t.Fatalf("attributed %+v, want only the batch that ends before 20 s", c.lastStep().Late)
	}
}

func TestLateBatchesDoNotCrowdOutALiveNotice(t *testing.T) {
	c := newIncident(t, 0)
	c.send(stating(batch("a", 1), 900), saved)
	c.closeTo(900, 900)
	lossy := batch("a", 2)
	lossy.Lost = 1
	c.send(lossy, saved, 950)
	for seq := range uint64(2 * maxNotices) {
		slow := batch("b", seq+1)
		slow.Clock = int64(at(100))
		c.send(slow, late, 100)
	}
	if len(c.Notices) != maxNotices || c.Notices[0].Code != control.FlowsLost {
		t.Errorf("the notices are %+v", c.Notices)
	}
}
