package query

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

// A churn changes the calls that web makes to a front whose route moves, and to a proxy whose backends do.
type churn struct {
	*querytest.Node
	random *rand.Rand
}

var (
	churnedBackends = []string{"db", "shop/orders", "shop/search"}
	churnedWindows  = []int{60, 40, 20, 10} // All are open.
)

func newChurn(seed uint64) churn {
	c := churn{newFronted(), rand.New(rand.NewPCG(seed, 1))}
	giveRole(c.Node, "lb", api.RoleProxy)
	c.Lease(api.Event{Kind: api.Route, Time: ago(30).UTC(), Service: "shop/vip", Port: 80, Backend: "shop/search", BackendPort: 80})
	for i, backend := range churnedBackends {
		c.carry(280-40*i, backend)
		c.refuse(270 - 40*i)
	}
	for range 12 {
		c.change()
	}
	return c
}

func (c churn) carry(at int, backend string) {
	c.Add(c.random.IntN(3), ago(at), 1, "app", "lb", backend)
	relayed(c.Node, at, 1, "lb", backend)
}

// refuse adds so many failures that any part of them is listed.
func (c churn) refuse(at int) {
	path := [][]string{{"web", "lb"}, {"web", "gw", "lb"}, {"web", "shop/vip"}}[c.random.IntN(3)]
	failed := 100 * (1 + c.random.Int64N(5))
	row := c.Add(c.random.IntN(3), ago(at), failed+c.random.Int64N(3), path...)
	if row.Unresolved = path[len(path)-1] == "lb"; !row.Unresolved {
		row.Port = 80
	}
	row.Fail(failed)
}

func (c churn) change() {
	at := churnedWindows[c.random.IntN(len(churnedWindows))]
	switch c.random.IntN(4) {
	case 0:
		c.carry(at, churnedBackends[c.random.IntN(len(churnedBackends))])
	case 1: // A late lease or a proxy's first hop takes flows to other ways.
		s := &c.Parts[c.random.IntN(3)]
		s.Rows = slices.DeleteFunc(s.Rows, func(row querytest.Row) bool { return row.First == ago(at).Window() })
	default:
		c.refuse(at)
	}
}

func TestRowsShareOutTheAnswersOwnFailuresWhileTargetsAndCountsChange(t *testing.T) {
	split := 0
	for seed := range uint64(60) {
		for _, f := range []Filter{{}, {Caller: "web"}, {Callee: "lb"}, {Callee: "gw"}, {Callee: "shop/*"}} {
			c, reads := newChurn(seed), 0
			e := changingNode{c.Node, func() error {
				if reads++; seed%3 == 0 && reads > 12 && c.random.IntN(10) == 0 {
					return errors.New("no replica answers")
				}
				c.change()
				return nil
			}}.engine()
			a := ask(t, func(done func(*api.EdgesAnswer, *api.Error)) { e.Edges(EdgeFilter{Filter: f}, done) })
			for _, edge := range a.Edges {
				rows := slices.DeleteFunc(slices.Clone(a.Failing), func(row api.Failing) bool {
					return row.Caller != edge.Caller || row.Callee != edge.Callee || !slices.Equal(row.Via, edge.Via)
				})
				var failed int64
				for _, row := range rows {
					if failed += row.Failed; row.RecentFailed > row.Failed || row.RecentFlows-row.RecentFailed > row.Flows-row.Failed || row.Flows > edge.Flows {
						t.Errorf("seed %d, %q to %q: %+v, but its edge has %d flows", seed, f.Caller, f.Callee, row, edge.Flows)
					}
				}
				if split += len(rows) / 2; failed != edge.Failed {
					t.Errorf("seed %d, %q to %q: %d rows have %d failures of %+v", seed, f.Caller, f.Callee, len(rows), failed, edge)
				}
			}
		}
	}
	if split < 200 {
		t.Errorf("only %d edges had several rows", split)
	}
}

func TestFailuresThatASecondReadLacksHaveAnUncertainTarget(t *testing.T) {
	n, reads := newFronted(), 0
	giveRole(n, "lb", api.RoleProxy)
	for i, at := range []int{280, 260, 240, 200, 20} {
		backend := churnedBackends[i%3]
		n.Add(0, ago(at), 1, "app", "lb", backend)
		relayed(n, at, 1, "lb", backend)
	}
	for i, at := range []int{230, 50, 10} {
		row := n.Add(1, ago(at), int64(10+i), "web", "lb")
		row.Unresolved = true
		row.Fail(row.Flows)
	}
	e := changingNode{n, func() error {
		if reads++; reads == len(n.Parts)+1 {
			n.Parts[1].Rows = n.Parts[1].Rows[:2]
		}
		return nil
	}}.engine()
	var rows []string
	for _, row := range ask(t, func(done func(*api.EdgesAnswer, *api.Error)) { e.Edges(EdgeFilter{}, done) }).Failing {
		rows = append(rows, fmt.Sprint(row.Failed, row.Targets, row.Uncertain))
	}
	slices.Sort(rows)
	want(t, rows, "[10 [shop/search] false 11 [db] false 12 [db shop/orders] true]")
}
