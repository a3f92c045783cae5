package membership

import (
	"time"

	"github.com/leasemap/leasemap/internal/cluster/health"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// NoteSilences runs on the roster's leader, and records who has gone or come back. Silence
// says for how long a store has not answered that leader, and whether it ever has. Now is the
// cluster's clock, or zero. With it, a silence is timed across changes of leader.
func (mb *Member) NoteSilences(silence func(roster.StoreID) (quiet loop.Tick, heard bool), now time.Time, rebuildAfter time.Duration) {
	for _, m := range mb.View.Members {
		if m.State == roster.Removed {
			continue
		}
		quiet, heard := silence(m.Store)
		p := roster.Presence{Store: m.Store, Silent: quiet >= health.GoneAfter || (m.Silent && !heard)}
		away := time.Duration(quiet) * loop.TickEvery
		switch {
		case !p.Silent || now.IsZero():
		case m.SilentSince == 0:
			p.Since = now.Add(-away).UnixMilli()
		case quiet >= health.GoneAfter:
			p.Since = m.SilentSince
			away = max(away, now.Sub(time.UnixMilli(p.Since)))
		}
		p.Down = p.Silent && away >= rebuildAfter
		undated := m.SilentSince == 0 && p.Since != 0 && m.State != roster.Down // Release 0.4.0 recorded no time.
		if (p.Silent != m.Silent || undated || (p.Down && m.State == roster.Active)) && !mb.reporting[m.Store] {
			mb.reporting[m.Store] = true
			mb.node.Command(roster.Command{Presence: &p}, func(error) { delete(mb.reporting, p.Store) })
		}
	}
}

// AddGroups runs on the roster's leader, and asks for the groups of a kind that members who
// joined call for. CountFor says how many so many active members need.
func (mb *Member) AddGroups(k roster.Kind, countFor func(members int) int) {
	active := 0
	for _, m := range mb.View.Members {
		if m.State == roster.Active {
			active++
		}
	}
	// A small cluster keeps the number that it was created with, however low.
	if kind, want := mb.View.Kind(k), countFor(active); want > max(kind.Count, kind.Wanted, countFor(roster.Copies)) {
		mb.node.Command(roster.Command{Grow: &roster.Growth{Kind: k, Count: want}}, func(error) {})
	}
}

// AddKind runs on the roster's leader, and asks for a kind of group that came after the release that founded the cluster.
func (mb *Member) AddKind(g roster.Growth) {
	if mb.View.Kind(g.Kind).Kind != g.Kind {
		mb.node.Command(roster.Command{Grow: &g}, func(error) {})
	}
}
