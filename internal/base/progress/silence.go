package progress

import (
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Patience says how long closing waits for a flow source that does not advance. Settling
// waits for a lease source without limit.
type Patience struct {
	Silence time.Duration
	// MassSilence replaces Silence during a shared fault.
	MassSilence time.Duration
}

// Liveness says how a flow source stands. Time only moves a source down this list, and
// only its own advance moves it back to the top.
type Liveness uint8

// The livenesses.
const (
	Advancing Liveness = iota
	// Stuck is for half of Silence. It counts towards a shared fault, so that the first
	// victims of one are not passed over before the others show.
	Stuck
	// Silent is for all of Silence. The source is awaited only during a shared fault, or its Grace.
	Silent
	// PassedOver is for MassSilence, or once any window has closed without the source.
	// It is neither awaited nor counted towards a shared fault.
	PassedOver
	Stopped
)

// Liveness returns how the source stands at the uptime now.
func (s *Source) Liveness(now time.Duration, p Patience) Liveness {
	switch idle := now - s.AdvancedAt; {
	case s.Stopped():
		return Stopped
	case s.RetireAt != 0 || idle >= p.MassSilence && !s.Resumable:
		return PassedOver
	case idle >= p.Silence:
		return Silent
	case idle >= p.Silence/2:
		return Stuck
	}
	return Advancing
}

// Awaited reports whether closing waits for the source at the uptime now.
func (s *Source) Awaited(now time.Duration, p Patience, sharedFault bool) bool {
	l := s.Liveness(now, p)
	return l < Silent || l == Silent && (sharedFault || s.Resumable || now-s.AdvancedAt < s.Grace)
}

// ShareFault takes the source for a victim of the present shared fault, if it is stuck. It is
// then awaited until it advances or has had MassSilence, however many others return first.
func (s *Source) ShareFault(now time.Duration, p Patience) {
	if l := s.Liveness(now, p); l == Stuck || l == Silent {
		s.Grace = max(s.Grace, p.MassSilence)
	}
}

// ShareAbsence is for while a node is away, and may be refusing the sources that can reach no other.
// One that was advancing as a node parted, and has not since, is awaited until Silence after
// its return, or for MassSilence.
func (s *Source) ShareAbsence(now time.Duration, p Patience, parted bool) {
	if idle := now - s.AdvancedAt; idle < s.Grace || parted && s.Liveness(now, p) == Advancing {
		s.Grace = max(s.Grace, idle+p.Silence)
	}
}

// PassOver records that the windows of closing have closed without the source, and returns
// those that need a notice. No length of silence shows that the source is gone.
func (s *Source) PassOver(closing Span, clock hop.Time, p Patience) Span {
	if s.Progress >= closing.To {
		return Span{}
	}
	if s.RetireAt == 0 {
		s.RetireAt = clock.Add(p.MassSilence)
	}
	return Span{From: max(closing.From, s.Progress), To: closing.To}
}

// PassOverAsBefore is PassOver for the entries of releases up to 0.5.0, which retired every source at its RetireAt.
func (s *Source) PassOverAsBefore(closing Span, clock hop.Time, p Patience) Span {
	span := s.PassOver(closing, clock, p)
	if span != (Span{}) && span.To >= s.RetireAt {
		s.State, span.To = api.SourceRetired, s.RetireAt
	}
	return span
}

const (
	// A shared fault has over one source in sharedShare, and at least sharedSources.
	sharedShare   = 100
	sharedSources = 3
	// onsetSteps is how finely Onsets divides Silence.
	onsetSteps = 10
)

// Onsets counts the Stuck and Silent sources by how long ago they stopped advancing, in
// steps. Ages can be compared between logs, which uptimes can't.
type Onsets map[int64]int

// Add counts a source that has not advanced for idle.
func (o Onsets) Add(idle time.Duration, p Patience) {
	o[int64(idle/max(1, p.Silence/onsetSteps))]++
}

// SharedFault reports whether enough of so many sources got stuck within one Silence.
// Machines that go one at a time never add up to that, however many are being awaited.
// It errs by up to a step, and only towards waiting.
func (o Onsets) SharedFault(sources int) bool {
	for first := range o {
		together := 0
		for step := range int64(onsetSteps + 1) {
			together += o[first+step]
		}
		if together >= sharedSources && together*sharedShare > sources {
			return true
		}
	}
	return false
}
