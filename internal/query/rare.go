package query

import (
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A pair that calls rarely misses many a range. Invariant: one with too few flows to show a change, which also
// called in the eight days before both ranges, is surely new or gone only if its rate makes the empty range more than chance.

// dueBeyondChance is how many flows must be due for a range with none to be as unlikely as five standard deviations.
const dueBeyondChance = 15

// rareSearch is enough for a weekly job that runs a day late.
const rareSearch = 8 * 24 * history.Hour

// doubtRare moves the other such pairs to the doubtful changes. A pair's rate is that of the hour before, if it called then.
func (e *Engine) doubtRare(base, r *reading, sure, doubtful *differences, done func()) {
	called := map[shard.Pair]bool{}
	e.doubtRareIn(shard.LookBack, called, base, r, sure, doubtful, func() { e.doubtRareIn(rareSearch, called, base, r, sure, doubtful, done) })
}

// doubtRareIn goes by a span before the ranges, for the pairs that are not yet known to have called. It adds to those.
func (e *Engine) doubtRareIn(span hop.Window, called map[shard.Pair]bool, base, r *reading, sure, doubtful *differences, done func()) {
	was, is := sideOf(base).seconds, sideOf(r).seconds
	emptySeconds := func(d difference) float64 {
		if d.flows == 0 {
			return is
		}
		return was
	}
	isSmall := func(d difference) bool {
		return !called[d.pair] && !beyondChance(d.settled, was+is-emptySeconds(d), 0, emptySeconds(d))
	}
	var at ends
	for _, d := range slices.Concat(sure.added, sure.vanished) {
		if isSmall(d) {
			at.add(d.pair)
		}
	}
	if len(at.callees) == 0 {
		done()
		return
	}
	p, start := r.between(at), min(base.question.From, r.question.From)
	p.question.From, p.question.To, p.question.Recent = r.back(start, span), start, 0
	e.readMore(r, []plan{p}, func(before *reading) {
		edges, relays := before.edges(nil), before.relays()
		for from, to := range map[*[]difference]*[]difference{&sure.added: &doubtful.added, &sure.vanished: &doubtful.vanished} {
			*from = slices.DeleteFunc(*from, func(d difference) bool {
				earlier := sumRows(slices.Concat(waysOf(edges, d.pair), waysOf(relays, d.pair)))
				rate := float64(earlier.Flows+d.settled) / (r.watchedSeconds(earlier.First, start) + was + is)
				unsure := r.missing != nil || isSmall(d) && earlier.Flows > 0 && rate*emptySeconds(d) < dueBeyondChance
				called[d.pair] = earlier.Flows > 0
				if d.provisional = d.provisional || r.missing != nil; unsure {
					*to = append(*to, d)
				}
				return unsure
			})
		}
		done()
	})
}

// scheduleSearches are the spans before both ranges whose series show a job's pauses, from minutes to days.
var scheduleSearches = []hop.Window{2 * history.Hour, rareSearch / 2, rareSearch}

// doubtScheduled moves to the doubtful changes each new or vanished pair, however busy its runs, that has twice paused for as long as the range that lacks it.
func (e *Engine) doubtScheduled(spans []hop.Window, base, r *reading, sure, doubtful *differences, done func()) {
	if len(spans) == 0 || len(sure.added)+len(sure.vanished) == 0 || r.missing != nil || !r.goesOn() {
		done()
		return
	}
	start := min(base.question.From, r.question.From)
	p := r.plan
	p.question.From, p.question.To, p.question.Recent = r.back(start, spans[0]), start, 0
	var at ends
	checked := map[shard.Pair]bool{}
	for _, d := range head(slices.Concat(sure.added, sure.vanished), max(1, roundCells/max(1, p.overTime().question.Points()))) {
		at.add(d.pair)
		checked[d.pair] = true
	}
	e.readSeries(p.between(at), slices.Collect(maps.Keys(checked)), func(before *reading) {
		move := func(from, to *[]difference, emptySeconds float64) {
			*from = slices.DeleteFunc(*from, func(d difference) bool {
				unsure := checked[d.pair] && before.pauses(d.pair, emptySeconds) >= 2
				if unsure {
					*to = append(*to, d)
				}
				return unsure
			})
		}
		if before.missing == nil {
			move(&sure.added, &doubtful.added, sideOf(base).seconds)
			move(&sure.vanished, &doubtful.vanished, sideOf(r).seconds)
		}
		if len(r.watched(0, p.question.From.Start())) == 0 {
			spans = spans[:1]
		}
		e.doubtScheduled(spans[1:], base, r, sure, doubtful, done)
	})
}

// pauses counts the gaps before, between and after a pair's calls that may have lasted so many watched seconds. Each may reach into the point before it.
func (r *reading) pauses(pair shard.Pair, seconds float64) (n int) {
	from, empty := r.question.From, r.question.From
	count := func(to hop.Window) {
		if r.watchedSeconds(empty, to) > 0 && r.watchedSeconds(from, to) >= seconds {
			n++
		}
	}
	for i, flows := range r.callSeries(pair) {
		if start, end := r.question.Point(i); flows > 0 {
			count(start)
			from, empty = start, end
		}
	}
	count(r.question.To)
	return n
}
