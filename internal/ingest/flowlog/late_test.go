package flowlog

import (
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/wire"
)

// closedAt returns a log that has closed the windows before a second.
func closedAt(t *testing.T, second int) *incident {
	c := newIncident(t, 0)
	c.send(stating(wire.Header{Source: "a", Last: true}, second), saved)
	c.closeTo(second, second)
	return c
}

func TestAFlowAtTheInstantOfClosingIsInTime(t *testing.T) {
	c := closedAt(t, 20)
	c.send(batch("b", 1), saved, 20)
	c.send(batch("b", 2), late, 19, 20)
	if c.Flows != 2 || c.LateFlows != 1 {
		t.Errorf("%d flows and %d late, want 2 and 1", c.Flows, c.LateFlows)
	}
}

func TestOnlyTheFlowsOfClosedWindowsAreLate(t *testing.T) {
	c := closedAt(t, 20)
	c.send(batch("b", 1), late, 5, 19, 25, 41)
	c.send(batch("b", 2), late, 6, 7)
	c.send(batch("b", 3), saved, 30)
	if k := c.Open; k.Flows != 3 || k.Earliest != at(25) || k.Latest != at(41) || c.LateFlows != 4 {
		t.Fatalf("%d flows are late, and the block is %+v", c.LateFlows, k)
	}
	// Between them, the block and the ledger read each flow once.
	for i, seconds := range [][]int{{5, 19, 25, 41}, {6, 7}} {
		inLedger := c.Ledger[i].period()
		inBlock, counted := c.Open.period(c.Ledger[i].At)
		for _, second := range seconds {
			has := func(p join.Period) bool { return p.From <= at(second) && at(second) < p.Until }
			if has(inLedger) != (second < 20) || (counted && has(inBlock)) != (second >= 20) {
				t.Errorf("of the flow at %d s, the ledger reads %+v and the block %+v, %v", second, inLedger, inBlock, counted)
			}
		}
	}
}

func TestARepeatGetsTheClosingTimeThatItsOriginalGot(t *testing.T) {
	c := closedAt(t, 20)
	var answers []hop.Time
	for seq, closed := range []int{20, 20, 30, 40} {
		c.send(stating(wire.Header{Source: "b"}, closed), saved)
		c.closeTo(closed, closed)
		answers = append(answers, c.send(batch("b", uint64(seq+1)), late, 5, 35).closed)
	}
	if want := []hop.Time{at(20), at(20), at(30), at(40)}; !slices.Equal(answers, want) {
		t.Fatalf("the answers are %v, want %v", answers, want)
	}
	c.view.Final = at(40)
	c.pass(1, false)
	for seq, want := range answers {
		if got := c.send(batch("b", uint64(seq+1)), lateAgain, 5, 35); got.closed != want || got.counted != 0 {
			t.Errorf("a repeat of batch %d gets %+v, want %v", seq+1, got, want)
		}
	}
}

// Leases are fixed before a time, so one at that very time may still come.
func TestABlockWithAFlowAtTheFixedTimeIsNotSettled(t *testing.T) {
	c := newIncident(t, 0)
	c.view.At = mark{Position: 1, Fixed: at(20)}
	c.send(batch("a", 1), saved, 20)
	c.pass(1, false)
	c.view.At = mark{Position: 2, Fixed: at(30)}
	c.pass(1, false)
	if settled := c.lastStep().Settled; settled != at(20) {
		t.Errorf("windows are settled before %v, with a flow at 20 s yet to meet its leases", settled.UTC())
	}
}
