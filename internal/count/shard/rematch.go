package shard

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/bulk"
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
	var ok [3]bool
	m := &s.rematcher
	m.seen, ok[0] = place.resident(w)
	m.flows, ok[1] = s.live.resident(w)
	m.translated, ok[2] = s.uncounted.find(translatedWitnesses).resident(w)
	if !slices.Contains(ok[:], false) {
		if p.unmatched == nil {
			m.doubtAll()
		} else {
			m.doubt(c, change, p.unmatched.Keys)
		}
		next = m.rematched(p.unmatched)
	}
	m.seen, m.flows, m.translated = nil, nil, nil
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

// resident returns a window's tally, which is nil if it has no segment. It is false if its rows are on disk.
func (ps segments) resident(w hop.Window) (*tally, bool) {
	if ps = ps.in(w, w+1); len(ps) == 0 {
		return nil, true
	}
	return &ps[0].tally, ps[0].spilled == nil && ps[0].spillFile == nil
}

// A rematcher has the tallies of one window, and memory that it keeps for the next.
type rematcher struct {
	seen, flows, translated *tally
	// doubtful has, in order, the hops to judge again.
	doubtful    []hop.Row
	counts      [4][]hop.Count
	change, sum collapse.Hops
}

// lookUp returns a tally's counts of some rows' hops, in the nth of its lists.
func (m *rematcher) lookUp(n int, t *tally, rows []hop.Row) []hop.Count {
	m.counts[n] = bulk.Grow(m.counts[n][:0], len(rows))[:len(rows)]
	t.lookUp(m.counts[n], rows)
	return m.counts[n]
}

// doubtAll lists every witnessed hop.
func (m *rematcher) doubtAll() {
	m.doubtful = m.doubtful[:0]
	m.seen.amends.visit(collapse.AllKeys, m.seen.rows, func(rows collapse.Hops) { m.doubtful = rows.AppendRows(m.doubtful) })
}

// doubt lists the hops of a change that were unmatched, or that it may have left so. Those are few, and one search finds them.
func (m *rematcher) doubt(c class, change []hop.Row, unmatched []hop.Key) {
	m.doubtful = m.doubtful[:0]
	if c != witnesses && !slices.ContainsFunc(change, retracts) { // More flows can only match more.
		for i, k := 0, 0; k < len(unmatched); k++ {
			for i < len(change) && change[i].Key < unmatched[k] {
				i++
			}
			if i < len(change) && change[i].Key == unmatched[k] {
				m.doubtful = append(m.doubtful, change[i])
			}
		}
		return
	}
	other := m.flows
	if c != witnesses {
		other = m.seen
	}
	for i, count := range m.lookUp(0, other, change) {
		row := &change[i]
		for len(unmatched) > 0 && unmatched[0] < row.Key {
			unmatched = unmatched[1:]
		}
		uncovered := c == witnesses && !accountsFor(count, row.Count, false) || c != witnesses && count.Flows > 0 && retracts(*row)
		if uncovered || len(unmatched) > 0 && unmatched[0] == row.Key {
			m.doubtful = append(m.doubtful, *row)
		}
	}
}

func retracts(row hop.Row) bool { return row.Flows < 0 || row.Failed < 0 }

// rematched returns some unmatched rows, which may be nil, with the doubtful hops judged again. They are the same if none differs.
func (m *rematcher) rematched(old *collapse.Hops) *collapse.Hops {
	var was collapse.Hops
	if old != nil {
		was = *old
	}
	seen, flows, translated, had := m.lookUp(0, m.seen, m.doubtful), m.lookUp(1, m.flows, m.doubtful), m.lookUp(2, m.translated, m.doubtful), m.lookUp(3, nil, m.doubtful)
	lookUpIn(had, was, m.doubtful)
	changed := m.doubtful[:0]
	for i, c := range seen {
		if accountsFor(flows[i], c, false) || accountsFor(translated[i], c, false) {
			c = hop.Count{}
		}
		if c != had[i] {
			changed = append(changed, hop.Row{Key: m.doubtful[i].Key, Count: c.Minus(had[i])})
		}
	}
	if old != nil && len(changed) == 0 {
		return old
	}
	m.change = m.change.Slice(0, 0).Append(changed)
	m.sum = m.sum.Slice(0, 0).AppendSum(was, m.change)
	return new(m.sum.Clone(0))
}
