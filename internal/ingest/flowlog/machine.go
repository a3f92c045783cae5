// Package flowlog is the replicated log that stores flow batches once each, tracks
// their sources, and drives stage 1 in numbered steps that it delivers to the shards.
//
// Every replica keeps the state, which holds no flows: those stay in the log's
// entries. Only the leader takes batches and works out the steps.
package flowlog

import (
	"fmt"
	"io"
	"sync/atomic"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// Group is the part of a replica.Group that a flow log uses.
type Group interface {
	Executor() platform.Executor
	Propose(data []byte, done func(result []byte, err error))
	ReadEntry(index uint64, buf []byte) ([]byte, error)
}

// Cluster is the rest of the cluster, as a flow log's node sees it. Its methods are
// safe from any goroutine, and done may be called on any executor.
type Cluster interface {
	// View is nil while the node has none. The table has reached the view's position.
	View() (*control.View, join.Leases)
	Clock() (hop.Time, bool)
	// Pressure says why the node wants no more flows, or is nil.
	Pressure() error
	Absence() Absence

	SubmitToShard(shard int, step []byte, done func([]byte, error))
	SubmitToLog(log uint16, entry []byte, done func([]byte, error))
	// Report fills in what the load says of the node.
	Report(control.Report, control.Load)
}

// Config is what a Machine needs from its node.
type Config struct {
	Env     platform.Env
	Cluster Cluster
	// Log is this log's number. The cluster was created with FoundingLogs and FoundingShards.
	Log, FoundingLogs, FoundingShards int
	Counters                          *Counters
	// Files may be nil if no lease source is ever passed over.
	Files Files
	// Bulk may be nil if the node has no other log.
	Bulk *BulkTurn
	// Template may be nil. See KeepTemplate.
	Template *join.Template
	// Starved and Starving, unless nil, are control's.
	Starved, Starving func() bool
}

func (c *Config) starving() bool { return c.Starving != nil && c.Starving() }

// Counters are totals over the logs that a node has led.
type Counters struct {
	SavedBatches, DuplicateBatches, LateBatches, RefusedBatches atomic.Uint64
	SavedFlows, CountedFlows                                    atomic.Uint64
	// Passes counts the passes of corrections, and Rows the rows sent to shards.
	Passes, Rows atomic.Uint64
}

// The methods of Serve.
const (
	MethodIngest  = iota + 1 // A checked batch, after a byte that is 1 if it came on credit, gives a wire.Reply, or nothing if its slot is elsewhere. Leader only.
	MethodSources            // Gives a Listing.
	MethodProbes             // Nothing, or what the last page asks for, gives a page for a ProbeListing.
	MethodSample             // A join.SampleQuery gives join.Samples.
	MethodNotes              // A NotesRequest gives a NotesReply. Leader only.
	MethodRoom               // A Waiting gives a Room. Leader only.
)

// A Machine is one replica of a flow log.
type Machine struct {
	cfg     Config
	number  uint16
	group   Group
	state   *state
	leader  atomic.Pointer[leader]
	sampler *sampler
	files   ledgerFiles
	former  formerIndexes
}

// New returns an empty replica.
func New(group Group, cfg Config) *Machine {
	m := &Machine{cfg: cfg, number: uint16(cfg.Log), group: group, state: newState(cfg.Log, cfg.FoundingLogs)}
	m.sampler = &sampler{cfg: cfg, reader: entryReader{group: group}, executor: cfg.Env.NewExecutor("sample")}
	m.files.m, m.former.m = m, m
	return m
}

// Ingest stores a batch that has passed its checks, and is safe from any goroutine.
// It returns false, without calling done, if this replica does not lead the batch's slot.
// Done gets replica.ErrNotLeader if the batch was not stored and another leader may take it.
func (m *Machine) Ingest(data []byte, b *wire.Batch, slot int, onCredit bool, done func(wire.Reply, error)) bool {
	l := m.leader.Load()
	return l != nil && l.intake.add(data, b, slot, onCredit, done)
}

// Room notes who waits for credit, and returns the log's room if this replica leads it. It is
// safe from any goroutine.
func (m *Machine) Room(w *Waiting) (_ Room, leads bool) {
	l := m.leader.Load()
	if l == nil {
		return Room{}, false
	}
	l.intake.mu.Lock()
	defer l.intake.mu.Unlock()
	l.intake.waits.newer.merge(w)
	return l.intake.room(), true
}

// Flush stores the batches that Ingest has taken without waiting for the beat. It is
// safe from any goroutine.
func (m *Machine) Flush() {
	if l := m.leader.Load(); l != nil {
		l.intake.flushNow()
	}
}

// Apply implements replica.Machine.
func (m *Machine) Apply(index uint64, data []byte) []byte {
	l := m.leader.Load()
	if l != nil {
		l.holder.hold(index, data)
	}
	if HasBatches(data) {
		return m.state.applyBatches(index, data)
	}
	c, err := m.receiveCommand(data)
	if err != nil {
		// Passing over it would leave this replica unlike those that can read it.
		m.cfg.Env.Fail(fmt.Errorf("flow log %d: entry %d: %w", m.number, index, err))
		return nil
	}
	switch {
	case c.Count != nil && m.state.count(c.Count), c.Move != nil && m.state.move(c.Move), c.Park != nil && m.state.park(c.Park):
		if m.tendLedger(); l != nil {
			l.shareStarts()
		}
		if l != nil && l.workers != nil {
			l.deliver(m.state.lastStep())
		}
	case c.Source != nil:
		return codec.Append(nil, m.state.obey(index, c.Source, c.Ticket))
	case c.Look != "":
		return codec.Append(nil, m.state.look(index, c.Look))
	case c.Describe != nil:
		m.state.describeMachines(c.Describe)
	case c.Fence != nil:
		m.state.fence(c.Fence)
	case c.Adopt != nil:
		m.state.adopt(c.Adopt)
	case c.Drop != 0:
		m.state.drop(c.Drop)
	}
	if l != nil && (c.Fence != nil || c.Adopt != nil) {
		l.intake.own(&m.state.Owned)
		l.report()
	}
	if c.Adopt != nil {
		return adopted
	}
	return nil
}

// Lead implements replica.Machine.
func (m *Machine) Lead(leading bool) {
	if l := m.leader.Swap(nil); l != nil {
		l.stop()
	}
	if leading {
		l := newLeader(m)
		m.leader.Store(l)
		l.tick()
	}
}

// Serve implements replica.Machine.
func (m *Machine) Serve(method uint8, request []byte, reply func([]byte, error)) {
	switch method {
	case MethodIngest:
		onCredit, data := request[0] == 1, request[1:]
		b, err := wire.Parse(data)
		if err != nil {
			reply(nil, err)
		} else if !m.Ingest(data, &b, wire.Slot(string(b.Source)), onCredit, func(r wire.Reply, err error) { reply(r.Append(nil), err) }) {
			reply(nil, nil)
		}
	case MethodRoom:
		var w Waiting
		if err := codec.Decode(request, &w); err != nil {
			reply(nil, err)
		} else if room, leads := m.Room(&w); leads {
			reply(codec.Append(nil, room), nil)
		} else {
			reply(nil, replica.ErrNotLeader)
		}
	case MethodSources:
		reply(codec.Append(nil, m.state.list()), nil)
	case MethodProbes:
		reply(m.state.listProbes(string(request)), nil)
	case MethodSample:
		l := m.leader.Load()
		m.sampler.serve(m.state.Blocks, l != nil && l.delivery.uncountedFor() > backlogUndelivered, request, reply)
	case MethodNotes:
		if l := m.leader.Load(); l != nil {
			l.notebook.serve(request, reply)
		} else {
			reply(nil, replica.ErrNotLeader)
		}
	default:
		reply(nil, fmt.Errorf("flow logs have no method %d", method))
	}
}

// Snapshot implements replica.Machine.
func (m *Machine) Snapshot() replica.Snapshot {
	s := m.state.clone()
	return replica.Snapshot{Keep: s.firstNeeded(), Files: s.Parked.files(), Write: func(w io.Writer) error {
		rest := *s
		rest.Sources = nil
		return codec.WriteWithList(w, &rest, "Sources", s.Sources)
	}}
}

// Restore implements replica.Machine.
func (m *Machine) Restore(r io.Reader) error {
	data, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	s := new(state)
	if err := codec.Decode(data, s); err != nil {
		return fmt.Errorf("snapshot of flow log %d: %w", m.number, err)
	}
	if s.Version > version {
		return fmt.Errorf("snapshot of flow log %d has format version %d, and this release reads up to version %d", m.number, s.Version, version)
	}
	if s.Version == 2 {
		s.Version = version3 // Version 2 differs only in what a count may carry.
	}
	s.reindex()
	m.state = s
	m.tendLedger()
	return nil
}

// Close implements replica.Machine.
func (m *Machine) Close() {
	m.former.close()
	m.Lead(false)
	m.sampler.executor.Close()
	m.files.close()
}
