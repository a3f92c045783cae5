package shard

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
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
	// Most rows are in every point. So they stay in the sum, with the series that each belongs to.
	var places []seriesPlace
	r.piece.Reset()
	for i := range points {
		from, to := q.Point(i)
		totals, err := r.scan(&r.piece, q.filter(), max(from, r.start), to)
		if err != nil {
			return err
		}
		part.Totals.Add(totals)
		places = q.appendPlaces(places, r.piece.Table)
		var sum hop.Count
		empty := 0
		for n, at := range places {
			c := &r.piece.Rows[n].Count
			if at.edge {
				sum = sum.Plus(*c)
			}
			for _, series := range at.series {
				if series >= 0 {
					cell := &part.PairPoints[int(series)*points+i]
					*cell = cell.Plus(*c)
				}
			}
			empty, *c = empty+isZero(c.Flows), hop.Count{}
		}
		if part.Points[i] = sum; 2*empty > len(places) {
			r.piece.Reset()
			places = places[:0]
		}
	}
	return nil
}

// A seriesPlace says what a row adds to: the points if it is an edge, and the series of its pair
// and of its way. Those are -1 unless they were asked for.
type seriesPlace struct {
	series [2]int32
	edge   bool
}

// appendPlaces adds those of the table's rows that places lacks.
func (q Question) appendPlaces(places []seriesPlace, t collapse.Table) []seriesPlace {
	places = slices.Grow(places, len(t.Rows)-len(places))
	for n := len(places); n < len(t.Rows); n++ {
		row := &t.Rows[n]
		path := &t.Paths[row.Path]
		way := Way{Pair: Pair(pairKey(path, row.Caller)), Via: path.Via, Relay: row.Caller.Middlebox(), Target: path.Target}
		at := seriesPlace{[2]int32{-1, -1}, !way.Relay}
		if i, asked := slices.BinarySearch(q.Pairs, way.Pair); asked && at.edge {
			at.series[0] = int32(i)
		}
		if i, asked := slices.BinarySearchFunc(q.Ways, way, Way.Compare); asked {
			at.series[1] = int32(len(q.Pairs) + i)
		}
		places = append(places, at)
	}
	return places
}
