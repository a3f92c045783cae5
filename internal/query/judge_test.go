package query

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

// newGated has vip2 in front of gw, whose port 80 leads to shop/orders and 81 to shop/search.
func newGated(ports ...uint16) *querytest.Node {
	n := newFronted()
	giveRole(n, "gw", api.RoleGateway)
	lead(n, "gw", 80, "shop/orders")
	lead(n, "gw", 81, "shop/search")
	relayed(n, 200, 10, "gw", "shop/orders")
	relayed(n, 200, 10, "gw", "shop/search")
	for _, port := range ports {
		lead(n, "vip2", port, "gw")
	}
	return n
}

func TestABusyBackendHidesNoOutageAtAPortWithNoRoute(t *testing.T) {
	n := newFronted()
	for _, at := range []int{200, 10} {
		n.Add(0, ago(at), 500, "web", "shop/orders")
		n.Add(1, ago(at), 10, "web", "shop/vip").Fail(10) // Nothing shows that they were to port 80.
	}
	views := []Filter{{}, {Caller: "web"}, {Callee: "shop/vip"}}
	for _, view := range views {
		a := edgesOf(t, n, view)
		want(t, []any{a.TotalInconclusive, a.Failing[0].Uncertain, slices.Contains(codes(a.Warnings), api.WarnTargetUnknown)}, "[1 true true]")
	}
	n.Parts[1].Rows[0].Port, n.Parts[1].Rows[1].Port = 81, 81
	wantRows(t, n, "[web>shop/vip 10/10 true []]", views...)
}

func TestARouteToItselfMakesNoFront(t *testing.T) {
	n := newFronted()
	lead(n, "db", 80, "db")
	n.Add(0, ago(10), 100, "shop/orders", "db").Fail(50)
	wantRows(t, n, "[shop/orders>db 50/100 true []]", Filter{Callee: "db"})
}

func TestRelaysForAGatewaysOtherPortsDidNotGetThrough(t *testing.T) {
	n := newGated(80, 81)
	for _, at := range []int{200, 10} {
		n.Add(0, ago(at), 10, "web", "lb", "gw", "shop/orders")
		n.Add(0, ago(at), 500, "app", "lb", "gw", "shop/search")
		relayed(n, at, 500, "lb", "gw").Port = 81
	}
	relayed(n, 200, 10, "lb", "gw").Port = 80
	on(80, relayed(n, 10, 10, "lb", "vip2")).Fail(10)
	wantRows(t, n, "[lb>vip2 10/10 true [web]]", Filter{Callee: "shop/orders"}, Filter{})
}

func TestTheCallersOfARelayRejectedInOpenWindowsAreHit(t *testing.T) {
	n := newFronted()
	giveRole(n, "lb", api.RoleProxy)
	n.Add(0, ago(200), 10, "web", "lb", "shop/orders")
	relayed(n, 200, 10, "lb", "shop/orders")
	on(80, n.Add(0, ago(10), 10, "web", "lb", "shop/vip"))
	on(80, relayed(n, 10, 10, "lb", "shop/vip")).Fail(10)
	wantRows(t, n, "[lb>shop/vip 10/10 true [web]]", append(everyView, Filter{Callee: "lb"})...)
	want(t, troubleIn(t, n, "shop/orders"), "hit")
}

func TestARejectedRelayGivesNoBackendAnothersCallers(t *testing.T) {
	n := newFronted()
	lead(n, "shop/vip", 80, "shop/search")
	for _, at := range []int{200, 10} {
		n.Add(0, ago(at), 10, "app", "gw", "shop/orders")
		n.Add(0, ago(at), 10, "web", "gw", "shop/search")
	}
	relayed(n, 200, 10, "gw", "shop/orders")
	relayed(n, 10, 20, "gw", "shop/vip").Fail(20)
	wantRows(t, n, "[gw>shop/vip 20/20 true [app]]", Filter{Callee: "shop/orders"})
	wantRows(t, n, "[]", Filter{Caller: "web", Callee: "shop/orders"})
	want(t, []any{troubleIn(t, n, "shop/orders"), troubleIn(t, n, "db"), troubleIn(t, n, "shop/search")}, "[absent absent hit]")
}

