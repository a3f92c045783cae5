package shard

import (
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// A lookup is a range of keys to find in a pile that is in memory.
type lookup struct {
	pile       *pile
	forwarding collapse.Forwarding
	keys       collapse.KeyRange
}

// addPiles adds the piles' matching rows to dst. A question's rows are seldom in the
// processor's cache, so it searches several piles side by side.
func (r *reading) addPiles(dst *collapse.Sum, ps piles, filter collapse.Filter) error {
	var (
		ranges [8]collapse.KeyRange
		space  [lockstep]lookup
	)
	lookups := space[:0]
	for _, p := range ps {
		f := r.forwarding(p)
		if p.spilled != nil {
			if err := addPile(dst, p, f, filter); err != nil {
				return err
			}
			continue
		}
		for _, keys := range f.Candidates(ranges[:], filter) {
			if lookups = append(lookups, lookup{p, f, keys}); len(lookups) == lockstep {
				r.addLookups(dst, lookups, filter)
				lookups = lookups[:0]
			}
		}
	}
	r.addLookups(dst, lookups, filter)
	return nil
}

func (s *scratch) addLookups(dst *collapse.Sum, lookups []lookup, filter collapse.Filter) {
	var at [lockstep]int
	s.guessPlaces(&at, lookups)
	for i := range lookups {
		l := &lookups[i]
		keys := l.pile.rows.Keys
		first := searchFrom(at[i], len(keys), func(n int) bool { return keys[n] >= l.keys.First })
		rows := l.pile.rows.Slice(first, first+l.keys.Leading(keys[first:]))
		if rows.Len() > 0 || len(l.pile.amends) > 0 {
			l.pile.amends.visit(l.keys, rows, func(rows collapse.Hops) { dst.AddHops(l.pile.window, rows, l.forwarding, filter) })
		}
	}
}

// guessPlaces finds about where each lookup's rows start, and fetches them into the cache. Windows
// have much the same hops, so a range is searched for in one pile, and is about as far along in the
// others. That touches two pages of each, where a search touches seven.
func (s *scratch) guessPlaces(at *[lockstep]int, lookups []lookup) {
	var model, left [lockstep]int
	longest := 0
	for i := range lookups {
		for lookups[model[i]].keys != lookups[i].keys {
			model[i]++
		}
		if model[i] == i {
			left[i], longest = lookups[i].pile.rows.Len(), max(longest, lookups[i].pile.rows.Len())
		}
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
		keys, searched := lookups[i].pile.rows.Keys, lookups[model[i]].pile.rows.Keys
		if model[i] != i && len(keys) > 0 && len(searched) > 0 {
			guess := min(at[model[i]]*len(keys)/len(searched), len(keys)-1)
			at[i] = nearer(guess, len(keys), calleeOf(keys[guess]), calleeOf(lookups[i].keys.First), calleeOf(searched[len(searched)-1]))
		}
	}
	for i := range lookups {
		if rows := &lookups[i].pile.rows; at[i] < rows.Len() {
			s.touched += int64(rows.Keys[at[i]]) + rows.Counts[at[i]].Flows
		}
	}
}

func calleeOf(k hop.Key) hop.ServiceID { return k.Callee().Service() }

// nearer improves a guess at where a callee is among n rows that are sorted by callee, from the
// callee that was found there. It takes all callees up to the last to have as many rows.
func nearer(guess, n int, found, wanted, last hop.ServiceID) int {
	return min(max(guess+(int(wanted)-int(found))*n/(int(last)+1), 0), n-1)
}

// searchFrom is sort.Search for an answer that is probably near a guess, which is from 0 to n.
func searchFrom(guess, n int, reached func(int) bool) int {
	from, to := guess, guess
	for step := 4; from > 0 && reached(from-1); step *= 2 {
		from, to = max(0, from-step), from-1
	}
	for step := 4; to < n && !reached(to); step *= 2 {
		from, to = to+1, min(n, to+step)
	}
	return from + sort.Search(to-from, func(i int) bool { return reached(from + i) })
}
