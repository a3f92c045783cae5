package lease

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file says "unknown" where a source's record, or the cluster's, has been lost.

// DoubtRanges leaves the addresses in ranges no owner but their own for a time, in which tenants may have come and gone
// unrecorded. Each range gets a claim that is only possible, and that names no source, so that no listing ends it.
// It reports whether there was any.
func (t *Table) DoubtRanges(at Position, from, until hop.Time) bool {
	return t.doubtEach(at, t.ownedRanges(), from, until)
}

// DoubtScope does the same within the scope of a source that is passed over, which is all that may still change.
func (t *Table) DoubtScope(at Position, source string, from, until hop.Time) bool {
	s := cmp.Or(t.scopes[source], everywhere)
	var ranges []address.Address
	for _, r := range t.ownedRanges() {
		if since, _ := s.has(r, false); since != hop.Forever {
			ranges = append(ranges, r)
			continue
		}
		first := sort.Search(len(s.parts), func(i int) bool { return compareStarts(&s.parts[i].addr, &r) >= 0 })
		for _, p := range s.parts[first:] {
			if !r.Covers(p.addr.Widen(0)) {
				break
			}
			if p.addr.IsRange() && !p.whole && r.Covers(p.addr) {
				ranges = append(ranges, p.addr)
			}
		}
	}
	return t.doubtEach(at, ranges, from, until)
}

func (t *Table) ownedRanges() (ranges []address.Address) {
	for records := range t.recordsWhere(func(e *event) bool { return e.addr.IsRange() && e.party != 0 }) {
		ranges = append(ranges, records[0].addr)
	}
	return ranges
}

func (t *Table) doubtEach(at Position, ranges []address.Address, from, until hop.Time) bool {
	doubt := terms{ID: fmt.Sprintf("%x-%x%s", at, from, leftOutSuffix), Possible: newPeriod(from, until)}
	var claims []record
	for _, r := range ranges {
		claims = append(claims, record{fact: fact{addr: r, flags: isClaim}, workload: []byte("(restored)"), details: doubt.pack()})
	}
	t.reviseEach(claims, arrival{at, from, hop.Forever}, new(Outcome))
	return len(claims) > 0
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
		if t.routes.standsUntil(&r) > from && !slices.ContainsFunc(t.routes.ports[r.Event.port()].events, named) {
			routes[r.Event.fingerprint()] = true
		}
	}
	return routes
}
