package flowlog

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// A watch is the time that one run watched. Each field is the least or the greatest of
// what the run's requests say, so the order in which they come makes no difference.
type watch struct {
	_ struct{} `cbor:",toarray"`
	// Said is the least watching_since, and First the least flow or statement.
	Said, First hop.Time
	// Stated is the greatest complete_before in a request that named the run, and Newest
	// the time just after its latest flow.
	Stated, Newest hop.Time
	Ended          bool
}

// earliest returns the least of some times, of which 0 is none.
func earliest(times ...hop.Time) (least hop.Time) {
	for _, t := range times {
		if t != 0 && (least == 0 || t < least) {
			least = t
		}
	}
	return least
}

func (w *watch) learn(b *wire.Batch) { w.learnFrom(b, hop.Time(b.Earliest)) }

// learnFrom learns from a request whose first flow, if it has any, is at first.
func (w *watch) learnFrom(b *wire.Batch, first hop.Time) {
	w.Said, w.First = earliest(w.Said, hop.Time(b.WatchingSince)), earliest(w.First, first, hop.Time(b.CompleteBefore))
	w.Stated, w.Ended = max(w.Stated, hop.Time(b.CompleteBefore)), w.Ended || b.Last
	if b.Flows > 0 {
		w.Newest = max(w.Newest, hop.Time(b.Latest)+1)
	}
}

// boundWatchingSince replaces a watching_since that can't be true, as from a clock that was fast
// when the run began. The run was watching by its first flow, or at the latest by now.
func (s *state) boundWatchingSince(b *wire.Batch, clock hop.Time) {
	if hop.Time(b.WatchingSince) > clock.Add(s.Settings.FutureLimit) {
		b.WatchingSince = int64(earliest(hop.Time(b.Earliest), clock))
	}
}

// since returns when the run began to watch, or 0 if it has sent no time at all.
func (w *watch) since() hop.Time { return cmp.Or(w.Said, w.First) }

// watched returns the times at which the run was there.
func (w *watch) watched() progress.Span {
	return progress.Span{From: w.since(), To: max(w.since(), w.Stated, w.Newest)}
}

// beganAfter reports whether the run began no earlier than the last that another one sent.
func (w *watch) beganAfter(other *watch) bool {
	return other.since() != 0 && w.since() > other.since() && w.since() >= max(other.Stated, other.Newest-1)
}

// vouched returns the times of which the run left nothing unsent. One that states its
// progress, and then dies, may have held flows that are older than the newest that it sent.
func (w *watch) vouched() progress.Span {
	span := w.watched()
	if w.Stated != 0 && !w.Ended {
		span.To = max(span.From, w.Stated)
	}
	return span
}

// beganWatching returns when the earliest of the source's runs began to watch, or 0.
func (s *source) beganWatching() (began hop.Time) {
	for i := range s.Runs {
		began = earliest(began, s.Runs[i].Watch.since())
	}
	return began
}

func (s *source) mayHaveGaps() bool { return len(s.Runs)+len(s.Accounted) > 1 || s.RanAt != 0 }

// gaps returns the times between the source's runs that are not accounted for. One at another cluster reached RanAt.
func (s *source) gaps() (gaps []progress.Span) {
	if !s.mayHaveGaps() {
		return nil
	}
	spans := slices.Clone(s.Accounted)
	for i := range s.Runs {
		if span := s.Runs[i].Watch.vouched(); span.From != 0 {
			spans = append(spans, progress.Span{From: span.From, To: s.Runs[i].unchecked().From})
		}
	}
	slices.SortFunc(spans, func(a, b progress.Span) int { return cmp.Compare(a.From, b.From) })
	var reach hop.Time
	if len(spans) > 0 && s.RanAt < spans[0].From {
		reach = s.RanAt
	}
	for _, span := range spans {
		if reach != 0 && reach < span.From {
			gaps = append(gaps, progress.Span{From: reach, To: span.From})
		}
		reach = max(reach, span.To)
	}
	return gaps
}

