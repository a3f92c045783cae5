// Package progress is the one model of a source: how far it has got in event time, what
// an outage does to that, when it counts as silent, and whether its clock is right. The
// flow logs keep flow sources by it, and the control log keeps lease sources.
//
// Three kinds of time meet here. Event time is a record's own. The cluster's clock comes
// from log entries. Uptime is the part of that clock in which a log was taking requests,
// and every wait is measured in it, so an outage never counts against a source. Nothing
// here reads a clock or does I/O, so replicas that apply the same entries agree.
package progress

import (
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Source is what a log knows of one sender. Its progress never passes anything that the
// sender has yet to deliver, and moves again once all is delivered:
//
//  1. Progress comes only from what the source has sent. The clock caps it, and no
//     passage of time raises it past Unbroken less the slack.
//  2. Once Stated is set, nothing more is inferred.
//  3. Progress falls only to hold windows longer: the first statement replaces what was
//     inferred, a source that comes back loses what ending gave it, and declaring a
//     stopped source starts it afresh.
//  4. A source that has stopped comes back only with news. A delayed request can't make
//     it hold the watermarks again, which for a lease source would be for ever.
//
// Requests come in any order. Each log uses what it knows of theirs to say whether one is
// news, and whether its "last" still stands.
type Source struct {
	// State is never api.SourceSilent, which depends on the time; see Liveness.
	State api.SourceState
	// Progress is the event time before which the source has nothing more to send.
	Progress hop.Time
	// Stated is its greatest complete_before, or 0 if it has never stated progress.
	Stated hop.Time
	// Newest is the latest time that it has sent, and Unbroken the latest that no missing
	// request comes before.
	Newest, Unbroken hop.Time
	// AdvancedAt is the uptime at which it last got further, or began to be awaited.
	AdvancedAt time.Duration
	// RetireAt is set from when windows close without the source until it advances. It may be retired from then on, if it is known to be gone.
	RetireAt hop.Time `cbor:",omitempty"`
	// Grace is how long after AdvancedAt it is awaited even if it is Silent, because a fault
	// that others met too may be keeping it away.
	Grace time.Duration `cbor:",omitempty"`
	// Resumable says that it is awaited without limit, since its sender is expected to stop and go on later.
	Resumable bool `cbor:",omitempty"`
	Skew      Skew
}

// New returns a source that is awaited from the uptime now on, and has yet to report.
func New(now time.Duration) Source { return Source{State: api.SourceDeclared, AdvancedAt: now} }

// Novelty is what a log can tell of whether it has had a request before.
type Novelty uint8

// The novelties. Unnumbered requests are judged by the times in them.
const (
	Unnumbered Novelty = iota
	FirstCopy
	Repeat
)

// A Request is what one request, once stored, says of its source. Times are 0 if absent.
type Request struct {
	Novelty          Novelty
	CompleteBefore   hop.Time
	Newest, Unbroken hop.Time
	Last             bool
}

// Hear learns from a request that came at the uptime now.
func (s *Source) Hear(r Request, now time.Duration) {
	if s.Stopped() && s.isNews(r) {
		s.Progress = s.Stated
	}
	s.HearAsBefore(r, now)
}

// HearAsBefore is Hear for the entries of releases up to 0.4.0, in which a source that came
// back kept the progress that ending had given it.
func (s *Source) HearAsBefore(r Request, now time.Duration) {
	if s.State != api.SourceActive && s.isNews(r) {
		s.State = api.SourceActive
		s.advance(now)
	}
	if r.CompleteBefore > s.Stated {
		if s.Stated == 0 {
			s.Progress = 0
		}
		s.Stated = r.CompleteBefore
		s.advance(now)
	}
	if r.Unbroken > s.Unbroken && s.Stated == 0 {
		s.advance(now)
	}
	s.Newest, s.Unbroken = max(s.Newest, r.Newest), max(s.Unbroken, r.Unbroken)
	s.Progress = max(s.Progress, s.Stated)

	if r.Last && r.Novelty != Repeat && s.State != api.SourceRetired {
		s.State, s.RetireAt = api.SourceEnded, 0
	}
	if s.State == api.SourceEnded && s.Newest > 0 {
		s.Progress = max(s.Progress, s.Newest.Window().End())
	}
}

// isNews reports whether r shows that the source is at work. A source that was retired
// while its statements stood still must state more, whatever else it sends.
func (s *Source) isNews(r Request) bool {
	if r.Novelty != Unnumbered {
		return r.Novelty == FirstCopy
	}
	return s.State == api.SourceDeclared || r.CompleteBefore > s.Stated ||
		r.Newest > s.Newest && (s.Stated == 0 || s.State == api.SourceEnded)
}

// Overtaken reports whether the source has stated more than a request does, and so has spoken since.
func (s *Source) Overtaken(completeBefore hop.Time) bool {
	return completeBefore != 0 && completeBefore < s.Stated
}

func (s *Source) advance(now time.Duration) {
	s.AdvancedAt, s.RetireAt, s.Grace = max(s.AdvancedAt, now), 0, 0
}

// AwaitMissing says that a request has come before earlier ones. If it would have taken the
// source further, those are awaited for a whole silence period before the source is blamed.
func (s *Source) AwaitMissing(now time.Duration) {
	if s.Stated == 0 && s.Newest > s.Unbroken {
		s.advance(now)
	}
}

// Infer raises the progress of a source that states none. Capping it by the clock keeps
// one record from the future from closing windows that are still being filled.
func (s *Source) Infer(clock hop.Time, slack time.Duration) {
	if s.State == api.SourceActive && s.Stated == 0 {
		s.Progress = max(s.Progress, min(s.Unbroken, clock).Add(-slack))
	}
}

// Declare awaits a stopped source as if it were new.
func (s *Source) Declare(now time.Duration) {
	if s.Stopped() {
		*s = New(now)
	}
}

// Retire stops waiting for the source.
func (s *Source) Retire() { s.State, s.RetireAt = api.SourceRetired, 0 }

// Stopped reports whether the source has ended or was retired.
func (s *Source) Stopped() bool { return s.State == api.SourceEnded || s.State == api.SourceRetired }

// Shift moves the source to a log whose uptime is greater by d.
func (s *Source) Shift(d time.Duration) {
	s.AdvancedAt += d
	doubt := &s.Skew.Doubt
	doubt.FirstAt, doubt.LastAt = doubt.FirstAt+d, doubt.LastAt+d
	if f := &doubt.Steady; f.Requests > 0 {
		f.FirstAt, f.LastAt = f.FirstAt+d, f.LastAt+d
	}
}

// Describe returns the source as users see it at the uptime now.
func (s *Source) Describe(name string, kind api.SourceKind, now time.Duration) api.Source {
	return api.Source{
		Name: name, Kind: kind, State: s.State, Progress: s.Progress.UTC(),
		Stated: s.Stated > 0, IdleSeconds: (now - s.AdvancedAt).Seconds(),
	}
}
