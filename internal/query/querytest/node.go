// Package querytest is a node made by hand, for tests of what is built on one.
package querytest

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/ingest/baseline"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/judge"
)

// Now is the node's clock. It is the start of a window.
var Now = time.Date(2027, 1, 5, 3, 0, 0, 0, time.UTC)

// Ago returns the time so many seconds before Now.
func Ago(seconds int) hop.Time { return hop.At(Now.Add(-time.Duration(seconds) * time.Second)) }

// A Node is a query.Node and a query.Host. It starts healthy, settled up to 100 s
// ago and final up to 120 s ago. Tests change its fields before they ask.
type Node struct {
	// ClusterVersion is the newest if it is 0.
	ClusterVersion compat.Version
	Control        *control.View
	Table          *lease.Table
	Parts          []Shard
	Sources        []api.Source
	Raw            join.Samples
	Verdicts       baseline.Verdicts
	// Records, unless nil, are the judge's. It has got as far as Judged says or, if that is nil, as far as any question needs.
	Records []outage.Record
	Judged  *judge.Need
	// Backlog, unless nil, gives each view a gap.
	Backlog func(*judge.View)
	// WholeAsOf, unless 0, makes the judge a prompt one whose last whole pass was as of then.
	WholeAsOf hop.Time
	// Starting makes KnowsProbes false.
	Starting bool
	// LateProbes is what BeforeProbes returns.
	LateProbes map[string]progress.Span

	ClockUnknown   bool
	Full, NoLeader error
	Problems       []string
	Local          replica.Status
	// Trouble is that of the other member.
	Trouble roster.Trouble

	position lease.Position
}

// A Shard holds rows, and reads them in the slow and obvious way.
type Shard struct {
	Rows []Row
	// AsOf, Settled and Final are how far the replica has got.
	AsOf, Settled, Final hop.Time
	HistoryStart         hop.Time
	Down                 error
	// SetAside and Passed go into every part as they are.
	SetAside, Passed []shard.Pair
}

// A Row is one edge's or relay's flows in one window.
type Row struct {
	shard.Edge
	Late bool
	// Port, unless zero, is the callee's, which is a virtual IP unless it is a middlebox.
	Port uint16

	firstHop hop.Key
}

// Fail makes some of the row's flows failed ones.
func (r *Row) Fail(flows int64) { r.Failed, r.FirstFailed, r.LastFailed = flows, r.First, r.Last }

// New returns a node whose lease table has the services, at 10.0.0.1 and up.
func New(shards int, services ...string) *Node {
	n := &Node{
		Table: lease.NewTable(nil, ""), Local: replica.Status{Node: 1, Name: "node-0", Ready: true},
		Parts: slices.Repeat([]Shard{{AsOf: Ago(1), Settled: Ago(100), Final: Ago(120)}}, shards),
		Control: &control.View{
			Clock: Ago(0), Settings: control.Settings{}.WithDefaults(), SettledBefore: Ago(100), FinalBefore: Ago(120),
			Active: []bool{true}, Layout: hop.NewLayout(shards), Fleet: control.Report{Sources: 10},
			LeaseSources: []api.Source{{Name: "scheduler", Kind: api.LeaseSource, State: api.SourceActive, Progress: Ago(100).UTC()}},
		},
	}
	for i, name := range services {
		n.Lease(api.Event{
			Kind: api.Acquire, Time: Ago(7200).UTC(), Address: netip.AddrFrom4([4]byte{10, 0, byte((i + 1) >> 8), byte(i + 1)}),
			Workload: fmt.Sprintf("w-%d", i+1), Service: name,
		})
	}
	return n
}

// Lease applies lease events in the shared network.
func (n *Node) Lease(events ...api.Event) { n.LeaseIn(api.Scope{}, events...) }

// LeaseIn applies lease events whose addresses are in a scope.
func (n *Node) LeaseIn(scope api.Scope, events ...api.Event) {
	n.position++
	batch, err := n.Table.PrepareRequest(&api.LeaseRequest{Source: "scheduler", Scope: scope, Events: events})
	if err != nil {
		panic("BUG: " + err.Error())
	}
	if _, refusal := n.Table.Apply(n.position, batch, 0); refusal != nil {
		panic("BUG: " + refusal.Error())
	}
}

// ID returns a service's id, or that of (unattributed) if it has none.
func (n *Node) ID(name string) hop.ServiceID {
	id, _ := n.Table.Service(name)
	return id
}

// Add gives a shard flows along a path, from caller to callee. The row stays valid
// until the next Add.
func (n *Node) Add(part int, at hop.Time, flows int64, path ...string) *Row {
	ids := make([]hop.ServiceID, len(path))
	for i, name := range path {
		ids[i] = n.ID(name)
	}
	rows := &n.Parts[part].Rows
	*rows = append(*rows, Row{Edge: shard.Edge{
		Pair: shard.NewPair(ids[0], ids[len(ids)-1]), Via: collapse.NewVia(ids[1 : len(ids)-1]...),
	}})
	row := &(*rows)[len(*rows)-1]
	row.Flows, row.First, row.Last = flows, at.Window(), at.Window()
	return row
}

