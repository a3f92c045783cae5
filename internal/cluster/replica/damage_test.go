package replica

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// fill writes entries that are too large to stay cached.
func (c *cluster) fill(g GroupID, entries int) {
	c.t.Helper()
	for range entries {
		if err := c.await(func(done func(error)) { c.submit(c.live()[0], g, 10_000, done) }); err != nil {
			c.t.Fatal(err)
		}
	}
}

// keepingCluster has entries that its keeper needs, in segments that a start does not read.
func keepingCluster(t *testing.T) *cluster {
	c := newCluster(t, 1, 3)
	c.fill(keeper, keptEntries)
	c.settle()
	return c
}

func (n *node) storeID() roster.StoreID { return n.host.loop.Store.ID }

func (n *node) segment(s wal.Segment) string {
	return fmt.Sprintf("%s/%010d.wal", store.WALDir(n.storeID()), s)
}

// keptEntry returns where one is that the keeper needs.
func (n *node) keptEntry() (name string, offset uint64) {
	at := n.host.loop.Store.Group(keeper).Log.Location(10)
	return n.segment(at.Segment), uint64(at.Offset)
}

func (n *node) snapshotOf(g GroupID) string {
	s := n.host.loop.Store
	return path.Join(s.SnapshotDir(), s.Group(g).Snapshot.File)
}

func (c *cluster) wantProblem(n *node, part string) {
	c.t.Helper()
	if problems := n.host.Health(); !slices.ContainsFunc(problems, func(p string) bool { return strings.Contains(p, part) }) {
		c.t.Fatalf("%s does not say %q, but %q", n.Addr, part, problems)
	}
}

func (c *cluster) verifyKept() {
	c.t.Helper()
	c.verify()
	for _, n := range c.live() {
		if err := n.ledgers[keeper].checkKept(); err != nil {
			c.t.Fatalf("%s: %v", n.Addr, err)
		}
	}
}

func TestDamageThatNobodyReadsIsFound(t *testing.T) {
	for name, spoil := range map[string]func(*node){
		"a flipped bit": func(n *node) { n.Disk.Corrupt(n.keptEntry()) },
		"a bad sector": func(n *node) {
			name, offset := n.keptEntry()
			n.Disk.FailReads(name, int64(offset))
		},
		"a segment's head": func(n *node) { n.Disk.Corrupt(n.segment(n.host.loop.Store.WAL.Stats().First+2), 20) },
	} {
		t.Run(name, func(t *testing.T) {
			c := keepingCluster(t)
			n := c.others(c.leaderOf(keeper))[0]
			id := n.storeID()
			spoil(n)
			c.Run(90 * time.Second)
			if n.storeID() == id {
				t.Fatal("the store is still in use")
			}
			c.verifyKept()
		})
	}
}

func TestARunningNodeWritesADamagedSnapshotAndIdentityAgain(t *testing.T) {
	c := keepingCluster(t)
	c.fill(filer, 10)
	c.Run(3 * time.Minute)
	n := c.nodes[1]
	id := n.storeID()
	if !n.Disk.Corrupt(n.snapshotOf(filer), 3) || !n.Disk.Corrupt("identity", 3) {
		t.Fatal("nothing was damaged")
	}
	c.Run(90 * time.Second)
	if err := platform.Verify(n.Disk, n.snapshotOf(filer)); err != nil {
		t.Fatal(err)
	}
	n.Kill()
	c.start(n)
	if c.verify(); n.storeID() != id {
		t.Fatal("the store was given up")
	}
}

func TestADamagedStoreStaysWhileAnEmptyDiskNeedsItsVote(t *testing.T) {
	for _, emptied := range []int{0, 1} {
		c := keepingCluster(t)
		damaged := c.leaderOf(keeper)
		damaged.Kill() // That empties its cache.
		c.start(damaged)
		c.settle()
		c.Run(15 * time.Second)
		damaged.Disk.Corrupt(damaged.keptEntry())
		n := c.others(damaged)[emptied]
		n.Kill()
		n.SetDisk(sim.NewDisk())
		c.start(n)
		c.Run(90 * time.Second)
		c.verifyKept()
	}
}

func TestAStoreThatCannotStartItsMachinesVotesUntilAnotherNodeIsBack(t *testing.T) {
	for i := range 3 {
		c := keepingCluster(t)
		c.fill(everywhere, 10)
		c.fill(filer, 10)
		c.Run(2 * time.Second)
		damaged := c.nodes[i]
		absent, whole := c.others(damaged)[0], c.others(damaged)[1]
		id := damaged.storeID()
		absent.Kill()
		c.Run(10 * time.Second)
		damaged.Kill()
		for _, name := range damaged.Disk.Files() {
			if strings.Contains(name, "/snapshots/") {
				damaged.Disk.Corrupt(name, 3)
			}
		}
		c.start(damaged)
		c.Run(30 * time.Second)
		for _, g := range c.groups() {
			c.write(whole, g, 3)
		}
		c.wantProblem(whole, "node "+damaged.Addr+" has a damaged store")
		absent.SetDisk(sim.NewDisk())
		c.start(absent)
		if c.verifyKept(); damaged.storeID() == id {
			t.Fatal("the store is still in use")
		}
	}
}

func TestTwoDamagedStoresAreRebuiltInTurn(t *testing.T) {
	c := keepingCluster(t)
	for _, n := range c.others(c.leaderOf(keeper)) {
		n.Disk.Corrupt(n.keptEntry())
		if err := n.ledgers[keeper].checkKept(); !store.IsDamage(err) {
			t.Fatalf("reading it gave %v", err)
		}
	}
	c.verifyKept()
}

func TestALogThatTheDiskCannotReadAtAStartIsReplaced(t *testing.T) {
	c := keepingCluster(t)
	n := c.nodes[1]
	n.Disk.FailReads(n.segment(n.host.loop.Store.WAL.Stats().Last), 0)
	n.Kill()
	c.start(n)
	c.verifyKept()
}

func TestAFileThatNoPeerGivesIsAProblem(t *testing.T) {
	c := newCluster(t, 1, 3)
	g := c.nodes[0].ledgers[filer].group
	for range 5 {
		g.Repair("gone", func(error) {})
		c.Run(time.Second)
	}
	c.wantProblem(c.nodes[1], "node node-0 has lost the file gone")
	c.verify()
}
