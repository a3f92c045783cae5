package shard

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

// NeedsRecentBackends reports whether q has open windows whose hour before began when there were fewer
// shards. The newer ones lack those recent backends, so the asker must get them from shard 0 and lend them to all.
func (q *Question) NeedsRecentBackends(layout hop.Layout) bool {
	return q.To > q.Settled && layout.Since(q.To-1) > max(0, q.Settled-LookBack)
}

// RecentBackendsQuestion returns the question that gets them.
func (q *Question) RecentBackendsQuestion() Question {
	return Question{Kind: RecentBackends, Caller: Any, Callee: Any, From: q.FixedBefore(), To: q.FixedBefore(), Settled: q.Settled, Fixed: q.Fixed, Final: q.Final, Epoch: q.Epoch}
}

func (r *reading) lendRecentBackends(part *Part) error {
	err := r.readRecentBackends(history.Floor(max(0, part.FixedBefore()-LookBack), history.TenMinutes), part.FixedBefore())
	part.Habits = r.recentBackends.List()
	return err
}

// lentRecentBackends are indexed once for all questions that bring the same, so that those share digests.
type lentRecentBackends struct {
	list           []collapse.RecentBackend
	recentBackends *collapse.RecentBackends
}

func (r *reading) borrowRecentBackends(list []collapse.RecentBackend) {
	lent := r.cache.lent.Load()
	if lent == nil || !slices.Equal(lent.list, list) {
		last := make(map[hop.Key]hop.Window, len(list))
		for _, h := range list {
			last[h.Hop] = h.Last
		}
		lent = &lentRecentBackends{list, collapse.NewRecentBackends(last)}
		r.cache.lent.Store(lent)
	}
	r.recentBackends, r.lent = lent.recentBackends, true
}

func appendRecentBackends(dst []byte, list []collapse.RecentBackend) []byte {
	dst = packed.Append(dst, uint64(len(list)))
	for _, h := range list {
		dst = packed.Append(dst, uint64(h.Hop), uint64(h.Last))
	}
	return dst
}

func readRecentBackends(r *packed.Reader) (list []collapse.RecentBackend) {
	for range r.Count(2) {
		list = append(list, collapse.RecentBackend{Hop: hop.Key(r.Uint()), Last: hop.Window(r.Uint())})
	}
	return list
}
