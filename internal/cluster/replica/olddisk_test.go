package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// forgetOneWrite leaves an acknowledged write on the leader alone: one follower was cut
// off, and the other's disk is put back to just before it. Then all power is cut,
// which takes the leader's memory of that follower's mark with it.
func forgetOneWrite(c *cluster) (leader, forgetful, lagging *node) {
	leader = c.leaderOf(keeper)
	forgetful, lagging = c.others(leader)[0], c.others(leader)[1]
	c.isolate(lagging)
	old := forgetful.Disk.Clone()
	if err := c.tryWrite(leader, keeper); err != nil {
		c.t.Fatal(err)
	}
	for _, n := range c.nodes {
		n.Crash()
	}
	forgetful.SetDisk(old)
	c.Heal()
	return leader, forgetful, lagging
}

// electWithoutLeader gives the two that lack the write every chance to carry on alone.
func electWithoutLeader(c *cluster, checked bool) {
	leader, forgetful, lagging := forgetOneWrite(c)
	for _, n := range []*node{forgetful, lagging, leader} {
		c.start(n)
		if !checked {
			n.host.check.Trust()
		}
	}
	c.RunUntil(time.Second, func() bool {
		return forgetful.host.loop.Stage >= loop.Passing && lagging.host.loop.Stage >= loop.Passing
	})
	c.isolate(leader)
	c.Run(5 * time.Second)
	_ = c.tryWrite(lagging, keeper)
	c.Heal()
	c.Run(5 * time.Second)
}

func TestFloorsSaveWhatMarksMiss(t *testing.T) {
	c := newCluster(t, 1, 3)
	before := c.view().Members
	electWithoutLeader(c, true)
	c.verify()
	for i, m := range c.view().Members {
		if m.Store != before[i].Store {
			t.Errorf("%s was retired, so the floors were not put to the test", m.Name)
		}
	}
}

func TestWithoutTheCheckAWriteIsLost(t *testing.T) {
	c := newCluster(t, 1, 3)
	electWithoutLeader(c, false)
	if c.oracle.broken == nil {
		t.Fatal("the oracle noticed nothing")
	}
}

// holdUpSyncs leaves all that a node writes from now on waiting behind one slow sync.
func holdUpSyncs(c *cluster, n *node) {
	n.Disk.SetSyncDelay(time.Minute)
	c.submit(n, everywhere, 0, func(error) {})
	c.Run(50 * time.Millisecond)
}

// The follower answers the check before it takes the write, and the leader after a power
// cut has taken it. Only a second round of questions finds the write.
func TestWriteThatPassesBetweenTwoAnswersIsKept(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.leaderOf(keeper)
	forgetful, follower := c.others(leader)[0], c.others(leader)[1]
	holdUpSyncs(c, leader)
	old, before := forgetful.Disk.Clone(), follower.ledgers[keeper].state.Count
	c.isolate(follower)
	c.submit(leader, keeper, 0, func(error) {})
	c.Run(50 * time.Millisecond)

	forgetful.Crash()
	forgetful.SetDisk(old)
	c.Heal()
	c.isolate(leader)
	c.start(forgetful)
	answered := func() bool { return forgetful.host.check.Rounds(follower.host.loop.Store.ID) > 0 }
	if !c.RunUntil(time.Second/2, answered) {
		t.Fatal("the follower did not answer the check")
	}
	c.Heal()
	c.isolate(forgetful)
	if !c.RunUntil(time.Second, func() bool { return follower.ledgers[keeper].state.Count > before }) {
		t.Fatal("the write was not committed\n", c.describe())
	}

	leader.Crash()
	leader.Disk.SetSyncDelay(0)
	c.Heal()
	c.isolate(follower)
	c.start(leader)
	c.Run(2 * time.Second)
	// The leader's disk has all that it ever synced, so this override is a safe one.
	if err := c.await(func(done func(error)) { leader.host.Override(follower.Addr, done) }); err != nil {
		t.Fatal(err)
	}
	c.Run(5 * time.Second)
	_ = c.tryWrite(leader, keeper)
	c.Heal()
	c.verify()
}

