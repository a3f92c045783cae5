package shard

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

// A matcher finds the witnesses and undirected flows that nothing accounts for.
//
// Invariant: no good record cancels a failed or undirected one. A witness is matched if its window has a flow or a translated witness
// on the same hop, of which one has failed if it has. Nothing matches an undirected flow, since nobody counts that traffic. All kinds of a hop have one home,
// so a shard decides this alone. It depends on no other window, and so is final when the window is.
// History keeps only the unmatched rows.
type matcher struct {
	// flows and the lists of others that are used are all late, or none is.
	late   bool
	flows  piles
	others classes
	*matchSpace
}

// matchSpace is the memory that a matcher works in.
type matchSpace struct {
	rows   []hop.Row
	ofKind collapse.Sum
}

// addUnmatched adds to dst the unmatched rows of the windows [from, to) that the filter picks.
func (m matcher) addUnmatched(dst *collapse.Sum, filter collapse.Filter, from, to hop.Window, forwarding forwarder) error {
	var space [8]collapse.KeyRange
	filter.Records = collapse.AllRecords // A path has no kind until addRows gives it one.
	for _, list := range m.others {
		if !list.Kind.NeedsMatch() || list.Late != m.late {
			continue
		}
		err := list.each(from, to, func(p *pile) error {
			f, err := forwarding(p.window)
			if err == nil {
				err = m.match(list.Kind, p, f.Candidates(space[:], filter), filter.Caller, f.LooseMatching)
			}
			if err == nil {
				m.addRows(dst, list.class, p.window, f, filter)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// match sets m.rows to the unmatched rows of p in the ranges that are from a caller, which may be Any.
// If loose, undirected flows are matched as witnesses are, and any translated witness matches a failure.
func (m matcher) match(kind hop.Kind, p *pile, ranges []collapse.KeyRange, caller hop.ServiceID, loose bool) error {
	m.rows = m.rows[:0]
	err := p.visit(ranges, func(seen collapse.Hops) {
		for i, k := range seen.Keys {
			if (caller == Any || k.Caller().Service() == caller) && seen.Counts[i].Flows > 0 {
				m.rows = append(m.rows, hop.Row{Key: k, Count: seen.Counts[i]})
			}
		}
	})
	if kind == hop.Undirected && !loose {
		return err
	}
	err = cmp.Or(err, m.dropMatched(classPiles{piles: m.flows}, p.window, ranges, false))
	for _, list := range m.others {
		if list.Kind == hop.Translated && list.Late == m.late {
			err = cmp.Or(err, m.dropMatched(list, p.window, ranges, loose))
		}
	}
	return err
}

// dropMatched takes out of m.rows those that a list's rows in a window match.
func (m matcher) dropMatched(by classPiles, w hop.Window, ranges []collapse.KeyRange, anyOutcome bool) error {
	if len(m.rows) == 0 {
		return nil
	}
	kept, rest := m.rows[:0], m.rows
	err := by.each(w, w+1, func(p *pile) error {
		return p.visit(ranges, func(counted collapse.Hops) {
			for i, k := range counted.Keys {
				for ; len(rest) > 0 && rest[0].Key <= k; rest = rest[1:] {
					row, c := rest[0], &counted.Counts[i]
					if row.Key < k || c.Flows == 0 || row.Failed > 0 && c.Failed == 0 && !anyOutcome {
						kept = append(kept, row)
					}
				}
			}
		})
	})
	m.rows = append(m.rows[:len(kept)], rest...)
	return err
}

// addRows collapses m.rows, and adds them to dst under the paths of a class.
func (m matcher) addRows(dst *collapse.Sum, c class, w hop.Window, f collapse.Forwarding, filter collapse.Filter) {
	if len(m.rows) == 0 {
		return
	}
	m.ofKind.Reset()
	m.ofKind.AddHops(w, collapse.HopsOf(m.rows), f, filter)
	table := collapse.Table{Paths: slices.Clone(m.ofKind.Paths), Rows: m.ofKind.Rows}
	for i := range table.Paths {
		table.Paths[i].Kind = c.Kind
	}
	dst.AddTable(table)
}

// seal adds to dst what history keeps of a final window besides its flows.
func (m matcher) seal(dst *collapse.Sum, w hop.Window, f collapse.Forwarding) error {
	forwarding := func(hop.Window) (collapse.Forwarding, error) { return f, nil }
	err := m.addUnmatched(dst, collapse.Everything, w, w+1, forwarding)
	return cmp.Or(err, m.others.addLogged(dst, collapse.Everything, false, w, w+1, nil, forwarding))
}

// listUnmatched fills in the part's lists of unmatched rows.
func (r *reading) listUnmatched(q Question, part *Part) error {
	if q.From >= r.uncountedBefore || q.Kind == Hops {
		return nil
	}
	filter := q.filter()
	filter.Records = collapse.Unmatched
	r.sum.Reset()
	if err := cmp.Or(r.gather(new(history.Totals), filter, q.From, q.To), r.addLateUnmatched(filter, max(q.From, r.start), q.To)); err != nil {
		return err
	}
	rows := counted{Table: r.sum.Table}
	if q.Kind == Sources {
		part.UnmatchedHops = r.hops(rows, anyRow, false)
		return nil
	}
	ofKind := func(kind hop.Kind) picker {
		return func(path *collapse.Path, caller hop.Party) bool {
			return path.Kind == kind && (q.Kind != Stops || q.isStop(path, caller) || q.isRelay(path, caller))
		}
	}
	part.Witnessed, part.Undirected = r.edges(rows, ofKind(hop.Witness)), r.edges(rows, ofKind(hop.Undirected))
	return nil
}

// addUnmatched is addPiles for the unmatched rows. They are in no total, so it rewinds no move.
func (r *reading) addUnmatched(dst *collapse.Sum, from, to hop.Window, filter collapse.Filter) error {
	return matcher{false, r.pinned, r.uncounted, &r.matching}.addUnmatched(dst, filter, from, to, r.liveForwarding)
}

// A forwarder returns how the rows of a window that are not flows are followed.
type forwarder func(hop.Window) (collapse.Forwarding, error)

func (r *reading) liveForwarding(w hop.Window) (collapse.Forwarding, error) {
	evidence, err := r.evidence.of(r.pinned, w)
	return r.forwarding(&pile{window: w, evidence: evidence}), err
}

func (r *reading) lateForwarding(w hop.Window) (collapse.Forwarding, error) {
	evidence, err := r.appendEvidence(nil, w)
	return r.routes.forwarding(w, collapse.NewEvidence(evidence)), err
}

// addLateUnmatched adds the unmatched rows of the late ledger to r.sum. Only other late rows match them.
func (r *reading) addLateUnmatched(filter collapse.Filter, from, to hop.Window) error {
	if to = min(to, r.uncounted.lateEnd()); to <= from {
		return nil
	}
	table, err := r.sumLate(filter, from, to, max(r.uncounted.stamp(true, from, to), r.late.stamp()), func() error {
		return matcher{true, r.late, r.uncounted, &r.matching}.addUnmatched(&r.piece, filter, from, to, r.lateForwarding)
	})
	r.sum.AddTable(table)
	return err
}
