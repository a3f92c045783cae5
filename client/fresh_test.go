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
			at := time.Now().Add(time.Hour) // It is fresh by any clock.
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

func TestAnAnswerThatIsOldByTheReadersClockIsStale(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		behind time.Duration
		fresh  string
		stale  bool
	}{
		"the cluster's clock is behind": {70 * time.Second, "3600000", true},
		"it is just too far behind":     {5001 * time.Millisecond, "3600000", true},
		"it is ahead":                   {-time.Hour, "3600000", false},
		"the range is final":            {70 * time.Second, "", false},
	} {
		addr := node(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(api.FreshHeader, tc.fresh)
			_ = json.NewEncoder(w).Encode(api.EdgesAnswer{Coverage: api.Coverage{AsOf: time.Now().Add(-tc.behind), Warnings: []api.Warning{}}})
		})
		got, err := connect(t, Config{Nodes: []string{addr}, OnlyNodes: true}).Edges(t.Context(), Query{})
		if err != nil || got.Stale != tc.stale || (len(got.Warnings) == 1) != tc.stale {
			t.Errorf("if %s, it gives %+v and %v", name, got, err)
		}
	}
}

func TestAnAnswerAgesOnItsWayThoughAProxyDropsTheHeader(t *testing.T) {
	t.Parallel()
	sent := time.Now()
	for name, tc := range map[string]struct {
		api.Coverage
		took  time.Duration
		stale bool
	}{
		"prompt":        {api.Coverage{To: sent, AsOf: sent}, time.Second, false},
		"slow":          {api.Coverage{To: sent, AsOf: sent.Add(time.Hour)}, 7 * time.Second, true},
		"old and slow":  {api.Coverage{To: sent, AsOf: sent.Add(-3 * time.Second)}, 3 * time.Second, true},
		"final":         {api.Coverage{To: sent, FinalBefore: sent, AsOf: sent}, 7 * time.Second, false},
		"already stale": {api.Coverage{To: sent, AsOf: sent, Stale: true}, 7 * time.Second, false},
	} {
		body, _ := json.Marshal(api.EdgesAnswer{Coverage: tc.Coverage})
		if why := whyStale(body, nil, sent, sent.Add(tc.took)); (why != "") != tc.stale {
			t.Errorf("an answer that is %s gives %q", name, why)
		}
	}
}
