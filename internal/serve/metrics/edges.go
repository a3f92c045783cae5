package metrics

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/leasemap/leasemap/api"
)

const (
	// watchTimeout leaves time to answer within the 10 s that Prometheus waits by default.
	watchTimeout = 7 * time.Second
	// watchers is how many services one scrape reads at once.
	watchers = 4
)

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("leasemap_"+name, help, append(labels, "callee"), nil)
}

const failingHelp = "The share of a caller's flows or requests that failed in the last 30 s. Absent unless it is failing now. An unconfirmed caller has it only while settling is stalled."

var (
	edgeFlows     = describe("edge_flows", "A confirmed caller's flows in the last 5 minutes. Late leases may still move them.", "caller")
	edgeFailed    = describe("edge_failed_flows", "The part of leasemap_edge_flows that was refused or had no answer.", "caller")
	edgeRequests  = describe("edge_requests", "A confirmed caller's logged requests in the last 5 minutes. If it is absent, only connections are seen, and not errors or slowness.", "caller")
	edgeErrors    = describe("edge_errors", "The part of leasemap_edge_requests that had a status of 500 or more, or no reply.", "caller")
	edgeFirstSeen = describe("edge_first_seen_timestamp_seconds", "The start of the caller's first settled window in all history.", "caller")
	edgeFailing   = describe("edge_failing_ratio", failingHelp, "caller")
	edgeUnsettled = describe("edge_failing_ratio", failingHelp, "caller", "unconfirmed")
	edgeSince     = describe("edge_failing_since_timestamp_seconds", "When that caller became a victim of the outage.", "caller")
	edgeHit       = describe("edge_hit", "1 for a confirmed caller whose calls go through a middlebox that is failing now.", "caller", "behind")
	edgeUnrelayed = describe("edge_unrelayed", "1 for a confirmed caller whose calls go on into a middlebox that has stopped sending any to the service.", "caller", "behind")
	parkedFailing = describe("parked_failing_flows", "Flows of the last 30 s that failed on paths which are parked for a lease source, and are failing now.", "source")

	watchUp          = describe("watch_up", "1 if this node had a fresh and whole answer. If not, it has no other series of the service, but for the failures while it only lacks a region.")
	watchKnown       = describe("watch_known", "1 if a lease names the service.")
	watchElsewhere   = describe("watch_counted_elsewhere", "1 if calls to the service are counted under other names, which the scrape does not have.")
	watchSince       = describe("watch_since_timestamp_seconds", "The start of the first window in history that had a probe.")
	watchFinal       = describe("watch_final_before_timestamp_seconds", "No caller can still turn up before this time.")
	watchUnconfirmed = describe("watch_unconfirmed_edges", "Edges of the last 5 minutes that are new or are ghosts. They have no series.")
	watchPossible    = describe("watch_possible_callers", "Callers of the last 5 minutes that no edge shows, and that are only possible. They have no series.")
	watchRegions     = describe("watch_region_flows", "The confirmed edges' flows of the last 5 minutes, from one region to another or the same.", "caller_region", "callee_region")
	watchOmitted     = describe("watch_omitted_callers", "Confirmed callers beyond the bound, which have no series.")
)

// Serve answers a scrape of up to MaxWatched different services, whose names are valid UTF-8.
func (w *Watch) Serve(to http.ResponseWriter, r *http.Request, callees []string) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(w.scrape(r.Context(), callees))
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(to, r)
}

// A scrape has each watched service, or nil if it could not be read in time.
type scrape map[string]*service

// scrape also has the backends of the watched fronts, as far as MaxWatched allows. Only rejected calls end at a front.
func (w *Watch) scrape(ctx context.Context, callees []string) scrape {
	ctx, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	services := scrape{}
	for len(callees) > 0 {
		w.readAll(ctx, services, callees)
		var backends []string
		for _, callee := range callees {
			if s := services[callee]; s != nil {
				backends = append(backends, slices.DeleteFunc(slices.Clone(s.backends), services.has)...)
			}
		}
		slices.Sort(backends)
		backends = slices.Compact(backends)
		callees = backends[:max(0, min(len(backends), MaxWatched-len(services)))]
	}
	return services
}

