package flowlog

import (
	"math/rand/v2"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/control"
)

func TestABatchThatWasGivenUpBringsBackNoSource(t *testing.T) {
	for delayed := range 3 {
		c := newIncident(t, 0)
		for i := range 3 {
			r := request{run: "x", seq: uint64(i + 1)}
			if i != delayed {
				r.flows = []int{105 + 10*i}
			}
			c.play(r)
		}
		c.play(request{run: "x", last: true})
		c.wantState(api.SourceEnded)
		c.send(request{run: "x", seq: uint64(delayed + 1)}.header(), saved, 105+10*delayed)
		if c.wantState(api.SourceEnded); c.Flows != 3 {
			t.Errorf("%d flows count", c.Flows)
		}
		c.play(request{run: "x", seq: 4, flows: []int{150}})
		c.wantState(api.SourceActive)
	}
}

func TestALossIsNotedOnceUnderASeqThatWasGivenUp(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "x", seq: 1, flows: []int{105}}, request{run: "x", seq: 2})
	report := request{run: "x", seq: 2, states: 130}.header()
	report.Lost = 500
	if c.send(report, saved); c.apply(report).isNew() || len(c.Notices) != 1 || c.Notices[0].Lost != 500 {
		t.Errorf("the notices are %+v", c.Notices)
	}
}

func TestALossUnderAGivenUpSeqReachesBackToTheBatchBeforeIt(t *testing.T) {
	for seed := range uint64(200) {
		c, r := newIncident(t, 0), rand.New(rand.NewPCG(seed, 0))
		sent := func(seq int) request {
			return request{run: "x", seq: uint64(seq), since: 100, flows: []int{100 + 50*seq}}
		}
		first := 1 + r.IntN(2)
		for seq := 1; seq < first+3; seq++ {
			if seq < first {
				c.play(sent(seq))
			} else {
				c.play(request{run: "x", seq: uint64(seq)})
			}
		}
		lossy := first + r.IntN(3)
		for _, n := range r.Perm(5) {
			h := sent(first + n).header()
			if first+n == lossy {
				h.Lost = 500
			}
			c.send(h, saved, sent(first+n).flows...)
		}
		if !c.Notices.Cover(control.NewNotice(control.FlowsLost, "a", progress.Span{From: at(50 + 50*lossy), To: at(100 + 50*lossy)})) {
			t.Fatalf("seed %d: a loss in batch %d gives %s", seed, lossy, describe(c.Notices))
		}
	}
}

func TestAHeartbeatsLossReachesBackToWhereItsSenderHadGot(t *testing.T) {
	for since, want := range map[int]string{920: "flows_lost a 920-1010", 100: "flows_lost a 990-1010"} {
		c := newIncident(t, 0)
		c.play(request{run: "x", seq: 1, since: 100, flows: []int{920}}, request{run: "x", seq: 2, since: since, flows: []int{990}})
		overtaken := request{run: "x", since: since}.header()
		overtaken.Lost = 500
		c.send(overtaken, saved)
		c.wantNotices(want)
	}
}

func TestALossThatANodeHeldUpIsMarkedUntilItCame(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "x", since: 900, states: 950})
	held := request{run: "x", since: 900, states: 950}.header()
	held.Lost, held.Clock = 500, HeldUpClock
	c.send(held, saved)
	c.wantNotices("flows_lost a 950-1010")
}
