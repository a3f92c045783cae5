package query

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

func radiusOf(t *testing.T, n *querytest.Node, f BlastFilter) *api.BlastAnswer {
	t.Helper()
	return ask(t, func(done func(*api.BlastAnswer, *api.Error)) { engineOf(n).Blast(f, done) })
}

func ranked(a *api.BlastAnswer) (lines []string) {
	for _, d := range a.Ranked.Services {
		lines = append(lines, fmt.Sprintf("%s:%.0f%%%s", strings.Join(d.Path, ">"), 100*d.Dependence, d.Trouble))
	}
	return lines
}

func jobs(n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint("job-", i))
	}
	return names
}

func TestBlastRadiusPutsVictimsFirstAndFoldsWhatLiesBeyondAHub(t *testing.T) {
	n := querytest.New(3, append(jobs(30), "db", "dns", "orders", "cart", "web", "cron", "audit", "logs")...)
	n.Add(0, ago(200), 900, "dns", "db")
	n.Add(0, ago(200), 80, "orders", "db")
	n.Add(0, ago(200), 20, "orders", "dns")
	n.Add(1, ago(200), 50, "cart", "orders")
	n.Add(1, ago(200), 5, "cart", "dns")
	n.Add(1, ago(200), 45, "cart", "logs")
	n.Add(1, ago(200), 45, "web", "logs")
	n.Add(1, ago(200), 50, "web", "cart") // Its shortest path is through the hub.
	n.Add(1, ago(200), 5, "web", "dns")
	n.Add(2, ago(900), 10, "audit", "db")
	n.Add(2, ago(10), 10, "audit", "db").Fail(10)
	n.Add(2, ago(200), 990, "audit", "logs")
	n.Add(2, ago(900), 1, "cron", "db")
	for _, job := range jobs(30) {
		n.Add(0, ago(200), 1000, job, "dns")
		n.Add(0, ago(200), 48_500, job, "logs")
	}
	n.Add(0, ago(200), 59_000, "job-3", "dns") // No hub hides a service that depends on it so much.
	n.Add(1, ago(10), 500, "job-7", "dns").Fail(500)

	f := BlastFilter{Filter: Filter{Callee: "db"}, Depth: 3}
	a := radiusOf(t, n, f)
	want(t, ranked(a), "[audit>db:1%failing cron>db:0%quiet dns>db:100% orders>db:80% job-3>dns>db:55% cart>orders>db:40% web>cart>orders>db:20%]")
	hub := a.Ranked.Hubs[0]
	want(t, fmt.Sprint(hub.Path, hub.Beyond, hub.FailingBeyond, a.Ranked.BeyondHubs, a.Ranked.Depths), "[dns db] 29 1 29 [4 31 1]")

	f.Distance = 3
	want(t, ranked(radiusOf(t, n, f)), "[web>cart>orders>db:20%]")
	f.Distance, f.Match = 0, "ORD"
	want(t, len(ranked(radiusOf(t, n, f))), "3")
	f.Match = "job-7"
	want(t, ranked(radiusOf(t, n, f)), "[job-7>dns>db:3%failing]")
}

func callersWithin(calls map[[2]string]bool, root string, depth int) []string {
	reached := map[string]bool{root: true}
	for range depth {
		before := maps.Clone(reached)
		for call := range calls {
			if before[call[1]] {
				reached[call[0]] = true
			}
		}
	}
	delete(reached, root)
	return slices.Sorted(maps.Keys(reached))
}

