package replica

import (
	"slices"
	"testing"
	"time"
)

func TestARestartedNodesStatusHasGroupsToCatchUpWith(t *testing.T) {
	c := newCluster(t, 1, 3)
	n := c.newNode()
	c.start(n)
	c.settle()
	c.restart(n)
	ready := false
	c.RunUntil(10*time.Second, func() bool {
		s := n.host.Status()
		ready = s.Ready
		return ready
	})
	if groups := n.host.Status().Groups; !ready || !slices.ContainsFunc(groups, func(g GroupStatus) bool { return !g.Current }) {
		t.Errorf("ready: %v, with %+v", ready, groups)
	}
}
