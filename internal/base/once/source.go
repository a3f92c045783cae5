package once

import (
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/progress"
)

// quietAfter is how long a source must have stood still for its next advance to be a return.
const quietAfter = 3 * time.Second

// Standing is how a source stood when an idempotency key was made.
type Standing struct {
	State api.SourceState `cbor:",omitempty"`
	// Quiet says that it was not at work, and had last advanced at the uptime AdvancedAt.
	Quiet      bool          `cbor:",omitempty"`
	AdvancedAt time.Duration `cbor:",omitempty"`
}

// StandingOf returns how a source stands at the uptime now. It is nil if its log does not know it.
func StandingOf(s *progress.Source, now time.Duration) Standing {
	if s == nil {
		return Standing{}
	}
	return Standing{State: s.State, Quiet: s.Stopped() || now-s.AdvancedAt >= quietAfter, AdvancedAt: s.AdvancedAt}
}

// CheckSource refuses to retire a source that has come back since the idempotency key was made,
// and to declare one that has ended since. The idempotency key and the source may be nil.
func (t *IdempotencyKey) CheckSource(c api.SourceChange, s *progress.Source) *api.Error {
	switch {
	case t == nil || s == nil:
	case s.State == t.Source.State && (!t.Source.Quiet || s.AdvancedAt == t.Source.AdvancedAt):
	case c.Action == api.Retire && !s.Stopped():
		return api.Errorf(api.CodeConflict, "source %q has just reported, so it was not retired", c.Name)
	case c.Action == api.Declare && s.Stopped():
		return api.Errorf(api.CodeConflict, "source %q has just ended, so it was not declared", c.Name)
	}
	return nil
}
