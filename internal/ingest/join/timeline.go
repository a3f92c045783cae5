package join

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A holder is who holds exactly one IP or range at some time: one more than a party, or one
// of the two below.
type holder uint32

const (
	unknown holder = 0
	// vacant leaves the decision to a wider range.
	vacant holder = 1 << 31
)

func holderOf(s lease.Span) holder {
	if s.Vacant {
		return vacant
	}
	return holder(s.Party) + 1
}

func (h holder) party() hop.Party { return hop.Party(h - 1) }

// A span lasts until the next of its timeline.
type span struct {
	from hop.Time
	holder
}

// A timeline has an address's holders in order of time, with holes where they are unknown.
// Neighbours differ, and the time before the first is unknown.
type timeline []span

// after returns how many spans start at or before t.
func (l timeline) after(t hop.Time) int {
	at := 0
	for n := len(l); n > 0; n /= 2 {
		at += (n - n/2) & -int(oneIf(l[at+n/2].from <= t))
	}
	return at
}

// at returns the holder at t, and the times around t that have the same.
func (l timeline) at(t hop.Time) (h holder, same Period) {
	i, same := l.after(t), Always
	if i > 0 {
		h, same.From = l[i-1].holder, l[i-1].from
	}
	if i < len(l) {
		same.Until = l[i].from
	}
	return h, same
}

// with returns l with the times from the first of spans until some time replaced by them.
func (l timeline) with(spans timeline, until hop.Time) timeline {
	first, end := l.after(spans[0].from-1), l.after(until)
	var before, after holder
	if first > 0 {
		before = l[first-1].holder
	}
	if end > 0 {
		after = l[end-1].holder
	}
	ends := until != hop.Forever && after != spans[len(spans)-1].holder
	if spans[0].holder == before {
		spans = spans[1:]
	}
	l = slices.Replace(l, first, end, spans...)
	if ends {
		l = slices.Insert(l, first+len(spans), span{until, after})
	}
	return l
}

// during returns a copy that knows only of p.
func (l timeline) during(p Period) timeline {
	part := l[max(l.after(p.From), 1)-1 : l.after(p.Until-1)]
	if len(part) == 0 || len(part) == 1 && part[0].holder == unknown {
		return nil
	}
	return append(make(timeline, 0, len(part)+1), part...).without(Period{p.Until, hop.Forever})
}

// without returns l with a hole for p.
func (l timeline) without(p Period) timeline {
	if p.From >= p.Until {
		return l
	}
	return l.with(timeline{{from: p.From}}, p.Until)
}

// since returns l without the spans that end by t.
func (l timeline) since(t hop.Time) timeline { return l[max(l.after(t), 1)-1:] }

func appendSpans(dst timeline, spans []lease.Span) timeline {
	for _, s := range spans {
		dst = append(dst, span{s.From, holderOf(s)})
	}
	return dst
}
