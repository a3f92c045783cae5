package flowlog

import (
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/control"
)

func (s *state) patience() progress.Patience {
	p := progress.Patience{Silence: s.Settings.Silence, MassSilence: s.Settings.MassSilence}
	if !s.replaying() {
		p.MassSilence = max(p.MassSilence, p.Silence)
	}
	return p
}

// follow brings the sources up to a count, and closes what windows they and control allow.
// Whatever makes a window doubtful is noted here at the latest, in the entry that closes it.
func (s *state) follow(c *countCommand) {
	var doubtful []*source // Few are, and each look at a source is a cache miss.
	for i, src := range s.Sources {
		if i%warmSources == 0 {
			warm(s.Sources[i:min(i+warmSources, len(s.Sources))], func(*run) {})
		}
		if !c.SkipSilent && !s.replaying() {
			src.ShareFault(s.Uptime, s.patience())
		}
		s.shareAbsence(src, c)
		s.awaitSuccessor(src, !c.SkipSilent)
		s.passOverMissing(src)
		// Closing pauses after an outage, and inference need not. Once the lease sources have
		// ended, settling follows it, and that is what frees a full disk.
		src.Infer(s.Clock, s.Settings.Slack)
		if src.mayHaveGaps() || src.Skew.Doubt.Requests > 0 {
			doubtful = append(doubtful, src)
		}
	}
	if s.mayClose(c) {
		s.closeTo(min(s.closable(c), s.hold(c.SkipSilent, (*source).checkedBefore)), c)
	}
	for _, src := range doubtful {
		s.markGaps(src)
		s.note(control.NewNotice(control.ClockSkew, src.Name, src.Skew.Review(s.Uptime, s.Closed)))
	}
}

const warmSources = 64

func (s *state) mayClose(c *countCommand) bool {
	before := s.closable(c)
	return c.Undeclared == 0 && (before > s.Closed || c.Published.On(before) > s.openFrom())
}

func (s *state) closable(c *countCommand) hop.Time {
	if s.Paused == 0 || c.Giving {
		return c.CloseBefore
	}
	return min(c.CloseBefore, c.Spared)
}

// hold returns the start of the first window that an awaited source may still add to.
func (s *state) hold(skipSilent bool, progressOf func(*source) hop.Time) hop.Time {
	hold := hop.Forever
	for _, src := range s.Sources {
		if src.Awaited(s.Uptime, s.patience(), !skipSilent) {
			hold = min(hold, progressOf(src))
		}
		hold = min(hold, s.owedFrom(src))
	}
	return hold.Floor()
}

// closeTo closes the windows before a time, which no awaited source may hold.
//
// Invariant: a window that parked flows keep open stops taking flows by the same rules, and with the same notices, as if it closed only then.
func (s *state) closeTo(before hop.Time, c *countCommand) {
	closed, open := s.Closed, s.openFrom()
	s.Closed = max(closed, before)
	s.markAbsent(progress.Span{From: closed, To: before}, c)
	if s.Version >= version8 {
		late := max(open, c.Published.On(before))
		s.LateCap = hop.CapBelow(s.Closed, late)
		s.markAbsent(progress.Span{From: open, To: min(late, closed)}, c)
	}
}

// markAbsent notes who is missing from some windows that are closing.
func (s *state) markAbsent(closing progress.Span, c *countCommand) {
	if closing.Empty() {
		return
	}
	passOver := (*progress.Source).PassOver
	if s.Version < version6 {
		passOver = (*progress.Source).PassOverAsBefore
	}
	for _, src := range s.Sources {
		if s.noteNamesakes(src, closing); !src.Stopped() {
			s.noteUnchecked(src, closing)
			s.noteSilent(max(src.Progress, src.Newest), passOver(&src.Source, closing, s.Clock, s.patience()))
		}
	}
	s.note(outOfReach(c.OutOfReach, closing.To))
}

// noteSilent marks the windows that close without a source. The judge needs to know how far that had got.
func (s *state) noteSilent(reached hop.Time, missed progress.Span) {
	switch {
	case missed.Empty():
	case s.Version < version8:
		s.note(control.NewNotice(control.SourcesSilent, "", missed))
	default:
		s.note(control.NewSilence(reached, missed))
	}
}

// passOverMissing gives up on the seqs that have been awaited for the silence period.
func (s *state) passOverMissing(src *source) {
	if src.Grace > 0 && !src.Ending && src.Awaited(s.Uptime, s.patience(), false) {
		src.keepAwaiting(s.Uptime-s.Settings.Silence/2, s.Uptime)
	}
	deadline := s.Uptime - s.Settings.Silence
	switch {
	case !src.Resumable || src.Stopped():
	case src.Ending: // An import says "last" when each batch is stored or refused.
		deadline = s.Uptime
	default:
		return
	}
	for i := range src.Runs {
		r := &src.Runs[i]
		for {
			next, overdue := r.passOver(deadline)
			if !overdue {
				break
			}
			s.note(control.NewNotice(control.FlowsLost, src.Name, next.Doubtful))
			if s.replaying() {
				src.hearPassedOverV3(r, next)
			} else {
				s.noteLateMove(src, r, next)
				src.hearPassedOver(next)
				s.followExpected(src, r)
			}
		}
	}
}

// forget drops what the sources no longer need, and the sources that are long gone. The final time is the published
// one, since a repeat of a later batch would count again. Checksums take too much room to wait for that.
func (s *state) forget(final, expiry hop.Time) {
	longAgo := s.Uptime - s.Settings.DuplicateMemory
	s.Watched = s.Watched.Since(final)
	var pages []int
	for _, src := range s.Sources {
		for i := range src.Runs {
			if r := &src.Runs[i]; len(r.Pages) > leastFinalPages && r.Name != api.ImportRun {
				pages = append(pages, len(r.Pages))
			}
		}
	}
	share := pageShare(pages)
	s.dropSources(func(src *source) bool {
		for i := range src.Runs {
			if s.Version < version6 {
				src.Runs[i].dropSumsV5(s.Final)
			} else {
				src.Runs[i].dropSums(s.Final, share)
			}
		}
		src.forget(final, expiry, longAgo)
		missed := s.Version >= version6 && !src.Stopped()
		return len(src.Runs) == 0 && src.AdvancedAt < longAgo && !missed || s.hasExpired(src, expiry)
	})
}

// hasExpired reports whether a source is gone, and all that it sent is older than the first hour
// of history. Ingest refuses a repeat of that, so it needs no memory, however recently it came.
func (s *state) hasExpired(src *source, expiry hop.Time) bool {
	reached := max(src.Progress, src.Newest)
	return s.Version > 0 && reached > 0 && reached < expiry.Add(-time.Hour) && src.Liveness(s.Uptime, s.patience()) >= progress.PassedOver
}

// forget keeps a run that has no batches left for as long as it may be the present one, or
// its next seq would seem to follow missing ones.
func (s *source) forget(final, expiry hop.Time, longAgo time.Duration) {
	var present hop.Time
	for i := range s.Runs {
		present = max(present, s.Runs[i].Watch.since())
	}
	kept := s.Runs[:0]
	for _, r := range s.Runs {
		r.forget(final, expiry, longAgo)
		atWork := r.Watch.since() != 0 && r.Watch.since() == present && s.AdvancedAt >= longAgo
		if len(r.Stored) > 0 || atWork || r.Watch.watched().To > final {
			kept = append(kept, r)
		} else {
			s.Accounted = s.Accounted.With(r.Watch.vouched())
		}
	}
	clear(s.Runs[len(kept):])
	s.Runs = kept
}
