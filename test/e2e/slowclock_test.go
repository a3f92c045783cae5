package e2e

import (
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestAClockThatIsWeeksSlowIsRefusedOnceItsWindowsAreFinal(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c, start := startCluster(t), hoursAgo(2)
	end, slow := start.Add(time.Minute), start.AddDate(0, 0, -14)
	for range c.Nodes() {
		ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: end})
		ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: "probe", Run: "r", WatchingSince: start, CompleteBefore: end})
		c.edges(start, end, final)
	}
	from := func(t time.Time) []api.Flow {
		return []api.Flow{{Time: t, Src: netip.MustParseAddrPort("10.0.0.1:5"), Dst: netip.MustParseAddrPort("10.0.0.2:80")}}
	}
	for name, r := range map[string]struct {
		request api.FlowRequest
		want    int
	}{
		"heartbeat": {api.FlowRequest{CompleteBefore: slow, Clock: slow}, http.StatusUnprocessableEntity},
		"batch":     {api.FlowRequest{Seq: 1, Flows: from(slow), Clock: slow}, http.StatusUnprocessableEntity},
		"backlog":   {api.FlowRequest{Seq: 1, Flows: from(slow), Clock: time.Now()}, http.StatusAccepted},
		"spool":     {api.FlowRequest{Seq: 1, Flows: from(end), Clock: slow}, http.StatusOK},
	} {
		r.request.Source, r.request.Run = name, "r"
		if status, text := c.call("/v1/flows", r.request); status != r.want {
			t.Errorf("a %s got %d %s", name, status, text)
		}
	}
}
