package flowlog

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// Invariant: no window from an announcement's time on closes without a notice, until the announced run has
// reported or the source is retired. That holds whenever the announcement comes, and whatever earlier runs still send.

const (
	// maxExpectedBytes bounds the announcements in one count. It holds 50,000 usual ones.
	maxExpectedBytes = 4 << 20
	// expectedBytes is more than one takes beside its name and its machine.
	expectedBytes = 20
	// foundedWithin is how long after a cluster's start it is told of the fleet that was running then. Later, an
	// announcement with no time may be that of a new probe.
	foundedWithin = 5 * time.Minute
	// startsEarly is how long before its time an announced run may seem to begin, by rounding or by its clock.
	startsEarly = 10 * time.Second
	// maxAhead bounds a source's Ahead. A time that is dropped from it may be awaited again if it is repeated.
	maxAhead = 16
)

// undeclared returns as many as a count takes of the announced probes of this log's slots that the log has yet to take.
// Rest is the position of the first announcement that it leaves for a later count, or 0.
// It leaves out new sources beyond the limit, whose batches would be refused too.
func (s *state) undeclared(announcements []control.Announcement, limit int) (probes []control.ExpectedProbe, rest lease.Position) {
	size, taken := 0, map[string]bool{}
	for _, a := range announcements {
		for _, p := range a.Probes {
			src, known := s.byName[p.Source]
			isNews := known && s.learnsFrom(src.source, p) || !known && len(s.Sources)+len(probes) < limit
			if p.Withdrawn {
				isNews = taken[p.Source] || known && src.isDueBy(p.Since)
			}
			if s.Owned[wire.Slot(p.Source)] && isNews {
				if size += len(p.Source) + len(p.Machine) + expectedBytes; size > maxExpectedBytes {
					return probes, a.At
				}
				probes, taken[p.Source] = append(probes, p), true
			}
		}
	}
	return probes, 0
}

// learnsFrom reports whether an announcement is of another run, was overtaken, or is the first to give the source's machine or zone.
func (s *state) learnsFrom(src *source, p control.ExpectedProbe) bool {
	return s.announcesRun(src, p.Since) || s.wasOvertaken(src, p.Since) || len(src.ExpectedOn) == 0 && len(p.Machine) > 0 || src.Zone == "" && p.Zone != ""
}

// announcesRun reports whether a time is new, and later than those announced. One that is still to come may be wrong, so it hides no other.
func (s *state) announcesRun(src *source, since hop.Time) bool {
	later := since > src.ExpectedSince || since < src.ExpectedSince && s.Clock < src.ExpectedSince && s.Version >= version6
	return later && since > src.Timely && !slices.Contains(src.Ahead, since)
}

// noteAnnounced records the time of a new run. An earlier or later one that is awaited stays so.
func (s *state) noteAnnounced(src *source, since hop.Time) {
	if since > s.Clock {
		src.Ahead = slices.Concat(src.Ahead[max(0, len(src.Ahead)-maxAhead+1):], []hop.Time{since})
	} else {
		src.Timely = since
	}
	if !src.Due {
		src.DueFrom, src.ExpectedSince = since, since
	}
	src.ExpectedSince = max(src.ExpectedSince, since)
}

// wasOvertaken reports whether a run that was due at some time is yet to report, and comes before those that are awaited. One
// from over a silence period before the latest has had its wait, or repeating it would hold windows for ever.
func (s *state) wasOvertaken(src *source, since hop.Time) bool {
	return src.Due && since < src.DueFrom && since >= src.ExpectedSince.Add(-s.Settings.Silence) && src.reached() < since &&
		!slices.ContainsFunc(src.Runs, func(r run) bool { return r.Watch.watched().To >= since })
}

// isDueBy reports whether an announced run is awaited, and none that is due after a time.
func (s *source) isDueBy(since hop.Time) bool { return s.Due && s.ExpectedSince <= since }

// withdraw ends the wait for announced runs. One that has reported is awaited as before.
func (s *state) withdraw(p control.ExpectedProbe) {
	if src, known := s.byName[p.Source]; known && src.isDueBy(p.Since) {
		if src.Due, src.RanAt = false, 0; src.State == api.SourceDeclared {
			src.Hear(progress.Request{Last: true}, s.Uptime)
		}
	}
}

