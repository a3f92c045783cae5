// Package node is one member of a cluster. It runs the control log, the flow logs,
// the hop shards and the outages' group on a replica host, and takes each request to the group that it is for.
package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/node/backup"
	"github.com/leasemap/leasemap/internal/outage/judge"
)

// The kinds of replicated group. Stored data depends on these numbers.
const (
	controlKind replica.Kind = iota + 1
	logKind
	shardKind
	outagesKind
)

// shardsFor returns the number of hop shards for so many nodes: about one copy a node, since
// a shard's work grows with the number of logs. They come six at a time, because every
// question asks them all.
func shardsFor(nodes int) int {
	const step = 6
	return max(1, (nodes+step*roster.Copies-1)/(step*roster.Copies)) * step
}

var controlGroup, outagesGroup = replica.GroupID{Kind: controlKind}, replica.GroupID{Kind: outagesKind}

func logGroup(n int) replica.GroupID   { return replica.GroupID{Kind: logKind, N: uint16(n)} }
func shardGroup(n int) replica.GroupID { return replica.GroupID{Kind: shardKind, N: uint16(n)} }

// Config is what a node is told at start. Zero values take the defaults.
type Config struct {
	Replica  replica.Config
	Settings control.Settings
	// Expected, unless nil, has the senders that a new or restored cluster awaits from its start.
	Expected *control.Expected
	// Region, unless nil, names a new cluster.
	Region *control.RegionChange
	// Shards is the number that a new cluster starts with. By default it depends on the founders.
	Shards int
	// FlowWeight is for simulations; see control.Config. So is ShardsFor, which replaces the
	// rule for how many shards so many nodes need.
	FlowWeight int64
	ShardsFor  func(nodes int) int
	// Troubles, unless nil, says which faults of its clients the node is working around.
	Troubles func() []string
	// MaxStreams is how many probes may stream to the node at once, or 0 if that is not known.
	MaxStreams int
}

// A Node is a running member. Its methods are safe from any goroutine. Each done is
// called once, on any executor, and must not block.
type Node struct {
	cfg        Config
	env        platform.Env
	disk       *watchedDisk
	timers     platform.Executor
	confirmed  platform.Executor // Takes the requests that waited for the clock to be confirmed.
	surveys    platform.Executor
	probes     probes
	labels     labelsCopy
	outages    *judge.Stage
	stalls     stalls
	crowdings  crowdings
	leaseTurns turns
	rooms      rooms
	filling    filling
	host       atomic.Pointer[replica.Host]
	counters   flowlog.Counters
	bulk       flowlog.BulkTurn
	template   join.Template
	templating platform.Executor
	// building is set while a shard builds a large history file.
	building atomic.Bool
	// unlabelledUntil is the uptime until which this node does without labels for lack of memory.
	unlabelledUntil atomic.Int64
	// reading keeps the shards' short reads to half of the cores.
	reading *platform.Semaphore
	serving *shard.Turns
	routes  *shard.RouteCache

	// machines has the local replicas' machines, by replica.GroupID.
	machines sync.Map
	control  atomic.Pointer[control.Machine]
}

