package query

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

// denseNode has 300 services that all call each other.
func denseNode() *countingNode {
	names := make([]string, 300)
	for i := range names {
		names[i] = fmt.Sprint("s", i)
	}
	n := querytest.New(3, names...)
	for i, caller := range names {
		for _, callee := range names {
			n.Add(i%3, ago(200), 1, caller, callee)
		}
	}
	return &countingNode{Node: n}
}

// edgesInTurn returns the turn, which has yet to end.
func edgesInTurn(e *Engine, f Filter, left func() bool) *Budget {
	f.Budget = e.Begin(f.Limit, left)
	e.Edges(EdgeFilter{Filter: f}, func(*api.EdgesAnswer, *api.Error) {})
	return f.Budget
}

func TestAnAnswerThatDoesNotFitInMemoryIsRefused(t *testing.T) {
	n, memory := denseNode(), platform.Memory{Used: 0, Limit: 72 << 20}
	e := New(Config{Node: n, Host: n, Now: func() time.Time { return querytest.Now }, Memory: func() platform.Memory { return memory }})
	refused := func(f Filter) bool {
		budget := edgesInTurn(e, f, nil)
		defer budget.End()
		return budget.Refusal() != nil && budget.Refusal().Code == api.CodeOverloaded
	}
	want(t, []bool{refused(Filter{}), refused(Filter{Limit: 10}), refused(Filter{Limit: 10})}, "[true false false]")

	other := edgesInTurn(e, Filter{Limit: 10}, nil)
	want(t, refused(Filter{Limit: 10}), "true")
	other.End()

	memory.Used = memory.Limit
	want(t, []bool{refused(Filter{Limit: 10}), refused(Filter{Callee: "s0"})}, "[true false]")
	want(t, e.held.Load(), "0")
}

func TestAQuestionStopsReadingWhenItsAskerLeavesOrItsTimeIsUp(t *testing.T) {
	for _, leaves := range []bool{true, false} {
		n := &countingNode{Node: newShop()}
		e := New(Config{Node: n, Host: n, Now: func() time.Time {
			if leaves {
				return querytest.Now
			}
			return querytest.Now.Add(time.Duration(n.reads) * 2 * MaxTime)
		}})
		budget := edgesInTurn(e, Filter{Callee: "checkout"}, func() bool { return leaves && n.reads > 0 })
		if budget.Refusal() == nil || n.reads != 1 {
			t.Errorf("it read %d shards, and its refusal is %v", n.reads, budget.Refusal())
		}
	}
}

// A lendingNode's first shard has one recent backend. It counts the questions that lack it.
type lendingNode struct {
	*querytest.Node
	with, without int
}

func (n *lendingNode) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	switch {
	case q.Kind == shard.RecentBackends && i == 0:
		done(shard.Part{Settled: q.Settled, Habits: make([]collapse.RecentBackend, 1)}, nil)
		return
	case len(q.Habits) == 1:
		n.with++
	default:
		n.without++
	}
	n.Node.ReadShard(i, q, done)
}

func TestEveryShardIsLentHabitsForAnHourAfterAGrowth(t *testing.T) {
	for since, counts := range map[int]string{50: "[3 0]", 3000: "[3 0]", 4000: "[0 3]"} {
		n := &lendingNode{Node: newShop()}
		n.Control.Layout = hop.Layout{{Shards: 1}, {From: ago(since).Window(), Shards: 3}}
		edgesInTurn(New(Config{Node: n, Host: n, Now: func() time.Time { return querytest.Now }}), Filter{Callee: "checkout"}, nil)
		want(t, []int{n.with, n.without}, counts)
	}
}

// newManyPorts has a virtual IP with no role, whose ports each lead to a backend of their own. Each caller has had one call rejected there.
func newManyPorts(ports, callers int) *querytest.Node {
	names, routes := []string{"lb"}, []api.Event{}
	for i := range ports {
		names = append(names, fmt.Sprint("b", i))
		routes = append(routes, api.Event{Kind: api.Route, Time: ago(7200).UTC(), Service: "lb", Port: uint16(i + 1), Backend: names[i+1], BackendPort: 80})
	}
	n := querytest.New(1, names...)
	n.Lease(routes...)
	n.Records = []outage.Record{} // The judge's own work is not counted.
	for _, caller := range names[1 : 1+callers] {
		n.Add(0, ago(200), 1, caller, "lb").Fail(1)
	}
	return n
}

// allocated returns how many bytes a function allocates. That measures copying without a clock.
func allocated(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestTheCandidatesOfRejectedCallsCountTowardsAQuestionsMemory(t *testing.T) {
	const limit = 32 << 20
	for callers, refused := range map[int]bool{2: false, 500: true} {
		n := newManyPorts(500, callers)
		e := New(Config{Node: n, Host: n, Now: func() time.Time { return querytest.Now }, Memory: func() platform.Memory { return platform.Memory{Limit: limit} }})
		var budget *Budget
		if bytes := allocated(func() { budget = edgesInTurn(e, Filter{Limit: 10}, nil) }); (budget.Refusal() != nil) != refused || bytes > limit {
			t.Errorf("with %d callers, the question took %d bytes, and its refusal is %v", callers, bytes, budget.Refusal())
		}
		budget.End()
		want(t, e.held.Load(), "0")
	}
}

func TestARejectedCallCostsNoMoreThanItsFrontHasPorts(t *testing.T) {
	cost := func(ports int) uint64 {
		n := newManyPorts(ports, 1)
		return allocated(func() { want(t, blastOf(t, n, Filter{Callee: "b1"}).Failing[0].Targets, "[b1]") })
	}
	if few, many := cost(200), cost(2000); many > 20*few {
		t.Errorf("ten times the ports took %d bytes against %d", many, few)
	}
}

func TestAQuestionStopsJudgingWhenItsAskerLeaves(t *testing.T) {
	n := &countingNode{Node: newManyPorts(500, 500)}
	e := New(Config{Node: n, Host: n, Now: func() time.Time { return querytest.Now }})
	asked := 0
	left := func() bool { asked++; return asked > 20 } // The reads ask less often than that.
	if bytes := allocated(func() { edgesInTurn(e, Filter{Limit: 10}, left) }); bytes > 32<<20 {
		t.Errorf("the question went on for %d bytes", bytes)
	}
}

func TestHealthyEdgesToAFrontWithManyBackendsFitInLittleMemory(t *testing.T) {
	n := querytest.New(1, append(jobs(500), "gw", "vip")...)
	var routes []api.Event
	for _, job := range jobs(500) {
		routes = append(routes, api.Event{Kind: api.Route, Time: ago(7200).UTC(), Service: "vip", Port: 80, Backend: job})
		n.Add(0, ago(200), 1, job, "gw", "vip")
	}
	n.Lease(routes...)
	e := New(Config{Node: n, Host: n, Now: func() time.Time { return querytest.Now }, Memory: func() platform.Memory { return platform.Memory{Limit: 32 << 20} }})
	for _, f := range []Filter{{Limit: 10}, {Callee: jobs(1)[0], Limit: 10}} {
		budget := edgesInTurn(e, f, nil)
		want(t, budget.Refusal(), "<nil>")
		budget.End()
	}
}
