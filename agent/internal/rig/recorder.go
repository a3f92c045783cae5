package rig

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// A Recorder stands in for a cluster. It takes lease requests on loopback, and works
// out owners the slow way.
type Recorder struct {
	// Client sends to it.
	Client *client.Client

	mu       sync.Mutex
	requests []api.LeaseRequest
	complete time.Time
	answer   func(api.LeaseRequest) (api.LeaseResponse, *api.Error)
}

// NewRecorder returns one that serves until the test ends.
func NewRecorder(t *testing.T) *Recorder {
	r, routes := &Recorder{}, http.NewServeMux()
	routes.HandleFunc("POST /v1/leases", r.serve)
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	var err error
	r.Client, err = client.New(client.Config{Nodes: []string{server.Listener.Addr().String()}, OnlyNodes: true})
	Check(t, err)
	t.Cleanup(r.Client.Close)
	return r
}

// Answer has each valid request answered or refused by f. With nil, all are taken.
func (r *Recorder) Answer(f func(api.LeaseRequest) (api.LeaseResponse, *api.Error)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.answer = f
}

func (r *Recorder) serve(w http.ResponseWriter, req *http.Request) {
	var request api.LeaseRequest
	if err := json.NewDecoder(req.Body).Decode(&request); err != nil {
		return // The sender has gone.
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	var response api.LeaseResponse
	refusal := request.Check()
	if refusal == nil && r.answer != nil {
		response, refusal = r.answer(request)
	}
	if refusal != nil {
		w.WriteHeader(refusal.Code.Status())
		_ = json.NewEncoder(w).Encode(map[string]any{"error": refusal})
		return
	}
	r.requests = append(r.requests, request)
	if request.CompleteBefore.After(r.complete) {
		r.complete = request.CompleteBefore
	}
	if response.Progress.IsZero() {
		response.Progress = r.complete
	}
	_ = json.NewEncoder(w).Encode(response)
}

// Forget forgets every request.
func (r *Recorder) Forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.requests, r.complete = nil, time.Time{}
}

// Progress returns the greatest progress that was stated.
func (r *Recorder) Progress() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.complete
}

// Requests returns the requests that were taken.
func (r *Recorder) Requests() []api.LeaseRequest { return slices.Clone(r.taken()) }

// taken is Requests for those who only read.
func (r *Recorder) taken() []api.LeaseRequest {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.requests
}

// Events returns the events that match, without repeats.
func (r *Recorder) Events(match func(api.Event) bool) (events []api.Event) {
	seen := map[api.Event]bool{}
	for _, request := range r.taken() {
		for _, e := range request.Events {
			if match(e) && !seen[e] {
				events, seen[e] = append(events, e), true
			}
		}
	}
	return events
}

// newest returns the events that have the greatest time up to at.
func newest(events []api.Event, at time.Time) (found []api.Event) {
	for _, e := range events {
		switch {
		case e.Time.After(at):
		case len(found) == 0 || e.Time.After(found[0].Time):
			found = []api.Event{e}
		case e.Time.Equal(found[0].Time) && !slices.Contains(found, e):
			found = append(found, e)
		}
	}
	return found
}

// Owner returns the acquire that owns a shared address or range at a time. If there is
// none, it has only the Service api.Unattributed.
func (r *Recorder) Owner(address string, at time.Time) api.Event { return r.OwnerIn("", address, at) }

// OwnerIn is as Owner, in a network.
func (r *Recorder) OwnerIn(network, address string, at time.Time) api.Event {
	if claims := r.Claims(network, address, at); len(claims) == 1 {
		return claims[0]
	}
	return api.Event{Service: api.Unattributed}
}

// Claims returns the acquires that hold at a time. With none, a wider range would answer.
func (r *Recorder) Claims(network, address string, at time.Time) []api.Event {
	p, err := api.ParseRange(address)
	if err != nil {
		panic(err)
	}
	events := map[api.EventKind][]api.Event{}
	for _, request := range r.taken() {
		for _, e := range request.Events {
			if e.Range() == p && request.NetworkOf(p) == network {
				events[e.Kind] = append(events[e.Kind], e)
			}
		}
	}
	return slices.DeleteFunc(newest(events[api.Acquire], at), func(claim api.Event) bool {
		return slices.ContainsFunc(events[api.Release], func(e api.Event) bool {
			return e.Workload == claim.Workload && !e.Time.Before(claim.Time) && !e.Time.After(at)
		})
	})
}

// Route returns the route of a middlebox's port at a time. It has no Backend if there is none.
func (r *Recorder) Route(service string, port uint16, at time.Time) api.Event {
	return r.latest(at, func(e api.Event) bool { return e.Kind == api.Route && e.Service == service && e.Port == port })
}

// Readiness returns the last event up to a time that said whether a service was ready.
func (r *Recorder) Readiness(service string, at time.Time) api.Event {
	return r.latest(at, func(e api.Event) bool { return (e.Kind == api.Ready || e.Kind == api.Unready) && e.Service == service })
}

// latest returns the zero event if none matches, or if two disagree.
func (r *Recorder) latest(at time.Time, match func(api.Event) bool) api.Event {
	if events := newest(r.Events(match), at); len(events) == 1 {
		return events[0]
	}
	return api.Event{}
}
