package deploytest

import (
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// failingInterval is how often the chart and the manual have /metrics/failing scraped.
const failingInterval = "5s"

func TestPrometheusPagesForTheRootAloneAndLinksToItsOutage(t *testing.T) {
	t.Parallel()
	rig.Need(t, "prometheus")
	c, end := rig.StartCluster(t), time.Now().Truncate(10*time.Second)
	began, broke := end.Add(-5*time.Minute), end.Add(-time.Minute)
	addresses := map[string]netip.AddrPort{}
	var events []api.Event
	for i, name := range []string{"web", "cart", "db", "scraper", "search", "tracing"} {
		addresses[name] = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(i + 1)}), 80)
		events = append(events, api.Event{Kind: api.Acquire, Time: began, Address: addresses[name].Addr(), Workload: name, Service: name})
	}
	_, err := c.SendLeases(t.Context(), api.LeaseRequest{
		Source: "scheduler", Events: events, CompleteBefore: end, Services: []api.ServiceLabels{{Service: "db", Labels: api.Labels{Team: "db-team"}}},
	})
	rig.Check(t, err)
	probe, err := c.NewProbe(client.ProbeConfig{Source: "probe"})
	rig.Check(t, err)
	t.Cleanup(func() { _ = probe.Stop() })
	for at := began; at.Before(end); at = at.Add(time.Second) {
		call := func(caller, callee string, failed bool) api.Flow {
			return api.Flow{Time: at, Src: addresses[caller], Dst: addresses[callee], Failed: failed}
		}
		scrape := call("scraper", "search", true)
		scrape.Dst = netip.AddrPortFrom(scrape.Dst.Addr(), 9102)
		rig.Check(t, probe.Add(t.Context(), call("cart", "db", !at.Before(broke)), call("web", "cart", at.After(broke.Add(30*time.Second))),
			call("web", "search", false), scrape, call("db", "tracing", !at.Before(broke))))
	}
	probe.Advance(end)
	harmless := api.ExpectedFailure{Caller: "*", Callee: "tracing", Why: "the collector is gone"}
	rig.Check(t, c.ChangeExpectedFailure(t.Context(), api.ExpectedFailureChange{Action: api.AddExpected, ExpectedFailure: harmless}))

	p := startPrometheus(t, "failing.yaml", "job_name: leasemap-failing, metrics_path: /metrics/failing", c.Addresses)
	p.checkRules(t)
	p.awaitPageForDB(t, c, broke)
	t.Run("under the chart's monitor", func(t *testing.T) {
		startPrometheus(t, "failing.yaml", operatorsJob(t, "/metrics/failing"), c.Addresses).awaitPageForDB(t, c, broke)
	})
	for _, node := range c.Nodes {
		_ = node.Stop(os.Kill) // Its error is that it was killed.
	}
	p.await(t, `max_over_time(up[12s]) == 0 and on () leasemap:failing:root and on () ALERTS{service="db",alertstate="firing"}`, 3)
}

// operatorsJob returns the job for an endpoint of the chart's monitor. The Prometheus Operator
// labels each target with its Kubernetes objects, and then applies the endpoint's relabelings.
func operatorsJob(t *testing.T, path string) string {
	var (
		monitor serviceMonitor
		steps   []string
	)
	rig.Chart(t, everything).Find(t, "ServiceMonitor/leasemap", &monitor)
	for _, label := range []string{"namespace", "service", "pod", "container", "endpoint"} {
		steps = append(steps, fmt.Sprintf("{target_label: %s, replacement: leasemap}", label))
	}
	endpoints := monitor.Spec.Endpoints
	for _, r := range endpoints[slices.IndexFunc(endpoints, func(e endpoint) bool { return e.Path == path })].Relabelings {
		step := fmt.Sprintf("{action: %s, target_label: %s, replacement: %s}", r.Action, r.TargetLabel, r.Replacement)
		if r.Regex != "" {
			step = fmt.Sprintf("{action: %s, regex: %q}", r.Action, r.Regex)
		}
		steps = append(steps, step)
	}
	return fmt.Sprintf("job_name: monitor, metrics_path: %s, relabel_configs: [%s]", path, strings.Join(steps, ", "))
}

// awaitPageForDB waits until db pages with a link to its outage, and only search warns.
func (p prometheus) awaitPageForDB(t *testing.T, c *rig.Cluster, broke time.Time) {
	rig.Eventually(t, func() error {
		var data struct {
			Alerts []struct{ Labels, Annotations map[string]string }
		}
		err := p.get("alerts", &data)
		alerted, pinned := map[string]string{}, url.Values{}
		for _, a := range data.Alerts {
			alerted[a.Labels["service"]] = a.Labels["severity"] + " " + a.Labels["team"]
			if link, err := url.Parse(a.Annotations["map"]); err == nil && link.Host != "" {
				pinned = link.Query()
			}
		}
		linked, _ := c.Outage(t.Context(), pinned.Get("outage"), 0)
		return rig.Unless(len(data.Alerts) == 2 && alerted["db"] == "critical db-team" && strings.HasPrefix(alerted["search"], "warning") && pinned.Get("service") == "db" &&
			len(linked.Outages) == 1 && linked.Outages[0].Service == "db" && linked.Outages[0].Since.Equal(broke), "the alerts are %+v, and link to %+v: %v", data.Alerts, linked.Outages, err)
	})
}
