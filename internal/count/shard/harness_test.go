package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// The cast. Their ids are the order in which newControl leases them.
const (
	cart hop.ServiceID = iota + 1
	search
	checkout
	payments
	gatewayID
	proxyID
	sidedoorID
	services // One more than the last.
)

var (
	gateway  = hop.NewParty(gatewayID, hop.Gateway)
	proxy    = hop.NewParty(proxyID, hop.Proxy)
	sidedoor = hop.NewParty(sidedoorID, hop.Proxy)
	// day is the first window of a day.
	day = hop.At(sim.Start).Window()
)

func plain(s hop.ServiceID) hop.Party { return hop.NewParty(s, hop.Plain) }

func direct(caller, callee hop.ServiceID) hop.Key { return hop.NewKey(plain(caller), plain(callee), 0) }

// fakeControl stands for a node's copy of the control log.
type fakeControl struct {
	tb       testing.TB
	table    *lease.Table
	position lease.Position
	settings control.Settings
	logs     int
	layout   hop.Layout
	view     atomic.Pointer[control.View]

	targetsFrom, matchingFrom, proxiesFrom, untargetedBefore hop.Time
}

func serviceName(s hop.ServiceID) string { return fmt.Sprintf("service-%d", s) }

func newControl(tb testing.TB, logs int, end hop.ServiceID) *fakeControl {
	c := &fakeControl{tb: tb, table: lease.NewTable(nil, ""), settings: control.Settings{}.WithDefaults(), logs: logs}
	roles := map[hop.ServiceID]api.Role{gatewayID: api.RoleGateway, proxyID: api.RoleProxy, sidedoorID: api.RoleProxy}
	for s := cart; s < end; s++ {
		c.apply(api.Event{
			Kind: api.Acquire, Time: time.Unix(1, 0), Address: netip.AddrFrom4([4]byte{10, 0, byte(s >> 8), byte(s)}),
			Workload: serviceName(s), Service: serviceName(s), Role: roles[s],
		})
	}
	return c
}

func (c *fakeControl) apply(e api.Event) {
	c.position++
	if _, refusal := c.table.Apply(c.position, must(c.table.PrepareRequest(&api.LeaseRequest{Events: []api.Event{e}})), 0); refusal != nil {
		c.tb.Fatal(refusal)
	}
}

func (c *fakeControl) route(at hop.Time, from hop.ServiceID, port uint16, to hop.ServiceID, toPort uint16) {
	c.apply(api.Event{Kind: api.Route, Time: at.UTC(), Service: serviceName(from), Port: port, Backend: serviceName(to), BackendPort: toPort})
}

func (c *fakeControl) publish(settled, final hop.Window) {
	view := &control.View{Settings: c.settings, Layout: c.layout, SettledBefore: settled.Start(), FinalBefore: final.Start(), TargetsFrom: c.targetsFrom, MatchingFrom: c.matchingFrom}
	view.UntargetedBefore, view.ProxiesFrom = c.untargetedBefore, c.proxiesFrom
	for range c.logs {
		view.Active = append(view.Active, true)
	}
	c.view.Store(view)
}

// A testReplica is a machine and the group around it.
type testReplica struct {
	*Machine
	node     *sim.Node
	env      platform.Env
	executor platform.Executor
	peer     *testReplica // Where repairs come from.
	// stored lists the files of the last snapshot, which Discard must spare.
	stored []string
}

func (r *testReplica) Executor() platform.Executor { return r.executor }
func (r *testReplica) Dir() string                 { return "shard" }

func (r *testReplica) Repair(name string, done func(error)) {
	if r.peer == nil {
		done(errors.New("no peer is reachable"))
		return
	}
	done(r.fetch(r.peer, name))
}

// Propose is for trims, which a replica here commits alone.
func (r *testReplica) Propose(entry []byte, done func([]byte, error)) {
	r.executor.Do(func() { done(r.Apply(0, entry), nil) })
}

func (r *testReplica) Discard(names ...string) {
	for _, name := range names {
		if !slices.Contains(r.stored, name) {
			_ = r.env.FS().Remove(path.Join(r.Dir(), name))
		}
	}
}

func (r *testReplica) file(name string) ([]byte, error) {
	f, err := r.env.FS().Open(path.Join(r.Dir(), name))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.NewSectionReader(f, 0, 1<<30))
}

