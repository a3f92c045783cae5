package control

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const (
	// archiveLag keeps the horizon behind FinalBefore, so that batches a little late
	// are attributed from memory. The horizon moves in steps of archiveStep, so memory
	// holds 3 to 6 minutes of events beyond those that open windows need.
	archiveLag  = 3 * time.Minute
	archiveStep = 3 * time.Minute
	// A cut costs all that stays in memory. So while finality is catching up, the horizon
	// moves once in archiveSpacing of uptime. It moves sooner only by archiveStride or more,
	// and over one part in archiveShare of the time that memory holds.
	archiveSpacing = 30 * time.Second
	archiveStride  = time.Hour
	archiveShare   = 4
	// crowdedEvents is 230 MB, and twice that while the table grows or is cut.
	crowdedEvents = 1_500_000
	// reclaimSpacing is the least uptime that an epoch lasts, and so how far a node may trail
	// this log and still name rows. Epochs are an hour long unless time is replayed or ids are short.
	reclaimSpacing = 5 * time.Second
)

// reclaims says when the names, routes and archive files that are past retention were last freed.
type reclaims struct {
	At time.Duration
	// Epoch is the position at which the present epoch began.
	Epoch lease.Position
}

// tidy expires and archives what has grown old.
func (c *core) tidy(spill bool, memory int64) {
	expired := c.Settings.ExpiredBefore(c.publishedFinal())
	c.table.Expire(expired)
	answered := hop.At(expired.UTC().Truncate(time.Hour)) // Counts are dropped by whole hours.
	if c.replaying() {
		answered = expired
	}
	c.Notices = c.Notices.Since(answered)
	c.expireRegions(answered)
	c.Watched = c.Watched.Since(answered)
	c.Imports.Forget(0, expired)

	if c.table.IsCutting() {
		c.continueCut()
		return
	}
	if c.relieve(memory); c.table.IsCutting() {
		return
	}
	oldest, horizon := c.oldestPosition(), c.horizon(spill)
	if c.cutIsDue(horizon) {
		c.Unprobed = c.Unprobed.since(answered)
		c.cut(horizon, memory)
	}
	if c.Upgraded && !c.table.IsCutting() && c.Uptime >= c.Reclaimed.At+reclaimSpacing && oldest >= c.Reclaimed.Epoch && c.table.ReclaimIsDue(expired) {
		c.Reclaimed.At = c.Uptime
		if c.table.Reclaim(expired) {
			c.Reclaimed.Epoch = c.Position
		}
	}
}

// horizon returns how far the archive may reach. Closing can pause for minutes, in which a
// replay brings days. So one that crowds memory is archived as far as it has settled and
// some flows have come. The flows that are still behind that are attributed from the files.
//
// Invariant: however long closing waits, events that have settled don't fill a node's memory.
func (c *core) horizon(spill bool) hop.Time {
	before := c.FinalBefore
	if spill {
		before = max(before, c.SettledBefore)
	} else if c.Upgraded && c.Fleet.replaying(c.Clock) && c.table.Waiting(c.Position).Recent > c.crowded {
		before = max(before, min(c.SettledBefore, c.Fleet.Furthest))
	}
	return before.Add(-archiveLag)
}

func (c *core) cutIsDue(horizon hop.Time) bool {
	step := time.Duration(horizon - c.table.Horizon())
	if c.Uptime >= c.ArchivedAt+archiveSpacing {
		// A source that is catching up brings hours of events, and the horizon has passed them already.
		return step >= archiveStep || step > 0 && c.table.Doubts() != nil && c.table.Waiting(c.Position).Recent > c.crowded
	}
	var newest hop.Time
	for i := range c.Sources {
		newest = max(newest, c.Sources[i].Newest)
	}
	return c.Upgraded && step >= max(archiveStride, time.Duration(newest-c.table.Horizon())/archiveShare)
}

// oldestPosition returns the least position that a flow log may still ask about. Each has
// delivered a step from there or later.
func (s *state) oldestPosition() lease.Position {
	if slices.Contains(s.Active, false) {
		return 0 // A new log has not said what it needs.
	}
	return min(s.Position, s.Fleet.OldestPosition)
}

// surveyNames has the archive read for the names and roles that an earlier release used, if that is
// needed and not under way. After a failure it is called again with the next tick.
func (l *leader) surveyNames() {
	if l.surveyingNames || !l.m.core.table.NeedsSurvey() && l.m.core.table.SurveyRoles() == nil {
		return
	}
	l.surveyingNames = true
	l.m.archivist.survey = func(found entry, err error) {
		if err != nil || l.m.leader != l {
			l.surveyingNames = false
			return
		}
		l.m.group.Propose(found.encode(), func([]byte, error) { l.surveyingNames = false })
	}
}
