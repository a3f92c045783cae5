package client

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestAnAnswerThatArrivesLateIsStale(t *testing.T) {
	t.Parallel()
	for fresh, late := range map[string]bool{"": false, "3600000": false, "1": true} {
		slow := node(t, func(w http.ResponseWriter, _ *http.Request) {
			at := epoch.Add(time.Nanosecond)
			w.Header().Set(api.FreshHeader, fresh)
			time.Sleep(2 * time.Millisecond)
			_ = json.NewEncoder(w).Encode(api.EdgesAnswer{
				Coverage: api.Coverage{From: at, To: at, SettledBefore: at, FinalBefore: at, AsOf: at, Warnings: []api.Warning{}},
				Edges:    []api.Edge{{FirstSeen: at, LastSeen: at, Latest: &api.Latest{Rate: 2}}},
			})
		})
		got, err := connect(t, Config{Nodes: []string{slow}, OnlyNodes: true}).Edges(t.Context(), Query{})
		if err != nil || got.Stale != late || (len(got.Warnings) == 1) != late || (got.Edges[0].Latest == nil) != late {
			t.Errorf("fresh for %q ms: got %+v and %v", fresh, got, err)
		}
	}
}
