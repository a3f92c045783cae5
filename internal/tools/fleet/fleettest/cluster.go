// Package fleettest has a stand-in for a cluster, for testing what feeds and checks one.
package fleettest

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/recompute"
	"github.com/leasemap/leasemap/wire"
)

// A Cluster takes flows over client.HTTP, and answers by recomputing everything. Its
// windows are all final once every source has ended, and not before.
type Cluster struct {
	// Addr is its HOST:PORT.
	Addr string

	mu       sync.Mutex
	faults   Faults
	flows    []api.FlowRequest
	leases   []api.LeaseRequest
	attempts int
	seqs     map[string]uint64
	holding  map[string]bool
	result   recompute.Result // Nil after a change.
}

// Faults make a Cluster misbehave.
type Faults struct {
	// RefuseOneIn answers 429 to every nth batch.
	RefuseOneIn int
	// Hops and Edges change each answer.
	Hops  func(*api.HopsAnswer)
	Edges func(*api.EdgesAnswer)
	// Settled says how far an answer has settled.
	Settled func() time.Time
	// NoLastLeases ignores the events in the lease source's last request.
	NoLastLeases bool
}

// Start starts a cluster that stops with the test.
func Start(t *testing.T) *Cluster {
	c := &Cluster{seqs: map[string]uint64{}, holding: map[string]bool{}}
	mux := http.NewServeMux()
	for pattern, answer := range map[string]func(url.Values, []byte) (any, *api.Error){
		"POST /v1/flows": c.takeFlows, "POST /v1/leases": c.takeLeases, "GET /v1/hops": c.hops, "GET /v1/edges": c.edges,
		"GET /v1/status": func(url.Values, []byte) (any, *api.Error) { return api.Status{Healthy: true}, nil },
	} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			c.mu.Lock()
			reply, refusal := answer(r.URL.Query(), body)
			c.mu.Unlock()
			if refusal != nil {
				w.WriteHeader(refusal.Code.Status())
				reply = api.ErrorResponse{Error: refusal}
			}
			_ = json.NewEncoder(w).Encode(reply)
		})
	}
	// It claims to keep one core busy.
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "process_start_time_seconds 1\nprocess_cpu_seconds_total %f\n", float64(time.Now().UnixMicro())/1e6)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	c.Addr = server.Listener.Addr().String()
	return c
}

// SetFaults replaces the cluster's faults.
func (c *Cluster) SetFaults(f Faults) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.faults, c.result = f, nil
}

func (c *Cluster) takeFlows(_ url.Values, body []byte) (any, *api.Error) {
	batch, err := wire.Parse(body)
	if err != nil {
		return nil, api.Errorf(api.CodeInvalid, "%v", err)
	}
	h := batch.Header()
	if h.Seq > 0 {
		if c.attempts++; c.faults.RefuseOneIn > 0 && c.attempts%c.faults.RefuseOneIn == 0 {
			return nil, api.Errorf(api.CodeOverloaded, "this is a drill")
		}
		switch last := c.seqs[h.Source]; {
		case h.Seq <= last:
			return api.FlowResponse{Status: api.Duplicate}, nil
		case h.Seq > last+1:
			return nil, api.Errorf(api.CodeInvalid, "seq %d after %d would stall inferred progress", h.Seq, last)
		}
		c.seqs[h.Source] = h.Seq
		scope, _ := h.Scope.API()
		request := api.FlowRequest{Scope: scope}
		for _, f := range batch.AppendFlows(nil) {
			request.Flows = append(request.Flows, f.API())
		}
		c.flows = append(c.flows, request)
	}
	c.heard(h.Source, h.Last)
	return api.FlowResponse{Status: api.Saved}, nil
}

func (c *Cluster) takeLeases(_ url.Values, body []byte) (any, *api.Error) {
	var request api.LeaseRequest
	if err := json.Unmarshal(body, &request); err != nil {
		return nil, api.Errorf(api.CodeInvalid, "%v", err)
	}
	c.leases = append(c.leases, request)
	c.heard(request.Source, request.Last)
	return api.LeaseResponse{}, nil
}

