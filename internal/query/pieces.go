package query

import (
	"cmp"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A row whose candidates changed is cut into a piece for each period. Only a later read shows those, and by
// then flows have come and gone. Invariant: the pieces add up to the row, and none has more than that read
// shows in its period. journal/one-read.md has the reasons.

// A cutRow is a row whose flows lie in several periods.
type cutRow struct {
	shard.Edge
	periods []targetPeriod
}

// readPieces adds an attempt for each piece of some rows.
func (a *attemptReader) readPieces(rows []cutRow, done func()) {
	places := map[stretch][]hop.ServiceID{}
	for _, row := range rows {
		for _, p := range row.periods {
			places[p.stretch] = append(places[p.stretch], row.Pair.Callee())
		}
	}
	stretches := slices.SortedFunc(maps.Keys(places), func(s, t stretch) int { return cmp.Or(cmp.Compare(s.from, t.from), cmp.Compare(s.to, t.to)) })
	plans := make([]plan, len(stretches))
	for i, s := range stretches {
		plans[i] = a.r.byTarget(places[s]).during(s)
	}
	a.readEach(a.r, plans, func(all []*reading) {
		shown := map[stretch]map[shard.Way]shard.Counts{}
		for i, during := range all {
			counts := map[shard.Way]shard.Counts{}
			for _, row := range append(during.edges(nil), during.relays()...) {
				sum := counts[row.Series()]
				sum.Add(row.Counts)
				counts[row.Series()] = sum
			}
			shown[stretches[i]] = counts
		}
		for _, row := range rows {
			a.attempts = row.appendPieces(a.attempts, shown, a.r.final())
		}
		done()
	})
}

// appendPieces shares out the row's flows. Those that no period shows may have been in any that is not final.
func (row cutRow) appendPieces(dst []attempt, shown map[stretch]map[shard.Way]shard.Counts, final hop.Window) []attempt {
	var possible candidates
	for i, p := range row.periods {
		piece := row.Edge
		if piece.Counts = takeShown(&row.Counts, shown[p.stretch][row.Series()]); piece.Flows > 0 {
			dst = append(dst, newAttempt(piece, p.candidates))
		}
		if p.to > final || i == len(row.periods)-1 {
			possible = append(possible, p.candidates...)
		}
	}
	if row.Flows > 0 {
		dst = append(dst, newAttempt(row.Edge, possible.blurred()))
	}
	return dst
}

// blurred returns the candidates with all that are routed as one, which is uncertain if there were several.
func (all candidates) blurred() candidates {
	routed := slices.DeleteFunc(slices.Clone(all), func(c candidate) bool { return c.unrouted })
	if len(routed) <= 1 {
		return all
	}
	one := routed.joined()
	return append(candidates{one}.doubted(len(one.ways()) > 1), slices.DeleteFunc(slices.Clone(all), func(c candidate) bool { return !c.unrouted })...)
}

// takeShown takes from rest as many flows as shown has: the failed apart from the served, and the recent apart from the earlier.
func takeShown(rest *shard.Counts, shown shard.Counts) shard.Counts {
	if shown.LastFailed < rest.FirstFailed || shown.FirstFailed > rest.LastFailed { // Those failures came later.
		shown = served(shown)
	}
	both := func(a, b hop.Count) hop.Count {
		failed := min(a.Failed, b.Failed)
		return hop.Count{Flows: failed + min(a.Flows-a.Failed, b.Flows-b.Failed), Failed: failed}
	}
	recent := both(rest.Recent, shown.Recent)
	all := recent.Plus(both(rest.Minus(rest.Recent), shown.Minus(shown.Recent)))
	*rest = reduced(*rest, rest.Minus(all), rest.Recent.Minus(recent))
	return reduced(shown, all, recent)
}

// reduced returns c with only some of its flows.
func reduced(c shard.Counts, all, recent hop.Count) shard.Counts {
	if all.Failed == 0 {
		c = served(c)
	}
	c.Count, c.Recent = all, recent
	c.Provisional, c.Open, c.Parked = min(c.Provisional, c.Flows), min(c.Open, c.Flows), min(c.Parked, c.Flows)
	return c
}
