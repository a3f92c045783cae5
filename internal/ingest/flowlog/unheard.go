package flowlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// A log that is healthy can still have senders that it does not hear, through no fault of theirs.
// This file holds windows for them.

// An Absence describes the nodes that the cluster does not hear from. Such a node may be running
// beyond a partition, and refusing the probes on its side.
type Absence struct {
	Silent int
	// CutOff says that one's machine can't be reached at all, and that it has not been given up.
	CutOff bool
}

// cutNoticed is the most time from a partition until a node is known to be CutOff.
const cutNoticed = 15 * time.Second

// A partition is what a leader knows of the last spell in which a node was cut off.
type partition struct {
	// from is the cluster's clock before it began, or 0. The others are uptimes.
	from            hop.Time
	firstAt, lastAt time.Duration
}

// hold returns the time past which nothing may close, since a probe that has started beyond the
// partition is unknown to the log. Such a probe gets the close delay once it can be heard.
func (p *partition) hold(cutOff bool, clock hop.Time, now time.Duration, s *control.Settings) hop.Time {
	switch {
	case cutOff && p.from == 0:
		*p = partition{from: clock.Add(-cutNoticed), firstAt: now, lastAt: now}
	case cutOff:
		p.lastAt = now
	case now-p.lastAt > s.CloseDelay:
		*p = partition{}
	}
	if p.from == 0 || p.lastAt-p.firstAt >= s.OutagePause {
		return hop.Forever
	}
	return p.from
}

// holdForUnheard makes a report hold the windows that unknown probes may have flows for.
func (l *leader) holdForUnheard(r *control.Report, view *control.View) {
	s, now := l.m.state, l.now()
	hold := max(s.Closed, l.partition.hold(l.m.cfg.Cluster.Absence().CutOff, s.Clock, now, &view.Settings))
	r.HoldAll, r.HoldLive = min(r.HoldAll, hold), min(r.HoldLive, hold)
	if view.CloseBefore == 0 && s.replacesACluster() {
		l.replacedAt = cmp.Or(l.replacedAt, now)
		r.Paused = r.Paused || now-l.replacedAt < view.Settings.OutagePause
	}
}

// overtakers is more than the batches of a run that get ahead of its first, as it starts.
const overtakers = 8

// replacesACluster reports whether a live probe has sent its first batch elsewhere, if at all: it was at work
// well before this log was, or has sent others that show it. The rest of its fleet may yet come, with their spools.
func (s *state) replacesACluster() bool {
	began := s.Clock.Add(-s.Uptime)
	older := func(r run) bool {
		before := func(t hop.Time) bool { return r.Watch.Said != 0 && r.Watch.Said < t }
		return !r.Stored.has(1) && before(began.Add(-s.Settings.CloseDelay)) || r.lacksItsStart() && (before(began) || r.Stored[0].First > overtakers)
	}
	return slices.ContainsFunc(s.Sources, func(src *source) bool {
		return src.State == api.SourceActive && src.Skew.Right && slices.ContainsFunc(src.Runs, older)
	})
}
