package flowlog

import (
	"cmp"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

const (
	// zeroOffset is the stored clock of a sender that agrees with the cluster. Stored
	// offsets are negative, which no sender's own clock may be.
	zeroOffset = -1 << 62
	maxOffset  = 100 * 365 * 24 * time.Hour
	// HeldUpClock is stored for a clock that seemed slow at a node that had stalled. It is past every offset.
	HeldUpClock = -1
)

// ClockOffset returns what is stored in place of a batch's clock: its offset from the
// cluster's clock as the batch reached its first node. No later wait can change that.
func ClockOffset(clock int64, arrived hop.Time) int64 {
	if clock == 0 {
		return 0
	}
	return zeroOffset + int64(min(time.Duration(hop.Time(clock)-arrived), maxOffset))
}

// applyBatches decides the fate of each batch in an entry, and returns them encoded.
func (s *state) applyBatches(index uint64, entry []byte) []byte {
	s.meet(entry[0])
	apply := s.applyBatchV1
	if entry[0] != batchesEntryV1 {
		apply = s.applyBatch
	}
	fates := make([]byte, 0, 128)
	sources := s.sourcesOf(entry)
	for i, b := range batchesOf(entry) {
		f := fate{verdict: misplaced}
		if src := sources[i]; src != nil {
			f = apply(src, &b.Batch, b.checksum(), clockOf(entry))
		}
		f.counted = s.place(batchAt{Entry: index, Batch: i}, &b.Batch, f)
		fates = f.append(fates)
	}
	return fates
}

// sourcesOf returns the source of each batch in an entry, and brings what the batch will need into the cache.
func (s *state) sourcesOf(entry []byte) []*source {
	names := make([][]byte, 0, 256)
	for _, b := range batchesOf(entry) {
		names = append(names, b.Source)
	}
	sources := make([]*source, len(names))
	for i, name := range names {
		sources[i] = s.source(name)
	}
	warm(sources, func(r *run) {
		platform.PrefetchString(r.Name)
		platform.PrefetchStart(r.Pages[max(0, len(r.Pages)-1):])
	})
	return sources
}

// place puts each flow of a batch in the open block or the late ledger, or neither if it
// is stored already, and returns how many the block got.
func (s *state) place(at batchAt, b *wire.Batch, f fate) int64 {
	var inTime, tooLate part
	switch f.verdict {
	case saved:
		inTime = whole(b)
	case late:
		tooLate, inTime = split(b, f.closed)
		s.Ledger = append(s.Ledger, lateBatch{At: at, Latest: tooLate.latest, Flows: tooLate.flows, Before: f.closed})
	}
	s.Open.add(at, b, inTime)
	s.Flows, s.LateFlows = s.Flows+uint64(inTime.flows-inTime.uncounted), s.LateFlows+uint64(tooLate.flows-tooLate.uncounted)
	return inTime.flows
}

func (s *state) applyBatch(src *source, b *wire.Batch, sum uint32, clock hop.Time) fate {
	before, reached := src.Source, src.reached()
	f := fate{verdict: saved}
	var r *run
	if len(b.Run) > 0 || b.Seq != 0 {
		r = src.run(b.Run)
	}
	hearHeartbeat, hearBatch := (*source).hearHeartbeatV3, (*source).hearBatchV3
	if !s.replaying() {
		hearHeartbeat, hearBatch = (*source).hearHeartbeat, (*source).hearBatch
		s.boundWatchingSince(b, clock)
		s.noteDetour(src, r, b, clock)
	}
	hadEnded := r != nil && r.Watch.Ended
	ended, was := src.State == api.SourceEnded || src.Ending, watch{}
	ordered := r != nil && s.Version >= version6
	givenUp := false // Such a batch was numbered before any end that the log has heard of.
	if ordered {
		was, src.Unordered, givenUp = r.Watch, true, r.Vacant.find(b.Seq) >= 0
		s.noteHearing(src, r, b, clock)
		reached = src.reachedBy(r, b)
	}
	contradicted := s.contradictsRun(src, r, b, clock)
	if b.Seq == 0 {
		hearHeartbeat(src, r, b, s.Uptime)
	} else {
		wasBroken := r.broken()
		reached = s.placeInRun(r, b, reached)
		if f = src.take(r, b, sum, s.lateBefore(), s.doubtful(src, r, b, clock), s.Uptime); f.verdict == conflict {
			return f
		}
		if ordered && f.isNew() {
			r.touch(b.Seq, wasBroken, s.Uptime)
		}
		hearBatch(src, r, b, f.isNew(), s.Uptime)
		if r.broken() && (!wasBroken || ordered && f.isNew()) { // Each gap has its own wait, which bounds this one.
			src.AwaitMissing(s.Uptime)
		}
	}
	switch {
	case !ordered:
	case ended && cmp.Or(givenUp, src.wasDelayed(r, &was, b)):
		src.Hear(progress.Request{Last: src.ends(true, false)}, s.Uptime)
	case src.awaitsNextRun(&before, r, &was, b):
		src.Source, src.Ending = before, false
	}
	if r != nil && r.CheckLag|src.CheckLag != 0 {
		s.followChecks(src, r, hadEnded)
	}
	src.Infer(s.Clock, s.Settings.Slack)
	s.watch(src, &before, r, b)
	s.readClock(src, b, f, clock, contradicted)
	if s.lagsForGood(src, b, clock) && before.State == api.SourceActive { // Its progress is no advance.
		src.AdvancedAt, src.RetireAt, src.Grace = before.AdvancedAt, before.RetireAt, before.Grace
	}
	if f.isNew() {
		s.noteMissed(src, b, cmp.Or(reached, hop.Time(b.WatchingSince)), clock)
	}
	if before.State == api.SourceRetired && before.RetireAt != 0 && src.RetireAt == 0 {
		// It was taken to be gone, and was not.
		s.noteSilent(max(before.Progress, before.Newest), progress.Span{From: before.RetireAt, To: s.openFrom()})
	}
	s.followExpected(src, r)
	return f
}

// lagsForGood reports whether a slow clock keeps a source in closed windows for longer than it would be awaited.
// A backlog is as far behind, but its clock is not. Windows that parked flows keep open count as closed, or the source would come to hold them.
func (s *state) lagsForGood(src *source, b *wire.Batch, clock hop.Time) bool {
	return src.Skew.Slow && s.Version >= version6 && src.State == api.SourceActive && b.Clock < HeldUpClock &&
		max(src.reached(), clock.Add(time.Duration(b.Clock-zeroOffset))) < s.Closed.Add(-s.Settings.Silence)
}

// reachedBy returns the time up to which a run had reported before a request. No other run's progress speaks for it.
func (s *source) reachedBy(r *run, b *wire.Batch) hop.Time {
	reached := s.reached()
	if since := hop.Time(b.WatchingSince); b.Seq == 0 && r.Watch.Said != 0 && since != r.Watch.Said {
		reached = earliest(reached, since) // Batches may have overtaken a heartbeat, and this is where its sender had got.
	}
	if len(s.Runs) == 1 {
		return reached
	}
	return earliest(reached, cmp.Or(r.Watch.Stated, r.Watch.Newest, r.Watch.Said, hop.Time(b.WatchingSince)))
}

// placeInRun returns how far a run had got before a batch that is about to be stored, given how far it has by now.
func (s *state) placeInRun(r *run, b *wire.Batch, reached hop.Time) hop.Time {
	if r.broken() { // Later batches may have overtaken this one.
		reached = earliest(reached, s.reachedBefore(r, b))
	}
	if s.Version < version6 {
		return reached
	}
	return r.vacate(b, reached)
}

// reachedBefore returns how far a run with missing seqs is known to have got before a batch, or 0.
func (s *state) reachedBefore(r *run, b *wire.Batch) hop.Time {
	if s.replaying() {
		return r.unbroken().Latest
	}
	return cmp.Or(r.Stored.latestBefore(b.Seq), hop.Time(b.WatchingSince))
}

// newest returns the latest time that a request speaks of, or clock if it has none.
func newest(b *wire.Batch, clock hop.Time) hop.Time {
	return cmp.Or(hop.Time(max(b.Latest, b.CompleteBefore)), clock)
}

// doubtful returns where the flows of any batches missing before b can be. They were sent
// before it, and their run's progress says that none is earlier. The source's may be another run's.
func (s *state) doubtful(src *source, r *run, b *wire.Batch, clock hop.Time) progress.Span {
	last := newest(b, clock)
	first := cmp.Or(hop.Time(b.Earliest), last)
	began := cmp.Or(hop.Time(b.WatchingSince), first.Add(-s.Settings.Slack))
	from := min(cmp.Or(src.Progress, began), first)
	if len(src.Runs) > 1 && s.Version >= version6 {
		from = min(from, cmp.Or(s.progressOfRun(r), began))
	}
	return progress.Span{From: max(from, s.openFrom()), To: last + 1}
}

// noteMissed marks the windows in which a request says that flows were missed. That was
// at some time since the source had reached the given one, if any. It may have been later than
// anything that the request speaks of, since a probe misses flows while it is behind.
func (s *state) noteMissed(src *source, b *wire.Batch, reached, clock hop.Time) {
	if src.Blind != string(b.Blind) {
		src.Blind = string(b.Blind)
	}
	if b.Lost == 0 && src.Blind == "" {
		return
	}
	last := newest(b, clock)
	since := progress.Span{From: earliest(reached, hop.Time(b.Earliest), last), To: last + 1}
	if since.From == 1 && !s.replaying() { // That holds every window, and says nothing of when the source was there.
		if reached <= 1 {
			reached = earliest(src.beganWatching(), hop.Time(b.WatchingSince))
		}
		since.From = cmp.Or(earliest(reached, hop.Time(b.Earliest)), since.From)
		last = max(last, since.From)
		since.To = last + 1
	}
	if b.Last && !s.replaying() {
		since.To = max(last, src.Newest) + 1
	}
	if b.Clock < HeldUpClock && !b.Last { // A source that ends watched nothing later.
		since.To = max(last, min(clock, clock.Add(time.Duration(b.Clock-zeroOffset)))) + 1
	}
	if b.Clock == HeldUpClock && !b.Last && s.Version >= version6 {
		since.To = max(last, clock) + 1
	}
	if b.Lost > 0 {
		lost := since
		if b.Seq != 0 && b.Flows == 0 && src.Stated == 0 && reached > 1 && s.Version >= version6 {
			// It stands for a batch, whose flows may have been out of order by the slack.
			lost.From = min(since.From, max(reached.Add(-s.Settings.Slack), s.lateBefore()))
		}
		n := control.NewNotice(control.FlowsLost, src.Name, lost)
		n.Lost = b.Lost
		s.note(n)
	}
	if src.Blind == api.BlindToRefusals && s.Version >= version7 {
		s.note(control.NewNotice(control.RefusalsUnseen, src.Name, since))
	} else if src.Blind != "" {
		n := control.NewNotice(control.ProbeBlind, src.Name, since)
		n.Detail = src.Blind
		s.note(n)
	}
}

// records returns the times of a batch's flows.
func records(b *wire.Batch) progress.Span {
	if b.Flows == 0 {
		return progress.Span{}
	}
	return progress.Span{From: hop.Time(b.Earliest), To: hop.Time(b.Latest) + 1}
}

// contradictsRun reports whether a batch that is about to be stored has a clock from before the flows of an earlier seq.
// The entry's clock is no earlier than the batch's arrival, so the sender's clock read at most that plus the offset.
func (s *state) contradictsRun(src *source, r *run, b *wire.Batch, clock hop.Time) bool {
	offset, tolerance := time.Duration(b.Clock-zeroOffset), s.Settings.ClockTolerance
	if b.Clock >= HeldUpClock || offset >= -tolerance || b.Seq == 0 || s.Version < version8 {
		return false
	}
	earlier := r.Stored.latestBefore(b.Seq)
	return earlier > src.Foretold && progress.Contradicts(clock.Add(offset), earlier, clock, tolerance)
}

func (s *state) readClock(src *source, b *wire.Batch, f fate, clock hop.Time, contradicted bool) {
	if latest := hop.Time(b.Latest); latest > clock.Add(s.Settings.ClockTolerance) && s.Version >= version8 {
		src.Foretold = max(src.Foretold, latest)
	}
	if b.Clock < 0 {
		reading := progress.Reading{Offset: time.Duration(b.Clock - zeroOffset), Records: records(b), Repeat: !f.isNew(), Replayed: s.replaying()}
		reading.HeldUp, reading.Measured = b.Clock == HeldUpClock, b.ClockSlow || contradicted
		if s.Version >= version8 {
			reading.Stored = clock
		}
		s.note(control.NewNotice(control.ClockSkew, src.Name, src.Skew.Read(reading, s.Uptime, s.Settings.ClockTolerance)))
	}
}
