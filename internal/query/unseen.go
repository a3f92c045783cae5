package query

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// Calls that are late, only witnessed or still with their probe are in no total. Invariant: their absence is no sure fall.

// complete returns the first window to which late leases or a probe that is behind may still add flows.
func (r *reading) complete() hop.Window {
	before := r.question.Settled
	if r.view != nil {
		for _, s := range r.view.Fleet.Behind {
			before = min(before, reachOf(s, r.view).Window())
		}
	}
	return max(before, r.final())
}

func (r *reading) markUnseen(pair shard.Pair, late bool) {
	if r.unseen == nil {
		r.unseen = map[shard.Pair]bool{}
	}
	if r.unseen[pair] = true; late {
		r.late = append(r.late, pair.Caller())
	}
}

// noteUnseen takes the late and the unmatched relays of a reading that is on the way of r's edges.
func (r *reading) noteUnseen(more *reading) {
	for _, e := range more.lateEdges() {
		if e.Relay {
			r.markUnseen(e.Pair, true)
		}
	}
	more.eachUnmatched(func(e *shard.Edge, _ api.Possibility) {
		if e.Relay {
			r.markUnseen(e.Pair, false)
		}
	})
}

// mayLack reports whether a range may lack flows of a pair that has had some ways. Unmatched is from its detours.
func (r *reading) mayLack(pair shard.Pair, ways []shard.Edge, unmatched map[hop.ServiceID][]hop.ServiceID) bool {
	lacks := func(pair shard.Pair) bool {
		return r.unseen[pair] || slices.Contains(unmatched[pair.Callee()], pair.Caller())
	}
	for n := range ways {
		for i := range ways[n].Via.Len() {
			if r.table.HasBeenProxy(ways[n].Via.At(i)) && lacks(relayOf(&ways[n], i)) { // Only a proxy is followed by its relays.
				return true
			}
		}
	}
	return lacks(pair)
}

// doubtUnseen moves to the doubtful changes those whose quieter range may lack flows of their pair.
func (e *Engine) doubtUnseen(base, r *graph, sure, doubtful *differences, done func()) {
	sides := busierOf(base, r)
	relays := map[*graph]ends{}
	for _, d := range slices.Concat(sure.added, sure.vanished, sure.changed) {
		more, less := sides(&d)
		at := relays[less]
		for _, way := range waysOf(more.edges, d.pair) {
			for i := range way.Via.Len() {
				if r.table.HasBeenProxy(way.Via.At(i)) {
					at.add(relayOf(&way, i))
				}
			}
		}
		relays[less] = at
	}
	e.readUnseen(r, relays, false, func() {
		e.readUnseen(base, relays, true, func() {
			r.miss(base.missing)
			sure.doubt(doubtful, &r.reading, func(d *difference) bool {
				more, less := sides(d)
				return less.mayLack(d.pair, waysOf(more.edges, d.pair), less.detours.unmatched)
			})
			done()
		})
	})
}

// readUnseen reads what one range of a comparison lacks to know its unseen pairs: those among some relays,
// and those at virtual IPs. The whole graph has both, and a range with no entry in relays needs neither.
func (e *Engine) readUnseen(g *graph, relays map[*graph]ends, atVirtualIPs bool, done func()) {
	at, needed := relays[g]
	if !needed || g.question.Kind == shard.Graph {
		done()
		return
	}
	e.readBetween(&g.reading, at, func(more *reading) {
		if g.noteUnseen(more); atVirtualIPs {
			e.followVirtualIPs(&g.reading, nil, nil, nil, done)
		} else {
			done()
		}
	})
}
