package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func (c *cluster) order(command func(string, func(error)), n *node) {
	c.t.Helper()
	if err := c.await(func(done func(error)) { command(n.Addr, done) }); err != nil {
		c.t.Fatal(err)
	}
}

// voters returns the nodes of a group, in a cluster where none has moved.
func (c *cluster) voters(g GroupID) []*node {
	v := c.view()
	p, _ := v.Group(g)
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { m, _ := v.Named(n.Addr); return !p.Holds(m) })
}

func (c *cluster) rosterLeader() *node {
	v := c.view()
	p, _ := v.Group(roster.Group)
	m, _ := v.Member(p.Leader)
	return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.Addr == m.Name })]
}

// move gives a node that is down another address.
func (c *cluster) move(n *node) {
	disk := n.Disk.Clone()
	n.name, n.Node = n.Addr, c.Node("moved-"+n.Addr)
	n.SetDisk(disk)
}

// A slowLink delays the pieces of snapshots that come to a node.
type slowLink struct {
	mesh.Network
	executor platform.Executor
	delay    time.Duration
}

func (s slowLink) Receive(r mesh.Receiver) {
	s.Network.Receive(func(from string, class mesh.Class, frame []byte) {
		if class == mesh.Transfer {
			s.executor.After(s.delay, func() { r(from, class, frame) })
		} else {
			r(from, class, frame)
		}
	})
}

// emptyBehindSlowLink restarts a node without its disk, once a group's log has been cut.
func (c *cluster) emptyBehindSlowLink(n *node, g GroupID, delay time.Duration) {
	c.write(c.nodes[0], g, 400)
	c.settle()
	n.Kill()
	n.SetDisk(sim.NewDisk())
	n.wrap = func(env platform.Env, net mesh.Network) mesh.Network {
		return slowLink{net, env.NewExecutor("link"), delay}
	}
	c.start(n)
}

func TestANodeLeadsNothingUntilItHasWhatIsEverywhere(t *testing.T) {
	c := newCluster(t, 1, 3)
	n := c.nodes[2]
	c.emptyBehindSlowLink(n, everywhere, time.Hour)
	if c.RunUntil(20*time.Second, func() bool {
		return slices.ContainsFunc(n.host.Status().Groups, func(g GroupStatus) bool { return g.ID.Kind == kindKeeper && g.Role == "leader" })
	}) {
		t.Fatal("it leads\n", c.describe())
	}
	if n.host.Current(everywhere) || !n.host.Current(keeper) {
		t.Fatal("it is not halfway\n", c.describe())
	}
	n.wrap = nil
	c.restart(n)
	c.verify()
}

func TestSnapshotsCrossASlowLink(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.emptyBehindSlowLink(c.nodes[2], filer, 8*time.Second)
	c.verify()
	c.verifyFiles(c.nodes[2])
}

func TestARestartAcrossARebuildNeedsNoDeadNode(t *testing.T) {
	slowtest.SkipIfShort(t)
	stops := []time.Duration{15 * time.Second, 18 * time.Second}
	for at := 19900 * time.Millisecond; at < 21500*time.Millisecond; at += 50 * time.Millisecond {
		stops = append(stops, at) // At each step of the rebuild.
	}
	for _, at := range stops {
		c := newCluster(t, 1, 5, func(cfg *Config) { cfg.RebuildAfter = 20 * time.Second })
		holders := without(c.voters(keeper), c.rosterLeader())
		dead, restarted := holders[0], holders[1]
		dead.Kill()
		c.Run(at)
		restarted.Kill()
		c.Run(10 * time.Second)
		c.start(restarted)
		if !c.RunUntil(10*time.Second, func() bool { return restarted.host.Status().Ready }) {
			t.Errorf("stopped after %v, it is %s", at, restarted.host.Status().Waiting)
			continue
		}
		c.verify()
	}
}

