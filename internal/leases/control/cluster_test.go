package control

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/testkit/inittest"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

var controlGroup = replica.GroupID{Kind: 1}

// A cluster is three simulated nodes that replicate nothing but control.
type cluster struct {
	*sim.World
	t     *testing.T
	nodes []*member
}

type member struct {
	*sim.Node
	host    *replica.Host
	machine *Machine
}

func newCluster(t *testing.T, seed uint64) *cluster {
	cryptotest.SetGlobalRandom(t, seed) // Raft draws its timeouts from crypto/rand.
	c := &cluster{World: sim.NewWorld(seed), t: t}
	for _, name := range []string{"a", "b", "c"} {
		c.nodes = append(c.nodes, &member{Node: c.Node(name)})
	}
	for _, n := range c.nodes {
		c.start(n)
	}
	inittest.Start(c.World, c.nodes[0].host)
	return c
}

func (c *cluster) start(n *member) {
	env, net := n.Boot()
	build := func(g *replica.Group) replica.Machine {
		n.machine = New(g, Config{Env: env, Version: g.Host().Version, Clock: g.Host().Clock, Logs: func() int { return 1 }, Shards: func() int { return 1 }, FoundingShards: 1})
		return n.machine
	}
	config := replica.Config{Name: n.Addr, Peers: []string{"a", "b", "c"}, SnapshotBytes: 2 << 10, SegmentBytes: 16 << 10, DiskBudget: 32 << 10}
	host, err := replica.Start(env, net, config, []replica.KindSpec{{Kind: controlGroup.Kind, Name: "control", Everywhere: true, Count: 1, New: build}})
	if err != nil {
		c.t.Fatal(err)
	}
	n.host, n.machine = host, nil
}

// submit has node n make and submit an entry until it is applied without a refusal.
func (c *cluster) submit(n *member, encode func(*Machine) []byte) (response api.LeaseResponse) {
	c.t.Helper()
	for range 120 {
		if n.machine != nil && n.machine.View() != nil {
			if data := encode(n.machine); data != nil {
				var refusal *api.Error
				var answered, applied bool
				n.host.Submit(controlGroup, data, time.Second, func(result []byte, err error) {
					if answered, applied = true, err == nil; len(result) > 0 {
						response, refusal = DecodeLeaseResult(result)
					}
				})
				if c.RunUntil(time.Minute, func() bool { return answered }); applied && refusal == nil {
					return response
				}
			}
		}
		c.Run(time.Second)
	}
	c.t.Fatalf("node %s took nothing for two minutes: %v %v", n.Addr, n.Failure(), n.host.Health())
	return response
}

func (c *cluster) send(n *member, req api.LeaseRequest) []api.TooLate {
	c.t.Helper()
	return c.submit(n, func(m *Machine) []byte {
		data, _ := m.EncodeLeases(&req, hop.At(c.Now()))
		return data
	}).TooLate
}

// rot flips a bit in one of the node's archive files.
func (c *cluster) rot(n *member) {
	files := slices.DeleteFunc(n.Disk.Files(), func(name string) bool { return !strings.Contains(name, "leases-") })
	if len(files) > 0 {
		n.Disk.Corrupt(files[c.Rand.IntN(len(files))], c.Rand.Uint64())
	}
}

func TestOldLeasesSurviveCrashesEmptyDisksAndRot(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c := newCluster(t, seed)
			var sent []api.Event
			for round := range 24 {
				// A replay of the day before, ten minutes a round.
				second := 600*round - 86400
				events := acquired(second, fmt.Sprint("cart-", round))
				sent = append(sent, events...)
				n := c.nodes[round%3]
				c.send(n, api.LeaseRequest{Source: "a", CompleteBefore: at(second + 10), Events: events})
				for range 4 {
					n.host.Call(controlGroup, replica.Leader, MethodReport, reportOf(n.machine.View()), time.Second, func([]byte, error) {})
					c.Run(time.Second)
				}
				switch victim := c.nodes[c.Rand.IntN(3)]; round % 4 {
				case 1:
					victim.Crash()
					c.Run(5 * time.Second)
					c.start(victim)
				case 2:
					victim.Crash()
					victim.SetDisk(sim.NewDisk())
					c.start(victim)
				case 3:
					c.rot(c.nodes[0])
				}
				c.Run(archiveSpacing + 5*time.Second)
			}
			for _, n := range c.nodes {
				c.wantAllOf(n, sent)
			}
		})
	}
}

// wantAllOf checks that node n knows the events: as repeats, and as the history.
func (c *cluster) wantAllOf(n *member, sent []api.Event) {
	if tooLate := c.send(n, api.LeaseRequest{Source: "a", Events: sent}); len(tooLate) > 0 {
		c.t.Errorf("through node %s, repeats are too late: %v", n.Addr, tooLate)
	}
	table := n.machine.Leases()
	holders, err := table.Holders(address.From(address.Shared, netip.MustParseAddr("10.0.0.7")), hop.At(sent[0].Time), hop.Forever)
	if err != nil || len(holders) != len(sent) {
		c.t.Fatalf("node %s has %d of %d holders: %v", n.Addr, len(holders), len(sent), err)
	}
	for i, h := range holders {
		if h.Workload != sent[i].Workload || h.From != hop.At(sent[i].Time) {
			c.t.Errorf("node %s: holder %d is %+v", n.Addr, i, h)
		}
	}
	if _, events, files := table.Size(); events > len(sent)/3 || files > 12 {
		c.t.Errorf("node %s has %d events in memory, and %d files", n.Addr, events, files)
	}
}

func TestLeaderSurveysAnEarlierReleasesArchiveForAllReplicas(t *testing.T) {
	c := newCluster(t, 1)
	for round := range 3 {
		second, n := 7200*round-86400, c.nodes[0]
		c.send(n, api.LeaseRequest{Source: "a", CompleteBefore: at(second + 10), Events: acquired(second, fmt.Sprint("cart-", round))})
		for range 4 {
			n.host.Call(controlGroup, replica.Leader, MethodReport, reportOf(n.machine.View()), time.Second, func([]byte, error) {})
			c.Run(time.Second)
		}
	}
	for _, n := range c.nodes {
		if n.machine.Leases().Upgrade(); !n.machine.Leases().NeedsSurvey() {
			t.Fatal("nothing has been archived")
		}
	}
	c.Run(3 * choreInterval)
	for _, n := range c.nodes {
		if n.machine.Leases().NeedsSurvey() {
			t.Errorf("node %s would never free a name", n.Addr)
		}
	}
}
