package query

import (
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/count/shard"
)

const (
	// Some pairs always have a few failures, and so never a minute without. Such a background ends
	// a spell that has minSpellFailures, at backgroundFactor times its share.
	minSpellFailures = 20
	backgroundFactor = 4

	// The search for a spell's start goes back firstSearch, and searchGrowth times as far in each
	// further round. So it is exact for 35 minutes, and beyond those has the step of a series.
	firstSearch  = 5 * history.Minute
	searchGrowth = 6
	// maxSearchedWays is how many series one round can hold. They go to the first rows.
	maxSearchedWays = shard.MaxSeriesCells / MaxPoints
)

// A point is a row's flows in the windows [from, to).
type point struct {
	from, to hop.Window
	hop.Count
}

// spellStart returns the start of the latest spell in points, which are newest first. If that is
// not sure, they end before anything that would end the spell.
func spellStart(points []point) (start hop.Window, sure bool) {
	var spell, passed hop.Count
	for i, p := range points {
		if passed = passed.Plus(p.Count); p.Failed == 0 {
			if spell.Failed == 0 {
				passed = hop.Count{}
			}
			continue
		}
		if spell, start = passed, p.from; endsSpell(points[i+1:], start, spell) {
			return start, true
		}
	}
	return start, false
}

// endsSpell judges the minute before a spell's start, or the time since the last flows if that is longer.
func endsSpell(earlier []point, start hop.Window, spell hop.Count) bool {
	strong := spell.Failed >= minSpellFailures && isFailing(spell)
	if len(earlier) == 0 || isFailing(earlier[0].Count) {
		return false
	}
	var before hop.Count
	for _, p := range earlier {
		switch before = before.Plus(p.Count); {
		case before.Failed > 0 && !strong:
			return false
		case before.Flows > 0 && start-p.from >= history.Minute:
			return !isFailing(before) && backgroundFactor*float64(before.Failed)*float64(spell.Flows) <= float64(spell.Failed)*float64(before.Flows)
		}
	}
	return false
}

// spellInWindows is spellStart for a range whose windows a hop.WindowSet can hold. It knows no
// counts, and so no background.
func spellInWindows(t *hop.Total, from hop.Window) (start, last hop.Window) {
	flows, failed := t.Windows[0].From(from), t.Windows[1].From(from)
	points := make([]point, 0, hop.WindowSetSpan)
	for at := bits.Len32(failed) - 1; at >= bits.TrailingZeros32(failed); at-- {
		w := from + hop.Window(at)
		points = append(points, point{w, w + 1, hop.Count{Flows: int64(flows >> at & 1), Failed: int64(failed >> at & 1)}})
	}
	start, _ = spellStart(points)
	return start, from + hop.Window(bits.Len32(failed)-1)
}

// A spellSearch goes back through a failure's series. It has the points from before on.
type spellSearch struct {
	*failure
	// counted has its ways, and those that were served.
	counted []shard.Edge
	points  []point
	before  hop.Window
}

// findSpells sets each failure's since, and its LastFailed if it is of links, which lack that.
func (e *Engine) findSpells(r *reading, found []*failure, done func()) {
	found = slices.DeleteFunc(slices.Clone(found), func(f *failure) bool { return f.dated })
	var linked ends
	if q := &r.question; q.Kind == shard.Graph && q.To-q.From > hop.WindowSetSpan {
		for _, f := range found {
			linked.add(f.Pair)
		}
	}
	e.readBetween(r, linked, func(again *reading) {
		last := map[shard.Way]hop.Window{}
		for _, row := range append(again.edges(nil), again.relays()...) {
			last[row.Way()] = max(last[row.Way()], row.LastFailed)
		}
		for _, f := range found {
			for i := range f.ways {
				f.LastFailed = max(f.LastFailed, f.FirstFailed, last[f.ways[i].Way()])
			}
		}
		e.searchSpells(r, found, done)
	})
}

// searchSpells sets each failure's since. The rows' own windows are enough for most, and the rest
// need their series. If that can't be read, since is early and never late.
func (e *Engine) searchSpells(r *reading, found []*failure, done func()) {
	q := &r.question
	var searches []*spellSearch
	for _, f := range found {
		f.since, f.dated = f.FirstFailed, true
		short := q.To-q.From <= hop.WindowSetSpan
		if short {
			f.since, f.LastFailed = spellInWindows(&f.Total, q.From)
		}
		end := f.LastFailed + 1
		strong := f.Failed >= minSpellFailures && isFailing(f.Count) || f.Recent.Failed >= minSpellFailures
		counted := slices.Concat(f.ways, f.served)
		if f.beside && len(f.rejections) > 0 {
			counted, strong = append(counted, f.rejections...), true
			for i := range f.rejections {
				end = max(end, f.rejections[i].LastFailed+1)
			}
		}
		if (strong || !short) && end-f.since > history.Minute && f.Failed < f.Flows {
			searches = append(searches, &spellSearch{failure: f, counted: counted, before: end})
		}
	}
	e.searchBack(r.plan, searches, firstSearch, done)
}

// searchBack reads a span of the series, from where the search that has got least far is.
func (e *Engine) searchBack(p plan, searches []*spellSearch, span hop.Window, done func()) {
	if len(searches) == 0 {
		done()
		return
	}
	from, to := p.question.To, p.question.From
	for _, s := range searches {
		from, to = min(from, s.since), max(to, s.before)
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
			ways = append(ways, s.counted[i].Way())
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
		if series.missing != nil || series.question.From != from {
			done()
			return
		}
		searches = slices.DeleteFunc(searches, func(s *spellSearch) bool { return s.before > from && s.take(series) })
		e.searchBack(p, searches, span*searchGrowth, done)
	})
}

// take adds a reading's points, and reports whether the search is over.
func (s *spellSearch) take(series *reading) bool {
	q := &series.question
	n := q.Points()
	counts := make([]hop.Count, n)
	for i := range s.counted {
		if i > 0 && s.counted[i].Way() == s.counted[i-1].Way() {
			continue
		}
		at, _ := slices.BinarySearchFunc(q.Ways, s.counted[i].Way(), shard.Way.Compare)
		for part := range series.parts {
			for j, c := range series.parts[part].PairPoints[at*n:][:n] {
				counts[j] = counts[j].Plus(c)
			}
		}
	}
	for i, c := range slices.Backward(counts) {
		if from, to := q.Point(i); from < s.before {
			s.points = append(s.points, point{from, min(to, s.before), c})
		}
	}
	s.before = q.From
	start, sure := spellStart(s.points)
	if sure {
		s.since = max(s.since, min(start, s.LastFailed))
	}
	return sure || s.before <= s.since
}