func TestRankingHasEveryServiceOfTheRadiusOnceAndByRealCalls(t *testing.T) {
	for seed := range uint64(60) {
		random, names := rand.New(rand.NewPCG(seed, 1)), jobs(60)
		n, calls := querytest.New(2, names...), map[[2]string]bool{}
		for range 150 {
			caller, callee := names[random.IntN(60)], names[random.IntN(1+random.IntN(2)*59)]
			row := n.Add(random.IntN(2), ago([]int{10, 200, 200, 200, 900}[random.IntN(5)]), 1+random.Int64N(100), caller, callee)
			if calls[[2]string{caller, callee}] = true; random.IntN(8) == 0 {
				row.Fail(row.Flows)
			}
		}
		f := BlastFilter{Filter: Filter{Callee: names[1+random.IntN(9)], Match: "job"}, Depth: 1 + random.IntN(5)}
		a := radiusOf(t, n, f)
		var got, all []string
		for _, d := range slices.Concat(a.Confirmed, a.Doubtful) {
			all = append(all, d.Service)
		}
		for _, d := range a.Ranked.Services {
			got = append(got, d.Service)
			for i := range d.Depth {
				if !calls[[2]string(d.Path[i:])] || slices.Contains(d.Path[i+1:], d.Path[i]) || d.Depth > f.Depth || d.Path[d.Depth] != f.Callee {
					t.Fatalf("seed %d: %v is no path to %s", seed, d.Path, f.Callee)
				}
			}
		}
		within := callersWithin(calls, f.Callee, f.Depth)
		if slices.Sort(got); !slices.Equal(got, within) || !slices.Equal(slices.Sorted(slices.Values(all)), within) {
			t.Fatalf("seed %d: ranked %v and listed %v, want %v", seed, got, all, within)
		}
		f.Match = ""
		if r := radiusOf(t, n, f).Ranked; r.Total+r.BeyondHubs != len(all) {
			t.Fatalf("seed %d: %d listed and %d folded, of %d", seed, r.Total, r.BeyondHubs, len(all))
		}
	}
}

func TestBlastRadiusRanksALikelyRealCallerByItsShareAndFoldsLikelyGhosts(t *testing.T) {
	n := querytest.New(1, "db", "orders", "coupons", "thumbnails", "tv", "cart", "web")
	n.Add(0, ago(200), 900, "orders", "db")
	n.Add(0, ago(10), 1, "coupons", "db")
	n.Add(0, ago(200), 99, "coupons", "web")
	n.Add(0, ago(10), 500, "thumbnails", "db").Fail(500) // Its true owner is the victim.
	n.Add(0, ago(200), 5, "tv", "thumbnails")
	n.Add(0, ago(10), 5, "cart", "db") // A ghost must not hide a real path.
	n.Add(0, ago(200), 5, "cart", "orders")
	n.Verdicts.Judging, n.Verdicts.Whole = true, true
	for _, label := range []struct {
		caller    string
		explained uint32
	}{{"coupons", 0}, {"thumbnails", 500}, {"cart", 5}} {
		n.Verdicts.Add(n.ID(label.caller), n.ID("db"), n.ID("db"), label.explained)
	}
	f := BlastFilter{Filter: Filter{Callee: "db"}, Depth: 3}
	a := radiusOf(t, n, f)
	want(t, ranked(a), "[orders>db:100% cart>orders>db:50% coupons>db:1%]")
	want(t, fmt.Sprintln(a.Ranked.Services[2].Likely, a.Ranked.LikelyGhosts), "real 2\n")
	want(t, a.Failing[0].Likely, "ghost")
	var labels []string
	for _, d := range a.Doubtful {
		labels = append(labels, d.Service+":"+string(d.Likely))
	}
	want(t, labels, "[thumbnails:ghost coupons:real tv:ghost]")
	f.Ghosts = true
	want(t, ranked(radiusOf(t, n, f)), "[thumbnails>db:100% tv>thumbnails>db:100%]")
}

func TestAGoodDirectCallHidesNoTroubleFurtherOut(t *testing.T) {
	n := newShop()
	for _, at := range []int{200, 10} {
		n.Add(0, ago(at), 100, "cart", "checkout").Fail(100)
		n.Add(0, ago(at), 100, "web", "cart").Fail(100)
		n.Add(0, ago(at), 1, "web", "checkout")
	}
	want(t, troubleIn(t, n, "checkout"), "failing")
}
