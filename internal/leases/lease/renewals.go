package lease

import (
	"bytes"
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

// PlainStarts returns a batch's plain acquires and routes, less what the archive has said of them.
func (b Batch) PlainStarts() Batch {
	plain := Batch{Source: b.Source, Network: b.Network}
	for _, e := range b.Events {
		if !e.UntilReleased && !e.Sighted && (e.Kind == acquire || e.Backend != "") {
			e.Archived, e.From, e.Copies, e.Superseded, e.Ended, e.Lapsed = false, 0, nil, false, false, false
			plain.Events = append(plain.Events, e)
		}
	}
	return plain
}

// SplitRoutes returns a batch's other events, and its routes.
func (b Batch) SplitRoutes() (others, routes Batch) {
	others, routes = b, b
	others.Events = slices.DeleteFunc(slices.Clone(b.Events), func(e Event) bool { return e.Kind == route })
	routes.Events = slices.DeleteFunc(slices.Clone(b.Events), func(e Event) bool { return e.Kind != route })
	return others, routes
}

// Renew adds the renewals that a source would send for some PlainStarts. Those from before its retirement get the time of that,
// and those up to through are shifted. It skips what anything else has ended, and what is too old to tell.
//
// Invariant: none counts before listedAt, which was its source's fixed time as it listed. So whatever that source has sent since can end it in time.
func (t *Table) Renew(at Position, b Batch, retiredAt, through, shift, listedAt, fixedBefore hop.Time) {
	listed := b.Events
	b.Events, b.Cuts, b.renewed, b.listedAt = nil, t.moves, !t.BeforeTurns, listedAt
	for _, e := range listed {
		began, last := e.Time, true
		if e.Time = retiredAt; began >= retiredAt {
			e.Time = began + shift
		}
		t.eachStart(&b, &e, func(_ sourceID, time hop.Time) { last = last && (time <= began || time > e.Time) })
		if last && began <= max(through, retiredAt-1) && e.Time >= t.horizon && (e.End == 0 || e.End > e.Time) && !t.isReleased(&b, &e, began) {
			b.Events = append(b.Events, e)
		}
	}
	t.Unshift(&b, retiredAt, through, shift, true)
	_, _ = t.Apply(at, b, fixedBefore) // If it is refused, they have no owner until their source renews them.
}

// isReleased reports whether a sender has released an acquire's workload between a time and its own.
func (t *Table) isReleased(b *Batch, e *Event, since hop.Time) bool {
	return e.Kind == acquire && slices.ContainsFunc(t.store.appendRecords(nil, t.addressOf(b, e), newest, 0, hop.Forever), func(r record) bool {
		return r.is(isRelease) && !r.is(imposed) && since <= r.time && r.time <= e.Time && bytes.Equal(r.workload, e.Workload)
	})
}

// HasRouted reports whether a source has a plain route in memory.
func (t *Table) HasRouted(source string) bool {
	id := t.sources.lookup(source)
	return slices.ContainsFunc(t.routes.records, func(r routeRecord) bool { return r.Source == id && !r.Promised })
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
