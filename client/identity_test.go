package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

func TestAProbeClaimsNoTimeThatAnotherClusterTook(t *testing.T) {
	t.Parallel()
	cluster := ingesttest.Start(t)
	probe, err := connect(t, Config{Nodes: cluster.Nodes}).NewProbe(ProbeConfig{Source: "probe", WatchingSince: at(-5), BatchDelay: time.Hour})
	check(t, err)
	check(t, probe.Add(t.Context(), flow(0), flow(70)))
	check(t, probe.Flush(t.Context()))
	cluster.Replace()
	check(t, probe.Add(t.Context(), flow(80)))
	check(t, probe.Close(t.Context()))
	taken := cluster.State().Taken
	if len(taken) < 2 || slices.ContainsFunc(taken, func(a attempt) bool { return a.WatchingSince < flow(70).Time.UnixNano() }) {
		t.Errorf("got %+v", taken)
	}
}

func TestALeaseSourceNamesTheClusterThatLastAnswered(t *testing.T) {
	t.Parallel()
	named := make(chan string, 3)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var req api.LeaseRequest
		if r.URL.Path == "/v1/leases" && json.NewDecoder(r.Body).Decode(&req) == nil {
			named <- req.ClusterID
		}
		_ = json.NewEncoder(w).Encode(api.LeaseResponse{ClusterID: req.ClusterID + "x"})
	}))
	defer server.Close()
	source := connect(t, Config{Nodes: []string{server.Listener.Addr().String()}}).NewLeaseSource("scheduler")
	for _, want := range []string{"", "x", "xx"} {
		_, err := source.Send(t.Context(), nil, at(0))
		check(t, err)
		if got := <-named; got != want {
			t.Errorf("the request names %q, want %q", got, want)
		}
	}
}

func TestCloseFailsWhileTheClusterAwaitsAListing(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(api.LeaseResponse{MustList: true, RestoredAt: at(0)})
	}))
	defer server.Close()
	source := connect(t, Config{Nodes: []string{server.Listener.Addr().String()}}).NewLeaseSource("scheduler")
	if _, err := source.Close(t.Context()); err == nil || !source.MustList() {
		t.Errorf("got %v", err)
	}
}
