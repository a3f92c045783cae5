package e2e

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// A third of the relays fail in every other window of the outage. In the rest, the second probe misses one answer.
func TestAFailedWitnessAddsNoCallsToAnOutage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c, start := startCluster(t), hoursAgo(2)
	end, gateway, db := start.Add(15*time.Minute), netip.MustParseAddrPort("10.0.0.1:1"), netip.MustParseAddrPort("10.0.0.2:80")
	ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: end, Events: []api.Event{
		{Kind: api.Acquire, Time: start, Address: gateway.Addr(), Workload: "gateway", Service: "gateway", Role: api.RoleGateway},
		{Kind: api.Acquire, Time: start, Address: db.Addr(), Workload: "db", Service: "db"},
	}})
	var flows []api.Flow
	for n := range 3 * 900 {
		window := n / 30
		hit := 30 <= window && window < 50 && n%3 == 0
		flow := api.Flow{Time: start.Add(time.Duration(n/3) * time.Second), Src: gateway, Dst: db, Failed: hit && window%2 == 1}
		witness := flow
		witness.Kind, witness.Failed = api.KindWitness, flow.Failed || hit && n%30 == 0
		flows = append(flows, flow, witness)
	}
	ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: "probe", Run: "r", Seq: 1, WatchingSince: start, CompleteBefore: end, Flows: flows})
	var outages []api.Outage
	eventually(t, func() error {
		if outages = ok[api.OutagesAnswer](c, "/v1/outages?"+during(start, end), nil).Outages; len(outages) != 1 || outages[0].State != api.OutageFinal {
			return fmt.Errorf("the outages are %+v", outages)
		}
		return nil
	})
	if o := outages[0]; o.Calls != int64(3*o.Until.Sub(o.Since).Seconds()) {
		t.Errorf("with three calls a second, it is %+v", o)
	}
}
