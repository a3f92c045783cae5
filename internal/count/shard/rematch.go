package shard

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// Nearly every witness is matched, and finding the others costs a question more than its flows do. So steps keep them.
// Invariant: a segment's unmatched, unless nil, is what a matcher finds in the same version of its window.

var witnesses, translatedWitnesses = class{Kind: hop.Witness}, class{Kind: hop.Translated}

// rematchLocked brings a window's unmatched witnesses up to date with a change that has just been merged.
func (s *state) rematchLocked(w hop.Window, c class, change []hop.Row) {
	if c != (class{}) && c != witnesses && c != translatedWitnesses {
		return
	}
	place := s.uncounted.find(witnesses).in(w, w+1)
	if len(place) == 0 || place[0].unmatched == nil && c != witnesses {
		return
	}
	p := place[0]
	var next *collapse.Hops
	seen, ok := place.cursor(w)
	flows, okFlows := s.live.cursor(w)
	translated, okTranslated := s.uncounted.find(translatedWitnesses).cursor(w)
	if ok && okFlows && okTranslated {
		keys := p.mayChangeMatch(c, change)
		if len(keys) == 0 && p.unmatched != nil {
			return
		}
		next = rematched(p.unmatched, keys, seen, flows, translated)
	}
	if next == p.unmatched {
		return
	}
	if p.refs.Load() > 1 {
		s.replaceLocked(&place[0], p.clone())
		p = place[0]
	}
	s.resident -= p.weight()
	p.unmatched = next
	s.resident += p.weight()
}

// cursor returns that of a window, or false if its rows are on disk.
func (ps segments) cursor(w hop.Window) (cursor, bool) {
	if ps = ps.in(w, w+1); len(ps) == 0 {
		return nil, true
	}
	return ps[0].cursor(), ps[0].spilled == nil && ps[0].spillFile == nil
}

// mayChangeMatch lists the hops that a change may have matched or left unmatched. More flows can only match more.
func (p *segment) mayChangeMatch(c class, change []hop.Row) (keys []hop.Key) {
	if p.unmatched == nil {
		p.amends.visit(collapse.AllKeys, p.rows, func(rows collapse.Hops) { keys = append(keys, rows.Keys...) })
		return keys
	}
	unmatched := p.unmatched.Keys
	for i := range change {
		row := &change[i]
		for len(unmatched) > 0 && unmatched[0] < row.Key {
			unmatched = unmatched[1:]
		}
		if c == witnesses || row.Flows < 0 || row.Failed < 0 || len(unmatched) > 0 && unmatched[0] == row.Key {
			keys = append(keys, row.Key)
		}
	}
	return keys
}

// rematched returns some unmatched rows, which may be nil, with those of the rising keys judged again. They are the same if none differs.
func rematched(old *collapse.Hops, keys []hop.Key, seen, flows, translated cursor) *collapse.Hops {
	var was collapse.Hops
	if old != nil {
		was = *old
	}
	var change collapse.Hops
	had := cursor{was}
	for _, k := range keys {
		c := seen.count(k)
		if c.Flows > 0 && (accountsFor(flows.count(k), c, false) || accountsFor(translated.count(k), c, false)) {
			c = hop.Count{}
		}
		if c = c.Minus(had.count(k)); c != (hop.Count{}) {
			change.Keys, change.Counts = append(change.Keys, k), append(change.Counts, c)
		}
	}
	if old != nil && change.Len() == 0 {
		return old
	}
	sum := collapse.Hops{}.AppendSum(was, change)
	if cap(sum.Keys) > 2*sum.Len() {
		sum = collapse.Hops{Keys: slices.Clone(sum.Keys), Counts: slices.Clone(sum.Counts)}
	}
	return &sum
}
