package shard

import (
	"slices"

	"github.com/leasemap/leasemap/internal/collapse"
	"github.com/leasemap/leasemap/internal/history"
	"github.com/leasemap/leasemap/internal/hop"
)

// A sighting is the last window in which a pair was seen.
type sighting struct {
	pair Pair
	last hop.Window
}

// lookBack reads the hour before the range, to confirm the part's edges and to list
// who relayed to the callee. Relays are those of the range itself.
func (r *reading) lookBack(q Question, part *Part, relays []Edge) error {
	wantPairs := q.Kind == Edges && q.To > part.Settled
	wantRelayers := q.Callee != Any && q.filter().Caller == Any
	var seen []Pair
	if wantPairs || wantRelayers {
		// The long first stretch stays the same for a minute, and so stays cached.
		first, settled := lookBackStart(q), min(q.From, part.Settled)
		cuts := [...]hop.Window{first, history.Floor(settled, history.Minute), settled, q.From}
		for i := range len(cuts) - 1 {
			for s := range r.stretches(max(first, cuts[i]), cuts[i+1]) {
				d, err := r.digest(ofSightings, q.filter(), s, r.sightings)
				if err != nil {
					return err
				}
				if wantPairs && s.to <= settled {
					seen = union(seen, d.pairs, q.From-LookBack)
				}
				for _, relay := range d.relayers {
					if wantRelayers && relay.pair.Callee() == q.Callee && relay.last >= q.From-LookBack {
						part.Relayers = append(part.Relayers, relay.pair.Caller())
					}
				}
			}
		}
	}
	if wantRelayers {
		for _, relay := range relays {
			part.Relayers = append(part.Relayers, relay.Pair.Caller())
		}
		slices.Sort(part.Relayers)
		part.Relayers = slices.Compact(part.Relayers)
	}
	if q.Kind == Edges {
		part.Vouched = confirm(part.Through, confirm(part.Edges, seen, part.Settled), part.Settled)
	}
	return nil
}

// sightings sums up a table by pair, the edges apart from the relays.
func (r *reading) sightings(t collapse.Table) *digest {
	list := func(relays bool) []sighting {
		order := r.sorted(t, func(_ *collapse.Path, caller hop.Party) bool { return caller.Middlebox() == relays }, pairKey)
		seen := make([]sighting, 0, len(order))
		for _, o := range order {
			if n := len(seen) - 1; n >= 0 && seen[n].pair == Pair(o.key) {
				seen[n].last = max(seen[n].last, t.Rows[o.row].Last)
			} else {
				seen = append(seen, sighting{Pair(o.key), t.Rows[o.row].Last})
			}
		}
		return seen
	}
	return &digest{pairs: list(false), relayers: list(true)}
}

// union returns the sorted pairs, with those of more that were seen since a window.
func union(pairs []Pair, more []sighting, since hop.Window) []Pair {
	all := make([]Pair, 0, max(len(pairs), len(more))+len(more)/8)
	for _, s := range more {
		for ; len(pairs) > 0 && pairs[0] < s.pair; pairs = pairs[1:] {
			all = append(all, pairs[0])
		}
		if s.last >= since && (len(pairs) == 0 || pairs[0] != s.pair) {
			all = append(all, s.pair)
		}
	}
	return append(all, pairs...)
}

// confirm marks the edges of each pair that is in seen or has a settled flow. It
// returns, in seen's memory, the pairs that have no edge.
func confirm(edges []Edge, seen []Pair, settled hop.Window) []Pair {
	rest := seen[:0]
	for len(edges) > 0 {
		pair, confirmed, n := edges[0].Pair, false, 0
		for ; len(seen) > 0 && seen[0] <= pair; seen = seen[1:] {
			if confirmed = seen[0] == pair; !confirmed {
				rest = append(rest, seen[0])
			}
		}
		for ; n < len(edges) && edges[n].Pair == pair; n++ {
			confirmed = confirmed || edges[n].First < settled
		}
		for i := range n {
			edges[i].Confirmed = confirmed
		}
		edges = edges[n:]
	}
	return append(rest, seen...)
}
