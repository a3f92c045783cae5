package query

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

// parkedLogs has a request for each flow, and half of those are parked.
type parkedLogs struct{ *querytest.Node }

func (n parkedLogs) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	n.Node.ReadShard(i, q, func(p shard.Part, err error) {
		for _, rows := range [...][]shard.Edge{p.Edges, p.Relays} {
			for j := 0; j < len(rows) && q.Records == collapse.Requests; j++ {
				rows[j].Parked = rows[j].Flows / 2
			}
		}
		if p.Logged = true; q.Records > collapse.Requests {
			p.Edges, p.Relays = nil, nil
		}
		done(p, err)
	})
}

func TestARowSaysHowManyOfItsRequestsAreParked(t *testing.T) {
	n := newShop()
	n.Add(0, ago(20), 10, "cart", "checkout")
	relayed(n, 20, 6, "gw", "checkout")
	e := New(Config{Node: parkedLogs{n}, Host: n, Now: func() time.Time { return querytest.Now }})
	a := ask(t, func(done func(*api.EdgesAnswer, *api.Error)) {
		e.Edges(EdgeFilter{Filter: Filter{Callee: "checkout"}}, done)
	})
	want(t, []int64{a.Edges[0].Requests, a.Edges[0].ParkedRequests, a.Edges[0].ParkedFlows, a.Relays[0].ParkedRequests}, "[10 5 0 3]")
}
