package lease

import "github.com/leasemap/leasemap/internal/base/hop"

// keepOverride is called before a new record is added. Releases up to 0.4.0 stored routes with no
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

// keepVetoes follows a source's listing. One that has forgotten its routes for some time lists a promised
// removal in their place, and can't know which of its stale events would end that. So it is repeated after each.
func (t *Table) keepVetoes(listed Listing, source sourceID, end hop.Time) {
	var vetoes []routeRecord
	for _, stale := range t.routes.records {
		if stale.Source != source || stale.Withdrawn || listed[stale.fingerprint()] {
			continue
		}
		var last routeCopy
		at := stale.Event.Time + 1
		for _, r := range t.routes.ports[stale.Event.port()].events {
			if r.Source == source && listed[r.fingerprint()] && last.Event.Time < r.Event.Time && r.Event.Time <= at {
				last = r.routeCopy
			}
		}
		if last.Promised && last.Event.Route.Backend == hop.Unattributed && at > end {
			last.Event.Time = at
			vetoes = append(vetoes, routeRecord{routeCopy: last, From: at})
		}
	}
	changed := map[port]hop.Time{}
	for _, r := range vetoes {
		if _, stored := t.routes.verdicts[r.routeCopy]; !stored {
			t.mu.Lock()
			t.routes.add(r)
			t.mu.Unlock()
			noteChange(changed, r.Event.port(), r.From)
		}
	}
	t.resolveRoutes(changed)
}
