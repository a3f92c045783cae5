package e2e

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// Each region has two gateways of the same names, in pods whose addresses no other region learns. West's "bare" has no route.
// West also has one with the name of a plain service that east's "door" leads to.
func TestARouteToAGatewayInANetworkIsNotFollowedByAnotherRegionsRoutes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	pod := func(n byte) netip.Addr { return netip.AddrFrom4([4]byte{192, 168, 0, n}) }
	lease := func(address netip.Addr, service string, role api.Role) api.Event {
		return api.Event{Kind: api.Acquire, Time: s.start, Address: address, Workload: service + "-1", Service: service, Role: role}
	}
	route := func(service string, port uint16, backend string) api.Event {
		return api.Event{Kind: api.Route, Time: s.start, Service: service, Port: port, Backend: backend, BackendPort: 443}
	}
	call := func(src, dst netip.Addr, port uint16) api.Flow {
		return api.Flow{Time: s.at(5), Src: netip.AddrPortFrom(src, 40_000), Dst: netip.AddrPortFrom(dst, port)}
	}
	door := east.ip(90)
	balancer, gateways := west.ip(90), []api.Event{lease(pod(1), "ingress", api.RoleGateway), lease(pod(2), "bare", api.RoleGateway)}
	events := map[*region][]api.Event{
		east: {route("ingress", 443, "billing"), route("bare", 443, "billing"), lease(door, "door", api.RoleProxy), route("door", 1, "plain"), lease(pod(3), "plain", api.RoleService)},
		west: {lease(balancer, "balancer", api.RoleProxy), route("balancer", 1, "ingress"), route("balancer", 2, "bare"), route("ingress", 443, "checkout"),
			lease(pod(3), "plain", api.RoleGateway), route("plain", 443, "billing")},
	}
	flows := map[*region][]api.Flow{
		east: {call(east.host("cart"), balancer, 1), call(east.host("kiosk"), balancer, 2), call(east.host("web"), door, 1), call(door, pod(3), 443)},
		west: {call(balancer, pod(1), 443), call(pod(1), west.host("checkout"), 443), call(balancer, pod(2), 443), call(pod(2), west.host("stock"), 443)},
	}
	s.send(0, all...)
	for _, r := range all {
		ok[api.LeaseResponse](r.cluster, "/v1/leases", api.LeaseRequest{Source: "pods", Scope: privateScope, Events: append(events[r], gateways...), CompleteBefore: s.at(60)})
		ok[api.FlowResponse](r.cluster, "/v1/flows", api.FlowRequest{Source: "pods", Run: "1", Seq: 1, Scope: privateScope, Flows: flows[r], Last: true})
	}
	s.send(60, all...)
	for _, asked := range all {
		for callee, want := range map[string][]string{"billing": nil, "plain": {"web [door]"}, "checkout": {"cart [balancer ingress]"}, "stock": {"kiosk may by bare"}} {
			a := asked.finalEdges(during(s.start, s.at(60)) + "&callee=" + callee)
			var got []string
			for _, e := range a.Edges {
				got = append(got, fmt.Sprint(e.Caller, " ", e.Via))
			}
			for _, c := range a.PossibleCallers {
				got = append(got, c.Caller+" may by "+c.Via)
			}
			wantRows(t, asked.name+": the callers of "+callee, got, want...)
		}
		checkExportedLeases(t, asked, &fleetHistory{start: s.start, flows: flows})
	}
}

// East's balancers are drained to west. Its "gateway" leads where east's does, its "twin" does not, and its "api" is no gateway at all.
func TestAnEdgeThatWasFollowedToTheWrongRegionsGatewayWarns(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	lease := func(in *region, n int, service string, role api.Role, backend string) netip.Addr {
		s.events[in] = append(s.events[in], api.Event{Kind: api.Acquire, Time: s.start, Address: in.ip(n), Workload: service, Service: service, Role: role})
		if backend != "" {
			s.events[in] = append(s.events[in], api.Event{Kind: api.Route, Time: s.start, Service: service, Port: 443, Backend: backend, BackendPort: 443})
		}
		return in.ip(n)
	}
	lease(east, 80, "twin", api.RoleGateway, "stock")
	lease(east, 81, "api", api.RoleGateway, "stock")
	cases := []struct {
		caller, next string
		far          netip.Addr
		warns        bool
	}{
		{"web", "gateway", west.host("gateway"), false},
		{"cart", "twin", lease(west, 80, "twin", api.RoleGateway, "checkout"), true},
		{"kiosk", "api", lease(west, 81, "api", api.RoleService, ""), true},
	}
	for i, c := range cases {
		balancer := lease(east, 90+i, "to-"+c.next, api.RoleProxy, c.next)
		s.calls(1, east, c.caller, balancer, 0, 60, false)
		s.flows[east] = append(s.flows[east], api.Flow{Time: s.at(5), Src: netip.AddrPortFrom(balancer, 40_000), Dst: netip.AddrPortFrom(c.far, 443)})
	}
	s.send(60, all...)
	for _, asked := range all {
		for _, c := range cases {
			a := asked.finalEdges("caller=" + c.caller + "&" + during(s.start, s.at(60)))
			if said := warningOf(a.Coverage, api.WarnTargetUnknown); strings.Contains(said, "routes of "+c.next+" in east, but its relays went to west") != c.warns {
				t.Errorf("%s gives %s the edges %q, and says %q", asked.name, c.caller, edgeRows(a), said)
			}
		}
	}
}
