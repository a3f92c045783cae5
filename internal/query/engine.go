// Package query turns the shards' parts into answers, and labels each with how far
// it can be trusted. It starts no goroutines and reads no clock of its own, so a
// seeded simulation can ask it the same questions as a user.
package query

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/ingest/baseline"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/outage/judge"
	"github.com/leasemap/leasemap/internal/query/search"
)

// Node is the data that answers are made from.
type Node interface {
	// View is nil until the node has applied some of the control log.
	View() *control.View
	Leases() *lease.Table
	// Unled is non-nil, and says why, if the node has no leader to pass some batches to.
	Unled() error
	// KnowsProbes is false until the node has first read the probes' machines. The next two then answer as for a fleet with none.
	KnowsProbes() bool
	// Unprobed says whether all of a service's addresses are on no machine with a probe, in a fleet that has some, or one was in the
	// asked time. It need not if the service has callers. If any address is now, it names a machine that has a lease and no probe, if there is one.
	Unprobed(service string, hasCallers bool, asked progress.Span) (hidden bool, machine string)
	// BeforeProbes returns, for the machines that have a lease, any time before the first probe of each, in a fleet that had some.
	// It is nil only if the fleet has none.
	BeforeProbes() map[string]progress.Span
	FlowSources(done func([]api.Source, *api.Error))
	// HasProbes reports whether any probe has described its machine.
	HasProbes() bool
	// HoldsShard reports whether the node has a replica, which it will probably read in place.
	HoldsShard(shard int) bool
	ReadShard(shard int, q shard.Question, done func(shard.Part, error))
	// Outages passes the judge's view, if it can one that meets the need. It is nil until the judge has run.
	Outages(need judge.Need, done func(*judge.View))
	Sample(q join.SampleQuery, done func(join.Samples, error))
	// Hints calls done in place, unless q asks for witnesses.
	Hints(q baseline.Question, done func(baseline.Verdicts))
}

// Host is what the node knows of the cluster. A *replica.Host is one.
type Host interface {
	Clock() (time.Time, bool)
	Pressure() error
	Status() replica.Status
	Health() []string
	Version() compat.Version
	Roster() *roster.View
	Leader(replica.GroupID) (replica.NodeID, bool)
}

// Config is what an Engine needs.
type Config struct {
	Node Node
	Host Host
	// Fleet, unless nil, is the way to the other regions.
	Fleet Fleet
	// Notes, unless nil, keep the status's watermarks.
	Notes Notes
	// Now is this machine's clock, used while the cluster's is unknown.
	Now func() time.Time
	// Resume runs the rest of a question once another node has answered, so that
	// merging never holds up the executor that got the answer. If nil, it runs in place.
	Resume func(func())
	// Cores, unless nil, returns how many a costly question may take now, through Resume.
	Cores func() int
	// Memory, unless nil, bounds the questions that have a Budget.
	Memory func() platform.Memory
}

// An Engine answers questions. Its methods are safe from any goroutine, and call
// done exactly once.
type Engine struct {
	cfg            Config
	leased         leasedNames
	highWater      highWater
	stops          *recent[*stops]
	allStops       *recent[*Share]
	graphs         *recent[graph]
	recentBackends *recent[lent]
	// unowned has the flows to other regions' addresses with no owner, by range.
	unowned *recent[int64]
	// farLeases has, by peer, the own services that are leased in its ranges.
	farLeases *recent[[]hop.ServiceID]

	// directories has the fleet's names, if this is a region.
	directories directories
	// held is about how many bytes the turns under way take.
	held atomic.Int64
}

// New returns an engine.
func New(cfg Config) *Engine {
	if cfg.Resume == nil {
		cfg.Resume = func(f func()) { f() }
	}
	return &Engine{
		cfg: cfg, leased: leasedNames{index: &search.Index{}},
		stops: newRecent[*stops](maxRecentStops, cfg.Resume), graphs: newRecent[graph](maxRecentGraphs, cfg.Resume),
		unowned: newRecent[int64](maxRecentUnowned, cfg.Resume), farLeases: newRecent[[]hop.ServiceID](api.MaxRegions, cfg.Resume),
		recentBackends: newRecent[lent](maxRecentBackends, cfg.Resume), allStops: newRecent[*Share](maxKeptStops, cfg.Resume),
	}
}

// A Range is the times [From, To). A zero To means now, and a zero From means
// Since before To.
type Range struct {
	From, To time.Time
	Since    time.Duration
}

// A Filter picks rows. An empty name matches every service, one with a wildcard may match
// several, and a zero Limit keeps every row.
type Filter struct {
	Caller, Callee string
	Range
	Limit int
	// Match keeps only the rows that have this text in a name. Latest asks for each listed
	// row's rate at the end of the range.
	Match  string
	Latest bool
	// Budget, unless nil, bounds the question.
	Budget *Budget
	RegionFilter
	LabelFilter

	// own asks a region about its own ids and flows.
	own bool
	// view, unless nil, is an earlier one to go by.
	view *control.View
}

// View returns the control state, or nil until this node's copy has caught up. One
// that was only read back from disk may lack leases that were acknowledged.
func (e *Engine) View() *control.View {
	members := e.cfg.Host.Roster()
	if members == nil || slices.ContainsFunc(e.cfg.Host.Status().Groups, func(g replica.GroupStatus) bool {
		return !g.Current && members.Kind(g.ID.Kind).Everywhere
	}) {
		return nil
	}
	return e.cfg.Node.View()
}

// state returns the view and then the lease table, or neither. A node that is stopping or
// rejoining can lose them between any two calls, so a question takes them once.
func (e *Engine) state() (*control.View, *lease.Table) {
	if view, table := e.View(), e.cfg.Node.Leases(); view != nil && table != nil {
		return view, table
	}
	return nil, nil
}

func (e *Engine) now() (now time.Time, known bool) {
	if now, known = e.cfg.Host.Clock(); !known {
		now = e.cfg.Now()
	}
	return now, known
}

// head returns the first limit rows, or all of them if limit is zero.
func head[T any](rows []T, limit int) []T {
	if rows == nil {
		return []T{}
	}
	if limit > 0 && len(rows) > limit {
		return rows[:limit]
	}
	return rows
}
