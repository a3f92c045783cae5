package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestARequestThatFailsSlowlyShrinksThoughItIsNoFullChunk(t *testing.T) {
	t.Parallel()
	events := make([]api.Event, 700)
	for i := range events {
		events[i] = api.Event{Kind: api.Acquire, Time: at(i), Address: flow(0).Src.Addr(), Workload: "w", Service: "s"}
	}
	var whole atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var req api.LeaseRequest
		if json.NewDecoder(r.Body).Decode(&req) == nil && len(req.Events) == len(events) {
			whole.Add(1)
			time.Sleep(slowRequest + time.Millisecond)
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(w).Encode(api.LeaseResponse{})
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s := connect(t, Config{Nodes: []string{server.URL}, OnlyNodes: true}).NewLeaseSource("scheduler")
	s.chunks.wait.slow = slowRequest
	if _, err := s.Send(ctx, events, time.Time{}); err != nil || whole.Load() != 1 {
		t.Errorf("got %v after %d attempts at the whole", err, whole.Load())
	}
}
