package node

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// deletedBy says what history a change of the setting would delete, or "". It goes by what the
// shards and the lease table hold. One that can't say may lose anything.
func (n *Node) deletedBy(setting control.Setting, to int64, view *control.View, done func(string)) {
	next := *view
	*setting.In(&next.Settings), next.Settings.HeldFrom = to, 0
	was := *setting.In(&view.Settings)
	lowered := setting.IsSize && was == 0 || to < was
	if !lowered || setting.Name != control.RetentionSetting && setting.Name != control.FineRetentionSetting && setting.Name != control.HistoryBudgetSetting {
		done("")
		return
	}
	n.takeInventory(view, func(shards []shard.Part, err error) {
		n.surveys.Do(func() {
			l := loss{view: view, next: &next, shards: shards, founding: n.Host().Roster().Founding(shardKind)}
			if err == nil && setting.Name == control.RetentionSetting {
				l.leasesFrom, err = n.oldestEnded(view.ExpiredBefore(), next.ExpiredBefore())
			}
			if err != nil {
				done(fmt.Sprintf("an unknown amount of history, since some of it can't be read: %v", err))
			} else {
				done(l.describe())
			}
		})
	})
}

// oldestEnded is 0 if no lease ended between the times.
func (n *Node) oldestEnded(from, to hop.Time) (hop.Time, error) {
	table := n.Leases()
	if table == nil {
		return 0, errStarting
	}
	oldest, err := table.OldestEnded(from, to)
	if oldest >= to {
		return 0, err
	}
	return max(1, oldest), err
}

// takeInventory asks every shard for its hours, until it has all flows that were acknowledged before the call.
func (n *Node) takeInventory(view *control.View, done func([]shard.Part, error)) {
	const interval = 100 * time.Millisecond
	now, known := cluster{n}.Clock()
	parts := make([]shard.Part, n.Shards())
	if !known || len(parts) == 0 {
		done(nil, errStarting)
		return
	}
	errs, deadline := make([]error, len(parts)), n.env.Uptime()+writeTimeout
	q := shard.Question{Kind: shard.Inventory, Caller: shard.Any, Callee: shard.Any, Epoch: view.Epoch}
	var answered atomic.Int64
	var ask func(i int)
	ask = func(i int) {
		n.ReadShard(i, q, func(part shard.Part, err error) {
			if err == nil && part.AsOf < now {
				err = errShardBehind
			}
			if err != nil && n.env.Uptime() < deadline {
				n.timers.After(interval, func() { ask(i) })
				return
			}
			if parts[i], errs[i] = part, err; answered.Add(1) == int64(len(parts)) {
				done(parts, cmp.Or(errs...))
			}
		})
	}
	for i := range parts {
		ask(i)
	}
}

// A loss is what goes when the settings of view give way to those of next.
type loss struct {
	view, next *control.View
	shards     []shard.Part
	founding   int
	// leasesFrom, unless 0, is where the history of the leases that would expire begins.
	leasesFrom hop.Time
}

func (l *loss) describe() string {
	// Answers begin at the latest start of any shard, so one shard's budget costs all of them those hours.
	kept, nextKept := shard.RetentionOf(l.view), shard.RetentionOf(l.next)
	start, trimmed := kept.Start, hop.Window(0)
	for i, part := range l.shards {
		start = max(start, part.HistoryStart)
		if budget := shard.Budget(l.next, i, l.founding); budget < shard.Budget(l.view, i, l.founding) {
			trimmed = max(trimmed, shard.StartWithin(part.Hours, budget, l.view.PublishedFinal().Window()))
		}
	}
	end := max(nextKept.Start, trimmed)
	from, to := l.oldest(start, end), end.Start()
	if l.leasesFrom != 0 {
		from, to = min(from, l.leasesFrom), max(to, l.next.ExpiredBefore())
	}
	switch {
	case from < to && trimmed > nextKept.Start:
		return fmt.Sprintf("the oldest %s or so of the %s of history: all of it %s", l.size(start, end), l.size(start, hop.Forever.Window()), between(from, to))
	case from < to:
		return "all history " + between(from, to)
	}
	if from := l.oldest(max(start, end, kept.Fine), nextKept.Fine); from < nextKept.Fine.Start() {
		return "the single windows, but not the hourly sums, " + between(from, nextKept.Fine.Start())
	}
	return ""
}

// oldest returns the first time in the hours [from, to) that has flows or was watched, or to.
func (l *loss) oldest(from, to hop.Window) hop.Time {
	oldest := to.Start()
	if watched := l.view.Watched(from.Start(), to.Start()); from < to && len(watched) > 0 {
		oldest = watched[0].From
	}
	for _, part := range l.shards {
		for _, h := range part.Hours {
			if h.Flows && h.Start >= from {
				oldest = min(oldest, h.Start.Start())
				break
			}
		}
	}
	return oldest
}

// size returns what the hours [from, to) take in all shards.
func (l *loss) size(from, to hop.Window) string {
	var bytes int64
	for _, part := range l.shards {
		for _, h := range part.Hours {
			if from <= h.Start && h.Start < to {
				bytes += h.Bytes
			}
		}
	}
	return humanize.Bytes(uint64(bytes))
}

func between(from, to hop.Time) string {
	return fmt.Sprintf("from %s to %s (%.1f hours)", show(from), show(to), time.Duration(to-from).Hours())
}
