package query

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A log shows only which backend returned an error. If that is a middlebox, it may have made the error or passed it on.
// Invariant: such a row is uncertain unless that middlebox's own log or its failed relays show which. journal/requests.md has the reasons.

// failsWithout reports whether a row is as grave without some of its requests.
func failsWithout(all, part shard.Counts) bool {
	if isOngoing(all.Recent) {
		return isOngoing(all.Recent.Minus(part.Recent))
	}
	return isFailing(all.Minus(part.Count))
}

// unserved returns the errors that middleboxes logged with no backend, sorted by the pair of client and middlebox.
func (r *reading) unserved() []shard.Edge {
	return mergeEdges(nil, collect(r.parts, func(p *shard.Part) []shard.Edge { return p.Unserved }))
}

// findPassedOn sets the returnedBy of some failures, which are among the requests that r has read.
func (e *Engine) findPassedOn(r *reading, found []failure, done func()) {
	var (
		followed []*failure
		relays   ends
	)
	unserved := r.unserved()
	for i := range found {
		f := &found[i]
		beyond := slices.DeleteFunc(slices.Clone(f.ways), func(way shard.Edge) bool { return way.Via.Len() < 2 || way.Failed == 0 })
		if len(beyond) > 0 && !failsWithout(f.Counts, sumRows(beyond)) {
			f.returnedBy, followed = beyond[0].Via.From(1), append(followed, f)
			for _, pair := range f.pairsFromMiddleboxes() {
				relays.add(pair)
			}
		} else if r.roleOf(f.Pair.Callee()) != hop.Plain && failsWithout(f.Counts, sumPair(unserved, f.Pair)) {
			f.returnedBy = collapse.NewVia(f.Pair.Callee())
		}
	}
	if len(followed) == 0 {
		done()
		return
	}
	requests, flows := r.between(relays), r.between(relays)
	flows.question.Records = collapse.Flows
	e.readEach(r, []plan{requests, flows}, func(all []*reading) {
		for _, more := range all {
			rows := more.relays()
			for _, f := range followed {
				if r.roleOf(f.Pair.Callee()) == hop.Plain && f.isShownBy(rows) {
					f.returnedBy = ""
				}
			}
		}
		done()
	})
}

// pairsFromMiddleboxes returns those from each middlebox on a failure's ways to its callee.
func (f *failure) pairsFromMiddleboxes() (pairs []shard.Pair) {
	for _, way := range f.ways {
		for i := range way.Via.Len() {
			pairs = append(pairs, shard.NewPair(way.Via.At(i), f.Pair.Callee()))
		}
	}
	return pairs
}

// isShownBy reports whether one of those pairs, among some sorted relays, fails as gravely as f.
func (f *failure) isShownBy(relays []shard.Edge) bool {
	return slices.ContainsFunc(f.pairsFromMiddleboxes(), func(pair shard.Pair) bool {
		sum := sumPair(relays, pair)
		return isOngoing(sum.Recent) || !isOngoing(f.Recent) && isFailing(sum.Count)
	})
}

// returnedErrors takes a reading of a middlebox's clients. It returns the failures of the requests that ended there, and that its own log does not explain.
func (r *reading) returnedErrors(clients []shard.Edge) (found []failure) {
	unserved := r.unserved()
	for rows := r.relays(); len(rows) > 0; {
		ways := leadingPair(rows)
		rows = rows[len(ways):]
		f := failure{Edge: shard.Edge{Pair: ways[0].Pair, Relay: ways[0].Relay, Counts: sumRows(ways)}, ways: ways, byRequests: true}
		f.returnedBy = collapse.NewVia(f.Pair.Callee())
		passed := slices.ContainsFunc(waysOf(clients, f.Pair), func(e shard.Edge) bool { return !e.Unresolved })
		if !passed && failsWithout(f.Counts, sumPair(unserved, f.Pair)) {
			found = r.appendJudged(found, f)
		}
	}
	return found
}

// withReturned adds the errors of the middleboxes in front of a question's callees, if their clients are on its edges.
// Any others only give a warning, since nothing shows that those requests were meant for its callees.
func (r *reading) withReturned(found []failure, edges []shard.Edge, stopped []*stops) []failure {
	for _, s := range stopped {
		for _, f := range s.returned {
			client, passed := f.Pair.Caller(), false
			for i := range edges {
				if e := &edges[i]; e.Via.Contains(s.at) && (e.Pair.Caller() == client || e.Via.Contains(client)) {
					passed, f.Confirmed = true, f.Confirmed || e.Confirmed
				}
			}
			if passed && !r.question.AsksCallee(s.at) {
				found = append(found, f)
			} else if r.question.AsksCaller(client) && !f.inconclusive {
				r.returning = s.at
			}
		}
	}
	for i := range found {
		if by := found[i].returnedBy; by != "" {
			r.returning = by.At(0)
		}
	}
	return found
}
