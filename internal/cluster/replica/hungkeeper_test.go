package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/roster"
)

func TestTheWaitForAKeeperWithAHungDiskIsNamedAndCanBeOverridden(t *testing.T) {
	c := newCluster(t, 1, 3)
	back, waiting, hung := c.nodes[0], c.nodes[1], c.nodes[2]
	c.isolate(back)
	c.Run(10 * time.Second)
	hung.HangDisk(time.Minute)
	c.Heal()
	c.Run(10 * time.Second)
	if err := c.tryWrite(waiting, keeper); err == nil || !slices.Equal(waiting.host.Status().WaitingFor, []string{hung.Addr}) {
		t.Fatalf("a write gave %v, and the node says %q", err, waiting.host.Status().Waiting)
	}
	c.wantProblem(waiting, "counts once "+hung.Addr+" has recorded that")
	if err := c.await(func(done func(error)) { waiting.host.Override("", done) }); err != nil {
		t.Fatal(err)
	}
	c.Run(10 * time.Second)
	if err := c.tryWrite(waiting, keeper); err != nil {
		t.Fatal(err, "\n", c.describe())
	}
	c.Run(time.Minute)
	c.verify()
}

func TestARestartedNodeThatIsHeldOutByAHungDiskSaysSo(t *testing.T) {
	c := newCluster(t, 1, 3)
	id, _ := c.nodes[0].host.Leader(roster.Group)
	leader := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.host.Status().Node == id })]
	back, hung := c.others(leader)[0], c.others(leader)[1]
	back.Kill()
	c.Run(10 * time.Second)
	hung.HangDisk(time.Minute)
	c.start(back)
	c.Run(10 * time.Second)
	for range 10 {
		c.Run(time.Second)
		c.wantProblem(back, hung.Addr)
	}
}
