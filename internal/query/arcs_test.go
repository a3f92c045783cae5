package query

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/query/querytest"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// Flows that are scaled up fit no arc, so then no call is passed over. Shares stay exactly as they were.
func TestPassingOverCallsChangesNoBlastRadius(t *testing.T) {
	slowtest.SkipIfShort(t)
	radius := func(seed uint64, scale, limit int) []any {
		random, names := rand.New(rand.NewPCG(seed, 1)), jobs(60)
		n := querytest.New(2, names...)
		for _, flows := range random.Perm(60 + random.IntN(500)) {
			caller, callee := names[random.IntN(60)], names[random.IntN(1+random.IntN(4)*59/3)]
			row := n.Add(random.IntN(2), ago([]int{10, 10, 200, 200, 900}[random.IntN(5)]), int64(1000+flows*flows)<<scale, caller, callee)
			if random.IntN(30) == 0 {
				row.Fail(row.Flows)
			}
		}
		a := radiusOf(t, n, BlastFilter{Filter: Filter{Callee: names[random.IntN(30)], Limit: limit}, Depth: 1 + random.IntN(4)})
		found := []any{a.Depths, a.Ranked.Depths, a.Ranked.Total, a.Ranked.Faint, a.Ranked.BeyondHubs, a.Ranked.TotalHubs}
		for _, list := range [][]api.Dependent{a.Confirmed, a.Doubtful, a.Ranked.Services} {
			for _, d := range head(list, int(seed%2*3)) {
				d.Flows, d.Failed, d.RecentFlows, d.RecentFailed = d.Flows>>scale, d.Failed>>scale, d.RecentFlows>>scale, d.RecentFailed>>scale
				found = append(found, d)
			}
		}
		return found
	}
	for seed := range uint64(300) {
		if got, whole := radius(seed, 0, int(seed%2*3)), radius(seed, 32, 0); !reflect.DeepEqual(got, whole) {
			t.Fatalf("seed %d:\ngot  %v\nwant %v", seed, got, whole)
		}
	}
}

// BenchmarkBlastRadiusInARedeploy searches a graph that has been read: 9,000 services, with 300,000 confirmed calls and twice as many others.
func BenchmarkBlastRadiusInARedeploy(b *testing.B) {
	random, names := rand.New(rand.NewPCG(1, 1)), jobs(9000)
	n := querytest.New(1, names...)
	p, _ := engineOf(n).plan(shard.Graph, Filter{})
	var links []shard.Link
	skewed := rand.NewZipf(random, 1.01, 200, uint64(len(names)-1))
	for i := range 900_000 {
		l := shard.Link{Caller: n.ID(names[random.IntN(len(names))]), Callee: n.ID(names[skewed.Uint64()])}
		if l.Flows = 1 + int64(random.ExpFloat64()*random.ExpFloat64()*100); i%3 > 0 {
			l.Open = l.Flows
		}
		links = append(links, l)
	}
	slices.SortFunc(links, func(x, y shard.Link) int { return cmp.Compare(x.Callee, y.Callee) })
	var g graph
	g.link(&reading{plan: p}, links)
	b.ReportAllocs()
	for b.Loop() {
		root := &reading{plan: p.about(n.ID(names[random.IntN(len(names))]))}
		radius := &blast{graph: &g, root: root, depth: DefaultDepth}
		radius.first = radius.appendCallers(nil, root.question.Callee)
		ranked := radius.rank()
		radius.answer(&ranked.best, 1)
		ranked.ranking(BlastFilter{Filter: Filter{Limit: 1}}, nil)
	}
}
