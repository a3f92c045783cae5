package shard

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

const (
	// maxSeriesPoints is a point a day over all the times that there are.
	maxSeriesPoints = 1 << 17
	// MaxSeriesCells bounds a question's pairs and ways times its points, and so Part.PairPoints at 16 MB.
	MaxSeriesCells = 1 << 20
)

// series fills in the part's series.
func (r *reading) series(q Question, part *Part) error {
	points := q.Points()
	part.Points, part.PairPoints = make([]hop.Count, points), make([]hop.Count, points*(len(q.Pairs)+len(q.Ways)))
	for i := range points {
		from, to := q.Point(i)
		r.piece.Reset()
		totals, err := r.scan(&r.piece, q.filter(), max(from, r.start), to)
		if err != nil {
			return err
		}
		part.Totals.Add(totals)
		at := 0 // How many of the pairs are before the last row's. Most rows are in order.
		for n := range r.piece.Rows {
			row := &r.piece.Rows[n]
			path := &r.piece.Paths[row.Path]
			pair := Pair(pairKey(path, row.Caller))
			if len(q.Ways) > 0 {
				if way, asked := slices.BinarySearchFunc(q.Ways, Way{pair, path.Via, row.Caller.Middlebox()}, Way.Compare); asked {
					cell := &part.PairPoints[(len(q.Pairs)+way)*points+i]
					*cell = cell.Plus(row.Count)
				}
			}
			if row.Caller.Middlebox() {
				continue
			}
			part.Points[i] = part.Points[i].Plus(row.Count)
			if at > 0 && q.Pairs[at-1] >= pair || at < len(q.Pairs) && q.Pairs[at] < pair {
				at, _ = slices.BinarySearch(q.Pairs, pair)
			}
			if at < len(q.Pairs) && q.Pairs[at] == pair {
				part.PairPoints[at*points+i] = part.PairPoints[at*points+i].Plus(row.Count)
			}
		}
	}
	return nil
}
