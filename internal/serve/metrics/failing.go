package metrics

import (
	"cmp"
	"fmt"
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
	info := gauge("service_info", "1 for each of those services, with the id of its outage, and its other suspects or place in words.", "service", "team", "tier", "regions", "outage", "cause")
	expected := gauge("expected", "1 if all of that service's failures are expected. Absent otherwise.", "service")
	up.WithLabelValues().Set(flag(a != nil && !a.Stale && !a.Partial))
	// A partial answer's outages are real, and one region's loss must not silence the others.
	outages, causes := pagingAsOne(a)
	for i, s := range failingServices(outages) {
		if !s.Pages && i >= maxQuietServices {
			break
		}
		l := a.Labels[s.Service]
		since.WithLabelValues(s.Service, strconv.FormatBool(s.Pages), string(s.Severity)).Set(float64(s.Since.Unix()))
		info.WithLabelValues(s.Service, l.Team, l.Tier, strings.Join(s.Regions, ","), s.ID, cmp.Or(causes[s.Service], strings.TrimSpace(suspects(a, s.OrRoot)+" "+s.Words()))).Set(1)
		if s.IsExpected() {
			expected.WithLabelValues(s.Service).Set(1)
		}
	}
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(to, r)
}

// namedServices bounds the others that an alert names.
const namedServices = 10

// pagingAsOne returns an answer's outages. Those that page with their place do so in a copy that is named after it, and the map
// has its services in words. A place has no team, since its first services' would stay on the alert as others join.
func pagingAsOne(a *api.OutagesAnswer) (outages []api.Outage, causes map[string]string) {
	if a == nil {
		return nil, nil
	}
	members := map[string][]string{}
	for _, o := range a.Outages {
		if o.PagesAs != "" {
			place := o
			place.Service, o.Pages = o.PagesAs, false
			outages, members[o.PagesAs] = append(outages, place), append(members[o.PagesAs], o.Service)
		}
		outages = append(outages, o)
	}
	causes = map[string]string{}
	for place, names := range members {
		causes[place] = "These fail there: " + withTeams(a, names) + "."
	}
	return outages, causes
}

// suspects says in words which other services' fault would give the same calls.
func suspects(a *api.OutagesAnswer, services []string) string {
	if len(services) == 0 {
		return ""
	}
	return "The calls would be the same if the fault were in " + withTeams(a, services) + "."
}

func withTeams(a *api.OutagesAnswer, services []string) string {
	names := slices.Compact(slices.Sorted(slices.Values(services)))
	for i, name := range names {
		if team := a.Labels[name].Team; team != "" {
			names[i] += " (" + team + ")"
		}
	}
	if n := len(names) - namedServices; n > 0 {
		names = append(names[:namedServices], fmt.Sprintf("and %d more", n))
	}
	return strings.Join(names, ", ")
}

// failingServices returns one ongoing outage of each service, gravest first: the earliest of
// its gravest, with the regions of all that are as grave.
func failingServices(outages []api.Outage) (services []api.Outage) {
	ongoing := slices.DeleteFunc(outages, func(o api.Outage) bool { return !o.Until.IsZero() && !o.Pages })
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
