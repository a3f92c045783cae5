package shard

import (
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

// A lookup is a range of keys to find in a pile that is in memory.
type lookup struct {
	pile       *pile
	forwarding collapse.Forwarding
	keys       collapse.KeyRange
}

// addPiles adds the matching rows of the live windows [from, to) to dst, and returns the totals of all.
// A question's rows are seldom in the processor's cache, so it searches several piles side by side.
func (r *reading) addPiles(dst *collapse.Sum, from, to hop.Window, filter collapse.Filter) (totals history.Totals, _ error) {
	var (
		ranges [8]collapse.KeyRange
		space  [lockstep]lookup
	)
	lookups, callers := space[:0], []hop.ServiceID{filter.Caller}
	if filter.Caller == Any {
		callers = filter.Callers.Members()
	}
	err := r.live.each(from, to, func(p *pile) error {
		if dst.GivenUp() {
			return errGivenUp
		}
		totals.Add(p.totals)
		f := r.forwarding(p)
		if p.spilled != nil {
			return addPile(dst, p, f, filter)
		}
		candidates := f.Candidates(ranges[:], filter)
		if len(callers) > 0 && len(callers) <= maxPickedCallers && len(candidates) == 1 && candidates[0] == collapse.AllKeys {
			for _, caller := range callers {
				p.visitCaller(caller, &r.picked, func(rows collapse.Hops) { dst.AddHops(p.window, rows, f, filter) })
			}
			return nil
		}
		for _, keys := range candidates {
			if lookups = append(lookups, lookup{p, f, keys}); len(lookups) == lockstep {
				r.addLookups(dst, lookups, filter)
				lookups = lookups[:0]
			}
		}
		return nil
	})
	r.addLookups(dst, lookups, filter)
	return totals, err
}

func (s *scratch) addLookups(dst *collapse.Sum, lookups []lookup, filter collapse.Filter) {
	var at, left [lockstep]int
	longest := 0
	for i := range lookups {
		l := &lookups[i]
		left[i], longest = l.pile.rows.Len(), max(longest, l.pile.rows.Len())
	}
	for ; longest > 0; longest /= 2 {
		for i := range lookups {
			if l, n := &lookups[i], left[i]; n > 0 {
				at[i] += (n + 1) / 2 & -below(l.pile.rows.Keys[at[i]+(n-1)/2], l.keys.First)
				left[i] = n / 2
			}
		}
	}
	for i := range lookups {
		if counts := lookups[i].pile.rows.Counts; at[i] < len(counts) {
			s.touched += counts[at[i]].Flows
		}
	}
	for i := range lookups {
		l := &lookups[i]
		end := at[i] + l.keys.Leading(l.pile.rows.Keys[at[i]:])
		l.pile.amends.visit(l.keys, l.pile.rows.Slice(at[i], end), func(rows collapse.Hops) {
			dst.AddHops(l.pile.window, rows, l.forwarding, filter)
		})
	}
}
