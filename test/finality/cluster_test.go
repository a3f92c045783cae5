package finality

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/node"
	"github.com/leasemap/leasemap/internal/node/backup"
	"github.com/leasemap/leasemap/internal/testkit/inittest"
)

var names = []string{"a", "b", "c"}

// A cluster is three simulated nodes.
type cluster struct {
	*testing.T
	*sim.World
	nodes []*node.Node
	hosts []*sim.Node
	// endpoints has the executor on which each node takes requests, so that they wait out a pause.
	endpoints []platform.Executor
	// expected has the senders that the next founding awaits.
	expected *control.Expected
	settings control.Settings
	// cutOff has the cuts that the nodes can tell from a stopped peer.
	cutOff map[[2]string]bool
}

func start(t *testing.T) *cluster { return startExpecting(t, nil) }

func startExpecting(t *testing.T, expected *control.Expected) *cluster {
	return startWith(t, expected, control.Settings{})
}

func startWith(t *testing.T, expected *control.Expected, settings control.Settings) *cluster {
	cryptotest.SetGlobalRandom(t, 1) // Raft draws its timeouts from crypto/rand.
	c := &cluster{T: t, World: sim.NewWorld(1), expected: expected, settings: settings, cutOff: map[[2]string]bool{}}
	for _, name := range names {
		c.hosts = append(c.hosts, c.Node(name))
	}
	c.boot(true)
	return c
}

func (c *cluster) wait(d time.Duration) { c.World.Run(d) }

func (c *cluster) boot(create bool) {
	c.nodes, c.endpoints = nil, nil
	for _, host := range c.hosts {
		n, endpoint := c.bootOne(host)
		c.nodes, c.endpoints = append(c.nodes, n), append(c.endpoints, endpoint)
	}
	if create {
		inittest.Start(c.World, c.nodes[0].Host())
	}
	starting := func(n *node.Node) bool { return n.View() == nil || len(n.Host().Health()) > 0 }
	if !c.RunUntil(time.Minute, func() bool { return !slices.ContainsFunc(c.nodes, starting) }) {
		c.Fatal("the cluster did not start")
	}
}

func (c *cluster) bootOne(host *sim.Node) (*node.Node, platform.Executor) {
	env, net := host.Boot()
	n, err := node.Start(env, dialer{net, c.cutOff}, node.Config{Shards: 1, Expected: c.expected, Settings: c.settings, Replica: replica.Config{Name: host.Addr, Peers: names}})
	c.check(err)
	return n, env.NewExecutor("requests")
}

func (c *cluster) check(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// at returns the time so many seconds after the world began.
func at(seconds int) time.Time { return sim.Start.Add(time.Duration(seconds) * time.Second) }

func (c *cluster) waitUntil(seconds int) { c.wait(at(seconds).Sub(c.Now())) }

func (c *cluster) view() *control.View { return c.nodes[0].View() }

// lag is how far finality trails the clock.
func (c *cluster) lag() time.Duration { return c.Now().Sub(c.view().FinalBefore.UTC()) }

// notices lists them with their sources and their seconds.
func (c *cluster) notices() string {
	var all []string
	for _, n := range c.view().NoticesIn(0, hop.Forever) {
		from, to := n.From.UTC().Sub(at(0)).Seconds(), n.To.UTC().Sub(at(0)).Seconds()
		all = append(all, fmt.Sprintf("%s(%s) %v-%v", n.Code, n.Source, from, to))
	}
	return strings.Join(all, ", ")
}

func (c *cluster) wantNotices(want string) {
	c.Helper()
	if got := c.notices(); got != want {
		c.Errorf("after %v the notices are %q, want %q", c.Elapsed(), got, want)
	}
}

// marked reports whether the window of a second has a notice with the code.
func (c *cluster) marked(second int, code control.NoticeCode) bool {
	t := hop.At(at(second))
	return slices.ContainsFunc(c.view().NoticesIn(t, t+1), func(n control.Notice) bool { return n.Code == code })
}

// backUp returns an archive.
func (c *cluster) backUp() []byte {
	b, err := backup.Take(c.Context(), &blocking{Node: c.nodes[0], world: c.World})
	c.check(err)
	defer b.Close()
	var archive bytes.Buffer
	c.check(b.Write(c.Context(), &archive))
	return archive.Bytes()
}

// restore loses every disk, and starts a new cluster from an archive.
func (c *cluster) restore(archive []byte) {
	summary, err := backup.Verify(bytes.NewReader(archive))
	c.check(err)
	var founders []roster.Member
	for _, host := range c.hosts {
		founders = append(founders, roster.Member{Name: host.Addr, PeerAddr: host.Addr})
		host.Crash()
		host.SetDisk(sim.NewDisk())
	}
	for _, host := range c.hosts {
		env, _ := host.Boot()
		restored := false
		node.Restore(env, node.Restoration{Backup: summary, Name: host.Addr, Founders: founders}, bytes.NewReader(archive), func(err error) {
			c.check(err)
			restored = true
		})
		c.RunUntil(time.Minute, func() bool { return restored })
		host.Kill()
	}
	c.boot(false)
}

// blocking runs the world through each call of a backup, which makes them from goroutines.
type blocking struct {
	*node.Node
	mu    sync.Mutex
	world *sim.World
}

func (b *blocking) run(done func([]byte, error), call func(done func([]byte, error))) {
	b.mu.Lock()
	defer b.mu.Unlock()
	answered := false
	call(func(reply []byte, err error) {
		answered = true
		done(reply, err)
	})
	b.world.RunUntil(time.Minute, func() bool { return answered })
}

func (b *blocking) CallDonor(p backup.Part, request []byte, timeout time.Duration, done func([]byte, error)) {
	b.run(done, func(done func([]byte, error)) { b.Node.CallDonor(p, request, timeout, done) })
}

func (b *blocking) SubmitToControl(entry []byte, done func([]byte, error)) {
	b.run(done, func(done func([]byte, error)) { b.Node.SubmitToControl(entry, done) })
}
