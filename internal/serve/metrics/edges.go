package metrics

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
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

var (
	edgeFlows     = describe("edge_flows", "A confirmed caller's flows in the last 5 minutes. Late leases may still move them.", "caller")
	edgeFailed    = describe("edge_failed_flows", "The part of leasemap_edge_flows that was refused or had no answer.", "caller")
	edgeRequests  = describe("edge_requests", "A confirmed caller's logged requests in the last 5 minutes. If it is absent, only connections are seen, and not errors or slowness.", "caller")
	edgeErrors    = describe("edge_errors", "The part of leasemap_edge_requests that had a status of 500 or more, or no reply.", "caller")
	edgeFirstSeen = describe("edge_first_seen_timestamp_seconds", "The start of the caller's first settled window in all history.", "caller")
	edgeFailing   = describe("edge_failing_ratio", "The share of a confirmed caller's flows or requests that failed in the last 30 s. Absent unless it is failing now.", "caller")
	edgeSince     = describe("edge_failing_since_timestamp_seconds", "When that spell of failures began, or 5 minutes ago if it was earlier.", "caller")
	edgeHit       = describe("edge_hit", "1 for a confirmed caller whose calls go through a middlebox that is failing now.", "caller", "behind")
	parkedFailing = describe("parked_failing_flows", "Flows of the last 30 s that failed on paths which are parked for a lease source, and are failing now.", "source")

	watchUp          = describe("watch_up", "1 if this node had a fresh and whole answer. If not, it has no other series of the service, but for the failures while it only lacks a region.")
	watchKnown       = describe("watch_known", "1 if a lease names the service.")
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

// scrape lets a reading that is late go on, so that the next scrape finds its history at hand.
func (w *Watch) scrape(ctx context.Context, callees []string) scrape {
	ctx, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	type reading struct {
		callee string
		*service
	}
	services, waiting, readings := scrape{}, make(chan string, len(callees)), make(chan reading, len(callees))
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
			return services
		}
	}
	return services
}

func (scrape) Describe(chan<- *prometheus.Desc) {}

func (services scrape) Collect(to chan<- prometheus.Metric) {
	for callee, s := range services {
		gauge := func(desc *prometheus.Desc, value float64, labels ...string) {
			to <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, append(labels, callee)...)
		}
		if gauge(watchUp, flag(s != nil && !s.lacksRegions)); s == nil {
			continue
		}
		for name, f := range s.failing {
			gauge(edgeFailing, float64(f.RecentFailed)/float64(f.RecentFlows), name)
			gauge(edgeSince, float64(f.Since.Unix()), name)
		}
		for _, source := range s.parkedFor {
			gauge(parkedFailing, float64(s.parkedFailed), source)
		}
		for name, middlebox := range s.hit {
			gauge(edgeHit, 1, name, middlebox)
		}
		if s.lacksRegions {
			continue
		}
		gauge(watchKnown, flag(s.known))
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
}
