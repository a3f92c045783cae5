package lease

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// keepOverride is called before a restated route is added. Releases up to 0.4.0 stored routes with no
// source, so a source says its own again, as promises, once it is upgraded. That is no change. If
// another route had overridden it, that one is therefore repeated at the same instant, and the two disagree.
func (t *routeTable) keepOverride(r routeRecord) {
	h := t.ports[r.Event.port()]
	if h == nil || !r.Promised || r.Event.Route.Backend == hop.Unattributed || h.promising[r.Source] {
		return
	}
	said, latest := false, hop.Time(0)
	for _, e := range h.events {
		if e.Event.Time < r.Event.Time {
			said, latest = said || e.Source == unknownSource && e.Event.Route == r.Event.Route, max(latest, e.Event.Time)
		}
	}
	for _, e := range h.events {
		_, withdrawn := t.withdrawn[e.routeCopy]
		if !said || e.Event.Time != latest || e.Promised || withdrawn || e.saysNothing() || e.Event.Route == r.Event.Route {
			continue
		}
		e.Event.Time = r.Event.Time
		if _, stored := t.verdicts[e.routeCopy]; !stored {
			t.add(routeRecord{routeCopy: e.routeCopy, From: r.From})
		}
	}
}

// keepVetoes follows a source's resync. One that has forgotten its routes for some time lists a promised
// removal in their place, and can't know which of its stale events would end that. So it is repeated after each.
func (t *Table) keepVetoes(listed Resync, source sourceID, end hop.Time) {
	var own []routeCopy
	for _, r := range t.routes.records {
		if r.Source == source && !r.Withdrawn {
			own = append(own, r.routeCopy)
		}
	}
	// A listed event comes before the stale ones whose repeat it would tie with.
	place := func(c routeCopy) hop.Time { return c.Event.Time - 2*hop.Time(bit(listed[c.fingerprint()])) }
	slices.SortStableFunc(own, func(a, b routeCopy) int { return cmp.Compare(place(a), place(b)) })
	last, changed := map[port]routeCopy{}, map[port]hop.Time{}
	for _, c := range own {
		p := c.Event.port()
		if listed[c.fingerprint()] {
			last[p] = c
			continue
		}
		veto := last[p]
		veto.Event.Time = c.Event.Time + 1
		if _, stored := t.routes.verdicts[veto]; veto.Promised && veto.Event.Route.Backend == hop.Unattributed && c.Event.Time >= end && !stored {
			t.mu.Lock()
			t.routes.add(routeRecord{routeCopy: veto, From: veto.Event.Time})
			t.mu.Unlock()
			noteChange(changed, p, veto.Event.Time)
		}
	}
	t.resolveRoutes(changed)
}
