package replica

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/calls"
	"github.com/leasemap/leasemap/internal/cluster/health"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

const writePause = 250 * time.Millisecond

// A writer keeps every group busy through one node, and notes the longest wait for each write.
type writer struct {
	c     *cluster
	via   *node
	waits []time.Duration
	done  bool
}

func startWriter(c *cluster, via *node) *writer {
	w := &writer{c: c, via: via}
	for _, g := range c.groups() {
		w.write(g, c.Elapsed())
	}
	return w
}

func (w *writer) write(g GroupID, began time.Duration) {
	if w.done {
		return
	}
	w.c.submit(w.via, g, 100, func(err error) {
		if err == nil {
			w.waits = append(w.waits, w.c.Elapsed()-began)
			began = w.c.Elapsed() + writePause
		}
		w.c.After(writePause, func() { w.write(g, began) })
	})
}

// longest runs for d, and returns the longest wait that ended meanwhile.
func (w *writer) longest(d time.Duration) time.Duration {
	w.waits = nil
	w.c.Run(d)
	if len(w.waits) < len(w.c.groups()) {
		w.c.t.Fatalf("only %d writes ended\n%s", len(w.waits), w.c.describe())
	}
	return slices.Max(w.waits)
}

func (c *cluster) terms() (sum uint64) {
	for _, p := range c.view().Groups {
		sum += p.Term
	}
	return sum
}

func (n *node) leads() (count int) {
	for _, g := range n.host.driver.Status() {
		if g.Role == "leader" {
			count++
		}
	}
	return count
}

var slowings = map[string]struct {
	cause health.Cause
	set   func(n *node, on time.Duration)
}{
	"slow disk": {health.Disk, func(n *node, on time.Duration) { n.Disk.SetSyncDelay(on * time.Second) }},
	"hung disk": {health.Disk, func(n *node, on time.Duration) { n.Disk.SetSyncDelay(on * 10 * time.Second) }},
	"starved":   {health.CPU, func(n *node, on time.Duration) { n.SetWorkTime(on * 20 * time.Millisecond) }},
	"delay":     {health.Network, func(n *node, on time.Duration) { n.SetDelay(on * 700 * time.Millisecond) }},
}

func TestWorkLeavesASlowNodeAndStaysAwayWhileItsFaultComesAndGoes(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, slowing := range slowings {
		for _, nodes := range []int{3, loop.Crowd + 2} {
			t.Run(name, func(t *testing.T) {
				c := newCluster(t, 1, nodes)
				slow := c.leaderOf(everywhere)
				w := startWriter(c, c.others(slow)[0])
				c.Run(3 * time.Second)
				slowing.set(slow, 1)
				if wait := w.longest(10 * time.Second); wait > 3*time.Second || slow.leads() > 0 || slow.host.Slow() != slowing.cause {
					t.Fatalf("a write took %v; it leads %d groups, and is slow in %q", wait, slow.leads(), slow.host.Slow())
				}
				if said := w.via.host.Roster().Troubles(); len(said) != 1 || !strings.Contains(said[0], slow.Addr+" is slow in its "+string(slowing.cause)) {
					t.Errorf("the roster says %q", said)
				}
				terms := c.terms()
				for i := range time.Duration(7) {
					slowing.set(slow, i%2)
					if wait := w.longest(10 * time.Second); wait > 500*time.Millisecond || c.terms() != terms {
						t.Fatalf("a write took %v, and there were %d more elections", wait, c.terms()-terms)
					}
				}
				w.done = true
				c.Run(time.Minute + 5*time.Second)
				c.verify()
				if slow.leads() == 0 || len(c.view().Troubles()) > 0 {
					t.Errorf("it leads nothing, or the roster still says %q", c.view().Troubles())
				}
			})
		}
	}
}

func TestAReadGoesToAnotherCopyWhenOneIsSlow(t *testing.T) {
	c := newCluster(t, 1, 5)
	outsider := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.ledgers[filer] == nil })]
	c.write(outsider, filer, 2)
	c.Run(time.Second)
	busy := c.leaderOf(filer)
	busy.ledgers[filer].group.Executor().Do(func() {
		busy.Disk.SetSyncDelay(time.Minute)
		_ = busy.Disk.SyncDir(".")
		busy.Disk.SetSyncDelay(0)
	})
	began := c.Elapsed()
	if state, err := c.read(outsider, filer); err != nil || state.Count != 2 || c.Elapsed()-began > time.Second {
		t.Fatalf("after %v, got %+v, %v", c.Elapsed()-began, state, err)
	}
}

func TestNoLeadMovesWhenAllDisksAreSlow(t *testing.T) {
	c := newCluster(t, 1, 3)
	w, terms := startWriter(c, c.nodes[0]), c.terms()
	for _, n := range c.nodes {
		n.Disk.SetSyncDelay(600 * time.Millisecond)
	}
	w.longest(time.Minute)
	if c.terms() != terms || len(c.view().Troubles()) > 0 {
		t.Errorf("there were %d elections, and the roster says %q", c.terms()-terms, c.view().Troubles())
	}
}

func TestALargeEntryOfACrowdWaitsForNoHeartbeat(t *testing.T) {
	c := newCluster(t, 1, loop.Crowd+2)
	leader, began := c.leaderOf(everywhere), c.Elapsed()
	for range 20 {
		if err := c.await(func(done func(error)) { c.submit(leader, everywhere, 2*calls.SmallBytes, done) }); err != nil {
			t.Fatal(err)
		}
	}
	if took := c.Elapsed() - began; took > time.Second {
		t.Errorf("20 in turn took %v of simulated time", took)
	}
}

func TestTrafficGoesRoundABrokenLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, nodes := range []int{3, loop.Crowd + 2} {
		for _, ways := range []string{"there", "back", "there and back"} {
			c := newCluster(t, 1, nodes)
			far := c.leaderOf(everywhere)
			near := c.others(far)[nodes-2]
			w, terms := startWriter(c, near), c.terms()
			for spell := range 3 {
				if strings.Contains(ways, "there") {
					c.Cut(near.Addr, far.Addr)
				}
				if strings.Contains(ways, "back") {
					c.Cut(far.Addr, near.Addr)
				}
				limit := []time.Duration{2 * time.Second, 500 * time.Millisecond}[min(spell, 1)]
				wait := w.longest(10 * time.Second)
				if said := c.view().Troubles(); wait > limit || len(said) != 1 || len(near.host.Health()) > 0 {
					t.Fatalf("%d nodes, %s, spell %d: a write took %v, and they say %q and %q", nodes, ways, spell, wait, said, near.host.Health())
				}
				c.Heal()
				w.longest(10 * time.Second)
			}
			if wait := w.longest(40 * time.Second); wait > 500*time.Millisecond || c.terms() != terms || len(c.view().Troubles()) > 0 {
				t.Errorf("%d nodes, %s: a write took %v, with %d elections, and %q", nodes, ways, wait, c.terms()-terms, c.view().Troubles())
			}
			w.done = true
			c.verify()
		}
	}
}

func TestALostRequestOrReplyCostsLessThanASecond(t *testing.T) {
	for _, lost := range []string{"request", "reply"} {
		c := newCluster(t, 1, 3)
		leader := c.leaderOf(keeper)
		via := c.others(leader)[0]
		c.write(via, keeper, 1)
		if lost == "request" {
			c.Cut(via.Addr, leader.Addr)
		} else {
			c.Cut(leader.Addr, via.Addr)
		}
		c.After(50*time.Millisecond, c.Heal)
		began := c.Elapsed()
		if err := c.tryWrite(via, keeper); !errors.Is(err, ErrUnknown) || c.Elapsed()-began >= time.Second {
			t.Errorf("a lost %s gave %v after %v", lost, err, c.Elapsed()-began)
		}
	}
}

// Each leader's commits are stuck during such a stall, while its peers' last word is that they are well.
func TestAStallOfAllLinksMakesNobodySlowAndMovesNoLeadForGood(t *testing.T) {
	slowtest.SkipIfShort(t)
	stalls := map[string]func(c *cluster, on time.Duration){
		"cut": func(c *cluster, on time.Duration) {
			if c.Heal(); on > 0 {
				c.Partition([]string{c.nodes[0].Addr}, []string{c.nodes[1].Addr}, []string{c.nodes[2].Addr})
			}
		},
		"delayed": func(c *cluster, on time.Duration) {
			for _, n := range c.nodes {
				n.SetDelay(on * 700 * time.Millisecond)
			}
		},
		"disks": func(c *cluster, on time.Duration) {
			for _, n := range c.nodes {
				n.HangDisk(on * 1200 * time.Millisecond)
			}
		},
	}
	for name, stall := range stalls {
		for seed := range uint64(10) {
			c := newCluster(t, seed, 3)
			for _, n := range c.nodes {
				startWriter(c, n)
			}
			c.Run(2*time.Second + time.Duration(seed)*37*time.Millisecond)
			stall(c, 1)
			c.After(1200*time.Millisecond, func() { stall(c, 0) })
			if c.RunUntil(10*time.Second, func() bool { return slices.ContainsFunc(c.nodes, func(n *node) bool { return n.host.Slow() != "" }) }) {
				t.Errorf("%s, seed %d: a node is called slow", name, seed)
			} else if why := c.trouble(); why != "" {
				t.Errorf("%s, seed %d: %s", name, seed, why)
			}
		}
	}
}

func TestAHiccupCostsANodeItsLeadsOnlyForSeconds(t *testing.T) {
	c := newCluster(t, 1, 3)
	w, sick := startWriter(c, c.nodes[0]), c.nodes[1]
	sick.HangDisk(1500 * time.Millisecond)
	if !c.RunUntil(1500*time.Millisecond, func() bool { return sick.leads() == 0 }) {
		t.Fatal("it kept its leads")
	}
	if w.longest(20 * time.Second); c.trouble() != "" {
		t.Error(c.trouble())
	}
}

func TestHiccupsThatRecurDoNotKeepMovingLeads(t *testing.T) {
	c := newCluster(t, 1, 3)
	startWriter(c, c.nodes[0])
	sick, led, changes := c.nodes[1], true, 0
	for range 8 {
		sick.HangDisk(1200 * time.Millisecond)
		for range 150 {
			if c.Run(100 * time.Millisecond); led != (sick.leads() > 0) {
				led, changes = !led, changes+1
			}
		}
	}
	if changes == 0 || changes > 3 {
		t.Errorf("it lost or regained its leads %d times in two minutes", changes)
	}
}

// With the third node dead, every commit needs the slow one's disk, whoever leads.
func TestASlowLeaderStaysWhileNoQuorumCouldDoWithoutIt(t *testing.T) {
	c := newCluster(t, 1, 3)
	w := startWriter(c, c.nodes[0])
	c.nodes[2].Kill()
	w.longest(10 * time.Second)
	terms := c.terms()
	c.nodes[1].Disk.SetSyncDelay(500 * time.Millisecond)
	if w.longest(30 * time.Second); c.terms() != terms {
		t.Errorf("there were %d elections", c.terms()-terms)
	}
}
