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

// maxQuietServices bounds the services of a scrape that do not page. One that pages is never left out, as that would resolve its alert.
const maxQuietServices = 500

// ServeFailing answers a scrape of the outages that go on in the whole fleet. The answer is nil if there is none.
func ServeFailing(to http.ResponseWriter, r *http.Request, a *api.OutagesAnswer) {
	registry := prometheus.NewRegistry()
	gauge := func(name, help string, labels ...string) *prometheus.GaugeVec {
		g := prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: "leasemap_failing_" + name, Help: help}, labels)
		registry.MustRegister(g)
		return g
	}
	up := gauge("up", "1 if this node had an answer that is fresh and whole. Only then does a missing series mean that an outage is over.")
	since := gauge("since_timestamp_seconds", "When a service's outage began. Absent unless it goes on. It is a root only if it pages.", "service", "root", "severity")
	info := gauge("service_info", "1 for each of those services, with the id of its outage.", "service", "team", "tier", "regions", "outage")
	expected := gauge("expected", "1 if all of that service's failures are expected. Absent otherwise.", "service")
	up.WithLabelValues().Set(flag(a != nil && !a.Stale && !a.Partial))
	// A partial answer's outages are real, and one region's loss must not silence the others.
	for i, s := range failingServices(a) {
		if !s.Pages && i >= maxQuietServices {
			break
		}
		l := a.Labels[s.Service]
		since.WithLabelValues(s.Service, strconv.FormatBool(s.Pages), string(s.Severity)).Set(float64(s.Since.Unix()))
		info.WithLabelValues(s.Service, l.Team, l.Tier, strings.Join(s.Regions, ","), s.ID).Set(1)
		if s.IsExpected() {
			expected.WithLabelValues(s.Service).Set(1)
		}
	}
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(to, r)
}

// failingServices returns one ongoing outage of each service, gravest first: the earliest of
// its gravest, with the regions of all that are as grave.
func failingServices(a *api.OutagesAnswer) (services []api.Outage) {
	if a == nil {
		return nil
	}
	ongoing := slices.DeleteFunc(slices.Clone(a.Outages), func(o api.Outage) bool { return !o.Until.IsZero() })
	slices.SortStableFunc(ongoing, func(a, b api.Outage) int { return a.Since.Compare(b.Since) })
	slices.SortStableFunc(ongoing, func(a, b api.Outage) int { return gravity(&b) - gravity(&a) })
	place := map[string]int{}
	for _, o := range ongoing {
		i, known := place[o.Service]
		if !known {
			place[o.Service], services = len(services), append(services, o)
		} else if s := &services[i]; gravity(s) == gravity(&o) {
			s.Regions = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Regions, o.Regions))))
		}
	}
	return services
}

func gravity(o *api.Outage) int {
	switch {
	case o.Pages:
		return 3
	case o.Severity == api.Critical:
		return 2
	case !o.IsExpected():
		return 1
	}
	return 0
}
