package query

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

// between returns the range from so many seconds ago to so many.
func between(from, to int) Range { return Range{From: ago(from).UTC(), To: ago(to).UTC()} }

// directCallers shows the first level of a blast radius.
func directCallers(t *testing.T, n *querytest.Node, f Filter) (rows []string) {
	t.Helper()
	a := blastOf(t, n, f)
	for _, d := range slices.Concat(a.Confirmed, a.Doubtful) {
		if d.Depth == 1 {
			rows = append(rows, fmt.Sprintf("%s %s %d/%d", d.Service, d.Certainty, d.Failed, d.Flows))
		}
	}
	return rows
}

func refusedAt(n *querytest.Node, at int, flows int64, middlebox string, port uint16) {
	row := on(port, n.Add(0, ago(at), flows, "web", middlebox))
	row.Unresolved = true
	row.Fail(flows)
}

func TestARadiusHasNoneOfAGatewaysRefusalsThatNoRouteExplains(t *testing.T) {
	n := newGated()
	for _, at := range []int{220, 210} {
		n.Add(0, ago(at), 30, "web", "gw", "shop/orders").Fail(20)
		refusedAt(n, at, 100, "gw", 9009)
	}
	refused := recorded("shop/orders", outage.Refused, 220, 200, "web")
	refused.Victims[0].Via, refused.Victims[0].RejectedAt = "gw", "gw"
	n.Records = []outage.Record{refused}
	want(t, directCallers(t, n, Filter{Callee: "shop/orders"})[0], "web confirmed 40/60")
}

func TestAVictimWithNoCallInTheRangeIsQuietInARadius(t *testing.T) {
	n := newFronted()
	for at := 400; at > 0; at -= 10 {
		n.Add(0, ago(at), 20, "app", "shop/orders").Fail(map[bool]int64{true: 20}[at <= 300])
		if at > 250 {
			n.Add(0, ago(at), 50, "web", "shop/orders").Fail(map[bool]int64{true: 50}[at <= 300])
		}
	}
	want(t, directCallers(t, n, Filter{Callee: "shop/orders", Range: between(200, 180)}), "[app confirmed 40/40 web quiet 0/0]")
}

func TestAVictimHasTheSameRowInEveryRange(t *testing.T) {
	n := newGated()
	refused, failed := recorded("shop/orders", outage.Refused, 600, 550, "web"), recorded("shop/orders", outage.FailedFlows, 560, 500, "web")
	refused.Victims[0].Via, failed.Victims[0].Via = "gw", "gw"
	n.Records = []outage.Record{refused, failed}
	for _, r := range []Range{between(600, 590), between(520, 510), between(700, 400)} {
		f := edgesOf(t, n, Filter{Range: r}).Failing[0]
		want(t, []any{f.Outage == outagesOf(t, engineOf(n), OutageFilter{Filter: Filter{Range: r}}).Outages[0].ID, secondsAgo(f.Since), secondsAgo(f.Ended), f.Failed}, "[true 600 500 200]")
	}
}

func TestAGatewaysOwnFailuresHaveItsRowInEveryRange(t *testing.T) {
	n := newGated()
	refusedAt(n, 600, 20, "gw", 80)
	n.Add(0, ago(590), 100, "web", "gw", "shop/orders").Fail(100)
	own, beyond := recorded("gw", outage.FailedFlows, 600, 500, "web"), recorded("shop/orders", outage.Refused, 590, 500, "web")
	beyond.Victims[0].Via, beyond.Victims[0].RejectedAt = "gw", "gw"
	n.Records = []outage.Record{own, beyond}
	for r, listed := range map[Range]bool{between(600, 590): true, between(700, 400): true, between(590, 400): false} {
		rows := edgesOf(t, n, Filter{Range: r}).Failing
		want(t, slices.ContainsFunc(rows, func(f api.Failing) bool { return f.Callee == "gw" && !f.Front && f.Outage != "" }), fmt.Sprint(listed))
	}
}

func TestARowHasTheSameRecentCountsWhicheverStopIsAskedAbout(t *testing.T) {
	n := newFronted()
	giveRole(n, "lb", api.RoleProxy)
	for at := 400; at > 0; at -= 10 {
		n.Add(0, ago(at), 30, "web", "shop/orders")
		n.Add(0, ago(at), 40, "app", "lb").Unresolved = true
		relay := relayed(n, at, 40, "lb", "db")
		if at <= 250 {
			on(80, n.Add(0, ago(at), 10, "web", "shop/vip")).Fail(10)
			relay.Fail(10)
		}
	}
	behind := recorded("db", outage.FailedFlows, 250, 0, "app", "lb")
	behind.Victims[0].Via, behind.Victims[0].Behind, behind.Victims[0].Bad, behind.Victims[1].Relay = "lb", true, 0, true
	rejected := recorded("shop/orders", outage.FailedFlows, 250, 0, "web")
	rejected.Victims[0].RejectedAt = "shop/vip"
	n.Records = []outage.Record{behind, rejected}
	for caller, callees := range map[string][]string{"web": {"", "shop/vip", "shop/orders"}, "lb": {"", "lb", "db"}} {
		for _, callee := range callees {
			rows := edgesOf(t, n, Filter{Callee: callee, Range: between(220, 210)}).Failing
			f := rows[slices.IndexFunc(rows, func(f api.Failing) bool { return f.Caller == caller })]
			want(t, []any{callee, f.RecentFailed, f.RecentFlows}, fmt.Sprintf("[%s 10 40]", callee))
		}
	}
}

func TestCallsToReleasedAddressesAreInNoSecondRow(t *testing.T) {
	for failed, rows := range map[int64]string{40: "1", 400: "2"} { // The outage has 100.
		n := newFronted()
		n.Add(0, ago(220), failed, "web", api.Unattributed).Fail(failed)
		released := recorded("db", outage.FailedFlows, 250, 0, "web")
		released.Victims[0].Released = true
		n.Records = []outage.Record{released}
		want(t, edgesOf(t, n, Filter{Range: between(220, 210)}).TotalFailing, rows)
	}
}

func TestWhoisAndItsHistoryAgreeOnTheTimeBeforeTheRecord(t *testing.T) {
	n := newShop()
	n.Control.WatchingFrom = ago(600)
	e, asked, before := engineOf(n), Address{IP: netip.MustParseAddr("10.9.0.5")}, ago(700).UTC()
	who, _ := e.Whois(asked, before)
	history, _ := e.History(asked, Range{From: before, To: before.Add(time.Second)})
	want(t, []api.Reason{who.Reason, history.Holders[0].Reason}, "[unsure unsure]")
}

func TestAComparisonOfAllServicesSaysWhenAVictimLastFailed(t *testing.T) {
	n := newFronted()
	for at := 400; at > 0; at -= 10 {
		n.Add(0, ago(at), 20, "web", "db").Fail(map[bool]int64{true: 20}[at <= 100])
	}
	want(t, changesOf(t, n, Filter{}).Failing[0].LastFailed.Sub(querytest.Now), "0s")
}
