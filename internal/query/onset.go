package query

import (
	"cmp"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A service fails since the earliest of its rows does, and among many rows some spell begins with a stray. So its onset
// is where the failures of all its callers rose together. Invariant: a row is dated before that only if its own
// failures until then are more than chance.

// dateByOnsets dates ongoing failures for a list of services.
func (e *Engine) dateByOnsets(r *reading, found []failure, done func()) {
	var all []*failure
	byService := map[hop.ServiceID][]*failure{}
	for i := range found {
		f := &found[i]
		service := append(f.targets(), f.Pair.Callee())[0]
		f.pooled, all, byService[service] = true, append(all, f), append(byService[service], f)
	}
	e.findSpells(r, all, func() {
		for _, rows := range byService {
			dropStrays(rows)
		}
		done()
	})
}

// dropStrays dates the rows of one service. A row with no series keeps its date.
func dropStrays(rows []*failure) {
	sums := map[hop.Window]point{}
	for _, f := range rows {
		for _, p := range f.points {
			sums[p.from] = point{p.from, p.to, p.Plus(sums[p.from].Count)}
		}
	}
	together := slices.SortedFunc(maps.Values(sums), func(p, q point) int { return cmp.Compare(q.from, p.from) })
	onset := riseIn(together)
	for _, f := range rows {
		if onset < 0 || len(f.points) == 0 {
			continue
		}
		points, rise := together, onset
		before := slices.DeleteFunc(slices.Clone(f.points), func(p point) bool { return p.from >= together[onset].from })
		if own := riseIn(before); own >= 0 {
			points, rise = before, own
		}
		if points[rise].from > f.since && rise+1 < len(points) {
			f.since, f.exact = points[rise].from, points[rise+1].Flows > 0
		}
	}
}
