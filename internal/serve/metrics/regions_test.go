package metrics

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

func failingIn(region string, flows, failed int64) api.Failing {
	return api.Failing{Caller: "cart", Callee: "db", Confirmed: true, Ongoing: true, RecentFlows: flows, RecentFailed: failed, Regions: []api.RegionFlows{{Caller: region, Callee: region}}}
}

func TestFailuresAreToldWhileARegionIsLost(t *testing.T) {
	live := api.EdgesAnswer{Edges: []api.Edge{{Caller: "cart", Flows: 20, FirstSeen: final}}}
	live.Failing = []api.Failing{failingIn("east", 10, 5), failingIn("north", 10, 5)}
	live.Stale, live.Partial, live.Regions = true, true, []api.RegionCoverage{{Name: "east", Reached: true}, {Name: "west"}}
	has := scrapeOf(t, live, live, live)
	has(true, `watch_up{callee="db"} 0`, `edge_failing_ratio{callee="db",caller="cart"} 0.5`)
	has(false, "edge_first_seen", "edge_flows")

	live.Warnings = []api.Warning{{Code: api.WarnStale}}
	scrapeOf(t, live, live, live)(false, "edge_")
}

func TestRetiredRegionDoesNotBlindTheWatch(t *testing.T) {
	live := api.EdgesAnswer{Edges: []api.Edge{{Caller: "cart", Flows: 3, FirstSeen: final, Regions: []api.RegionFlows{{Caller: "north", Callee: "east", Flows: 3}}}}}
	past := live
	past.Partial, past.Regions = true, []api.RegionCoverage{{Name: "east", Reached: true}, {Name: "west", Retired: true}}
	scrapeOf(t, past, past, live)(true, `watch_up{callee="db"} 1`, `watch_region_flows{callee="db",callee_region="east",caller_region="north"} 3`)

	past.Regions[0].Partial = true
	scrapeOf(t, past, past, live)(true, `watch_up{callee="db"} 0`)
}
