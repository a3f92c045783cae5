package query

import (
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
