// Package metrics describes a node to Prometheus. No label of a node's own takes its
// value from a request, a service or a source, so the number of series depends only
// on the number of groups, nodes and tokens.
package metrics

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// maxScrapes bounds the scrapes in progress; further ones get 503.
const maxScrapes = 4

// Metrics counts a node's requests, and reads the rest from the node when scraped.
type Metrics struct {
	registry *prometheus.Registry
	requests *prometheus.CounterVec
	seconds  *prometheus.HistogramVec
	shared   prometheus.Counter
}

// New returns metrics that call read at each scrape.
func New(read func() Snapshot) *Metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collector(read))
	with := promauto.With(registry)
	return &Metrics{
		registry: registry,
		requests: with.NewCounterVec(prometheus.CounterOpts{
			Name: "leasemap_http_requests_total", Help: "HTTP requests answered, by route and status.",
		}, []string{"route", "code"}),
		seconds: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: "leasemap_http_request_seconds", Help: "Time from a request's headers to its answer.",
			Buckets: []float64{.001, .003, .01, .03, .1, .3, 1, 3, 10},
		}, []string{"route"}),
		shared: with.NewCounter(prometheus.CounterOpts{
			Name: "leasemap_shared_answers_total", Help: "Questions answered with what was computed for an identical one.",
		}),
	}
}

// Request counts an answered request. Route must be one of a fixed set.
func (m *Metrics) Request(route string, status int, took time.Duration) {
	m.requests.WithLabelValues(route, strconv.Itoa(status)).Inc()
	m.seconds.WithLabelValues(route).Observe(took.Seconds())
}

// Shared counts an answer that was computed for another request.
func (m *Metrics) Shared() { m.shared.Inc() }

// Handler serves the metrics.
func (m *Metrics) Handler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes})
}
