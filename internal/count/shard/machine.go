// Package shard counts hops. A shard is a replicated state machine that applies the
// flow logs' steps to its share of each window, seals final windows into history,
// and answers questions about both.
package shard

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/piece"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const (
	// defaultResidentRows is 400 MB. A healthy cluster holds 19 windows of 300,000
	// rows, and 750,000 at a redeploy's peak, which is 14M. A region of a large fleet has more, and more memory.
	defaultResidentRows = 16 << 20
)

// MethodRead is the method of Serve. It takes Question.Append's bytes, and answers with
// Part.Append's.
const MethodRead uint8 = 1

// Group is what a shard uses of its replica.Group.
type Group interface {
	Executor() platform.Executor
	Dir() string
	Repair(file string, done func(error))
	Discard(files ...string)
	Propose(entry []byte, done func(result []byte, err error))
}

// Config says which shard a Machine is, and what it reads.
type Config struct {
	Env platform.Env
	// Shards is how many the cluster was created with. Each takes that share of the bounds on memory.
	Shard, Shards int

	// View and Leases may lag behind the shard's log, and return nil while the node starts or stops.
	// Apply uses neither; sealing waits for them, and reads fail without them.
	View   func() *control.View
	Leases func() *lease.Table

	// ResidentRows bounds the rows in memory in one copy of all the shards. Past it,
	// windows that are not sealed move to disk. Zero is the default.
	ResidentRows int
	// LooseWindows is how many windows a shard holds before it packs the small ones. Zero is the default.
	LooseWindows int
	// Building, if a node's shards share it, is set while one of them builds a large file.
	Building *atomic.Bool
	// Reading, unless nil, is where the node's shards wait for their turns at short reads.
	Reading *platform.Semaphore
	// Serving, unless nil, is shared by the node's shards too, and paces the costly reads of other nodes.
	Serving *Turns
	// Routes, unless nil, is shared by the node's shards.
	Routes *RouteCache
	// Untargeted, unless nil, is called each second until the View's UntargetedBefore has reached its argument.
	Untargeted func(before hop.Time)
}

// A Machine is one replica of a shard. Read and Stats are safe from any goroutine,
// and the rest is a replica.Machine.
type Machine struct {
	config  Config
	group   Group
	store   *history.Store
	routes  *RouteCache
	state   atomic.Pointer[state]
	metrics metrics

	queues [len(lanes)]readQueue

	// The rest belongs to the group's executor.
	compactor
	proxied []hop.Row
	holds   []*Hold // Those that collect late rows.
}

// New returns an empty replica. It must be called on the group's executor.
func New(group Group, config Config) *Machine {
	config.ResidentRows = cmp.Or(config.ResidentRows, config.Env.Memory().Fit(defaultResidentRows))
	config.LooseWindows = cmp.Or(config.LooseWindows, defaultLooseWindows)
	config.Building = cmp.Or(config.Building, new(atomic.Bool))
	m := &Machine{
		config: config, group: group, routes: cmp.Or(config.Routes, NewRouteCache()),
		store: history.NewStore(config.Env.FS(), group.Dir()),
	}
	executor := func(job string) platform.Executor {
		return config.Env.NewExecutor(fmt.Sprintf("shard-%d-%s", config.Shard, job))
	}
	for i := range m.queues {
		m.queues[i].Executor = executor(lanes[i].name)
	}
	m.compactor = compactor{files: executor("files"), repairing: map[history.Span]bool{}}
	_ = config.Env.FS().Remove(m.scratchDir()) // Only to free space: no name in it is used again.
	m.state.Store(m.newState())
	group.Executor().After(keepEvery, m.tick)
	return m
}

func (m *Machine) scratchDir() string { return fmt.Sprintf("scratch/shard-%d", m.config.Shard) }

func (m *Machine) newState() *state {
	env := m.config.Env
	return &state{
		shard:  m.config.Shard,
		spills: &spillDir{fs: env.FS(), prefix: fmt.Sprintf("%s/%016x", m.scratchDir(), env.Random()), maxOpen: int64(env.SpareFiles() / m.config.Shards)},
		merger: merger{cheap: cheapRows}, cache: newCache(m.config.Env.Memory().Scale(cacheBytes) / m.config.Shards), catalog: &history.Catalog{}, seen: lastSeens{sealed: &lastSeen{}},
	}
}

// decodedSteps is shared by the shards. They get their steps together, so one finds the memory
// of another's rows in the processor's cache.
var decodedSteps = sync.Pool{New: func() any { return new(hop.Step) }}

// Apply applies each hop.Step in an entry if it is its log's next, and otherwise ignores it.
// It returns the number of that log's last applied step, in 8 little-endian bytes,
// or nothing for a piece that completes no step.
func (m *Machine) Apply(index uint64, entry []byte) []byte {
	s := m.state.Load()
	if m.applyTrim(s, entry) {
		return nil
	}
	whole, err := s.unfinished.Add(entry)
	if whole == nil && err == nil {
		return nil
	}
	step := decodedSteps.Get().(*hop.Step)
	defer decodedSteps.Put(step)
	for data := range piece.Unbundle(whole) {
		if err = cmp.Or(err, m.offer(s, step, data)); err != nil {
			m.config.Env.Fail(fmt.Errorf("entry %d of shard %d: %w", index, m.config.Shard, err))
			return nil
		}
	}
	return m.applied(step.Log)
}

