package replica

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/cluster/calls"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

func TestGrowToSixAndBack(t *testing.T) {
	c := newCluster(t, 1, 3)
	first := c.nodes[0]
	c.write(first, filer, 35)
	for range 3 {
		c.start(c.newNode())
	}
	c.write(first, keeper, 100)
	c.verify()
	if v := c.view(); v.Count(kindKeeper) != 6 || v.Founding(kindKeeper) != 3 {
		t.Fatalf("kinds are %+v", v.Kinds)
	}
	leaders := map[*node]bool{}
	for n := range uint16(6) {
		leaders[c.leaderOf(GroupID{Kind: kindKeeper, N: n})] = true
	}
	if len(leaders) != 6 {
		t.Fatalf("only %d nodes lead a keeper", len(leaders))
	}

	last := c.nodes[5]
	for _, n := range c.nodes[:3] {
		remove := func(done func(error)) { last.host.Remove(n.Addr, done) }
		if err := c.await(remove); err == nil || !strings.Contains(err.Error(), "drain it") {
			t.Fatalf("removing a node with copies gave %v", err)
		}
		if err := c.await(func(done func(error)) { last.host.Drain(n.Addr, done) }); err != nil {
			t.Fatal(err)
		}
		c.write(last, filer, 20)
		c.settle()
		if err := c.await(remove); err != nil {
			t.Fatal(err)
		}
		n.gone = true
	}
	c.verify()
	c.verifyFiles(last)
	if s := first.host.Status(); s.Ready || !strings.Contains(s.Waiting, "removed") {
		t.Errorf("a removed node says %+v", s)
	}
}

func TestRemovedNodeStaysOutOnAnyCopyOfItsDisk(t *testing.T) {
	c := newCluster(t, 1, 4)
	n, via := c.nodes[3], c.nodes[0]
	formerStore := n.Disk.Clone()
	n.Kill()
	n.SetDisk(sim.NewDisk())
	c.start(n)
	c.verify()
	old, damaged := n.Disk.Clone(), n.Disk.Clone()
	for _, name := range damaged.Files() {
		if strings.Contains(name, "/wal/") {
			damaged.Corrupt(name, 20)
		}
	}
	c.write(via, everywhere, 20)
	for _, order := range []func(string, func(error)){via.host.Drain, via.host.Remove} {
		c.settle()
		if err := c.await(func(done func(error)) { order(n.Addr, done) }); err != nil {
			t.Fatal(err)
		}
	}
	n.gone = true

	for i, disk := range []*sim.Disk{old, formerStore, damaged} {
		for range 2 {
			n.Kill()
			n.SetDisk(disk)
			c.start(n)
			c.Run(20 * time.Second)
			if m, back := c.view().Named(n.Addr); back || !strings.Contains(n.host.Status().Waiting, "removed") {
				t.Fatalf("on disk %d it is %+v, and says %q", i, m, n.host.Status().Waiting)
			}
		}
	}
	c.nodes[1].Kill()
	c.start(c.nodes[1])
	c.verify()

	n.Kill()
	n.SetDisk(sim.NewDisk())
	n.gone = false
	c.start(n)
	c.verify()
}

// Such a node used to wait for ever, although the members kept writing to it.
func TestEmptyDiskWhosePeersHaveLeftRejoins(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.write(c.nodes[1], keeper, 3)
	n := c.nodes[0]
	for _, peers := range [][]string{{"gone"}, {n.Addr, "gone", "gone-too"}} {
		n.Kill()
		n.SetDisk(sim.NewDisk())
		c.config.Peers = peers
		c.start(n)
		c.verify()
	}
}

func TestStrangerAtAMembersAddressSaysWhatToDo(t *testing.T) {
	c := newCluster(t, 1, 3)
	n := c.nodes[0]
	for _, peers := range [][]string{{"gone"}, {n.Addr, "gone", "gone-too"}} {
		n.Kill()
		n.SetDisk(sim.NewDisk())
		env, net := n.Boot()
		host, err := Start(env, net, Config{Name: "stranger", Peers: peers, SegmentBytes: 64 << 10}, nil)
		if err != nil {
			t.Fatal(err)
		}
		c.Run(10 * time.Second)
		if w := host.Status().Waiting; !strings.Contains(w, "gone") || !strings.Contains(w, "--peers naming a current member") {
			t.Errorf("with the peers %v, it is %s", peers, w)
		}
	}
	n.Kill()
	n.SetDisk(sim.NewDisk())
	c.config.Peers = []string{c.nodes[1].Addr}
	c.start(n)
	c.verify()
	if _, admitted := c.view().Named("stranger"); admitted {
		t.Error("the stranger became a member")
	}
}

