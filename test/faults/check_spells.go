package main

import (
	"slices"
	"time"
)

// The rule of journal/chance-and-the-usual-rate.md by which a spell starts, worked out from the recomputation.

const minute = int(time.Minute / windowLength)

func (s trials) fails() bool { return fails(int(s.failed), int(s.flows)) }

// calmBefore returns the first window of the calm time that ends the spell before end, or from if there is none.
func (s course) calmBefore(from, end int) int {
	later, conclusive := end, false // The spell so far is [later, end).
	for start := end - 1; start >= from; start-- {
		for ; later-1-start >= minute && (s.failed[later-1] > 0 || sumOf(s.flows[start:later-1]) > 0); later-- {
			conclusive = conclusive || s.trials(later-1, end).beyond(mostUsual)
		}
		calm, spell := s.trials(start, later), s.trials(later, end)
		tooGood := !calm.fails() && calm.sigmas(spell.failed/(spell.flows+1)) <= -3
		if spell.failed > 0 && calm.flows > 0 && (calm.failed == 0 || conclusive && tooGood) {
			return start
		}
	}
	return from
}

// spellStart returns the first window of the latest spell in [from, end). That follows a minute or more that is not failing.
func (s course) spellStart(from, end int) int {
	calm := s.calmBefore(from, end)
	for at := s.riseAfter(calm, end); at < end; at++ {
		if s.failed[at] > 0 && !s.trials(min(calm, max(from, at-minute)), at).fails() {
			return at
		}
	}
	return from
}

// riseAfter returns the window in [from, end) in which the failures rose above a background, or else the first with any.
func (s course) riseAfter(from, end int) int {
	first, rise := from+slices.IndexFunc(s.failed[from:end], func(n int) bool { return n > 0 }), end
	for least := 5.0; ; least = 3 {
		until := rise
		for at := until - 1; at >= from; at-- {
			if part := s.trials(at, until); s.failed[at] > 0 && part.fails() && part.sigmas(mostUsual) >= least {
				rise, least = at, part.sigmas(mostUsual)
			}
		}
		if rise == until {
			break
		}
	}
	if rise < end && rise-1 > first && !s.trials(from, rise).fails() {
		return rise
	}
	return first
}

// since returns when the spell of a pairing's row began. Due has the start that its own windows give, with no counts.
func (p *pairing) since(due row, starts []time.Time) time.Time {
	index := func(t time.Time) int { return int(t.Sub(starts[0]) / windowLength) }
	first, end, judged := index(due.Since), index(due.LastFailed), p.course
	long := time.Duration(len(starts))*windowLength > exactSpan
	if long {
		first = slices.IndexFunc(p.failed, func(n int) bool { return n > 0 })
	}
	if due.Front {
		judged = p.sum
	} else if p.sum.flows != nil && due.Ongoing && !due.failsNow() {
		judged = p.sum
		sum, _ := p.sum.row(rowName{}, starts, 0)
		end = index(sum.LastFailed)
	}
	if due.Failed == due.Flows || !long && (sumOf(judged.failed) <= pooledFlows || end-first <= 2) {
		return starts[first]
	}
	return starts[max(first, min(judged.spellStart(max(0, first-int(exactSpan/windowLength)), end), index(due.LastFailed)-1))]
}

// checkSpellStart holds a row's start to the very window, if it is listed and has not ended. No series is read for a row that may be chance.
func (c *checker) checkSpellStart(a answer, p *pairing, got, due row) {
	if got.Caller == "" || p.hadOutage(got, a.all) {
		return
	}
	since := p.since(due, a.all)
	early := a.Question.To.Sub(since) > exactFor && got.Since.Before(since)
	if !got.Since.Equal(since) && !early && (!got.Inconclusive || !got.Since.Equal(due.Since)) {
		c.breach("failing-listed", a.entry, "%s began at %s", describeFailing(got), stamp(since))
	}
}
