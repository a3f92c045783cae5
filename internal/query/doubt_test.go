package query

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

func blastOf(t *testing.T, n *querytest.Node, f Filter) *api.BlastAnswer {
	t.Helper()
	return ask(t, func(done func(*api.BlastAnswer, *api.Error)) {
		engineOf(n).Blast(BlastFilter{Filter: f, Depth: DefaultDepth}, done)
	})
}

func showPaths(list []api.Dependent) (paths []string) {
	for _, d := range list {
		paths = append(paths, strings.Join(d.Path, ">")+":"+string(d.Certainty))
	}
	return paths
}

func showFailing(list []api.Failing) (lines []string) {
	for _, f := range list {
		lines = append(lines, fmt.Sprintf("%s:%d/%d since %.0f", f.Caller, f.Failed, f.Flows, querytest.Now.Sub(f.Since).Seconds()))
	}
	return lines
}

func TestTimeThatNobodyWatchedIsNoAllClear(t *testing.T) {
	n := newShop()
	n.Control.WatchedSpans, n.Control.WatchingFrom = []control.Span{{From: ago(2000), To: ago(1000)}}, ago(610)
	n.Add(0, ago(5), 1, "cart", "checkout")
	for _, c := range []struct {
		name     string
		from, to int
		warned   bool
		seconds  float64
	}{
		{"watched throughout", 300, 0, false, 299},
		{"from the window in which the probe began", 610, 0, false, 609},
		{"a clock that is a little fast", 300, -10, false, 299},
		{"a month of a young cluster", 30 * 86400, 0, true, 1609},
		{"before the first window", 3000, 2000, true, 0},
		{"between two probes", 900, 700, true, 0},
		{"over a gap", 1100, 500, true, 210},
		{"into the future", 300, -11, true, 299},
		{"all in the future", -600, -900, true, 0},
	} {
		a := edgesOf(t, n, Filter{Callee: "checkout", Range: Range{From: ago(c.from).UTC(), To: ago(c.to).UTC()}})
		if warned := strings.Contains(fmt.Sprint(codes(a.Warnings)), "not_observed"); warned != c.warned || a.WatchedSeconds != c.seconds {
			t.Errorf("%s: %v s watched, and %v", c.name, a.WatchedSeconds, a.Warnings)
		}
	}

	a := edgesOf(t, n, Filter{Range: Range{From: ago(630).UTC(), To: ago(590).UTC()}})
	want(t, a.Warnings[0].Message, "Part of the range had no probe. Callers and rates are those of the time that was watched: 2027-01-05T02:49:50Z to 2027-01-05T02:50:10Z.")
	want(t, []bool{a.Windows[0].Unwatched, a.Windows[1].Unwatched, a.Windows[2].Unwatched, a.Windows[3].Unwatched}, "[true true false false]")
}

func TestStatusDoesNotNagAYoungCluster(t *testing.T) {
	n := newShop()
	n.Control.WatchingFrom = ago(60)
	want(t, ask(t, engineOf(n).Status).Warnings, "[]")
}

func TestEmptyListOverOpenWindowsAwaitsItsLeases(t *testing.T) {
	n := newShop()
	n.Add(0, ago(20), 5, "cart", "search") // Checkout has taken that address, and the lease is late.
	n.Add(0, ago(20), 5, "gw", "search").Relay = true
	empty := Filter{Callee: "checkout"}
	hops := ask(t, func(done func(*api.HopsAnswer, *api.Error)) { engineOf(n).Hops(empty, done) })
	for _, c := range []api.Coverage{edgesOf(t, n, empty).Coverage, edgesOf(t, n, Filter{Caller: "checkout"}).Coverage, blastOf(t, n, empty).Coverage, hops.Coverage} {
		want(t, c.Warnings, "[{leases_pending Nothing was found, but a late lease may still move flows here from 2027-01-05T02:58:20Z on. That will be known at about 2027-01-05T03:01:40Z.}]")
	}
	n.Add(0, ago(20), 5, "web", "web")
	want(t, codes(blastOf(t, n, Filter{Callee: "web"}).Warnings), "[leases_pending]")
	for _, f := range []Filter{{Callee: "search"}, {Caller: "gw"}, {Callee: "checkout", Range: Range{To: ago(100).UTC()}}} {
		want(t, edgesOf(t, n, f).Warnings, "[]")
	}
}

