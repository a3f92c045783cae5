package query

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

// newFronted has shop/orders behind the virtual IP shop/vip. It calls db.
func newFronted() *querytest.Node {
	n := querytest.New(3, "web", "app", "db", "gw", "lb", "shop/orders", "shop/search", "shop/vip", "vip2")
	lead(n, "shop/vip", 80, "shop/orders")
	n.Add(0, ago(200), 10, "shop/orders", "db")
	return n
}

func lead(n *querytest.Node, service string, port uint16, backend string) {
	n.Lease(api.Event{Kind: api.Route, Time: ago(7200).UTC(), Service: service, Port: port, Backend: backend, BackendPort: port})
}

// on gives a row its callee's port.
func on(port uint16, row *querytest.Row) *querytest.Row {
	row.Port = port
	return row
}

// wantRows holds the edges and the changes of some questions to the same failing rows.
func wantRows(t *testing.T, n *querytest.Node, text string, questions ...Filter) {
	t.Helper()
	for _, q := range questions {
		for _, list := range [][]api.Failing{edgesOf(t, n, q).Failing, changesOf(t, n, q).Failing} {
			var rows []string
			for _, f := range list {
				rows = append(rows, fmt.Sprintf("%s>%s %d/%d %v %v", f.Caller, f.Callee, f.RecentFailed, f.RecentFlows, f.Confirmed && f.Ongoing, f.Behind))
			}
			if slices.Sort(rows); fmt.Sprint(rows) != text {
				t.Errorf("%q to %q:\n got %v\nwant %s", q.Caller, q.Callee, rows, text)
			}
		}
	}
}

// troubleIn returns web's trouble in a blast radius.
func troubleIn(t *testing.T, n *querytest.Node, root string) api.Trouble {
	t.Helper()
	for _, d := range blastOf(t, n, Filter{Callee: root}).Ranked.Services {
		if d.Service == "web" {
			return d.Trouble
		}
	}
	return "absent"
}

var everyView = []Filter{{Callee: "shop/orders"}, {Callee: "shop/*"}, {Caller: "web"}, {Caller: "web", Callee: "shop/orders"}, {}}

func TestRejectionsInOpenWindowsAreConfirmedInEveryView(t *testing.T) {
	n := newFronted()
	n.Add(0, ago(200), 10, "web", "shop/orders")
	n.Add(1, ago(10), 10, "web", "shop/vip").Fail(10)
	wantRows(t, n, "[web>shop/vip 10/10 true []]", append(everyView, Filter{Callee: "shop/vip"})...)
	for _, root := range []string{"shop/orders", "shop/*", "shop/vip", "db"} {
		want(t, root+" "+string(troubleIn(t, n, root)), root+" failing")
	}
}

func TestARejectedRelayIsListedOnce(t *testing.T) {
	n := newFronted()
	for _, at := range []int{200, 10} {
		n.Add(0, ago(at), 10, "web", "gw", "shop/orders")
	}
	relayed(n, 200, 10, "gw", "shop/orders")
	relayed(n, 10, 10, "gw", "shop/vip").Fail(10)
	wantRows(t, n, "[gw>shop/vip 10/10 true [web]]", everyView...)
	want(t, troubleIn(t, n, "db"), "hit")
}

func TestFailuresAtAServiceAndItsFrontsAreJudgedByTheirSum(t *testing.T) {
	for each, rows := range map[int64]string{
		1:  "[]",
		4:  "[web>shop/vip 8/108 false []]", // So few may be chance.
		10: "[web>vip2 30/130 true []]",
	} {
		n := newFronted()
		lead(n, "vip2", 80, "shop/orders")
		n.Add(0, ago(200), 100, "web", "shop/orders")
		n.Add(0, ago(10), 100+each, "web", "shop/orders").Fail(each)
		on(80, n.Add(1, ago(10), each, "web", "shop/vip")).Fail(each)
		on(80, n.Add(2, ago(10), each, "web", "vip2")).Fail(each)
		wantRows(t, n, rows, everyView...)
		want(t, troubleIn(t, n, "db") == api.CallFailing, fmt.Sprint(each == 10))
	}
}

