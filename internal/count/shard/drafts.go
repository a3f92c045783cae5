package shard

import (
	"bufio"
	"bytes"
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// A window is *resolved* once it has closed, and no record of it is parked or can still come. Until then it
// may have rows beside the main ones, on the shelves hop.Parked and hop.Added. These hold:
//
//  1. Main rows are sealed as their minute closes. If it is not resolved by then, its file is a draft.
//  2. The other shelves are never sealed. When a window is resolved its parked rows are all zero, and its
//     added rows join the main ones: in memory, or by sealing its draft again.
//  3. A replica publishes a window as final only after that, so a final window is always what it would have
//     been had nothing been parked.

// stowedWindows is how many sealed windows a shelf has in memory before the small ones are packed.
const stowedWindows = 2 * spillFileWindows

// published are the watermarks that a replica's answers may claim.
type published struct{ settled, final hop.Window }

// publishLocked brings up to date all of s.marks but the inner ones, given how far those go with their caps on.
func (s *state) publishLocked(settled, final hop.Time) {
	m := &s.marks
	m.resolved = max(m.resolved, s.catalog.ExactBefore(), min(final, settled).Window())
	m.unparked = max(m.unparked, m.resolved, settled.Window())
	m.final = max(m.final, m.resolved)
	m.settled = max(m.settled, m.final)
	exact := s.aside.on(hop.Added).firstToSeal(0)
	if s.catalog.Drafting {
		exact = s.catalog.Exact
	}
	m.published = published{max(m.published.settled, min(m.unparked, exact)), max(m.published.final, min(m.resolved, exact))}
}

// on returns the lists of one shelf.
func (cs classes) on(shelf hop.Shelf) (found classes) {
	for _, list := range cs {
		if list.Shelf == shelf {
			found = append(found, list)
		}
	}
	return found
}

// sealable returns how far windows may be sealed. A replica that has published some as settled
// waits the moment until they are resolved, since those in a draft could be neither.
func (s *state) sealable(own marks) hop.Window {
	if !s.catalog.Drafting && own.resolved < own.unparked {
		return own.resolved
	}
	return own.final
}

// sealingTo returns the catalog, ready for the windows before end to be sealed.
func (s *state) sealingTo(end, resolved hop.Window) *history.Catalog {
	if end > resolved {
		return s.catalog.DraftingFrom(resolved)
	}
	return s.catalog
}

// foldResolved moves the added rows of the windows before end to the main shelf, unless drafts come first.
func (s *state) foldResolved(end hop.Window) error {
	if s.catalog.Drafting {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.aside {
		list := &s.aside[i]
		for len(list.segments) > 0 && list.segments[0].window < end {
			if list.segments[0].spillFile != nil {
				if err := s.uncrateLocked(&list.segments, 0); err != nil {
					return err
				}
				continue
			}
			if err := s.takeLocked(list.class, list.segments[0]); err != nil {
				return err
			}
			s.dropLocked(&list.segments, list.segments[0].window+1).release()
		}
	}
	return nil
}

// takeLocked adds a resolved window's segment from another shelf to the main one.
func (s *state) takeLocked(c class, p *segment) error {
	rows, err := p.load(counts{})
	if err != nil || len(rows.rows)+len(rows.proxied) == 0 {
		return err
	}
	if c.Shelf == hop.Parked {
		panic(fmt.Sprintf("BUG: the window of %s is resolved, and still has parked rows", p.window.Start().UTC()))
	}
	c.Shelf = hop.Main
	return s.mergeLocked(p.window, c, false, rows)
}

// resolve brings the catalog's Exact towards the resolved mark. It reports whether it has started a job for that.
func (m *Machine) resolve(s *state, routes routing, resolved hop.Window) bool {
	c := s.catalog
	if !c.Drafting || c.Exact >= min(resolved, c.Sealed) {
		m.nextReseal = 0
		return false
	}
	minute := history.Span{Start: history.Floor(min(s.aside.firstToSeal(c.Exact), c.Sealed), history.Minute), Length: history.Minute}
	draft, drafted := c.FirstDraft()
	if drafted = drafted && draft.Start <= minute.Start; drafted {
		minute.Start = draft.Start
	}
	if s.setCatalog(c.ExactTo(min(minute.Start, resolved))); minute.End() > min(resolved, c.Sealed) {
		return false
	}
	take := func(file history.File) {
		s.setCatalog(s.catalog.Resealed(file))
		s.setSeen(lastSeens{sealed: &lastSeen{}}) // It lacks what was parked.
	}
	if m.resealed.Span == minute {
		take(m.resealed)
		m.nextReseal = 0
		return m.resolve(s, routes, resolved)
	}
	if m.ticks < m.nextReseal {
		return false
	}
	if !m.mayBuild(s.aside.length(minute.Start, minute.End()) + int(c.MinuteBytes(minute.Start)/fileRowBytes)) {
		return true
	}
	s.mu.Lock()
	aside := s.aside.pin(collapse.AllRecords, minute.Start, minute.End())
	s.mu.Unlock()
	build(m, s, &m.nextReseal, minuteRowBytes, func(maxRows int) (history.File, error) {
		defer aside.release()
		return m.reseal(minute, draft, drafted, aside, routes, maxRows)
	}, take)
	return true
}

func (cs classes) length(from, to hop.Window) (rows int) {
	for _, list := range cs {
		rows += list.in(from, to).length()
	}
	return rows
}

// reseal writes the final file of a resolved minute, from its draft if it has one, and from its other shelves.
func (m *Machine) reseal(minute, draft history.Span, drafted bool, aside classes, routes routing, maxRows int) (history.File, error) {
	// The draft's own rows have fitted once. The added ones may be on disk, and any number.
	if slices.ContainsFunc(aside.on(hop.Added), func(list classSegments) bool { return list.longest() > maxRows }) {
		return history.File{}, history.ErrTooLarge
	}
	whole := &state{merger: merger{cheap: cheapRows}, catalog: &history.Catalog{}} // Nobody else has it.
	if drafted {
		rows, err := m.store.Rows(draft)
		if err == nil {
			r := bufio.NewReader(bytes.NewReader(rows))
			var header snapshotHeader
			if header, err = readHeader(r); err == nil {
				err = header.readSegments(r, func(w hop.Window, c class, rows counts) error { return whole.mergeLocked(w, c, false, rows) })
			}
		}
		if err != nil {
			return history.File{}, err
		}
	}
	for _, list := range aside {
		if err := list.each(minute.Start, minute.End(), func(p *segment) error { return whole.takeLocked(list.class, p) }); err != nil {
			return history.File{}, err
		}
	}
	done, err := m.seal(minute, whole.live, whole.uncounted, routes.settled, nil, maxRows)
	return done.File, err
}

// draftRows returns the main rows of a minute, in the form of a snapshot.
func draftRows(span history.Span, windows segments, others classes) ([]byte, error) {
	var rows bytes.Buffer
	lists := slices.Concat(classes{{segments: windows}}, slices.DeleteFunc(slices.Clone(others), func(list classSegments) bool { return list.Late }))
	err := writeSnapshot(&rows, snapshotHeader{Version: snapshotVersion}, lists, span.End())
	return rows.Bytes(), err
}

// drafter returns a reading that follows the windows of a minute's draft.
func (m *Machine) drafter(s *state, view *control.View, routes routing, own marks, span history.Span) *reading {
	r := &reading{machine: m, view: view, routes: routes, cache: s.cache, catalog: s.catalog, own: own}
	s.mu.Lock()
	defer s.mu.Unlock()
	r.pinned, r.aside = s.live.in(0, span.End()).pin(), s.aside.pin(collapse.Flows, span.Start, span.End())
	r.live, r.own.settled, r.own.published.settled = r.pinned, span.End(), s.catalog.Exact
	return r
}

func (r *reading) sealDraft(span history.Span, windows segments, others classes, seen *lastSeen, maxRows int) (sealed, error) {
	r.scratch = scratches.Get().(*scratch)
	defer r.close()
	if err := r.learnRecentBackends(span.Start, span.End()); err != nil {
		return sealed{}, err
	}
	return r.machine.seal(span, windows, others, r.forwarding, seen, maxRows)
}

// stow takes the sealed windows' other shelves out of memory, but for the changes that come later.
func (s *state) stow() error {
	for i := range s.aside {
		list := &s.aside[i].segments
		for at := list.search(s.catalog.Sealed) - 1; at >= 0; at-- {
			p := (*list)[at]
			if p.stowed || p.spillFile != nil {
				continue
			}
			next := p.successor()
			if p.weight() > 0 && (segments{p}).length() > smallRows {
				var err error
				if next.spilled, err = writeSpill(s.spills, p); err != nil {
					return err
				}
			}
			s.mu.Lock()
			if next.spilled == nil {
				next = p.clone()
			}
			next.stowed, next.evidence = true, collapse.Evidence{}
			s.replaceLocked(&(*list)[at], next)
			s.mu.Unlock()
		}
		if loose := len(*list) - list.spillFiles(); loose >= stowedWindows {
			s.mu.Lock()
			err := s.packListLocked(list, max(1, len(*list)-list.search(s.catalog.Sealed)))
			s.mu.Unlock()
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// spillFiles counts those that packing would leave alone.
func (ps segments) spillFiles() (n int) {
	for i, p := range ps {
		if p.spillFile != nil || ps[i:i+1].length() > smallRows {
			n++
		}
	}
	return n
}

// fetchResealed follows a failure to repair a draft, which the peers may have replaced.
func (m *Machine) fetchResealed(s *state, lost history.Span) {
	if first, _ := s.catalog.FirstDraft(); lost == first && !m.closed && s == m.state.Load() {
		m.fetchInstead(s, history.Span{Start: lost.Start, Length: lost.Length}, &m.resealed)
	}
}