func TestDeadNodesCopiesAreRebuilt(t *testing.T) {
	c := newCluster(t, 1, 5, func(cfg *Config) { cfg.RebuildAfter = 20 * time.Second })
	dead, via := c.nodes[0], c.nodes[1]
	c.write(via, keeper, 50)
	dead.Kill()
	c.Run(15 * time.Second)
	if m, _ := c.view().Named(dead.Addr); m.State != roster.Active || !m.Silent {
		t.Fatalf("too soon, it is %+v", m)
	}
	if health := via.host.Health(); !slices.Contains(health, "node node-0 is not answering") {
		t.Fatalf("while it has copies, health is %q", health)
	}
	c.Run(30 * time.Second)
	m, _ := c.view().Named(dead.Addr)
	if health := via.host.Health(); len(health) != 0 || m.State != roster.Down || len(c.view().Held(m)) != 0 {
		t.Fatalf("health is %q, and it is %+v", health, m)
	}
	c.nodes[2].Kill()
	for _, g := range c.groups() {
		c.write(via, g, 1)
	}
	c.start(c.nodes[2])
	c.start(dead)
	c.verify()
}

func TestSecondNodeCannotTakeALiveName(t *testing.T) {
	c := newCluster(t, 1, 3)
	twin := c.Node("twin")
	env, net := twin.Boot()
	host, err := Start(env, net, Config{Name: "node-1", Peers: c.config.Peers, SegmentBytes: 64 << 10}, nil)
	if err != nil {
		t.Fatal(err)
	}
	c.Run(10 * time.Second)
	if waiting := host.Status().Waiting; !strings.Contains(waiting, "already running") {
		t.Errorf("the twin is %q", waiting)
	}
	c.verify()
}

func TestManyNodes(t *testing.T) {
	c := newCluster(t, 1, 12)
	for range 8 {
		c.start(c.newNode())
	}
	c.verify()
	if groups := len(c.groups()); groups != 23 {
		t.Errorf("there are %d groups", groups)
	}
}

func TestAHeartbeatFromBeforeACopyMovedAwayAndBackRetiresNoStore(t *testing.T) {
	c := newCluster(t, 1, 4)
	n := c.nodes[3]
	for _, g := range c.groups() {
		c.write(c.nodes[0], g, 5)
	}
	order := func(command func(string, func(error))) {
		if err := c.await(func(done func(error)) { command(n.Addr, done) }); err != nil {
			t.Fatal(err)
		}
	}
	order(n.host.Drain)
	c.settle()
	c.Run(2 * time.Second)
	n.host.Resume(n.Addr, func(error) {})
	var back *store.Group
	if !c.RunUntil(time.Minute, func() bool {
		for _, g := range n.host.loop.Store.Groups() {
			if _, open := n.host.driver.LeaderOf(g.ID); open && g.Dropped.Index > g.Log.Last().Index {
				back = g
			}
		}
		return back != nil
	}) {
		t.Fatal("no copy came back")
	}
	leader := c.leaderOf(back.ID).host.loop.Store
	heartbeat := func(commit uint64) {
		wiring{n.host}.Receive(n.host.peers.Get(leader.ID), calls.Message{Group: back.ID, Raft: &pb.Message{
			Type: pb.MsgHeartbeat.Enum(), From: new(uint64(leader.ID)), To: new(uint64(n.host.loop.Store.ID)),
			Term: new(leader.Group(back.ID).Hard.Term), Commit: &commit,
		}})
	}
	heartbeat(back.Dropped.Index)
	if err := n.host.member.RetiredFor(); err != nil {
		t.Fatal("it retired a sound disk:", err)
	}
	heartbeat(back.Dropped.Index + 1)
	if n.host.member.RetiredFor() == nil {
		t.Fatal("it kept a disk that lacks an entry which it acknowledged")
	}
}

func TestTheRosterItselfSaysThatNoNodeHasAName(t *testing.T) {
	c := newCluster(t, 1, 3)
	if err := c.await(func(done func(error)) { c.nodes[1].host.Drain("node-9", done) }); !errors.Is(err, roster.ErrNoNode) {
		t.Fatalf("got %v", err)
	}
}
