package query

import (
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/count/shard"
)

const (
	// The search for a spell's start goes back firstSearch, and searchGrowth times as far in each
	// further round. So it is exact for 35 minutes, and beyond those has the step of a series.
	firstSearch  = hop.WindowSetSpan
	searchGrowth = 6
	// maxSearchedWays is how many series one round can hold. They go to the first rows.
	maxSearchedWays = shard.MaxSeriesCells / MaxPoints
)

// A point is a row's flows in the windows [from, to).
type point struct {
	from, to hop.Window
	hop.Count
}

// spellStart returns the first point of the latest spell in points, which are newest first. If that is
// sure, no older point can move it.
func spellStart(points []point) (first int, sure bool) {
	spell, sure := upToCalm(points)
	first = oldestFailure(spell)
	if rise := riseIn(spell); rise >= 0 && rise+1 < first && !isFailing(sumPoints(spell[rise+1:])) {
		first = rise
	}
	// A failure inside the calm minute starts the spell only if the minute before it is not failing either.
	for ; first >= 0; first = oldestFailure(spell[:first]) {
		end, from := len(spell), points[first].from-history.Minute
		for end < len(points) && points[end-1].from > from {
			end++
		}
		if sure = sure && points[end-1].from <= from; !isFailing(sumPoints(points[first+1 : end])) {
			break
		}
	}
	return first, sure
}

// upToCalm cuts points after the minute that ends their latest spell, if they have one. It has flows and no
// failures. Some pairs always have a few, so after conclusive failures it need only be too good to be part of them.
func upToCalm(points []point) (spell []point, found bool) {
	var later, minute hop.Count // Of points[:from], and of the rest so far.
	from, strong := 0, false
	for i, p := range points {
		minute = minute.Plus(p.Count)
		// A longer time with no flows counts as part of the minute.
		for ; from < i && points[from].from-p.from >= history.Minute && (points[from].Failed > 0 || points[from].Flows < minute.Flows); from++ {
			later, minute = later.Plus(points[from].Count), minute.Minus(points[from].Count)
			strong = strong || failsBeyond(later, maxUsualShare, conclusive)
		}
		if later.Failed > 0 && minute.Flows > 0 && (minute.Failed == 0 || strong && fallsShort(minute, later)) {
			return points[:i+1], true
		}
	}
	return points, false
}

// mayBeLull reports whether the calm before the spell that starts at a point may be chance, since it was failing before that too.
func mayBeLull(points []point, first int) bool {
	spell, _ := upToCalm(points)
	return isFailing(sumPoints(points[len(spell):])) && !followsCalm(points, first)
}

// followsCalm reports whether the minute before the spell that starts at a point is too good to be part of it, beyond chance.
func followsCalm(points []point, first int) bool {
	spell, _ := upToCalm(points)
	calm := sumPoints(spell[first+1:])
	return -deviations(calm.Failed, calm.Flows, shareOf(sumPoints(spell[:first+1]).Plus(hop.Count{Flows: 1}))) >= conclusive
}

func oldestFailure(points []point) (i int) {
	for i = len(points) - 1; i >= 0 && points[i].Failed == 0; {
		i--
	}
	return i
}

func sumPoints(points []point) (sum hop.Count) {
	for _, p := range points {
		sum = sum.Plus(p.Count)
	}
	return sum
}

// riseIn returns the point at which the failures most likely rose above a background, or -1 if that is
// not conclusive. A milder stretch before the worst one is part of the rise.
func riseIn(points []point) (rise int) {
	rise = -1
	for least := float64(conclusive); ; least = suggestive {
		var sum hop.Count
		after := rise
		for i := after + 1; i < len(points); i++ {
			if sum = sum.Plus(points[i].Count); points[i].Failed > 0 && failsBeyond(sum, maxUsualShare, least) {
				rise, least = i, deviations(sum.Failed, sum.Flows, maxUsualShare)
			}
		}
		if rise == after {
			return rise
		}
	}
}

// spellInWindows finds the latest spell in a range whose windows a hop.WindowSet can hold. It knows no
// counts, and so no background.
func spellInWindows(t *hop.Total, from hop.Window) (start, last hop.Window) {
	flows, failed := t.Windows[0].From(from), t.Windows[1].From(from)
	points := make([]point, 0, hop.WindowSetSpan)
	for at := bits.Len32(failed) - 1; at >= bits.TrailingZeros32(failed); at-- {
		w := from + hop.Window(at)
		points = append(points, point{w, w + 1, hop.Count{Flows: int64(flows >> at & 1), Failed: int64(failed >> at & 1)}})
	}
	if spell, _ := upToCalm(points); len(spell) > 0 {
		start = spell[oldestFailure(spell)].from
	}
	return start, from + hop.Window(bits.Len32(failed)-1)
}

// A spellSearch goes back through a failure's series. That has the points from before on.
type spellSearch struct {
	*failure
	// counted has the sorted rows of the sum that is judged.
	counted []shard.Edge
	before  hop.Window
}

// findSpells sets each failure's since and LastFailed.
func (e *Engine) findSpells(r *reading, found []*failure, done func()) {
	found = slices.DeleteFunc(slices.Clone(found), func(f *failure) bool { return f.dated })
	e.findLastFailed(r, found, func() { e.searchSpells(r, found, done) })
}

