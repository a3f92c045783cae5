package query

import (
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// maxRecentBackends covers the settled mark and the one before it.
const maxRecentBackends = 2

type lent = []collapse.RecentBackend

// withRecentBackends passes on p with the recent backends that newer shards lack, if it needs any. Should shard 0
// not answer, all shards keep to the recent backends that they share.
func (e *Engine) withRecentBackends(p plan, done func(plan)) {
	if p.empty || p.selection != nil || p.question.Habits != nil || !p.question.NeedsRecentBackends(p.view.Layout) {
		done(p)
		return
	}
	q := p.question.RecentBackendsQuestion()
	now, _ := e.now()
	e.recentBackends.get(q, now, func(loaded func(lent, bool)) {
		var part shard.Part
		e.gather(1, func(_ int, finish func()) {
			e.cfg.Node.ReadShard(0, q, func(read shard.Part, _ error) {
				part = read
				finish()
			})
		}, func() { loaded(part.Habits, len(part.Habits) > 0 && part.FixedBefore() == q.To) })
	}, func(recentBackends lent) {
		p.question.Habits = recentBackends
		done(p)
	})
}
