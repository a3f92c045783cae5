package query

import (
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// maxRecentHabits covers the settled mark and the one before it.
const maxRecentHabits = 2

type lent = []collapse.Habit

// withHabits passes on p with the habits that newer shards lack, if it needs any. Should shard 0
// not answer, all shards keep to the habits that they share.
func (e *Engine) withHabits(p plan, done func(plan)) {
	if p.empty || p.selection != nil || p.question.Habits != nil || !p.question.NeedsHabits(p.view.Layout) {
		done(p)
		return
	}
	q := p.question.HabitsQuestion()
	now, _ := e.now()
	e.habits.get(q, now, func(loaded func(lent, bool)) {
		var part shard.Part
		e.gather(1, func(_ int, finish func()) {
			e.cfg.Node.ReadShard(0, q, func(read shard.Part, _ error) {
				part = read
				finish()
			})
		}, func() { loaded(part.Habits, len(part.Habits) > 0 && part.FixedBefore() == q.To) })
	}, func(habits lent) {
		p.question.Habits = habits
		done(p)
	})
}