func TestOnlyTheTargetOfItsPortVouchesForARejectedCaller(t *testing.T) {
	n := newGated(80, 81)
	n.Add(0, ago(200), 10, "web", "gw", "shop/search")
	on(80, n.Add(1, ago(10), 10, "web", "vip2")).Fail(10)
	wantRows(t, n, "[web>vip2 10/10 false []]", Filter{Callee: "shop/orders"})
	wantRows(t, n, "[web>vip2 10/10 true []]", Filter{}) // It is a victim of the gateway.
	want(t, slices.Contains(showPaths(blastOf(t, n, Filter{Callee: "shop/orders"}).Doubtful), "web>shop/orders:unconfirmed"), "true")
}

func TestOneBackendsFailuresAreNotAnothers(t *testing.T) {
	n := newFronted()
	lead(n, "shop/vip", 80, "shop/search")
	for _, at := range []int{200, 10} {
		n.Add(0, ago(at), 100, "web", "shop/orders")
		n.Add(0, ago(at), 100, "web", "shop/search").Fail(100)
	}
	on(80, n.Add(1, ago(10), 1, "web", "shop/vip")).Fail(1)
	wantRows(t, n, "[]", Filter{Callee: "shop/orders"})
}

func TestRejectedDirectCallsSayNothingOfThoseThroughAGateway(t *testing.T) {
	n := newGated()
	for _, at := range []int{200, 10} {
		n.Add(0, ago(at), 500, "web", "gw", "shop/orders").Fail(1)
		n.Add(0, ago(at), 1, "web", "shop/orders").Fail(1)
	}
	n.Add(1, ago(10), 10, "web", "shop/vip").Fail(10)
	wantRows(t, n, "[]", Filter{Callee: "gw"})
}

func TestARowBesideRejectionsIsDatedWithThem(t *testing.T) {
	n := newFronted()
	for at := 290; at > 0; at -= 10 {
		if n.Add(0, ago(at), 200, "web", "shop/orders").Fail(1); at <= 60 {
			n.Add(1, ago(at), 40, "web", "shop/vip").Fail(40)
		}
	}
	rows := edgesOf(t, n, Filter{Callee: "shop/orders"}).Failing
	want(t, len(rows), "1")
	for _, f := range rows {
		want(t, querytest.Now.Sub(f.Since), "1m0s")
	}
}

func TestRejectionsAreNotFollowedByARouteThatTheyDidNotTake(t *testing.T) {
	n := newGated(80)
	on(81, n.Add(1, ago(200), 10, "web", "vip2")).Fail(10)
	on(81, n.Add(1, ago(10), 10, "web", "vip2")).Fail(10)
	wantRows(t, n, "[]", Filter{Callee: "shop/orders"})
	n.Parts[1].Rows[0].Port, n.Parts[1].Rows[1].Port = 80, 80
	wantRows(t, n, "[web>vip2 10/10 true []]", Filter{Callee: "shop/orders"})
	n.Lease(api.Event{Kind: api.Route, Time: ago(30).UTC(), Service: "gw", Port: 80, Backend: "shop/search"})
	wantEach := func(orders, search string) {
		t.Helper()
		for backend, rows := range map[string]string{"shop/orders": orders, "shop/search": search} {
			var found []any
			for _, f := range edgesOf(t, n, Filter{Callee: backend}).Failing {
				found = append(found, f.Targets, f.Failed, f.Ongoing)
			}
			want(t, found, rows)
		}
	}
	wantEach("[[shop/orders] 10 true]", "[[gw] 20 true]") // Until a window of the new route has settled, the outage is only the gateway's.
	n.Control.SettledBefore = ago(0)
	for i := range n.Parts {
		n.Parts[i].Settled = ago(0)
	}
	wantEach("[[shop/orders] 10 true]", "[[shop/search] 10 true]") // Each has those of its own time, and only good calls end one.
	for _, view := range []string{"gw", "shop/*"} {
		var targets []string
		for _, f := range edgesOf(t, n, Filter{Callee: view}).Failing {
			targets = append(targets, f.Targets...)
		}
		want(t, distinct(targets), "[shop/orders shop/search]")
	}
}

