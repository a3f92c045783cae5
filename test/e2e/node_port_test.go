package e2e

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestTheVictimsAtANodePortAreThoseThatFailedOnIt(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	wantNodePortVictims(t, api.RoleFront, "[shop flapped]")
}

func TestAllWhoFailedAtAMachineWithNoRoleMayBeVictims(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	wantNodePortVictims(t, api.RoleService, "[shop flapped gw? monitor?]")
}

func wantNodePortVictims(t *testing.T, machine api.Role, victims string) {
	t.Helper()
	in := &incident{cluster: startCluster(t), end: hoursAgo(1), addresses: map[string]netip.Addr{}}
	in.deploy(api.RoleService, "checkout", "shop", "monitor", "flapped")
	in.deploy(machine, "node:a")
	in.deploy(api.RoleGateway, "gw")
	in.events = append(in.events, api.Event{Kind: api.Route, Time: in.at(4000), Service: "node:*", Port: 30080, Backend: "checkout"},
		api.Event{Kind: api.Unready, Time: in.at(200), Service: "checkout"}, api.Event{Kind: api.Ready, Time: in.at(100), Service: "checkout"},
		api.Event{Kind: api.Unready, Time: in.at(58), Service: "checkout"}, api.Event{Kind: api.Ready, Time: in.at(52), Service: "checkout"})
	in.calls("monitor", "node:a", 9100, 190, 180, 190, 0)
	in.calls("gw", "node:a", 30090, 190, 110, 190, 0)
	in.calls("shop", "node:a", 30080, 190, 180, 190, 0)
	in.calls("flapped", "node:a", 30080, 57, 53, 190, 0)
	for range 40 {
		in.calls("shop", "node:a", 30090, 150, 110, 190, 0)
	}
	ok[api.LeaseResponse](in.cluster, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: in.end, Events: in.events})
	for i := len(in.flows); i > 0; i -= 100 {
		ok[api.FlowResponse](in.cluster, "/v1/flows", api.FlowRequest{Source: "probe", Run: "r", Seq: uint64((i + 99) / 100), CompleteBefore: in.at(300), Flows: in.flows[max(0, i-100):i]})
	}
	ok[api.FlowResponse](in.cluster, "/v1/flows", api.FlowRequest{Source: "probe", CompleteBefore: in.end})
	for range in.Nodes() {
		in.edges(in.at(300), in.end, final)
	}
	var got []string
	for _, f := range ok[api.EdgesAnswer](in.cluster, "/v1/edges?callee=checkout&from="+stamp(in.at(300))+"&to="+stamp(in.end), nil).Failing {
		got = append(got, f.Caller+map[bool]string{true: "?"}[f.Uncertain])
	}
	if fmt.Sprint(got) != victims {
		t.Errorf("the victims are %v", got)
	}
}
