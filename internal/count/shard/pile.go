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
	// stamp is greater for each later change to any pile of the shard. CountStamp is that of
	// its last change that was not a move.
	stamp, countStamp uint64
	// refs counts the pins, and one for being the current version.
	refs atomic.Int32

	// The tally has the hops whose home is this shard. If the pile is spilled, its rows are
	// in that file, and all later changes stay among its amends. A pile that only readings
	// have also keeps its rewind there.
	tally
	spilled *spill // Nil unless it is.
	// proxied has the hops from proxies, wherever their home is. It is nil while they are
	// as they were spilled.
	proxied *tally

	totals        history.Totals
	evidence      collapse.Evidence // The keys of proxied.
	evidenceStamp uint64            // The stamp at which that last changed.

	// crate is nil unless the pile stands for one. Unpacked says that a reader made it from one.
	crate    *crate
	unpacked bool
	// stowed says that it is on another shelf of a sealed window, and keeps no evidence.
	stowed bool
}

// counts are all of a pile's rows and proxied hops, or a change to them. Each list is sorted.
type counts struct{ rows, proxied []hop.Row }

func newPile(w hop.Window) *pile {
	p := &pile{window: w}
	p.refs.Store(1)
	return p
}

// weight is the memory that p holds, in rows.
func (p *pile) weight() int {
	if p.proxied == nil {
		return p.tally.weight()
	}
	return p.tally.weight() + p.proxied.weight()
}

// successor returns the next version of p, which has yet to be given any rows.
func (p *pile) successor() *pile {
	next := newPile(p.window)
	next.stamp, next.countStamp, next.totals = p.stamp, p.countStamp, p.totals
	next.evidence, next.evidenceStamp, next.stowed = p.evidence, p.evidenceStamp, p.stowed
	return next
}

// clone returns a version of p that can be changed while p is read.
func (p *pile) clone() *pile {
	next := p.successor()
	next.tally, next.spilled = p.fork(), p.spilled
	if p.proxied != nil {
		next.proxied = new(p.proxied.fork())
	}
	if p.spilled != nil {
		p.spilled.versions.Add(1)
	}
	return next
}

func (p *pile) release() {
	if p.refs.Add(-1) > 0 {
		return
	}
	p.tally.release()
	p.proxied.release()
	if p.spilled != nil {
		p.spilled.release()
	}
	if p.crate != nil {
		p.crate.file.release()
	}
}

// load returns a copy of all the counts, in spare's memory.
func (p *pile) load(spare counts) (c counts, err error) {
	c.rows = spare.rows[:0]
	if c.proxied, err = p.appendProxied(spare.proxied[:0]); err == nil {
		err = p.visit([]collapse.KeyRange{collapse.AllKeys}, func(rows collapse.Hops) { c.rows = rows.AppendRows(c.rows) })
	}
	return c, err
}

func (p *pile) appendProxied(dst []hop.Row) ([]hop.Row, error) {
	proxied, err := p.loadProxied()
	if err == nil {
		proxied.amends.visit(collapse.AllKeys, proxied.rows, func(rows collapse.Hops) { dst = rows.AppendRows(dst) })
	}
	return dst, err
}

func (p *pile) loadProxied() (*tally, error) {
	switch {
	case p.proxied != nil:
		return p.proxied, nil
	case p.spilled == nil:
		return &tally{}, nil
	}
	rows, err := p.spilled.readProxied()
	return &tally{rows: rows}, err
}

// visit passes on the rows in each of the rising ranges, in order. They are good until use returns.
func (p *pile) visit(ranges []collapse.KeyRange, use func(collapse.Hops)) error {
	if p.spilled != nil {
		return p.spilled.visit(ranges, func(keys collapse.KeyRange, rows collapse.Hops) { p.amends.visit(keys, rows, use) })
	}
	for _, r := range ranges {
		p.amends.visit(r, p.rows.In(r), use)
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
		if flips := proxied.flips(collapse.HopsOf(change.proxied)); len(flips) > 0 && !p.stowed {
			p.evidence, p.evidenceStamp = p.evidence.Flip(flips), p.stamp
		}
		p.proxied = proxied
		p.proxied.add(change.proxied, m)
	}
	p.totals.Add(totalsOf(change.rows))
	if p.spilled != nil {
		p.amends = p.amends.with(collapse.HopsOf(change.rows))
	} else {
		p.tally.add(change.rows, m)
	}
	return nil
}

func totalsOf(rows []hop.Row) (totals history.Totals) {
	for i := range rows {
		totals.Count(rows[i].Key, rows[i].Flows)
	}
	return totals
}

// rewound returns a pinned pile with some moves undone, for one reading. They come newest
// first. It shares p's rows, and is never released.
func (p *pile) rewound(undone []*amendment) *pile {
	next := p.successor()
	next.rows, next.callers, next.spilled = p.rows, p.callers, p.spilled
	next.amends = append(make(amends, 0, len(p.amends)+len(undone)), p.amends...)
	for _, a := range undone {
		next.amends = append(next.amends, a.rows)
		next.totals.Add(a.totals)
		if a.evidence != nil {
			next.evidence = *a.evidence
		}
	}
	return next
}

// piles are sorted by window.
type piles []*pile

// search returns the number of piles wholly before w.
func (ps piles) search(w hop.Window) int {
	return sort.Search(len(ps), func(i int) bool { return ps[i].last() >= w })
}

// in returns the piles of the windows [from, to). A crate at either end may have others too.
func (ps piles) in(from, to hop.Window) piles {
	if from >= to {
		return nil
	}
	ps = ps[ps.search(from):]
	return ps[:sort.Search(len(ps), func(i int) bool { return ps[i].window >= to })]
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

// length returns about how many rows the piles have, in memory or not.
func (ps piles) length() (rows int) {
	for _, p := range ps {
		rows += p.length()
		if p.proxied != nil {
			rows += p.proxied.length()
		}
		if p.spilled != nil {
			rows += len(p.spilled.blocks) * spillBlockRows
		}
		if p.crate != nil {
			rows += p.crate.rows
		}
	}
	return rows
}

// longest returns the greatest length of any one pile.
func (ps piles) longest() (rows int) {
	for i := range ps {
		rows = max(rows, ps[i:i+1].length())
	}
	return rows
}

// stamp changes whenever a pile is added or changed.
func (ps piles) stamp() (newest uint64) {
	for _, p := range ps {
		newest = max(newest, p.stamp)
	}
	return newest
}

// countStamp changes whenever a pile is given flows other than by a move.
func (ps piles) countStamp() (newest uint64) {
	for _, p := range ps {
		newest = max(newest, p.countStamp)
	}
	return newest
}