func (c *Cluster) heard(source string, last bool) {
	if c.holding[source], c.result = true, nil; last {
		delete(c.holding, source)
	}
}

func (c *Cluster) count(query url.Values) (recompute.Counts, api.Coverage) {
	if c.result == nil {
		lost := func(r api.LeaseRequest) bool { return r.Last && c.faults.NoLastLeases }
		c.result = Recompute(slices.DeleteFunc(slices.Clone(c.leases), lost), c.flows)
	}
	var coverage api.Coverage
	if coverage.From, coverage.To = c.result.Span(); query.Has("from") {
		from, _ := time.Parse(time.RFC3339, query.Get("from"))
		coverage.From = from.Truncate(recompute.WindowLength)
		coverage.To, _ = time.Parse(time.RFC3339, query.Get("to"))
	}
	if len(c.holding) == 0 && len(c.flows) > 0 {
		_, coverage.FinalBefore = c.result.Span()
	}
	if c.faults.Settled != nil {
		coverage.SettledBefore = c.faults.Settled()
	}
	return c.result.Sum(coverage.From, coverage.To), coverage
}

func (c *Cluster) hops(query url.Values, _ []byte) (any, *api.Error) {
	counts, coverage := c.count(query)
	answer := api.HopsAnswer{Coverage: coverage}
	answer.Hops, _, _ = Rows(counts, query.Get("callee"))
	if c.faults.Hops != nil && !query.Has("callee") {
		c.faults.Hops(&answer)
	}
	return answer, nil
}

func (c *Cluster) edges(query url.Values, _ []byte) (any, *api.Error) {
	counts, coverage := c.count(query)
	answer := api.EdgesAnswer{Coverage: coverage}
	_, answer.Edges, answer.Relays = Rows(counts, query.Get("callee"))
	if c.faults.Edges != nil && !query.Has("callee") {
		c.faults.Edges(&answer)
	}
	return answer, nil
}

// Recompute returns the windows that the requests come to.
func Recompute(leases []api.LeaseRequest, flows []api.FlowRequest) recompute.Result {
	m := recompute.New()
	for _, r := range leases {
		for _, e := range r.Events {
			m.AddEventFrom(r.Source, r.Scope, e, time.Time{})
		}
	}
	m.LeasesComplete()
	for _, r := range flows {
		for _, f := range r.Flows {
			m.AddFlowIn(r.Scope, f)
		}
	}
	return m.Result()
}

// Rows returns the rows into callee, or all of them if callee is empty.
func Rows(c recompute.Counts, callee string) (hops []api.Hop, edges []api.Edge, relays []api.Relay) {
	wanted := func(name string) bool { return callee == "" || name == callee }
	for h, flows := range c.Hops {
		if wanted(h.Callee) {
			hops = append(hops, api.Hop{Caller: h.Caller, Callee: h.Callee, Port: h.Port, Flows: flows, Failed: c.FailedHops[h]})
		}
	}
	for e, flows := range c.Edges {
		if wanted(e.Callee) {
			edges = append(edges, api.Edge{Caller: e.Caller, Callee: e.Callee, Via: e.Via.Names(), Unresolved: e.Unresolved, Flows: flows, Failed: c.FailedEdges[e]})
		}
	}
	for r, flows := range c.Relays {
		if wanted(r.Callee) {
			relays = append(relays, api.Relay{Caller: r.Caller, Callee: r.Callee, Flows: flows, Failed: c.FailedRelays[r]})
		}
	}
	return hops, edges, relays
}

// Take stores a binary batch, as if it had been sent.
func (c *Cluster) Take(t *testing.T, batch []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, refusal := c.takeFlows(nil, batch); refusal != nil {
		t.Fatal(refusal)
	}
}
