package replica

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// The entries are several times what the disks have room for.
func TestAGroupThatKeepsNoEntriesGoesOnBehindAPinnedLogOnExhaustedDisks(t *testing.T) {
	c := newCluster(t, 1, 3, func(c *Config) { c.SegmentBytes, c.DiskBudget = 1<<20, 1<<30 })
	c.keepLarge(1 << 20)
	for _, n := range c.nodes {
		n.Disk.SetCapacity(n.Disk.Used() + 3<<20)
	}
	c.Run(3 * time.Second)
	for round := range 6 {
		for range 500 {
			c.write(c.nodes[0], everywhere, 1)
			c.Run(100 * time.Millisecond)
		}
		n := c.nodes[round%len(c.nodes)]
		if free := n.host.Status().Disk.Free; free < 1<<20 {
			t.Fatalf("after round %d, %d bytes are free", round, free)
		}
		n.Crash()
		c.start(n)
		c.Run(10 * time.Second)
	}
	for _, n := range c.nodes {
		n.Disk.SetCapacity(0)
	}
	c.verifyKept()
}

// Each election writes an entry that the keeper keeps, among many that nobody needs.
func TestElectionsDoNotUseUpAnExhaustedDisk(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newCluster(t, 1, 3, func(c *Config) { c.SegmentBytes, c.DiskBudget = 16<<20, 1<<30 })
	c.keepLarge(10_000)
	for _, n := range c.nodes {
		n.Disk.SetCapacity(n.Disk.Used() + 60<<20)
	}
	// work returns the least that the first node's disk held.
	work := func(entries int) int64 {
		least := c.nodes[0].Disk.Used()
		for range entries {
			c.write(c.nodes[0], everywhere, 1)
			c.Run(10 * time.Millisecond)
			least = min(least, c.nodes[0].Disk.Used())
		}
		return least
	}
	work(5000) // This uses up the large segment.
	before := work(600)
	const elections = 10
	for range elections {
		leader := c.leaderOf(keeper)
		leader.Pause()
		c.Run(3 * time.Second)
		leader.Resume()
		c.Run(2 * time.Second)
		work(300)
	}
	if taken := work(600) - before; taken > elections*200<<10 {
		t.Errorf("%d elections take %d bytes", elections, taken)
	}
	for _, n := range c.nodes {
		n.Disk.SetCapacity(0)
	}
	c.verifyKept()
}