func TestOnlyCallsThatWentTheSameWayGotThrough(t *testing.T) {
	n := newFronted()
	for _, at := range []int{200, 10} {
		n.Add(0, ago(at), 500, "web", "gw", "shop/orders")
		n.Add(1, ago(at), 10, "web", "shop/vip").Fail(10)
		relayed(n, at, 500, "gw", "shop/vip").Fail(500)
	}
	wantRows(t, n, "[gw>shop/vip 500/500 true [web] web>shop/vip 10/10 true []]", everyView...)
	want(t, troubleIn(t, n, "shop/orders"), "failing")
}

func TestEachPortOfASharedFrontIsJudgedApart(t *testing.T) {
	n := newFronted()
	lead(n, "shop/vip", 81, "shop/search")
	n.Add(0, ago(200), 10, "web", "shop/orders")
	n.Add(1, ago(10), 10, "web", "shop/vip").Fail(10)
	for _, at := range []int{200, 10} {
		n.Add(0, ago(at), 500, "web", "shop/search")
	}
	for _, known := range []bool{false, true} {
		if known {
			on(80, &n.Parts[1].Rows[0])
		}
		wantRows(t, n, "[web>shop/vip 10/10 true []]", everyView...)
		wantRows(t, n, map[bool]string{false: "[web>shop/vip 10/10 false []]", true: "[]"}[known], Filter{Callee: "shop/search"})
		want(t, troubleIn(t, n, "db"), "failing")
		want(t, slices.Contains(codes(edgesOf(t, n, Filter{Callee: "shop/search"}).Warnings), api.WarnTargetUnknown), fmt.Sprint(!known))
	}
}

func TestARelayAtASharedFrontHitsOnlyTheCallersOfItsPort(t *testing.T) {
	n := newFronted()
	lead(n, "shop/vip", 81, "shop/search")
	for _, at := range []int{200, 10} {
		n.Add(0, ago(at), 10, "web", "gw", "shop/orders")
		n.Add(0, ago(at), 10, "app", "gw", "shop/search")
		relayed(n, at, 10, "gw", "shop/search")
		on(80, relayed(n, at, 10, "gw", "shop/vip")).Fail(10)
	}
	wantRows(t, n, "[gw>shop/vip 10/10 true [web]]", everyView...)
	wantRows(t, n, "[]", Filter{Callee: "shop/search"}, Filter{Caller: "app"})
}

func TestRejectionsAtAGatewaysFrontFollowTheRouteOfTheirPort(t *testing.T) {
	n := newFronted()
	giveRole(n, "gw", api.RoleGateway)
	for port, backend := range map[uint16]string{80: "shop/orders", 81: "shop/search"} {
		lead(n, "vip2", port, "gw")
		lead(n, "gw", port, backend)
		n.Add(0, ago(200), 10, "web", "gw", backend)
		relayed(n, 200, 10, "gw", backend)
	}
	n.Add(0, ago(10), 500, "web", "gw", "shop/search")
	n.Add(1, ago(10), 10, "web", "vip2").Fail(10)
	n.Add(1, ago(10), 100, "app", "vip2").Fail(100)
	wantRows(t, n, "[app>vip2 100/100 false [] web>vip2 10/10 true []]", Filter{Callee: "shop/orders"})  // No port is known.
	wantRows(t, n, "[app>vip2 100/100 false [] web>vip2 10/10 false []]", Filter{Callee: "shop/search"}) // Those may have been for it, and are no alarm.
	want(t, slices.Contains(codes(edgesOf(t, n, everyView[0]).Warnings), api.WarnTargetUnknown), "true")
	n.Parts[1].Rows = n.Parts[1].Rows[:1]
	on(80, &n.Parts[1].Rows[0])
	wantRows(t, n, "[web>vip2 10/10 true []]", Filter{Callee: "shop/orders"}, Filter{Callee: "shop/*"}, Filter{Callee: "gw"}, Filter{})
	wantRows(t, n, "[]", Filter{Callee: "shop/search"})
	want(t, troubleIn(t, n, "db"), "failing")
}