// findLastFailed sets the First, Last and LastFailed of failures that are of links, which lack them.
func (e *Engine) findLastFailed(r *reading, found []*failure, done func()) {
	var linked ends
	for _, f := range found {
		if q := &r.question; q.To-q.From <= hop.WindowSetSpan {
			_, f.LastFailed = spellInWindows(&f.Total, q.From)
		} else if q.Kind == shard.Graph && f.ways[0].Target == "" {
			linked.add(f.Pair)
		}
	}
	e.readBetween(r, linked, func(again *reading) {
		rows := map[subject]shard.Counts{}
		for _, row := range append(again.edges(nil), again.relays()...) {
			sum := rows[subjectOf(&row)]
			sum.Add(row.Counts)
			rows[subjectOf(&row)] = sum
		}
		for _, f := range found {
			if row, has := rows[subjectOf(&f.Edge)]; has && f.ways[0].Target == "" {
				f.First, f.Last, f.LastFailed = row.First, row.Last, row.LastFailed
			}
			f.LastFailed = max(f.LastFailed, f.FirstFailed)
			f.Last = max(f.Last, f.LastFailed)
		}
		done()
	})
}

// searchSpells sets each failure's since. The rows' own windows are enough for most, and the rest
// need their series. If that can't be read, since is early and never late, and the answer is partial.
func (e *Engine) searchSpells(r *reading, found []*failure, done func()) {
	q := &r.question
	var searches []*spellSearch
	for _, f := range found {
		if f.since, f.dated, f.points = f.FirstFailed, true, nil; f.datedByOutage() {
			f.since, f.exact = f.ended.from, f.ended.from > max(q.From, f.First)
			continue
		}
		short := q.To-q.From <= hop.WindowSetSpan
		if short {
			f.since, _ = spellInWindows(&f.Total, q.From)
			f.exact = f.since > q.From && f.Windows[0].From(f.since-1)&1 != 0
		}
		end := f.LastFailed + 1
		mayRise := f.Failed > maxPooledFlows
		counted := f.ways
		if f.front || f.along != nil && isOngoing(f.recent()) && !isOngoing(f.Recent) { // The latter is ongoing only beside rejections.
			sum := f.along
			counted = sum.rows
			if mayRise = sum.Failed > maxPooledFlows; !f.front {
				end = sum.LastFailed + 1
			}
		}
		if (mayRise && end-f.since > 2 && (!f.inconclusive || f.unrecovered) || !short || f.pooled) && f.Failed < f.Flows {
			searches = append(searches, &spellSearch{failure: f, counted: counted, before: end})
		}
	}
	e.searchBack(r, searches, firstSearch, done)
}

// searchBack reads a span of the series, from where the search that has got least far is.
func (e *Engine) searchBack(r *reading, searches []*spellSearch, span hop.Window, done func()) {
	p := r.plan
	if len(searches) == 0 {
		done()
		return
	}
	from, to := p.question.To, p.question.From
	for _, s := range searches {
		from, to = min(from, max(p.question.From, s.since-firstSearch)), max(to, s.before)
	}
	from, to = shard.RetentionOf(p.view).Cover(max(from, to-span).Start(), to.Start())
	var (
		asked ends
		ways  []shard.Way
	)
	searches = slices.DeleteFunc(searches, func(s *spellSearch) bool {
		for i := 0; i < len(s.counted) && s.before > from; i++ {
			if len(ways) == maxSearchedWays {
				return true
			}
			ways = append(ways, s.counted[i].Series())
			asked.add(s.counted[i].Pair)
		}
		return false
	})
	slices.SortFunc(ways, shard.Way.Compare)
	round := p.between(asked)
	round.question.From, round.question.To, round.question.Ways = from, to, slices.Compact(ways)
	if round.overTime().question.Points() > MaxPoints {
		done()
		return
	}
	e.readSeries(round, nil, func(series *reading) {
		series.mustBeAsFinal(round)
		if r.miss(series.missing); series.missing != nil || series.question.From != from {
			done()
			return
		}
		searches = slices.DeleteFunc(searches, func(s *spellSearch) bool { return s.before > from && s.take(series, p.question.From) })
		e.searchBack(r, searches, history.Floor(span, history.Minute)*searchGrowth, done)
	})
}

// pointsIn returns the counted rows' points in a reading, newest first.
func (s *spellSearch) pointsIn(series *reading) (points []point) {
	q := &series.question
	n := q.Points()
	counts := make([]hop.Count, n)
	taken := make([]bool, n) // The rows of one series may share a long point.
	for i := range s.counted {
		row := &s.counted[i]
		if i > 0 && row.Series() != s.counted[i-1].Series() {
			clear(taken)
		}
		at, _ := slices.BinarySearchFunc(q.Ways, row.Series(), shard.Way.Compare)
		for j := range counts {
			// An attempt may be only one period of its series, or only what was served.
			if from, to := q.Point(j); taken[j] || row.Target != "" && (to <= row.First || from > row.Last) {
				continue
			}
			var c hop.Count
			for part := range series.parts {
				c = c.Plus(series.parts[part].PairPoints[at*n+j])
			}
			if row.Target != "" && row.Failed == 0 {
				c = hop.Count{Flows: c.Flows - c.Failed}
			}
			counts[j], taken[j] = counts[j].Plus(c), true
		}
	}
	for i, c := range slices.Backward(counts) {
		from, to := q.Point(i)
		points = append(points, point{from, to, c})
	}
	return points
}

// take adds a reading's points, and reports whether the search is over. Start is the range's.
func (s *spellSearch) take(series *reading, start hop.Window) bool {
	for _, p := range s.pointsIn(series) {
		if p.from < s.before && p.to > s.since-firstSearch { // How far others read changes nothing.
			s.points = append(s.points, point{p.from, min(p.to, s.before), p.Count})
		}
	}
	s.before = series.question.From
	first, sure := spellStart(s.points)
	if sure = sure || s.before <= s.since-firstSearch || s.before == start; sure && first >= 0 {
		s.since = max(s.since, min(s.points[first].from, s.LastFailed))
		s.exact = first+1 < len(s.points) && s.points[first+1].Flows > 0 && !mayBeLull(s.points, first)
	}
	return sure
}
