package e2e

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestASlowSuccessorThatRetriesOneBodyIsAcknowledged(t *testing.T) {
	t.Parallel()
	c, start := startCluster(t), hoursAgo(2)
	ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", Run: "old", CompleteBefore: start, Clock: time.Now()})
	// This sends the same bytes again after each 503.
	ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", Run: "new", CompleteBefore: start, Clock: time.Now().Add(-time.Minute)})
}
