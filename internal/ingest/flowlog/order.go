package flowlog

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/wire"
)

// A source's requests come in any order, also across its runs. This file works out from all
// the runs how far the source has come, and whether it has ended.

// hearBatch learns from a batch of run r that is stored, now or as a repeat.
func (s *source) hearBatch(r *run, b *wire.Batch, isNew bool, now time.Duration) {
	if s.State == api.SourceDeclared { // Otherwise an import's hold has come first, unless it was given up and this batch is delayed.
		s.noticeImport(r)
	}
	if first := r.Watch.First; first != 0 && first <= hop.Time(b.Earliest) {
		r.Watch.learn(b) // Its first flow is no news, and finding that costs more than all else that a replica does with a batch.
	} else {
		r.Watch.learnFrom(b, hop.Time(b.First()))
	}
	request := progress.Request{Novelty: progress.Repeat, CompleteBefore: hop.Time(b.CompleteBefore), Newest: hop.Time(b.Latest)}
	request.Unbroken = min(s.unbroken(0), max(s.Newest, request.Newest))
	if isNew {
		// A batch that fills a gap, or lies behind its run's "last", was sent before that.
		goesOn := b.Seq == r.Stored[len(r.Stored)-1].Last && !s.superseded(r)
		request.Novelty, request.Last = progress.FirstCopy, s.ends(b.Seq <= r.LastSeq && !s.outlives(r), goesOn)
	}
	s.Hear(request, now)
	if isNew && request.Unbroken < r.unbroken().Latest {
		s.AwaitMissing(now) // Only another run's gap has kept it from advancing.
	}
}

// hearHeartbeat learns from a request without a seq, of run r unless that is nil.
func (s *source) hearHeartbeat(r *run, b *wire.Batch, now time.Duration) {
	request := progress.Request{CompleteBefore: hop.Time(b.CompleteBefore)}
	last, begins := b.Last && !s.Overtaken(request.CompleteBefore), false
	goesOn := request.CompleteBefore > s.Stated
	if r != nil {
		s.noticeImport(r)
		was := r.Watch
		r.Watch.learn(b)
		begins = was.since() == 0 && s.beganLast(r)
		goesOn = begins || goesOn && !was.Ended && !s.superseded(r)
		// A run's first "last" may state less than it has before, as when it keeps refused flows.
		last = (last || b.Last && !was.Ended) && !s.outlives(r) && (!was.Ended || !s.succeeded(r))
	}
	switch {
	case s.State == api.SourceEnded && begins, s.State == api.SourceRetired && s.Resumable && last:
		request.Novelty = progress.FirstCopy
	case s.Stopped() && request.CompleteBefore <= s.Newest:
		request.Novelty = progress.Repeat // It may well be older than the batch that stopped the source.
	}
	request.Last = s.ends(last, goesOn)
	s.Hear(request, now)
}

// wasDelayed reports whether a request of run r was sent before its source ended, given what the run had
// watched before it came. A run is over once it has said "last", or a later run has. Such a request undoes no end,
// so a source whose runs follow each other stands the same in every order of their requests. The order
// of runs may be misjudged, so a request that goes further than the end is never taken for a delayed one.
func (s *source) wasDelayed(r *run, was *watch, b *wire.Batch) bool {
	reach := hop.Time(max(b.Latest, b.CompleteBefore))
	return was.Ended && was.Stated != 0 && reach <= was.Stated || s.anyRun(r, func(other, own int) bool {
		later := &s.Runs[other].Watch
		return later.Ended && s.follows(other, own) && reach <= later.watched().To
	})
}

// awaitsNextRun reports whether a source that was declared before a request still is. It is if the request may
// be a delayed one of a run that is over, even if that stated no progress. An import goes on with its one run.
func (s *source) awaitsNextRun(before *progress.Source, r *run, was *watch, b *wire.Batch) bool {
	return before.State == api.SourceDeclared && !s.Resumable && (was.Ended && r.Watch.watched().To == was.watched().To || s.wasDelayed(r, was, b))
}

// imports reports whether one of the source's runs is an import's.
func (s *source) imports(r *run) bool {
	return r.Name == api.ImportRun && strings.HasPrefix(s.Name, api.ImportPrefix)
}

