package lease

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file says "unknown" where a source's record, or the cluster's, has been lost.

// DoubtLostTime follows a time in which a source's tenants may have come and gone unrecorded. What would have stood behind
// them gets a claim that is only possible, and that names no source, so that no listing ends it. That is each range in its reach, and each
// claim of another source there that yields, among the records since an extent. For a source that is passed over, it is only
// what lies in its scope. It reports whether there was any.
func (t *Table) DoubtLostTime(at Position, since Extent, source string, reach Reach, from, until hop.Time) bool {
	claims := t.doubtsOfLostTime(since, source, reach, from, until)
	t.addDoubts(at, claims, from)
	return len(claims) > 0
}

// WouldDoubt is DoubtLostTime for fixed time, and changes nothing.
func (t *Table) WouldDoubt(source string, reach Reach, from, until hop.Time) bool {
	return from < until && len(t.doubtsOfLostTime(Extent{}, source, reach, from, until)) > 0
}

func (t *Table) doubtsOfLostTime(since Extent, source string, reach Reach, from, until hop.Time) (claims []record) {
	id, lost, ranges := t.sources.lookup(source), newPeriod(from, until), map[address.Address]bool{}
	scope := everywhere
	if t.doubts.of(source) != nil {
		scope = t.scopes[source]
	}
	for r := range t.recordsSince(since) {
		if r.party == 0 || r.addr.IsRange() && r.from >= until {
			continue
		}
		if r.addr.IsRange() {
			ranges[r.addr] = true
		}
		switch leasable, _ := scope.has(r.addr, false); {
		case leasable == hop.Forever:
		case r.addr.IsRange():
			for _, part := range t.reached(reach, r.addr) {
				claims = append(claims, doubtOf(part, lostWorkload, terms{Possible: lost}))
				// A range that a passed-over source leases whole is fixed later than its parts are.
				if fixed := t.unfixed(part, from); r.source != id && t.unfixed(r.addr, from) < fixed {
					claims = append(claims, doubtOf(r.addr, lostWorkload, terms{Possible: lost.within(0, fixed)}))
				}
			}
		case r.is(isClaim) && r.source != id && len(t.reached(reach, r.addr)) > 0:
			// The doubt ranks and yields as the claim does, so a tenant that is known hides or ends both. A region's copy yields to none.
			if last, c := t.store.newestRevision(&r); last.ref == r.ref && c.Yields != yieldNever && c.Yields < prevail && !r.is(superseded) && !c.Sure.within(from, until).isEmpty() {
				doubt := terms{Possible: c.Sure.within(from, until), Since: c.rank(), Yields: c.Yields}
				claims = append(claims, doubtOf(r.addr, fmt.Sprintf("%s %x %d", lostWorkload, doubt.Since, doubt.Yields), doubt))
			}
		}
	}
	archived := since == Extent{} && from < t.horizon
	if t.doubts.of(source) == nil || len(ranges) == 0 && !archived {
		return claims
	}
	return append(claims, t.doubtsInScope(source, reach, lost, func(wide address.Address) bool { return archived || ranges[wide] })...)
}

// doubtsInScope returns the doubts on those parts of a passed-over source's scope that lie in a range which may have had
// an owner. That range is fixed further than they are, so it can take no doubt itself.
func (t *Table) doubtsInScope(source string, reach Reach, lost period, owned func(address.Address) bool) (claims []record) {
	var search []address.Address
	for _, p := range cmp.Or(t.scopes[source], everywhere).parts {
		if search = t.widths.appendSearch(search[:0], p.addr); p.whole || !slices.ContainsFunc(search[1:], owned) {
			continue
		}
		for _, part := range t.reached(reach, p.addr) {
			if part.IsRange() {
				claims = append(claims, doubtOf(part, lostWorkload, terms{Possible: lost}))
			} else if !t.hasUndatedOwner(part, lost) { // Any other tenant hides this doubt.
				claims = append(claims, doubtOf(part, lostWorkload, terms{Possible: lost, Since: 1, Yields: yieldMeanwhile}))
			}
		}
	}
	return claims
}

// hasUndatedOwner reports whether a claim with no since is sure of an address throughout a period.
func (t *Table) hasUndatedOwner(a address.Address, during period) bool {
	return slices.ContainsFunc(t.store.appendRecords(nil, a, newest, 0, hop.Forever), func(r record) bool {
		if !r.is(isClaim) {
			return false
		}
		_, c := t.store.newestRevision(&r)
		return c.Since == 0 && c.Sure.within(during.From, during.Until) == during
	})
}

const lostWorkload = "(lost)"

// doubtOf returns a claim for nobody. It is named by its time, so that a repeat adds nothing.
func doubtOf(a address.Address, why string, doubt terms) record {
	doubt.ID = fmt.Sprintf("%x-%x%s", doubt.Possible.From, doubt.Possible.Until, leftOutSuffix)
	return record{fact: fact{addr: a, flags: isClaim}, workload: []byte(why), details: doubt.pack()}
}

func (t *Table) addDoubts(at Position, claims []record, from hop.Time) {
	t.reviseEach(slices.Values(claims), unjudged(at, from), new(Outcome))
}

