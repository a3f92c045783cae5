package shard

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

// This file reads the rows that are not on the main shelf. They are in the totals as any others are. A row
// whose path is Parked is counted as open, whatever its window, and so confirms nothing.

// FixedBefore is as in a Part.
func (q *Question) FixedBefore() hop.Window { return max(q.Settled, q.Fixed) }

// FixedBefore returns the window before which the rows that are not parked have their final owners.
func (p *Part) FixedBefore() hop.Window { return max(p.Settled, p.Fixed) }

// inDoubt reports whether a window before end may have parked records, or paths that those can change.
func (r *reading) inDoubt(end hop.Window) bool {
	return end > r.own.published.settled && r.own.published.settled < r.own.settled || len(r.aside) > 0
}

// doubt returns what is unknown of the middleboxes in a window that is not sealed.
func (r *reading) doubt(w hop.Window) *collapse.Doubt {
	if !r.inDoubt(w + 1) {
		return nil
	}
	d := &collapse.Doubt{RecentBackends: r.recentBackends, Owned: r.ownedInDoubt(w)}
	for _, list := range r.aside {
		if list.Kind == hop.Flow {
			// A spill file that can't be read fails the reading of its rows.
			e, _ := r.asideEvidence[list.Shelf].of(list.segments, w)
			d.Add(e)
		}
	}
	return d
}

// ownedInDoubt returns a window's [collapse.Doubt.Owned].
func (r *reading) ownedInDoubt(w hop.Window) func(hop.ServiceID) bool {
	owned := r.routes.table.MiddleboxesOf(r.view.Doubts)
	return func(s hop.ServiceID) bool {
		source, found := owned[s]
		return found && source.Fixed < w.End() && w < r.own.settled
	}
}

// asideForwarding returns how a window's rows on the other shelves are followed. Once the window is sealed its
// evidence is out of reach, so they go the ways that the proxies are known to have gone.
func (r *reading) asideForwarding(w hop.Window) (collapse.Forwarding, error) {
	if w >= r.catalog.Sealed {
		evidence, err := r.evidence.of(r.live, w)
		return r.forwarding(&segment{window: w, evidence: evidence}), err
	}
	f := r.routes.forwarding(w, r.recentBackends.Evidence())
	f.Doubt = &collapse.Doubt{Owned: r.ownedInDoubt(w), Sealed: true}
	return f, nil
}

// eachAside passes on the segments of flows in [from, to) of a shelf, without the moves that the reading leaves out.
func (r *reading) eachAside(shelf hop.Shelf, from, to hop.Window, use func(*segment) error) error {
	var changes []*amendment
	return r.aside.flows(shelf).each(from, to, func(p *segment) error {
		if changes = appendAmendments(changes[:0], r.undoneAside, class{Shelf: shelf}, p.window); len(changes) > 0 {
			p = p.rewound(changes)
		}
		return use(p)
	})
}

// flows returns those of a shelf that came in time.
func (cs classes) flows(shelf hop.Shelf) segments { return cs.find(class{Shelf: shelf}) }

var asideShelves = [...]hop.Shelf{hop.Parked, hop.Added}

// addAside is scan for the other shelves.
func (r *reading) addAside(dst *collapse.Sum, filter collapse.Filter, from, to hop.Window) (totals history.Totals, err error) {
	for i := 0; i < len(asideShelves) && len(r.aside) > 0 && err == nil; i++ {
		shelf := asideShelves[i]
		switch filter.Parks = shelf == hop.Parked; {
		case filter.Records == collapse.ByPort:
			err = r.aside.on(shelf).addByPort(dst, filter, from, to, r.undoneAside)
		case filter.Records.Logged():
			err = r.aside.on(shelf).addLogged(dst, filter, false, from, to, r.undoneAside, r.asideForwarding)
		case filter.Records == collapse.Unmatched: // A parked witness's flow has the same ends, and is parked too.
			err = matcher{false, r.aside.flows(shelf), r.aside.on(shelf), &r.matching, allWindows, r.undoneAside}.addUnmatched(dst, filter, from, to, r.asideForwarding)
		default:
			err = r.eachAside(shelf, from, to, func(p *segment) error {
				totals.Add(p.totals)
				f, err := r.asideForwarding(p.window)
				return cmp.Or(err, addSegment(dst, p, f, filter), r.unfinished())
			})
		}
	}
	return totals, err
}

