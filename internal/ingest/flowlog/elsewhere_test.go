package flowlog

import "testing"

func TestARunWatchesNoTimeBeforeTheBatchesThatThisLogHas(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "x", seq: 7, since: 10, flows: []int{65}, states: 60})
	c.wantWatched("60-70 60-")
	c.play(request{run: "x", seq: 1, since: 10, flows: []int{15}})
	c.wantWatched("10-70 60-")
}

func TestTimeThatARunSentElsewhereIsMarked(t *testing.T) {
	c := newIncident(t, 0)
	c.play(request{run: "x", seq: 1, since: 10, flows: []int{15}, states: 20}, request{run: "x", since: 20, states: 30})
	c.wantNotices("")
	c.play(request{run: "x", since: 70, states: 80})
	c.wantNotices("flows_lost a 30-70")
}
