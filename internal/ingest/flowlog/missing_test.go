package flowlog

import (
	"math/rand/v2"
	"testing"

	"github.com/leasemap/leasemap/wire"
)

func TestASourceThatGoesOnSendingIsAwaitedForEachOfItsGaps(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "x", seq: 1, flows: []int{105}}, request{run: "x", seq: 3, flows: []int{205}})
	c.closeAll(200)
	for seq := uint64(5); seq < 10; seq++ {
		c.play(request{run: "x", seq: seq, flows: []int{400 + int(seq)}})
		if c.closeAll(50); len(c.summarize().Onsets) > 0 {
			t.Fatal("it counts towards a shared fault")
		}
	}
	c.play(request{run: "x", seq: 4, flows: []int{305}})
}

func TestLostFlowsOfASourceThatStatesNothingMayBeAsOldAsItsProgress(t *testing.T) {
	c := newIncident(t, 0)
	c.send(batch("a", 1), saved, 905)
	c.send(wire.Header{Source: "a", Run: "r", Seq: 2, Lost: 5}, saved)
	c.wantNotices("flows_lost a 800-1010")
}

func TestEverySeqOfALongGapThatWasGivenUpCountsOnce(t *testing.T) {
	c := newIncident(t, 0)
	for seq := range uint64(2 * maxVacant) {
		c.send(batch("a", seq+1), saved)
	}
	c.pass(1, false)
	for _, i := range rand.New(rand.NewPCG(1, 0)).Perm(2 * maxVacant) {
		c.send(batch("a", uint64(i+1)), saved, 5)
		c.send(batch("a", uint64(i+1)), duplicate, 5)
	}
}