// asideSegments lists the segments of flows in [from, to) of each other shelf. A spill file stands for its own unless a move is left out.
func (r *reading) asideSegments(from, to hop.Window) (lists [len(asideShelves)]segments, err error) {
	for i, shelf := range asideShelves {
		if lists[i] = r.aside.flows(shelf).in(from, to); r.rewindsAside(from, to) {
			lists[i] = nil
			err = cmp.Or(err, r.eachAside(shelf, from, to, func(p *segment) error {
				lists[i] = append(lists[i], p)
				return nil
			}))
		}
	}
	return lists, err
}

// rewindsAside reports whether the reading leaves out a move on the other shelves of [from, to).
func (r *reading) rewindsAside(from, to hop.Window) bool {
	return slices.ContainsFunc(r.undoneAside, func(list []amendment) bool {
		return slices.ContainsFunc(list, func(a amendment) bool { return a.class.Shelf != hop.Main && from <= a.window && a.window < to })
	})
}

// lookFurtherBack finishes the look-back of a range in doubt.
func (r *reading) lookFurtherBack(l *look, filter collapse.Filter) error {
	if !r.inDoubt(l.To) {
		return nil
	}
	if l.quiet && len(l.part.Earlier) > 0 {
		if err := r.lookAtParked(l, filter); err != nil {
			return err
		}
	}
	from := max(r.start, history.Floor(l.part.Settled-LookBack, history.Hour))
	if from >= l.since {
		return nil
	}
	// These windows are sealed, and the same for ten minutes. Those from l.since on only repeat what is known.
	known := look{Question: l.Question, part: l.part, since: from, vouching: true, relaying: l.relaying}
	for s := range r.stretches(from, min(l.From, l.part.FixedBefore(), history.Ceil(l.since, history.TenMinutes))) {
		d, err := r.digest(ofSightings, filter, s, func(t collapse.Table) *digest { return r.sightings(t, l.Records, true) })
		if err != nil {
			return err
		}
		known.add(d.pairs, d.relayers, true)
	}
	l.knownEdges, l.knownRelays = known.edges, known.relays
	return nil
}

// lookAtParked brings the earlier callers up to their last parked flows. Those show no new one, since they may be ghosts.
func (r *reading) lookAtParked(l *look, filter collapse.Filter) error {
	earlier := l.part.Earlier
	for from := history.Floor(max(l.since, l.part.Settled), history.TenMinutes); from < l.From; from += history.TenMinutes {
		s := windowInterval{from: from, to: min(l.From, from+history.TenMinutes), settled: true}
		d, err := r.digest(ofAsideSightings, filter, s, func(t collapse.Table) *digest { return r.sightings(t, l.Records, false) })
		if err != nil {
			return err
		}
		for i, seen := 0, d.pairs; i < len(earlier); i++ {
			for ; len(seen) > 0 && seen[0].Pair <= earlier[i].Pair; seen = seen[1:] {
				if seen[0].Pair == earlier[i].Pair {
					earlier[i].Last = max(earlier[i].Last, seen[0].Last)
				}
			}
		}
	}
	return nil
}

// markLastKnown marks the edges with parked flows whose ways are among the sorted ones.
func markLastKnown(edges []Edge, known []PairPath) {
	for i := 0; i < len(edges) && len(known) > 0; i++ {
		if e := &edges[i]; e.Parked > 0 && !e.Confirmed {
			_, e.LastKnown = slices.BinarySearchFunc(known, e.Way(), PairPath.Compare)
		}
	}
}

// markLastKnownLinks does the same for links.
func (l *look) markLastKnownLinks(links []Link) {
	for i := 0; i < len(links) && len(l.knownEdges)+len(l.knownRelays) > 0; i++ {
		if link := &links[i]; link.Marks&(Parked|Confirmed) == Parked {
			way, known := PairPath{Pair: NewPair(link.Caller, link.Callee), Relay: link.Marks&Relay != 0}, l.knownEdges
			if way.Relay {
				known = l.knownRelays
			}
			_, found := slices.BinarySearchFunc(known, way, PairPath.Compare)
			link.Marks |= LastKnown.when(found)
		}
	}
}
