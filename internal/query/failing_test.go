package query

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

func TestTotalOutageIsOngoingFromItsFifthFailure(t *testing.T) {
	for _, since := range []time.Duration{time.Minute, 5 * time.Minute, time.Hour} {
		n := newShop()
		steady(n, "cart", 3600, 10, 10, 0)
		steady(n, "cart", 10, 0, 5, 5)
		steady(n, "web", 3600, 10, 10, 0)
		steady(n, "web", 10, 0, 10, 2) // Strays, which are inconclusive.
		a := edgesOf(t, n, Filter{Callee: "checkout", Range: Range{Since: since}})
		want(t, []any{a.TotalFailing, a.TotalOngoing, a.Failing[0].Caller, a.Failing[0].RecentFailed, a.Failing[0].RecentFlows, a.Failing[0].Since.Sub(querytest.Now)}, "[2 1 cart 5 25 -10s]")
	}
}

func TestOutageIsNotOverBecauseItsProbesAreBehind(t *testing.T) {
	n := newShop()
	steady(n, "cart", 300, 60, 10, 10)
	ongoing := func() int { return edgesOf(t, n, Filter{Callee: "checkout"}).TotalOngoing }
	n.Control.Fleet.Furthest, n.Control.Fleet.Newest = ago(161), ago(61)
	want(t, ongoing(), "1")
	n.Control.Fleet.Furthest = ago(1)
	want(t, ongoing(), "1") // Only good calls end it.
	steady(n, "cart", 60, 0, 10, 0)
	want(t, ongoing(), "0")
}

func TestFarCallsInABlastRadiusAreColouredByConfirmedPathsAlone(t *testing.T) {
	n := newShop()
	n.Add(0, ago(200), 10, "cart", "checkout")
	n.Add(0, ago(900), 10, "web", "gw", "cart")
	n.Add(1, ago(10), 10, "web", "gw", "cart")
	n.Add(2, ago(10), 90, "web", "cart").Fail(90) // A ghost.
	n.Add(0, ago(900), 10, "mobile", "lb", "cart")
	n.Add(1, ago(10), 10, "mobile", "lb", "cart")
	n.Add(0, ago(900), 10, "lb", "cart").Relay = true
	relay := n.Add(2, ago(10), 10, "lb", "cart")
	relay.Relay = true
	relay.Fail(10)
	n.Add(0, ago(200), 10, "search", "cart").Fail(10) // It has recovered.
	n.Add(0, ago(60), 5, "search", "cart")
	n.Add(0, ago(10), 5, "search", "cart")
	var got []string
	for _, d := range blastOf(t, n, Filter{Callee: "checkout"}).Ranked.Services {
		got = append(got, fmt.Sprintf("%s:%d/%d%s%s", d.Service, d.Failed, d.Flows, d.Trouble, d.Behind))
	}
	want(t, got, "[mobile:0/10hitlb cart:0/10 search:10/20 web:0/10]")
}

func TestGhostsCannotPushAVictimPastTheLimit(t *testing.T) {
	n := newShop()
	steady(n, "cart", 200, 150, 10, 10)
	steady(n, "cart", 150, 0, 10, 0)
	steady(n, "web", 30, 0, 900, 900)
	steady(n, "search", 30, 0, 800, 800)
	a := edgesOf(t, n, Filter{Callee: "checkout", Limit: 2})
	want(t, []any{showFailing(a.Failing), a.TotalFailing, a.TotalOngoing, a.TotalFailingUnconfirmed}, "[[web:2700/2700 since 30 cart:50/50 since 200] 3 0 2]")
}

func TestAnOutageIsOverOnlyOnceLaterFlowsShowIt(t *testing.T) {
	for _, since := range []time.Duration{5 * time.Minute, time.Hour} {
		for _, c := range []struct {
			failedOfTen, goodSince int64
			over                   bool
		}{{10, 0, false}, {10, 10, true}, {5, 3, false}, {5, 30, true}, {2, 10, false}, {2, 100, true}} {
			n := newShop()
			steady(n, "cart", 280, 40, 10, c.failedOfTen)
			for i, at := range []int{40, 10} { // A recovery must last for three windows.
				if good := (c.goodSince + int64(i)) / 2; good > 0 {
					n.Add(0, ago(at), good, "cart", "checkout")
				}
			}
			r := Range{Since: since}
			for _, a := range []api.Failures{edgesOf(t, n, Filter{Callee: "checkout", Range: r}).Failures, changesOf(t, n, Filter{Range: r}).Failures} {
				if f := a.Failing[0]; f.Ongoing == c.over || f.Inconclusive {
					t.Errorf("%v, %+v: %+v", since, c, f)
				}
			}
		}
	}
}

