package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/testkit/inittest"
)

// seed gives a node the disk that a restore from origin would, for the first three nodes.
func (c *cluster) seed(n *node, origin string) {
	c.t.Helper()
	var founders []roster.Member
	for _, f := range c.nodes[:3] {
		founders = append(founders, roster.Member{Name: f.Addr, PeerAddr: f.Addr})
	}
	c.seedFor(n, origin, founders)
}

func (c *cluster) seedFor(n *node, origin string, founders []roster.Member) {
	c.t.Helper()
	n.Kill()
	n.SetDisk(sim.NewDisk())
	env, _ := n.Boot()
	f, err := NewFounding(env, origin, n.Addr, founders, []KindSpec{
		{Kind: kindEverywhere, Name: "everywhere", Everywhere: true, Count: 1},
		{Kind: kindKeeper, Name: "keeper", PerNode: true}, {Kind: kindFiler, Name: "filer", Count: 2},
	})
	if err == nil {
		err = c.await(f.Finish)
	}
	if err != nil {
		c.t.Fatal(err)
	}
	n.Kill()
}

// restore puts a new cluster in place of the first three nodes, and has it take some writes.
func (c *cluster) restore(writes int) {
	c.t.Helper()
	for _, n := range c.nodes[:3] {
		c.seed(n, "monday")
	}
	c.oracle = newOracle()
	for _, n := range c.nodes[:3] {
		c.start(n)
	}
	c.settle()
	c.write(c.nodes[0], keeper, writes)
}

func (c *cluster) stores() (ids []roster.StoreID) {
	for _, n := range c.nodes[:3] {
		ids = append(ids, n.host.loop.Store.ID)
	}
	return ids
}

func TestNodeOfAnEarlierRestoreHarmsNobody(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.restore(200)
	n := c.nodes[2]
	rehearsal, earlier := c.view().Cluster, n.Disk.Clone()
	c.restore(5)
	if c.view().Cluster == rehearsal {
		t.Error("two restores made clusters with one ID")
	}
	before, present := c.stores(), n.Disk
	n.Kill()
	n.SetDisk(earlier)
	c.start(n)
	c.Run(10 * time.Second)
	n.Kill()
	n.SetDisk(present)
	c.start(n)
	c.verify()
	if after := c.stores(); !slices.Equal(before, after) {
		t.Errorf("the stores were %x, and are %x", before, after)
	}
}

func TestRestoredDisksWaitForFoundersOfTheirOwnRestore(t *testing.T) {
	for name, spoil := range map[string]func(*cluster, *node){
		"it still runs the earlier cluster": func(*cluster, *node) {},
		"it has another backup":             func(c *cluster, n *node) { c.seed(n, "tuesday"); c.start(n) },
		"it is empty":                       func(c *cluster, n *node) { n.Kill(); n.SetDisk(sim.NewDisk()); c.start(n) },
	} {
		c := newCluster(t, 1, 3)
		c.restore(5)
		odd := c.nodes[2]
		for _, n := range c.others(odd) {
			c.seed(n, "monday")
		}
		spoil(c, odd)
		for _, n := range c.others(odd) {
			c.start(n)
		}
		c.Run(20 * time.Second)
		for _, n := range c.others(odd) {
			if w := n.host.Status().Waiting; !strings.Contains(w, odd.Addr+"; each must be restored from the same backup") {
				t.Fatalf("%s: %s is %q", name, n.Addr, w)
			}
		}
		c.seed(odd, "monday")
		c.oracle = newOracle()
		c.start(odd)
		c.Run(50 * time.Millisecond)
		for _, n := range c.nodes { // Part way through the founding.
			n.Crash()
			c.start(n)
		}
		c.verify()
	}
}

// Up to release 0.4.0, two restores of one archive shared their IDs. Here the stranger has
// those too, and has seen later writes of the founders.
func TestNoStoreIsGivenUpOnAStrangersWord(t *testing.T) {
	c := newCluster(t, 1, 3)
	var early []*sim.Disk
	for _, n := range c.nodes {
		n.Kill()
		early = append(early, n.Disk.Clone())
		c.start(n)
	}
	stranger := c.newNode()
	c.start(stranger)
	c.settle()
	c.write(stranger, keeper, 200)
	c.Run(time.Second)
	for _, n := range c.nodes {
		n.Kill()
	}
	c.oracle = newOracle()
	for i, disk := range early {
		c.nodes[i].SetDisk(disk)
		c.start(c.nodes[i])
	}
	c.settle()
	before := c.stores()
	c.start(stranger)
	c.Run(10 * time.Second)
	if after := c.stores(); !slices.Equal(before, after) {
		t.Errorf("the stores were %x, and are %x", before, after)
	}
}

func TestASecondClusterTakesNoWriteOnceTheFirstReachesItsFounders(t *testing.T) {
	c := newCluster(t, 1, 3)
	for range 3 {
		c.start(c.newNode())
	}
	c.settle()
	founders, others := c.nodes[:3], c.nodes[3:]
	for _, n := range founders {
		if err := c.await(func(done func(error)) { others[0].host.Drain(n.Addr, done) }); err != nil {
			t.Fatal(err)
		}
		c.settle()
	}
	c.write(others[0], keeper, 5)
	restartEmpty := func() {
		for _, n := range founders {
			n.Kill()
			n.SetDisk(sim.NewDisk())
		}
		for _, n := range founders {
			c.start(n)
		}
	}
	c.Partition([]string{"node-0", "node-1", "node-2"}, []string{"node-3", "node-4", "node-5"})
	restartEmpty()
	inittest.Start(c.World, founders[0].host) // By mistake.
	c.Run(30 * time.Second)
	c.wantReady(founders[0])
	c.Heal()
	c.Run(5 * time.Second)
	for _, n := range founders {
		err := c.await(func(done func(error)) { c.submit(n, keeper, 1, done) })
		if health := strings.Join(n.host.Health(), "\n"); err == nil || !strings.Contains(health, "a member of two clusters") {
			t.Fatalf("a write to %s got %v, and it says:\n%s", n.Addr, err, health)
		}
	}
	c.write(others[0], keeper, 1)
	restartEmpty()
	c.verify()
}

func TestFoundersWithNewDisksRejoinTheLivingCluster(t *testing.T) {
	for _, leaderless := range []bool{false, true} {
		c := newCluster(t, 1, 3)
		for range 3 {
			c.start(c.newNode())
		}
		c.settle()
		founders, others := c.nodes[:3], c.nodes[3:]
		for _, n := range founders {
			if err := c.await(func(done func(error)) { others[0].host.Drain(n.Addr, done) }); err != nil {
				t.Fatal(err)
			}
			c.settle()
		}
		c.write(others[0], keeper, 5)
		id := c.view().Cluster
		for _, n := range founders {
			n.Kill()
			n.SetDisk(sim.NewDisk())
		}
		if leaderless {
			others[1].Pause()
			others[2].Pause()
		}
		c.Run(5 * time.Second)
		for _, n := range founders {
			c.start(n)
		}
		inittest.Start(c.World, founders[0].host) // By mistake.
		c.Run(30 * time.Second)
		for _, n := range founders {
			if identity, _, _ := store.ReadIdentity(n.Disk); identity.View != nil && identity.View.Cluster != id {
				t.Fatalf("leaderless %v: %s is in a second cluster", leaderless, n.Addr)
			}
		}
		others[1].Resume()
		others[2].Resume()
		c.verify()
	}
}
