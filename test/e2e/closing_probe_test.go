package e2e

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestAProbeThatClosesEndsItsHoldAndMarksAllThatItLost(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c, start := startCluster(t), hoursAgo(2)
	state := func(before time.Time) {
		ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: before})
		ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: "other", CompleteBefore: before})
	}
	state(start)
	for range c.Nodes() {
		c.edges(start.Add(-time.Minute), start, final)
	}
	sender := must(client.New(client.Config{Nodes: []string{c.Addr(0)}}))
	defer sender.Close()
	probe := must(sender.NewProbe(client.ProbeConfig{Source: "probe", WatchingSince: start}))
	for _, at := range []time.Time{start, start.AddDate(-1, 0, 0), start.AddDate(1, 0, 0), start.Add(25 * time.Second)} {
		flow := api.Flow{Time: at, Src: netip.MustParseAddrPort("10.0.0.1:1"), Dst: netip.MustParseAddrPort("10.0.0.2:2")}
		probe.Advance(start)
		if err := probe.Add(t.Context(), flow); err != nil {
			t.Fatal(err)
		}
		_ = probe.Flush(t.Context()) // The second is refused as too old, and the third as from the future.
	}
	_ = probe.Close(t.Context())
	state(start.Add(time.Minute))
	if last := c.edges(start, start.Add(time.Minute), final).Windows[2]; !strings.Contains(fmt.Sprint(last.Notices), "flows_lost") {
		t.Errorf("the window of its newest flow has %v", last.Notices)
	}
}
