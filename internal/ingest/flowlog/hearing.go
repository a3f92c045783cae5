package flowlog

import (
	"cmp"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// A hearing is what the log itself has seen of a run. Unlike the run's times, it is true whatever the sender's clock reads.
type hearing struct {
	_ struct{} `cbor:",toarray"`
	// AwaitedUntil is the uptime at which the run will have sent nothing new for the silence period.
	AwaitedUntil time.Duration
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
	if n := len(r.Stored); b.Seq == 0 || n == 0 || b.Seq > r.Stored[n-1].Last {
		h.AwaitedUntil, h.Overlaps = s.Uptime+s.Settings.Silence, h.Overlaps || r != &src.Runs[len(src.Runs)-1]
	}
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

// owedFrom returns the time from which a source that has ended may still owe flows, or hop.Forever.
//
// Invariant: a run that overlaps the one that said "last" holds its own windows until it has been quiet for
// the silence period, as a source of its own would, unless a clock that was in time puts it first.
func (s *state) owedFrom(src *source) hop.Time {
	from := hop.Forever
	for i := 0; src.State == api.SourceEnded && i < len(src.Runs); i++ {
		r := &src.Runs[i]
		if r.Watch.Ended || s.Uptime >= r.Heard.AwaitedUntil {
			continue
		}
		unplaced := src.anyRun(r, func(other, own int) bool { return src.Runs[other].Watch.Ended && src.maySucceed(own, other) })
		placed := src.anyRun(r, func(other, own int) bool {
			return src.Runs[other].Watch.Ended && src.follows(other, own) && !src.maySucceed(own, other)
		})
		if unplaced && !placed {
			from = min(from, cmp.Or(r.Watch.Stated, max(r.Watch.Said, r.unbroken().Latest.Add(-s.Settings.Slack))))
		}
	}
	return from
}
