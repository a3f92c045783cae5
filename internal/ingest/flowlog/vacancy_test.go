package flowlog

import (
	"testing"

	"github.com/leasemap/leasemap/api"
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
