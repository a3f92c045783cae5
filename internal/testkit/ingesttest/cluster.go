// Package ingesttest is a stand-in for a cluster's ingest, for testing senders. It
// stores each batch once, injects faults, and notes each promise that a sender breaks.
package ingesttest

import (
	"fmt"
	"maps"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/leases/imports"
	"github.com/leasemap/leasemap/wire"
)

// A Fault is what happens to one attempt. The zero Fault is none.
type Fault struct {
	// Save stores the batch in spite of the fields below.
	Save bool
	// Refuse answers with this code.
	Refuse api.Code
	// Cut closes the connection, and Hang leaves it open with no answer.
	Cut, Hang bool
	// Late answers 202, and counts nothing.
	Late bool
}

// An Attempt is a request as a node received it. Kind says which fields are set.
type Attempt struct {
	Node int
	Kind api.SourceKind
	wire.Header
	Flows  []wire.Flow
	Events []api.Event
	// EventsOnly is a lease request's.
	EventsOnly bool
	// Log says that a batch is one of an access log, which has Requests.
	Log      bool
	Requests []wire.Request
}

// A Source is what the cluster has taken from one sender.
type Source struct {
	Progress int64
	Ended    bool
	Lost     uint64
}

// State is all that the cluster has taken.
type State struct {
	Flows   []wire.Flow
	Events  []api.Event
	Sources map[string]Source
	// Attempts lists every request, and Taken those that took effect, in order.
	Attempts, Taken []Attempt
	// Broken lists the promises that senders have broken.
	Broken []string
	// Routings counts the requests for the routing.
	Routings int
}

type batchName struct {
	source, run string
	seq         uint64
}

// A Cluster is some nodes with one state. Node 0 leads at first.
type Cluster struct {
	// Nodes gives the HOST:PORT of each node.
	Nodes []string
	// OnImport, if set, is called before a request to begin or finish imports is taken.
	OnImport func(api.ImportRequest)
	// History answers for every address.
	History api.HistoryAnswer
	// HistoryRefusal, if set, takes its place.
	HistoryRefusal *api.Error
	// ExpiredBefore is what an import is told of the start of history, and FinalBefore of finality.
	ExpiredBefore, FinalBefore time.Time
	servers                    []*httptest.Server
	done                       chan struct{}

	mu       sync.Mutex
	leader   int
	replaced int
	version  int
	faults   func(Attempt) Fault
	batches  map[batchName][]wire.Flow
	state    State
	imports  imports.Table
}

// Start starts a cluster that is closed when the test ends.
func Start(t testing.TB) *Cluster {
	c := New()
	t.Cleanup(c.Close)
	return c
}

// New starts a cluster of three nodes.
func New() *Cluster {
	c := &Cluster{done: make(chan struct{}), batches: map[batchName][]wire.Flow{}, state: State{Sources: map[string]Source{}}}
	for node := range 3 {
		server := httptest.NewUnstartedServer(c.handler(node))
		c.servers, c.Nodes = append(c.servers, server), append(c.Nodes, server.Listener.Addr().String())
	}
	for _, server := range c.servers {
		server.Start()
	}
	return c
}

// Close stops the nodes.
func (c *Cluster) Close() {
	close(c.done)
	for _, server := range c.servers {
		server.Close()
	}
}

// Inject makes faults decide what happens to each attempt from now on. It is called
// for one attempt at a time, and nil ends the faults.
func (c *Cluster) Inject(faults func(Attempt) Fault) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.faults = faults
}

// Finalize has the cluster say that it has the newest version. Until then it names none.
func (c *Cluster) Finalize() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.version = int(compat.Newest)
}

// Lead makes a node the leader.
func (c *Cluster) Lead(node int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leader = node
}

// Replace puts an empty cluster with another ID at the same addresses.
func (c *Cluster) Replace() { c.StandIn() }

// StandIn is Replace, and returns a function that puts the first cluster back.
func (c *Cluster) StandIn() (putBack func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	id, table, batches, state := c.replaced, c.imports, c.batches, c.state
	c.replaced, c.imports = c.replaced+1, imports.Table{}
	c.batches, c.state = map[batchName][]wire.Flow{}, State{Sources: map[string]Source{}}
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.replaced, c.imports, c.batches, c.state = id, table, batches, state
	}
}

func (c *Cluster) id() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.idLocked()
}

func (c *Cluster) idLocked() string { return strconv.Itoa(c.replaced) }

// Stop makes a node refuse new connections.
func (c *Cluster) Stop(node int) { c.servers[node].Close() }

// State returns a copy of the state.
func (c *Cluster) State() State {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.state
	s.Flows, s.Sources = slices.Clone(s.Flows), maps.Clone(s.Sources)
	return s
}

// take applies an attempt, and returns its reply unless its connection is to close.
func (c *Cluster) take(a Attempt) (wire.Reply, bool) {
	c.mu.Lock()
	var fault Fault
	if c.faults != nil {
		fault = c.faults(a)
	}
	c.state.Attempts = append(c.state.Attempts, a)
	reply := wire.Reply{Status: api.Late, Forwarded: a.Node != c.leader}
	if fault.Save || fault == (Fault{}) {
		reply.Status, reply.Err = c.save(a)
	}
	c.mu.Unlock()
	if fault.Refuse != "" {
		reply.Err = api.Errorf(fault.Refuse, "injected")
	}
	if fault.Hang {
		<-c.done
	}
	return reply, !fault.Cut && !fault.Hang
}

func (c *Cluster) save(a Attempt) (api.Verdict, *api.Error) {
	name, source, verdict := batchName{a.Source, a.Run, a.Seq}, c.state.Sources[a.Source], api.Saved
	switch earlier, seen := c.batches[name]; {
	case len(a.Flows) == 0:
	case seen && !slices.Equal(earlier, a.Flows):
		c.broke("%v names two different batches", name)
		return "", api.Errorf(api.CodeConflict, "the name was used for other flows")
	case seen:
		verdict = api.Duplicate
	default:
		if a.Flows[0].Time < source.Progress || source.Ended {
			c.broke("%v came after its source had said that it was complete", name)
		}
		c.batches[name], c.state.Flows = a.Flows, append(c.state.Flows, a.Flows...)
	}
	c.state.Events, c.state.Taken = append(c.state.Events, a.Events...), append(c.state.Taken, a)
	if a.EventsOnly {
		return verdict, nil
	}
	// A flow log takes an import's statement that goes no further than its end for a delayed one.
	delayed := a.Run == api.ImportRun && len(a.Flows)+len(a.Events) == 0 && a.CompleteBefore <= source.Progress
	c.state.Sources[a.Source] = Source{max(source.Progress, a.CompleteBefore), a.Last || source.Ended && (verdict == api.Duplicate || delayed), source.Lost + a.Lost}
	return verdict, nil
}

func (c *Cluster) broke(format string, args ...any) {
	c.state.Broken = append(c.state.Broken, fmt.Sprintf(format, args...))
}
