package query

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A long range dilutes an outage, and strays before and after it blur its times. Invariant: a pair that is well
// now has a row for its latest outage, with that one's own start and end, however few of the range's flows failed.

// mayHaveEnded reports whether a sum has enough failures for an outage, and too few for an alarm as it ends.
func mayHaveEnded(c shard.Counts) bool {
	return c.Failed >= api.MinRecentFailed && c.Failed < c.Flows && !isOngoing(c.Recent)
}

// findEnded adds to the reading's ended the latest outage of each subject among some sorted lists.
func (e *Engine) findEnded(r *reading, lists [][]shard.Edge, done func()) {
	var found []*failure
	for _, edges := range lists {
		for len(edges) > 0 {
			ways := leadingPair(edges)
			edges = edges[len(ways):]
			for _, confirmed := range [...]bool{true, false} {
				if sum := sumOfWays(ways, confirmed); mayHaveEnded(sum.Counts) && !r.mayReject(sum.Pair.Callee()) {
					found = append(found, new(sumFailure(ways, confirmed)))
				}
			}
		}
	}
	e.readEnded(r, found, func() {
		for _, f := range found {
			if f.ended.to > 0 {
				r.noteEnded(subjectOf(&f.Edge), f.ended)
			}
		}
		done()
	})
}

// readEnded sets the ended of those failures whose series show one. If one reading can't hold all, those whose sums suggest one come first.
func (e *Engine) readEnded(r *reading, found []*failure, done func()) {
	likely := map[*failure]bool{}
	for _, f := range found {
		likely[f] = isFailing(f.Count) || f.LastFailed != 0 && failsBeyond(spellOf(&f.Counts, &r.question), maxUsualShare, conclusive)
	}
	slices.SortStableFunc(found, func(f, g *failure) int {
		return cmp.Or(collapse.CompareFlags(likely[g], likely[f]), cmp.Compare(g.Failed, f.Failed))
	})
	var (
		at       ends
		ways     []shard.Way
		searches []*spellSearch
	)
	for i := 0; i < len(found) && len(ways)+len(found[i].ways) <= maxSearchedWays; i++ {
		searches = append(searches, &spellSearch{failure: found[i], counted: found[i].ways})
		for _, way := range found[i].ways {
			at.add(way.Pair)
			ways = append(ways, way.Series())
		}
	}
	p := r.between(at).overTime()
	if q := &p.question; q.To-q.From <= MaxPoints && q.From >= shard.RetentionOf(r.view).Fine {
		q.Step = 1
	}
	if len(searches) == 0 || p.question.Points() > MaxPoints {
		done()
		return
	}
	slices.SortFunc(ways, shard.Way.Compare)
	p.question.Ways = slices.Compact(ways)
	e.read(p, func(series *reading) {
		series.mustBeAsFinal(p)
		r.miss(series.missing)
		for i := 0; i < len(searches) && series.missing == nil && series.question.From == p.question.From; i++ {
			searches[i].ended, _ = latestEnded(searches[i].pointsIn(series))
		}
		done()
	})
}

func (r *reading) noteEnded(of subject, outage stretch) {
	if r.ended == nil {
		r.ended = map[subject]stretch{}
	}
	r.ended[of] = outage
}

// latestEnded returns the latest outage in points, which are newest first, if the flows since show that it is over.
func latestEnded(points []point) (outage stretch, has bool) {
	all, first, end := sumPoints(points), 0, 0
	for newer := points; ; {
		// The first pass finds how bad the worst stretch is, and the second cuts it where half of that is reached.
		from, to := worstStretch(newer, api.FailingPercent/100.0)
		from, to = worstStretch(newer, shareOf(sumPoints(newer[from:to]))/2)
		during := sumPoints(newer[from:to])
		if during.Failed < api.MinRecentFailed || !failsBeyond(during, max(maxUsualShare, min(shareOf(all.Minus(during)), api.FailingPercent/100.0)), conclusive) {
			break
		}
		first, end, newer = from, to, newer[:from]
	}
	if end == 0 || !fallsShort(sumPoints(points[:first]), sumPoints(points[first:end])) {
		return stretch{}, false
	}
	start, _ := spellStart(points[first:])
	if latest := sumPoints(points[first:][:start+1]); latest.Failed >= api.MinRecentFailed && failsBeyond(latest, maxUsualShare, conclusive) && followsCalm(points[first:], start) {
		end = min(end, first+start+1) // The worst stretch may hold two outages.
	}
	// Its milder start, and failures less than a minute before it, are part of it.
	for i := first + start; i >= end; i-- {
		if isFailing(points[i].Count) && failsBeyond(sumPoints(points[end:i+1]), maxUsualShare, suggestive) {
			end = i + 1
		}
	}
	return stretch{points[end-1].from, points[first].to}, true
}

func shareOf(c hop.Count) float64 { return float64(c.Failed) / float64(max(c.Flows, 1)) }

// worstStretch returns the points [from, to) that have the most failures beyond a share of their flows. It is empty if none has any.
func worstStretch(points []point, share float64) (from, to int) {
	var most, excess float64
	start := 0
	for i, p := range points {
		if excess <= 0 {
			start, excess = i, 0
		}
		if excess += float64(p.Failed) - share*float64(p.Flows); excess > most {
			most, from, to = excess, start, i+1
		}
	}
	return from, to
}

// wasBriefOutage reports whether most of a sum's calls were rejected for a while, by one of its rows. A front has no strays, so no series is needed.
func (p *plan) wasBriefOutage(row, sum shard.Counts) bool {
	c := served(sum)
	row.Count, row.Recent = hop.Count{Flows: row.Failed, Failed: row.Failed}, hop.Count{Flows: row.Recent.Failed, Failed: row.Recent.Failed}
	c.Add(row)
	spell := spellOf(&c, &p.question)
	return mayHaveEnded(c) && !mayBeListed(c.Count, c.Recent) && 2*spell.Failed > spell.Flows
}