// A witness vouches for the votes that a node gave by the terms that it asked for them in.
func TestNobodyVotesInATermThatItsCandidateCouldForget(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.leaderOf(keeper)
	candidate, voter := c.others(leader)[0], c.others(leader)[1]
	holdUpSyncs(c, candidate)
	id, term := candidate.host.loop.Store.ID, candidate.host.loop.Store.Group(keeper).Hard.Term
	leader.host.loop.Post(func() { leader.host.driver.Transfer(keeper, id) })
	if !c.RunUntil(time.Second, func() bool { return candidate.host.loop.Store.Group(keeper).Hard.Term > term }) {
		t.Fatal("it did not stand\n", c.describe())
	}
	c.Run(200 * time.Millisecond)
	given := voter.host.loop.Store.Group(keeper).Hard

	candidate.Crash()
	c.isolate(candidate)
	c.start(candidate)
	if kept := candidate.host.loop.Store.Group(keeper).Hard.Term; given.Vote == uint64(id) && given.Term > kept {
		t.Fatalf("it has a vote in term %d, and its disk is at term %d", given.Term, kept)
	}
}

func TestRestartedNodeWaitsForASilentPeerUntilOverridden(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.write(c.nodes[0], keeper, 3)
	c.nodes[2].Kill()
	n := c.nodes[1]
	n.Kill()
	c.start(n)
	c.Run(time.Minute)
	if s := n.host.Status(); s.Ready || len(n.ledgers) > 0 || !slices.Equal(s.WaitingFor, []string{"node-2"}) {
		t.Fatalf("it has %d machines, and says %+v", len(n.ledgers), s)
	}
	if err := c.await(func(done func(error)) { n.host.Override("node-0", done) }); err == nil {
		t.Error("it skipped a peer that answers")
	}
	if err := c.await(func(done func(error)) { n.host.Override("node-2", done) }); err != nil {
		t.Fatal(err)
	}
	for range 200 {
		if c.Run(50 * time.Millisecond); n.host.Status().Ready && len(n.host.Health()) == 0 {
			t.Fatal("it says that all is well while a node is down")
		}
	}
	c.write(n, keeper, 3)
	c.start(c.nodes[2])
	c.verify()
}

func TestBadDiskIsReplacedWhileTheClusterGoesOn(t *testing.T) {
	corrupt := func(part string) func(*node, *sim.Disk) {
		return func(n *node, _ *sim.Disk) {
			for _, name := range n.Disk.Files() {
				if strings.Contains(name, part) {
					n.Disk.Corrupt(name, 20)
				}
			}
		}
	}
	for name, spoil := range map[string]func(n *node, old *sim.Disk){
		"old":              func(n *node, old *sim.Disk) { n.SetDisk(old) },
		"empty":            func(n *node, _ *sim.Disk) { n.SetDisk(sim.NewDisk()) },
		"damaged log":      corrupt("/wal/"),
		"damaged snapshot": corrupt("/snapshots/"),
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 3)
			n, via := c.nodes[0], c.nodes[1]
			c.write(via, filer, 30)
			old, id := n.Disk.Clone(), n.host.loop.Store.ID
			c.write(via, filer, 100)
			c.write(via, keeper, 100)
			n.Kill()
			spoil(n, old)
			c.start(n)
			if state, err := c.read(n, filer); err == nil && state.Count != 130 {
				t.Errorf("it answered %+v", state)
			}
			c.write(via, keeper, 20)
			c.verify()
			c.verifyFiles(n)
			if dirs, _ := n.Disk.List("."); n.host.loop.Store.ID == id || slices.Contains(dirs, store.Dir(id)) {
				t.Errorf("id %x is still there: %q", id, dirs)
			}
		})
	}
}

func TestHonestRestartsRetireNothing(t *testing.T) {
	c := newCluster(t, 1, 3)
	before := c.view().Members
	for range 5 {
		c.write(c.nodes[0], keeper, 20)
		for _, n := range c.nodes {
			n.Crash()
		}
		for _, n := range c.nodes {
			c.start(n)
			c.Run(c.Between(0, time.Second))
		}
		c.verify()
	}
	for i, m := range c.view().Members {
		if m.Store != before[i].Store {
			t.Errorf("%s was retired", m.Name)
		}
	}
}
