package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// voterAndSpare returns a node that votes in the roster without leading it, and the one of four that does not vote there.
func (c *cluster) voterAndSpare() (voter, spare *node) {
	voters := c.voters(roster.Group)
	return without(voters, c.rosterLeader())[0], without(c.nodes, voters...)[0]
}

func (c *cluster) wantReady(n *node) {
	c.t.Helper()
	if !c.RunUntil(10*time.Second, func() bool { return n.host.Status().Ready }) {
		c.t.Fatalf("%s is %s\n%s", n.Addr, n.host.Status().Waiting, c.describe())
	}
}

func TestARestartAsCopiesArriveNeedsNoDeadNodeAndStopsNoGroup(t *testing.T) {
	slowtest.SkipIfShort(t)
	for at := -2 * time.Second; at < 3*time.Second; at += 100 * time.Millisecond {
		c := newCluster(t, 1, 4)
		dead, spare := c.voterAndSpare()
		via := c.rosterLeader()
		c.order(via.host.Drain, spare)
		c.settle()
		dead.Kill()
		c.Run(10 * time.Second)
		c.order(via.host.Resume, spare)
		if at < 0 {
			spare.Kill()
			c.Run(-at)
		}
		c.order(via.host.Drain, dead)
		if at >= 0 {
			c.Run(at)
			spare.Kill()
		}
		c.Run(5 * time.Second)
		for _, g := range c.groups() {
			c.write(via, g, 1)
		}
		c.start(spare)
		c.wantReady(spare)
		c.verify()
	}
}

func TestANodeWhoseCopiesWereRebuiltNeedsNoDeadNode(t *testing.T) {
	for _, together := range []bool{false, true} {
		c := newCluster(t, 1, 4, func(cfg *Config) { cfg.RebuildAfter = 20 * time.Second })
		dead, spare := c.voterAndSpare()
		spare.Kill()
		c.Run(30 * time.Second)
		c.verify()
		dead.Kill()
		c.Run(10 * time.Second)
		if together {
			c.restart(c.live()...)
		}
		c.start(spare)
		c.wantReady(spare)
		c.Run(30 * time.Second)
		c.verify()
	}
}

func TestTheRosterListsEveryVoter(t *testing.T) {
	c := newCluster(t, 1, 4)
	drained, _ := c.voterAndSpare()
	c.rosterLeader().host.Drain(drained.Addr, func(error) {})
	c.RunUntil(20*time.Second, func() bool {
		for _, n := range c.nodes {
			for _, at := range n.host.driver.Progress() {
				p, _ := n.host.loop.View.Group(at.Group)
				if unlisted := without(at.Voters, slices.Concat(p.Voters, p.Learners)...); len(unlisted) > 0 {
					t.Fatalf("%x vote in %+v", unlisted, p)
				}
			}
		}
		return false
	})
	c.verify()
}

// overrideWaitFor ends the wait of some nodes, which must name that peer alone.
func (c *cluster) overrideWaitFor(peer string, waiting []*node) {
	c.t.Helper()
	for _, n := range waiting {
		if s := n.host.Status(); !slices.Equal(s.WaitingFor, []string{peer}) {
			c.t.Fatalf("%s says %+v", n.Addr, s)
		}
		if err := c.await(func(done func(error)) { n.host.Override(peer, done) }); err != nil {
			c.t.Fatal(err)
		}
	}
}

func TestAnEmptyDiskAtANewAddressEndsAStopOfAllNodesOnAnOverride(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.write(c.nodes[0], keeper, 1)
	for _, n := range c.nodes {
		n.Kill()
	}
	c.move(c.nodes[2])
	c.nodes[2].SetDisk(sim.NewDisk())
	c.config.Peers[2] = c.nodes[2].Addr
	for _, n := range c.nodes {
		c.start(n)
	}
	c.Run(5 * time.Second)
	c.overrideWaitFor("node-2", c.nodes[:2])
	for _, n := range c.nodes {
		c.wantReady(n)
	}
	c.write(c.nodes[2], keeper, 1)
	if c.oracle.broken != nil {
		t.Fatal(c.oracle.broken)
	}
}

func TestAnEmptyNamesakeDoesNotVouchForAnOldDisk(t *testing.T) {
	c := newCluster(t, 1, 3)
	old, stopped, away := c.nodes[0], c.nodes[1], c.nodes[2]
	stopped.Kill()
	image := old.Disk.Clone()
	c.write(old, keeper, 3)
	old.Kill()
	away.Kill()
	old.SetDisk(image)
	own := away.Node
	c.move(away)
	away.SetDisk(sim.NewDisk())
	for _, n := range c.nodes {
		c.start(n)
	}
	c.Run(time.Minute)
	if s := old.host.Status(); s.Ready {
		t.Fatalf("the old disk serves, though the only other copy of its last writes is away: %+v", s)
	}
	away.Kill()
	away.Node = own
	c.start(away)
	c.verify()
}

func TestBothNodesSayWhyOneThatIsBackDoesNotCount(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.isolate(c.nodes[0])
	c.Run(10 * time.Second)
	c.nodes[2].Kill()
	c.Heal()
	c.Run(10 * time.Second)
	for _, n := range c.live() {
		health := strings.Join(n.host.Health(), "\n")
		if !strings.Contains(health, "node node-0 is back, and counts once node-2 has recorded that") || strings.Contains(health, "node-0 is not answering") {
			t.Errorf("%s says:\n%s", n.Addr, health)
		}
	}
	c.start(c.nodes[2])
	c.verify()
}

// A stop between a learner's last answer and the removal of the dead voter leaves two of four voters away.
func TestANodeThatStopsAsItGetsItsVoteCanRestart(t *testing.T) {
	for _, g := range []GroupID{roster.Group, everywhere, keeper, {Kind: kindKeeper, N: 1}, {Kind: kindKeeper, N: 2}, filer} {
		c := newCluster(t, 1, 4)
		dead, spare := c.voterAndSpare()
		via := c.rosterLeader()
		c.order(via.host.Drain, spare)
		c.settle()
		dead.Kill()
		c.Run(10 * time.Second)
		c.order(via.host.Resume, spare)
		via.host.Drain(dead.Addr, func(error) {})
		fourVoters := func(n *node) bool {
			return slices.ContainsFunc(n.host.driver.Status(), func(s GroupStatus) bool { return s.ID == g && s.Voters == 4 })
		}
		if !c.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(c.live(), fourVoters) }) {
			t.Fatalf("%v never had four voters", g)
		}
		spare.Kill()
		c.Run(10 * time.Second)
		c.start(spare)
		c.wantReady(spare)
		c.verify()
	}
}
