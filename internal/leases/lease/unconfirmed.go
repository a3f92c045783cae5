package lease

import (
	"bytes"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// Events come in any order, so one that reaches a restored cluster may have been overtaken by its end,
// which went to the old one. It is unconfirmed until it is listed, or its release has come.

// NoteUnconfirmed adds the acquires and routes from before a time that are new since a size, but for the terms that have run out by another.
// It returns from when the first of them counts, or hop.Forever.
func (t *Table) NoteUnconfirmed(unconfirmed Resync, since Extent, before, ranOut hop.Time) hop.Time {
	from := hop.Forever
	for r := range t.recordsSince(since) {
		if !r.is(isRelease|isClaim|sighted|recalled) && r.party != 0 && r.time < before && ranOut < r.end() {
			unconfirmed[r.fingerprint()], from = true, min(from, r.from)
		}
	}
	for _, r := range t.routes.records[since.routes:] {
		if r.Event.Route.Backend != hop.Unattributed && r.Event.Time < before {
			unconfirmed[r.fingerprint()], from = true, min(from, r.From)
		}
	}
	return from
}

// PutOff spares a source's acquires and routes from a time on that its resync has left out, and with words its last ones on readiness.
// It returns those that are then unconfirmed, and bounds for their times.
func (t *Table) PutOff(listed Resync, source string, from hop.Time, words bool) (unconfirmed Resync, first, last hop.Time) {
	id := t.sources.lookup(source)
	unconfirmed, first = Resync{}, hop.Forever
	putOff := func(fingerprint uint64, at hop.Time) {
		if !listed[fingerprint] {
			listed[fingerprint], unconfirmed[fingerprint], first, last = true, true, min(first, at), max(last, at)
		}
	}
	for r := range t.recordsSince(Extent{}) {
		if r.source == id && r.time >= from && r.party != 0 && !r.is(isRelease|isClaim|sighted) {
			putOff(r.fingerprint(), r.time)
		}
	}
	for _, r := range t.routes.records {
		if r.Source == id && r.Event.Time >= from && t.standsUntil(&r) > r.From {
			putOff(r.fingerprint(), r.Event.Time)
		}
	}
	for s := range t.readiness.lastWords(id) {
		if words && s.Time >= from {
			putOff(s.fingerprint(), s.Time)
		}
	}
	return t.StillUnconfirmed(unconfirmed, source), first, last
}

// StillUnconfirmed returns those of a source's that have no release.
func (t *Table) StillUnconfirmed(unconfirmed Resync, source string) Resync {
	id, still := t.sources.lookup(source), Resync{}
	for records := range t.acquiredBy(id) {
		releases := slices.DeleteFunc(slices.Clone(records), func(r record) bool { return !r.is(isRelease) })
		for i := range records {
			r := &records[i]
			if r.is(isRelease|isClaim) || !unconfirmed[r.fingerprint()] {
				continue
			}
			next, _ := slices.BinarySearchFunc(releases, *r, record.compare)
			if next == len(releases) || !bytes.Equal(releases[next].workload, r.workload) {
				still[r.fingerprint()] = true
			}
		}
	}
	for _, r := range t.routes.records {
		if unconfirmed[r.fingerprint()] {
			still[r.fingerprint()] = true
		}
	}
	for s := range t.readiness.lastWords(id) {
		if unconfirmed[s.fingerprint()] {
			still[s.fingerprint()] = true
		}
	}
	return still
}

// WouldEnd reports whether a resync leaves out any of some events of a source that still hold at a time.
func (t *Table) WouldEnd(listed, events Resync, source string, now hop.Time) bool {
	if len(events) == 0 {
		return false
	}
	id, lacks := t.sources.lookup(source), func(fingerprint uint64) bool { return events[fingerprint] && !listed[fingerprint] }
	for copies := range t.held(now, func(e *event) bool { return e.source == id }) {
		if lacks(copies[0].fingerprint()) {
			return true
		}
	}
	for s := range t.readiness.lastWords(id) {
		if lacks(s.fingerprint()) {
			return true
		}
	}
	return slices.ContainsFunc(t.routes.records, func(r routeRecord) bool { return lacks(r.fingerprint()) && t.standsUntil(&r) > now })
}

// Unconfirmable returns, as Unverified does, those of a source's that hold after a time, and that no other source has sent.
func (t *Table) Unconfirmable(unconfirmed Resync, source string, after hop.Time) Resync {
	id, unverified := t.sources.lookup(source), Resync{}
	isOthers := func(s sourceID) bool { return s != id }
	for copies := range t.held(after, func(e *event) bool { return e.source == id }) {
		if r := &copies[0]; unconfirmed[r.fingerprint()] && !sentBy(copies, isOthers) {
			unverified[r.fingerprint()], unverified[r.tenantKey()] = true, true
		}
	}
	for _, r := range t.routes.records {
		if unconfirmed[r.fingerprint()] && t.standsUntil(&r) > max(after, r.From) {
			unverified[r.Event.fingerprint()] = true
		}
	}
	for _, r := range t.routes.records {
		if isOthers(r.Source) {
			delete(unverified, r.Event.fingerprint())
		}
	}
	return unverified
}

// WithoutStartsBefore returns the batch less its acquires and routes from before a time.
func (b Batch) WithoutStartsBefore(before hop.Time) *Batch {
	b.Events = slices.DeleteFunc(slices.Clone(b.Events), func(e Event) bool {
		return e.Time < before && (e.Kind == acquire || e.Backend != "")
	})
	return &b
}

// EndUnconfirmed ends those of a source's that are not listed, as they begin.
func (t *Table) EndUnconfirmed(at Position, unconfirmed, listed Resync, source string, fixedBefore hop.Time) {
	id, still := t.sources.lookup(source), t.StillUnconfirmed(unconfirmed, source)
	t.releaseUnsound(at, listed, id, func(record) bool { return false }, fixedBefore, func(copies []record) bool {
		return still[copies[0].fingerprint()]
	})
	t.withdrawStaleRoutes(listed, id, fixedBefore, func(c routeCopy) bool { return still[c.fingerprint()] })
	var ends []statement
	for s := range t.readiness.lastWords(id) {
		if still[s.fingerprint()] && !listed[s.fingerprint()] {
			s.State = leftOut
			ends = append(ends, s)
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.readiness.add(ends)
}

// SpareReadiness lists a source's words on readiness from a time on, or all of them if its resync has none, as release 0.5.1 did.
func (t *Table) SpareReadiness(listed Resync, source string, from hop.Time) {
	id := t.sources.lookup(source)
	spoken := slices.ContainsFunc(t.readiness.all, func(s statement) bool { return s.Source == id && listed[s.fingerprint()] })
	for _, s := range t.readiness.all {
		if s.Source == id && (!spoken || s.Time >= from) {
			listed[s.fingerprint()] = true
		}
	}
}
