package replica

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
)

func TestEveryNodeNamesAFullDisk(t *testing.T) {
	c := newCluster(t, 1, 3)
	full := c.nodes[2]
	full.Disk.SetCapacity(full.Disk.Used() + 1)
	c.Run(3 * time.Second)
	for _, n := range c.nodes {
		c.wantProblem(n, "node node-2 is short of disk")
	}
	full.Disk.SetCapacity(0)
	c.verify()
}

func TestExhaustedDisksTakeTheLargeEntriesThatNeedThem(t *testing.T) {
	c := newCluster(t, 1, 3)
	for _, n := range c.nodes {
		n.Disk.SetCapacity(n.Disk.Used() + 200<<10)
	}
	c.Run(3 * time.Second)
	if err := c.await(func(done func(error)) { c.submit(c.nodes[0], filer, 30_000, done) }); err != nil {
		t.Fatal(err)
	}
}

// keepLarge has the keeper keep entries of so many bytes.
func (c *cluster) keepLarge(bytes int) {
	c.t.Helper()
	for range keptEntries - 5 {
		if err := c.await(func(done func(error)) { c.submit(c.nodes[0], keeper, bytes, done) }); err != nil {
			c.t.Fatal(err)
		}
	}
	c.Run(3 * time.Second)
}

func TestARetiredStoreMakesRoomForTheNewOne(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.keepLarge(100_000)
	n := c.nodes[2]
	n.Disk.SetCapacity(n.Disk.Used() + 1200<<10)
	n.Kill()
	n.Disk.Corrupt("identity", 5)
	c.start(n)
	c.verifyKept()
}

func TestTheReserveGrowsWithTheLogThatIsKept(t *testing.T) {
	c := newCluster(t, 1, 3)
	n := c.nodes[0]
	pressed := func() bool {
		n.Disk.SetCapacity(n.Disk.Used() + 12*c.config.SegmentBytes)
		c.Run(time.Second)
		defer n.Disk.SetCapacity(0)
		return n.host.Pressure() != nil
	}
	if c.keepLarge(10_000); pressed() {
		t.Fatal("a short log is under pressure")
	}
	if c.keepLarge(800_000); !pressed() {
		t.Fatal("a long log has no more room set aside")
	}
}

// pinLog leaves one follower with a log that the keeper pins, on a disk that is exhausted.
func pinLog(t *testing.T) (*cluster, *node) {
	c := newCluster(t, 1, 3, func(c *Config) { c.SegmentBytes, c.DiskBudget = 1<<20, 1<<30 })
	c.keepLarge(1 << 20)
	n := c.others(c.leaderOf(keeper))[0]
	if n == c.nodes[0] {
		n = c.others(c.leaderOf(keeper))[1]
	}
	n.Disk.SetCapacity(n.Disk.Used() + 3<<20)
	c.Run(3 * time.Second)
	return c, n
}

func (c *cluster) trickle(g GroupID, entries int) {
	c.t.Helper()
	for range entries {
		if err := c.await(func(done func(error)) { c.submit(c.nodes[0], g, 100_000, done) }); err != nil {
			c.t.Fatal(err)
		}
		c.Run(time.Second)
	}
}

func (c *cluster) releaseLog() {
	c.t.Helper()
	c.trickle(keeper, 2*keptEntries)
	c.Run(time.Minute)
	c.verifyKept()
}

func TestALoneExhaustedDiskIsFreedWhenItsEntriesAreReleased(t *testing.T) {
	c, _ := pinLog(t)
	c.releaseLog()
}

func TestALoneExhaustedDiskKeepsRoomToBeFreed(t *testing.T) {
	c, n := pinLog(t)
	c.trickle(everywhere, 50)
	if free := n.host.Status().Disk.Free; free < 1<<20 {
		t.Fatalf("entries that others could commit have left %d bytes", free)
	}
	c.releaseLog()
}

// missEntries has the others commit so many entries of 400 KiB without a follower whose disk is exhausted.
// It then kills the other follower.
func missEntries(t *testing.T, entries int) (c *cluster, leader, away *node) {
	c = newCluster(t, 1, 3, func(c *Config) { c.SegmentBytes, c.DiskBudget, c.SnapshotBytes = 1<<20, 1<<30, 1<<30 })
	leader = c.leaderOf(filer)
	full, away := c.others(leader)[0], c.others(leader)[1]
	full.Disk.SetCapacity(full.Disk.Used() + 3<<20)
	c.Run(3 * time.Second)
	for range entries {
		if err := c.await(func(done func(error)) { c.submit(leader, filer, 400<<10, done) }); err != nil {
			t.Fatal(err)
		}
	}
	away.Kill()
	c.Run(10 * time.Second)
	return c, leader, away
}

func TestAnExhaustedDiskIsNotFilledByWhatItMissed(t *testing.T) {
	c, leader, away := missEntries(t, 30)
	c.write(leader, everywhere, 1)
	c.start(away)
	for _, g := range c.groups() {
		c.write(leader, g, 1)
	}
}

// The node that returns with an empty disk can join the group only with the exhausted one's vote.
func TestAnExhaustedDiskMakesUpAllThatFits(t *testing.T) {
	c, leader, away := missEntries(t, 5)
	away.SetDisk(sim.NewDisk())
	c.start(away)
	c.write(leader, filer, 1)
}

func TestAnExhaustedDiskMakesUpALittleForAQuorum(t *testing.T) {
	c, leader, _ := missEntries(t, 1)
	c.write(leader, filer, 1)
}

// Its backlog comes faster than the disk is looked at.
func TestADiskThatIsFreedToJustOverItsLimitKeepsItsReserve(t *testing.T) {
	c, leader, away := missEntries(t, 30)
	c.start(away)
	c.Run(10 * time.Second)
	full := c.others(leader)[0]
	if full == away {
		full = c.others(leader)[1]
	}
	before := full.host.Status().Disk.WrittenBytes
	full.Disk.SetCapacity(full.Disk.Used() + 5<<20)
	c.Run(5 * time.Second)
	// It may go a segment past the limit of 4 MiB, and then by one append.
	if taken := full.host.Status().Disk.WrittenBytes - before; taken < 1<<20 || taken > 3<<20+1<<19 {
		t.Errorf("it took %d bytes of its backlog", taken)
	}
	full.Disk.SetCapacity(0)
	c.verify()
}

// Its leader would refuse bulk writes for good, since those refusals keep the disk from being exhausted.
func TestALeaderWhoseDiskAloneIsNearlyFullHandsOver(t *testing.T) {
	c := newCluster(t, 1, 3)
	short := c.leaderOf(keeper)
	short.Disk.SetCapacity(short.Disk.Used() + 300<<10)
	c.Run(10 * time.Second)
	for range 10 {
		c.Run(3 * time.Second)
		if leader := c.leaderOf(keeper); short.host.Pressure() == nil || leader == short || leader.host.Pressure() != nil {
			t.Fatalf("%s leads with %v, and the short disk has %v", leader.Addr, leader.host.Pressure(), short.host.Pressure())
		}
	}
	short.Disk.SetCapacity(0)
	if c.Run(10 * time.Second); c.leaderOf(keeper) != short {
		t.Error("the lead has not come back")
	}
}
