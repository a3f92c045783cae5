package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
)

func (c *cluster) restart(nodes ...*node) {
	for _, n := range nodes {
		n.Crash()
	}
	for _, n := range nodes {
		c.start(n)
	}
}

func TestRestartsNeedNoNodeThatIsRecordedAsOut(t *testing.T) {
	for _, nodes := range []int{3, 7} {
		c := newCluster(t, 1, nodes)
		gone := c.nodes[0]
		gone.Kill()
		c.Run(10 * time.Second)
		for _, restarted := range [][]*node{c.nodes[1:2], c.nodes[2:3], c.nodes[1:2], c.nodes[1:]} {
			c.restart(restarted...)
			began := c.Elapsed()
			for _, g := range c.groups() {
				c.write(restarted[0], g, 1)
			}
			if took := c.Elapsed() - began; took > 5*time.Second {
				t.Fatalf("with %d nodes, a restart of %d took %v", nodes, len(restarted), took)
			}
		}
		c.start(gone)
		c.verify()
	}
}

func TestAFenceAnswersForAWriteThatOnlyTheOutNodeStillHas(t *testing.T) {
	c := newCluster(t, 1, 3)
	gone := c.leaderOf(keeper)
	forgetful, lagging := c.others(gone)[0], c.others(gone)[1]
	c.isolate(lagging)
	before := forgetful.Disk.Clone()
	c.write(gone, keeper, 1)
	promised := forgetful.host.loop.Store.Group(keeper).Log.Last()
	gone.Kill()
	// Only this group stands still, so that the write gets no further.
	forgetful.host.driver.Halt(keeper)
	c.Heal()
	c.Run(10 * time.Second)

	c.restart(forgetful)
	if !c.RunUntil(time.Second, func() bool { return forgetful.host.loop.Stage >= loop.Passing }) {
		t.Fatal("it waits for the node that is out")
	}
	if last := forgetful.host.loop.Store.Group(keeper).Log.Last(); last != promised || !lagging.host.loop.Store.Group(keeper).Log.Last().Less(promised) {
		t.Fatalf("it would vote for a log that ends at %v, and it acknowledged %v", last, promised)
	}
	c.carryOnWithout(gone, forgetful, before)
}

// An old disk passes its check, and the only node that has the write dies before it can catch up.
func TestAFenceKeepsTheFloorThatAnOldDiskHadNotReached(t *testing.T) {
	c := newCluster(t, 1, 3)
	gone, forgetful, lagging := forgetOneWrite(c)
	for _, n := range c.nodes {
		c.start(n)
	}
	c.RunUntil(time.Second, func() bool {
		return forgetful.host.loop.Stage >= loop.Passing && lagging.host.loop.Stage >= loop.Passing
	})
	gone.Kill()
	c.Run(15 * time.Second)
	c.restart(forgetful, lagging)
	c.Run(8 * time.Second)
	if forgetful.host.loop.Stage != loop.Running {
		t.Fatal("it waits for the node that is out\n", c.describe())
	}
	_ = c.tryWrite(forgetful, keeper)
	c.start(gone)
	c.verify()
}

func TestANodeThatIsBackCountsOnlyOnceItsKeepersKnow(t *testing.T) {
	c := newCluster(t, 1, 3)
	back, b, keeperNode := c.nodes[0], c.nodes[1], c.nodes[2]
	c.isolate(back)
	c.Run(10 * time.Second)
	c.Heal()
	c.isolate(keeperNode)
	c.Run(10 * time.Second)
	if err := c.tryWrite(b, keeper); err == nil || !slices.Equal(b.host.Status().WaitingFor, []string{keeperNode.Addr}) {
		t.Fatalf("a write gave %v, and the node says %q", err, b.host.Status().Waiting)
	}

	// An empty disk in the keeper's place lets the others go on, and take it in.
	keeperNode.Kill()
	keeperNode.SetDisk(sim.NewDisk())
	c.Heal()
	c.start(keeperNode)
	c.verify()
}

func TestARestartWaitsAgainOnceAFenceIsLifted(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.isolate(c.nodes[0])
	c.Run(10 * time.Second)
	c.Heal()
	c.verify()
	c.nodes[0].Kill()
	c.restart(c.nodes[1])
	c.Run(time.Minute)
	if s := c.nodes[1].host.Status(); s.Ready || !slices.Equal(s.WaitingFor, []string{"node-0"}) {
		t.Fatalf("it says %+v", s)
	}
}

// A node restarts while its keeper is still syncing its fence. Were it to count the fenced peer
// at once, the fence would later excuse that peer, though they had made a write together.
func TestAFenceThatWasStillBeingSyncedExcusesNoOldDisk(t *testing.T) {
	for seed := uint64(1); seed <= 5; seed++ {
		c := newCluster(t, seed, 3)
		back := c.leaderOf(keeper)
		forgetful, slow := c.others(back)[0], c.others(back)[1]
		c.isolate(back)
		if !c.RunUntil(time.Minute, func() bool { return forgetful.host.check.Out() != 0 }) {
			t.Fatal("no fence went up")
		}
		slow.Disk.SetSyncDelay(2 * time.Second)
		c.Run(250 * time.Millisecond)
		slow.Disk.SetSyncDelay(0)
		c.Heal()
		c.restart(forgetful)
		if !c.RunUntil(time.Minute, func() bool { return forgetful.host.loop.Stage >= loop.Passing }) {
			t.Fatal("the check did not pass")
		}

		c.isolate(slow)
		c.Run(3500 * time.Millisecond)
		old := forgetful.Disk.Clone()
		_ = c.tryWrite(back, keeper)
		c.carryOnWithout(back, forgetful, old)
	}
}

// carryOnWithout kills a node and puts an old disk into another. It gives the two that are left
// every chance to overwrite what they lack, and then checks that they have not.
func (c *cluster) carryOnWithout(gone, forgetful *node, old *sim.Disk) {
	c.t.Helper()
	gone.Kill()
	forgetful.Crash()
	forgetful.SetDisk(old)
	c.Heal()
	c.start(forgetful)
	c.Run(8 * time.Second)
	_ = c.tryWrite(forgetful, keeper)
	c.Run(time.Second)
	c.start(gone)
	c.verify()
}
