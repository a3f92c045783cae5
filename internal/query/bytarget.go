package query

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A port's rejections are judged apart for each set of backends that it has had. Invariant: a target
// then has one certain row for a caller at a front, with the failures of all the time that it was a backend.

// byTarget returns found, with the rows that share a target regrouped so that none do.
func byTarget(found []failure) []failure {
	var all []failure
	groups, order := map[subject][]failure{}, []subject{}
	for _, f := range found {
		s := subjectOf(&f.Edge)
		if !f.front || f.uncertain || f.brief || f.diluted {
			all = append(all, f)
		} else if groups[s] = append(groups[s], f); len(groups[s]) == 1 {
			order = append(order, s)
		}
	}
	for _, s := range order {
		all = appendByTarget(all, groups[s])
	}
	return all
}

// appendByTarget appends a row for each set of ways that are in the same rows of one pair.
func appendByTarget(dst, rows []failure) []failure {
	if len(rows) == 1 {
		return append(dst, rows[0])
	}
	// Of those that last failed together, the one with the fewest good flows has the fewest of other targets.
	slices.SortStableFunc(rows, func(f, g failure) int {
		return cmp.Or(cmp.Compare(g.LastFailed, f.LastFailed), cmp.Compare(f.Flows-f.Failed, g.Flows-g.Failed))
	})
	var sets [][]int
	ways := make([][]course, len(rows))
	for i := range rows {
		ways[i] = candidate{courses: rows[i].courses}.ways()
	}
	first := len(dst)
	for _, f := range rows {
		for _, c := range f.courses {
			var having []int
			for i := range rows {
				if c.isAmong(ways[i]) {
					having = append(having, i)
				}
			}
			n := slices.IndexFunc(sets, func(set []int) bool { return slices.Equal(set, having) })
			if n < 0 {
				row := rows[having[0]]
				for _, i := range having[1:] {
					row.addEarlier(&rows[i])
				}
				row.courses = nil
				n, sets, dst = len(sets), append(sets, having), append(dst, row)
			}
			dst[first+n].courses = append(dst[first+n].courses, c)
		}
	}
	for i := first; i < len(dst); i++ {
		dst[i].courses = candidates{{courses: dst[i].courses}}.joined().courses
	}
	return dst
}

// addEarlier adds the failures of an earlier row. The flows that got through stay f's own.
func (f *failure) addEarlier(earlier *failure) {
	failed := sumRows(earlier.ways)
	failed.Count, failed.Recent = hop.Count{Flows: failed.Failed, Failed: failed.Failed}, hop.Count{Flows: failed.Recent.Failed, Failed: failed.Recent.Failed}
	f.Add(failed)
	f.ways, f.together = slices.Concat(f.ways, earlier.ways), sum{f.together.all.Plus(failed.Count), f.together.recent.Plus(failed.Recent)}
	along := *f.along
	along.Add(failed)
	// The sum may have the same rows without their failures. Of the rows of one series, the first dates a point.
	along.rows = slices.SortedFunc(slices.Values(slices.Concat(along.rows, earlier.ways)), func(a, b shard.Edge) int {
		return cmp.Or(a.Series().Compare(b.Series()), cmp.Compare(b.Failed, a.Failed))
	})
	f.along = &along
}
