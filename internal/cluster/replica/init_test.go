package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/membership"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/testkit/inittest"
)

func listening(c *Config) { c.Unclaimed = false }

// init sends one request to a node, and waits for the answer.
func (c *cluster) init(n *node, ticket membership.Ticket) (p membership.Progress, err error) {
	err = c.await(func(done func(error)) {
		n.host.Init(ticket, func(got membership.Progress, err error) { p = got; done(err) })
	})
	return p, err
}

// noteClusters adds the clusters that the nodes' disks belong to.
func (c *cluster) noteClusters(seen map[uint64]bool) {
	for _, n := range c.nodes {
		if identity, _, _ := store.ReadIdentity(n.Disk); identity.View != nil {
			seen[identity.View.Cluster] = true
		}
	}
}

func (c *cluster) wipe(n *node) {
	n.Kill()
	n.SetDisk(sim.NewDisk())
	c.start(n)
}

// One order's copies reach any nodes, at any times, and their answers are lost. Meanwhile nodes crash,
// are cut off and lose their disks. The truth is on the disks.
func TestOneInitFoundsAtMostOneCluster(t *testing.T) {
	founded := 0
	for seed := range uint64(60) {
		c, seen := newFounders(t, seed, 3+int(seed%3), listening), map[uint64]bool{}
		anyNode := func() *node { return c.nodes[c.Rand.IntN(len(c.nodes))] }
		c.Run(8 * time.Second)
		if c.noteClusters(seen); len(seen) > 0 {
			t.Fatalf("seed %d: a cluster was founded with no init", seed)
		}
		order, err := c.init(anyNode(), 0)
		if order.Ticket == 0 {
			t.Fatalf("seed %d: got %+v, %v", seed, order, err)
		}
		losesDisks := seed%2 == 0
		for range 40 {
			switch n := anyNode(); c.Rand.IntN(12) {
			case 0:
				n.Crash()
				c.start(n)
			case 1:
				c.isolate(n)
			case 2, 3:
				c.Heal()
			case 4:
				if losesDisks && c.Chance(0.5) {
					for _, n := range c.nodes {
						c.wipe(n)
					}
					c.oracle = newOracle()
					c.Heal()
					c.Run(8 * time.Second)
				} else if losesDisks {
					c.wipe(n)
				}
			default:
				n.host.Init(order.Ticket, func(membership.Progress, error) {})
			}
			c.Run(c.Between(0, 150*time.Millisecond))
			c.noteClusters(seen)
		}
		founded += len(seen)
		if c.Heal(); !losesDisks {
			inittest.Start(c.World, anyNode().host)
			inittest.Start(c.World, anyNode().host)
			c.verify()
		}
		if c.noteClusters(seen); len(seen) > 1 {
			t.Fatalf("seed %d: %d clusters were founded", seed, len(seen))
		}
	}
	if founded < 30 {
		t.Errorf("only %d runs founded a cluster amid their faults", founded)
	}
}

func TestFoundersThatLoseTheirDisksOutOfReachWaitForTheirCluster(t *testing.T) {
	c := newCluster(t, 1, 3)
	for range 3 {
		c.start(c.newNode())
	}
	c.settle()
	for _, n := range c.nodes[:3] {
		if err := c.await(func(done func(error)) { c.nodes[3].host.Drain(n.Addr, done) }); err != nil {
			t.Fatal(err)
		}
		c.settle()
	}
	c.write(c.nodes[3], keeper, 5)
	c.cutOffFounders()
	for _, n := range c.nodes[:3] {
		c.wipe(n)
	}
	c.Run(time.Minute)
	for _, n := range c.nodes[:3] {
		if w := n.host.Status().Waiting; c.tryWrite(n, keeper) == nil || !strings.Contains(w, `"leasemap init"`) {
			t.Fatalf("%s took a write, or is %q", n.Addr, w)
		}
	}
	c.Heal()
	c.verify()
}

func TestInitFoundsNothingBesideAFounderThatMayHaveACluster(t *testing.T) {
	c := newCluster(t, 1, 3)
	id, seen := c.view().Cluster, map[uint64]bool{}
	c.isolate(c.nodes[2])
	c.wipe(c.nodes[0])
	c.wipe(c.nodes[1])
	inittest.Start(c.World, c.nodes[0].host)
	c.Run(30 * time.Second)
	if p, err := c.init(c.nodes[1], 0); !strings.HasSuffix(p.Obstacle, ": node-2") {
		t.Errorf("while it is out of reach, init gets %+v, %v", p, err)
	}
	c.Heal()
	c.Run(30 * time.Second)
	if p, err := c.init(c.nodes[0], 0); p.Cluster != id {
		t.Errorf("init gets %+v, %v", p, err)
	}
	if c.noteClusters(seen); len(seen) != 1 {
		t.Errorf("the disks belong to %d clusters", len(seen))
	}
}

func TestAnInitThatWasGivenUpFoundsNothingLater(t *testing.T) {
	c, seen := newFounders(t, 1, 3), map[uint64]bool{}
	c.Run(time.Second)
	order, _ := c.init(c.nodes[1], 0)
	c.isolate(c.nodes[2])
	if p, err := c.init(c.nodes[1], order.Ticket); order.Ticket == 0 || err != nil {
		t.Fatal(order, p, err)
	}
	c.Run(15 * time.Second)
	c.Heal()
	c.Run(15 * time.Second)
	if c.noteClusters(seen); len(seen) > 0 {
		t.Error("a cluster was founded")
	}
}

func TestInitSaysWhatIsWrongWithTheFounders(t *testing.T) {
	for want, spoil := range map[string]func(*cluster){
		"at least 3 nodes":         func(c *cluster) { c.config.Peers = c.config.Peers[:2]; c.wipe(c.nodes[0]) },
		"the same --peers: node-1": func(c *cluster) { c.config.Peers = append(c.config.Peers, "other"); c.wipe(c.nodes[1]) },
		"node-2":                   func(c *cluster) { c.nodes[1].name = "node-2"; c.wipe(c.nodes[1]) },
	} {
		c := newFounders(t, 1, 3)
		spoil(c)
		c.Run(8 * time.Second)
		p, err := c.init(c.nodes[0], 0)
		if err != nil {
			p.Obstacle = err.Error()
		}
		if !strings.Contains(p.Obstacle, want) {
			t.Errorf("got %+v, want %q", p, want)
		}
	}
}

func TestInitMayBeSentToANodeThatIsToJoin(t *testing.T) {
	c := newFounders(t, 1, 3)
	late := c.newNode()
	c.start(late)
	inittest.Start(c.World, late.host)
	c.verify()
}
