package records

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"sort"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// A table may have a row for each term of a lease. A release ends every earlier acquire of its
// workload, so the end of a term that another carries on must not become one.

// A hold is a workload's on an address or a range.
type hold struct {
	scope    wire.Scope
	place    netip.Prefix
	workload string
}

func holdOf(e *Event) hold { return hold{e.Scope, e.Place(), e.Event.Workload} }

// Place returns the address or range of a lease, alike for all its spellings.
func (e *Event) Place() netip.Prefix {
	const mappedBits = 96
	place := e.Event.Range()
	if place.Addr().Is4In6() && place.Bits() >= mappedBits {
		return netip.PrefixFrom(place.Addr().Unmap(), place.Bits()-mappedBits)
	}
	return place
}

// A term lasts from start to end, which is endless if its row has none.
type term struct{ start, end int64 }

const endless = math.MaxInt64

// An ending is that of one term.
type ending struct {
	hold
	term
}

func endingOf(e *Event) ending {
	return ending{holdOf(e), term{e.Began.UnixNano(), e.Event.Time.UnixNano()}}
}

// findRenewals fills in renewed.
func (s *Set) findRenewals() error {
	terms, ended, actual := map[hold][]term{}, map[ending]bool{}, map[ending]bool{}
	for _, kind := range []api.EventKind{api.Release, api.Acquire} {
		for events, err := range s.allEvents() {
			if err != nil {
				return err
			}
			for i := range events {
				e := &events[i]
				open := ending{holdOf(e), term{e.Event.Time.UnixNano(), endless}}
				switch {
				case e.Event.Kind != kind:
				case !e.Began.IsZero():
					terms[open.hold], open.start = append(terms[open.hold], endingOf(e).term), e.Began.UnixNano()
					ended[open] = true
					if e.Actual {
						actual[endingOf(e)] = true
					}
				case kind == api.Acquire && terms[open.hold] != nil && !ended[open]:
					terms[open.hold] = append(terms[open.hold], open.term)
				}
			}
		}
	}
	s.renewed = map[ending]bool{}
	for h, all := range terms {
		for _, t := range carriedOn(all) {
			s.renewed[ending{h, t}] = true
		}
		for i, t := range all[1:] {
			// The later row may be a renewal, or the earlier a release ahead of time.
			if short := (ending{h, all[i]}); t.start == short.start && t.end != short.end && !s.renewed[short] && !actual[ending{h, shortest(all, t.start)}] {
				return fmt.Errorf("the lease of %v to %s from %s has two ends, %s and %s; keep only the row that holds",
					h.place, h.workload, stamp(t.start), stamp(short.end), stamp(t.end))
			}
		}
	}
	return nil
}

func stamp(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339Nano) }

// shortest returns the first of the sorted terms that have a start.
func shortest(terms []term, start int64) term {
	return terms[sort.Search(len(terms), func(i int) bool { return terms[i].start >= start })]
}

// carriedOn sorts the terms, and returns those that a later one takes over from before they have ended.
func carriedOn(terms []term) (renewed []term) {
	slices.SortFunc(terms, func(a, b term) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.end, b.end)) })
	for _, t := range terms {
		if next := sort.Search(len(terms), func(i int) bool { return terms[i].start > t.start }); next < len(terms) && terms[next].start <= t.end {
			renewed = append(renewed, t)
		}
	}
	return renewed
}
