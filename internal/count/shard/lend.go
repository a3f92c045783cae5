package shard

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

// NeedsHabits reports whether q has open windows whose hour before began when there were fewer
// shards. The newer ones lack those habits, so the asker must get them from shard 0 and lend them to all.
func (q *Question) NeedsHabits(layout hop.Layout) bool {
	return q.To > q.Settled && layout.Since(q.To-1) > max(0, q.Settled-LookBack)
}

// HabitsQuestion returns the question that gets them.
func (q *Question) HabitsQuestion() Question {
	return Question{Kind: Habits, Caller: Any, Callee: Any, From: q.FixedBefore(), To: q.FixedBefore(), Settled: q.Settled, Fixed: q.Fixed, Final: q.Final, Epoch: q.Epoch}
}

func (r *reading) lendHabits(part *Part) error {
	err := r.readHabits(history.Floor(max(0, part.FixedBefore()-LookBack), history.TenMinutes), part.FixedBefore())
	part.Habits = r.habits.List()
	return err
}

// lentHabits are indexed once for all questions that bring the same, so that those share digests.
type lentHabits struct {
	list   []collapse.Habit
	habits *collapse.Habits
}

func (r *reading) borrowHabits(list []collapse.Habit) {
	lent := r.cache.lent.Load()
	if lent == nil || !slices.Equal(lent.list, list) {
		last := make(map[hop.Key]hop.Window, len(list))
		for _, h := range list {
			last[h.Hop] = h.Last
		}
		lent = &lentHabits{list, collapse.NewHabits(last)}
		r.cache.lent.Store(lent)
	}
	r.habits, r.lent = lent.habits, true
}

func appendHabits(dst []byte, list []collapse.Habit) []byte {
	dst = packed.Append(dst, uint64(len(list)))
	for _, h := range list {
		dst = packed.Append(dst, uint64(h.Hop), uint64(h.Last))
	}
	return dst
}

func readHabits(r *packed.Reader) (list []collapse.Habit) {
	for range r.Count(2) {
		list = append(list, collapse.Habit{Hop: hop.Key(r.Uint()), Last: hop.Window(r.Uint())})
	}
	return list
}
