package e2e

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestNoAnswerLacksALateCallerInSilence(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c, start := startCluster(t), hoursAgo(2)
	end, names := start.Add(time.Minute), []string{"gw", "mesh", "checkout", "db", "api", "cache", "batch"}
	address := func(s string) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(1 + slices.Index(names, s))}), 80)
	}
	flows := func(ends ...string) (flows []api.Flow) {
		for pair := range slices.Chunk(ends, 2) {
			flows = append(flows, api.Flow{Time: start, Src: address(pair[0]), Dst: address(pair[1])})
		}
		return flows
	}
	events := []api.Event{{Kind: api.Route, Time: start, Service: "gw", Port: 80, Backend: "checkout"}}
	for _, s := range names {
		events = append(events, api.Event{Kind: api.Acquire, Time: start, Address: address(s).Addr(), Workload: s, Service: s, Role: map[string]api.Role{"gw": api.RoleGateway, "mesh": api.RoleGateway}[s]})
	}
	ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: end, Events: events})
	ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: "probe", Run: "r", Seq: 1, CompleteBefore: end, Flows: flows("mesh", "db", "api", "cache")})
	c.edges(start, end, final)
	c.call("/v1/flows", api.FlowRequest{Source: "slow", Run: "r", Seq: 1, Last: true, Flows: flows("batch", "gw", "batch", "mesh", "batch", "api")})
	for range c.Nodes() {
		c.edges(start, end, func(a api.EdgesAnswer) bool { return len(a.Late) == 3 })
	}
	for question, want := range map[string]bool{
		"edges?callee=gw": true, "edges?callee=gw&caller=batch": true, "blast?service=gw": true, "edges?callee=db": true, "blast?service=cache": true,
		"hops?callee=api": true, "changes?callee=api": true, "changes?limit=5": true, "explain?caller=batch&callee=api": true,
		"edges?callee=cache": false, "edges?callee=db&caller=api": false,
	} {
		a := ok[api.Coverage](c, "/v1/"+question+"&from="+stamp(start)+"&to="+stamp(end), nil)
		if slices.ContainsFunc(a.Warnings, func(w api.Warning) bool { return w.Code == api.WarnLateFlows }) != want {
			t.Errorf("%s warns %v", question, a.Warnings)
		}
		if strings.Contains(fmt.Sprint(a.Warnings), "Flows from batch came") != want {
			t.Errorf("%s names the wrong callers in %v", question, a.Warnings)
		}
	}
	for _, service := range []string{"gw", "checkout", "db", "api", "cache"} {
		a := ok[api.BlastAnswer](c, "/v1/blast?service="+service+"&from="+stamp(start)+"&to="+stamp(end), nil)
		if !slices.ContainsFunc(a.Doubtful, func(d api.Dependent) bool { return d.Service == "batch" }) {
			t.Errorf("the blast radius of %s lacks the late caller: %+v", service, a.Doubtful)
		}
	}
}

func TestAPossibleCallerThatOnlyALateWitnessShowsComesWithAWarning(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c, start := startCluster(t), hoursAgo(2)
	end, job, db := start.Add(time.Minute), netip.MustParseAddrPort("10.0.0.1:1"), netip.MustParseAddrPort("10.0.0.2:80")
	ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: end, Events: []api.Event{
		{Kind: api.Acquire, Time: start, Address: job.Addr(), Workload: "job", Service: "job"},
		{Kind: api.Acquire, Time: start, Address: db.Addr(), Workload: "db", Service: "db"},
	}})
	ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: "probe", Run: "r", Seq: 1, CompleteBefore: end, Flows: []api.Flow{{Time: start, Src: db, Dst: job, Kind: api.KindWitness}}})
	warns := func(a api.EdgesAnswer) bool {
		return slices.ContainsFunc(a.Warnings, func(w api.Warning) bool { return w.Code == api.WarnLateFlows })
	}
	if a := c.edges(start, end, final); warns(a) || len(a.PossibleCallers) != 1 {
		t.Errorf("with nothing late, got %+v", a)
	}
	c.call("/v1/flows", api.FlowRequest{Source: "slow", Run: "r", Seq: 1, Last: true, Flows: []api.Flow{{Time: start, Src: job, Dst: db, Kind: api.KindWitness}}})
	if a := c.edges(start, end, func(a api.EdgesAnswer) bool { return len(a.PossibleCallers) == 2 }); !warns(a) {
		t.Errorf("with a late witness, got %+v", a)
	}
}
