package query

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

// A changingNode calls before ahead of each read of a shard, which fails with its error.
type changingNode struct {
	*querytest.Node
	before func() error
}

func (n changingNode) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	if err := n.before(); err != nil {
		done(shard.Part{}, err)
		return
	}
	n.Node.ReadShard(i, q, done)
}

func (n changingNode) engine() *Engine {
	return New(Config{Node: n, Host: n, Now: func() time.Time { return querytest.Now }})
}

// disagreement says how a row differs from the edges of its answer. A row at a virtual IP has the failures of its edge.
// Any other has all its pair's flows, unless it is listed for its part in such a row.
func disagreement(a *api.EdgesAnswer, row api.Failing, changing bool) string {
	if row.Outage != "" || row.Front && changing {
		return ""
	}
	var flows, failed int64
	for _, e := range a.Edges {
		if e.Caller == row.Caller && e.Callee == row.Callee && (row.Front && slices.Equal(e.Via, row.Via) || !row.Front && e.Confirmed == row.Confirmed) {
			flows, failed = flows+e.Flows, failed+e.Failed
		}
	}
	beside := slices.ContainsFunc(a.Failing, func(f api.Failing) bool { return f.Caller == row.Caller && slices.Contains(f.Targets, row.Callee) })
	if row.Front && flows > 0 && row.Failed != failed || !row.Front && !beside && (row.Flows != flows || row.Failed != failed) {
		return fmt.Sprintf("%+v, but its edges have %d/%d", row, failed, flows)
	}
	return ""
}

// A victim has its outage's counts, and a row at a virtual IP those of a later read.
func TestFailingRowsCountTheAnswersOwnEdgesWhileFlowsCome(t *testing.T) {
	paths := [][]string{{"web", "shop/vip"}, {"web", "shop/orders"}, {"web", "gw", "shop/orders"}, {"web", "lb"}, {"web", "gw", "lb"}}
	rows := 0
	for seed := range uint64(150) {
		for _, f := range append([]Filter{{Callee: "gw"}, {Callee: "lb"}, {Callee: "shop/vip"}}, everyView...) {
			random, n := rand.New(rand.NewPCG(seed, 0)), newFronted()
			giveRole(n, "lb", api.RoleProxy)
			add := func(at int) {
				path, flows := paths[random.IntN(len(paths))], int64(10)<<(3*random.IntN(3))
				row := n.Add(random.IntN(3), ago(at), flows, path...)
				if row.Unresolved = path[len(path)-1] == "lb"; path[1] == "shop/vip" && at > 100 {
					row.Port = 80 // The way then has two targets, which lead to one service.
				}
				if random.IntN(2) == 0 && row.Port == 0 {
					row.Fail(10)
				}
			}
			for range 8 {
				add([]int{200, 60, 10}[random.IntN(3)])
			}
			e := changingNode{n, func() error {
				if seed%2 == 0 && random.IntN(3) == 0 {
					add(10)
				}
				return nil
			}}.engine()
			a := ask(t, func(done func(*api.EdgesAnswer, *api.Error)) { e.Edges(EdgeFilter{Filter: f}, done) })
			for _, row := range a.Failing {
				if rows++; disagreement(a, row, seed%2 == 0) != "" {
					t.Errorf("seed %d, %q to %q: %s", seed, f.Caller, f.Callee, disagreement(a, row, false))
				}
			}
		}
	}
	if rows < 500 {
		t.Errorf("only %d rows were checked", rows)
	}
}

func TestAnAnswerIsPartialIfAReadThatFailedCouldChangeIt(t *testing.T) {
	n := newFronted()
	giveRole(n, "lb", api.RoleProxy)
	for at := 600; at > 0; at -= 10 {
		failed := map[int]int64{250: 1, 200: 1, 150: 1, 100: 1, 60: 1, 30: 40, 20: 40, 10: 40}[at] // Only a series tells the strays from the outage.
		n.Add(0, ago(at), 50, "web", "db").Fail(failed)
		n.Add(1, ago(at), 50, "web", "lb", "db")
		relayed(n, at, 50, "lb", "db").Fail(failed)
		n.Add(2, ago(at), map[bool]int64{false: 5, true: 90}[at <= 300], "app", "db")
	}
	f := Filter{Callee: "db"}
	pair := Filter{Caller: "web", Callee: "db"}
	for name, question := range map[string]func(*Engine) any{
		"edges": func(e *Engine) any {
			return ask(t, func(done func(*api.EdgesAnswer, *api.Error)) { e.Edges(EdgeFilter{Filter: f}, done) })
		},
		"blast": func(e *Engine) any {
			return ask(t, func(done func(*api.BlastAnswer, *api.Error)) { e.Blast(BlastFilter{Filter: f, Depth: 3}, done) })
		},
		"changes": func(e *Engine) any {
			return ask(t, func(done func(*api.ChangesAnswer, *api.Error)) {
				e.Changes(Comparison{Filter: f, Factor: DefaultFactor}, done)
			})
		},
		"explain": func(e *Engine) any {
			return ask(t, func(done func(*api.ExplainAnswer, *api.Error)) { e.Explain(pair, done) })
		},
		"path": func(e *Engine) any {
			return ask(t, func(done func(*api.PathAnswer, *api.Error)) { e.Path(pair, nil, done) })
		},
		"failing": func(e *Engine) any {
			return ask(t, func(done func(*api.FailingAnswer, *api.Error)) { e.Failing(Filter{}, done) })
		},
	} {
		answer := func(failing int) (text string, partial bool, reads int) {
			data, err := json.Marshal(question(changingNode{n, func() error {
				if reads++; reads == failing {
					return errors.New("no replica answers")
				}
				return nil
			}}.engine()))
			var labels api.Coverage
			if err = errors.Join(err, json.Unmarshal(data, &labels)); err != nil {
				t.Fatal(err)
			}
			return string(data), labels.Partial, reads
		}
		whole, partial, reads := answer(0)
		want(t, partial, "false")
		for failing := 1; failing <= reads; failing++ {
			if got, partial, _ := answer(failing); got != whole && !partial {
				t.Errorf("%s: without read %d of %d the answer differs, and is not partial", name, failing, reads)
			}
		}
	}
}
