package metrics

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/leasemap/leasemap/api"
)

func TestAStartingNodeResetsNoCounterOfTheCluster(t *testing.T) {
	for name, c := range map[string]struct {
		status api.Status
		want   int
	}{"starting": {api.Status{}, 0}, "new": {api.Status{Healthy: true}, 2}, "degraded": {api.Status{Flows: 7}, 2}} {
		out, got := make(chan prometheus.Metric, 1000), 0
		sink(out).cluster(&c.status)
		close(out)
		for m := range out {
			got += strings.Count(m.Desc().String(), "leasemap_cluster_")
		}
		if got != c.want {
			t.Errorf("%s: got %d counters, want %d", name, got, c.want)
		}
	}
}