func (r *testReplica) fetch(from *testReplica, name string) error {
	data, err := from.file(name)
	if err != nil {
		return err
	}
	return platform.WriteAtomic(r.env.FS(), path.Join(r.Dir(), name), func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

func startReplica(env platform.Env, c *fakeControl, config Config) *testReplica {
	r := &testReplica{env: env, executor: env.NewExecutor("group")}
	config.Env, config.View, config.Leases = env, c.view.Load, func() *lease.Table { return c.table }
	r.Machine = New(r, config)
	r.Lead(true)
	return r
}

func bootReplica(node *sim.Node, c *fakeControl, config Config) *testReplica {
	env, _ := node.Boot()
	r := startReplica(env, c, config)
	r.node = node
	return r
}

func (r *testReplica) snapshot(tb testing.TB) []byte {
	tb.Helper()
	var data bytes.Buffer
	snapshot := r.Snapshot()
	if err := snapshot.Write(&data); err != nil {
		tb.Fatal(err)
	}
	r.stored = snapshot.Files
	return data.Bytes()
}

// apply returns the number of the log's last applied step.
func (r *testReplica) apply(step hop.Step) uint64 {
	return binary.LittleEndian.Uint64(r.Apply(0, step.Append(nil)))
}

func sortedRows(good flows) []hop.Row {
	counts := hopCounts{}
	for k, n := range good {
		counts[k] = hop.Count{Flows: n}
	}
	return countedRows(counts)
}

func countedRows(counts hopCounts) (rows []hop.Row) {
	for _, k := range slices.Sorted(maps.Keys(counts)) {
		if counts[k] != (hop.Count{}) {
			rows = append(rows, hop.Row{Key: k, Count: counts[k]})
		}
	}
	return rows
}

// A scenario is one flow log feeding one shard, which has two replicas.
type scenario struct {
	*testing.T
	*fakeControl
	world *sim.World
	a, b  *testReplica
	last  hop.Step
}

func newScenario(t *testing.T, config Config) *scenario {
	s := &scenario{T: t, fakeControl: newControl(t, 1, services), world: sim.NewWorld(1)}
	config.Shards = 1
	s.a, s.b = bootReplica(s.world.Node("a"), s.fakeControl, config), bootReplica(s.world.Node("b"), s.fakeControl, config)
	s.a.peer, s.b.peer = s.b, s.a
	s.publish(0, 0)
	return s
}

func (s *scenario) step(deltas ...hop.Delta) {
	s.last.Number++
	s.last.Deltas = deltas
	s.a.apply(s.last)
	s.b.apply(s.last)
}

func (s *scenario) count(w hop.Window, counts map[hop.Key]int64) {
	s.step(hop.Delta{Window: w, Rows: sortedRows(counts)})
}

// advance moves the watermarks, and lets sealing catch up.
func (s *scenario) advance(settled, final hop.Window) {
	s.last.Settled, s.last.Closed = settled.Start(), final.Start()
	s.step()
	s.publish(settled, final)
	s.world.Run(5 * time.Second)
}

func callersOf(callee hop.ServiceID, from, to hop.Window) Question {
	never := hop.Forever.Window()
	return Question{Caller: Any, Callee: callee, From: from, To: to, Settled: never, Final: never}
}

func (s *scenario) read(q Question) Part {
	s.Helper()
	part, err := s.a.Read(q)
	if err != nil {
		s.Fatal(err)
	}
	return part
}

func way(pair Pair, via collapse.Via) string {
	names := []string{"unattributed", "cart", "search", "checkout", "payments", "gateway", "proxy", "sidedoor"}
	line := names[pair.Caller()]
	for i := range via.Len() {
		line += " > " + names[via.At(i)]
	}
	return line + " > " + names[pair.Callee()]
}

func (s *scenario) wantEdges(edges []Edge, want ...string) {
	s.Helper()
	var got []string
	for _, e := range edges {
		line := fmt.Sprintf("%s %d", way(e.Pair, e.Via), e.Flows)
		if e.Failed > 0 {
			line += fmt.Sprintf(" failed=%d in %d..%d", e.Failed, e.FirstFailed-day, e.LastFailed-day)
		}
		if e.Provisional > 0 {
			line += fmt.Sprintf(" provisional=%d", e.Provisional)
		}
		if e.Unresolved {
			line += " unresolved"
		}
		if e.Confirmed {
			line += " confirmed"
		}
		got = append(got, line)
	}
	if !slices.Equal(got, want) {
		s.Fatalf("got edges %q, want %q", got, want)
	}
}

var firstMinute = history.Span{Start: day, Length: history.Minute}.Name()
