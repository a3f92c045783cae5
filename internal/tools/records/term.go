package records

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/leasemap/leasemap/wire"
)

// Endless is the End of a table's row that has none. Unlike a plain acquire, a term may begin at
// the instant of its workload's release. That is how 0.4.1 stored the end of the term before it.
var Endless = time.Date(2199, 12, 31, 0, 0, 0, 0, time.UTC)

// A term is a workload's lease of a place, from one start.
type term struct {
	scope    wire.Scope
	place    netip.Prefix
	workload string
	start    int64
}

func termOf(e *Event) term {
	return term{e.Scope, e.Place(), e.Event.Workload, e.Event.Time.UnixNano()}
}

// Place returns the address or range of a lease, alike for all its spellings.
func (e *Event) Place() netip.Prefix {
	const mappedBits = 96
	place := e.Event.Range()
	if place.Addr().Is4In6() && place.Bits() >= mappedBits {
		return netip.PrefixFrom(place.Addr().Unmap(), place.Bits()-mappedBits)
	}
	return place
}

// findEarlyEnds fills in earlyEnds. It refuses a term with two ends unless the earlier one has
// happened, since the later row may be a renewal, or the earlier a release ahead of time.
func (s *Set) findEarlyEnds() error {
	type ends struct {
		first, last time.Time
		actual      bool // Of the first.
	}
	terms := map[term]ends{}
	for events, err := range s.allEvents() {
		if err != nil {
			return err
		}
		for _, e := range events {
			end := e.Event.End
			if end.IsZero() || end.Equal(Endless) || e.Event.Sighted { // A later sighting extends an earlier one.
				continue
			}
			all, known := terms[termOf(&e)]
			if !known || end.Before(all.first) || end.Equal(all.first) && e.Actual {
				all.first, all.actual = end, e.Actual
			}
			if end.After(all.last) {
				all.last = end
			}
			terms[termOf(&e)] = all
		}
	}
	s.earlyEnds = map[term]time.Time{}
	for t, all := range terms {
		switch {
		case all.first.Equal(all.last):
		case all.actual:
			s.earlyEnds[t] = all.first
		default:
			return fmt.Errorf("the lease of %v to %s from %s has two ends, %s and %s; keep only the row that holds",
				t.place, t.workload, stamp(t.start), stamp(all.first.UnixNano()), stamp(all.last.UnixNano()))
		}
	}
	return nil
}

// isCutShort reports whether another row ends an acquire's term earlier.
func (s *Set) isCutShort(e *Event) bool {
	end, early := s.earlyEnds[termOf(e)]
	return early && e.Event.End.After(end) && !e.Event.Sighted
}

func stamp(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339Nano) }
