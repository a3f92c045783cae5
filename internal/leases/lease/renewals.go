package lease

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// RemoveOverruled removes from a batch the plain acquires and routes of the instant at which its source renews what a retirement
// has ended, unless that source had the last word on their subjects. It returns their indexes.
//
// Invariant: a renewal ends nothing that had ended the event which it renews.
func (t *Table) RemoveOverruled(b *Batch, at hop.Time) (removed []int) {
	id, kept := t.sources.lookup(b.Source), make([]Event, 0, len(b.Events))
	for i, e := range b.Events {
		var own, others hop.Time
		note := func(source sourceID, time hop.Time) {
			if time < at && source == id {
				own = max(own, time)
			} else if time <= at && source != id {
				others = max(others, time)
			}
		}
		if e.Time == at && !e.UntilReleased {
			t.eachStart(b, &e, note)
		}
		if others > own {
			removed = append(removed, i)
		} else {
			kept = append(kept, e)
		}
	}
	b.Events = kept
	return removed
}

// eachStart visits what memory has that may have ended an earlier event like e. It visits nothing if e is stored already.
func (t *Table) eachStart(b *Batch, e *Event, visit func(sourceID, hop.Time)) {
	switch e.Kind {
	case acquire:
		own := t.record(b, e)
		records := t.store.appendRecords(nil, own.addr, newest, 0, hop.Forever)
		if slices.ContainsFunc(records, func(r record) bool { return r.source == own.source && sameEvent(&r, &own) }) {
			return
		}
		for _, r := range records {
			switch {
			case r.is(isRelease) || r.isRival() || r.party == own.party && r.source != own.source:
			case !r.is(isClaim):
				visit(r.source, r.time)
			case !r.terms().Sure.isEmpty():
				visit(r.source, r.terms().Since)
			}
		}
	case route:
		own := t.routeCopy(b, e)
		h := t.routes.ports[own.Event.port()]
		if _, stored := t.routes.verdicts[own]; stored || h == nil {
			return
		}
		for _, r := range h.events {
			if r.Source == own.Source || r.Event.Route != own.Event.Route {
				visit(r.Source, r.Event.Time)
			}
		}
		for _, c := range h.claims {
			if !c.Terms.Sure.isEmpty() {
				visit(c.Source, c.Terms.Since)
			}
		}
	case release, unready, ready:
	}
}

// Renumber gives verdicts the indexes that their events had before some were removed.
func Renumber(verdicts []Verdict, removed []int) []Verdict {
	skipped := 0
	for i := range verdicts {
		for skipped < len(removed) && removed[skipped] <= verdicts[i].Index+skipped {
			skipped++
		}
		verdicts[i].Index += skipped
	}
	return verdicts
}