// WithdrawSecondHand takes back the routes that a listing has left out, where only the files of imports still
// have them. A file may be older than the removal that was lost. Live names the sources that speak for themselves.
func (t *Table) WithdrawSecondHand(live []string, from hop.Time) {
	isLive, leftOut := t.oneOf(live), map[routeEvent]bool{}
	for c := range t.routes.withdrawn {
		if isLive(c.Source) {
			leftOut[c.Event] = true
		}
	}
	if len(leftOut) > 0 {
		t.withdrawRoutes(from, func(r *routeRecord) bool { return leftOut[r.Event] && !isLive(r.Source) && r.Source != unknownSource })
	}
}

// SourcelessRoutes returns the routes that may be a source's: they are of its middleboxes, and name no source, as release 0.4.0 stored them.
func (t *Table) SourcelessRoutes(source string, from hop.Time) Listing {
	routes := Listing{}
	for r := range t.sourcelessRoutesOf(source) {
		named := func(o routeRecord) bool { return o.Event == r.Event && o.Source != unknownSource }
		if t.standsUntil(&r) > from && !slices.ContainsFunc(t.routes.ports[r.Event.port()].events, named) {
			routes[r.Event.fingerprint()] = true
		}
	}
	return routes
}

// OwnEnds says which of the ends that a source has given its leases can be trusted.
type OwnEnds struct {
	// After is the position after which their acquires must have come.
	After Position
	// A later acquire is one only if both came in [UnbrokenFrom, ListingFrom). Otherwise it may have overtaken a release that is lost.
	UnbrokenFrom, ListingFrom Position
	// The end of a term is one if all the term lies in [Progress, Now).
	Progress, Now hop.Time
}

// ListEnded adds the leases that a source has ended itself. Those are no longer held, so a listing need not have them.
func (t *Table) ListEnded(listed Listing, source string, ends OwnEnds) {
	id := t.sources.lookup(source)
	for records := range t.recordsWhere(func(e *event) bool { return e.source == id && !e.is(isRelease|isClaim) }) {
		events, _ := revisionsOf(records)
		var released *record
		var unbroken []*record
		for i := range slices.Backward(events) {
			switch r := &events[i]; {
			case r.is(isRelease):
				released = r
			case r.source == id && (ends.After == 0 || t.store.event(r.ref).at > ends.After):
				ranOut := ends.Progress <= r.time && r.end() <= ends.Now
				if ranOut || released != nil && bytes.Equal(released.workload, r.workload) && (released.time > r.time || !r.is(hasEnd)) {
					listed[r.fingerprint()], listed[r.copyFingerprint()] = true, true
				}
				if at := t.store.event(r.ref).at; ends.UnbrokenFrom <= at && at < ends.ListingFrom && !r.is(sighted) {
					unbroken = append(unbroken, r)
				}
			}
		}
		for _, r := range succeeded(unbroken) {
			listed[r.fingerprint()], listed[r.copyFingerprint()] = true, true
		}
	}
}

// ReplacedRoutes returns the routes that a source had itself replaced or removed after a time.
func (t *Table) ReplacedRoutes(source string, after hop.Time) Listing {
	id, latest, replaced := t.sources.lookup(source), map[port]hop.Time{}, Listing{}
	own := slices.DeleteFunc(slices.Clone(t.routes.records), func(r routeRecord) bool { return r.Source != id })
	for _, r := range own {
		latest[r.Event.port()] = max(latest[r.Event.port()], r.Event.Time)
	}
	for _, r := range own {
		if latest[r.Event.port()] > max(after, r.Event.Time) {
			replaced[r.fingerprint()] = true
		}
	}
	return replaced
}

// succeeded returns those of a source's acquires of one address that came before its last tenant. It has none if that is in doubt.
//
// Invariant: they alone never leave the address to that tenant, whose own acquires would then pass for renewals of a listed one.
func succeeded(acquires []*record) []*record {
	if len(acquires) < 2 {
		return nil
	}
	last, before := slices.MaxFunc(acquires, func(a, b *record) int { return cmp.Compare(a.time, b.time) }), hop.Time(-1)
	for _, r := range acquires {
		if !bytes.Equal(r.workload, last.workload) {
			before = max(before, r.time)
		}
	}
	return slices.DeleteFunc(acquires, func(r *record) bool {
		return before == last.time || r.time >= before && bytes.Equal(r.workload, last.workload)
	})
}

// DoubtReadiness ends what a source had said by its progress and has not listed, though it has listed a later word. Those between may be lost.
func (t *Table) DoubtReadiness(listed Listing, source string, progress hop.Time) {
	var ends []statement
	id := t.sources.lookup(source)
	for service, all := range t.readiness.byService {
		said := saidBy(all, id, hop.Forever)
		last := len(said) - 1
		for last >= 0 && listed[said[last].fingerprint()] {
			last--
		}
		if last >= 0 && last+1 < len(said) && said[last].State < saysNothing && max(progress, said[last].Time) < said[last+1].Time {
			ends = append(ends, statement{Service: service, Source: id, Time: max(progress, said[last].Time), State: leftOut})
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.readiness.add(ends)
}
