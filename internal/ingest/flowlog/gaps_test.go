package flowlog

import (
	"fmt"
	"testing"
)

func TestRunsThatEachLackTheirStartHoldProgressOnlyForTheirWait(t *testing.T) {
	c := newIncident(t, 0)
	for i := range 8 {
		c.play(request{run: fmt.Sprint(i), seq: 2, flows: []int{205 + 100*i}})
		if c.pass(99, false); i < 2 {
			if c.Sources[0].Progress > 0 {
				t.Fatal("a missing seq was not awaited")
			}
		}
	}
	if got := c.Sources[0].Progress; got < at(505) || got > at(605) {
		t.Errorf("progress is %v, want it 100 s behind the last gap that has had its wait", got.UTC())
	}
}
