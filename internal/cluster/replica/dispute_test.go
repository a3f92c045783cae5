package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/testkit/inittest"
)

// newDisputed returns the founders of a second cluster, made by a mistaken init, which the rest of the first has reached.
func newDisputed(t *testing.T, seed uint64) (c *cluster, founders, others []*node) {
	c = newCluster(t, seed, 3)
	for range 3 {
		c.start(c.newNode())
	}
	c.settle()
	founders, others = c.nodes[:3], c.nodes[3:]
	for _, n := range founders {
		if err := c.await(func(done func(error)) { others[0].host.Drain(n.Addr, done) }); err != nil {
			t.Fatal(err)
		}
		c.settle()
	}
	c.cutOffFounders()
	for _, n := range founders {
		n.Kill()
		n.SetDisk(sim.NewDisk())
	}
	for _, n := range founders {
		c.start(n)
	}
	inittest.Start(c.World, founders[0].host)
	c.Run(15 * time.Second)
	c.wantReady(founders[0])
	c.Heal()
	c.Run(5 * time.Second)
	return c, founders, others
}

func (c *cluster) cutOffFounders() {
	c.Partition([]string{"node-0", "node-1", "node-2"}, []string{"node-3", "node-4", "node-5"})
}

func TestNoFaultMakesAStoppedSecondClusterTakeWritesAgain(t *testing.T) {
	for seed := range uint64(4) {
		c, founders, others := newDisputed(t, seed)
		powerCut := func(nodes []*node) func() {
			return func() {
				for _, n := range nodes {
					n.Crash()
					c.start(n)
				}
			}
		}
		faults := []func(){c.cutOffFounders, c.Heal, powerCut(founders), powerCut(others)}
		for range 8 {
			faults[c.Rand.IntN(len(faults))]()
			for range 4 {
				if n := founders[c.Rand.IntN(3)]; c.tryWrite(n, keeper) == nil {
					t.Fatalf("seed %d: %s took a write", seed, n.Addr)
				}
				c.Run(time.Second)
			}
		}
	}
}

func TestAnOverrideEndsADisputeOnceTheOtherClusterIsSilent(t *testing.T) {
	c, founders, others := newDisputed(t, 1)
	override := func(n *node) error { return c.await(func(done func(error)) { n.host.Override("", done) }) }
	c.restart(founders[0])
	for _, n := range founders {
		if err := override(n); err == nil || !strings.Contains(err.Error(), "may still have this node") {
			t.Fatalf("while the other cluster runs, %s got %v", n.Addr, err)
		}
	}
	for _, n := range others {
		n.Kill()
	}
	c.Run(11 * time.Second)
	for _, n := range founders {
		if err := override(n); err != nil {
			t.Fatal(err)
		}
	}
	c.oracle = newOracle()
	c.restart(founders...)
	c.verify()
}

func TestAStrayNodeOfALostClusterStopsNobody(t *testing.T) {
	for stray := 3; stray < 6; stray++ {
		c := newCluster(t, 1, 3)
		for range 3 {
			c.start(c.newNode())
		}
		c.settle()
		for _, n := range c.others(c.nodes[stray]) {
			n.Kill()
			c.Run(8 * time.Second)
		}
		c.nodes[stray].gone = true
		c.restore(5)
		c.Run(5 * time.Second)
		c.verify()
	}
}
