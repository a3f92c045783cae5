package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// remoteNode returns a node that shares no group with a voter of the roster, and those with which it shares one.
func (c *cluster) remoteNode() (remote *node, witnesses []*node) {
	c.t.Helper()
	for _, n := range c.nodes {
		witnesses = nil
		for _, p := range c.view().Groups {
			if voters := c.voters(p.ID); slices.Contains(voters, n) {
				witnesses = append(witnesses, without(voters, append(witnesses, n)...)...)
			}
		}
		if len(witnesses) == roster.Copies-1 && len(without(witnesses, c.voters(roster.Group)...)) == len(witnesses) {
			return n, witnesses
		}
	}
	c.t.Fatal("every node shares a group with the roster's voters\n", c.describe())
	return nil, nil
}

// The witnesses are down while the node gains a group, or else run on without news of the roster.
func TestAnOldDiskDoesNotPassOnTheWordOfWitnessesThatHaveMissedAMove(t *testing.T) {
	for _, down := range []bool{true, false} {
		c := newCluster(t, 1, 12)
		n, witnesses := c.remoteNode()
		rest, had, old := without(c.nodes, append(witnesses, n)...), c.view().Held, n.Disk.Clone()
		for _, w := range witnesses {
			if c.isolate(w); down {
				w.Kill()
			}
		}
		c.Run(10 * time.Second)
		me, _ := c.view().Named(n.Addr)
		var gained []GroupID
		for _, drained := range without(rest, c.voters(roster.Group)...) {
			if len(gained) == 0 {
				c.order(c.rosterLeader().host.Drain, drained)
				c.Run(10 * time.Second)
				gained = without(c.view().Held(me), had(me)...)
			}
		}
		g := gained[0]
		lagging := without(c.voters(g), n, c.leaderOf(g))[0]
		c.isolate(lagging)
		c.write(n, g, 1)

		for _, other := range append(rest, n) {
			other.Crash()
		}
		n.SetDisk(old)
		c.Heal()
		for _, w := range witnesses {
			if down {
				c.start(w)
			}
		}
		c.start(n)
		if c.Run(10 * time.Second); n.host.loop.Stage != loop.Checking {
			t.Errorf("with its witnesses down: %v, it has passed", down)
		}
		for _, other := range without(rest, lagging) {
			c.start(other)
		}
		c.start(lagging)
		c.verify()
	}
}

func TestANodeThatSharesNothingWithTheRostersVotersNeedsNoDeadOne(t *testing.T) {
	for _, after := range []time.Duration{0, 10 * time.Second} {
		c := newCluster(t, 1, 12)
		n, _ := c.remoteNode()
		leader := c.rosterLeader()
		without(c.voters(roster.Group), leader)[0].Kill()
		leader.Kill()
		c.Run(after)
		c.restart(n)
		c.wantReady(n)
	}
}

// The drain makes a node that has yet to vouch a voter of the roster, or a keeper through a group that is new to the one that restarts.
func TestARestartAsNewKeepersArriveNeedsNoDeadNode(t *testing.T) {
	for _, dead := range []int{0, 1} {
		for at := 150 * time.Millisecond; at < time.Second; at += 300 * time.Millisecond {
			c := newCluster(t, 1, 7)
			var peers []*node
			for _, g := range c.groups() {
				if g != everywhere && slices.Contains(c.voters(g), c.nodes[dead]) {
					peers = without(c.voters(g), c.nodes[dead])
				}
			}
			voter, drained := peers[0], peers[1]
			c.nodes[dead].Kill()
			c.Run(12 * time.Second)
			drained.host.Drain(drained.Addr, func(error) {})
			c.Run(at)
			voter.Kill()
			c.Run(3 * time.Second)
			c.start(voter)
			if !c.RunUntil(20*time.Second, func() bool { return voter.host.Status().Ready }) {
				t.Errorf("stopped after %v, it is %s", at, voter.host.Status().Waiting)
			}
		}
	}
}

// A drained voter stays while another is dead, so the roster keeps an even number.
func TestARosterThatIsHeldInMidMoveHoldsUpNoRestart(t *testing.T) {
	c := newCluster(t, 1, 12)
	n, _ := c.remoteNode()
	leader := c.rosterLeader()
	followers := without(c.voters(roster.Group), leader)
	followers[0].Kill()
	c.Run(10 * time.Second)
	c.order(leader.host.Drain, followers[1])
	c.Run(20 * time.Second)
	if p, _ := c.view().Group(roster.Group); len(p.Voters)%2 != 0 {
		t.Fatalf("the roster is %+v", p)
	}
	c.restart(n)
	c.wantReady(n)
	c.restart(c.live()...)
	for _, n := range c.live() {
		c.wantReady(n)
	}
}
