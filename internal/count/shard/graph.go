package shard

import (
	"cmp"
	"slices"
	"sync"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// directSums has the memory that open windows are summed in. It is large, so it has a pool apart from the many scratches.
var directSums = sync.Pool{New: func() any { return new(linkSum) }}

// graph fills in the part's links, and its edges through middleboxes. A link can't tell one way
// from another, and each is confirmed on its own.
func (r *reading) graph(q Question, part *Part) error {
	var lists []windowRows
	err := r.live.each(max(q.From, r.start, r.own.settled), q.To, func(p *segment) error {
		part.Totals.Add(p.totals)
		if p.spilled == nil && !p.unpacked {
			lists = append(lists, windowRows{p.window, p.rows, p.amends.in(collapse.AllKeys)})
		}
		return nil
	})
	if err != nil {
		return err
	}
	direct := directSums.Get().(*linkSum)
	defer directSums.Put(direct)
	direct.reset(&r.cache.directLinks)
	middleboxes := direct.addDirect(lists, q.recent())
	r.cache.directLinks.Store(int64(len(direct.links)))
	sources := []linkSource{{links: direct.links, marks: Provisional, open: true}}
	rows, err := r.sumRange(q, part, func(from, to hop.Window) error {
		for s := range r.stretches(from, to) {
			if !s.settled {
				aside, err := r.addAside(&r.sum, collapse.AllEdges, s.from, s.to)
				part.Totals.Add(aside)
				return cmp.Or(err, r.addIndirect(s, middleboxes))
			}
			d, err := r.digest(ofLinks, collapse.AllEdges, s, r.linkDigest)
			if err != nil {
				return err
			}
			part.Totals.Add(d.totals)
			r.sum.AddTable(d.table)
			sources = append(sources, linkSource{d.links, Provisional.when(from >= part.Final), from >= part.FixedBefore(), from >= q.recent()})
		}
		return nil
	})
	if err != nil {
		return err
	}
	part.Edges, sources = r.edges(rows, hasVia), append(sources, linkSource{links: r.links(rows)})
	looked, err := r.look(q, part, nil)
	if err != nil {
		return err
	}
	var merged linkSum
	merged.reset(&r.cache.links)
	merged.merge(append(sources, r.vouchers(part)...))
	part.Links = merged.links
	r.cache.links.Store(int64(len(part.Links)))
	looked.markLastKnownLinks(part.Links)
	part.Earlier = ended(Graph, part, part.Earlier)
	return r.setAside(q, part)
}

func hasVia(path *collapse.Path, _ hop.Party) bool { return path.Via != "" }

// vouchers turns the vouched ways that have no Via into links without flows.
func (s *scratch) vouchers(part *Part) []linkSource {
	s.vouched = s.vouched[:0]
	take := func(w PairPath) bool {
		if w.Via == "" {
			s.vouched = append(s.vouched, Link{Callee: w.Pair.Callee(), Caller: w.Pair.Caller(), Marks: Relay.when(w.Relay)})
		}
		return w.Via == ""
	}
	part.Vouched = slices.DeleteFunc(part.Vouched, take)
	edges := len(s.vouched)
	part.VouchedRelays = slices.DeleteFunc(part.VouchedRelays, take)
	return []linkSource{{links: s.vouched[:edges], marks: Confirmed}, {links: s.vouched[edges:], marks: Confirmed}}
}

// linkDigest splits a table into links, and the rows that have a Via.
func (s *scratch) linkDigest(t collapse.Table) *digest {
	d := &digest{links: s.links(counted{Table: t})}
	ids := make([]collapse.PathID, len(t.Paths)) // One more than each has in the digest, or zero.
	for i, path := range t.Paths {
		if path.Via != "" {
			d.table.Paths = append(d.table.Paths, path)
			ids[i] = collapse.PathID(len(d.table.Paths))
		}
	}
	d.table.Rows = make([]collapse.Row, 0, len(t.Rows)-len(d.links))
	for i := range t.Rows {
		if row := &t.Rows[i]; ids[row.Path] != 0 {
			d.table.Rows = append(d.table.Rows, collapse.Row{Path: ids[row.Path] - 1, Caller: row.Caller, Total: row.Total})
		}
	}
	return d
}

// addIndirect adds to r.sum what addDirect left of an open stretch: the hops into middleboxes, and
// the segments that are on disk.
func (r *reading) addIndirect(s windowInterval, middleboxes []collapse.KeyRange) error {
	return r.live.each(s.from, s.to, func(p *segment) error {
		f, ranges := r.forwarding(p), middleboxes
		if p.spilled != nil || p.unpacked {
			ranges = []collapse.KeyRange{collapse.AllKeys}
		}
		return p.visit(ranges, func(rows collapse.Hops) { r.sum.AddHops(p.window, rows, f, collapse.AllEdges) })
	})
}

// windowRows are a segment's rows, and the sum of its amends.
type windowRows struct {
	window       hop.Window
	rows, change collapse.Hops
}

// take consumes the rows up to a key, and returns them amended, perhaps in spare's memory.
func (w *windowRows) take(last hop.Key, spare *collapse.Hops) collapse.Hops {
	upTo := func(h *collapse.Hops) (taken collapse.Hops) {
		n := 0
		for n < len(h.Keys) && h.Keys[n] <= last {
			n++
		}
		taken, *h = h.Slice(0, n), h.Slice(n, h.Len())
		return taken
	}
	rows, change := upTo(&w.rows), upTo(&w.change)
	if change.Len() == 0 {
		return rows
	}
	*spare = amended(*spare, rows, change)
	return *spare
}

// next returns the least key that is left.
func (w *windowRows) next() hop.Key {
	next := collapse.AllKeys.Last
	if w.rows.Len() > 0 {
		next = w.rows.Keys[0]
	}
	if w.change.Len() > 0 {
		next = min(next, w.change.Keys[0])
	}
	return next
}

// addDirect makes s the sum of the hops into plain services, which are the same links in
// any window. It consumes the sorted lists, and returns ranges that hold their other hops.
func (s *linkSum) addDirect(lists []windowRows, recent hop.Window) (others []collapse.KeyRange) {
	var spare collapse.Hops
	for keys := collapse.Into(0); ; {
		next, callee := collapse.AllKeys.Last, keys.First.Callee()
		s.first = len(s.links)
		for i := range lists {
			list := &lists[i]
			if callee.Middlebox() {
				list.rows, list.change = list.rows.From(keys.Last+1), list.change.From(keys.Last+1)
			} else {
				rows := list.take(keys.Last, &spare)
				s.addWindow(list.window, rows, list.window >= recent)
			}
			next = min(next, list.next())
		}
		if callee.Middlebox() {
			others = append(others, keys)
		}
		if next == collapse.AllKeys.Last {
			s.links = slices.DeleteFunc(s.links, func(l Link) bool { return l.Flows == 0 })
			return others
		}
		keys = collapse.Into(next.Callee())
	}
}

// addWindow adds one window's hops into the present callee. Some may have no flows.
func (s *linkSum) addWindow(w hop.Window, rows collapse.Hops, recent bool) {
	bit := hop.WindowsFrom(w, 1)
	for n, k := range rows.Keys {
		c, caller := rows.Counts[n], k.Caller()
		l := s.link(caller.Service(), k.Callee().Service(), Relay.when(caller.Middlebox()))
		l.add(c, w, [...]hop.WindowSet{bit & hop.WindowSet(isZero(c.Flows)-1), bit & hop.WindowSet(isZero(c.Failed)-1)})
		if recent {
			l.Recent = l.Recent.Plus(c)
		}
	}
}

// links lists the rows that have no Via as links. A pair may have several.
func (s *scratch) links(c counted) []Link {
	order := s.sorted(c.Table, func(path *collapse.Path, _ hop.Party) bool { return path.Via == "" },
		func(path *collapse.Path, _ hop.Party) uint64 { return uint64(path.Callee) })
	links := make([]Link, len(order))
	for i, o := range order {
		row := &c.Rows[o.Row]
		edge := edgeOf(&c.Paths[row.Path], row.Caller)
		edge.Counts = c.counts(o.Row)
		links[i] = linkOf(&edge)
	}
	return links
}
