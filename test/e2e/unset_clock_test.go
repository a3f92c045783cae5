package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestTimesFromBeforeAllHistoryNeitherHoldNorMarkIt(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c, start := startCluster(t), hoursAgo(2)
	reach := func(end time.Time) api.EdgesAnswer {
		ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: end})
		ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: "probe", Run: "r", WatchingSince: start, CompleteBefore: end})
		return c.edges(start, end, final)
	}
	for range c.Nodes() {
		reach(start.Add(time.Minute))
	}
	unset := start.AddDate(-1, 0, 0)
	if status, text := c.call("/v1/flows", api.FlowRequest{Source: "booted", Run: "a", WatchingSince: unset, CompleteBefore: unset, Clock: unset}); status != http.StatusUnprocessableEntity {
		t.Errorf("a heartbeat with an unset clock got %d %s", status, text)
	}
	ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: "idle", CompleteBefore: unset})
	ok[any](c, "/v1/sources", api.SourceChange{Name: "idle", Kind: api.FlowSource, Action: api.Retire})
	ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: "idle", CompleteBefore: unset.Add(time.Second)})
	if a := reach(start.Add(2 * time.Minute)); len(a.Windows[0].Notices) > 0 {
		t.Errorf("the first window has %v", a.Windows[0].Notices)
	}
}
