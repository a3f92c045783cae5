package query

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

func TestRefreshesRunInTurnAndHoldUpNobody(t *testing.T) {
	var spawned []func()
	c := newRecent[int](10, func(f func()) { spawned = append(spawned, f) })
	loads := 0
	ask := func(at time.Duration) (got []int) {
		for callee := range hop.ServiceID(3) {
			c.get(shard.Question{Callee: callee}, time.Unix(0, 0).Add(at),
				func(done func(int, bool)) { loads++; done(loads, true) }, func(v int) { got = append(got, v) })
		}
		return got
	}
	want(t, ask(0), "[1 2 3]")
	want(t, []any{ask(keepFor + 1), len(spawned)}, "[[1 2 3] 1]")
	spawned[0]()
	want(t, []any{ask(2*keepFor + 2), len(spawned)}, "[[4 5 6] 2]")
}
