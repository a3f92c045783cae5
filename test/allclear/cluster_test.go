package allclear

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/node"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/testkit/inittest"
)

// A cluster is three nodes with the default settings.
type cluster struct {
	*sim.World
	t       *testing.T
	members []*member
}

type member struct {
	*sim.Node
	node    *node.Node
	engine  *query.Engine
	clients platform.Executor
}

func newCluster(t *testing.T, seed uint64) *cluster {
	t.Helper()
	c := &cluster{World: sim.NewWorld(seed), t: t}
	for i := range 3 {
		c.members = append(c.members, &member{Node: c.Node(fmt.Sprint("node-", i))})
	}
	for _, m := range c.members {
		c.start(m)
	}
	inittest.Start(c.World, c.members[0].node.Host())
	for slices.ContainsFunc(c.members, func(m *member) bool { return m.engine.View() == nil || len(m.node.Host().Health()) > 0 }) {
		c.Run(time.Second)
		if c.Elapsed() > time.Minute {
			t.Fatal("the cluster did not start")
		}
	}
	return c
}

func (c *cluster) start(m *member) {
	if m.Up() {
		return
	}
	cfg := node.Config{Shards: 2}
	cfg.Replica.Name, cfg.Replica.SegmentBytes = m.Addr, 1<<20
	for _, peer := range c.members {
		cfg.Replica.Peers = append(cfg.Replica.Peers, peer.Addr)
	}
	env, net := m.Boot()
	n, err := node.Start(env, net, cfg)
	if err != nil {
		c.t.Fatalf("start %s: %v", m.Addr, err)
	}
	m.node, m.clients = n, env.NewExecutor("clients")
	m.engine = query.New(query.Config{Node: n, Host: n.Host(), Now: env.Now, Resume: m.clients.Do})
}

// viaAny runs a request on a random node, unless that one is down.
func (c *cluster) viaAny(request func(*member)) {
	if m := c.members[c.Rand.IntN(len(c.members))]; m.Up() {
		m.clients.After(0, func() { request(m) })
	}
}

// crash cuts the power of some nodes for a while.
func (c *cluster) crash(nodes int, length time.Duration) {
	for _, i := range c.Rand.Perm(len(c.members))[:nodes] {
		if m := c.members[i]; m.Up() {
			m.Crash()
			c.After(length, func() { c.start(m) })
		}
	}
}

// An outbox sends requests one after another, each until it is acknowledged.
type outbox struct {
	*cluster
	queue []*attempt
	// cutOffUntil holds every request back.
	cutOffUntil time.Time
}

type attempt struct {
	send  func(m *member, acknowledged func())
	tried time.Time
}

func (o *outbox) add(send func(m *member, acknowledged func())) {
	o.queue = append(o.queue, &attempt{send: send})
	o.flush()
}

func (o *outbox) flush() {
	if len(o.queue) == 0 || o.Now().Before(o.cutOffUntil) || o.Now().Sub(o.queue[0].tried) < time.Second {
		return
	}
	first := o.queue[0]
	first.tried = o.Now()
	next := func() {
		if len(o.queue) > 0 && o.queue[0] == first {
			o.queue = o.queue[1:]
			o.flush()
		}
	}
	o.viaAny(func(m *member) { first.send(m, func() { o.After(0, next) }) })
}
