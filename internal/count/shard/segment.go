package shard

import (
	"slices"
	"sort"
	"sync/atomic"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

// A segment is one version of a window's counts, or of its late counts.
//
// Readers pin it, and read it with no lock. Apply changes a segment in place only while
// nobody has it pinned, and otherwise makes a new version, so neither waits long.
type segment struct {
	window hop.Window
	// stamp is greater for each later change to any segment of the shard. CountStamp is that of
	// its last change that was not a move.
	stamp, countStamp uint64
	// refs counts the pins, and one for being the current version.
	refs atomic.Int32

	// The tally has the hops whose home is this shard. If the segment is spilled, its rows are
	// in that file, and all later changes stay among its amends. A segment that only readings
	// have also keeps its rewind there.
	tally
	spilled *spill // Nil unless it is.
	// proxied has the hops from proxies, wherever their home is. It is nil while they are
	// as they were spilled.
	proxied *tally
	// unmatched, unless nil, has those of a segment of witnesses that nothing accounts for. It is immutable. See rematch.go.
	unmatched *collapse.Hops

	totals        history.Totals
	evidence      collapse.Evidence // The keys of proxied.
	evidenceStamp uint64            // The stamp at which that last changed.

	// spillFile is nil unless the segment stands for one. Unpacked says that a reader made it from one.
	spillFile *spillFile
	unpacked  bool
	// stowed says that it is on another shelf of a sealed window, and keeps no evidence.
	stowed bool
}

// counts are all of a segment's rows and proxied hops, or a change to them. Each list is sorted.
type counts struct{ rows, proxied []hop.Row }

func newSegment(w hop.Window) *segment {
	p := &segment{window: w}
	p.refs.Store(1)
	return p
}

// weight is the memory that p holds, in rows.
func (p *segment) weight() int {
	rows := p.tally.weight()
	if p.proxied != nil {
		rows += p.proxied.weight()
	}
	if p.unmatched != nil {
		rows += cap(p.unmatched.Counts)
	}
	return rows
}

// mostRows bounds how many rows visit passes on.
func (p *segment) mostRows() int {
	rows := p.rows.Len()
	if p.spilled != nil {
		rows = len(p.spilled.blocks) * spillBlockRows
	}
	for _, change := range p.amends {
		rows += change.Len()
	}
	return rows
}

// successor returns the next version of p, which has yet to be given any rows.
func (p *segment) successor() *segment {
	next := newSegment(p.window)
	next.stamp, next.countStamp, next.totals = p.stamp, p.countStamp, p.totals
	next.evidence, next.evidenceStamp, next.stowed = p.evidence, p.evidenceStamp, p.stowed
	return next
}

// clone returns a version of p that can be changed while p is read.
func (p *segment) clone() *segment {
	next := p.successor()
	next.tally, next.spilled, next.unmatched = p.fork(), p.spilled, p.unmatched
	if p.proxied != nil {
		next.proxied = new(p.proxied.fork())
	}
	if p.spilled != nil {
		p.spilled.versions.Add(1)
	}
	return next
}

func (p *segment) release() {
	if p.refs.Add(-1) > 0 {
		return
	}
	p.tally.release()
	p.proxied.release()
	if p.spilled != nil {
		p.spilled.release()
	}
	if p.spillFile != nil {
		p.spillFile.file.release()
	}
}

// load returns a copy of all the counts, in spare's memory.
func (p *segment) load(spare counts) (c counts, err error) {
	c.rows = spare.rows[:0]
	if c.proxied, err = p.appendProxied(spare.proxied[:0]); err == nil {
		err = p.visit([]collapse.KeyRange{collapse.AllKeys}, func(rows collapse.Hops) { c.rows = rows.AppendRows(c.rows) })
	}
	return c, err
}

func (p *segment) appendProxied(dst []hop.Row) ([]hop.Row, error) {
	proxied, err := p.loadProxied()
	if err == nil {
		proxied.amends.visit(collapse.AllKeys, proxied.rows, func(rows collapse.Hops) { dst = rows.AppendRows(dst) })
	}
	return dst, err
}

func (p *segment) loadProxied() (*tally, error) {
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
func (p *segment) visit(ranges []collapse.KeyRange, use func(collapse.Hops)) error {
	if p.spilled != nil {
		return p.spilled.visit(ranges, func(keys collapse.KeyRange, rows collapse.Hops) { p.amends.visit(keys, rows, use) })
	}
	for _, r := range ranges {
		p.amends.visit(r, p.rows.In(r), use)
	}
	return nil
}

// add merges a change into the segment, which must be unpinned.
func (p *segment) add(change counts, m *merger) error {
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

// rewound returns a pinned segment with some moves undone, for one reading. They come newest
// first. It shares p's rows, and is never released.
func (p *segment) rewound(undone []*amendment) *segment {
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

// segments are sorted by window.
type segments []*segment

// search returns the number of segments wholly before w.
func (ps segments) search(w hop.Window) int {
	return sort.Search(len(ps), func(i int) bool { return ps[i].last() >= w })
}

// in returns the segments of the windows [from, to). A spill file at either end may have others too.
func (ps segments) in(from, to hop.Window) segments {
	if from >= to {
		return nil
	}
	ps = ps[ps.search(from):]
	return ps[:sort.Search(len(ps), func(i int) bool { return ps[i].window >= to })]
}

// pin keeps the segments as they are until the result is released. The caller holds
// the state's lock.
func (ps segments) pin() segments {
	for _, p := range ps {
		p.refs.Add(1)
	}
	return slices.Clone(ps)
}

func (ps segments) release() {
	for _, p := range ps {
		p.release()
	}
}

// length returns about how many rows the segments have, in memory or not.
func (ps segments) length() (rows int) {
	for _, p := range ps {
		rows += p.length()
		if p.proxied != nil {
			rows += p.proxied.length()
		}
		if p.spilled != nil {
			rows += len(p.spilled.blocks) * spillBlockRows
		}
		if p.spillFile != nil {
			rows += p.spillFile.rows
		}
	}
	return rows
}

// longest returns the greatest length of any one segment.
func (ps segments) longest() (rows int) {
	for i := range ps {
		rows = max(rows, ps[i:i+1].length())
	}
	return rows
}

// stamp changes whenever a segment is added or changed.
func (ps segments) stamp() (newest uint64) {
	for _, p := range ps {
		newest = max(newest, p.stamp)
	}
	return newest
}

// countStamp changes whenever a segment is given flows other than by a move.
func (ps segments) countStamp() (newest uint64) {
	for _, p := range ps {
		newest = max(newest, p.countStamp)
	}
	return newest
}
