package observe

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/outage"
)

func TestAMachinesCallsThatAGatewayTakesInAreNoChecks(t *testing.T) {
	const routedPort, healthPort = 1, 10254
	for port, pages := range map[uint16]bool{routedPort: false, healthPort: true} {
		f := newFleet(t, 3, 1)
		acquire := api.Event{Kind: api.Acquire, Time: (first - 10).Start().UTC(), Address: netip.MustParseAddr("10.1.0.1"), Workload: "n1", Service: "node:n1"}
		batch := must(f.table.PrepareRequest(&api.LeaseRequest{Source: "scheduler", Events: []api.Event{acquire}}))
		if _, refusal := f.table.Apply(2, batch, 0); refusal != nil {
			t.Fatal(refusal)
		}
		machine, _ := f.table.Service("node:n1")
		gateway := hop.NewParty(f.ids[0], hop.Gateway)
		ways := map[uint16]collapse.Path{
			routedPort: {Callee: f.ids[1], Entry: gateway, Port: routedPort, Via: collapse.NewVia(f.ids[0])},
			healthPort: collapse.Unfollowed(hop.NewKey(0, gateway, healthPort)),
		}
		f.more = func(w *shard.WindowRows) {
			small := hop.Count{Flows: 2}
			if w.At >= first+20 {
				small.Failed = small.Flows
			}
			w.Paths = []collapse.Path{ways[port], ways[routedPort], {Callee: f.ids[1], Entry: hop.NewParty(f.ids[1], hop.Plain)}}
			w.Rows = []shard.WindowRow{
				{Path: 0, Caller: hop.NewParty(machine, hop.Plain), Count: hop.Count{Flows: 600}},
				{Path: 1, Caller: hop.NewParty(f.ids[2], hop.Plain), Count: small},
				{Path: 2, Caller: gateway, Count: hop.Count{Flows: 600}},
			}
		}
		all := rank(f.state(t, 50))
		outage.Rank(all, func(string, outage.Victim) bool { return false })
		at := slices.IndexFunc(all, func(o outage.Ranked) bool { return o.Service == "service-0" })
		if at < 0 || all[at].Pages() != pages {
			t.Errorf("with the machine's calls at port %d, the outages are %+v", port, all)
		}
	}
}
