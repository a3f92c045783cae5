package flowlog

import (
	"encoding/binary"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// A takeover is a new leader whose predecessor delivered three steps, and did not live
// to log that. It plays the leader's node, group, cluster and lease table.
type takeover struct {
	*testing.T
	platform.Env
	world    *sim.World
	executor platform.Executor
	machine  *Machine
	entries  [][]byte
	// Entry compacted can't be read, and failedReads counts the attempts.
	compacted, failedReads uint64
	// applied is the shard's last step, and released the greatest OldestPosition reported.
	applied    uint64
	released   lease.Position
	restoredAt hop.Time
	ahead      time.Duration
	absence    Absence
	report     control.Report
	rules      compat.Version
}

func takeOver(t *testing.T) *takeover {
	c := &takeover{T: t, world: sim.NewWorld(1), entries: [][]byte{nil}, applied: 3}
	c.Env, _ = c.world.Node("a").Boot()
	c.executor = c.Env.NewExecutor("log")
	c.machine = New(c, Config{Env: c, Cluster: c, FoundingLogs: 1, FoundingShards: 1, Counters: new(Counters)})
	for seq := range uint64(3) {
		data := new(wire.Encoder).Append(nil, batch("a", seq+1), []wire.Flow{{Time: int64(at(0))}})
		entry := withBatch(make([]byte, batchesAt), data)
		stampBatches(entry, at(0))
		c.commit(entry)
		c.commit(command{Count: &countCommand{At: mark{Position: lease.Position(10 + 10*seq), Fixed: at(10)}}}.encode())
	}
	c.executor.Do(func() { c.machine.Lead(true) })
	return c
}

func (c *takeover) commit(entry []byte) []byte {
	c.entries = append(c.entries, entry)
	return c.machine.Apply(uint64(len(c.entries)-1), entry)
}

// A slowExecutor takes two seconds over each piece of work.
type slowExecutor struct {
	platform.Executor
	env  platform.Env
	free time.Duration
}

func (l *slowExecutor) Do(f func()) {
	l.free = max(l.free, l.env.Uptime()) + 2*time.Second
	l.After(l.free-l.env.Uptime(), f)
}

func (c *takeover) NewExecutor(name string) platform.Executor {
	return &slowExecutor{Executor: c.Env.NewExecutor(name), env: c.Env}
}

func (c *takeover) Executor() platform.Executor { return c.executor }

func (c *takeover) Propose(entry []byte, done func([]byte, error)) {
	c.executor.Do(func() { done(c.commit(slices.Clone(entry)), nil) })
}

func (c *takeover) ReadEntry(index uint64, _ []byte) ([]byte, error) {
	if index == c.compacted {
		c.failedReads++
		return nil, replica.ErrCompacted
	}
	return c.entries[index], nil
}

func (c *takeover) View() (*control.View, join.Leases) {
	return &control.View{Settings: control.Settings{}.WithDefaults(), Rules: c.rules, Position: 30, FixedBefore: at(10), CloseBefore: c.restoredAt, BeganAt: c.restoredAt, Active: []bool{true}, Layout: hop.NewLayout(1), LayoutBefore: hop.Forever}, c
}

func (c *takeover) SubmitToShard(_ int, data []byte, done func([]byte, error)) {
	var s hop.Step
	err := s.Decode(data)
	c.applied = max(c.applied, s.Number)
	done(binary.LittleEndian.AppendUint64(nil, c.applied), err)
}

func (c *takeover) Clock() (hop.Time, bool)                         { return at(20).Add(c.ahead), true }
func (c *takeover) Pressure() error                                 { return nil }
func (c *takeover) Absence() Absence                                { return c.absence }
func (c *takeover) SubmitToLog(uint16, []byte, func([]byte, error)) {}
func (c *takeover) Report(r control.Report, _ control.Load) {
	c.released, c.report = max(c.released, r.OldestPosition), r
}
func (c *takeover) Network(string) address.Network   { return address.Shared }
func (c *takeover) Horizon() hop.Time                { return 0 }
func (c *takeover) IsNobody(id hop.ServiceID) bool   { return id == hop.Unattributed }
func (c *takeover) Changed(_, _ lease.Position) bool { return false }

// Addresses lists the one that the flows have.
func (c *takeover) Addresses(lease.Position) iter.Seq[address.Address] {
	return slices.Values([]address.Address{{}})
}

func (c *takeover) SoleLeases(lease.Position) iter.Seq2[address.Address, lease.Span] {
	return func(func(address.Address, lease.Span) bool) {}
}

func (c *takeover) Spans(dst []lease.Span, _ address.Address, _ lease.Position, from, _ hop.Time) ([]lease.Span, error) {
	return append(dst, lease.Span{From: from}), nil
}

func (c *takeover) OwnersOf(ips []address.Address, _ lease.Position, from, _ hop.Time, visit func(address.Address, []lease.Span)) error {
	for _, a := range ips {
		visit(a, []lease.Span{{From: from}})
	}
	return nil
}

func (c *takeover) EachChange(u, v lease.Position) iter.Seq[lease.Change] {
	var dst []lease.Change
	if u < v && u < c.released && c.compacted == 0 {
		c.Errorf("the changes since %d are asked for, but those up to %d may have been archived", u, c.released)
	}
	return slices.Values(dst)
}

// Had a release been archived in between, the worker's cache would have kept the old
// tenant for every later flow.
func TestSlowWorkerHoldsOnToTheChangesThatItLacks(t *testing.T) {
	c := takeOver(t)
	if c.world.Run(time.Minute); c.released != 30 {
		t.Errorf("the log lets go of position %d, not 30", c.released)
	}
}

func TestStepThatTheShardsHaveIsNotCountedAgainForEver(t *testing.T) {
	c := takeOver(t)
	c.compacted = 3
	if c.world.Run(time.Minute); c.failedReads != 1 || c.applied <= 3 {
		t.Errorf("the compacted entry was read %d times, and the shard is at step %d", c.failedReads, c.applied)
	}
}

// A replica of release 0.6.0 would apply the same entries by version 7's rules.
func TestVersion8BeginsOnlyOnceTheClusterIsFinalized(t *testing.T) {
	c := takeOver(t)
	for _, stage := range []struct {
		rules compat.Version
		want  int
	}{{compat.First, version7}, {compat.Second, version8}} {
		entries := len(c.entries)
		c.rules = stage.rules
		if c.world.Run(time.Minute); len(c.entries) == entries || c.machine.state.Version != stage.want {
			t.Errorf("after %d entries at cluster version %d, the log has version %d", len(c.entries)-entries, stage.rules, c.machine.state.Version)
		}
	}
}

func (*takeover) Holder(address.Address, hop.Time) (lease.Holder, error) { return lease.Holder{}, nil }

func (*takeover) InDoubt(*lease.Doubts, []address.Address, lease.Position, hop.Time, hop.Time, func(address.Address, []lease.DoubtSpan)) error {
	return nil
}
