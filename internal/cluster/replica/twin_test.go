package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// stopAsEarlierRelease is stopForUpgrade in a cluster that release 0.4.0 founded.
func (c *cluster) stopAsEarlierRelease() []*sim.Disk {
	c.t.Helper()
	for _, n := range c.nodes {
		n.Kill()
		identity, _, err := store.ReadIdentity(n.Disk)
		if err != nil {
			c.t.Fatal(err)
		}
		for i := range identity.View.Groups {
			identity.View.Groups[i].VotersSince = 0
		}
		if err := identity.Save(n.Disk); err != nil {
			c.t.Fatal(err)
		}
	}
	return c.stopForUpgrade()
}

// stopForUpgrade stops all nodes, and returns copies of their disks, marked as an earlier release's.
func (c *cluster) stopForUpgrade() []*sim.Disk { return c.stopAt(5) }

// stopAt is stopForUpgrade with the version to mark them with.
func (c *cluster) stopAt(version compat.Version) (disks []*sim.Disk) {
	c.t.Helper()
	for _, n := range c.nodes {
		n.Kill()
		env, _ := n.Boot()
		identity, err := platform.ReadFile(env.FS(), "identity")
		if err == nil {
			identity[0] = byte(version)
			err = platform.WriteFile(env.FS(), "identity", identity)
		}
		if err != nil {
			c.t.Fatal(err)
		}
		n.Kill()
		disks = append(disks, n.Disk.Clone())
	}
	return disks
}

// twins returns the disks of two clusters that share all their IDs, as two restores of one backup by release 0.4.0 do.
func (c *cluster) twins(writes [2]int) (disks [2][]*sim.Disk) {
	var restored []*sim.Disk
	for _, n := range c.nodes {
		n.Kill()
		restored = append(restored, n.Disk.Clone())
	}
	for twin := range disks {
		c.oracle = newOracle()
		for i, n := range c.nodes {
			n.SetDisk(restored[i].Clone())
			c.start(n)
		}
		c.settle()
		c.write(c.nodes[0], keeper, writes[twin])
		disks[twin] = c.stopAsEarlierRelease()
	}
	return disks
}

func TestAFounderOfATwinClusterIsRefused(t *testing.T) {
	for _, writes := range [][2]int{{200, 5}, {5, 5}, {5, 200}} {
		for _, atTheUpgrade := range []bool{true, false} {
			c := newCluster(t, 1, 3)
			c.restore(0)
			before, n := c.stores(), c.nodes[2]
			disks := c.twins(writes)
			for round := 0; round < 2 && !atTheUpgrade; round++ {
				for _, n := range c.nodes {
					c.start(n)
				}
				c.settle()
				for _, n := range c.nodes {
					n.Crash()
				}
			}
			own := n.Disk
			n.SetDisk(disks[0][2].Clone())
			for _, n := range c.nodes[1:] { // Nothing yet says which of the two is the twin.
				c.start(n)
			}
			c.Run(10 * time.Second)
			if waiting := n.host.Status().Waiting; !strings.HasPrefix(waiting, "refusing") || !strings.Contains(waiting, "another restore") {
				t.Fatalf("writes %v, at the upgrade %v: the twin is %q", writes, atTheUpgrade, waiting)
			}
			n.Kill()
			n.SetDisk(own)
			c.start(n)
			c.start(c.nodes[0])
			if c.verify(); !slices.Equal(before, c.stores()) {
				t.Fatalf("writes %v, at the upgrade %v: the stores were %x, and are %x", writes, atTheUpgrade, before, c.stores())
			}
			c.wantRebuiltFrom(disks[0][2], before)
		}
	}
}

// wantRebuiltFrom starts the third node on a disk that it must give up, at no cost to the others.
func (c *cluster) wantRebuiltFrom(disk *sim.Disk, before []roster.StoreID) {
	c.t.Helper()
	n := c.nodes[2]
	n.Kill()
	n.SetDisk(disk)
	c.start(n)
	c.verify()
	if now := c.stores(); !slices.Equal(before[:2], now[:2]) || before[2] == now[2] {
		c.t.Errorf("the stores were %x, and are %x", before, now)
	}
}

