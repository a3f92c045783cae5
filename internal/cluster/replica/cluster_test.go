package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/membership"
	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

var showLogs = flag.Bool("logs", false, "print the simulated nodes' logs")

// A cluster is some hosts in a simulated world, with a ledger in each group.
type cluster struct {
	*sim.World
	t      *testing.T
	oracle *oracle
	config Config
	nodes  []*node
	writes uint64
}

type node struct {
	*sim.Node
	zone    string
	name    string                                        // Unless it is that of its address.
	wrap    func(platform.Env, mesh.Network) mesh.Network // Or nil.
	host    *Host
	ledgers map[GroupID]*ledger
	gone    bool // Removed from the cluster.
}

// newCluster founds a cluster of n nodes, and waits until it is healthy.
func newCluster(t *testing.T, seed uint64, n int, adjust ...func(*Config)) *cluster {
	t.Helper()
	c := newFounders(t, seed, n, adjust...)
	var founders []roster.Member
	for _, n := range c.nodes {
		founders = append(founders, n.host.member.Me())
	}
	c.nodes[0].host.member.NoteTicket(membership.TicketOf(founders)) // The order is there from the first tick.
	c.settle()
	return c
}

// newFounders starts n nodes with empty disks.
func newFounders(t *testing.T, seed uint64, n int, adjust ...func(*Config)) *cluster {
	t.Helper()
	cryptotest.SetGlobalRandom(t, seed) // Raft draws its timeouts from crypto/rand.
	c := &cluster{World: sim.NewWorld(seed), t: t, oracle: newOracle()}
	c.config = Config{Unclaimed: true, SegmentBytes: 64 << 10, SnapshotBytes: 32 << 10, DiskBudget: 256 << 10}
	if *showLogs {
		c.Logs = os.Stdout
	}
	for _, f := range adjust {
		f(&c.config)
	}
	for range n {
		c.config.Peers = append(c.config.Peers, c.newNode().Addr)
	}
	for _, n := range c.nodes {
		c.start(n)
	}
	c.config.Unclaimed = false
	return c
}

func (c *cluster) newNode() *node {
	n := &node{Node: c.Node(fmt.Sprint("node-", len(c.nodes)))}
	c.nodes = append(c.nodes, n)
	return n
}

func (c *cluster) start(n *node) {
	c.t.Helper()
	env, net := n.Boot()
	if n.wrap != nil {
		net = n.wrap(env, net)
	}
	ledgers := map[GroupID]*ledger{}
	newLedger := func(g *Group) Machine {
		if old := ledgers[g.ID()]; old != nil && !old.closed {
			c.oracle.failf("%s has two machines for %v", n.Addr, g.ID())
		}
		ledgers[g.ID()] = &ledger{group: g, fs: env.FS(), oracle: c.oracle}
		return ledgers[g.ID()]
	}
	cfg := c.config
	cfg.Name, cfg.Zone = cmp.Or(n.name, n.Addr), n.zone
	host, err := Start(env, net, cfg, []KindSpec{
		{Kind: kindEverywhere, Name: "everywhere", Everywhere: true, Count: 1, New: newLedger},
		{Kind: kindKeeper, Name: "keeper", PerNode: true, New: newLedger, Forgets: func([]byte) bool { return true }},
		{Kind: kindFiler, Name: "filer", Count: 2, New: newLedger, CheckFile: checkFile},
	})
	if err != nil && !errors.Is(err, sim.ErrPowerCut) && !errors.Is(err, platform.ErrNoSpace) {
		c.t.Fatalf("start %s: %v", n.Addr, err)
	} else if err != nil {
		n.Kill()
	}
	n.host, n.ledgers = host, ledgers
}

func (c *cluster) live() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.Up() || n.gone })
}

// view returns the newest roster that a live node has.
func (c *cluster) view() *roster.View {
	newest := &roster.View{}
	for _, n := range c.live() {
		if v := n.host.Roster(); v != nil && v.Index >= newest.Index {
			newest = v
		}
	}
	return newest
}

