package progress

import (
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Span is the event times in [From, To).
type Span struct {
	_        struct{} `cbor:",toarray"`
	From, To hop.Time
}

// Empty reports whether s has no times.
func (s Span) Empty() bool { return s.To <= s.From }

// Windows widens s to whole windows. An empty span stays empty.
func (s Span) Windows() Span {
	s.From = max(s.From, 0)
	if s.Empty() {
		return Span{}
	}
	return Span{From: s.From.Floor(), To: (min(s.To, hop.Forever.Floor()) - 1).Window().End()}
}

// Hull returns the least span that has both.
func (s Span) Hull(o Span) Span {
	switch {
	case s.Empty():
		return o
	case o.Empty():
		return s
	}
	return Span{From: min(s.From, o.From), To: max(s.To, o.To)}
}

// Spans is a set of times: in order, none empty, and with a gap between neighbours.
// Snapshots and views share the slice, so it is replaced and never changed.
type Spans []Span

// search returns the index of the first span that does not end before t.
func (all Spans) search(t hop.Time) int {
	return sort.Search(len(all), func(i int) bool { return all[i].To >= t })
}

// Cover reports whether the set has all of s.
func (all Spans) Cover(s Span) bool {
	i := all.search(s.To)
	return s.Empty() || i < len(all) && all[i].From <= s.From
}

// With returns the set with s added.
func (all Spans) With(s Span) Spans {
	if all.Cover(s) {
		return all
	}
	first := all.search(s.From)
	end := first
	for ; end < len(all) && all[end].From <= s.To; end++ {
		s = s.Hull(all[end])
	}
	return slices.Concat(all[:first], Spans{s}, all[end:])
}

// Within returns the part of the set in [from, to).
func (all Spans) Within(from, to hop.Time) Spans {
	var found Spans
	for _, s := range all[all.search(from):] {
		if s.From >= to {
			break
		}
		s.From, s.To = max(s.From, from), min(s.To, to)
		if !s.Empty() {
			found = append(found, s)
		}
	}
	return found
}

// Since returns the spans that reach past t, whole.
func (all Spans) Since(t hop.Time) Spans { return all[all.search(t+1):] }