func TestAGatewayThatHasRelayedNothingIsFollowedByItsRoute(t *testing.T) {
	n := newFronted()
	giveRole(n, "gw", api.RoleGateway)
	lead(n, "vip2", 80, "gw")
	lead(n, "gw", 80, "shop/orders")
	lead(n, "gw", 81, "shop/search")
	for _, at := range []int{200, 10} {
		n.Add(0, ago(at), 10, "web", "vip2").Fail(10)
	}
	wantRows(t, n, "[web>vip2 10/10 true []]", everyView...)
	wantRows(t, n, "[]", Filter{Callee: "shop/search"})
	want(t, []any{troubleIn(t, n, "shop/orders"), troubleIn(t, n, "db"), troubleIn(t, n, "shop/search")}, "[failing failing absent]")
}

func TestADeepRadiusFindsAProxyByItsEarlierRelays(t *testing.T) {
	n := newFronted()
	giveRole(n, "lb", api.RoleProxy)
	lead(n, "vip2", 80, "lb")
	n.Add(0, ago(400), 10, "web", "lb", "shop/orders")
	relayed(n, 400, 10, "lb", "shop/orders")
	for _, at := range []int{200, 10} {
		n.Add(0, ago(at), 10, "web", "shop/orders")
		on(80, n.Add(0, ago(at), 10, "web", "vip2")).Fail(10)
	}
	want(t, []any{troubleIn(t, n, "shop/orders"), troubleIn(t, n, "db")}, "[failing failing]")
}

func TestPooledRelaysToTheSamePortGotThrough(t *testing.T) {
	n := newGated(80, 81)
	for _, at := range []int{200, 10} {
		n.Add(0, ago(at), 100, "web", "lb", "gw", "shop/orders")
		n.Add(0, ago(at), 400, "app", "lb", "gw", "shop/search")
		relayed(n, at, 100, "lb", "gw").Port = 80
		relayed(n, at, 100, "lb", "gw").Port = 81
	}
	on(80, relayed(n, 10, 1, "lb", "vip2")).Fail(1)
	wantRows(t, n, "[lb>vip2 1/1 false []]", Filter{Callee: "shop/orders"}, Filter{Callee: "gw"}) // It is inconclusive, and hits nobody.
	on(80, relayed(n, 10, 19, "lb", "vip2")).Fail(19)
	wantRows(t, n, "[lb>vip2 20/120 true [web]]", Filter{Callee: "shop/orders"})
}

func TestPortsAreJudgedApartBehindTwoGateways(t *testing.T) {
	n := newFronted()
	giveRole(n, "lb", api.RoleGateway)
	n.Lease(api.Event{Kind: api.Acquire, Time: ago(7000).UTC(), Address: netip.MustParseAddr("10.9.0.2"), Workload: "gw", Service: "gw", Role: api.RoleGateway})
	for port, backend := range map[uint16]string{80: "shop/orders", 81: "shop/search"} {
		lead(n, "vip2", port, "lb")
		lead(n, "lb", port, "gw")
		lead(n, "gw", port, backend)
		n.Add(0, ago(200), 10, "web", "lb", "gw", backend)
		relayed(n, 200, 10, "lb", "gw")
		relayed(n, 200, 10, "gw", backend)
	}
	n.Add(0, ago(10), 500, "web", "lb", "gw", "shop/search")
	on(80, n.Add(1, ago(10), 10, "web", "vip2")).Fail(10)
	wantRows(t, n, "[web>vip2 10/10 true []]", Filter{Callee: "shop/orders"})
	wantRows(t, n, "[]", Filter{Callee: "shop/search"})
}

func TestALaterOutageAtAnotherPortHidesNoEarlierOne(t *testing.T) {
	n := newGated(80, 81)
	on(80, n.Add(0, ago(200), 120, "web", "vip2")).Fail(120)
	for at := 130; at >= 110; at -= 10 { // It takes three windows to end an outage.
		n.Add(0, ago(at), 70, "web", "gw", "shop/orders")
	}
	on(81, n.Add(0, ago(10), 10, "web", "vip2")).Fail(10)
	// A row has its outage's counts, and the radius those of the range.
	for root, counts := range map[string]string{"shop/orders": "[120 120 120 330]", "shop/search": "[10 10 10 10]"} {
		f, d := edgesOf(t, n, Filter{Callee: root}).Failing[0], blastOf(t, n, Filter{Callee: root}).Confirmed
		web := d[slices.IndexFunc(d, func(d api.Dependent) bool { return d.Service == "web" })]
		want(t, []int64{f.Failed, f.Flows, web.Failed, web.Flows}, counts)
	}
}