// groups returns all but the roster.
func (c *cluster) groups() (ids []GroupID) {
	for _, p := range c.view().Groups {
		if p.ID != roster.Group {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

func (c *cluster) leaderOf(g GroupID) *node {
	c.t.Helper()
	for _, n := range c.live() {
		if l := n.ledgers[g]; l != nil && l.leading {
			return n
		}
	}
	c.t.Fatalf("%v has no leader", g)
	return nil
}

// others returns the nodes but one.
func (c *cluster) others(n *node) []*node { return without(c.nodes, n) }

func (c *cluster) isolate(n *node) {
	for _, other := range c.others(n) {
		c.Partition([]string{n.Addr}, []string{other.Addr})
	}
}

// submit sends a write of the given size through a node, and tells the oracle its outcome.
func (c *cluster) submit(via *node, g GroupID, size int, done func(error)) {
	c.writes++
	id := c.writes
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, 8+size), id)[:8+size]
	via.host.Submit(g, data, 3*time.Second, func(result []byte, err error) {
		c.oracle.sawOutcome(g, id, result, err)
		done(err)
	})
}

// await runs until a call is done, and returns its error.
func (c *cluster) await(call func(done func(error))) error {
	c.t.Helper()
	var outcome error
	finished := false
	call(func(err error) { outcome, finished = err, true })
	if !c.RunUntil(time.Minute, func() bool { return finished }) {
		c.t.Fatal("a call never finished")
	}
	return outcome
}

func (c *cluster) tryWrite(via *node, g GroupID) error {
	return c.await(func(done func(error)) { c.submit(via, g, 2000, done) })
}

// write has n writes acknowledged, retrying as a client would.
func (c *cluster) write(via *node, g GroupID, n int) {
	c.t.Helper()
	for failures := 0; n > 0; {
		err := c.tryWrite(via, g)
		if err == nil {
			n--
		} else if failures++; failures > 50 {
			c.t.Fatalf("writes to %v keep failing: %v\n%s", g, err, c.describe())
		} else {
			c.Run(100 * time.Millisecond)
		}
		c.Run(10 * time.Millisecond)
	}
}

// trouble says what keeps the live nodes from being a healthy cluster at rest, or "".
func (c *cluster) trouble() string {
	v := c.view()
	for _, n := range c.live() {
		if health := n.host.Health(); len(health) > 0 || n.host.Roster() == nil || n.host.Roster().Index != v.Index {
			return fmt.Sprintf("%s: %q", n.Addr, health)
		}
		if m, _ := v.Named(n.Addr); n.host.loop.Store == nil || m.Store != n.host.loop.Store.ID {
			return n.Addr + " has a store that is not in the roster"
		}
	}
	for _, p := range v.Groups {
		first, _ := v.Member(p.Replicas[0])
		if !v.Settled(p) || p.Leader != first.ID || len(p.Learners) > 0 {
			return fmt.Sprintf("%s is moving: %+v", v.Name(p.ID), p)
		}
	}
	return ""
}

// calm waits until done has held for a second, and reports whether it came to that.
func (c *cluster) calm(limit time.Duration, done func() bool) bool {
	for end, quiet := c.Elapsed()+limit, 0; c.Elapsed() < end && c.oracle.broken == nil; c.Run(250 * time.Millisecond) {
		if quiet++; !done() {
			quiet = 0
		} else if quiet > 4 {
			return true
		}
	}
	return false
}

func (c *cluster) settle() {
	c.t.Helper()
	if !c.calm(2*time.Minute, func() bool { return c.trouble() == "" }) {
		c.t.Fatalf("the cluster does not settle: %s, %v\n%s", c.trouble(), c.oracle.broken, c.describe())
	}
}

// verify checks that every group takes writes, and that each of its copies is whole.
func (c *cluster) verify() {
	c.t.Helper()
	c.settle()
	for _, g := range c.groups() {
		c.write(c.live()[0], g, 1)
	}
	c.settle()
	v := c.view()
	for _, n := range c.live() {
		m, _ := v.Named(n.Addr)
		for _, p := range v.Groups[1:] {
			l := n.ledgers[p.ID]
			if runs, holds := l != nil && !l.closed, p.Holds(m) || p.ID == everywhere; runs != holds {
				c.t.Fatalf("%s runs %v: %v, and holds it: %v\n%s", n.Addr, p.ID, runs, holds, c.describe())
			} else if runs {
				c.verifyCopy(n, l)
			}
		}
	}
	if c.oracle.broken != nil {
		c.t.Fatal(c.oracle.broken)
	}
}

func (c *cluster) verifyCopy(n *node, l *ledger) {
	c.t.Helper()
	g := l.group.ID()
	if all := uint64(len(c.oracle.applied[g])); l.state.Index < c.oracle.acked[g] || l.state.Count != all {
		c.t.Fatalf("%s has %+v of %v, but entry %d was acknowledged and %d were applied", n.Addr, l.state, g, c.oracle.acked[g], all)
	}
	if err := l.checkKept(); err != nil && !store.IsDamage(err) {
		c.t.Fatalf("%s has lost a kept entry of %v: %v", n.Addr, g, err)
	}
}

// verifyFiles checks that a node has exactly the files that its ledger lists, or more.
func (c *cluster) verifyFiles(n *node) {
	c.t.Helper()
	l := n.ledgers[filer]
	for _, name := range l.files() {
		if data, err := platform.ReadFile(n.Disk, path.Join(l.group.Dir(), name)); err != nil || string(data) != name {
			c.t.Fatalf("%s has %q in %s: %v", n.Addr, data, name, err)
		}
	}
}

func (c *cluster) describe() string {
	var b strings.Builder
	for _, n := range c.nodes {
		if !n.Up() {
			fmt.Fprintf(&b, "%s is down: %v\n", n.Addr, n.Failure())
			continue
		}
		s := n.host.Status()
		fmt.Fprintf(&b, "%s %q %+v\n", n.Addr, s.Waiting, s.Disk)
		for _, g := range s.Groups {
			if disk := n.host.loop.Store; disk != nil {
				log := disk.Group(g.ID).Log
				fmt.Fprintf(&b, "  %+v, store %x, log %v to %v, floor %v\n", g, disk.ID, log.Base, log.Last(), n.host.check.Floor(g.ID))
			}
		}
	}
	return b.String()
}

func without[T comparable](list []T, unwanted ...T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(v T) bool { return slices.Contains(unwanted, v) })
}