// noticeImport makes the source Resumable if the run is an import's.
func (s *source) noticeImport(r *run) {
	if s.imports(r) {
		s.Resumable, s.RetireAt = true, 0
	}
}

// hearPassedOver learns that the seqs before a stretch are no longer awaited. The source got this
// far when those batches came. If it has died since, that does not earn it a second silence period.
func (s *source) hearPassedOver(next seqInterval) {
	if s.State == api.SourceActive {
		s.Hear(progress.Request{Unbroken: min(s.unbroken(next.Latest), s.Newest), Last: s.ends(false, false)}, next.StoredAt)
	}
}

// ends reports whether the source ends now, given whether a request says "last", or else shows
// that the sender has gone on. A "last" waits for the missing seqs of every run.
func (s *source) ends(last, goesOn bool) bool {
	s.Ending = last || s.Ending && s.State == api.SourceActive && !goesOn
	if !s.Ending || slices.ContainsFunc(s.Runs, func(r run) bool { return r.broken() }) {
		return false
	}
	s.Ending = false
	return true
}

// unbroken returns the latest time sent that no missing batch of any run comes before. A run that lacks its start,
// and does not say when that was, is taken to follow passed, if its flows do. That is the end of a gap that has had
// its wait; without it, ever new such runs would hold the source for ever.
func (s *source) unbroken(passed hop.Time) hop.Time {
	sent, missing := hop.Time(0), hop.Forever
	for i := range s.Runs {
		r := &s.Runs[i]
		latest := r.unbroken().Latest
		if sent = max(sent, latest); r.broken() {
			// What it lacks is no older than the run, so an earlier run's backlog is not held up.
			missing = min(missing, max(latest, min(cmp.Or(r.Watch.Said, passed), r.Watch.First)))
		}
	}
	return min(sent, missing)
}

// follows reports whether the run at index i came after that at j. Each sign of that can
// mislead: a spool is heard after the run that sends it, a reader may start again from an
// earlier time, and a clock may have been wrong. So two of the three must agree,
// unless the runs' times don't overlap. A run whose clock is slow seems earlier than it is. So one whose
// clock may be, and that was heard later and is still at work follows, whatever its times.
func (s *source) follows(i, j int) bool {
	a, b := &s.Runs[i].Watch, &s.Runs[j].Watch
	heard, began, reached := i > j, a.since() > b.since(), a.watched().To > b.watched().To
	switch first, second := &s.Runs[min(i, j)], &s.Runs[max(i, j)]; {
	case second.Heard.Clock == clockBehind && !second.Watch.Ended && first.Heard.Clock != clockBehind:
		began, reached = heard, heard
	case s.Unordered && (a.beganAfter(b) || b.beganAfter(a)):
		return began
	}
	return b.since() != 0 && (heard && (began || reached) || began && reached)
}

// anyRun reports whether some other run matches, given its index and that of r.
func (s *source) anyRun(r *run, matches func(other, own int) bool) bool {
	own := 0
	for &s.Runs[own] != r {
		own++
	}
	for other := range s.Runs {
		if other != own && matches(other, own) {
			return true
		}
	}
	return false
}

// outlives reports whether a later run is at work, of which r's "last" says nothing.
func (s *source) outlives(r *run) bool {
	return s.anyRun(r, func(other, own int) bool { return !s.Runs[other].Watch.Ended && s.follows(other, own) })
}

// superseded reports whether a later run has said "last", which r's requests were sent before.
func (s *source) superseded(r *run) bool {
	return s.anyRun(r, func(other, own int) bool { return s.Runs[other].Watch.Ended && s.follows(other, own) })
}

// succeeded reports whether a run that was first heard after r has yet to end.
func (s *source) succeeded(r *run) bool {
	return s.anyRun(r, func(other, own int) bool { return other > own && !s.Runs[other].Watch.Ended })
}

// beganLast reports whether r is known to have begun after every other run.
func (s *source) beganLast(r *run) bool {
	since := r.Watch.since()
	return since != 0 && !s.anyRun(r, func(other, _ int) bool { return s.Runs[other].Watch.since() >= since })
}