func TestADeepCallCountsAProxysRefusals(t *testing.T) {
	n := newFronted()
	giveRole(n, "lb", api.RoleProxy)
	n.Add(0, ago(200), 40, "web", "lb", "shop/orders")
	relayed(n, 200, 40, "lb", "shop/orders")
	refused := n.Add(0, ago(10), 10, "web", "lb")
	refused.Unresolved = true
	refused.Fail(10)
	d := blastOf(t, n, Filter{Callee: "db"}).Confirmed[1]
	want(t, []any{d.Service, d.Trouble, d.Failed, d.Flows}, "[web failing 10 50]")
}

func TestManyNewFrontsWithRejectionsLeaveAnAnswerWhole(t *testing.T) {
	services := []string{"web", "orders"}
	for i := range 100 {
		services = append(services, fmt.Sprint("front-", i))
	}
	n := querytest.New(3, services...)
	for i, virtualIP := range services[2:] {
		n.Lease(api.Event{Kind: api.Route, Time: ago(3000 - 10*i).UTC(), Service: virtualIP, Port: 80, Backend: "orders"})
		n.Add(0, ago(2900-10*i), 1, "web", virtualIP).Fail(1)
	}
	n.Add(0, ago(3100), 5, "web", "front-7").Fail(5) // Before its route.
	a := edgesOf(t, n, Filter{Callee: "orders", Range: Range{Since: time.Hour}})
	want(t, []any{a.Partial, a.TotalFailing, a.Failing[0].Failed}, "[false 1 100]")
}

func TestAnOutageKeepsItsRowAndItsStartWhenItsPortGainsOrLosesABackend(t *testing.T) {
	for gains, other := range map[bool]string{true: "[200 -3m20s false]", false: "[140 -3m20s true]"} /* A new path is no victim yet, and only good calls end an outage. */ {
		n := newFronted()
		routes := []api.Event{{Kind: api.Route, Service: "shop/vip", Port: 80, Backend: "shop/orders"}, {Kind: api.Route, Service: "shop/vip", Port: 80, Backend: "shop/search"}}
		for at, backends := range map[int]bool{7000: !gains, 60: gains} {
			routes[0].Time, routes[1].Time = ago(at).UTC(), ago(at).UTC()
			n.Lease(routes[:map[bool]int{false: 1, true: 2}[backends]]...)
		}
		for at := 200; at > 0; at -= 10 {
			on(80, n.Add(0, ago(at), 10, "web", "shop/vip")).Fail(10)
		}
		for backend, row := range map[string]string{"shop/orders": "[200 -3m20s true]", "shop/search": other} {
			var got []any
			for _, f := range edgesOf(t, n, Filter{Callee: backend}).Failing {
				got = append(got, f.Failed, f.Since.Sub(querytest.Now), f.Ongoing)
			}
			want(t, got, row)
		}
	}
}

func TestAnOutageKeepsItsStartBesideTheCallsThatGotThroughBeforeItsPortGainedABackend(t *testing.T) {
	n := newFronted()
	route := api.Event{Kind: api.Route, Time: ago(60).UTC(), Service: "shop/vip", Port: 80, Backend: "shop/orders"}
	other := route
	other.Backend = "shop/search"
	n.Lease(route, other)
	for at := 300; at > 200; at -= 10 {
		n.Add(0, ago(at), 10, "web", "shop/orders")
	}
	for at := 200; at > 0; at -= 10 {
		on(80, n.Add(0, ago(at), 10, "web", "shop/vip")).Fail(10)
	}
	want(t, edgesOf(t, n, Filter{Callee: "shop/orders"}).Failing[0].Since.Sub(querytest.Now), "-3m20s")
}

func TestRejectionsAreUncertainWhileAnyOfAPortsBackendsMayBeGone(t *testing.T) {
	for _, unsure := range []bool{false, true} {
		n, route := newFronted(), api.Event{Kind: api.Route, Time: ago(7200).UTC(), Service: "shop/vip", Port: 80}
		if lead(n, "shop/vip", 80, "shop/search"); unsure {
			n.Lease(route)
		}
		on(80, n.Add(0, ago(10), 10, "web", "shop/vip")).Fail(10)
		if got := edgesOf(t, n, Filter{Callee: "shop/orders"}).Failing; len(got) != 1 || got[0].Uncertain != unsure {
			t.Errorf("with a removal beside the routes: %v, the rows are %+v", unsure, got)
		}
	}
}
