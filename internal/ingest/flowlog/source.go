package flowlog

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// A source is what a log knows of one sender of flows.
type source struct {
	_     struct{} `cbor:",toarray"`
	Name  string
	State api.SourceState // Never SourceSilent, which depends on the time.
	// Stated is the greatest complete_before, or zero if progress is inferred.
	Stated hop.Time
	// Newest is the latest flow of all, and Unbroken the latest before a run's
	// first missing seq.
	Newest, Unbroken hop.Time
	// AdvancedAt is the log's uptime when the progress last moved.
	AdvancedAt time.Duration
	Clock      clockCheck
	Runs       []run
}

func (s *source) run(name []byte) *run {
	for i := len(s.Runs) - 1; i >= 0; i-- {
		if s.Runs[i].Name == string(name) {
			return &s.Runs[i]
		}
	}
	s.Runs = append(s.Runs, run{Name: string(name)})
	return &s.Runs[len(s.Runs)-1]
}

// take decides a batch's fate, and learns from it how far the source has come.
func (s *source) take(b *wire.Batch, closed hop.Time, now time.Duration) verdict {
	if b.Seq == 0 {
		s.heartbeat(b, now)
		return saved
	}
	r := s.run(b.Run)
	if r.Stored.has(b.Seq) {
		v := r.repeated(b)
		if v != conflict {
			s.state(hop.Time(b.CompleteBefore), now)
		}
		return v
	}
	isLate := b.Flows > 0 && hop.Time(b.Earliest) < closed
	r.store(b, isLate, now)
	s.Newest = max(s.Newest, hop.Time(b.Latest))
	unbroken := r.unbroken()
	if unbroken.Latest > s.Unbroken {
		if s.Unbroken = unbroken.Latest; s.Stated == 0 {
			s.AdvancedAt = now
		}
	}
	s.state(hop.Time(b.CompleteBefore), now)
	// Batches arrive in any order, so "last" waits for those numbered before it.
	if b.Seq <= r.LastSeq && unbroken.Last >= r.LastSeq {
		s.State = api.SourceEnded
	} else {
		s.enter(api.SourceActive, now)
	}
	if isLate {
		return late
	}
	return saved
}

// heartbeat takes a request without a seq. Such a one can't be told from a delayed
// repeat, so it revives a source that has stopped only if it states new progress.
func (s *source) heartbeat(b *wire.Batch, now time.Duration) {
	switch {
	case b.Last:
		s.State = api.SourceEnded
	case s.State == api.SourceDeclared || hop.Time(b.CompleteBefore) > max(s.Stated, s.Newest):
		s.enter(api.SourceActive, now)
	}
	s.state(hop.Time(b.CompleteBefore), now)
}

func (s *source) state(completeBefore hop.Time, now time.Duration) {
	if completeBefore > s.Stated {
		s.Stated, s.AdvancedAt = completeBefore, now
	}
}

func (s *source) enter(state api.SourceState, now time.Duration) {
	if s.State != state {
		s.State, s.AdvancedAt = state, now
	}
}

func (s *source) stopped() bool { return s.State == api.SourceEnded || s.State == api.SourceRetired }

// progress returns the time before which the source has no more flows to send.
func (s *source) progress(clock hop.Time, slack time.Duration) hop.Time {
	switch {
	case s.State == api.SourceEnded && s.Newest > 0:
		return max(s.Stated, s.Newest.Window().End())
	case s.Stated > 0:
		return s.Stated
	}
	return max(0, min(s.Unbroken, clock).Add(-slack))
}

func (s *source) clone() *source {
	c := *s
	c.Runs = slices.Clone(s.Runs)
	for i, r := range c.Runs {
		c.Runs[i] = r.clone()
	}
	return &c
}
