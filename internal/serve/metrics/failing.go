package metrics

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/leasemap/leasemap/api"
)

// maxFailingServices bounds the series of a scrape. The roots come first.
const maxFailingServices = 500

// ServeFailing answers a scrape of what is failing in the whole fleet. The answer is nil if there is none.
func ServeFailing(to http.ResponseWriter, r *http.Request, a *api.FailingAnswer) {
	up := prometheus.NewGauge(prometheus.GaugeOpts{Name: "leasemap_failing_up", Help: "1 if this node had an answer that is fresh and whole."})
	since := prometheus.NewGaugeVec(prometheus.GaugeOpts{
		Name: "leasemap_failing_since_timestamp_seconds", Help: "When callers began failing to reach a service, or 5 minutes ago if their flows failed before that. Absent unless it is failing now.",
	}, []string{"service", "root"})
	spared := prometheus.NewGaugeVec(prometheus.GaugeOpts{
		Name: "leasemap_failing_spared", Help: "1 if a middlebox's relays to a service are failing, and its callers may or may not be hit. Absent otherwise.",
	}, []string{"service"})
	for i := 0; a != nil && i < min(len(a.Spared), maxFailingServices); i++ {
		spared.WithLabelValues(a.Spared[i].Service).Set(1)
	}
	up.Set(flag(a != nil && !a.Stale && !a.Partial))
	// A partial answer's failures are real, and one region's loss must not silence the others.
	for i := 0; a != nil && i < min(len(a.Services), maxFailingServices); i++ {
		// A machine's health checks fail until each new pod listens, which is no outage.
		if s := &a.Services[i]; slices.ContainsFunc(s.Victims, func(caller string) bool { return !strings.Contains(caller, "node:") }) {
			since.WithLabelValues(s.Service, strconv.FormatBool(s.Root)).Set(float64(s.Since.Unix()))
		}
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(teamsOf(a), up, since, spared)
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(to, r)
}

// teamsOf returns a series for each of the scrape's services that has a team or a tier.
func teamsOf(a *api.FailingAnswer) *prometheus.GaugeVec {
	info := prometheus.NewGaugeVec(prometheus.GaugeOpts{
		Name: "leasemap_failing_service_info", Help: "1 for each failing or spared service that has a team or a tier.",
	}, []string{"service", "team", "tier"})
	if a == nil {
		return info
	}
	for _, list := range [][]api.FailingService{a.Services, a.Spared} {
		for i := range min(len(list), maxFailingServices) {
			if l, has := a.Labels[list[i].Service]; has {
				info.WithLabelValues(list[i].Service, l.Team, l.Tier).Set(1)
			}
		}
	}
	return info
}
