package replica

import (
	"fmt"
	"testing"
	"time"
)

// powerCutOver cuts all power, and damages an entry of a node's log.
func (c *cluster) powerCutOver(n *node, g GroupID, index uint64) {
	at := n.host.loop.Store.Group(g).Log.Location(index)
	name := n.segment(at.Segment)
	for _, n := range c.nodes {
		n.Crash()
	}
	n.Disk.Corrupt(name, uint64(at.Offset))
	c.Heal()
	for _, n := range c.nodes {
		c.start(n)
	}
}

func TestAGroupGoesOnWithoutAnUncommittedEntryThatCannotBeRead(t *testing.T) {
	for _, g := range []GroupID{keeper, filer, everywhere} {
		t.Run(fmt.Sprint(g), func(t *testing.T) {
			c := keepingCluster(t)
			n := c.leaderOf(g)
			// The roster then has a lagging copy on record, so it lets no store be given up.
			c.isolate(c.others(n)[0])
			c.Run(5 * time.Second)
			last := n.host.loop.Store.Group(g).Log.Last().Index
			c.isolate(n)
			for range 30 {
				c.submit(n, g, 10_000, func(error) {})
				c.Run(5 * time.Millisecond)
			}
			c.powerCutOver(n, g, last+2)
			c.verifyKept()
		})
	}
}

func TestAStormThatLeavesATailOnOneDamagedDiskEnds(t *testing.T) {
	s := newStorm(t, 417)
	s.rage(25)
	s.verify()
}

// Two disks have failed, and the leader knows that the entry was committed.
func TestAGroupWaitsRatherThanDropACommittedEntryThatCannotBeRead(t *testing.T) {
	c := keepingCluster(t)
	n := c.leaderOf(keeper)
	forgetful, lagging := c.others(n)[0], c.others(n)[1]
	last := n.host.loop.Store.Group(keeper).Log.Last().Index
	c.isolate(lagging)
	old := forgetful.Disk.Clone()
	c.fill(keeper, 30)
	c.Run(5 * time.Second)
	forgetful.Crash()
	forgetful.SetDisk(old)
	c.powerCutOver(n, keeper, last+2)
	c.Run(time.Minute)
	if c.tryWrite(lagging, keeper) == nil {
		t.Fatal("the group went on\n", c.describe())
	}
}
