package e2e

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestReservedRangeTakesAnAddressFromAnotherRegionsLease(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	endpoint, inBlock, pods := west.ip(0x805), west.ip(0x821), netip.PrefixFrom(west.ip(0x800), 24)
	s.events[east] = append(s.events[east],
		api.Event{Kind: api.Acquire, Time: s.start, Address: endpoint, Workload: "endpoint", Service: "outside"},
		api.Event{Kind: api.Acquire, Time: s.start, Prefix: netip.PrefixFrom(west.ip(0x820), 28), Workload: "block", Service: "outside"})
	s.calls(1, east, "cart", endpoint, 0, 60, false)
	s.calls(1, east, "web", inBlock, 0, 60, false)
	h := &fleetHistory{start: s.start, flows: map[*region][]api.Flow{east: s.flows[east]}}
	s.send(0, all...)
	span := during(s.start, s.at(60))
	whole(east, "/v1/edges?callee=outside&"+span, func(a *api.EdgesAnswer) (api.Coverage, bool) { return a.Coverage, a.Flows == 120 })

	s.events[west] = []api.Event{
		{Kind: api.Acquire, Time: s.at(10), Prefix: pods, Workload: "pods", Service: api.Unattributed},
		{Kind: api.Acquire, Time: s.at(20), Address: endpoint, Workload: "stock-2", Service: "stock"},
		{Kind: api.Release, Time: s.at(25), Address: endpoint, Workload: "stock-2"},
		{Kind: api.Release, Time: s.at(50), Prefix: pods, Workload: "pods"},
	}
	s.send(60, all...)
	wantRows(t, "the edges", edgeRows(east.finalEdges(span)),
		"web@east>(unattributed)@west 40", "cart@east>(unattributed)@west 35", "cart@east>outside@east 20", "web@east>outside@east 20", "cart@east>stock@west 5")
	if who := ok[api.WhoisAnswer](east.cluster, fmt.Sprint("/v1/whois?address=", endpoint, "&at=", stamp(s.at(30))), nil); who.Service != api.Unattributed || who.Region != "west" {
		t.Errorf("whois answers %+v", who)
	}
	checkExportedLeases(t, east, h)
}

func TestProxyIsFollowedToOneServiceInSeveralRegions(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	// The proxy's backend moves to west, and for a while is in both.
	s.calls(1, east, "cart", east.host("proxy"), 0, 60, false)
	s.calls(1, east, "proxy", east.host("stock"), 0, 40, false)
	s.calls(1, east, "proxy", west.host("stock"), 20, 60, false)
	h := &fleetHistory{start: s.start, flows: map[*region][]api.Flow{east: s.flows[east]}}
	s.send(0, all...)
	whole(west, "/v1/edges?callee=stock&"+during(s.start, s.at(60)), func(a *api.EdgesAnswer) (api.Coverage, bool) { return a.Coverage, a.Flows == 60 })
	s.send(60, all...)
	for from, want := range map[int]string{0: "east", 20: api.UnknownRegion, 40: "west"} {
		for _, question := range []string{"", "&callee=stock", "&caller=cart"} {
			wantRows(t, fmt.Sprint(from, question), edgeRows(west.finalEdges(during(s.at(from), s.at(from+20))+question)), "cart@east>stock@"+want+" 20")
		}
	}
	checkExportedLeases(t, east, h)
}

