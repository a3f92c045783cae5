package query

import (
	"reflect"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

// midMove is a node caught in a move, which gives a ghost's flows to the real caller.
// The shards in moved have applied it.
type midMove struct {
	*querytest.Node
	after   *querytest.Node
	moved   [3]bool
	forgets bool // They can't leave it out.
}

func (n midMove) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	from, moves := n.Node, shard.Moves{4, 0}
	if later := (shard.Moves{4, 7}); n.moved[i] && (n.forgets || q.Moves == nil || !later.Beyond(q.Moves)) {
		from, moves = n.after, later
	}
	from.ReadShard(i, q, func(part shard.Part, err error) {
		part.Moves = moves
		done(part, err)
	})
}

func TestFlowsThatAreBeingMovedCountOnce(t *testing.T) {
	before, after := querytest.New(3, "checkout", "ghost", "cart"), querytest.New(3, "checkout", "ghost", "cart")
	before.Add(0, ago(10), 9, "ghost", "checkout")
	after.Add(1, ago(10), 9, "cart", "checkout")
	for _, c := range []struct {
		moved   [3]bool
		forgets bool
		want    string
	}{
		{[3]bool{true, false, false}, false, "[9 ghost false]"},
		{[3]bool{false, true, true}, false, "[9 ghost false]"},
		{[3]bool{true, true, false}, false, "[9 ghost false]"},
		{[3]bool{true, true, true}, false, "[9 cart false]"},
		{[3]bool{false, true, true}, true, "[9 cart true]"},
	} {
		var a *api.EdgesAnswer
		New(Config{Node: midMove{before, after, c.moved, c.forgets}, Host: before}).
			Edges(EdgeFilter{}, func(got *api.EdgesAnswer, _ *api.Error) { a = got })
		want(t, []any{a.Flows, a.Edges[0].Caller, a.Partial}, c.want)
	}
}

func TestASpareCoreChangesNoAnswer(t *testing.T) {
	n := querytest.New(3, "checkout", "cart", "search", "web")
	for i, caller := range []string{"cart", "search", "web"} {
		n.Add(i, ago(10), 100<<i, caller, "checkout")
		n.Add(i, ago(400), 30, caller, "checkout")
	}
	changes := func(cfg Config) *api.ChangesAnswer {
		answer := make(chan *api.ChangesAnswer, 1)
		New(cfg).Changes(Comparison{Factor: DefaultFactor}, func(a *api.ChangesAnswer, _ *api.Error) { answer <- a })
		return <-answer
	}
	alone := changes(Config{Node: n, Host: n})
	split := changes(Config{Node: n, Host: n, Resume: func(f func()) { go f() }, Cores: func() int { return 3 }})
	if alone.Doubtful.TotalChanged != 3 || !reflect.DeepEqual(alone, split) {
		t.Fatalf("got %+v, and on one core %+v", split, alone)
	}
}

// fallingBack is midMove, with a first shard that each time is read from an older replica.
// The last of those is not settled, while the other shards are, and so name no moves.
type fallingBack struct {
	midMove
	asks *int
}

func (n fallingBack) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	n.midMove.ReadShard(i, q, func(part shard.Part, err error) {
		if part.Moves = nil; i == 0 {
			*n.asks++
			if part.Final = q.Final - 1; *n.asks == maxAsks {
				part.Moves = shard.Moves{0}
			}
		}
		done(part, err)
	})
}

func TestAPartThatIsSettledDoesNotAddUpWithOneThatIsNot(t *testing.T) {
	before, after := querytest.New(3, "checkout", "ghost", "cart"), querytest.New(3, "checkout", "ghost", "cart")
	before.Add(0, ago(10), 9, "ghost", "checkout")
	after.Add(1, ago(10), 9, "cart", "checkout")
	var a *api.EdgesAnswer
	New(Config{Node: fallingBack{midMove{before, after, [3]bool{false, true, true}, true}, new(int)}, Host: before}).
		Edges(EdgeFilter{}, func(got *api.EdgesAnswer, _ *api.Error) { a = got })
	want(t, []any{a.Flows, a.Partial}, "[9 true]")
}

// unrelatedMove is countedReads, with shards that say that the move changed none of their rows.
type unrelatedMove struct{ countedReads }

func (n unrelatedMove) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	n.countedReads.ReadShard(i, q, func(part shard.Part, err error) {
		part.Unrelated = []shard.UnrelatedMove{{Log: 1, Number: 7}}
		done(part, err)
	})
}

func TestNoShardIsAskedAgainForAnUnrelatedMove(t *testing.T) {
	node := querytest.New(3, "checkout", "cart")
	node.Add(0, ago(10), 9, "cart", "checkout")
	n := unrelatedMove{countedReads{midMove{node, node, [3]bool{true, true, false}, false}, map[shard.Kind]int{}}}
	var a *api.EdgesAnswer
	New(Config{Node: n, Host: node}).Edges(EdgeFilter{Filter: Filter{Callee: "checkout"}}, func(got *api.EdgesAnswer, _ *api.Error) { a = got })
	want(t, []any{a.Flows, a.Partial, n.reads[shard.Edges]}, "[9 false 3]")
}

// oneOwnShard is countedReads, on a node that holds only the last shard.
type oneOwnShard struct{ countedReads }

func (oneOwnShard) HoldsShard(i int) bool { return i == 2 }

func TestOtherNodesAreAskedForTheMovesThatOwnReplicasHave(t *testing.T) {
	node := querytest.New(3, "checkout", "cart")
	n := oneOwnShard{countedReads{midMove{node, node, [3]bool{true, true, false}, false}, map[shard.Kind]int{}}}
	New(Config{Node: n, Host: node}).Edges(EdgeFilter{}, func(*api.EdgesAnswer, *api.Error) {})
	want(t, n.reads[shard.Edges], "3")
}

// countedReads counts the reads of each kind.
type countedReads struct {
	midMove
	reads map[shard.Kind]int
}

func (n countedReads) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	n.reads[q.Kind]++
	n.midMove.ReadShard(i, q, done)
}

func TestAQuestionThatFollowsFromAnotherTakesOneRound(t *testing.T) {
	node := querytest.New(3, "checkout", "cart")
	node.Add(0, ago(10), 9, "cart", "checkout")
	n := countedReads{midMove{node, node, [3]bool{true, true, false}, false}, map[shard.Kind]int{}}
	New(Config{Node: n, Host: node}).Blast(BlastFilter{Filter: Filter{Callee: "checkout"}, Depth: DefaultDepth}, func(*api.BlastAnswer, *api.Error) {})
	want(t, []any{n.reads[shard.Edges], n.reads[shard.Graph]}, "[5 3]")
}
