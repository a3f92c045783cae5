package replica

import (
	"testing"
	"time"
)

// Their uptimes have stood still, as after a laptop's sleep.
func TestNodesThatResumeTogetherGoByTheirWallClocks(t *testing.T) {
	for _, of := range []struct{ nodes, suspended int }{{3, 2}, {3, 3}, {5, 3}, {6, 6}} {
		c := newCluster(t, 1, of.nodes)
		sleepers := c.nodes[of.nodes-of.suspended:]
		for _, n := range sleepers {
			n.Pause()
		}
		c.Run(time.Minute)
		for _, n := range sleepers {
			n.Leap(-time.Minute)
			n.SetClockSkew(0)
			n.Resume()
		}
		n := c.nodes[of.nodes-1]
		if !c.confirms(n) {
			t.Fatalf("%+v: its clock is not confirmed", of)
		}
		c.wantRightClock(n)
	}
}
