package metrics

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestFlowsThatGotThroughCountOnceInARatio(t *testing.T) {
	var live api.EdgesAnswer
	live.Failing = []api.Failing{
		{Caller: "web", Confirmed: true, Callee: "db", Ongoing: true, RecentFlows: 60, RecentFailed: 10},
		{Caller: "web", Confirmed: true, Ongoing: true, Front: true, Targets: []string{"db"}, RecentFlows: 90, RecentFailed: 40},
	}
	scrapeOf(t, live, live, live)(true, `edge_failing_ratio{callee="db",caller="web"} 0.5`)
}

func TestASharedProxysFailuresPageOnlyForTheServicesOwnCallers(t *testing.T) {
	live := api.EdgesAnswer{PossibleCallers: []api.PossibleCaller{{Caller: "web"}, {Caller: "cron"}}, QuietCallers: []api.QuietCaller{{Caller: "web"}}}
	for _, caller := range []string{"web", "cron"} {
		live.Failing = append(live.Failing, api.Failing{
			Caller: caller, Confirmed: true, Ongoing: true, Front: true, Uncertain: true, Targets: []string{"db", "mail"}, RecentFlows: 30, RecentFailed: 30,
		})
	}
	has := scrapeOf(t, live, live, live)
	has(true, `edge_failing_ratio{callee="db",caller="web"} 1`)
	has(false, `edge_failing_ratio{callee="db",caller="cron"}`)
}
