package query

import (
	"fmt"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

func newMall() *querytest.Node {
	n := querytest.New(3, "shop/cart", "shop/checkout", "shop/gw", "web", "tv", "cron", "db", "gw", "odd*", "odder")
	n.Add(0, ago(200), 50, "web", "shop/cart")
	n.Add(1, ago(200), 40, "shop/cart", "shop/checkout")
	n.Add(2, ago(200), 30, "shop/checkout", "db")
	n.Add(2, ago(200), 20, "web", "gw", "shop/checkout")
	n.Add(0, ago(200), 20, "gw", "shop/checkout").Relay = true
	n.Add(0, ago(200), 10, "web", "shop/gw", "db")
	n.Add(1, ago(200), 5, "tv", "gw").Unresolved = true
	n.Add(1, ago(900), 5, "cron", "shop/cart")
	n.Add(1, ago(200), 2, "web", "odd*")
	n.Add(1, ago(200), 1, "web", "odder")
	return n
}

func TestAPatternAnswersForAllItsServicesAtOnce(t *testing.T) {
	n := newMall()
	n.Lease(api.Event{Kind: api.Unready, Time: ago(100).UTC(), Service: "shop/cart"})
	a := edgesOf(t, n, Filter{Callee: "shop/*"})
	want(t, show(a.Edges), "[web>shop/cart:50/0 shop/cart>shop/checkout:40/0 web>gw>shop/checkout:20/0 web>shop/gw>db:10/0]")
	want(t, a.Patterns, "[{shop/* 3}]")
	want(t, showPossible(a.PossibleCallers), "[{tv gw}]")
	want(t, a.QuietCallers[0].Caller+">"+a.QuietCallers[0].Callee, "cron>shop/cart")
	want(t, codes(a.Warnings), "[no_ready_workloads]")

	want(t, show(edgesOf(t, n, Filter{Caller: "shop/*"}).Edges), "[shop/cart>shop/checkout:40/0 shop/checkout>db:30/0]")
	want(t, show(edgesOf(t, n, Filter{Caller: "*/c*t", Callee: "s*"}).Edges), "[shop/cart>shop/checkout:40/0]")
	hops := ask(t, func(done func(*api.HopsAnswer, *api.Error)) { engineOf(n).Hops(Filter{Caller: "shop/*"}, done) })
	want(t, hops.Flows, "70")
	series := ask(t, func(done func(*api.SeriesAnswer, *api.Error)) { engineOf(n).Series(Filter{Callee: "shop/c*"}, 1, done) })
	want(t, series.Points[0].Flows, "110")
	changes := ask(t, func(done func(*api.ChangesAnswer, *api.Error)) {
		engineOf(n).Changes(Comparison{Filter: Filter{Caller: "shop/*"}, Factor: 2}, done)
	})
	want(t, changes.TotalNew, "2")

	n.Lease(api.Event{Kind: api.Route, Time: ago(7200).UTC(), Service: "gw", Port: 443, Backend: "shop/checkout", BackendPort: 80})
	why := ask(t, func(done func(*api.ExplainAnswer, *api.Error)) {
		engineOf(n).Explain(Filter{Caller: "web", Callee: "shop/c*", Limit: 5}, done)
	})
	want(t, fmt.Sprintln(len(why.Edges), len(why.Forwards), why.Forwards[0].Backend, why.Forwards[0].Evidence), "2 1 shop/checkout route\n")

	blast := radiusOf(t, n, BlastFilter{Filter: Filter{Callee: "shop/c*"}, Depth: 3})
	want(t, ranked(blast), "[cron>shop/cart:0%quiet web>shop/cart:84% tv>shop/c*:0%]")
	want(t, len(blast.Confirmed)+len(blast.Doubtful), "3")
}

func TestAServiceWithAWildcardInItsNameStaysReachable(t *testing.T) {
	n := newMall()
	want(t, show(edgesOf(t, n, Filter{Callee: "odd*"}).Edges), "[web>odd*:2/0]")
	want(t, show(edgesOf(t, n, Filter{Callee: "odd**"}).Edges), "[web>odd*:2/0 web>odder:1/0]")
}

func TestAPatternThatMatchesNothingIsNoAllClear(t *testing.T) {
	a := edgesOf(t, newMall(), Filter{Callee: "shpo/*"})
	want(t, a.Total, "0")
	want(t, a.Warnings[0].Message, `No lease names a service that matches "shpo/*".`)
}

func TestPiecesOfAPatternDoNotOverlap(t *testing.T) {
	for pattern, matches := range map[string]bool{"aba*": true, "*": true, "a*a": true, "ab*ba": false, "*b*b*": false, "A*": false, "a**b*a": true} {
		if lease.NewPattern(pattern).Matches("aba") != matches {
			t.Errorf("%s: want %v", pattern, matches)
		}
	}
}

func TestAMatchLooksAtEveryNameButTheOneAskedAbout(t *testing.T) {
	n := newMall()
	a := edgesOf(t, n, Filter{Callee: "shop/checkout", Match: "GW"})
	want(t, fmt.Sprint(show(a.Edges), a.Total, showPossible(a.PossibleCallers)), "[web>gw>shop/checkout:20/0] 1 [{tv gw}]")
	a = edgesOf(t, n, Filter{Callee: "shop/checkout", Match: "shop"})
	want(t, fmt.Sprint(show(a.Edges), a.TotalPossible, len(a.Relays)), "[shop/cart>shop/checkout:40/0] 0 0")
	want(t, fmt.Sprint(show(edgesOf(t, n, Filter{Callee: "shop/checkout", Match: `"shop/cart"`}).Edges)), "[shop/cart>shop/checkout:40/0]")
	want(t, fmt.Sprint(show(edgesOf(t, n, Filter{Callee: "shop/checkout", Match: `"cart"`}).Edges)), "[]")
	a = edgesOf(t, n, Filter{Callee: "shop/checkout", Match: "S*/c*t"})
	want(t, fmt.Sprint(show(a.Edges)), "[shop/cart>shop/checkout:40/0]")
}

func TestLatestRateTellsANewCallerFromOneThatStopped(t *testing.T) {
	n := newShop()
	n.Add(0, ago(200), 2000, "cart", "checkout")
	n.Add(1, ago(10), 1800, "web", "checkout")
	n.Add(1, ago(200), 1, "search", "checkout")
	var rates []api.Latest
	for _, e := range edgesOf(t, n, Filter{Callee: "checkout", Latest: true}).Edges {
		rates = append(rates, *e.Latest)
	}
	want(t, fmt.Sprintf("%.0f %v %.0f %v", rates[0].Rate, rates[0].Stopped, rates[1].Rate, rates[2].Stopped), "0 true 95 false")
}

// catchingUp is a node whose shards are stale until each has been read once.
type catchingUp struct {
	*querytest.Node
	reads int
}

func (n *catchingUp) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	n.Parts[i].AsOf = hop.At(querytest.Now)
	if n.reads++; n.reads <= len(n.Parts) {
		n.Parts[i].AsOf = ago(20)
	}
	n.Node.ReadShard(i, q, done)
}

func TestAStaleAnswerHasNoLatestRateThoughTheNodeHasCaughtUpSince(t *testing.T) {
	n := &catchingUp{Node: newShop()}
	n.Add(0, ago(200), 2000, "cart", "checkout")
	e := New(Config{Node: n, Host: n, Now: func() time.Time { return querytest.Now }})
	a := ask(t, func(done func(*api.EdgesAnswer, *api.Error)) {
		e.Edges(EdgeFilter{Filter: Filter{Callee: "checkout", Latest: true}}, done)
	})
	if !a.Stale || len(a.Edges) != 1 || a.Edges[0].Latest != nil {
		t.Errorf("stale is %v, with the edges %+v", a.Stale, a.Edges)
	}
}
