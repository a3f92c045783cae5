package query

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

// stopsCounter counts the questions about stops.
type stopsCounter struct {
	*querytest.Node
	asked *int
}

func (n stopsCounter) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	if i == 0 && q.Kind == shard.Stops {
		*n.asked++
	}
	n.Node.ReadShard(i, q, done)
}

// A longer range, which has the same flows, reads each middlebox's stops by themselves.
func TestOneReadingOfAllStopsGivesWhatOneForEachMiddleboxDoes(t *testing.T) {
	for seed := range uint64(40) {
		random, names := rand.New(rand.NewPCG(seed, 0)), []string{"db"}
		for i := range 8 {
			names = append(names, fmt.Sprint("proxy-", i), fmt.Sprint("app-", i))
		}
		n := querytest.New(3, names...)
		some := func(kind string) string { return fmt.Sprint(kind, "-", random.IntN(8)) }
		for i := range 8 {
			if giveRole(n, fmt.Sprint("proxy-", i), api.RoleProxy); i < manyMiddleboxes {
				relayed(n, 200, 10, fmt.Sprint("proxy-", i), "db")
			}
			relayed(n, []int{10, 200, 1800}[random.IntN(3)], 10, some("proxy"), some("proxy"))
			n.Add(random.IntN(3), ago(10), 10, some("app"), some("proxy")).Unresolved = true
			n.Add(random.IntN(3), ago(200), 10, some("app"), some("proxy")).Unresolved = true
		}
		for i := range n.Parts {
			passed, aside := shard.NewPair(n.ID(some("app")), n.ID(some("proxy"))), shard.NewPair(n.ID(some("proxy")), n.ID("db"))
			n.Parts[i].Passed, n.Parts[i].SetAside = []shard.Pair{passed}, []shard.Pair{aside}
		}
		possible := func(seconds int) (_ []api.PossibleCaller, reads int) {
			e := engineOf(n)
			e.cfg.Node = stopsCounter{n, &reads}
			f := EdgeFilter{Filter: Filter{Callee: "db", Range: Range{From: ago(seconds).UTC()}}}
			return ask(t, func(done func(*api.EdgesAnswer, *api.Error)) { e.Edges(f, done) }).PossibleCallers, reads
		}
		got, reads := possible(300)
		plain, plainReads := possible(900)
		if len(got) == 0 || !reflect.DeepEqual(got, plain) || reads != 1 || plainReads < manyMiddleboxes {
			t.Errorf("seed %d: %d reads gave %v, and %d gave %v", seed, reads, got, plainReads, plain)
		}
	}
}