func TestStraysAtManyPortsDoNotAddUp(t *testing.T) {
	n := newGated(80, 81)
	for port, backend := range map[uint16]string{80: "shop/orders", 81: "shop/search"} {
		for _, at := range []int{200, 10} {
			n.Add(0, ago(at), 970, "web", "gw", backend)
			on(port, n.Add(1, ago(at), 30, "web", "vip2")).Fail(30)
		}
	}
	wantRows(t, n, "[]", append(everyView, Filter{Callee: "gw"}, Filter{Callee: "vip2"})...)
}

func TestAProxyWithTwoBackendsConfirmsNoCallerOfEither(t *testing.T) {
	n := newFronted()
	giveRole(n, "lb", api.RoleProxy)
	n.Add(0, ago(900), 10, "app", "lb", "shop/orders")
	for _, at := range []int{900, 200, 10} {
		if relayed(n, at, 10, "lb", "shop/orders"); at < 900 {
			relayed(n, at, 10, "lb", "shop/search")
			refused := n.Add(0, ago(at), 10, "web", "lb")
			refused.Unresolved = true
			refused.Fail(10)
		}
	}
	a := blastOf(t, n, Filter{Callee: "shop/orders"})
	want(t, []any{len(a.Confirmed), showPaths(a.Doubtful)}, "[0 [app>shop/orders:quiet web>shop/orders:possible]]")
	want(t, []any{a.TotalFailing, hasCode(a.Coverage, api.WarnTargetUnknown)}, "[0 true]")
}

func TestRejectionsAtMachinesWithNoRoleAreOneRow(t *testing.T) {
	n := querytest.New(3, "web", "orders", "node:a", "node:b")
	lead(n, "node:*", 30080, "orders")
	n.Lease(api.Event{Kind: api.Unready, Time: ago(210).UTC(), Service: "orders"})
	for _, machine := range []string{"node:a", "node:b"} {
		n.Add(0, ago(250), 7, "web", machine).Fail(7)
		n.Add(0, ago(200), 10, "web", machine).Fail(10)
	}
	var got []any
	for _, f := range edgesOf(t, n, Filter{Callee: "orders"}).Failing {
		got = append(got, f.Callee, f.Failed, f.Targets)
	}
	want(t, got, "[node:b 34 [orders]]")
}

// unsampled is a node that must not be asked for raw flows.
type unsampled struct {
	*querytest.Node
	t *testing.T
}

func (n unsampled) Sample(q join.SampleQuery, done func(join.Samples, error)) {
	n.t.Error("raw flows were searched")
	n.Node.Sample(q, done)
}

func TestNoVerdictNeedsRawFlows(t *testing.T) {
	n := newGated(80, 81)
	n.Add(1, ago(10), 100, "app", "vip2").Fail(100)
	on(80, n.Add(1, ago(10), 100, "web", "vip2")).Fail(100)
	e := engineOf(n)
	e.cfg.Node = unsampled{n, t}
	a := ask(t, func(done func(*api.EdgesAnswer, *api.Error)) {
		e.Edges(EdgeFilter{Filter: Filter{Callee: "shop/orders"}}, done)
	})
	want(t, a.TotalFailing, "2")
}

func TestARelayIntoAProxyHitsOnlyTheEdgesOfItsOwnTargets(t *testing.T) {
	n := newFronted()
	giveRole(n, "lb", api.RoleProxy)
	n.Lease(api.Event{Kind: api.Acquire, Time: ago(7000).UTC(), Address: netip.MustParseAddr("10.9.0.2"), Workload: "gw", Service: "gw", Role: api.RoleGateway})
	lead(n, "gw", 80, "lb")
	n.Add(0, ago(130), 50, "web", "gw", "lb", "shop/orders")
	relayed(n, 130, 50, "gw", "lb").Fail(30)
	relayed(n, 130, 20, "lb", "shop/orders")
	n.Add(0, ago(120), 50, "app", "gw", "lb").Unresolved = true
	relayed(n, 120, 50, "gw", "lb")
	relayed(n, 120, 25, "lb", "shop/orders")
	relayed(n, 120, 25, "lb", "shop/search")
	want(t, edgesOf(t, n, Filter{Range: Range{To: ago(110).UTC()}}).Failing[0].Behind, "[web]")
}

