package deploytest

import (
	"context"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
)

// incidentMetrics exist only in a region, or while a lease source is passed over. Each has the rule file and the alert that read it.
var incidentMetrics = map[string]struct{ rules, alert string }{
	"leasemap_region_reached":            {"alerts.yaml", "LeasemapRegionUnreachable"},
	"leasemap_lease_source_passed_over":  {"alerts.yaml", "LeasemapLeaseSourcePassedOver"},
	"leasemap_park_budget_lasts_seconds": {"alerts.yaml", ""},
	"leasemap_parked_failing_flows":      {"edges.yaml", "LeasemapParkedCallsFailing"},
}

func TestPrometheusAlertsOnASilentSourceAndALostRegion(t *testing.T) {
	t.Parallel()
	rig.Need(t, "prometheus")
	east, west, program := rig.StartCluster(t), rig.StartCluster(t), rig.Build(t, ".", "leasemap")
	began := time.Now().Add(-10 * time.Minute)
	cart, db := netip.MustParseAddr("10.0.1.2"), netip.MustParseAddr("10.0.0.1")
	lease := func(source string, address netip.Addr, service string, complete time.Time) *client.LeaseSource {
		s := east.NewLeaseSource(source)
		s.SetLeaseScope(api.LeaseScope{Prefixes: []netip.Prefix{api.Range(address)}})
		_, err := s.Send(t.Context(), []api.Event{{Kind: api.Acquire, Time: began, Address: address, Workload: service, Service: service}}, complete)
		rig.Check(t, err)
		return s
	}
	lease("silent", cart, "cart", began.Add(time.Minute))
	live := lease("live", db, "db", time.Now())
	probe, err := east.NewProbe(client.ProbeConfig{Source: "probe", BatchDelay: 100 * time.Millisecond})
	rig.Check(t, err)
	call := func(ctx context.Context, at time.Time, failed bool) {
		_ = probe.Add(ctx, slices.Repeat([]api.Flow{{Time: at, Src: netip.AddrPortFrom(cart, 4000), Dst: netip.AddrPortFrom(db, 5432), Failed: failed}}, 20)...)
	}
	call(t.Context(), began.Add(time.Second), false)
	done := make(chan struct{})
	t.Cleanup(func() {
		<-done
		_ = probe.Stop()
	})
	go func() { // A failure here shows as a missing series.
		defer close(done)
		for ctx := t.Context(); wait.For(ctx, time.Second/2); {
			now := time.Now()
			call(ctx, now, true)
			probe.Advance(now)
			_, _ = live.Send(ctx, nil, now)
		}
	}()
	rig.Run(t, program, "regions", "set", "east", "--region-ranges", "10.0.0.0/10", "--to", east.To())
	rig.Run(t, program, "regions", "set", "west", "--region-ranges", "10.128.0.0/10", "--to", west.To())
	_, err = west.NewLeaseSource("scheduler").Send(t.Context(), nil, began.Add(time.Minute))
	rig.Check(t, err)
	rig.Run(t, program, "regions", "add", "west", "--at", west.To(), "--to", east.To())
	rig.Eventually(t, func() error {
		answer, err := east.Edges(t.Context(), client.Query{Callee: "db"})
		passedOver := func(a api.Awaited) bool { return a.Source == "region:west" && a.PassedOver }
		return rig.Unless(slices.ContainsFunc(answer.Awaited, passedOver), "east does not follow west: %v, %+v", err, answer.Awaited)
	})
	for _, node := range west.Nodes {
		_ = node.Stop(os.Kill) // Its error is that it was killed.
	}

	servers := map[string]prometheus{
		"alerts.yaml": startPrometheus(t, "alerts.yaml", "job_name: leasemap", east.Addresses),
		"edges.yaml":  startPrometheus(t, "edges.yaml", "job_name: leasemap-edges, metrics_path: /metrics/edges, params: {callee: [db]}", east.Addresses),
	}
	for name, reader := range incidentMetrics {
		if servers[reader.rules].await(t, name, 3); reader.alert != "" {
			servers[reader.rules].await(t, `ALERTS{alertname="`+reader.alert+`"}`, 1)
		}
	}
}