// offer decodes data into step, and applies that if it is due.
func (m *Machine) offer(s *state, step *hop.Step, data []byte) error {
	if err := step.Decode(data); err != nil {
		return err
	}
	if last := s.progress(step.Log); step.Number == last.Number+1 || step.First && last.Number == 0 {
		s.unfinished.Forget(step.Log)
		if err := m.applyStep(s, step, data); err != nil {
			return err
		}
		m.shrink(s)
		if s.catalog.Drafting && (step.Caps != last.Caps || step.Closed > last.Closed) {
			m.group.Executor().Do(m.resolveSoon)
		}
	}
	return nil
}

// resolveSoon does not wait for the next tick, since the replica's watermarks trail control's until its drafts are sealed again.
func (m *Machine) resolveSoon() {
	if !m.closed {
		m.keep()
	}
}

// applyStep applies a step, which data encodes. Readers see all of it or none.
func (m *Machine) applyStep(s *state, step *hop.Step, data []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var undo *undoing
	if step.Move {
		var err error
		if undo, err = s.undoingLocked(step, data); err != nil {
			return err
		}
	}
	for _, d := range step.Deltas {
		if d.Late || d.Shelf != hop.Main {
			m.noteLate(step, d)
		}
		change := m.config.sortOut(step.Layout, d, m.proxied)
		m.proxied = change.proxied
		if err := s.addLocked(d.Window, classOf(d), step.Move, change); err != nil {
			s.retired = true // Half a step must not be read while the node stops.
			return err
		}
		m.metrics.rowsApplied.Add(uint64(len(d.Rows)))
		m.packLocked(s)
	}
	s.advanceLocked(step, undo)
	s.moves.trim(step.AsOf, keptMoveBytes/m.config.Shards)
	return nil
}

func (m *Machine) applied(log uint16) []byte {
	return binary.LittleEndian.AppendUint64(nil, m.state.Load().progress(log).Number)
}

// sortOut parts a delta's rows into those that this shard counts, in place, and those
// that it keeps as evidence, in spare's memory. A row may be both. Only evidence keeps lookups apart.
func (c *Config) sortOut(layout hop.Layout, d hop.Delta, spare []hop.Row) counts {
	if d.Kind != hop.Flow { // Only a flow shows where a proxy forwards to.
		return counts{d.Rows, spare[:0]}
	}
	rows, shards := d.Rows, c.shardsAt(layout, d.Window)
	home, from, proxied := 0, 0, spare[:0] // The rows before from have been moved to their places.
	for i := range rows {
		if key := rows[i].Key; key.Evidence() {
			if proxied = append(proxied, rows[i]); key.Lookup() || key.Shard(shards) != c.Shard {
				home, from = home+copy(rows[home:], rows[from:i]), i+1
			}
		}
	}
	rows = rows[:home+copy(rows[home:], rows[from:])]
	var lookups []hop.Row
	for _, r := range proxied {
		if r.Key.Lookup() && hop.Flow.Shard(r.Key, shards) == c.Shard {
			lookups = append(lookups, hop.Row{Key: r.Key.Counted(), Count: r.Count})
		}
	}
	if lookups != nil {
		rows = collapse.Hops{}.AppendSum(collapse.HopsOf(rows), collapse.HopsOf(lookups)).AppendRows(rows[:0])
	}
	return counts{rows, proxied}
}

// shardsAt returns how many shards share a window. Version 1 of the formats has no layout.
func (c *Config) shardsAt(layout hop.Layout, w hop.Window) int { return cmp.Or(layout.At(w), c.Shards) }

// shrink keeps the state within its memory. A full disk is no reason to stop: ingest is
// refusing by then, so the excess is small.
func (m *Machine) shrink(s *state) {
	if !m.spillFailed {
		m.noteSpill(s, s.shrink(m.config.ResidentRows/m.config.Shards))
	}
}

// packLocked does the same for the number of windows. One step may bring any number.
func (m *Machine) packLocked(s *state) {
	if !m.spillFailed {
		m.noteSpill(s, s.packLocked(m.config.LooseWindows))
	}
}

func (m *Machine) noteSpill(s *state, err error) {
	if err != nil {
		m.spillFailed = true
		m.warn("can't move a window to disk", err)
		if errors.Is(err, errSpill) {
			m.mend(s, err)
		}
	}
}

// Lead matters only to announceTrim: every replica seals and answers by itself.
func (m *Machine) Lead(leading bool) { m.leading = leading }

// Close stops the machine. Reads under way finish, and later ones fail.
func (m *Machine) Close() {
	m.closed = true
	for i := range m.queues {
		m.queues[i].Close()
	}
	m.files.Close()
	m.endTurn()
	m.state.Load().retire()
}
