package flowlog

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/leasemap/leasemap/api"
)

// sendBy sends a request from a clock that is some seconds behind, or with no clock if that is negative.
func (c *incident) sendBy(r request, behind int) {
	h := r.header()
	if behind >= 0 {
		h.Clock = ClockOffset(int64(at(1000-behind)), at(1000))
	}
	c.send(h, saved, r.flows...)
}

// Two runs follow each other, each with a clock that is behind by any time, and their requests are merged in any order.
func TestNoLastEndsASuccessorThatHasBeenHeard(t *testing.T) {
	for seed := range uint64(2000) {
		c, random := newIncident(t, 0), rand.New(rand.NewPCG(seed, 0))
		names, clocked := [2]string{"old", "new"}, random.IntN(2) == 0
		slow, sent := [2]int{30 * random.IntN(3), 30 * random.IntN(4)}, [2]int{}
		var story []string
		overlap := false
		for sent[0] < 3 || sent[1] < 3 {
			run := random.IntN(2)
			if sent[run] == 3 {
				continue
			}
			sent[run]++
			since, behind := 200+10*run-slow[run], -1
			if clocked { // The successor may send the other's spool.
				behind = slow[max(run, random.IntN(2))]
			}
			r := request{run: names[run], seq: uint64(sent[run]), since: since, flows: []int{since + sent[run]}, states: since + sent[run], last: run == 0 && sent[0] == 3}
			c.sendBy(r, behind)
			story, overlap = append(story, fmt.Sprintf("%+v behind %d", r, behind)), overlap || run == 1 && sent[0] > 0
			// With no clocks and no overlap, these are the requests of a run that died and of its successor.
			if sent[1] == 0 || !overlap && (!clocked || slow[0] == 0) {
				continue
			}
			if state := c.describe(c.Sources[0]).State; state != api.SourceActive || c.summarize().HoldLive > at(213) {
				t.Fatalf("seed %d: the source is %s after %q", seed, state, story)
			}
		}
	}
}

func TestARunThatMayBeASuccessorIsAwaitedOnlyForASilence(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "new", seq: 1, since: 50, flows: []int{55}, states: 55}, request{run: "spooled", seq: 1, since: 40, flows: []int{41}})
	c.play(request{run: "new", states: 60, last: true})
	c.closeTo(200, 40)
	c.live(301)
	c.closeTo(1500, 1200)
}