// expect begins the wait for an announced run, unless that has reported.
func (s *state) expect(p control.ExpectedProbe) {
	if p.Withdrawn {
		s.withdraw(p)
		return
	}
	_, known := s.byName[p.Source]
	src := s.source([]byte(p.Source))
	if src == nil || !s.learnsFrom(src, p) {
		return
	}
	if p.Zone != "" {
		src.Zone = p.Zone
	}
	if len(p.Machine) > 0 {
		src.ExpectedOn = p.Machine
	}
	isNew := s.announcesRun(src, p.Since)
	if s.wasOvertaken(src, p.Since) || isNew && src.Due && p.Since < src.DueFrom {
		if src.DueFrom = p.Since; src.State == api.SourceDeclared {
			src.Progress = min(src.Progress, s.heldFrom(p.Since))
		}
	}
	if !isNew {
		return
	}
	if s.Version < version6 {
		if src.ExpectedSince = p.Since; !known || src.Stopped() && src.reached() < p.Since {
			s.declareExpected(src, s.Uptime)
		}
		return
	}
	s.noteAnnounced(src, p.Since)
	if p.Since <= s.StartedAt && s.Clock < s.StartedAt.Add(foundedWithin) {
		src.RanAt = s.StartedAt
	}
	src.Due, src.DueAt = !s.hasHeardExpected(src), s.Uptime
	if src.Due && (!known || src.Stopped()) {
		s.declareExpected(src, s.Uptime)
	}
}

// declareExpected starts a source afresh at the first announced time that it has not reached, and awaits it from an uptime on.
func (s *state) declareExpected(src *source, since time.Duration) {
	from := src.ExpectedSince
	if src.DueFrom != 0 {
		from = min(from, max(src.DueFrom, src.reached()))
		src.DueFrom = from
	}
	src.Source = progress.New(since)
	src.Progress = s.heldFrom(from)
}

// heldFrom returns the progress of a source that is announced for a time.
func (s *state) heldFrom(since hop.Time) hop.Time {
	if since <= max(1, s.StartedAt) { // A probe that is older than this cluster may have spooled flows from before it was last started.
		return 0
	}
	return min(since, s.Clock).Add(-s.Settings.ClockTolerance)
}

// hasHeardExpected reports whether the run of the latest announcement has reported. One that was at work
// before that is its predecessor, unless it has gone on for a whole silence period since.
func (s *state) hasHeardExpected(src *source) bool {
	due := src.ExpectedSince
	unnamed := src.reached() >= due && !slices.ContainsFunc(src.Runs, func(r run) bool { return r.Watch.watched().To >= src.reached() })
	return unnamed || slices.ContainsFunc(src.Runs, func(r run) bool {
		reach := r.Watch.watched().To
		return reach >= due && (!s.ranBefore(src, &r, due) || reach >= due.Add(s.Settings.Silence))
	})
}

// ranBefore reports whether a run was at work before a time. Its own word on that counts, unless its clock is proved slow.
func (s *state) ranBefore(src *source, r *run, due hop.Time) bool {
	known := r.Heard.FirstOn
	if r.Heard.Clock != clockBehind || !src.Skew.Slow {
		known = earliest(known, r.Watch.Said)
	}
	return r.began() < due.Add(-startsEarly) || known != 0 && known < due.Add(-time.Second-s.Settings.ClockTolerance) // The time may be rounded.
}

// followExpected ends the wait for an announced run after a request of run r, if that was its own, and
// goes on with it if its predecessor has ended. A run that ends without ever sending a time is no predecessor.
func (s *state) followExpected(src *source, r *run) {
	switch ended := src.State == api.SourceEnded; {
	case !src.Due:
	case s.hasHeardExpected(src), ended && src.reached() == 0 && (r == nil || r.Watch.since() == 0):
		src.Due = false
	case ended:
		s.declareExpected(src, s.Uptime)
	}
}

// awaitSuccessor passes over a source's silent run, if another was announced since that last advanced. The
// announced one has a silence period of its own.
func (s *state) awaitSuccessor(src *source, sharedFault bool) {
	if src.Due && src.DueAt > src.AdvancedAt && !src.Awaited(s.Uptime, s.patience(), sharedFault) {
		from := max(src.Progress, s.openFrom())
		if src.State == api.SourceDeclared { // The earlier runs have had their wait.
			src.DueFrom = src.ExpectedSince
		}
		s.noteUnchecked(src, progress.Span{From: s.openFrom(), To: hop.Forever})
		s.declareExpected(src, src.DueAt)
		s.note(control.NewNotice(control.SourcesSilent, "", progress.Span{From: from, To: src.Progress}))
	}
}

// resumeExpected takes up the announcements that version 5 let go.
func (s *state) resumeExpected() {
	for _, src := range s.Sources {
		if src.reached() < src.ExpectedSince && (!src.Stopped() || src.State == api.SourceEnded && src.reached() > 0) {
			if src.Due, src.DueAt, src.DueFrom = true, src.AdvancedAt, src.ExpectedSince; src.Stopped() {
				s.declareExpected(src, src.DueAt)
			}
		}
	}
}

// onlyAnnounced reports whether an announced probe has yet to report. Any absent node may be refusing it.
func (s *source) onlyAnnounced() bool { return s.State == api.SourceDeclared && s.ExpectedSince != 0 }

// began returns when a run began to watch, as far as it has said or the log has seen.
func (r *run) began() hop.Time {
	if r.Watch.Said != 0 {
		return r.Watch.Said
	}
	return max(r.Watch.First, r.Heard.FirstOn)
}
