package shard

import (
	"iter"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

// A sighting is the last window in which a pair was seen.
type sighting struct {
	pair Pair
	last hop.Window
}

// lookBack reads the hour before the range, to confirm the part's edges and to list
// who relayed to the callee. Relays are those of the range itself.
func (r *reading) lookBack(q Question, part *Part, relays []Edge) error {
	wantPairs := q.Kind != Stops && q.To > part.Settled
	wantRelayers := q.Callee != Any && q.filter().Caller == Any
	var seen []Pair
	since, from := max(q.From-LookBack, r.start), lookBackStart(q)
	use := func(pairs, relayers []sighting, settled bool) {
		if wantPairs && settled {
			seen = union(seen, pairs, since)
		}
		for _, relay := range into(relayers, q.Callee) {
			if wantRelayers && relay.last >= since {
				part.Relayers = append(part.Relayers, relay.pair.Caller())
			}
		}
	}
	if l := r.lastSeen(q, since, part.Settled); l != nil {
		use(into(l.pairs, q.Callee), l.relayers, true)
		from = max(from, l.to)
	}
	for s := range r.lookBackStretches(from, q.From, part.Settled) {
		settled := s.to <= part.Settled
		if wanted := wantRelayers || wantPairs && settled; s.to <= since || !wanted {
			continue
		}
		d, err := r.digest(ofSightings, q.filter(), s, r.sightings)
		if err != nil {
			return err
		}
		use(d.pairs, d.relayers, settled)
	}
	if wantRelayers {
		for _, relay := range relays {
			part.Relayers = append(part.Relayers, relay.Pair.Caller())
		}
		slices.Sort(part.Relayers)
		part.Relayers = slices.Compact(part.Relayers)
	}
	if q.Kind != Stops {
		part.Vouched = confirm(part.Through, confirm(part.Edges, seen, part.Settled), part.Settled)
	}
	return nil
}

// lookBackStart is the first window that a question may read. It is a whole hour, since
// that is cheapest; a sighting says whether it is within the look-back itself.
func lookBackStart(q Question) hop.Window { return history.Floor(q.From-LookBack, history.Hour) }

// lookBackStretches cuts the look-back at the settled mark, and wherever that keeps most
// of it cached as time moves on. The final part, in a few files, stays the same for a
// minute. Windows that are held short of final are read one by one, perhaps from disk,
// so those go in pieces of ten minutes, which stay the same for good.
func (r *reading) lookBackStretches(from, to, settled hop.Window) iter.Seq[stretch] {
	return func(yield func(stretch) bool) {
		from := from
		cuts := [...]hop.Window{history.Floor(to, history.Minute), min(to, settled), to}
		slices.Sort(cuts[:])
		for _, cut := range cuts {
			for s := range r.stretches(from, cut) {
				for end := s.to; s.from < end; s.from = s.to {
					if !s.final {
						s.to = min(end, history.Floor(s.from, history.TenMinutes)+history.TenMinutes)
					}
					if !yield(s) {
						return
					}
				}
			}
			from = max(from, cut)
		}
	}
}

// sightings sums up a table by pair, the edges apart from the relays.
func (s *scratch) sightings(t collapse.Table) *digest {
	list := func(relays bool) []sighting {
		order := s.sorted(t, func(_ *collapse.Path, caller hop.Party) bool { return caller.Middlebox() == relays }, pairKey)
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
