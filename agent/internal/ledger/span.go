package ledger

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Span is the times in [From, Until).
type Span struct {
	From  hop.Time `json:"from"`
	Until hop.Time `json:"until"`
}

func (s Span) isEmpty() bool { return s.From >= s.Until }

func (s Span) has(at hop.Time) bool { return s.From <= at && at < s.Until }

func (s Span) meets(other Span) bool { return !s.within(other).isEmpty() }

// within returns the times that both spans have, or the zero Span.
func (s Span) within(other Span) Span {
	if s = (Span{max(s.From, other.From), min(s.Until, other.Until)}); s.isEmpty() {
		return Span{}
	}
	return s
}

// hull returns the least span that holds the times of both.
func (s Span) hull(other Span) Span {
	switch {
	case other.isEmpty():
		return s
	case s.isEmpty():
		return other
	}
	return Span{min(s.From, other.From), max(s.Until, other.Until)}
}

func (s Span) period() api.Period {
	return api.Period{From: optionalTime(s.From), Until: optionalTime(s.Until)}
}
