package shard

import (
	"slices"
	"sort"
	"sync/atomic"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

// A pile is one version of a window's counts, or of its late counts.
//
// Readers pin it, and read it with no lock. Apply changes a pile in place only while
// nobody has it pinned, and otherwise makes a new version, so neither waits long.
type pile struct {
	window hop.Window
	// stamp is greater for each later change to any pile of the shard.
	stamp uint64
	// refs counts the pins, and one for being the current version.
	refs atomic.Int32

	// Rows has the hops whose home is this shard, and proxied the hops from proxies, wherever
	// their home is. Every count is valid. Only rows may hold zeros, which count as absent.
	// A spilled pile has no rows here, and has proxied only if that has changed since.
	rows, proxied collapse.Hops
	emptied       int    // The number of zeros in rows.
	spilled       *spill // Nil unless it is.
	// amends has the changes to the rows since they were spilled, so that a step costs its own
	// rows and not its window's. A pile that only one reading has also keeps its rewind there.
	amends amends

	totals        history.Totals
	evidence      collapse.Evidence // The keys of proxied.
	evidenceStamp uint64            // The stamp at which that last changed.
}

// zeroShare bounds the rows that corrections have emptied at one in so many. Dropping
// them at once would take a pass over the window for every few rows corrected.
const zeroShare = 8

// counts are all of a pile's rows and proxied hops, or a change to them. Each list is sorted.
type counts struct{ rows, proxied []hop.Row }

func newPile(w hop.Window) *pile {
	p := &pile{window: w}
	p.refs.Store(1)
	return p
}

// weight is the memory that p holds, in rows.
func (p *pile) weight() int {
	rows := cap(p.rows.Counts) + cap(p.proxied.Counts)
	for _, change := range p.amends {
		rows += cap(change.Counts)
	}
	return rows
}

// successor returns the next version of p, which has yet to be given any rows.
func (p *pile) successor() *pile {
	next := newPile(p.window)
	next.stamp, next.totals, next.evidence, next.evidenceStamp = p.stamp, p.totals, p.evidence, p.evidenceStamp
	return next
}

// clone returns a version of p that can be changed while p is read.
func (p *pile) clone() *pile {
	next := p.successor()
	next.rows, next.proxied, next.emptied = p.rows.Clone(), p.proxied.Clone(), p.emptied
	next.spilled, next.amends = p.spilled, slices.Clone(p.amends)
	if p.spilled != nil {
		p.spilled.versions.Add(1)
	}
	return next
}

func (p *pile) release() {
	if p.refs.Add(-1) == 0 && p.spilled != nil {
		p.spilled.release()
	}
}

// load returns a copy of all the counts, in spare's memory.
func (p *pile) load(spare counts) (counts, error) {
	proxied, err := p.loadProxied()
	if err != nil {
		return counts{}, err
	}
	c := counts{spare.rows[:0], proxied.AppendRows(spare.proxied[:0])}
	err = p.visit([]collapse.KeyRange{collapse.AllKeys}, func(rows collapse.Hops) { c.rows = rows.AppendRows(c.rows) })
	return c, err
}

func (p *pile) loadProxied() (collapse.Hops, error) {
	if p.spilled != nil && p.proxied.Keys == nil {
		return p.spilled.readBlocks([]spillBlock{p.spilled.proxied})
	}
	return p.proxied, nil
}

// visit passes on the rows in each of the rising ranges, in order.
func (p *pile) visit(ranges []collapse.KeyRange, use func(collapse.Hops)) error {
	rows := p.rows
	if p.spilled != nil {
		var err error
		if rows, err = p.spilled.read(ranges); err != nil {
			return err
		}
	}
	for _, r := range ranges {
		p.amends.visit(r, rows.In(r), use)
	}
	return nil
}

// add merges a change into the pile, which must be unpinned.
func (p *pile) add(change counts, m *merger) error {
	if len(change.proxied) > 0 {
		proxied, err := p.loadProxied()
		if err != nil {
			return err
		}
		p.proxied = proxied
		p.addProxied(change.proxied, m)
	}
	p.totals.Add(totalsOf(change.rows))
	if p.spilled != nil {
		p.amends = p.amends.with(collapse.HopsOf(change.rows))
		return nil
	}
	p.emptied = m.merge(&p.rows, change.rows, p.emptied)
	if p.emptied*zeroShare > p.rows.Len() {
		dropZeros(&p.rows)
		p.emptied = 0
	}
	return nil
}

func totalsOf(rows []hop.Row) (totals history.Totals) {
	for i := range rows {
		totals.Count(rows[i].Key, rows[i].Flows)
	}
	return totals
}

// amended returns a pinned pile with some changes, for one reading. It shares p's rows,
// and is never released.
func (p *pile) amended(changes []*amendment) (*pile, error) {
	next := p.successor()
	next.rows, next.spilled = p.rows, p.spilled
	next.amends = append(make(amends, 0, len(p.amends)+len(changes)), p.amends...)
	var ofProxied amends
	for _, a := range changes {
		next.amends = append(next.amends, a.rows)
		if a.proxied.Len() > 0 {
			ofProxied = append(ofProxied, a.proxied)
		}
		next.totals.Add(a.totals)
	}
	if len(ofProxied) == 0 {
		return next, nil
	}
	proxied, err := p.loadProxied()
	if err != nil {
		return nil, err
	}
	// A reading needs only the keys of proxied, and most moves change none.
	change := ofProxied.in(collapse.AllKeys)
	for i, k := range change.Keys {
		if at, had := slices.BinarySearch(proxied.Keys, k); !had || proxied.Counts[at].Flows+change.Counts[i].Flows == 0 {
			proxied = amended(collapse.Hops{}, proxied, change)
			dropZeros(&proxied)
			next.evidence = collapse.NewEvidence(proxied.Keys)
			break
		}
	}
	return next, nil
}

// addProxied merges a change into p.proxied, and brings the evidence up to date.
func (p *pile) addProxied(change []hop.Row, m *merger) {
	if emptied := m.merge(&p.proxied, change, 0); emptied > 0 || len(m.inserts) > 0 {
		dropZeros(&p.proxied)
		p.evidence, p.evidenceStamp = collapse.NewEvidence(slices.Clone(p.proxied.Keys)), p.stamp
	}
}

// piles are sorted by window.
type piles []*pile

// search returns the number of piles before w.
func (ps piles) search(w hop.Window) int {
	return sort.Search(len(ps), func(i int) bool { return ps[i].window >= w })
}

// in returns the piles of the windows [from, to).
func (ps piles) in(from, to hop.Window) piles {
	ps = ps[ps.search(from):]
	return ps[:ps.search(to)]
}

// pin keeps the piles as they are until the result is released. The caller holds
// the state's lock.
func (ps piles) pin() piles {
	for _, p := range ps {
		p.refs.Add(1)
	}
	return slices.Clone(ps)
}

func (ps piles) release() {
	for _, p := range ps {
		p.release()
	}
}

// stamp changes whenever a pile is added or changed.
func (ps piles) stamp() (newest uint64) {
	for _, p := range ps {
		newest = max(newest, p.stamp)
	}
	return newest
}
