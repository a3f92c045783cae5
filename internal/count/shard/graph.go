package shard

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/bulk"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// graph fills in the part's links.
func (r *reading) graph(q Question, part *Part) error {
	var sources []linkSource
	for _, span := range [...]struct {
		from, to hop.Window
		marks    Marks
	}{
		{q.From, min(q.To, part.Final), Confirmed},
		{max(q.From, part.Final), min(q.To, part.Settled), Confirmed | Provisional},
		{max(q.From, part.Settled), q.To, Provisional},
	} {
		for s := range r.stretches(span.from, span.to) {
			lists, err := r.linksIn(s, part)
			if err != nil {
				return err
			}
			for _, list := range lists {
				sources = append(sources, linkSource{list, span.marks, span.marks&Confirmed == 0})
			}
		}
	}
	if err := r.lookBack(q, part, nil); err != nil {
		return err
	}
	r.vouched = r.vouched[:0]
	for _, pair := range part.Vouched {
		r.vouched = append(r.vouched, Link{Callee: pair.Callee(), Caller: pair.Caller()})
	}
	r.merged.reset()
	r.merged.merge(append(sources, linkSource{links: r.vouched, marks: Confirmed}))
	part.Links, part.Vouched = bulk.Clone(r.merged.links, 0), nil
	part.Earlier = absentFrom(part, part.Earlier)
	return r.setAside(q, part)
}

// linksIn returns lists that add up to a stretch's links, and adds to the part's totals.
// A reading has at most one open stretch, whose lists may be in its scratch memory.
func (r *reading) linksIn(s stretch, part *Part) ([][]Link, error) {
	if s.settled {
		d, err := r.digest(ofLinks, collapse.AllEdges, s, func(t collapse.Table) *digest { return &digest{links: r.links(t)} })
		if err != nil {
			return nil, err
		}
		part.Totals.Add(d.totals)
		return [][]Link{d.links}, nil
	}
	open := r.live.in(s.from, s.to)
	var lists []windowRows
	for _, p := range open {
		part.Totals.Add(p.totals)
		if p.spilled == nil {
			lists = append(lists, windowRows{p.window, p.rows, p.amends.in(collapse.AllKeys)})
		}
	}
	middleboxes := r.direct.addDirect(lists)
	r.sum.Reset()
	for _, p := range open {
		f, ranges := r.forwarding(p), middleboxes
		if p.spilled != nil {
			ranges = []collapse.KeyRange{collapse.AllKeys}
		}
		if err := p.visit(ranges, func(rows collapse.Hops) { r.sum.AddHops(p.window, rows, f, collapse.AllEdges) }); err != nil {
			return nil, err
		}
	}
	return [][]Link{r.direct.links, r.links(r.sum.Table)}, nil
}

// windowRows are a pile's rows, and the sum of its amends.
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
func (s *linkSum) addDirect(lists []windowRows) (others []collapse.KeyRange) {
	s.reset()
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
				for n, k := range rows.Keys {
					caller := k.Caller()
					s.link(caller.Service(), callee.Service(), Relay.when(caller.Middlebox())).add(rows.Counts[n], list.window)
				}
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

// links lists a table's rows as links. A pair may have several.
func (s *scratch) links(t collapse.Table) []Link {
	order := s.sorted(t, func(*collapse.Path, hop.Party) bool { return true },
		func(path *collapse.Path, _ hop.Party) uint64 { return uint64(path.Callee) })
	links := make([]Link, len(order))
	for i, o := range order {
		row := &t.Rows[o.row]
		relay := row.Caller.Middlebox()
		marks := Relay.when(relay) | Unresolved.when(!relay && t.Paths[row.Path].Unresolved)
		links[i] = Link{Callee: hop.ServiceID(o.key), Caller: row.Caller.Service(), Count: row.Count, Marks: marks, firstFailed: uint32(row.FirstFailed)}
	}
	return links
}
