package deploytest

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// BenchmarkTimeToPage reports the time from a total outage's start until a real Prometheus, with the shipped
// rules and interval, sends its alert. It takes two minutes, and fails if that is over 45 s or a healthy service pages.
func BenchmarkTimeToPage(b *testing.B) {
	rig.Need(b, "prometheus")
	const (
		services, broken = 40, 20
		// The outages begin this far apart, so that they meet windows, scrapes and evaluations at every phase.
		apart   = 1050 * time.Millisecond
		promise = 45 * time.Second
		tick    = 100 * time.Millisecond
	)
	var paged sync.Map
	alertmanager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []struct{ Labels map[string]string }
		if err := json.NewDecoder(r.Body).Decode(&alerts); err != nil {
			b.Error(err)
		}
		for _, a := range alerts {
			paged.LoadOrStore(a.Labels["service"], time.Now())
		}
	}))
	defer alertmanager.Close()
	c := rig.StartCluster(b, "--close-delay", "0")
	startPrometheus(b, "failing.yaml", "job_name: leasemap-failing, metrics_path: /metrics/failing, scrape_interval: "+failingInterval, c.Addresses,
		fmt.Sprintf("alerting: {alertmanagers: [{static_configs: [{targets: [%q]}]}]}", alertmanager.Listener.Addr()))

	address := func(i int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(i + 1)}), 80)
	}
	began := time.Now().Add(-10 * time.Minute)
	var events []api.Event
	for i := range services + 3 { // The last three call all the others.
		events = append(events, api.Event{Kind: api.Acquire, Time: began.Add(-time.Hour), Address: address(i).Addr(), Workload: fmt.Sprint(i), Service: fmt.Sprint(i)})
	}
	scheduler := c.NewLeaseSource("scheduler")
	_, err := scheduler.Send(b.Context(), events, began)
	rig.Check(b, err)
	probe, err := c.NewProbe(client.ProbeConfig{Source: "probe"})
	rig.Check(b, err)
	defer func() { _ = probe.Stop() }()

	first, random := time.Now().Add(30*time.Second), rand.New(rand.NewPCG(1, 1))
	breaks := func(i int) time.Time { return first.Add(time.Duration(i) * apart) }
	for at := began; at.Before(breaks(broken).Add(promise)); at = at.Add(tick) {
		time.Sleep(time.Until(at))
		for i := range services * 3 { // Each service gets 30 calls a second, of which 2% fail.
			down := i/3 < broken && !at.Before(breaks(i/3))
			rig.Check(b, probe.Add(b.Context(), api.Flow{Time: at, Src: address(services + i%3), Dst: address(i / 3), Failed: down || random.IntN(50) == 0}))
		}
		if probe.Advance(at); at.Sub(began)%time.Second == 0 && time.Since(at) < time.Second {
			_, err := scheduler.Send(b.Context(), nil, at.Add(-90*time.Second)) // Leases may be this late, so no outage waits for settling.
			rig.Check(b, err)
		}
	}

	var took []float64
	for i := range services {
		switch when, pages := paged.Load(fmt.Sprint(i)); {
		case pages != (i < broken) || pages && when.(time.Time).Before(breaks(i)):
			b.Fatalf("service %d broke: %v, at %v; it paged at %v", i, i < broken, breaks(i), when)
		case pages:
			took = append(took, when.(time.Time).Sub(breaks(i)).Seconds())
		}
	}
	slices.Sort(took)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(took[0], "best-s")
	b.ReportMetric(took[broken/2], "median-s")
	if b.ReportMetric(took[broken-1], "worst-s"); took[broken-1] > promise.Seconds() {
		b.Errorf("the pages took %.1f s", took)
	}
}
