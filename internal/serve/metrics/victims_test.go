package metrics

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestACallerIsHitBehindEachOfItsFailingMiddleboxes(t *testing.T) {
	var live api.EdgesAnswer
	for _, gateway := range []string{"east", "west"} {
		live.Failing = append(live.Failing, api.Failing{Caller: gateway, Callee: "db", Confirmed: true, Ongoing: true, RecentFlows: 9, RecentFailed: 9, Behind: []string{"web"}})
	}
	scrapeOf(t, live, live, live)(true, `edge_hit{behind="east",callee="db",caller="web"} 1`, `edge_hit{behind="west",callee="db",caller="web"} 1`)
}

func TestASharedProxysStrangerHasNoSeriesBetweenItsCallsEither(t *testing.T) {
	live := api.EdgesAnswer{PossibleCallers: []api.PossibleCaller{{Caller: "tv"}}}
	live.Failing = []api.Failing{{Caller: "tv", Confirmed: true, Ongoing: true, Front: true, Uncertain: true, Flows: 300, Failed: 300}}
	scrapeOf(t, live, live, live)(false, "edge_failing_ratio")
}

func TestAWatchedGatewaysFailingRelaysHaveTheirOwnCallee(t *testing.T) {
	live := api.EdgesAnswer{Edges: []api.Edge{{Caller: "web", Callee: "mail", Via: []string{"outer", "db", "inner"}, Flows: 9}}} // The watched service is db.
	for _, pair := range [][2]string{{"outer", "db"}, {"db", "inner"}, {"inner", "mail"}} {
		live.Failing = append(live.Failing, api.Failing{Caller: pair[0], Callee: pair[1], Relay: true, Confirmed: true, Ongoing: true, RecentFlows: 9, RecentFailed: 9})
	}
	has := scrapeOf(t, live, live, live)
	has(true, `edge_failing_ratio{callee="db",caller="outer"} 1`, `edge_failing_ratio{callee="inner",caller="db"} 1`, `edge_failing_ratio{callee="mail",caller="inner"} 1`)
	has(false, `edge_failing_ratio{callee="db",caller="db"}`, `edge_failing_ratio{callee="db",caller="inner"}`)
}

func TestAWatchedFrontHasItsBackendsSeriesOrSaysThatItIsBlind(t *testing.T) {
	elsewhere := api.Coverage{Warnings: []api.Warning{{Code: api.WarnCountedElsewhere}}}
	answers := map[string]*api.EdgesAnswer{
		"vip": {Coverage: elsewhere, Backends: []string{"pods"}}, "host-network": {Coverage: elsewhere},
		"pods": {Failures: api.Failures{Failing: []api.Failing{{Caller: "cart", Confirmed: true, Ongoing: true, RecentFlows: 9, RecentFailed: 9}}}},
	}
	got := httptest.NewRecorder()
	NewWatch(func(callee string, _, _ time.Time) (*api.EdgesAnswer, error) { return answers[callee], nil }).
		Serve(got, httptest.NewRequest(http.MethodGet, "/", nil), []string{"vip", "host-network"})
	for _, line := range []string{`ratio{callee="pods",caller="cart"} 1`, `counted_elsewhere{callee="vip"} 0`, `counted_elsewhere{callee="host-network"} 1`} {
		if !strings.Contains(got.Body.String(), line) {
			t.Errorf("no %s in:\n%s", line, got.Body)
		}
	}
}

func TestAnOutageKeepsItsSeriesWithoutRecentCalls(t *testing.T) {
	var live api.EdgesAnswer
	live.Failing = []api.Failing{
		{Caller: "cart", Confirmed: true, Ongoing: true, Flows: 200, Failed: 100},
		{Caller: "cron", Confirmed: true, Ongoing: true, ByRequests: true, Flows: 9, Logged: api.Logged{Requests: 5, Errors: 5}},
		{Caller: "few", Confirmed: true, Inconclusive: true, Flows: 4, Failed: 4},
	}
	has := scrapeOf(t, live, live, live)
	has(true, `edge_failing_ratio{callee="db",caller="cart"} 0.5`, `edge_failing_ratio{callee="db",caller="cron"} 1`)
	has(false, `edge_failing_ratio{callee="db",caller="few"}`)
}

func TestASparedRelayHasItsSeriesAndHitsNobody(t *testing.T) {
	var live api.EdgesAnswer
	live.Failing = []api.Failing{{Caller: "lb", Relay: true, Confirmed: true, Ongoing: true, RecentFlows: 20, RecentFailed: 10, Behind: []string{"web"}, Spared: true}}
	has := scrapeOf(t, live, live, live)
	has(true, `edge_failing_ratio{callee="db",caller="lb"} 0.5`)
	has(false, "edge_hit{")
}
