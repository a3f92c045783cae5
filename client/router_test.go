package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

func TestAFleetAsksAllSeedsForTheRoutingAndKeepsNoConnection(t *testing.T) {
	var (
		asked [3]atomic.Int64
		seeds []string
	)
	for i := range asked {
		seeds = append(seeds, node(t, func(w http.ResponseWriter, r *http.Request) {
			if asked[i].Add(1); !r.Close {
				t.Error("the connection is kept")
			}
			_ = json.NewEncoder(w).Encode(api.Routing{})
		}))
	}
	const clients = 150
	for range clients {
		connect(t, Config{Nodes: seeds}).router.awaitFirst(t.Context())
	}
	for i := range asked {
		if got := asked[i].Load(); got < clients/10 { // Chance does that once in 10¹⁰ runs.
			t.Errorf("seed %d was asked by %d of %d clients", i, got, clients)
		}
	}
}

func TestAQueryLeavesADeadNodeHoweverLongAfterItIsRepeated(t *testing.T) {
	dead := httptest.NewServer(nil)
	dead.Close()
	live := node(t, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(api.ProbedAnswer{}) })
	s := newSender(t, Config{Nodes: []string{dead.URL, live}, OnlyNodes: true, Transport: HTTP})
	s.node = s.router.seeds[0]
	if _, err := s.Probed(t.Context(), &wire.ProbedQuery{}); err == nil {
		t.Fatal("the dead node answered")
	}
	clear(s.router.failedAt) // As time does.
	_, err := s.Probed(t.Context(), &wire.ProbedQuery{})
	check(t, err)
}

func TestAClientLearnsTheNodesLateAndAStartingNodeTakesNoneAway(t *testing.T) {
	var nodes atomic.Pointer[[]string]
	r := newRouter([]string{"seed"}, false, func(context.Context, string) (api.Routing, error) {
		return api.Routing{Nodes: *nodes.Load(), ClusterID: "x"}, nil
	})
	defer r.close()
	for _, step := range []struct {
		after      time.Duration
		says, want []string
	}{
		{0, nil, []string{"seed"}},
		{2 * suspicion, []string{"a", "b"}, []string{"seed", "a", "b"}},
		{2 * suspicion, []string{"c"}, []string{"seed", "a", "b"}},
		{routingLasts, nil, []string{"seed", "a", "b"}},
		{2 * suspicion, []string{"b", "c"}, []string{"seed", "b", "c"}},
	} {
		nodes.Store(&step.says)
		r.refreshed, r.adopted = r.refreshed.Add(-step.after), r.adopted.Add(-step.after)
		r.answered("seed")
		r.renew()
		if r.refresher.Wait(); !slices.Equal(r.inOrder(), step.want) {
			t.Fatalf("after %+v it knows %v", step, r.inOrder())
		}
	}
}

func TestASeedThatWasDownIsTriedBeforeNodesThatAreAnotherClusters(t *testing.T) {
	r := newRouter([]string{"seed"}, false, nil)
	defer r.close()
	r.adopt("seed", api.Routing{ClusterID: "old", Nodes: []string{"b", "c"}}, nil)
	r.failedAt["seed"] = time.Now().Add(-2 * suspicion)
	meant := &http.Request{Header: http.Header{}}
	meant.Header.Set(api.ClusterHeader, "old")
	for _, node := range []string{"b", "c"} {
		if r.heard(node, meant, &http.Response{StatusCode: http.StatusMisdirectedRequest}) == nil {
			t.Fatalf("%s is taken for the old cluster's", node)
		}
	}
	for _, avoid := range []string{"", "b", "c"} {
		if got := r.next(avoid); got != "seed" {
			t.Errorf("after %q it tries %s", avoid, got)
		}
	}
}