func TestATwinThatIsThereAtTheUpgradeGivesWayToAllTheOthers(t *testing.T) {
	for _, writes := range [][2]int{{200, 5}, {5, 5}, {5, 200}} {
		c := newCluster(t, 1, 3)
		c.restore(0)
		before := c.stores()
		disks := c.twins(writes)
		c.start(c.nodes[0])
		c.start(c.nodes[1])
		c.wantRebuiltFrom(disks[0][2], before)
	}
}

func TestADiskFromBeforeARestartAndTheUpgradeCatchesUp(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.restore(5)
	before := c.stores()
	var unmarked []*sim.Disk
	for _, n := range c.nodes {
		n.Kill()
		unmarked = append(unmarked, n.Disk.Clone())
	}
	image := c.stopAsEarlierRelease()[2]
	runOn := func(disks []*sim.Disk) {
		for i, n := range c.nodes {
			n.SetDisk(disks[i])
			c.start(n)
		}
		c.settle()
		c.write(c.nodes[0], keeper, 5)
	}
	runOn(unmarked)
	runOn(c.stopAsEarlierRelease())
	c.wantRebuiltFrom(image, before)
}

func TestAFounderThatMissedARestartAndTheUpgradeKeepsItsStore(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.restore(5)
	before, late := c.stores(), c.nodes[2]
	late.Kill()
	c.Run(20 * time.Second)
	c.nodes[1].Kill()
	c.start(c.nodes[1])
	c.write(c.nodes[0], keeper, 5)
	c.stopAsEarlierRelease()
	for _, n := range c.nodes {
		c.start(n)
		c.Run(5 * time.Second)
	}
	if c.verify(); !slices.Equal(before, c.stores()) {
		t.Errorf("the stores were %x, and are %x", before, c.stores())
	}
}

func TestAnOverrideJoinsTwoDisksThatShareNoBoot(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.restore(5)
	a, gone, late := c.nodes[0], c.nodes[1], c.nodes[2]
	late.Kill()
	c.Run(20 * time.Second)
	gone.Kill()
	c.start(gone)
	c.write(a, keeper, 5)
	c.stopAsEarlierRelease()
	c.start(a)
	c.start(late)
	c.Run(10 * time.Second)
	if health := strings.Join(a.host.Health(), "\n"); !strings.Contains(health, "another restore") {
		t.Fatalf("it says:\n%s", health)
	}
	for range 3 { // For the refusal, and then for each wait for the node that is gone.
		for _, n := range []*node{a, late} {
			_ = c.await(func(done func(error)) { n.host.Override("", done) })
			c.Run(10 * time.Second)
		}
	}
	c.write(late, keeper, 1)
}

func TestARestoreWithItsOwnIDRefusesNobodyAfterTheUpgrade(t *testing.T) {
	c := restoreInZones(t, 1, "abcde", false)
	c.settle()
	for _, n := range c.nodes[3:] {
		if err := c.await(func(done func(error)) { c.nodes[0].host.Drain(n.Addr, done) }); err != nil {
			t.Fatal(err)
		}
		c.settle()
		n.Kill()
		c.Run(10 * time.Second)
	}
	for _, n := range c.nodes[:3] {
		c.restart(n)
		c.settle()
	}
	c.stopForUpgrade()
	for _, n := range c.nodes {
		c.start(n)
		c.Run(5 * time.Second)
	}
	c.verify()
	for _, m := range c.view().Members {
		if len(m.Former) > 0 {
			t.Errorf("%s has given up its store", m.Name)
		}
	}
}

// Release 0.5.1 made each older store's lineage, and its own stores need none.
func TestAStoreFromAfterLineagesBeganGetsNoNewOne(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.settle()
	c.stopAt(store.FirstWithLineage)
	for _, n := range c.nodes {
		c.start(n)
	}
	c.verify()
	for _, n := range c.nodes {
		if identity, earlier, err := store.ReadIdentity(n.Disk); err != nil || earlier || len(identity.Lineage.Boots) > 0 {
			t.Errorf("%s has %+v, and is an earlier release's: %v, %v", n.Addr, identity.Lineage, earlier, err)
		}
	}
}
