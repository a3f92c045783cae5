package flowlog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

func TestOtherFlowsUnderAFinalBatchsNameAreNeverAcknowledged(t *testing.T) {
	const batches = 10 * pageSeqs
	for _, crowded := range []bool{false, true} {
		c := newIncident(t, 0)
		for i := range finalPages / leastFinalPages { // These use none of the room.
			c.send(wire.Header{Source: fmt.Sprint(i), Run: "r", Seq: 1, Last: true}, saved, 5)
		}
		imported := func(seq uint64) wire.Header { return wire.Header{Source: "import-x", Run: api.ImportRun, Seq: seq} }
		for seq := uint64(batches); seq > 0; seq-- { // A backlog is stored after the live batches.
			c.send(batch("a", seq), saved, 5)
			if c.send(imported(seq), saved, 5); seq == 2*pageSeqs {
				c.pass(1, false)
			}
		}
		c.view.Final = at(50)
		if c.pass(1, false); crowded {
			c.byName["a"].Runs[0].dropSums(c.Final, leastFinalPages)
			c.byName["import-x"].Runs[0].dropSums(c.Final, leastFinalPages)
		}
		c.pass(0, false)
		for seq := uint64(1); seq <= batches; seq++ {
			c.send(batch("a", seq), conflict, 4)
			c.send(imported(seq), duplicate, 5)
			if !crowded || seq < 2*pageSeqs {
				c.send(batch("a", seq), duplicate, 5)
			}
		}
		if pages := len(c.byName["a"].Runs[0].Pages); crowded && pages > leastFinalPages {
			t.Errorf("a run keeps %d pages", pages)
		}
	}
}

func TestABatchWhoseChecksumVersion5DroppedIsNoRepeat(t *testing.T) {
	c := &incident{T: t, state: newState(0, 1), clock: 1000, version5: true}
	c.view.Settings, c.view.Final = c.Settings, at(50)
	imported := func(seq uint64) wire.Header { return wire.Header{Source: "import-x", Run: api.ImportRun, Seq: seq} }
	namesake := func(seq uint64) wire.Header { return wire.Header{Source: "b", Run: api.ImportRun, Seq: seq} }
	for _, seq := range []uint64{1, 100} {
		c.send(batch("a", seq), saved, 5)
		c.send(imported(seq), saved, 5)
		c.send(namesake(seq), saved, 5)
	}
	c.pass(1, false)
	c.send(batch("a", 1), duplicate, 4) // An entry of version 5 is applied as it was.
	c.version5 = false
	c.send(batch("a", 1), conflict, 4)
	c.send(namesake(1), conflict, 4)
	c.send(batch("a", 100), duplicate, 5)
	c.send(imported(1), conflict, 4)
	c.send(imported(100), duplicate, 5)
}

func TestRunsShareTheRoomForChecksumsThatOthersLeave(t *testing.T) {
	for _, tc := range []struct {
		pages []int
		want  int
	}{
		{[]int{10, finalPages - 10}, finalPages},
		{[]int{finalPages, 10, finalPages}, (finalPages - 10) / 2},
		{slices.Repeat([]int{10}, finalPages), leastFinalPages},
	} {
		if got := pageShare(tc.pages); got != tc.want {
			t.Errorf("each of %d runs keeps %d pages, want %d", len(tc.pages), got, tc.want)
		}
	}
}
