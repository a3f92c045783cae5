//go:build unix

package shard_test

import (
	"encoding/json"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

// A kestrelNode has real shards, whose answers are always fresh.
type kestrelNode struct {
	*querytest.Node
	kestrel *shard.Kestrel
}

func (n kestrelNode) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	part, err := n.kestrel.Shards[i].Read(q)
	part.AsOf = n.kestrel.End
	done(part, err)
}

func (n kestrelNode) Clock() (time.Time, bool) { return n.kestrel.End.UTC(), true }

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func encoded[T any](b *testing.B) func(*T, *api.Error) {
	return func(a *T, refusal *api.Error) {
		if _, err := json.Marshal(a); err != nil || refusal != nil {
			b.Fatal(err, refusal)
		}
	}
}

// BenchmarkAnswers gives the CPU time of whole answers, from six shards' rows to JSON, on 9,000
// services with failed calls. One operation asks about the busiest callee, or about 200 drawn ones.
func BenchmarkAnswers(b *testing.B) {
	k := shard.PlayKestrel(b, 66)
	node := kestrelNode{querytest.New(1), k}
	node.Table, k.View.Fleet, k.View.LeaseSources = k.Table, node.Control.Fleet, node.Control.LeaseSources
	node.Control = &k.View
	run := func(name string, callees []string, cold bool, ask func(*query.Engine, query.Filter)) {
		b.Run(name, func(b *testing.B) {
			e := query.New(query.Config{Node: node, Host: node})
			for i := 0; i < len(callees) && !cold; i++ {
				ask(e, query.Filter{Callee: callees[i], Limit: api.DefaultLimit})
			}
			began := cpuTime()
			for b.Loop() {
				for _, callee := range callees {
					if cold {
						k.Forget()
						e = query.New(query.Config{Node: node, Host: node})
					}
					ask(e, query.Filter{Callee: callee, Limit: api.DefaultLimit})
				}
			}
			b.ReportMetric(float64(cpuTime()-began)/1e6/float64(b.N*len(callees)), "cpu-ms/answer")
		})
	}
	edges := func(e *query.Engine, f query.Filter) {
		e.Edges(query.EdgeFilter{Filter: f}, encoded[api.EdgesAnswer](b))
	}
	command := func(e *query.Engine, f query.Filter) { // As leasemap callers asks.
		e.Edges(query.EdgeFilter{Filter: query.Filter{Callee: f.Callee, Latest: true}}, encoded[api.EdgesAnswer](b))
		f.Limit = query.MaxSeries
		e.Series(f, 15, encoded[api.SeriesAnswer](b))
	}
	for _, c := range []struct {
		name    string
		callees []string
	}{{"busiest", k.Callees[:1]}, {"drawn", k.Callees[1:]}} {
		run("callers/json/warm/"+c.name, c.callees, false, edges)
		run("callers/json/cold/"+c.name, c.callees, true, edges)
		run("callers/table/warm/"+c.name, c.callees, false, command)
	}
	run("callees", k.Callees[1:21], false, func(e *query.Engine, f query.Filter) {
		f.Caller, f.Callee = f.Callee, ""
		edges(e, f)
	})
	run("blast/cold", k.Callees[1:2], true, func(e *query.Engine, f query.Filter) {
		e.Blast(query.BlastFilter{Filter: f, Depth: query.DefaultDepth}, encoded[api.BlastAnswer](b))
	})
	for name, cold := range map[string]bool{"failing/cold": true, "failing/next": false} {
		run(name, []string{""}, cold, func(_ *query.Engine, f query.Filter) { // The engine would keep the graph for a second.
			query.New(query.Config{Node: node, Host: node}).Failing(f, encoded[api.FailingAnswer](b))
		})
	}
	run("changes/cold", []string{""}, true, func(e *query.Engine, f query.Filter) {
		e.Changes(query.Comparison{Filter: f, Factor: query.DefaultFactor}, encoded[api.ChangesAnswer](b))
	})
}
