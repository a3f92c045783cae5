package probed

import (
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// A RegionQuery has the addresses of a probe's query that only another region knows of. Its lists ascend.
type RegionQuery struct {
	Since          hop.Time
	Left, Reported []netip.Addr
}

// IsEmpty reports whether there is nothing to ask.
func (q RegionQuery) IsEmpty() bool { return len(q.Left)+len(q.Reported) == 0 }

// Within returns the part of the query that is about some ranges.
func (q RegionQuery) Within(ranges []netip.Prefix) RegionQuery {
	outside := func(a netip.Addr) bool { return !holds(ranges, a) }
	return RegionQuery{q.Since, slices.DeleteFunc(slices.Clone(q.Left), outside), slices.DeleteFunc(slices.Clone(q.Reported), outside)}
}

func holds(ranges []netip.Prefix, a netip.Addr) bool {
	return slices.ContainsFunc(ranges, func(p netip.Prefix) bool { return p.Contains(a) })
}

// A RegionAnswer has the exceptions to a RegionQuery. The zero value is that of a region out of reach.
type RegionAnswer struct {
	Left, Reported []Exception
	// Age is that of the region's table. Whole means that all its probes have had time to be in it.
	Age   time.Duration
	Whole bool
}

// An Exception is an api.ProbedAddress as it goes between regions, with times of 0 for none.
type Exception struct {
	_            struct{} `cbor:",toarray"`
	Address      netip.Addr
	Since, Until hop.Time
	Routed       bool
}

// AnswerRegion lists the exceptions among the addresses that another region's probe has seen.
func (t *Table) AnswerRegion(q RegionQuery) RegionAnswer {
	asked := wire.ProbedQuery{Since: int64(q.Since)}
	for _, a := range q.Left {
		asked.Left.Add(a)
	}
	for _, a := range q.Reported {
		asked.Reported.Add(a)
	}
	convert := func(list []api.ProbedAddress) (converted []Exception) {
		for _, e := range list {
			next := Exception{Address: e.Address, Routed: e.Since.IsZero() && t.Watches("", e.Address)}
			if !e.Since.IsZero() {
				next.Since, next.Until = hop.At(e.Since), hop.Forever
			}
			if !e.Until.IsZero() {
				next.Until = hop.At(e.Until)
			}
			converted = append(converted, next)
		}
		return converted
	}
	answer := t.Answer(&asked, api.Scope{})
	return RegionAnswer{Left: convert(answer.Left), Reported: convert(answer.Reported)}
}

// AddTo joins a region's exceptions to a probe's answer. Only a whole table shows that an address has no probe. Without
// one, the first and the last of the reported addresses are listed as unchecked, and witnesses alone show calls that were left to nobody.
func (r RegionAnswer) AddTo(answer *api.ProbedAnswer, q RegionQuery) {
	add := func(list []api.ProbedAddress, more []Exception) []api.ProbedAddress {
		for _, e := range more {
			next := interval{e.Since, e.Until}.of(e.Address)
			next.Routed = e.Routed
			list = append(list, next)
		}
		slices.SortStableFunc(list, func(a, b api.ProbedAddress) int { return a.Address.Compare(b.Address) })
		return list[:min(len(list), api.MaxProbedExceptions)]
	}
	if n := len(q.Reported); !r.Whole && n > 0 {
		answer.Reported = append(answer.Reported, api.ProbedAddress{Address: q.Reported[0], Until: q.Since.UTC()}, api.ProbedAddress{Address: q.Reported[n-1], Until: q.Since.UTC()})
	}
	if r.Whole && len(r.Left) > 0 {
		answer.Left, answer.AgeSeconds = add(answer.Left, r.Left), max(answer.AgeSeconds, r.Age.Seconds())
	}
	answer.Reported = add(answer.Reported, r.Reported)
}
