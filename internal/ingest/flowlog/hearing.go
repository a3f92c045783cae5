package flowlog

import (
	"cmp"
	"iter"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/wire"
)

// A hearing is what the log itself has seen of a run. Unlike the run's times, it is true whatever the sender's clock reads.
type hearing struct {
	_ struct{} `cbor:",toarray"`
	// FirstOn is the cluster's clock as the run was first heard, or 0 if that was before version 6. AliveOn is the
	// latest time that it has spoken of, but no later than it did so.
	FirstOn, AliveOn hop.Time
	// AdvancedAt is the uptime at which it last got further, or was found to lack a batch.
	AdvancedAt time.Duration
	// Overlaps says that it has sent something new since another run was first heard.
	Overlaps bool
	Clock    runClock
}

// A runClock is the most that any request has shown of a run's clock.
type runClock uint8

const (
	clockUnsent runClock = iota
	clockBehind          // A delay on the way looks the same.
	clockInTime
	clockAhead // The run's times have been in the future, whoever sent them.
)

// noteHearing follows a request of run r that came at a time of the cluster's clock.
func (s *state) noteHearing(src *source, r *run, b *wire.Batch, clock hop.Time) {
	h, tolerance := &r.Heard, s.Settings.ClockTolerance
	// A later run may send an empty batch of this one again. Only a run that is at work goes on to a second new one.
	mayBeResent := b.Seq > 0 && r != &src.Runs[len(src.Runs)-1] && (!h.Overlaps || r.Stored.has(b.Seq))
	if n := len(r.Stored); b.Seq == 0 || n == 0 || b.Seq > r.Stored[n-1].Last {
		h.Overlaps = h.Overlaps || r != &src.Runs[len(src.Runs)-1]
	}
	if w := &r.Watch; h.FirstOn == 0 || hop.Time(b.CompleteBefore) > w.Stated || w.Stated == 0 && b.Flows > 0 && hop.Time(b.Latest) >= w.Newest {
		h.AdvancedAt = s.Uptime
	}
	spokenOf := hop.Time(max(b.Latest, b.CompleteBefore))
	if (b.Flows > 0 || mayBeResent) && s.Version >= version8 { // Its progress is its source's, which a later run may have put on it.
		spokenOf = hop.Time(b.Latest)
	}
	h.FirstOn, h.AliveOn = cmp.Or(h.FirstOn, clock), max(h.AliveOn, min(spokenOf, clock))
	switch {
	case b.Clock >= 0 && !b.ClockSlow:
	case b.ClockSlow || b.Clock == HeldUpClock || time.Duration(b.Clock-zeroOffset) < -tolerance:
		h.Clock = max(h.Clock, clockBehind)
	case newest(b, clock) > clock.Add(tolerance):
		h.Clock = clockAhead
	default:
		h.Clock = max(h.Clock, clockInTime)
	}
}

// maySucceed reports whether the run at index i may be at work after the one at j, whatever their times say.
func (s *source) maySucceed(i, j int) bool {
	a, b := &s.Runs[i].Heard, &s.Runs[j].Heard
	switch {
	case b.Clock == clockAhead && a.Clock != clockAhead, s.Runs[i].Watch.watched().To > s.Runs[j].Watch.watched().To:
		return true
	case a.Clock >= clockInTime:
		return false
	}
	return i > j || a.Overlaps || a.Clock == clockBehind && b.Clock != clockInTime
}

// maxCompared bounds the runs of a source that are each compared with all the others.
const maxCompared = 16

// owing yields the runs that may owe flows whatever their source's progress, and have got further within some uptime.
// If a source with more of them than can be compared has had namesakes, all the earlier ones are taken for such.
func (s *state) owing(src *source, within time.Duration, owes func(*run) bool) iter.Seq[*run] {
	return func(yield func(*run) bool) {
		compared, cloned := 0, false
		for i := len(src.Runs) - 1; i >= 0 && len(src.Runs) > 1 && (compared < maxCompared || cloned); i-- {
			r := &src.Runs[i]
			if r.Watch.Ended && !r.broken() || r.Heard.FirstOn == 0 || s.Uptime-r.Heard.AdvancedAt >= within {
				continue
			}
			if compared++; compared <= maxCompared {
				cloned = cloned || len(src.Runs) > maxCompared && s.hasNamesake(src, r, 0)
			}
			if (compared > maxCompared || owes(r)) && !yield(r) {
				return
			}
		}
	}
}

// progressOfRun returns the progress that a run would have as a source of its own.
func (s *state) progressOfRun(r *run) hop.Time {
	return cmp.Or(r.Watch.Stated, max(r.Watch.Said, r.unbroken().Latest.Add(-s.Settings.Slack)))
}

// mayGoOn reports whether run r may be at work, though another run's "last" has ended their source.
func (s *source) mayGoOn(r *run) bool {
	unplaced := func(other, own int) bool { return s.Runs[other].Watch.Ended && s.maySucceed(own, other) }
	placed := func(other, own int) bool {
		return s.Runs[other].Watch.Ended && s.follows(other, own) && !s.maySucceed(own, other)
	}
	return s.State == api.SourceEnded && !r.Watch.Ended && s.anyRun(r, unplaced) && !s.anyRun(r, placed)
}

// hasNamesake reports whether another run has got past a time, and was at work together with r, as on a cloned
// machine. Each has then spoken of a time after the other was first heard, which no delayed request and no spool can.
func (s *state) hasNamesake(src *source, r *run, past hop.Time) bool {
	outlived := func(a, b *hearing) bool {
		return b.FirstOn != 0 && a.Clock != clockAhead && a.AliveOn > b.FirstOn.Add(s.Settings.ClockTolerance)
	}
	return src.State != api.SourceRetired && src.anyRun(r, func(other, _ int) bool {
		o := &src.Runs[other]
		return outlived(&r.Heard, &o.Heard) && outlived(&o.Heard, &r.Heard) && o.Watch.watched().To > past
	})
}

// trailsNamesake reports whether a namesake has got past the time up to which run r has sent all.
func (s *state) trailsNamesake(src *source, r *run) bool {
	sent := r.Watch.vouched().To
	if r.broken() {
		sent = min(sent, s.progressOfRun(r))
	}
	return s.hasNamesake(src, r, sent)
}

// noteNamesakes marks the windows that close without a run that has a namesake. No operator can retire
// a run, so that ends after the mass silence period.
func (s *state) noteNamesakes(src *source, closing progress.Span) {
	behind := func(r *run) bool { return s.trailsNamesake(src, r) }
	for r := range s.owing(src, s.Settings.Silence+s.Settings.MassSilence, behind) {
		if from := s.progressOfRun(r); from < closing.To {
			s.noteSilent(from, progress.Span{From: max(from, closing.From), To: closing.To})
		}
	}
}

// owedFrom returns the time from which a run may still owe flows whatever its source's progress, or hop.Forever.
//
// Invariant: a run holds its own windows until it has stood still for the silence period, as a source of its own would, if it has
// a namesake. So does one that overlaps the run that said "last", unless a clock that was in time puts it first.
func (s *state) owedFrom(src *source) hop.Time {
	from := hop.Forever
	owes := func(r *run) bool { return src.mayGoOn(r) || s.trailsNamesake(src, r) }
	for r := range s.owing(src, s.Settings.Silence, owes) {
		from = min(from, s.progressOfRun(r))
	}
	return from
}