// View implements query.Node.
func (n *Node) View() *control.View { return n.Control }

// Leases implements query.Node.
func (n *Node) Leases() *lease.Table { return n.Table }

// FlowSources implements query.Node.
func (n *Node) FlowSources(done func([]api.Source, *api.Error)) {
	if n.NoLeader != nil {
		done(nil, api.Errorf(api.CodeUnavailable, "%v", n.NoLeader))
		return
	}
	done(n.Sources, nil)
}

// HoldsShard is true of every shard.
func (*Node) HoldsShard(int) bool { return true }

// ReadShard implements query.Node.
func (n *Node) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	s := n.Parts[i]
	s.Rows = slices.Clone(s.Rows)
	for i := range s.Rows {
		n.complete(&s.Rows[i])
		n.followRelay(&s.Rows[i])
	}
	done(s.read(q), s.Down)
}

// complete gives a row the roles of its ends, and a Target that stops at its callee.
func (n *Node) complete(row *Row) {
	role := n.Table.MiddleboxRoutes(row.First).Role
	caller, callee := row.Pair.Caller(), row.Pair.Callee()
	path := collapse.Path{Callee: callee, Entry: hop.NewParty(callee, role(callee)), Port: row.Port}
	if row.Port != 0 && !path.Entry.Middlebox() {
		path.Entry = hop.NewParty(callee, hop.VirtualIP)
	}
	row.Target, row.firstHop = collapse.Filter{AnyPort: true, Targets: true}.Summed(path).Target, FirstHop(*row)
	if row.Relay && role(caller) != hop.Plain || row.Via == "" && path.Entry.Role() == hop.VirtualIP {
		row.firstHop = path.Hop(hop.NewParty(caller, role(caller)))
	}
}

// followRelay takes the Target of a relay into a proxy on, as far as the proxies' hops of its window do.
func (n *Node) followRelay(row *Row) {
	proxy := hop.NewParty(row.Pair.Callee(), hop.Proxy)
	if !row.Relay || !n.Table.HasBeenProxy(proxy.Service()) {
		return
	}
	var hops []hop.Key
	for _, s := range n.Parts {
		for _, other := range s.Rows {
			if other.Relay && other.First == row.First {
				if n.complete(&other); other.firstHop.Evidence() {
					hops = append(hops, other.firstHop)
				}
			}
		}
	}
	var sum collapse.Sum
	key, f := hop.NewKey(hop.NewParty(row.Pair.Caller(), hop.Gateway), proxy, row.Port), collapse.Forwarding{Routes: &collapse.Routes{}, Evidence: collapse.NewEvidence(hops)}
	sum.AddHops(row.First, collapse.Hops{Keys: []hop.Key{key}, Counts: []hop.Count{row.Count}}, f, collapse.Everything)
	if len(hops) > 0 {
		row.Target = sum.Paths[0].Target
	}
}

// Sample implements query.Node.
func (n *Node) Sample(q join.SampleQuery, done func(join.Samples, error)) {
	found := n.Raw
	found.Flows = slices.DeleteFunc(slices.Clone(found.Flows), func(s join.Sample) bool { return !q.Matches(s.Hop, hop.Time(s.Flow.Time)) })
	done(found, nil)
}

// Hints implements query.Node.
func (n *Node) Hints(_ baseline.Question, done func(baseline.Verdicts)) { done(n.Verdicts) }

// Clock implements query.Host.
func (n *Node) Clock() (time.Time, bool) { return Now, !n.ClockUnknown }

// Unled implements query.Node.
func (n *Node) Unled() error { return n.NoLeader }

// BeforeProbes implements query.Node.
func (n *Node) BeforeProbes() map[string]progress.Span { return n.LateProbes }

// KnowsProbes implements query.Node.
func (n *Node) KnowsProbes() bool { return !n.Starting }

// HasProbes is false.
func (*Node) HasProbes() bool { return false }

// Unprobed implements query.Node.
func (*Node) Unprobed(string, bool, progress.Span) (hidden bool, machine string) { return false, "" }

// Pressure implements query.Host.
func (n *Node) Pressure() error { return n.Full }

// Status implements query.Host.
func (n *Node) Status() replica.Status { return n.Local }

// Health implements query.Host.
func (n *Node) Health() []string { return n.Problems }

// Roster implements query.Host.
func (n *Node) Roster() *roster.View {
	return &roster.View{
		Members: []roster.Member{
			{ID: 1, Store: 11, Name: "node-0", State: roster.Active},
			{ID: 2, Store: 12, Name: "node-1", State: roster.Active, Trouble: n.Trouble},
		},
		Kinds:  []roster.KindInfo{{Kind: 1, Name: "control", Everywhere: true}, {Kind: 2, Name: "shard"}},
		Groups: []roster.Placement{{ID: roster.GroupID{Kind: 2}, Replicas: []roster.NodeID{1, 2}}},
	}
}

// Leader implements query.Host.
func (n *Node) Leader(replica.GroupID) (replica.NodeID, bool) { return 1, true }

// Version implements query.Host.
func (n *Node) Version() compat.Version { return cmp.Or(n.ClusterVersion, compat.Newest) }
