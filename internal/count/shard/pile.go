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

	// A spilled pile has no rows here, and has proxied only if that has changed since.
	counts
	spilled       *spill // Nil unless it is.
	totals        history.Totals
	evidence      collapse.Evidence // The keys of proxied.
	evidenceStamp uint64            // The stamp at which that last changed.
	// amends has signed changes to the rows: those since a spill, or those of one reading.
	// Versions share the lists, so none is ever changed.
	amends  [][]hop.Row
	emptied int // The number of zeros in rows.
}

// zeroShare bounds the rows that corrections have emptied at one in so many. Dropping
// them at once would take a pass over the window for every few rows corrected.
const zeroShare = 8

// counts are sorted and never negative. Only rows may hold zeros, which count as absent.
type counts struct {
	rows    []hop.Row // The hops whose home is this shard.
	proxied []hop.Row // The hops from proxies, wherever their home is.
}

// weight is the memory that p holds, in rows.
func (p *pile) weight() int {
	rows := cap(p.rows) + cap(p.proxied)
	for _, change := range p.amends {
		rows += cap(change)
	}
	return rows
}

// successor returns the next version of p, which holds c and nothing else.
func (p *pile) successor(c counts) *pile {
	next := &pile{window: p.window, stamp: p.stamp, counts: c, totals: p.totals, evidence: p.evidence, evidenceStamp: p.evidenceStamp}
	next.refs.Store(1)
	return next
}

// clone returns a version of p that can be changed while p is read.
func (p *pile) clone() *pile {
	next := p.successor(counts{slices.Clone(p.rows), slices.Clone(p.proxied)})
	next.spilled, next.amends, next.emptied = p.spilled, slices.Clone(p.amends), p.emptied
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

// load returns all the counts. The caller must not change them.
func (p *pile) load() (counts, error) {
	proxied, err := p.loadProxied()
	rows := p.rows
	if err == nil && p.spilled != nil {
		rows, err = p.spilled.readBlocks(p.spilled.blocks)
	}
	if err != nil {
		return counts{}, err
	}
	return counts{amendedRows(rows, p.amends), proxied}, nil
}

func (p *pile) loadProxied() ([]hop.Row, error) {
	if p.spilled != nil && p.proxied == nil {
		return p.spilled.readBlocks([]spillBlock{p.spilled.proxied})
	}
	return p.proxied, nil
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
	if amends := sumWithin(keys, p.amends); len(amends) > 0 {
		visitAmended(rows, amends, use)
	} else {
		use(rows)
	}
}

// sumWithin returns the sum of some changes in a range. The last are usually the shortest.
func sumWithin(keys collapse.KeyRange, changes [][]hop.Row) (sum []hop.Row) {
	for _, change := range slices.Backward(changes) {
		if within := keys.Rows(change); len(within) > 0 {
			sum = sumRows(sum, within)
		}
	}
	return sum
}

// visitAmended passes on the sum of rows and amends in pieces, so that it copies little.
func visitAmended(rows, amends []hop.Row, use func([]hop.Row)) {
	const pieceRows = 1024
	var (
		m   merger
		sum []hop.Row
	)
	for len(rows)+len(amends) > 0 {
		piece, within := rows[:min(len(rows), pieceRows)], amends
		rows = rows[len(piece):]
		if len(rows) > 0 {
			within = collapse.KeyRange{Last: rows[0].Key - 1}.Leading(amends)
		}
		sum, _ = m.merge(append(sum[:0], piece...), within, 0)
		amends = amends[len(within):]
		use(sum)
	}
}

// amendedRows returns the sum of rows and amends. It is rows itself if there are none.
func amendedRows(rows []hop.Row, amends [][]hop.Row) []hop.Row {
	change := sumWithin(collapse.AllKeys, amends)
	if len(change) == 0 {
		return rows
	}
	sum := make([]hop.Row, 0, len(rows)+len(change))
	visitAmended(rows, change, func(piece []hop.Row) { sum = append(sum, dropZeros(piece)...) })
	return sum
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
	totals := p.totals
	for i := range change.rows {
		totals.Count(change.rows[i].Key, change.rows[i].Flows)
	}
	p.totals = totals
	if p.spilled != nil {
		p.amend(slices.Clone(change.rows))
		return nil
	}
	p.rows, p.emptied = m.merge(p.rows, change.rows, p.emptied)
	if p.emptied*zeroShare > len(p.rows) {
		p.rows, p.emptied = dropZeros(p.rows), 0
	}
	return nil
}

// amend keeps a change to a spilled pile in memory, so that a step costs its own rows and
// not its window's. Each list is left over twice as long as the next, so there are few,
// and a row is copied only as often as its list doubles.
func (p *pile) amend(change []hop.Row) {
	n := len(p.amends)
	for ; n > 0 && len(p.amends[n-1]) <= 2*len(change); n-- {
		change, p.amends[n-1] = sumRows(p.amends[n-1], change), nil
	}
	p.amends = append(p.amends[:n], change)
}

// amended returns a pinned pile with some changes, for one reading. It shares p's rows,
// and the changes are summed only where the reading looks. It is never released.
func (p *pile) amended(changes []*amendment) (*pile, error) {
	next := p.successor(counts{rows: p.rows})
	next.spilled, next.amends = p.spilled, append(make([][]hop.Row, 0, len(p.amends)+len(changes)), p.amends...)
	var change []hop.Row
	for _, a := range changes {
		next.amends = append(next.amends, a.rows)
		if len(a.proxied) > 0 {
			change = sumRows(change, a.proxied)
		}
		next.totals.Add(a.totals)
	}
	if len(change) == 0 {
		return next, nil
	}
	proxied, err := p.loadProxied()
	if err != nil {
		return nil, err
	}
	// A reading needs only the keys of proxied, and most moves change none.
	if slices.ContainsFunc(change, func(change hop.Row) bool {
		had := collapse.KeyRange{First: change.Key, Last: change.Key}.Rows(proxied)
		return len(had) == 0 || had[0].Flows+change.Flows == 0
	}) {
		next.proxied = slices.Clone(proxied)
		next.addProxied(change, new(merger))
	}
	return next, nil
}

// addProxied merges a change into p.proxied, and brings the evidence up to date.
func (p *pile) addProxied(change []hop.Row, m *merger) {
	var emptied int
	p.proxied, emptied = m.merge(p.proxied, change, 0)
	if emptied == 0 && len(m.inserts) == 0 {
		return
	}
	p.proxied = dropZeros(p.proxied)
	keys := make([]hop.Key, len(p.proxied))
	for i, r := range p.proxied {
		keys[i] = r.Key
	}
	p.evidence, p.evidenceStamp = collapse.NewEvidence(keys), p.stamp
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
