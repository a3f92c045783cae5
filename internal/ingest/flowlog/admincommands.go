package flowlog

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/once"
	"github.com/leasemap/leasemap/internal/base/progress"
)

// EncodeLook returns the entry that makes an idempotency key for an admin command about a flow source. Its
// result is an once.IdempotencyKey, in the codec's form.
func EncodeLook(source string) []byte { return command{Look: source}.encode() }

// EncodeSourceChange returns the entry that declares or retires a flow source. It must go to
// the log that made the idempotency key, even if the source has moved: only that log knows the admin command.
func EncodeSourceChange(c api.SourceChange, t *once.IdempotencyKey) []byte {
	return command{Source: &c, Ticket: t}.encode()
}

func (s *state) progressOf(source string) *progress.Source {
	if src, known := s.byName[source]; known {
		return &src.Source
	}
	return nil
}

func (s *state) look(index uint64, source string) once.IdempotencyKey {
	return once.IdempotencyKey{Index: index, Source: once.StandingOf(s.progressOf(source), s.Uptime)}
}

func (s *state) obey(index uint64, c *api.SourceChange, t *once.IdempotencyKey) (refusal *api.Error) {
	s.Orders, refusal = s.Orders.Once(once.Entry{Ticket: t, Index: index, Clock: s.Clock, Subject: "source " + c.Name}, func() *api.Error {
		if refusal := t.CheckSource(*c, s.progressOf(c.Name)); refusal != nil {
			return refusal
		}
		return s.changeSource(c)
	})
	return refusal
}
