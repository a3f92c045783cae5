package client

import (
	"encoding/json"
	"encoding/pem"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

func node(t *testing.T, h http.HandlerFunc) string {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return server.URL
}

func refusing(code api.Code) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(code.Status())
		_ = json.NewEncoder(w).Encode(api.ErrorResponse{Error: api.Errorf(code, "no")})
	}
}

// echo answers with the request's target and token as the node's name.
func echo(w http.ResponseWriter, r *http.Request) {
	_ = json.NewEncoder(w).Encode(api.Status{Node: r.URL.RequestURI() + " " + r.Header.Get("Authorization")})
}

func TestQueryPassesOverPausedAndFailingNodes(t *testing.T) {
	t.Parallel()
	paused := node(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	c := connect(t, Config{Nodes: []string{paused, node(t, refusing(api.CodeUnavailable)), node(t, http.NotFound), node(t, echo)}, Token: "t", OnlyNodes: true})
	var got api.Status
	check(t, c.Get(t.Context(), "/v1/edges", Query{Callee: "a b", From: epoch, Since: time.Minute, Limit: All}.Values(), &got))
	if want := "/v1/edges?callee=a+b&from=2024-05-01T03%3A00%3A00Z&limit=0&since=1m0s Bearer t"; got.Node != want {
		t.Fatalf("got %q, want %q", got.Node, want)
	}
}

func TestFirmRefusalIsNotAskedElsewhere(t *testing.T) {
	c := connect(t, Config{Nodes: []string{node(t, refusing(api.CodeForbidden)), node(t, echo)}, OnlyNodes: true})
	if _, err := c.Status(t.Context()); api.CodeOf(err) != api.CodeForbidden {
		t.Fatalf("got %v", err)
	}
}

func TestTLSNeedsTheClustersCA(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(echo))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	if got := newSender(t, Config{Nodes: []string{server.URL}}).Send(t.Context(), batchOf("probe", 1)); got.Fate != Refused || !strings.Contains(got.Err.Error(), "certificate") {
		t.Fatalf("without the CA: %+v", got)
	}
	file := filepath.Join(t.TempDir(), "ca.pem")
	check(t, os.WriteFile(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	trust, err := LoadCA(file)
	check(t, err)
	_, err = connect(t, Config{Nodes: []string{server.Listener.Addr().String()}, TLS: trust}).Status(t.Context())
	check(t, err)
}

func TestLeaseSourceStatesNoProgressPastAnUnacknowledgedEvent(t *testing.T) {
	t.Parallel()
	cluster := ingesttest.Start(t)
	source := connect(t, Config{Nodes: cluster.Nodes}).NewLeaseSource("scheduler")
	events := make([]api.Event, leaseChunk+1)
	for i := range events {
		events[i] = api.Event{Kind: api.Acquire, Time: at(i), Address: flow(0).Src.Addr(), Workload: "w", Service: "s"}
	}
	cluster.Inject(func(a attempt) fault {
		if len(a.Events) == 1 {
			return fault{Refuse: api.CodeForbidden}
		}
		return fault{}
	})
	if _, err := source.Send(t.Context(), events, at(len(events))); err == nil || cluster.State().Sources["scheduler"].Progress != 0 {
		t.Fatalf("got %v, and %+v", err, cluster.State().Sources)
	}
	cluster.Inject(inTurn(fault{Cut: true}, fault{Refuse: api.CodeOverloaded}))
	_, err := source.Send(t.Context(), nil, at(len(events)))
	check(t, err)
	_, err = source.Close(t.Context())
	check(t, err)
	state := cluster.State()
	if got := state.Sources["scheduler"]; !slices.Contains(state.Events, events[leaseChunk]) || !got.Ended || got.Progress != at(len(events)).UnixNano() {
		t.Fatalf("%d events, and %+v", len(state.Events), got)
	}
}

func TestPartialAnswerGetsASecondOpinion(t *testing.T) {
	t.Parallel()
	answering := func(partial bool, total int) string {
		return node(t, func(w http.ResponseWriter, _ *http.Request) {
			at := epoch.Add(time.Nanosecond)
			coverage := api.Coverage{From: at, To: at, SettledBefore: at, FinalBefore: at, AsOf: at, Partial: partial}
			_ = json.NewEncoder(w).Encode(api.EdgesAnswer{Coverage: coverage, Total: total})
		})
	}
	paused := node(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	for want, nodes := range [][]string{
		{answering(true, 9), answering(false, 0)},
		{answering(true, 1), node(t, refusing(api.CodeUnavailable))},
		{answering(true, 2), paused},
		{answering(true, 9), answering(true, 3), answering(false, 9)},
	} {
		if got, err := connect(t, Config{Nodes: nodes, OnlyNodes: true}).Edges(t.Context(), Query{}); err != nil || got.Total != want {
			t.Errorf("got answer %d and %v, want answer %d", got.Total, err, want)
		}
	}
}
