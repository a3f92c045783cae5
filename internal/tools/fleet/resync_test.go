package fleet

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestSchedulerListsToARestoredCluster(t *testing.T) {
	p := smallPlan(1)
	p.Start = p.Start.AddDate(-1, 0, 0)
	p.Shape.Redeploy.At = p.Shape.Redeploy.At.AddDate(-1, 0, 0)
	w, backedUp := mustWorld(t, p.Shape), p.Start.Add(30*time.Second)
	var (
		answer   = api.LeaseResponse{ClusterID: "old"}
		sent     = map[string][]api.Event{}
		finished bool
	)
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, in *http.Request) {
		var r api.LeaseRequest
		if json.NewDecoder(in.Body).Decode(&r) != nil {
			return
		}
		if r.Last && answer.ClusterID == "old" {
			answer = api.LeaseResponse{ClusterID: "new", RestoredAt: p.End(), Progress: backedUp, MustList: true}
		}
		answer.MustList = answer.MustList && !r.Listed.Equal(answer.RestoredAt)
		sent[answer.ClusterID], finished = append(sent[answer.ClusterID], r.Events...), r.Last && !answer.MustList
		_ = json.NewEncoder(out).Encode(answer)
	}))
	defer server.Close()
	c, err := client.New(client.Config{Nodes: []string{server.Listener.Addr().String()}, OnlyNodes: true})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if err := NewLeases(w, p, c).Replay(t.Context(), func() error { return nil }); err != nil || !finished {
		t.Fatalf("the source has not ended: %v", err)
	}

	// What the new cluster got is enough by itself, from the backup on.
	truth := Truth{}
	result := recomputed(t, []api.LeaseRequest{{Source: leaseSource, Events: sent["new"]}}, allFlows(w, p, Whole, truth))
	for len(result) > 0 && result[0].Start.Before(backedUp) {
		delete(truth, hop.At(result[0].Start).Window())
		result = result[1:]
	}
	if wrong := wrongWindows(result, truth); wrong > 0 || len(result) < 4 {
		t.Errorf("%d of %d windows differ from the truth", wrong, len(result))
	}
	first := arrivedBy(w, p, p.End().Add(p.lateness()))[0].Events
	for _, e := range sent["new"] {
		if !slices.ContainsFunc(first, func(o api.Event) bool { return o.Workload == e.Workload && o.Kind == e.Kind && o.Time.Equal(e.Time) }) {
			t.Fatalf("%+v is not as it was first sent", e)
		}
	}
}
