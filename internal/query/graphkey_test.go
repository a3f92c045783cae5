package query

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/count/shard"
)

func TestOnlyRequestsForTheSameGraphShareAKey(t *testing.T) {
	key := func(change func(*shard.Question, *Request)) string {
		q, r := shard.Question{Kind: shard.Graph, Caller: shard.Any, Callee: shard.Any, From: 10, To: 40}, Request{Now: ago(0).Floor()}
		change(&q, &r)
		r.Question = q.Append(nil, compat.Newest)
		return r.GraphKey()
	}
	usual := key(func(*shard.Question, *Request) {})
	want(t, []bool{
		key(func(q *shard.Question, r *Request) { q.Settled, r.Now, r.Asked.To = 20, r.Now+1, 1 }) == usual,
		key(func(q *shard.Question, _ *Request) { q.Final = 20 }) != usual,
		key(func(q *shard.Question, _ *Request) { q.From = 11 }) != usual,
		key(func(q *shard.Question, _ *Request) { q.Quiet = true }) != usual,
		key(func(_ *shard.Question, r *Request) { r.Judge = true }) != usual,
		key(func(q *shard.Question, _ *Request) { q.Kind = shard.Edges }) == "",
	}, "[true true true true true true]")
}

func TestAKeptAnswerIsFreshUntilItIsOldOrLacksAnAwaitedSource(t *testing.T) {
	n := newShop()
	fresh := func(age time.Duration, listed ...api.Awaited) bool {
		return engineOf(n).StillFresh(&Labels{AsOf: ago(0).UTC().Add(-age), Awaited: listed}, age)
	}
	want(t, []bool{fresh(4 * time.Second), fresh(4*time.Second + 1)}, "[true false]")
	n.Control.Awaited = []api.Awaited{{Source: "east-a"}}
	want(t, []bool{fresh(time.Second), fresh(4 * time.Second), fresh(4*time.Second, n.Control.Awaited...)}, "[true false true]")
}
