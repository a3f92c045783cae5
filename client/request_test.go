package client

import (
	"cmp"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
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

func TestAQuestionGoesToTwoBusyNodesAtMost(t *testing.T) {
	t.Parallel()
	var asked atomic.Int64
	var nodes []string
	for range 5 {
		nodes = append(nodes, node(t, func(w http.ResponseWriter, r *http.Request) {
			asked.Add(1)
			refusing(api.CodeOverloaded)(w, r)
		}))
	}
	if _, err := connect(t, Config{Nodes: nodes, OnlyNodes: true}).Status(t.Context()); !overloaded(err) || asked.Load() > busyNodes+1 {
		t.Errorf("%d nodes were asked, and gave %v", asked.Load(), err) // One more may be, if a refusal was slow to come.
	}
}

func TestANodeThatCallsItselfSlowIsAskedLast(t *testing.T) {
	var asked atomic.Int64
	slow := node(t, func(w http.ResponseWriter, r *http.Request) {
		asked.Add(1)
		w.Header().Set(api.SlowHeader, "disk")
		echo(w, r)
	})
	c := connect(t, Config{Nodes: []string{slow, node(t, echo)}, OnlyNodes: true})
	for range 5 {
		_, err := c.Status(t.Context())
		check(t, err)
	}
	if asked.Load() != 1 {
		t.Errorf("it was asked %d times", asked.Load())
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
	if _, err := source.Send(t.Context(), events, at(len(events))); err == nil || cluster.State().Sources["scheduler"].Progress > events[leaseChunk].Time.UnixNano() {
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

func TestNoChunkOfALargeListingMakesALaterOneTooLate(t *testing.T) {
	t.Parallel()
	const slack = 100 * time.Second
	for _, completeBefore := range []time.Time{{}, epoch.Add(time.Hour), epoch.Add(1000 * time.Hour)} {
		cluster := ingesttest.Start(t)
		events := make([]api.Event, 3*leaseChunk+5)
		for i, age := range rand.New(rand.NewPCG(1, 0)).Perm(len(events)) {
			events[i] = api.Event{Kind: api.Acquire, Time: at(1000 * age), Address: flow(0).Src.Addr(), Workload: "w", Service: "s"}
		}
		_, err := connect(t, Config{Nodes: cluster.Nodes}).NewLeaseSource("scheduler").Send(t.Context(), events, completeBefore)
		check(t, err)
		var progress int64
		taken := map[time.Time]bool{} // A request that timed out is sent again.
		chunks, sent := map[string]bool{}, 0
		for i, request := range cluster.State().Taken {
			if chunk := fmt.Sprint(request.Events); !chunks[chunk] {
				chunks[chunk], sent = true, sent+len(request.Events)
			}
			newest := epoch
			for _, e := range request.Events {
				if e.Time.UnixNano() < progress && !taken[e.Time] {
					t.Fatalf("complete before %v: request %d has an event at %v, behind its source's progress", completeBefore, i, e.Time)
				}
				taken[e.Time] = true
				newest = slices.MaxFunc([]time.Time{newest, e.Time}, time.Time.Compare)
			}
			progress = max(progress, cmp.Or(request.CompleteBefore, newest.Add(-slack).UnixNano()))
			if !completeBefore.IsZero() && progress > completeBefore.UnixNano() {
				t.Fatalf("request %d takes the progress past %v", i, completeBefore)
			}
		}
		if len(taken) != len(events) || sent != len(events) {
			t.Fatalf("%d of %d events arrived, in chunks of %d in all", len(taken), len(events), sent)
		}
	}
}

// No client here is used, so nothing is sent to these addresses.
func TestATokenNeedsTLSBeyondLoopback(t *testing.T) {
	for node, refused := range map[string]bool{
		"a.example:7400": true, "http://192.0.2.1:7400": true, "[2001:db8::1]:7400": true, "localhost.example:7400": true,
		"https://a.example:7400": false, "127.0.0.2:7400": false, "[::1]:7400": false, "localhost:7400": false,
	} {
		c, err := New(Config{Nodes: []string{"127.0.0.1:7400", node}, Token: "t"})
		if errors.Is(err, ErrClearText) != refused || (err != nil) != refused {
			t.Errorf("%s: got %v", node, err)
		}
		if err == nil {
			c.Close()
		}
	}
}

func TestATokenIsNotLedAstrayByTheRoutingOrARedirect(t *testing.T) {
	var followed atomic.Bool
	elsewhere := node(t, func(http.ResponseWriter, *http.Request) { followed.Store(true) })
	tunnel := strings.TrimPrefix(node(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != routingPath {
			http.Redirect(w, r, elsewhere, http.StatusFound)
			return
		}
		_ = json.NewEncoder(w).Encode(api.Routing{Leaders: []string{"a.example:7400"}, Nodes: []string{"a.example:7400", r.Host}})
	}), "http://")
	c := connect(t, Config{Nodes: []string{tunnel}, Token: "t", OnlyNodes: true})
	routing, err := c.routingFrom(t.Context(), tunnel)
	if err != nil || routing.Leaders[0] != "" || !slices.Equal(routing.Nodes, []string{"", tunnel}) {
		t.Errorf("got %+v, %v", routing, err)
	}
	if _, err := c.Status(t.Context()); err == nil || followed.Load() {
		t.Errorf("the redirect was followed: %v", err)
	}
}

func TestPartialAnswerGetsASecondOpinion(t *testing.T) {
	t.Parallel()
	answering := func(partial bool, total int) string {
		return node(t, func(w http.ResponseWriter, _ *http.Request) {
			at := epoch.Add(time.Nanosecond)
			coverage := api.Coverage{From: at, To: at, SettledBefore: at, FinalBefore: at, AsOf: at, Stale: partial, Partial: partial}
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
