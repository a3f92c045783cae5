package node_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/node"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/testkit/inittest"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

// jobs is four simulated nodes. In each hour two new services take over two addresses,
// and one calls the other.
type jobs struct {
	*sim.World
	t            *testing.T
	start        time.Time
	members      []*member
	segmentBytes int64
}

type member struct {
	*sim.Node
	node *node.Node
}

// hours is how many a test may play.
const hours = 40

func newJobs(t *testing.T, seed uint64) *jobs { return newJobsOn(t, seed, 64<<10) }

func newJobsOn(t *testing.T, seed uint64, segmentBytes int64) *jobs {
	cryptotest.SetGlobalRandom(t, seed) // Raft draws its timeouts from crypto/rand.
	j := &jobs{World: sim.NewWorld(seed), t: t, segmentBytes: segmentBytes}
	j.start = j.Now().Truncate(time.Hour).Add(-(hours + 2) * time.Hour)
	for _, name := range []string{"a", "b", "c", "d"} {
		j.members = append(j.members, &member{Node: j.Node(name)})
		j.boot(j.members[len(j.members)-1])
	}
	inittest.StartOn(j.World, func() inittest.Founder { return j.members[0].node.Host() })
	return j
}

func (j *jobs) boot(m *member) { j.bootOn(m, func(env platform.Env) platform.Env { return env }) }

func (j *jobs) bootOn(m *member, machine func(platform.Env) platform.Env) {
	env, net := m.Boot()
	n, err := node.Start(machine(env), net, node.Config{
		Shards: 2, Settings: control.Settings{Retention: 3 * time.Hour, FineRetention: time.Hour, OutagePause: time.Second},
		Replica: replica.Config{
			Name: m.Addr, Peers: []string{"a", "b", "c", "d"}, SnapshotBytes: 4 << 10, SegmentBytes: j.segmentBytes, DiskBudget: 128 << 10,
		},
	})
	if err != nil {
		j.t.Fatal(err)
	}
	m.node = n
}

// until repeats a request, on any node that is up, until it succeeds.
func (j *jobs) until(request func(n *node.Node, done func(ok bool))) {
	j.t.Helper()
	for range 200 {
		if m := j.members[j.Rand.IntN(len(j.members))]; m.Up() {
			var answered, succeeded bool
			request(m.node, func(ok bool) { answered, succeeded = true, ok })
			if j.RunUntil(6*time.Second, func() bool { return answered }); succeeded {
				return
			}
		}
		j.Run(300 * time.Millisecond)
	}
	j.t.Fatal("a request was never taken")
}

func (j *jobs) hour(h int) time.Time { return j.start.Add(time.Duration(h) * time.Hour) }

func (j *jobs) play(h int) {
	from, to := netip.MustParseAddrPort("10.0.0.1:1"), netip.MustParseAddrPort("10.0.0.2:2")
	flows := api.FlowRequest{Source: "probe", Run: "1", Seq: uint64(h + 1), CompleteBefore: j.hour(h + 1), Flows: []api.Flow{{Time: j.hour(h), Src: from, Dst: to}}}
	j.until(func(n *node.Node, done func(bool)) {
		n.Ingest(new(wire.Encoder).AppendRequest(nil, &flows), func(r wire.Reply) { done(r.Err == nil) })
	})
	leases := api.LeaseRequest{Source: "scheduler", CompleteBefore: j.hour(h + 1), Events: []api.Event{
		{Kind: api.Acquire, Time: j.hour(h), Address: from.Addr(), Workload: fmt.Sprint("c", h), Service: fmt.Sprint("caller-", h)},
		{Kind: api.Acquire, Time: j.hour(h), Address: to.Addr(), Workload: fmt.Sprint("s", h), Service: fmt.Sprint("callee-", h)},
	}}
	j.until(func(n *node.Node, done func(bool)) {
		n.SubmitLeases(leases, func(_ api.LeaseResponse, refusal *api.Error) { done(refusal == nil) })
	})
}

// A stuck node has stopped following the control log, and still reaches the shards.
type stuck struct {
	*node.Node
	view  *control.View
	table *lease.Table
}

func (s stuck) View() *control.View  { return s.view }
func (s stuck) Leases() *lease.Table { return s.table }

func (j *jobs) stick(n *node.Node) stuck {
	s := stuck{n, n.View(), lease.NewTable(nil, "")}
	var snapshot bytes.Buffer
	write, _ := n.Leases().Snapshot()
	if write(&snapshot) != nil || s.table.Restore(&snapshot) != nil {
		j.t.Fatal("the lease table was not copied")
	}
	return s
}

// ask checks the names in a node's answer about an hour, and reports whether it was final.
// Until then the flow may be charged to the previous hour's tenants.
func (j *jobs) ask(n query.Node, host query.Host, h int) (final bool) {
	j.t.Helper()
	var a *api.HopsAnswer
	f := query.Filter{Range: query.Range{From: j.hour(h), To: j.hour(h + 1)}}
	query.New(query.Config{Node: n, Host: host, Now: j.Now}).Hops(f, func(got *api.HopsAnswer, _ *api.Error) { a = got })
	if j.RunUntil(5*time.Second, func() bool { return a != nil }); a == nil {
		return false
	}
	final = a.IsFinal() && a.From.Equal(f.From)
	for _, row := range a.Hops {
		is := func(h int) bool {
			return row.Caller == fmt.Sprint("caller-", h) && row.Callee == fmt.Sprint("callee-", h)
		}
		if !is(h) && (final || !is(h-1) && row.Caller != api.Unattributed) {
			j.t.Fatalf("hour %d has %+v", h, row)
		}
	}
	if final && a.Flows != 1 {
		j.t.Fatalf("hour %d is final with %d flows", h, a.Flows)
	}
	return final
}

func TestNoRowGetsTheNameOfALaterServiceWithItsID(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			j := newJobs(t, seed)
			steady, victim := j.members[0].node, j.members[1+j.Rand.IntN(3)]
			var behind []stuck
			var old *sim.Disk
			for h := range hours {
				j.play(h)
				switch h % 12 {
				case 2:
					old, behind = victim.Disk.Clone(), append(behind, j.stick(steady))
					for _, m := range j.members {
						j.Cut(victim.Addr, m.Addr)
						j.Cut(m.Addr, victim.Addr)
					}
				case 7:
					j.Heal()
				case 9:
					victim.Crash()
					victim.SetDisk(old)
					j.boot(victim)
				case 11:
					j.until(func(n *node.Node, done func(bool)) {
						change := api.SettingChange{Name: "retention", Value: fmt.Sprint(2+j.Rand.IntN(4), "h"), Yes: true}
						n.ChangeSetting(change, func(_ api.SettingChanged, refusal *api.Error) { done(refusal == nil) })
					})
				}
				j.Run(6 * time.Second)
				for asked := max(0, h-8); asked <= h; asked++ {
					j.ask(steady, steady.Host(), asked)
					j.ask(victim.node, victim.node.Host(), asked)
				}
				for _, s := range behind {
					j.ask(s, s.Host(), h)
				}
			}
			j.Heal()
			j.Run(time.Minute)
			for _, m := range j.members {
				names := m.node.Leases().Names()
				if !j.ask(m.node, m.node.Host(), hours-2) || names.Len() > hours {
					t.Errorf("node %s has %d ids in epoch %d, or no final answer", m.Addr, names.Len(), names.Epoch())
				}
			}
		})
	}
}
