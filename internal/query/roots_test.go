package query

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

func failingOf(t *testing.T, n *querytest.Node, f Filter) *api.FailingAnswer {
	t.Helper()
	return ask(t, func(done func(*api.FailingAnswer, *api.Error)) { engineOf(n).Failing(f, done) })
}

const graphSize = 9

// dueRoots describes each failing service, given whose calls fail, and counts the roots that are in a cycle.
func dueRoots(names []string, reaches [graphSize][graphSize]bool, callers [graphSize]int) (due []string, cycles int) {
	for i := range graphSize * graphSize * graphSize {
		through, from, to := i/graphSize/graphSize, i/graphSize%graphSize, i%graphSize
		reaches[from][to] = reaches[from][to] || reaches[from][through] && reaches[through][to]
	}
	for s := range graphSize {
		root := true
		for other := range graphSize {
			root = root && (!reaches[s][other] || reaches[other][s])
		}
		if callers[s] > 0 {
			due = append(due, fmt.Sprint(names[s], " ", root, " ", callers[s]))
		}
		if root && reaches[s][s] {
			cycles++
		}
	}
	return due, cycles
}

func TestARootIsReachedBackByEveryServiceThatItFailsToReach(t *testing.T) {
	var names []string
	for i := range graphSize {
		names = append(names, fmt.Sprint("s", i))
	}
	cycles := 0
	for seed := range uint64(200) {
		random, n := rand.New(rand.NewPCG(seed, 0)), querytest.New(3, names...)
		var reaches [graphSize][graphSize]bool
		var callers [graphSize]int
		for range 30 {
			from, to := random.IntN(graphSize), random.IntN(graphSize)
			if from == to || slices.ContainsFunc(n.Parts[0].Rows, func(r querytest.Row) bool {
				return r.Pair.Caller() == n.ID(names[from]) && r.Pair.Callee() == n.ID(names[to])
			}) {
				continue
			}
			n.Add(0, ago(200), 100, names[from], names[to]).Fail(2)
			failed := int64(2)
			if random.Uint64N(10) < seed%5 {
				failed, reaches[from][to] = 100, true
				callers[to]++
			}
			n.Add(1, ago(10), 100, names[from], names[to]).Fail(failed)
		}
		due, inCycles := dueRoots(names, reaches, callers)
		got := []string{}
		cycles += inCycles
		a := failingOf(t, n, Filter{})
		for i, s := range a.Services {
			if got = append(got, fmt.Sprint(s.Service, " ", s.Root, " ", s.Callers)); i > 0 && s.Root && !a.Services[i-1].Root {
				t.Errorf("seed %d: the root %s is not among the first", seed, s.Service)
			}
		}
		if slices.Sort(got); !slices.Equal(got, due) {
			t.Fatalf("seed %d: %v, want %v", seed, got, due)
		}
	}
	if cycles == 0 {
		t.Error("no root was in a cycle")
	}
}

func TestFailingFollowsFrontsAndRelaysAndLeavesOutGhosts(t *testing.T) {
	n := newFronted()
	giveRole(n, "lb", api.RoleProxy)
	n.Add(0, ago(250), 10, "web", "shop/orders")
	for at := 200; at > 0; at -= 10 {
		n.Add(0, ago(at), 10, "shop/orders", "lb", "db")
		if relay := relayed(n, at, 10, "lb", "db"); at <= 60 {
			relay.Fail(10)
			on(80, n.Add(0, ago(at+10), 10, "web", "shop/vip")).Fail(10)
		}
		n.Add(0, ago(at), 10, "app", "gw", "shop/search")
		relayed(n, at, 20, "gw", "shop/search").Fail(10) // With no log, nothing shows that these are health checks of a spare.
	}
	n.Add(0, ago(10), 50, "db", "app").Fail(50) // It may be a ghost.
	var got []any
	for _, s := range failingOf(t, n, Filter{}).Services {
		got = append(got, s.Service, s.Root, s.Victims, s.Failed, s.Since.Sub(querytest.Now), s.Needs, s.RejectedAt)
	}
	want(t, got, "[shop/search true [app] 200 -3m20s [] [] db true [shop/orders] 60 -1m0s [] [] shop/orders false [web] 60 -1m10s [db] [shop/vip]]")
	a := failingOf(t, n, Filter{Limit: 1})
	want(t, []int{a.Total, len(a.Services)}, "[3 1]")
	want(t, a.ConnectionsOnly, "true")
}

func TestAPathHasTheLeastDoubtAndThenTheFewestCalls(t *testing.T) {
	n := newShop()
	n.Add(0, ago(200), 10, "web", "gw", "cart")
	n.Add(0, ago(200), 10, "cart", "checkout")
	n.Add(0, ago(10), 10, "web", "checkout")
	n.Add(0, ago(10), 10, "mobile", "web")
	for caller, due := range map[string]string{
		"web": "[[web cart checkout] confirmed 2 []]", "mob*": "[[mobile web checkout] unconfirmed 2 []]", "search": "[[]  0 [leases_pending]]", "nobody": "[[]  0 [unknown_service leases_pending]]",
	} {
		a := ask(t, func(done func(*api.PathAnswer, *api.Error)) {
			engineOf(n).Path(Filter{Caller: caller, Callee: "checkout"}, nil, done)
		})
		if want(t, []any{a.Path, a.Certainty, len(a.Calls), codes(a.Warnings)}, due); caller == "web" {
			want(t, a.Calls[0].Edges[0].Via, "[gw]")
		}
	}
}
