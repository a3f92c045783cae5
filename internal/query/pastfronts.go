package query

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A middlebox's route may name a front. The edge then ends there, while the relays that carry it are seen at the
// front's backends. Invariant: its caller is a possible caller of each, and is behind the relays to each.

func (p *plan) endsAtFront(e *shard.Edge) bool {
	return e.Via != "" && !e.Unresolved && e.Failed < e.Flows && p.mayReject(e.Pair.Callee()) && p.roleOf(e.Pair.Callee()) == hop.Plain
}

// followPastFronts fills in the reading's pastFronts and shortOfCallee, and adds to its beyondFronts.
func (a *attemptReader) followPastFronts() {
	r, q := a.r, &a.r.question
	r.pastFronts, r.shortOfCallee, r.toFronts = nil, nil, map[shard.Edge]collapse.Via{}
	wanted := map[shard.Edge][]course{}
	for i := range a.attempts {
		row := &a.attempts[i].Edge
		if !row.Relay && (row.Unresolved || r.endsAtFront(row)) && q.AsksCaller(row.Pair.Caller()) && !r.reaches(row) {
			short := *row
			short.Confirmed = a.confirmed[row.Way()]
			r.shortOfCallee = append(r.shortOfCallee, short)
		}
		if !r.endsAtFront(row) || !q.AsksCaller(row.Pair.Caller()) {
			continue
		}
		// A front may have thousands of backends, and as many callers.
		key := shard.Edge{Pair: shard.NewPair(0, row.Pair.Callee()), Via: row.Via, Target: row.Target}
		key.First, key.Last = row.First, row.Last
		if _, known := wanted[key]; !known {
			wanted[key] = a.coursesPast(row)
		}
		if !r.affords(candidates{{courses: wanted[key]}}) {
			break
		}
		for _, c := range wanted[key] {
			onward := shard.Edge{Pair: shard.NewPair(row.Pair.Caller(), c.target), Via: c.via, Counts: served(row.Counts), Confirmed: a.confirmed[row.Way()]}
			r.toFronts[onward] = row.Via + collapse.NewVia(row.Pair.Callee())
			if r.pastFronts = append(r.pastFronts, onward); !r.listsEveryEdge() && (q.AllCallees() || !r.reaches(row)) {
				r.beyondFronts.add(callOf(&onward, api.Unresolved), onward.Total)
			}
		}
	}
	slices.SortStableFunc(r.pastFronts, func(a, b shard.Edge) int { return a.Compare(&b) })
}

// maxHealthyPast is how many of a front's backends the whole graph follows an edge to. Past that it takes only those whose relays have failures.
const maxHealthyPast = 8

// coursesPast returns those beyond an edge's front that the question needs.
func (a *attemptReader) coursesPast(row *shard.Edge) []course {
	courses := slices.DeleteFunc(newAttempt(*row, a.finder.candidatesOf(row)).candidates.joined().courses, func(c course) bool { return c.fronts == "" || !a.r.asksAbout(c) })
	if q := &a.r.question; len(courses) <= maxHealthyPast || !q.AllCallers() || !q.AllCallees() {
		return courses
	}
	failed := map[hop.ServiceID]bool{}
	for i := range a.relays {
		failed[a.relays[i].Pair.Callee()] = failed[a.relays[i].Pair.Callee()] || mayBeListed(a.relays[i].Count, a.relays[i].Recent)
	}
	return slices.Clone(slices.DeleteFunc(courses, func(c course) bool { return !failed[c.target] }))
}

// withPastFronts returns some sorted edges, with the reading's pastFronts among them.
func (r *reading) withPastFronts(edges []shard.Edge) []shard.Edge {
	if len(r.pastFronts) == 0 {
		return edges
	}
	return slices.SortedStableFunc(slices.Values(slices.Concat(edges, r.pastFronts)), func(a, b shard.Edge) int { return a.Compare(&b) })
}
