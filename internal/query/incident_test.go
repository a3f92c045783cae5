package query

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/query/querytest"
	"github.com/leasemap/leasemap/wire"
)

func TestBlastRadiusKeepsDoubtfulPathsApart(t *testing.T) {
	n := querytest.New(3, "checkout", "cart", "search", "web", "mobile", "gw", "tv", "batch", "ads")
	n.Add(0, ago(200), 50, "cart", "checkout")
	n.Add(1, ago(200), 40, "web", "gw", "cart")
	n.Add(1, ago(200), 1, "checkout", "web")   // A cycle.
	n.Add(2, ago(10), 90, "web", "checkout")   // A shorter path, but maybe a ghost.
	n.Add(2, ago(10), 3, "search", "checkout") // A ghost, which tv really calls.
	n.Add(0, ago(200), 7, "tv", "search")
	n.Add(0, ago(200), 40, "gw", "cart").Relay = true
	n.Add(1, ago(200), 2, "mobile", "gw").Unresolved = true
	n.Add(1, ago(200), 1, api.Unattributed, "checkout")
	n.Add(1, ago(200), 1, "batch", api.Unattributed)
	n.Add(1, ago(200), 1, "ads", "web")

	blast := func(depth int) (paths [2][]string, a *api.BlastAnswer) {
		a = ask(t, func(done func(*api.BlastAnswer, *api.Error)) {
			engineOf(n).Blast(BlastFilter{Filter: Filter{Callee: "checkout"}, Depth: depth}, done)
		})
		for i, list := range [][]api.Dependent{a.Confirmed, a.Doubtful} {
			for _, d := range list {
				paths[i] = append(paths[i], strings.Join(d.Path, ">")+":"+string(d.Certainty[0]))
			}
		}
		return paths, a
	}
	paths, a := blast(3)
	want(t, paths[0], "[cart>checkout:c (unattributed)>checkout:c web>cart>checkout:c ads>web>cart>checkout:c]")
	want(t, paths[1], "[search>checkout:u tv>search>checkout:u mobile>cart>checkout:p]")
	want(t, a.Depths, "[{1 2 1} {2 1 2} {3 1 0}]")
	paths, _ = blast(1)
	want(t, paths[1], "[web>checkout:u search>checkout:u]")
}

func TestSeriesSumsShardsAndWays(t *testing.T) {
	n := newShop()
	n.Add(0, ago(295), 1, "cart", "checkout")
	n.Add(1, ago(205), 2, "cart", "gw", "checkout")
	n.Add(1, ago(5), 8, "cart", "checkout").Fail(6)
	n.Add(2, ago(150), 4, "web", "checkout")
	a := ask(t, func(done func(*api.SeriesAnswer, *api.Error)) {
		engineOf(n).Series(Filter{Callee: "checkout", Limit: 1}, 3, done)
	})
	want(t, []any{a.Total, a.Series}, "[2 [{cart checkout [3 0 8] [0 0 6] [] []}]]")
	var points []any
	for _, p := range a.Points {
		points = append(points, p.End.Sub(p.Start), p.State, p.Flows, p.Failed)
	}
	want(t, points, "[1m40s final 3 0 1m40s settled 4 0 1m40s open 8 6]")
}

func TestExplainShowsTheRouteAndWhyACallerHasNoName(t *testing.T) {
	n := newShop()
	n.Lease(api.Event{Kind: api.Route, Time: ago(999).UTC(), Service: "gw", Port: 443, Backend: "lb", BackendPort: 80},
		api.Event{Kind: api.Release, Time: ago(60).UTC(), Address: netip.MustParseAddr("10.0.0.2"), Workload: "w-2"})
	key := querytest.FirstHop(*n.Add(0, ago(20), 3, api.Unattributed, "gw", "lb", "checkout"))
	explain := func() *api.ExplainAnswer {
		return ask(t, func(done func(*api.ExplainAnswer, *api.Error)) {
			engineOf(n).Explain(Filter{Caller: api.Unattributed, Callee: "checkout", Limit: 2}, done)
		})
	}
	want(t, codes(explain().Warnings), "[unattributed_share samples_missing]")

	for i, src := range []uint32{0x0a000002, 0x08080808, 0x08080808} {
		flow := wire.Flow{Time: int64(ago(19 - i)), Src: wire.Addr4(src), Dst: wire.Addr4(0x0a000006), SrcPort: uint16(i), DstPort: 443}
		n.Raw.Flows = append(n.Raw.Flows, join.Sample{Flow: flow, Hop: key})
	}
	a := explain()
	want(t, a.Forwards, fmt.Sprintf("[{gw 443 lb 80 route %v} {lb 80 checkout 0 proxy %v}]", ago(999).UTC(), time.Time{}))
	want(t, a.Unattributed, "[{8.8.8.8  never_leased 2} {10.0.0.2  between_tenants 1}]")
	want(t, []any{len(a.Samples), a.Samples[0].Src, a.Samples[0].DstHolder.Workload}, "[2 8.8.8.8:2 w-6]")
}