// Start returns at once. The node checks its disk and joins in the background, and
// until then it refuses writes.
func Start(env platform.Env, net mesh.Network, cfg Config) (*Node, error) {
	if cfg.ShardsFor == nil {
		cfg.ShardsFor = shardsFor
	}
	cfg.Shards = cmp.Or(cfg.Shards, cfg.ShardsFor(len(cfg.Replica.Peers)))
	if err := cfg.Replica.CheckStore(env.FS()); err != nil {
		return nil, err
	}
	for _, dir := range []string{flowlog.IndexDir, backup.ScratchDir, trialDir} {
		if err := env.FS().Remove(dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	disk := newWatchedDisk(env.FS(), env.NewExecutor("trial"))
	env = watchedEnv{env, disk}
	n := &Node{cfg: cfg, env: env, disk: disk, timers: env.NewExecutor("retry"), surveys: env.NewExecutor("survey"), reading: platform.NewSemaphore(max(2, env.Cores()/2))}
	n.serving = shard.NewTurns(env.Cores())
	n.rooms.byLog, n.routes, n.templating = map[int]heardRoom{}, shard.NewRouteCache(), env.NewExecutor("template")
	n.confirmed, n.outages = env.NewExecutor("confirmed"), judge.New(env, judging{n})
	n.probes.executor, n.labels.executor = env.NewExecutor("probes"), env.NewExecutor("labels")
	cfg.Replica.Lag, cfg.Replica.Unwritable, cfg.Replica.HungRead = n.lag, disk.unwritable, disk.reads.tick
	host, err := replica.Start(env, net, cfg.Replica, n.kinds())
	if err != nil {
		return nil, err
	}
	n.host.Store(host)
	n.watchStalls()
	n.probes.executor.Do(n.gatherProbes)
	n.labels.executor.Do(n.copyLabels)
	n.timers.Do(n.checkFlags)
	n.templating.Do(func() { flowlog.KeepTemplate(&n.template, env, n.templating, n.currentView, n.Leases) })
	n.outages.Start()
	return n, nil
}

func (n *Node) kinds() []replica.KindSpec {
	return []replica.KindSpec{
		{Kind: controlKind, Name: "control", Everywhere: true, Count: 1, New: n.withJudge(n.hosted(n.newControl)), CheckFile: lease.CheckFile},
		{Kind: logKind, Name: "flow log", PerNode: true, New: n.hosted(n.newLog), Forgets: flowlog.HasBatches, CheckFile: flowlog.CheckFile},
		{Kind: shardKind, Name: "shard", Count: n.cfg.Shards, CountFor: n.cfg.ShardsFor, New: n.hosted(n.newShard), CheckFile: history.CheckFile},
		{Kind: outagesKind, Name: "outages", Count: 1, New: n.hosted(n.newOutages)},
	}
}

// Stop hands over what the node leads, closes its files, and calls done.
func (n *Node) Stop(done func()) {
	n.Host().Stop(func() {
		n.timers.Close()
		n.templating.Close()
		n.confirmed.Close()
		n.surveys.Close()
		n.disk.executor.Close()
		n.probes.executor.Close()
		n.labels.executor.Close()
		n.outages.Close()
		done()
	})
}

// hosted lists each machine that build makes, for as long as it runs.
func (n *Node) hosted(build func(*backup.Donor) replica.Machine) func(*replica.Group) replica.Machine {
	return func(g *replica.Group) replica.Machine {
		n.host.Store(g.Host()) // A group may start before replica.Start returns.
		donor := backup.NewDonor(g, n.env)
		m := build(donor)
		n.machines.Store(g.ID(), m)
		return listed{m, g.Host(), donor, func() {
			n.machines.CompareAndDelete(g.ID(), m)
			if c, ok := m.(*control.Machine); ok {
				n.control.CompareAndSwap(c, nil)
			}
		}}
	}
}

type listed struct {
	replica.Machine
	host   *replica.Host
	donor  *backup.Donor
	unlist func()
}

func (l listed) Serve(method uint8, request []byte, reply func([]byte, error)) {
	_, isShard := l.Machine.(*shard.Machine)
	switch {
	case method == backup.Method:
		l.donor.Serve(l.Machine, request, reply)
	case isShard && !l.host.Current(controlGroup):
		// A shard has its watermarks from this node's copy of control, and would take the asker's back.
		reply(nil, fmt.Errorf("%w: the node is still catching up", replica.ErrUnavailable))
	default:
		l.Machine.Serve(method, request, reply)
	}
}

func (l listed) Close() {
	l.unlist()
	l.donor.Close()
	l.Machine.Close()
}

func local[M replica.Machine](n *Node, g replica.GroupID) (M, bool) {
	found, _ := n.machines.Load(g)
	m, ok := found.(M)
	return m, ok
}

func (n *Node) newControl(g *backup.Donor) replica.Machine {
	m := control.New(g, control.Config{
		Env: n.env, Settings: n.cfg.Settings, FlowWeight: n.cfg.FlowWeight, FoundingLogs: g.Host().Roster().Founding(logKind),
		Clock: func() (time.Time, bool) { return g.Host().Clock() }, Version: g.Host().Version,
		Logs:   func() int { return n.count(logKind) },
		Survey: n.survey, Starved: func() bool { return g.Host().Roster().Starved() },
		Shards: n.Shards, FoundingShards: g.Host().Roster().Founding(shardKind), Expected: n.cfg.Expected, Region: n.cfg.Region,
		Unprobed: func() *control.UnprobedSearch { return n.probes.past.news.Swap(nil) }, HoldRollUp: n.holdRollUp,
	})
	n.control.Store(m)
	return m
}

func (n *Node) newLog(g *backup.Donor) replica.Machine {
	return flowlog.New(g, flowlog.Config{
		Env: n.env, Cluster: cluster{n}, Files: g, Counters: &n.counters, Bulk: &n.bulk, Template: &n.template, Starving: n.starving,
		Starved: func() bool { return g.Host().Roster().Starved() },
		Log:     int(g.ID().N), FoundingLogs: g.Host().Roster().Founding(logKind), FoundingShards: g.Host().Roster().Founding(shardKind),
	})
}

func (n *Node) newShard(g *backup.Donor) replica.Machine {
	return shard.New(g, shard.Config{
		Env: n.env, Shard: int(g.ID().N), Shards: g.Host().Roster().Founding(shardKind),
		View: n.View, Leases: n.Leases, Building: &n.building, Reading: n.reading, Serving: n.serving, Routes: n.routes,
		Untargeted: n.reportUntargeted,
	})
}

func (n *Node) count(kind replica.Kind) int {
	if roster := n.Host().Roster(); roster != nil {
		return roster.Count(kind)
	}
	return 0
}

// Host returns the node's replica host.
func (n *Node) Host() *replica.Host { return n.host.Load() }

// Shards returns the number of hop shards, or 0 until the node has joined.
func (n *Node) Shards() int { return n.count(shardKind) }

// View returns the control state as this node knows it, or nil if it has none yet.
func (n *Node) View() *control.View {
	if m := n.control.Load(); m != nil {
		return m.View()
	}
	return nil
}

// Leases returns this node's copy of the lease table. It may be nil while View is.
func (n *Node) Leases() *lease.Table {
	if m := n.control.Load(); m != nil {
		return m.Leases()
	}
	return nil
}
