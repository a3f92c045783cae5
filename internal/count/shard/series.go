package shard

import (
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

const (
	// maxSeriesPoints is a point a day over all the times that there are.
	maxSeriesPoints = 1 << 17
	// maxSeriesCells bounds Part.EdgePoints at 64 MB: 23,000 edges of 181 points.
	maxSeriesCells = 4 << 20
)

// series fills in the part's series, once its edges are known.
func (r *reading) series(q Question, part *Part) error {
	points, edges := q.Points(), len(part.Edges)+len(part.Through)
	if points == 0 {
		return nil
	}
	part.Points = make([]hop.Count, points)
	if q.PerEdge {
		if points*edges > maxSeriesCells {
			return fmt.Errorf("%d series of %d points are too many for one answer", edges, points)
		}
		part.EdgePoints = make([]hop.Count, points*edges)
	}
	for i := 0; i < points && edges > 0; i++ {
		from, to := q.Point(i)
		r.piece.Reset()
		if _, err := r.scan(&r.piece, q.filter(), max(from, r.start), to); err != nil {
			return err
		}
		for n := range r.piece.Rows {
			row := &r.piece.Rows[n]
			if row.Caller.Middlebox() {
				continue
			}
			part.Points[i] = part.Points[i].Plus(row.Count)
			if !q.PerEdge {
				continue
			}
			if at, ok := q.find(part, &r.piece.Paths[row.Path], row.Caller); ok {
				part.EdgePoints[at*points+i] = part.EdgePoints[at*points+i].Plus(row.Count)
			}
		}
	}
	return nil
}

// find returns the place of a row's edge among the part's Edges and Through. It is
// missing only if a route has changed during this read.
func (q Question) find(part *Part, path *collapse.Path, caller hop.Party) (int, bool) {
	if q.endsAtCallee(path, caller) {
		return slices.BinarySearchFunc(part.Edges, edgeOf(path, caller), compareEdges)
	}
	at, ok := slices.BinarySearchFunc(part.Through, edgeOf(path, caller), compareEdges)
	return len(part.Edges) + at, ok
}