// midWindow is a node whose clock is 5 s into the latest window.
type midWindow struct{ *querytest.Node }

func (midWindow) Clock() (time.Time, bool) { return querytest.Now.Add(-5 * time.Second), true }

func TestARangeThatHasJustEndedHasNoLaterFailures(t *testing.T) {
	n := newFronted()
	giveRole(n, "lb", api.RoleProxy)
	n.Add(0, ago(200), 10, "web", "lb", "shop/orders")
	relayed(n, 200, 10, "lb", "shop/orders")
	for _, at := range []int{20, 10} {
		on(80, n.Add(0, ago(at), 10, "web", "lb", "shop/vip"))
		on(80, relayed(n, at, 10, "lb", "shop/vip")).Fail(10)
	}
	lately := func(r Range) int64 {
		engine := New(Config{Node: n, Host: midWindow{n}})
		a := ask(t, func(done func(*api.EdgesAnswer, *api.Error)) {
			engine.Edges(EdgeFilter{Filter: Filter{Callee: "lb", Range: r}}, done)
		})
		return a.Failing[0].RecentFailed
	}
	if ended := lately(Range{From: ago(300).UTC(), To: ago(10).UTC()}); ended > 10 {
		t.Errorf("a range with 10 failures lately had %d", ended)
	}
	want(t, lately(Range{Since: 5 * time.Minute}), "20")
}

func TestARelaysFailuresBetweenTwoOfItsOutagesHaveARow(t *testing.T) {
	n := querytest.New(1, "gateway")
	n.Lease(api.Event{Kind: api.Acquire, Time: ago(7200).UTC(), Address: netip.MustParseAddr("10.1.0.1"), Workload: "lb-1", Service: "lb", Role: api.RoleProxy})
	for seconds, failed := range map[int]int64{300: 50, 290: 12, 260: 50} {
		relay := n.Add(0, ago(seconds), 150, "gateway", "lb")
		relay.Relay = true
		relay.Fail(failed)
	}
	stint := func(from, to int) outage.Victim {
		return outage.Victim{Path: outage.Path{Caller: "gateway", Relay: true}, Since: ago(from).Window(), Until: ago(to).Window(), Count: outage.Count{Calls: 150, Bad: 50}}
	}
	n.Records = []outage.Record{{Service: "lb", Outage: outage.Outage{
		Since: ago(300).Window(), Until: ago(250).Window(), Ending: outage.Recovered, Victims: []outage.Victim{stint(300, 290), stint(260, 250)},
	}}}
	var rows []string
	for _, f := range edgesOf(t, n, Filter{Callee: "lb", Range: Range{To: ago(280).UTC(), Since: 10 * time.Second}}).Failing {
		rows = append(rows, fmt.Sprint(f.Caller, " ", f.Failed, " ", f.Inconclusive))
	}
	want(t, rows, "[gateway 12 true]")
}

func TestACallerThatAGatewayRefusesForOneServiceHasARowForItsFailuresAtAnother(t *testing.T) {
	n := newShop()
	giveRole(n, "gw", api.RoleGateway)
	n.Add(0, ago(290), 50, "web", "gw", "checkout").Fail(40)
	n.Add(0, ago(290), 100, "web", "gw", "search").Fail(8)
	since, until := ago(290).Window(), ago(280).Window()
	victim := outage.Victim{Path: outage.Path{Caller: "web", Via: "gw"}, Since: since, Until: until, Count: outage.Count{Calls: 50, Bad: 40}, RejectedAt: "gw"}
	n.Records = []outage.Record{{Service: "checkout", Outage: outage.Outage{Since: since, Until: until, Ending: outage.Recovered, Victims: []outage.Victim{victim}}}}
	var rows []string
	for _, f := range edgesOf(t, n, Filter{Range: Range{To: ago(280).UTC(), Since: 10 * time.Second}}).Failing {
		rows = append(rows, fmt.Sprint(f.Callee, " ", f.Failed, " ", f.Inconclusive))
	}
	want(t, rows, "[checkout 40 false search 8 true]")
}