func TestRejectionsAtAGatewayWithNoRouteConfirmNoCallerBeyondIt(t *testing.T) {
	n := newFronted()
	giveRole(n, "gw", api.RoleGateway)
	lead(n, "vip2", 80, "gw")
	n.Add(0, ago(200), 10, "web", "gw").Unresolved = true
	relayed(n, 200, 10, "gw", "db")
	on(80, n.Add(0, ago(10), 10, "web", "vip2")).Fail(10)
	want(t, showPaths(blastOf(t, n, Filter{Callee: "db"}).Doubtful), "[web>db:possible]")
}

func TestARouteThatStoodForPartOfAWindowIsACandidate(t *testing.T) {
	n := newFronted()
	n.Lease(api.Event{Kind: api.Route, Time: ago(199).UTC(), Service: "shop/vip", Port: 80, Backend: "shop/search"})
	on(80, n.Add(0, ago(200), 10, "web", "shop/vip")).Fail(10)
	f := edgesOf(t, n, Filter{Callee: "shop/search"}).Failing
	want(t, len(f) == 1 && f[0].Uncertain && slices.Contains(f[0].Targets, "shop/search"), "true")
}

func TestABusyPortOfTheSameBackendGivesNoAllClear(t *testing.T) {
	n := newFronted()
	lead(n, "shop/vip", 81, "shop/orders")
	for _, at := range []int{200, 10} {
		n.Add(0, ago(at), 900, "web", "shop/orders")
	}
	on(81, n.Add(0, ago(10), 30, "web", "shop/vip")).Fail(30)
	for _, view := range everyView {
		a := edgesOf(t, n, view)
		want(t, []any{a.TotalInconclusive, slices.Contains(codes(a.Warnings), api.WarnTargetUnknown)}, "[1 true]")
	}
}

func TestAProxyWhoseRelaysArePartlyRejectedHasItsCallersBehindIt(t *testing.T) {
	n := newFronted()
	giveRole(n, "lb", api.RoleProxy)
	for _, at := range []int{200, 10} {
		n.Add(0, ago(at), 60, "web", "lb").Unresolved = true
		relayed(n, at, 30, "lb", "shop/orders")
		on(80, relayed(n, at, 30, "lb", "shop/vip")).Fail(30)
	}
	wantRows(t, n, "[lb>shop/vip 30/60 true [web]]", everyView...)
	want(t, troubleIn(t, n, "db"), "hit")
}

func TestRareCallersAtAServiceAndAtItsFrontAreOneOutage(t *testing.T) {
	callers := []string{"a", "b", "c", "d", "e", "f"}
	n := querytest.New(3, append(callers, "pay", "vip")...)
	lead(n, "vip", 80, "pay")
	for i, caller := range callers {
		n.Add(0, ago(900), 1, caller, "pay")
		on(uint16(80*(i%2)), n.Add(0, ago(10), 1, caller, []string{"pay", "vip"}[i%2])).Fail(1)
	}
	want(t, []int{edgesOf(t, n, Filter{Callee: "pay"}).TotalOngoing, edgesOf(t, n, Filter{Caller: "a"}).TotalOngoing}, "[6 1]")
}

func TestAFrontsRouteWithNoPortHasEachOfAGatewaysAsACandidate(t *testing.T) {
	n := newGated()
	n.Lease(api.Event{Kind: api.Route, Time: ago(7200).UTC(), Service: "vip2", Port: 80, Backend: "gw"})
	n.Add(0, ago(200), 10, "web", "gw", "shop/orders")
	on(80, n.Add(0, ago(10), 10, "web", "vip2")).Fail(10)
	wantRows(t, n, "[web>vip2 10/10 true []]", everyView...)
	want(t, edgesOf(t, n, everyView[0]).Failing[0].Targets, "[gw]")
}

func TestAProxysLastRelayConfirmsNoCallerAndClearsNoBackend(t *testing.T) {
	n := newFronted()
	giveRole(n, "lb", api.RoleProxy)
	relayed(n, 250, 10, "lb", "shop/orders")
	relayed(n, 240, 1, "lb", "shop/search")
	refused := n.Add(0, ago(200), 10, "web", "lb")
	refused.Unresolved = true
	refused.Fail(10)
	want(t, showPaths(blastOf(t, n, Filter{Callee: "shop/search"}).Doubtful), "[web>shop/search:possible]")
	want(t, slices.Contains(codes(edgesOf(t, n, everyView[0]).Warnings), api.WarnTargetUnknown), "true")
}
