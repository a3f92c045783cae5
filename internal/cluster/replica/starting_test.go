package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/roster"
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

func TestASilenceThatWasRecordedWithNoTimeGetsOne(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.rosterLeader()
	gone := c.others(leader)[0]
	store := gone.storeID()
	gone.Crash()
	c.Run(10 * time.Second)
	if err := c.await(func(done func(error)) {
		leader.host.command(roster.Command{Presence: &roster.Presence{Store: store, Silent: true}}, done)
	}); err != nil {
		t.Fatal(err)
	}
	c.Run(2 * time.Second)
	if m, _ := c.view().Holder(store); !m.Silent || m.SilentSince == 0 {
		t.Errorf("the member is %+v", m)
	}
}
