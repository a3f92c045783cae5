package shard

import (
	"context"
	"log/slog"
	"math"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// expire takes out of s what retention and the disk budget no longer keep, and logs that.
// It also seals the minutes before final that need no file.
//
// The view may be an old one, on a node that is replaying the control log. Its retention
// counts back from its own watermark, so it deletes only what was deleted then. Its budget
// could cut into newer history, so that waits until the view has reached all that is sealed.
func (m *Machine) expire(s *state, view *control.View, final, resolved hop.Window) {
	kept := RetentionOf(view)
	// Minutes with no flows need no file, nor do the whole hours that are past retention.
	kept.Start = min(max(kept.Start, s.catalog.Trimmed), history.Floor(min(final, resolved), history.Hour))
	through := min(final, s.uncounted.firstToSeal(kept.Start))
	if wanted := s.live[s.live.search(kept.Start):]; len(wanted) > 0 {
		through = min(through, wanted[0].window)
	}
	before := s.catalog
	through = history.Floor(through, history.Minute)
	after := s.sealingTo(through, resolved).SealedTo(through).Expire(kept.Start, detailStart(view), math.MaxInt64)
	m.logExpiry(view.Settings, before, after, s.expiringWindows(after))
	s.setCatalog(after)
	m.sweep(after)
	if view.FinalBefore.Window() >= before.Sealed && view.PublishedFinal().Window() >= before.ExactBefore() {
		m.proposeTrim(after, view)
	}
}

// expiringWindows counts the windows of each class that go with a new catalog, and are in no file.
func (s *state) expiringWindows(c *history.Catalog) (windows int) {
	for class, list := range s.lists() {
		windows += list.in(0, class.keptFrom(c)).windows()
	}
	return windows
}

// detailStart returns the first window that needs to be kept apart from its hour. That is an
// hour before askers expect, since their view may be older.
func detailStart(view *control.View) hop.Window { return RetentionOf(view).Fine - history.Hour }

// Budget returns the bytes that a shard may keep, in a cluster founded with so many shards. It
// shares the disk budget with those that there were when the oldest window that it keeps was written.
func Budget(view *control.View, shard, founding int) int64 {
	if view.Settings.HistoryBudget == 0 {
		return math.MaxInt64
	}
	c := Config{Shards: founding}
	return view.Settings.HistoryBudget / int64(c.shardsAt(view.Layout, max(RetentionOf(view).Start, view.Layout.Start(shard))))
}

// logExpiry says what a change of catalog deletes, along with so many windows that are in no file.
func (m *Machine) logExpiry(settings control.Settings, before, after *history.Catalog, windows int) {
	if after.Start == before.Start && after.Fine == before.Fine && windows == 0 {
		return
	}
	var (
		files int
		bytes int64
	)
	whole := windows > 0 // Whether more goes than detail.
	for f := range before.All() {
		if after.Expired(f.Span) {
			files, bytes, whole = files+1, bytes+f.Bytes, whole || f.Start < after.Start
		}
	}
	log := func(level slog.Level, message, setting string, value any) {
		m.config.Env.Log().Log(context.Background(), level, message, "shard", m.config.Shard, setting, value,
			"files", files, "bytes", bytes, "unfiled_windows", windows,
			"starts", after.Start.Start().UTC(), "detail_starts", max(after.Start, after.Fine).Start().UTC())
	}
	switch {
	case after.Start > before.Start && after.Trimmed >= after.Start:
		log(slog.LevelWarn, "history has reached its disk budget, so its oldest hours are deleted", "history_budget", settings.HistoryBudget)
	case whole:
		log(slog.LevelInfo, "history that is past retention is deleted", "retention", settings.Retention)
	case files > 0:
		log(slog.LevelInfo, "windows that are past fine retention are deleted, and their hours are kept", "fine_retention", settings.FineRetention)
	}
}
