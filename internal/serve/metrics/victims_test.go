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
	live.Failing = []api.Failing{{Caller: "tv", Confirmed: true, Front: true, Uncertain: true, Flows: 300, Failed: 300}}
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

func TestAnOutageKeepsItsSeriesUntilItsCallersSilenceIsFinal(t *testing.T) {
	for name, c := range map[string]struct {
		lasted, sinceFinal time.Duration
		kept               bool
	}{"it may be unseen": {3 * time.Minute, 0, true}, "it has stopped": {3 * time.Minute, -time.Minute, false}, "a blip": {70 * time.Second, 0, false}} {
		live, last := api.EdgesAnswer{Edges: []api.Edge{{Caller: "cart", Flows: 200, Failed: 100}}}, final.Add(c.sinceFinal)
		live.Failing = []api.Failing{{Caller: "cart", Confirmed: true, Inconclusive: true, Unrecovered: true, Flows: 200, Failed: 100, Since: last.Add(-c.lasted), LastFailed: last}}
		t.Run(name, func(t *testing.T) {
			scrapeOf(t, live, live, live)(c.kept, `edge_failing_ratio{callee="db",caller="cart"} 0.5`)
		})
	}
}

func TestARareCallersErrorsKeepTheirSeriesBetweenItsCalls(t *testing.T) {
	for name, c := range map[string]struct {
		logged  api.Logged
		ongoing int
		kept    bool
	}{
		"five of five":                    {api.Logged{Requests: 5, Errors: 5}, 0, true},
		"one got through":                 {api.Logged{Requests: 6, Errors: 5}, 0, false},
		"two may be chance":               {api.Logged{Requests: 2, Errors: 2}, 0, false},
		"two, to a service that has died": {api.Logged{Requests: 2, Errors: 2}, 1, true},
	} {
		live := api.EdgesAnswer{Edges: []api.Edge{{Caller: "cart", Flows: 9, Logged: c.logged}}}
		live.TotalOngoing = c.ongoing
		live.Failing = []api.Failing{{Caller: "cart", Confirmed: true, ByRequests: true, Flows: 9, Logged: c.logged, Since: final.Add(-3 * time.Minute), LastFailed: final}}
		live.From, live.To = final.Add(-4*time.Minute), final.Add(time.Minute)
		t.Run(name, func(t *testing.T) {
			scrapeOf(t, live, live, live)(c.kept, `edge_failing_ratio{callee="db",caller="cart"} 1`)
		})
	}
}

func TestAServiceThatServesRequestsOverOldConnectionsIsNotDead(t *testing.T) {
	live := api.EdgesAnswer{Edges: []api.Edge{{Caller: "cart", Flows: 2, Failed: 2}, {Caller: "web", Via: []string{"lb"}, Logged: api.Logged{Requests: 900}}}}
	live.TotalOngoing, live.From, live.To = 1, final.Add(-4*time.Minute), final.Add(time.Minute)
	live.Failing = []api.Failing{{Caller: "cart", Confirmed: true, Flows: 2, Failed: 2, Since: final.Add(-3 * time.Minute), LastFailed: final}}
	scrapeOf(t, live, live, live)(false, "edge_failing_ratio")
}

// Counts alone can't tell a dead spare from a dead backend whose callers have pools.
func TestASparedRelayRaisesItsAlertUnlessALogShowsItsCallersServed(t *testing.T) {
	for _, served := range []bool{false, true} {
		var live api.EdgesAnswer
		live.Failing = []api.Failing{{Caller: "lb", Relay: true, Confirmed: true, Ongoing: true, RecentFlows: 20, RecentFailed: 10, Behind: []string{"web"}, Spared: true, Served: served}}
		has := scrapeOf(t, live, live, live)
		has(!served, `edge_failing_ratio{callee="db",caller="lb"} 0.5`)
		has(false, "edge_hit{")
	}
}
