package control

import (
	"cmp"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A Group is what a Machine uses of its *replica.Group.
type Group interface {
	Executor() platform.Executor
	Dir() string
	Propose(data []byte, done func(result []byte, err error))
	Repair(file string, done func(error))
	Discard(files ...string)
}

// Config is what a Machine needs from its node.
type Config struct {
	Env platform.Env
	// Settings seed a new cluster. Zeros take the defaults.
	Settings Settings
	// Expected, unless nil, has the senders that a new or restored cluster awaits from its start.
	Expected *Expected
	// Region, unless nil, names a new cluster.
	Region *RegionChange
	// Clock returns the cluster's clock, and false while that is unknown.
	Clock func() (time.Time, bool)
	// Version returns the cluster's.
	Version func() compat.Version
	// Logs returns the number of flow logs in the roster, and 0 while that is unknown.
	Logs func() int
	// FoundingLogs is how many the cluster was created with. If it is 0, they are
	// those that the roster has at the first tick.
	FoundingLogs int
	// Shards returns the number of hop shards in the roster, and FoundingShards is how
	// many the cluster was created with.
	Shards         func() int
	FoundingShards int
	// Survey finds the times before a given one at which the shards have flows, in a cluster
	// that an earlier release began. Done may be called on any executor.
	Survey func(before hop.Time, done func(progress.Spans, error))
	// FlowWeight is how many flows each counts as when slots are balanced, and 1 if it is 0.
	// It lets a simulation's few flows move slots as a full load would.
	FlowWeight int64
	// Backlog is DefaultBacklog if it is zero.
	Backlog Backlog
	// Starved, unless nil, reports whether some group can commit only on a disk that is exhausted.
	Starved func() bool
	// Unprobed, unless nil, takes the news of the node's last search, or returns nil.
	Unprobed func() *UnprobedSearch
	// HoldRollUp, unless nil, gives the Settings their HeldFrom.
	HoldRollUp func() hop.Cap
}

// A Machine is one replica of the control group: the shell that gives the core its
// entries, its ticks and its disk. View, Leases and EncodeLeases are safe from any
// goroutine, and the rest is replica.Machine.
type Machine struct {
	group     Group
	config    Config
	core      *core
	archivist *archivist
	view      atomic.Pointer[View]
	// memory is what the node has for data, or 0 if that is not known.
	memory int64
	// awaitedBytes and jobBytes are what has been spent of those budgets.
	awaitedBytes, jobBytes atomic.Int64
	// leader is nil unless this replica leads.
	leader *leader
}

// New returns an empty replica. Call it on the group's executor.
func New(g Group, config Config) *Machine {
	config.Settings, config.Backlog = config.Settings.seeded(), cmp.Or(config.Backlog, DefaultBacklog)
	config.Backlog.Held = config.Env.Memory().Scale(config.Backlog.Held)
	table := lease.NewTable(config.Env.FS(), g.Dir())
	return &Machine{group: g, config: config, memory: config.Env.Memory().Limit, core: newCore(table), archivist: newArchivist(g, config.Env, table)}
}

// View returns the newest state, or nil until the first tick has been applied.
func (m *Machine) View() *View { return m.view.Load() }

// Leases returns the lease table, which is the same one for the machine's whole life.
// It holds at least the events up to the position of any view already returned.
func (m *Machine) Leases() *lease.Table { return m.core.table }

// EncodeLeases returns the entry for a request, given the cluster's clock as it
// arrived. It reads the disk if events are older than the horizon.
func (m *Machine) EncodeLeases(req *api.LeaseRequest, clock hop.Time, copied ...*Copied) ([]byte, *api.Error) {
	if view := m.View(); view != nil && req.Records() > 0 {
		if m.starves(req) {
			return entry{Leases: &leaseRequest{Source: req.Source, Instance: req.Instance, Refused: StarvingReason}}.encode(), nil
		}
		if why := cmp.Or(m.config.Backlog.refusal(view, m.Leases(), req.Source), m.config.Backlog.pinned(view, m.Leases(), req)); why != "" {
			return entry{Leases: &leaseRequest{Source: req.Source, Refused: why}}.encode(), nil
		}
	}
	return encodeLeases(m.Leases(), req, clock, m.memory, copied...)
}

// Apply implements replica.Machine.
func (m *Machine) Apply(index uint64, data []byte) []byte {
	answer, err := m.core.apply(lease.Position(index), data)
	if err != nil {
		// Passing over it would leave this replica unlike those that can read it.
		m.config.Env.Fail(err)
		return nil
	}
	if answer != nil && m.leader != nil {
		m.leader.busyAt = m.config.Env.Uptime()
	}
	m.spend(m.view.Swap(m.core.view()))
	return answer
}

// Lead implements replica.Machine.
func (m *Machine) Lead(leading bool) {
	if m.leader = nil; leading {
		m.leader = &leader{m: m, board: newBoard(&m.core.state), busyAt: m.config.Env.Uptime()}
		m.leader.run()
	}
}

// Serve implements replica.Machine. Every node has a replica, so none needs to read another's.
func (m *Machine) Serve(method uint8, request []byte, reply func([]byte, error)) {
	switch {
	case method != MethodReport:
		reply(nil, fmt.Errorf("the control group has no method %d", method))
	case m.leader == nil:
		reply(nil, replica.ErrNotLeader)
	default:
		reply(nil, m.leader.hear(request))
	}
}

// Snapshot implements replica.Machine.
func (m *Machine) Snapshot() replica.Snapshot {
	if m.IsMidEntry() {
		return replica.Snapshot{}
	}
	write, files := m.core.snapshot()
	return replica.Snapshot{Write: write, Files: files}
}

// Restore implements replica.Machine.
func (m *Machine) Restore(r io.Reader) error {
	if err := m.core.restore(r); err != nil {
		return err
	}
	m.archivist.restored()
	m.view.Store(m.core.view())
	m.spend(nil)
	return nil
}

// Close implements replica.Machine.
func (m *Machine) Close() {
	m.leader = nil
	m.archivist.close()
	m.core.table.Abandon()
}
