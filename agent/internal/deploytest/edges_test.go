package deploytest

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

func TestRulesPassTheirOwnTests(t *testing.T) {
	t.Parallel()
	rig.Need(t, "promtool")
	rig.Run(t, "promtool", "test", "rules", rig.Repo("deploy/prometheus/rules_test.yaml"), rig.Repo("deploy/prometheus/failing_test.yaml"))
}

// callers returns the caller label of each series that a query gives.
func (p prometheus) callers(t *testing.T, query string) (names []string) {
	var data struct {
		Result []struct{ Metric struct{ Caller string } }
	}
	rig.Check(t, p.get("query?query="+url.QueryEscape(query), &data))
	for _, series := range data.Result {
		names = append(names, series.Metric.Caller)
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// The fleet plays times of a few minutes ago, so that the test never waits for the clock.
func TestPrometheusFiresOnANewCallerAndNotOnGhosts(t *testing.T) {
	t.Parallel()
	rig.Need(t, "prometheus")
	const newcomer = `new "caller" \ {{ 1 }} <b>é`
	cluster := rig.StartCluster(t)
	now := time.Now().Truncate(10 * time.Second)
	longAgo, redeploy := now.Add(-5*time.Hour), now.Add(-time.Minute)
	address := func(host byte) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, host}) }
	acquire := func(at time.Time, host byte, service string) api.Event {
		return api.Event{Kind: api.Acquire, Time: at, Address: address(host), Workload: fmt.Sprint("workload-", host, at.Unix()), Service: service}
	}
	scheduler := cluster.NewLeaseSource("scheduler")
	lease := func(complete time.Time, events ...api.Event) {
		_, err := scheduler.Send(t.Context(), events, complete)
		rig.Check(t, err)
	}
	var seq uint64
	callTo := func(callee byte, at time.Time, host byte, flows int, failed bool) {
		seq++
		flow := api.Flow{Time: at, Src: netip.AddrPortFrom(address(host), 4000), Dst: netip.AddrPortFrom(address(callee), 5432), Failed: failed}
		request := api.FlowRequest{Source: "probe", Run: "r", Seq: seq, CompleteBefore: at, Flows: slices.Repeat([]api.Flow{flow}, flows)}
		rig.Eventually(t, func() error { return cluster.Post(t.Context(), "/v1/flows", request, nil) })
	}
	call := func(at time.Time, host byte, flows int, failed bool) { callTo(1, at, host, flows, failed) }
	proxy := acquire(longAgo, 6, "proxy")
	proxy.Role = api.RoleProxy
	gateway, route := acquire(longAgo, 8, "gateway"), api.Event{Kind: api.Route, Time: longAgo, Service: "gateway", Port: 5432, Backend: "db"}
	gateway.Role = api.RoleGateway
	lease(redeploy, gateway, route, acquire(longAgo, 9, "routed"), proxy, acquire(longAgo, 7, "behind"), acquire(longAgo, 1, "db"), acquire(longAgo, 2, "cart"), acquire(longAgo, 3, "ghost"), acquire(longAgo, 4, newcomer), acquire(longAgo, 5, "nightly"))
	call(longAgo, 2, 1, false)
	call(longAgo, 5, 1, false)
	callTo(8, longAgo, 9, 1, false)
	// The gateway's relays come to go to an address that nobody has.
	for ago := 200 * time.Second; ago > 0; ago -= 10 * time.Second {
		callTo(8, redeploy.Add(-ago), 9, 1, false)
		callTo(map[bool]byte{true: 1, false: 99}[ago > 100*time.Second], redeploy.Add(-ago), 8, 1, false)
	}
	call(redeploy.Add(-time.Second), 2, 10, false)
	p := startPrometheus(t, "edges.yaml", "job_name: leasemap-edges, metrics_path: /metrics/edges, params: {callee: [db]}", cluster.Addresses)
	p.await(t, fmt.Sprint("leasemap_watch_final_before_timestamp_seconds > ", longAgo.Unix()), 3)

	// Cart moves to an address that another service had, and its lease is late.
	call(redeploy.Add(time.Second), 3, 30, true)
	call(redeploy.Add(2*time.Second), 4, 1, false)
	call(redeploy.Add(3*time.Second), 5, 1, false)
	p.await(t, "min_over_time(leasemap_watch_unconfirmed_edges[3s]) == 3", 3)
	_ = cluster.Nodes[0].Stop(syscall.SIGKILL)
	lease(now, acquire(redeploy, 3, "cart"))
	p.await(t, `ALERTS{alertname="LeasemapNewCaller",alertstate="firing"}`, 1)
	p.await(t, `ALERTS{alertname="LeasemapCallersFailing",caller="cart"}`, 1)

	cluster.StartNode(t, 0)
	p.await(t, `leasemap_edge_flows{caller="cart"} == 40 and leasemap_edge_failed_flows == 30`, 3)
	p.await(t, fmt.Sprintf("leasemap_edge_first_seen_timestamp_seconds == %d", redeploy.Unix()), 3)
	p.await(t, fmt.Sprintf("leasemap_edge_first_seen_timestamp_seconds == %d", longAgo.Unix()), 9)
	for query, want := range map[string][]string{
		`count_over_time(ALERTS{alertname="LeasemapNewCaller"}[1h])`:      {newcomer},
		`count_over_time(ALERTS{alertname="LeasemapCallersFailing"}[1h])`: {"cart"},
		`count_over_time(leasemap_edge_flows[1h])`:                        {"cart", "gateway", newcomer, "nightly", "routed"},
	} {
		if got := p.callers(t, query); !slices.Equal(got, want) {
			t.Errorf("%s gives %q, want %q", query, got, want)
		}
	}
	callTo(6, redeploy.Add(4*time.Second), 7, 10, false)
	call(redeploy.Add(5*time.Second), 6, 10, true)
	p.await(t, `ALERTS{alertname="LeasemapCallersHit",caller="behind",behind="proxy"}`, 1)
	p.await(t, `ALERTS{alertname="LeasemapCallsNotRelayed",behind="gateway"}`, 1)
	p.checkRules(t)

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	text, err := os.ReadFile(rig.Repo("deploy/grafana/callers.json"))
	rig.Check(t, err)
	rig.Check(t, json.Unmarshal(text, &dashboard))
	for _, panel := range dashboard.Panels {
		if query := panel.Targets[0].Expr; strings.Contains(query, "$callee") {
			p.await(t, strings.ReplaceAll(query, "$callee", "db"), 1)
		}
	}
}
