package flowlog

import (
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// What a replica keeps so that taking the lead is cheap. None of it bears on a step's deltas. See journal/taking-the-lead.md.

const (
	// ManyAddresses is where a template begins. A worker reads fewer in a tenth of a second.
	ManyAddresses = 100_000
	// templateChanges bounds the lease changes that a template holds, to about 60 MB.
	templateChanges = 400_000
	// It takes them in every templateEvery. After a failure, which may have cost seconds, it waits for templateRetry.
	templateEvery = 250 * time.Millisecond
	templateRetry = 10 * time.Second

	// formerTime is how long a former leader keeps its indexes, unless their blocks settle first.
	formerTime = 2 * time.Minute
)

// KeepTemplate keeps a node's template current while the fleet is large and there is memory for it, until the executor is closed.
// View returns nil while the node's copy of the control log is behind.
func KeepTemplate(t *join.Template, env platform.Env, executor platform.Executor, view func() *control.View, leases func() *lease.Table) {
	pause := templateEvery
	v, table := view(), leases()
	var addresses int
	if table != nil {
		addresses, _, _ = table.Size()
	}
	switch memory := env.Memory(); {
	case v == nil: // A node that is catching up would make it again and again.
		pause = time.Second
	case addresses < ManyAddresses:
		t.Drop()
		pause = time.Second
	case memory.Tight() || memory.Scale(maxWorkers) <= leastWorkers,
		table.Waiting(v.Fleet.OldestPosition).Unseen > templateChanges,
		!t.Keep(table, min(v.Fleet.OldestPosition, v.Position), v.Position, templateChanges):
		t.Drop()
		pause = templateRetry
	}
	executor.After(pause, func() { KeepTemplate(t, env, executor, view, leases) })
}

// formerIndexes are those of the workers of this replica's earlier spells as leader.
type formerIndexes struct {
	m      *Machine
	mu     sync.Mutex
	kept   []*join.Indexes
	closed bool
}

// keep holds some indexes for as long as they may be of use, and the node has room. It alone may be called off the group's executor.
func (f *formerIndexes) keep(indexes *join.Indexes) {
	f.mu.Lock()
	wanted := !f.closed && len(indexes.Blocks()) > 0
	if wanted {
		f.kept = append(f.kept, indexes)
	}
	f.mu.Unlock()
	if !wanted {
		indexes.Delete()
		return
	}
	until := f.m.cfg.Env.Uptime() + formerTime
	f.m.group.Executor().Do(func() { f.review(indexes, until) })
}

func (f *formerIndexes) review(indexes *join.Indexes, until time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	m, i := f.m, slices.Index(f.kept, indexes)
	unsettled := func(first uint64) bool {
		k := m.state.block(first)
		return k != nil && !k.settled()
	}
	switch {
	case i < 0:
	case m.cfg.Env.Uptime() < until && m.cfg.Cluster.Pressure() == nil && !m.cfg.Env.Memory().Tight() && slices.ContainsFunc(indexes.Blocks(), unsettled):
		m.group.Executor().After(time.Second, func() { f.review(indexes, until) })
	default:
		f.kept = slices.Delete(f.kept, i, i+1)
		f.discard(indexes)
	}
}

// take returns the first that are kept, or nil.
func (f *formerIndexes) take() (indexes *join.Indexes) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.kept) > 0 {
		indexes, f.kept = f.kept[0], f.kept[1:]
	}
	return indexes
}

// discard uses an executor of its own, since the disk may be slow.
func (f *formerIndexes) discard(indexes *join.Indexes) {
	executor := f.m.cfg.Env.NewExecutor("index")
	executor.Do(func() {
		indexes.Delete()
		executor.Close()
	})
}

func (f *formerIndexes) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, indexes := range f.kept {
		f.discard(indexes)
	}
	f.kept, f.closed = nil, true
}
