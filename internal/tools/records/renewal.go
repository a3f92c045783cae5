package records

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// A table may have a row for each term of a lease. A release ends every earlier acquire of its
// workload, so the end of a term that another carries on must not become one.

// A hold is a workload's on an address or a range.
type hold struct {
	scope    wire.Scope
	address  netip.Addr
	prefix   netip.Prefix
	workload string
}

func holdOf(e *Event) hold { return hold{e.Scope, e.Event.Address, e.Event.Prefix, e.Event.Workload} }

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
	terms, ended := map[hold][]term{}, map[ending]bool{}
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
	}
	return nil
}

// carriedOn returns the terms that a later one takes over from before they have ended.
func carriedOn(terms []term) (renewed []term) {
	slices.SortFunc(terms, func(a, b term) int { return cmp.Compare(a.start, b.start) })
	for _, t := range terms {
		if next := sort.Search(len(terms), func(i int) bool { return terms[i].start > t.start }); next < len(terms) && terms[next].start <= t.end {
			renewed = append(renewed, t)
		}
	}
	return renewed
}
