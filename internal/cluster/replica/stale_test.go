package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestADiskThatHoldsNothingDoesNotPassOnTheWordOfAVoterAsOutOfDate(t *testing.T) {
	for _, deadLeads := range []bool{false, true} {
		c := newCluster(t, 1, 4)
		dead, spare := c.voterAndSpare()
		if deadLeads {
			dead = c.rosterLeader()
		}
		rest := without(c.nodes, dead, spare)
		c.order(rest[0].host.Drain, spare)
		c.settle()
		old := spare.Disk.Clone()
		c.isolate(dead)
		dead.Pause()
		c.Run(10 * time.Second)
		c.order(rest[0].host.Resume, spare)
		c.order(rest[0].host.Drain, dead)
		c.Run(20 * time.Second)
		c.write(spare, keeper, 1)

		for _, n := range c.others(dead) {
			n.Kill()
		}
		spare.SetDisk(old)
		c.Heal()
		c.start(spare)
		c.Run(time.Second)
		dead.Resume()
		c.Run(10 * time.Second)
		if s := spare.host.Status(); spare.host.loop.Stage != loop.Checking || len(s.WaitingFor) != len(rest) {
			t.Fatalf("it is at stage %v, and waits for %q", spare.host.loop.Stage, s.WaitingFor)
		}
		for _, n := range rest {
			c.start(n)
		}
		c.verify()
	}
}

func TestANodeThatHoldsNothingNeedsNoDeadVoter(t *testing.T) {
	for _, after := range []time.Duration{0, 10 * time.Second} {
		c := newCluster(t, 1, 4)
		_, spare := c.voterAndSpare()
		c.order(c.rosterLeader().host.Drain, spare)
		c.settle()
		c.rosterLeader().Kill()
		c.Run(after)
		c.restart(spare)
		c.wantReady(spare)
	}
}

func TestAnEmptyDiskAtAnAddressThatNoPeerListsEndsAStopOfAllNodesOnAnOverride(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.write(c.nodes[0], keeper, 1)
	for _, n := range c.nodes {
		n.Kill()
	}
	c.move(c.nodes[2])
	c.nodes[2].SetDisk(sim.NewDisk())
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

func (c *cluster) confirms(n *node) (confirmed bool) {
	_ = c.await(func(done func(error)) { n.host.ConfirmClock(func(ok bool) { confirmed = ok; done(nil) }) })
	return confirmed
}

func TestOneNodeWhoseClocksLeapMovesNoOthers(t *testing.T) {
	for _, oneDead := range []bool{false, true} {
		c := newCluster(t, 1, 3)
		if oneDead {
			c.nodes[0].Kill()
		}
		c.nodes[2].Leap(time.Hour)
		for range 100 {
			c.Run(50 * time.Millisecond)
			c.wantRightClock(c.nodes[1])
		}
		// Of two nodes, this one might as well have been suspended while the other was paused.
		if confirmed := c.confirms(c.nodes[1]); confirmed == oneDead {
			t.Errorf("with a node dead: %v, the clock is confirmed: %v", oneDead, confirmed)
		}
		if oneDead {
			c.start(c.nodes[0])
		}
		c.Run(10 * time.Second)
		if c.wantRightClock(c.nodes[1]); !c.confirms(c.nodes[1]) {
			t.Error("it stays unsure")
		}
	}
}

func TestAVoterThatWasSuspendedTooDoesNotConfirmTheClock(t *testing.T) {
	c := newCluster(t, 1, 4)
	voter, spare := c.voterAndSpare()
	rest := without(c.voters(roster.Group), voter)
	for _, n := range rest {
		c.isolate(n)
	}
	pair := []*node{voter, spare}
	for _, n := range pair {
		n.Pause()
	}
	c.Run(time.Minute)
	for _, n := range slices.Backward(pair) {
		n.Leap(-time.Minute)
		n.Resume()
	}
	if c.confirms(spare) {
		t.Error("it is sure of a time that is a minute behind")
	}
	if c.Run(3 * time.Second); !spare.host.Status().ClockUnconfirmed {
		t.Error("one voter has ended its doubt")
	}
	c.Heal()
	c.Run(10 * time.Second)
	if c.wantRightClock(spare); !c.confirms(spare) {
		t.Error("it stays unsure")
	}
}

func TestAVoterThatRestartsAsAMoveBeginsNeedsNoDeadNode(t *testing.T) {
	slowtest.SkipIfShort(t)
	for at := time.Duration(0); at < 2*time.Second; at += 50 * time.Millisecond {
		c := newCluster(t, 1, 4)
		dead, spare := c.voterAndSpare()
		via := c.rosterLeader()
		voter := without(c.nodes, dead, spare, via)[0]
		c.order(via.host.Drain, spare)
		c.settle()
		dead.Kill()
		c.Run(12 * time.Second)
		c.order(via.host.Resume, spare)
		via.host.Drain(dead.Addr, func(error) {})
		c.Run(at)
		voter.Kill()
		c.Run(3 * time.Second)
		c.start(voter)
		if !c.RunUntil(20*time.Second, func() bool { return voter.host.Status().Ready }) {
			t.Errorf("stopped after %v, it is %s", at, voter.host.Status().Waiting)
		}
	}
}