func TestCallersAreFoundThroughAGatewayThatIsRoutedToAnotherRegions(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	lease := func(in *region, n int, service string, role api.Role) netip.Addr {
		s.events[in] = append(s.events[in], api.Event{Kind: api.Acquire, Time: s.start, Address: in.ip(n), Workload: service + "-1", Service: service, Role: role})
		return in.ip(n)
	}
	route := func(in *region, service string, port uint16, backend string) {
		s.events[in] = append(s.events[in], api.Event{Kind: api.Route, Time: s.start, Service: service, Port: port, Backend: backend, BackendPort: 443})
	}
	call := func(in *region, src, dst netip.Addr, port uint16) {
		s.flows[in] = append(s.flows[in], api.Flow{Time: s.at(5), Src: netip.AddrPortFrom(src, 40_000), Dst: netip.AddrPortFrom(dst, port)})
	}
	// Only west has "entry". Both have "inner", and west's has no route.
	drained, entry, inner := lease(east, 90, "drained", api.RoleGateway), lease(west, 91, "entry", api.RoleGateway), lease(west, 92, "inner", api.RoleGateway)
	// This proxy has no route, and relays to both.
	ownInner, balancer := lease(east, 92, "inner", api.RoleGateway), lease(east, 94, "balancer", api.RoleProxy)
	call(east, east.host("cart"), balancer, 80)
	call(east, balancer, ownInner, 443)
	call(east, balancer, inner, 443)
	route(east, "drained", 1, "entry")
	route(east, "drained", 2, "inner")
	route(east, "drained", 3, "stock")
	route(west, "entry", 443, "checkout")
	route(east, "inner", 443, "billing")
	for _, in := range all {
		call(in, in.host("cart"), drained, 1)
	}
	call(east, east.host("kiosk"), drained, 2)
	call(west, west.host("web"), drained, 2)
	call(east, east.host("billing"), drained, 3)
	call(east, drained, entry, 443)
	call(east, drained, inner, 443)
	call(west, entry, west.host("checkout"), 443)
	search := lease(west, 93, "search", api.RoleService)
	call(west, inner, search, 443)
	call(east, east.host("web"), search, 443)
	flows := map[*region][]api.Flow{east: s.flows[east], west: s.flows[west]}
	s.send(60, all...)
	span := during(s.start, s.at(60))
	for _, asked := range all {
		for question, want := range map[string][]string{
			"callee=checkout":                        {"cart [drained entry] 2"},
			"callee=checkout&callee_region=west":     {"cart [drained entry] 2"},
			"callee=search":                          {"web [] 1", "cart may by balancer", "kiosk may by inner", "web may by inner"},
			"callee=search&caller_region=west":       {"web may by inner"},
			"callee=search&region=west":              {"counted_elsewhere"},
			"callee=search&region=east":              {"web [] 1", "counted_elsewhere"},
			"callee=drained&region=east&caller=cart": {"cart [drained entry] 1"},
		} {
			a := asked.finalEdges(span + "&" + question)
			var got []string
			for _, e := range a.Edges {
				got = append(got, fmt.Sprint(e.Caller, " ", e.Via, " ", e.Flows))
			}
			for _, c := range a.PossibleCallers {
				got = append(got, c.Caller+" may by "+c.Via)
			}
			for _, w := range a.Warnings {
				if w.Code == api.WarnCountedElsewhere {
					got = append(got, string(w.Code))
				}
			}
			wantRows(t, asked.name+": "+question, got, want...)
		}
		checkExportedLeases(t, asked, &fleetHistory{start: s.start, flows: flows})
	}
}

func TestCallToAnotherRegionsPublishedPortIsPossibleAndNotUncounted(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	s.events[west] = append(s.events[west], api.Event{Kind: api.Acquire, Time: s.start, Address: west.ip(99), Workload: "w1", Service: "node:w1"})
	// Nobody counts kiosk's calls into west.
	for caller, callee := range map[string]string{"cart": "stock", "web": "billing", "kiosk": "checkout"} {
		s.calls(1, east, caller, west.host(callee), 0, 60, false)
	}
	s.calls(1, east, "cart", west.host("checkout"), 0, 60, false)
	for _, f := range s.flows[east] {
		f.Kind = api.KindWitness
		s.flows[west] = append(s.flows[west], f)
	}
	s.flows[east] = nil
	s.calls(1, east, "cart", west.ip(99), 0, 60, false)
	s.calls(1, east, "web", west.ip(99), 0, 60, false)
	s.calls(1, east, "kiosk", east.host("cart"), 0, 60, false)
	s.calls(1, west, "web", west.host("stock"), 0, 60, false)
	s.calls(1, west, "web", west.host("checkout"), 0, 60, false)
	s.send(60, all...)
	for callee, want := range map[string][]string{"stock": {"cart"}, "billing": {"web", "counted_elsewhere"}, "checkout": {"cart", "kiosk", "uncounted_calls"}} {
		a := east.finalEdges(during(s.start, s.at(60)) + "&callee=" + callee)
		var got []string
		for _, c := range a.PossibleCallers {
			got = append(got, c.Caller)
		}
		for _, w := range a.Warnings {
			if w.Code != api.WarnNoLeaseSource {
				got = append(got, string(w.Code))
			}
		}
		wantRows(t, callee+"'s possible callers and warnings", got, want...)
	}
}

func TestAWitnessThroughAGatewayStaysPossibleBesideItsCallersOtherCallsToThat(t *testing.T) {
	t.Parallel()
	all := startRegions(t, "east")
	east, s := all[0], newRegionScene(all)
	s.events[east] = append(s.events[east],
		api.Event{Kind: api.Acquire, Time: s.start, Address: east.ip(99), Workload: "door-1", Service: "door", Role: api.RoleGateway},
		api.Event{Kind: api.Route, Time: s.start, Service: "door", Port: 8001, Backend: "stock", BackendPort: 80})
	s.calls(1, east, "cart", east.ip(99), 0, 60, false) // Its port has no route.
	witness := s.flows[east][0]
	witness.Kind, witness.Dst = api.KindWitness, netip.AddrPortFrom(east.ip(99), 8001)
	s.flows[east] = append(s.flows[east], witness)
	s.send(60, all...)
	var got []string
	for _, c := range east.finalEdges(during(s.start, s.at(60))).PossibleCallers {
		got = append(got, fmt.Sprint(c.Caller, ">", c.Via, ">", c.Callee, " ", c.Reason))
	}
	wantRows(t, "the possible callers", got, "cart>door>stock witnessed")
}