func (services scrape) has(callee string) bool {
	_, has := services[callee]
	return has
}

// readAll lets a reading that is late go on, so that the next scrape finds its history at hand.
func (w *Watch) readAll(ctx context.Context, services scrape, callees []string) {
	type reading struct {
		callee string
		*service
	}
	waiting, readings := make(chan string, len(callees)), make(chan reading, len(callees))
	for _, callee := range callees {
		services[callee] = nil
		waiting <- callee
	}
	close(waiting)
	for range watchers {
		go func() {
			for callee := range waiting {
				if ctx.Err() == nil {
					s, _ := w.read(callee) // The node's own metrics and status say what is wrong.
					readings <- reading{callee, s}
				}
			}
		}()
	}
	for range callees {
		select {
		case r := <-readings:
			services[r.callee] = r.service
		case <-ctx.Done():
			return
		}
	}
}

func (scrape) Describe(chan<- *prometheus.Desc) {}

func (services scrape) Collect(to chan<- prometheus.Metric) {
	beyond := map[[2]string]api.Failing{}
	for _, callee := range slices.Sorted(maps.Keys(services)) {
		s := services[callee]
		gauge := func(desc *prometheus.Desc, value float64, labels ...string) {
			to <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, append(labels, callee)...)
		}
		if gauge(watchUp, flag(s != nil && !s.lacksRegions)); s == nil {
			continue
		}
		for _, source := range s.parkedFor {
			gauge(parkedFailing, float64(s.parkedFailed), source)
		}
		s.collectCallers(gauge)
		if maps.Copy(beyond, s.beyond); s.lacksRegions {
			continue
		}
		gauge(watchKnown, flag(s.known))
		gauge(watchElsewhere, flag(s.elsewhere && (len(s.backends) == 0 || slices.ContainsFunc(s.backends, func(b string) bool { return !services.has(b) }))))
		gauge(watchFinal, float64(s.finalBefore.Unix()))
		gauge(watchUnconfirmed, float64(s.unconfirmed))
		gauge(watchPossible, float64(s.possible))
		gauge(watchOmitted, float64(s.omitted))
		if !s.since.IsZero() {
			gauge(watchSince, float64(s.since.Unix()))
		}
		for between, flows := range s.regions {
			gauge(watchRegions, float64(flows), between[0], between[1])
		}
	}
	for pair, f := range beyond { // These have their own callee, unless that is watched and so has them already.
		if !services.has(pair[1]) {
			to <- prometheus.MustNewConstMetric(edgeFailing, prometheus.GaugeValue, ratio(f), pair[:]...)
		}
	}
}

func ratio(f api.Failing) float64 { return float64(f.RecentFailed) / float64(max(f.RecentFlows, 1)) }

func (s *service) collectCallers(gauge func(desc *prometheus.Desc, value float64, labels ...string)) {
	for name, f := range s.failing {
		gauge(edgeFailing, ratio(f), name)
		gauge(edgeSince, float64(f.Since.Unix()), name)
	}
	for name, f := range s.unsettled {
		gauge(edgeUnsettled, ratio(f), name, "true")
	}
	for pair := range s.hit {
		gauge(edgeHit, 1, pair[0], pair[1])
	}
	for pair := range s.unrelayed {
		gauge(edgeUnrelayed, 1, pair[0], pair[1])
	}
	for _, c := range s.callers {
		gauge(edgeFlows, float64(c.flows), c.name)
		gauge(edgeFailed, float64(c.failed), c.name)
		if c.Requests > 0 {
			gauge(edgeRequests, float64(c.Requests), c.name)
			gauge(edgeErrors, float64(c.Errors), c.name)
		}
		if !c.firstSeen.IsZero() {
			gauge(edgeFirstSeen, float64(c.firstSeen.Unix()), c.name)
		}
	}
}