func TestOutageDoesNotHideItsVictims(t *testing.T) {
	n := querytest.New(3, "checkout", "cart", "search", "web", "mobile", "gw", "scraper", "tv", "old")
	n.Add(0, ago(20), 1, "scraper", "checkout")
	n.Add(1, ago(900), 1, "scraper", "checkout")
	n.Add(1, ago(900), 9, "cart", "checkout")
	n.Add(2, ago(400), 9, "cart", "gw", "checkout")
	n.Add(0, ago(500), 9, "search", "checkout")
	n.Add(0, ago(4000), 9, "old", "checkout")
	n.Add(0, ago(200), 9, "web", "cart")
	n.Add(0, ago(350), 9, "tv", "web")

	a := edgesOf(t, n, Filter{Callee: "checkout"})
	want(t, a.QuietCallers, fmt.Sprintf("[{cart  [gw] %v} {search  [] %v}]", ago(390).UTC(), ago(490).UTC()))
	a = edgesOf(t, n, Filter{Callee: "checkout", Limit: 1})
	want(t, []int{len(a.QuietCallers), a.TotalQuiet, a.Total}, "[1 2 1]")
	b := blastOf(t, n, Filter{Callee: "checkout"})
	want(t, showPaths(b.Confirmed), "[scraper>checkout:confirmed]")
	want(t, showPaths(b.Doubtful), "[cart>checkout:quiet search>checkout:quiet web>cart>checkout:quiet tv>web>cart>checkout:quiet]")
}

func TestAnswersSaySinceWhenAServiceHasNoReadyWorkloads(t *testing.T) {
	n := newShop()
	n.Add(0, ago(290), 1, "cart", "checkout")
	n.Lease(api.Event{Kind: api.Unready, Time: ago(200).UTC(), Service: "checkout"})
	f := Filter{Callee: "checkout"}
	a := edgesOf(t, n, f)
	want(t, []any{a.UnreadySince, blastOf(t, n, f).UnreadySince, codes(a.Warnings)}, fmt.Sprint([]any{ago(200).UTC(), ago(200).UTC(), "[no_ready_workloads]"}))
	want(t, edgesOf(t, n, Filter{Callee: "checkout", Range: Range{To: ago(200).UTC()}}).Warnings, "[]")
	n.Lease(api.Event{Kind: api.Ready, Time: ago(30).UTC(), Service: "checkout"})
	want(t, edgesOf(t, n, f).Warnings, "[]")
}

func TestCallersFollowedPastAProxysNewHopStayPossibleThere(t *testing.T) {
	n := newShop()
	n.Add(0, ago(20), 9, "cart", "lb", "checkout")
	n.Add(0, ago(20), 8, "lb", "checkout").Relay = true
	n.Add(0, ago(20), 1, "lb", "search").Relay = true
	n.Add(0, ago(200), 1, "search", "web")
	n.Parts[0].SetAside = []shard.Pair{shard.NewPair(n.ID("lb"), n.ID("search"))}
	n.Parts[1].Passed = []shard.Pair{shard.NewPair(n.ID("cart"), n.ID("lb"))}

	want(t, showPossible(edgesOf(t, n, Filter{Callee: "search"}).PossibleCallers), "[{cart lb}]")
	want(t, showPossible(edgesOf(t, n, Filter{Callee: "checkout"}).PossibleCallers), "[]")
	want(t, showPaths(blastOf(t, n, Filter{Callee: "web"}).Doubtful), "[cart>search>web:possible]")
}

func TestWhoIsFailingAndSinceWhen(t *testing.T) {
	n := newShop()
	steady(n, "cart", 300, 130, 100, 2) // A few always fail.
	steady(n, "cart", 130, 120, 100, 20)
	steady(n, "cart", 120, 0, 300, 300)
	steady(n, "web", 300, 0, 100, 30)
	steady(n, "search", 300, 0, 1000, 20)
	steady(n, "mobile", 40, 0, 1, 1)
	const failing = "[cart:3620/3700 since 130 web:900/3000 since 300 mobile:4/4 since 40]"

	f := Filter{Callee: "checkout", Range: Range{Since: 5 * time.Minute}}
	a, b := edgesOf(t, n, f), blastOf(t, n, f)
	for _, list := range [][]api.Failing{a.Failing, b.Failing, changesOf(t, n, f).Failing} {
		want(t, showFailing(list), failing)
	}
	want(t, []int64{a.Failed, a.Edges[0].Failed, b.Confirmed[0].Failed}, "[5158 600 600]")
	hops := ask(t, func(done func(*api.HopsAnswer, *api.Error)) { engineOf(n).Hops(f, done) })
	want(t, []int64{hops.Failed, hops.Hops[0].Failed}, "[5158 600]")
}