// markGaps puts a notice on the closed part of each gap. Until its windows close, a batch
// of either run may still fill a gap, so it is only reported; see control.Report.Gaps.
func (s *state) markGaps(src *source) {
	for _, gap := range src.gaps() {
		gap.To = min(gap.To, s.Closed)
		s.note(control.NewNotice(control.FlowsLost, src.Name, gap))
		src.Accounted = src.Accounted.With(gap)
	}
	if began := src.beganWatching(); began != 0 && began <= max(src.RanAt, s.Closed) {
		src.RanAt = 0
	}
}

// watch records the windows that a request shows its source to have watched, given the
// source as it was before. Closed windows are left out, since its flows are in no total there.
func (s *state) watch(src *source, before *progress.Source, r *run, b *wire.Batch) {
	var alone watch
	w := &alone
	if r != nil {
		w = &r.Watch
	} else {
		alone.learn(b)
	}
	span := w.watched()
	switch {
	case w.Said != 0 && r == nil:
		src.Accounted = src.Accounted.With(span)
	case w.Said == 0 && before.State == api.SourceActive && (r == nil || len(src.Runs) == 1):
		// Nothing shows that the sender was started again since its last request.
		span.From = earliest(span.From, max(before.Stated, before.Newest))
	case w.Said != 0 && !s.replaying() && r.lacksItsStart():
		span.From = max(span.From, w.First) // Another cluster may have taken what came before.
	}
	if live := b.Clock != 0 || w.First >= s.began().Add(-s.Settings.Slack); live && w.Said != 0 && s.Version >= version6 && (r == nil || !r.Stored.has(1)) {
		// Only a live run's first batch shows that no other cluster had its flows from before this log.
		span.From = max(span.From, earliest(w.First, s.began()))
	}
	if s.Version >= version7 {
		src.Logs, src.Probes = src.Logs || b.Requests, src.Probes || !b.Requests && b.Flows > 0
	}
	if span.From = max(span.From, s.lateBefore()); src.watches() {
		s.Watched = s.Watched.With(span.Windows())
	}
}

// watches reports whether the source's time counts as watched. An access log shows only the calls that pass its proxy.
func (s *source) watches() bool { return s.Probes || !s.Logs }

// lacksItsStart reports whether the run's first batch is awaited, and a later one is stored.
func (r *run) lacksItsStart() bool { return r.broken() && r.unbroken().Last == 0 }

// noteDetour marks the time that a run spent sending to another cluster. Its next request here
// watches only from where that one left off.
func (s *state) noteDetour(src *source, r *run, b *wire.Batch, clock hop.Time) {
	if r == nil || r.Watch.Said == 0 {
		return
	}
	if since := hop.Time(b.WatchingSince); since > r.Watch.watched().To && since <= clock.Add(s.Settings.ClockTolerance) {
		s.note(control.NewNotice(control.FlowsLost, src.Name, progress.Span{From: r.Watch.vouched().To, To: since}))
	}
}

// noteLateMove marks the time that a run may have gone on sending to the cluster that this one replaces, given the
// stretch after seqs that were passed over. Its watching_since says only when that cluster last answered.
// In an older log, a run that lacks its start may be one that the log has forgotten.
func (s *state) noteLateMove(src *source, r *run, next seqInterval) {
	if next.First != r.Stored[0].First || next.AwaitedAt >= s.Settings.DuplicateMemory {
		return
	}
	from := s.began()
	if s.StartedAt > s.Clock.Add(-s.Settings.DuplicateMemory) {
		from = earliest(from, s.StartedAt)
	}
	switch {
	case next.First > overtakers:
	case s.Version < version6, src.beganWatching() < r.Watch.since(): // The gap since its earlier run has a notice.
		return
	case src.ExpectedSince <= r.Watch.Said.Add(startsEarly):
		from = max(from, src.ExpectedSince)
	}
	s.note(control.NewNotice(control.FlowsLost, src.Name, progress.Span{From: from, To: r.Watch.Said}))
}

// watchingFrom returns the time from which a live source is taken to go on watching.
func (s *source) watchingFrom() hop.Time {
	from := max(s.Stated, s.Newest)
	if n := len(s.Runs); n > 0 {
		from = max(from, s.Runs[n-1].Watch.since())
	}
	return cmp.Or(from, hop.Forever)
}