func TestWhoisIsSettledOnlyBeforeTheWatermark(t *testing.T) {
	n, address := newShop(), netip.MustParseAddr("10.0.0.2")
	n.Lease(api.Event{Kind: api.Acquire, Time: ago(100).UTC(), Address: address, Workload: "search-9", Service: "search"})
	for at, text := range map[int]string{101: "[cart w-2 true]", 100: "[search search-9 false]", 9000: "[(unattributed)  true]"} {
		a, refusal := engineOf(n).Whois(Address{IP: address}, ago(at).UTC())
		if refusal != nil {
			t.Fatal(refusal)
		}
		want(t, []any{a.Service, a.Workload, a.Settled}, text)
	}
	history, _ := engineOf(n).History(Address{IP: address}, Range{})
	want(t, []any{len(history.Holders), history.Holders[0].Reason, history.Holders[1].Until}, fmt.Sprint([]any{3, api.NeverLeased, ago(100).UTC()}))

	n.Control = nil
	if _, refusal := engineOf(n).Whois(Address{IP: address}, time.Time{}); refusal == nil || refusal.Code != api.CodeUnavailable {
		t.Errorf("a node without leases said %v", refusal)
	}
}

func TestWhoisListsEachNetworkThatLeasedTheIP(t *testing.T) {
	n, ip := newShop(), netip.MustParseAddr("10.244.0.7")
	lease := func(network, service string) {
		n.LeaseIn(api.Scope{Network: network, Local: []netip.Prefix{netip.MustParsePrefix("10.244.0.0/16")}},
			api.Event{Kind: api.Acquire, Time: ago(500).UTC(), Address: ip, Workload: "uid-" + network, Service: service, Name: service + "-7f9c", Node: "worker-2"})
	}
	whois := func(network string) []any {
		a, refusal := engineOf(n).Whois(Address{ip, network}, time.Time{})
		history, historyRefusal := engineOf(n).History(Address{ip, network}, Range{Since: time.Minute})
		if refusal != nil || historyRefusal != nil {
			t.Fatal(refusal, historyRefusal)
		}
		var each []string
		for i, h := range a.Networks {
			each = append(each, h.Network+":"+h.Service)
			want(t, history.Networks[i].Holders, fmt.Sprint([]api.Holder{h}))
		}
		want(t, history.Holders, fmt.Sprint([]api.Holder{a.Holder}))
		return []any{a.Service, a.Name, a.Range, each, codes(a.Warnings)}
	}
	want(t, whois(""), "[(unattributed)  invalid Prefix [:(unattributed)] []]")
	n.Lease(api.Event{Kind: api.Acquire, Time: ago(900).UTC(), Prefix: netip.MustParsePrefix("0.0.0.0/0"), Workload: "all", Service: "internet"})
	want(t, whois(""), "[internet  0.0.0.0/0 [:internet] []]")
	lease("east", "cart")
	want(t, whois(""), "[cart cart-7f9c invalid Prefix [:internet east:cart] []]")
	lease("west", "search")
	want(t, whois(""), "[internet  0.0.0.0/0 [:internet east:cart west:search] [several_networks]]")
	want(t, whois("west"), "[search search-7f9c invalid Prefix [west:search] []]")
	want(t, whois(api.SharedNetwork), "[internet  0.0.0.0/0 [:internet] []]")
	want(t, whois("wset"), "[(unattributed)  invalid Prefix [wset:(unattributed)] [unknown_network]]")

	key := querytest.FirstHop(*n.Add(0, ago(20), 1, "search", "checkout"))
	flow := wire.FlowFrom(api.Flow{Time: ago(19).UTC(), Src: netip.AddrPortFrom(ip, 1), Dst: netip.MustParseAddrPort("10.0.0.1:80"), Failed: true})
	n.Raw.Flows = []join.Sample{{Flow: flow, Hop: key, SrcNetwork: "west"}}
	s := ask(t, func(done func(*api.ExplainAnswer, *api.Error)) {
		engineOf(n).Explain(Filter{Caller: "search", Callee: "checkout", Limit: 1}, done)
	}).Samples[0]
	want(t, []any{s.Failed, s.SrcHolder.Network, s.SrcHolder.Name, s.SrcHolder.Node, s.DstHolder.Service}, "[true west search-7f9c worker-2 checkout]")
}

func TestSearchRanksPrefixesFirstAndForgivesSlips(t *testing.T) {
	e := engineOf(querytest.New(1, "shop/checkout", "checkout-lb", "Checkout", "cart"))
	want(t, e.Services("check", 0).Services, "[{Checkout service} {checkout-lb service} {shop/checkout service}]")
	want(t, e.Services("chekout", 0).Suggestions, "[Checkout shop/checkout]")
	all := e.Services("", 1)
	want(t, []any{all.Total, len(all.Services)}, "[4 1]")
}

func TestSearchFindsANameOnceItIsLeased(t *testing.T) {
	n := querytest.New(1, "gateway")
	e := engineOf(n)
	n.Lease(api.Event{Kind: api.Route, Time: ago(60).UTC(), Service: "gateway", Port: 443, Backend: "ledger", BackendPort: 80})
	want(t, e.Services("", 0).Services, "[{gateway service}]")
	n.Lease(api.Event{Kind: api.Acquire, Time: ago(30).UTC(), Address: netip.MustParseAddr("10.9.9.9"), Workload: "ledger-1", Service: "ledger"})
	want(t, e.Services("", 0).Services, "[{gateway service} {ledger service}]")
}