func TestACopyThatItsGroupLeftOutIsNeitherReadNorCounted(t *testing.T) {
	c := newCluster(t, 1, 5)
	via := c.leaderOf(filer)
	followers := without(c.voters(filer), via)
	dead, drained := followers[0], followers[1]
	via.host.Drain(drained.Addr, func(error) {})
	for _, voters := range []int{4, 3} {
		if !c.RunUntil(time.Minute, func() bool {
			return slices.ContainsFunc(via.host.driver.Status(), func(g GroupStatus) bool { return g.ID == filer && g.Voters == voters })
		}) {
			t.Fatal("the copy does not move")
		}
	}
	dead.Kill() // Before it has saved the change.
	c.Run(10 * time.Second)
	for range 2 {
		c.write(via, filer, 3)
		c.Run(time.Second)
		if slices.Contains(c.voters(filer), drained) || drained.ledgers[filer].closed {
			t.Fatal("the copy is not lingering\n", c.describe())
		}
		var state ledgerState
		err := c.await(func(done func(error)) {
			drained.host.Call(filer, AnyReplica, 0, nil, time.Second, func(body []byte, err error) {
				if err == nil {
					err = codec.Decode(body, &state)
				}
				done(err)
			})
		})
		if err != nil || state.Index < c.oracle.acked[filer] {
			t.Fatalf("it reads %+v, %v, and entry %d was acknowledged", state, err, c.oracle.acked[filer])
		}
		if slices.ContainsFunc(drained.host.Status().Groups, func(g GroupStatus) bool { return !g.Current || g.Leader == 0 }) {
			t.Fatal("it says", drained.host.Health())
		}
		c.restart(drained)
		if c.Run(10 * time.Second); !drained.host.Status().Ready {
			t.Fatal("it is", drained.host.Status().Waiting)
		}
	}
	c.order(via.host.Resume, drained)
	c.start(dead)
	c.verify()
}

func TestADamagedStoreRejoinsAfterAllThatItFirstMetHaveLeft(t *testing.T) {
	c := newCluster(t, 1, 3)
	n := c.nodes[0]
	for _, old := range c.nodes[1:3] {
		c.start(c.newNode())
		c.settle()
		c.order(n.host.Drain, old)
		c.settle()
		c.order(n.host.Remove, old)
		old.Kill()
		old.gone = true
	}
	c.settle()
	n.Kill()
	for _, name := range n.Disk.Files() {
		if strings.Contains(name, "/wal/") {
			n.Disk.Corrupt(name, 20)
		}
	}
	c.start(n)
	c.verify()
}

func TestNodesThatAllMovedFindEachOtherThroughTheirPeers(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.write(c.nodes[0], keeper, 3)
	c.config.Peers = nil
	for _, n := range c.nodes {
		n.Kill()
		c.move(n)
		c.config.Peers = append(c.config.Peers, n.Addr)
	}
	for _, n := range c.nodes {
		c.start(n)
	}
	c.Run(8 * time.Second)
	for _, n := range c.nodes {
		if err := c.tryWrite(n, keeper); err != nil {
			t.Fatal(err)
		}
	}
}

func TestADrainedNodeLearnsANewAddress(t *testing.T) {
	c := newCluster(t, 1, 7)
	idle := without(c.nodes, c.voters(roster.Group)...)
	drained, moved := idle[0], idle[1]
	c.order(drained.host.Drain, drained)
	c.settle()
	writeAll := func() {
		for _, g := range c.groups() {
			c.write(drained, g, 1)
		}
	}
	writeAll()
	moved.Kill()
	c.move(moved)
	c.start(moved)
	c.Run(20 * time.Second)
	writeAll()
}

func TestANewRosterLeaderDoesNotPutOffARebuild(t *testing.T) {
	c := newCluster(t, 1, 5, func(cfg *Config) { cfg.RebuildAfter = 30 * time.Second })
	dead := c.others(c.rosterLeader())[3]
	dead.Kill()
	c.Run(15 * time.Second)
	leader := c.rosterLeader()
	leader.Kill()
	c.Run(2 * time.Second)
	c.start(leader)
	for _, want := range []roster.State{roster.Active, roster.Down} {
		c.Run(9 * time.Second)
		if m, _ := c.view().Named(dead.Addr); m.State != want {
			t.Fatalf("it is %s, and should be %s", m.State, want)
		}
	}
}
