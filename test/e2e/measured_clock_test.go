package e2e

import (
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestOneBatchFromAClockThatWasMeasuredSlowMarksItsWindow(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c, start := startCluster(t), hoursAgo(2)
	end := start.Add(10 * time.Second)
	response, err := http.Get("http://" + c.Addrs()[0] + "/v1/routing")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	clock, err := time.Parse(time.RFC3339Nano, response.Header.Get(api.ClockHeader))
	if err != nil {
		t.Fatal(err)
	}
	ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: "probe", Run: "r", CompleteBefore: start, Clock: time.Now().Add(time.Second / 2)})
	ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{
		Source: "probe", Run: "r", Seq: 1, CompleteBefore: end, Clock: clock.Add(-3 * time.Second), ClockSlow: true,
		Flows: []api.Flow{{Time: start, Src: netip.MustParseAddrPort("10.0.0.1:5"), Dst: netip.MustParseAddrPort("10.0.0.2:80")}},
	})
	ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: end})
	if got := c.edges(start, end, final).Warnings; !slices.ContainsFunc(got, func(w api.Warning) bool { return w.Code == "clock_skew" }) {
		t.Errorf("the warnings are %+v", got)
	}
}
