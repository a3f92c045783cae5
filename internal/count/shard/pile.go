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

	counts          // Empty if the pile is spilled.
	spilled  *spill // Nil unless it is.
	totals   history.Totals
	evidence collapse.Evidence // The keys of proxied.
	amends   [][]hop.Row       // Signed changes to rows, in a pile that only one reading has.
	emptied  int               // The number of zeros in rows.
}

// zeroShare bounds the rows that corrections have emptied at one in so many. Dropping
// them at once would take a pass over the window for every few rows corrected.
const zeroShare = 8

// counts are sorted and never negative. Only rows may hold zeros, which count as absent.
type counts struct {
	rows    []hop.Row // The hops whose home is this shard.
	proxied []hop.Row // The hops from proxies, wherever their home is.
}

func (c counts) clone() counts { return counts{slices.Clone(c.rows), slices.Clone(c.proxied)} }

// weight is the memory that c holds, in rows.
func (c counts) weight() int { return cap(c.rows) + cap(c.proxied) }

// successor returns the next version of p, which holds c.
func (p *pile) successor(c counts) *pile {
	next := &pile{window: p.window, stamp: p.stamp, counts: c, totals: p.totals, evidence: p.evidence, emptied: p.emptied}
	next.refs.Store(1)
	return next
}

func (p *pile) release() {
	if p.refs.Add(-1) == 0 && p.spilled != nil {
		p.spilled.remove()
	}
}

// load returns all the counts. They are the pile's own unless it is spilled.
func (p *pile) load() (counts, error) {
	if p.spilled != nil {
		return p.spilled.load()
	}
	return p.counts, nil
}

// visit passes on the rows in each of the rising ranges, in order.
func (p *pile) visit(ranges []collapse.KeyRange, use func([]hop.Row)) error {
	rows := p.rows
	if p.spilled != nil {
		var err error
		if rows, err = p.spilled.read(ranges); err != nil {
			return err
		}
	}
	for _, r := range ranges {
		p.visitRange(r, r.Rows(rows), use)
	}
	return nil
}

// visitRange passes on the pile's rows in a range, which are given, with their amends.
func (p *pile) visitRange(keys collapse.KeyRange, rows []hop.Row, use func([]hop.Row)) {
	var amends []hop.Row
	for _, change := range p.amends {
		if within := keys.Rows(change); len(within) > 0 {
			amends = sumRows(amends, within)
		}
	}
	if len(amends) > 0 {
		visitAmended(rows, amends, use)
	} else {
		use(rows)
	}
}

// visitAmended passes on the sum of rows and amends in pieces, so that it copies little.
func visitAmended(rows, amends []hop.Row, use func([]hop.Row)) {
	const pieceRows = 1024
	var (
		m   merger
		sum []hop.Row
	)
	for piece := range slices.Chunk(rows, pieceRows) {
		within := collapse.KeyRange{Last: piece[len(piece)-1].Key}.Rows(amends)
		sum, _ = m.merge(append(sum[:0], piece...), within, 0)
		amends = amends[len(within):]
		use(sum)
	}
	use(amends)
}

// add merges a change into the pile, which must be unpinned and in memory.
func (p *pile) add(change counts, m *merger) {
	if p.rows, p.emptied = m.merge(p.rows, change.rows, p.emptied); p.emptied*zeroShare > len(p.rows) {
		p.rows, p.emptied = dropZeros(p.rows), 0
	}
	p.account(change, m)
}

// amended returns a pinned pile with some changes, for one reading. It shares p's rows,
// and the changes are summed only where the reading looks.
func (p *pile) amended(changes []*amendment) (*pile, error) {
	c, err := p.load()
	if err != nil {
		return nil, err
	}
	next := p.successor(counts{rows: c.rows})
	next.amends = make([][]hop.Row, len(changes))
	var proxied []hop.Row
	for i, change := range changes {
		if next.amends[i] = change.rows; len(change.proxied) > 0 {
			proxied = sumRows(proxied, change.proxied)
		}
		next.totals.Add(change.totals)
	}
	// A reading needs only the keys of proxied, and most moves change none.
	if slices.ContainsFunc(proxied, func(change hop.Row) bool {
		had := collapse.KeyRange{First: change.Key, Last: change.Key}.Rows(c.proxied)
		return len(had) == 0 || had[0].Flows+change.Flows == 0
	}) {
		next.proxied = slices.Clone(c.proxied)
		next.account(counts{proxied: proxied}, new(merger))
	}
	return next, nil
}

// account brings all but the rows up to date with a change.
func (p *pile) account(change counts, m *merger) {
	totals := p.totals
	for _, r := range change.rows {
		totals.Count(r.Key, r.Flows)
	}
	p.totals = totals
	var emptied int
	if p.proxied, emptied = m.merge(p.proxied, change.proxied, 0); emptied > 0 || len(m.inserts) > 0 {
		p.proxied = dropZeros(p.proxied)
		keys := make([]hop.Key, len(p.proxied))
		for i, r := range p.proxied {
			keys[i] = r.Key
		}
		p.evidence = collapse.NewEvidence(keys)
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
