package metrics

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

var final = time.Unix(1e9, 0)

// scrapeOf answers the questions about all history, the last hours and the last minutes.
func scrapeOf(t *testing.T, old, recent, live api.EdgesAnswer) func(want bool, lines ...string) {
	w := NewWatch(func(_ string, from, _ time.Time) (*api.EdgesAnswer, error) {
		a := recent
		if from.IsZero() {
			a = live
		} else if from.Equal(beginning) {
			a = old
		}
		a.SettledBefore, a.FinalBefore = final, final
		return &a, nil
	})
	got := httptest.NewRecorder()
	w.Serve(got, httptest.NewRequest(http.MethodGet, "/", nil), []string{"db"})
	return func(want bool, lines ...string) {
		t.Helper()
		for _, line := range lines {
			if strings.Contains(got.Body.String(), "\nleasemap_"+line) != want {
				t.Errorf("want %v for %s in:\n%.2000s", want, line, got.Body)
			}
		}
	}
}

func TestPartOfHistoryMakesNoCallerNew(t *testing.T) {
	whole := api.EdgesAnswer{Edges: []api.Edge{{Caller: "cart", FirstSeen: final}}}
	partial, stale := whole, whole
	partial.Partial, stale.Stale = true, true
	for _, answers := range [][3]api.EdgesAnswer{{partial, whole, whole}, {whole, partial, whole}, {whole, whole, partial}, {whole, whole, stale}} {
		has := scrapeOf(t, answers[0], answers[1], answers[2])
		has(true, `watch_up{callee="db"} 0`)
		has(false, "edge_")
	}
}

func TestPathsAreSummedAndOnlySettledRelaysShow(t *testing.T) {
	has := scrapeOf(t,
		api.EdgesAnswer{Edges: []api.Edge{{Caller: "cart", FirstSeen: time.Unix(7200, 0)}, {Caller: "cart", FirstSeen: time.Unix(3600, 0)}}},
		api.EdgesAnswer{Edges: []api.Edge{{Caller: "cart", FirstSeen: final}}, Relays: []api.Relay{{Caller: "gateway"}}},
		api.EdgesAnswer{
			Edges:  []api.Edge{{Caller: "cart", Flows: 2}, {Caller: "cart", Via: []string{"gateway"}, Flows: 3}},
			Relays: []api.Relay{{Caller: "gateway", Flows: 9, Failed: 8}, {Caller: "ghost", Flows: 1}},
		})
	has(true, `edge_flows{callee="db",caller="cart"} 5`, `edge_first_seen_timestamp_seconds{callee="db",caller="cart"} 3600`, `edge_failed_flows{callee="db",caller="gateway"} 8`)
	has(false, `edge_flows{callee="db",caller="ghost"}`)
}

func TestBusyCallersHideNoNewOrFailingOne(t *testing.T) {
	a := api.EdgesAnswer{Edges: []api.Edge{{Caller: "new", Flows: 1, FirstSeen: final}, {Caller: "failing", Flows: 5, Failed: 5, FirstSeen: beginning}}}
	for i := range 2 * maxCallers {
		a.Edges = append(a.Edges, api.Edge{Caller: fmt.Sprint(i), Flows: 100, FirstSeen: final.Add(-time.Hour)})
	}
	scrapeOf(t, a, a, a)(true, `edge_flows{callee="db",caller="new"} 1`, `edge_flows{callee="db",caller="failing"} 5`, `watch_omitted_callers{callee="db"} 502`)
}

func TestOnlyConfirmedOngoingFailuresHaveSeries(t *testing.T) {
	var live api.EdgesAnswer
	live.Failing = []api.Failing{
		{Caller: "proxy", Confirmed: true, Ongoing: true, RecentFlows: 8, RecentFailed: 6, Since: final, Behind: []string{"cart"}},
		{Caller: "ghost", Ongoing: true, RecentFlows: 9, RecentFailed: 9, Behind: []string{"ads"}},
		{Caller: "recovered", Confirmed: true, Flows: 10, Failed: 9, RecentFlows: 1, Behind: []string{"tax"}},
	}
	has := scrapeOf(t, live, live, live)
	has(true, `edge_failing_ratio{callee="db",caller="proxy"} 0.75`, `edge_failing_since_timestamp_seconds{callee="db",caller="proxy"} 1e+09`,
		`edge_hit{behind="proxy",callee="db",caller="cart"} 1`)
	has(false, `edge_failing_ratio{callee="db",caller="ghost"}`, `edge_failing_ratio{callee="db",caller="recovered"}`, `edge_hit{behind="ghost"`, `edge_hit{behind="recovered"`)
}

func TestWhileSettlingIsStalledAnUnconfirmedOutageHasASeriesThatSaysSo(t *testing.T) {
	for code, stalled := range map[api.WarningCode]bool{api.WarnLeaseSourceBehind: true, api.WarnLeasesStale: true, api.WarnAddressChurn: false} {
		var live api.EdgesAnswer
		live.Warnings = []api.Warning{{Code: code}}
		live.Failing = []api.Failing{
			{Caller: "old", Confirmed: true, Ongoing: true, RecentFlows: 9, RecentFailed: 9},
			{Caller: "new", Ongoing: true, RecentFlows: 9, RecentFailed: 9},
			{Caller: "ghost", Likely: api.LikelyGhost, Ongoing: true, RecentFlows: 9, RecentFailed: 9},
		}
		has := scrapeOf(t, live, live, live)
		has(true, `edge_failing_ratio{callee="db",caller="old"} 1`)
		has(stalled, `edge_failing_ratio{callee="db",caller="new",unconfirmed="true"} 1`)
		has(false, `edge_failing_ratio{callee="db",caller="new"}`, `edge_failing_ratio{callee="db",caller="ghost"`)
	}
}
