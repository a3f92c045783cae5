package query

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A middlebox's route may name a front. The edge then ends there, while the relays that carry it are seen at the
// front's backends. Invariant: its caller is a possible caller of each, and is behind the relays to each.

func (p *plan) endsAtFront(e *shard.Edge) bool {
	return e.Via != "" && !e.Unresolved && e.Failed < e.Flows && p.mayReject(e.Pair.Callee()) && p.roleOf(e.Pair.Callee()) == hop.Plain
}

// followPastFronts fills in the reading's pastFronts, and adds to its beyondFronts.
func (a *attemptReader) followPastFronts() {
	r, q := a.r, &a.r.question
	r.pastFronts = nil
	for i := range a.attempts {
		row := &a.attempts[i].Edge
		if !r.endsAtFront(row) || !q.AsksCaller(row.Pair.Caller()) {
			continue
		}
		found := a.finder.candidatesOf(row)
		if !r.affords(found) {
			break
		}
		for _, c := range newAttempt(*row, found).candidates.joined().courses {
			if c.fronts == "" || !r.asksAbout(c) {
				continue
			}
			onward := shard.Edge{Pair: shard.NewPair(row.Pair.Caller(), c.target), Via: c.via, Counts: served(row.Counts), Confirmed: a.confirmed[row.Way()]}
			if r.pastFronts = append(r.pastFronts, onward); !r.listsEveryEdge() && (q.AllCallees() || !r.reaches(row)) {
				r.beyondFronts.add(callOf(&onward, api.Unresolved), onward.Total)
			}
		}
	}
	slices.SortStableFunc(r.pastFronts, func(a, b shard.Edge) int { return a.Compare(&b) })
}

// withPastFronts returns some sorted edges, with the reading's pastFronts among them.
func (r *reading) withPastFronts(edges []shard.Edge) []shard.Edge {
	if len(r.pastFronts) == 0 {
		return edges
	}
	return slices.SortedStableFunc(slices.Values(slices.Concat(edges, r.pastFronts)), func(a, b shard.Edge) int { return a.Compare(&b) })
}
