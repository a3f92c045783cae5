package lease

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// continues reports whether r says a route again, and both it and the record before came in time.
func (r *routeRecord) continues(before *routeRecord) bool {
	timely := func(r *routeRecord) bool { return !r.Withdrawn && r.From == r.Event.Time }
	return r.Event.Route == before.Event.Route && r.Event.Route.Backend != hop.Unattributed && timely(r) && timely(before) && before.From <= r.From
}

// restates reports whether a new record continues the one that its port got last. Thin frees about one record for each that does.
func (t *routeTable) restates(r *routeRecord) bool {
	last := t.last(r.Event.port())
	return last != nil && r.continues(last)
}

// last returns the record that a port got last, or nil.
func (t *routeTable) last(p port) *routeRecord {
	if h := t.ports[p]; h != nil && len(h.events) > 0 {
		return &t.records[h.newest]
	}
	return nil
}

// timeless is the same for all the copies in which a source says one route.
func (c routeCopy) timeless() routeCopy {
	c.Event.Time = 0
	return c
}

// verdict returns a copy's, if it is stored or lies among those that Thin has dropped, where it would change nothing.
func (t *routeTable) verdict(c routeCopy) (_ hop.Time, repeat bool) {
	if verdict, stored := t.verdicts[c]; stored {
		return verdict, true
	}
	at := c.Event.Time
	return at, slices.ContainsFunc(t.thinned[c.timeless()], func(p period) bool { return p.From <= at && at < p.Until })
}

// Thin drops the route events of fixed time that only say a route again. Of each run of
// those, with nothing else on the port in between, every source's first and last stay.
//
// Invariant: it changes no route at any time, whatever comes later, and no repeat's verdict.
func (t *Table) Thin(fixedBefore hop.Time) {
	needless, since := map[routeCopy]bool{}, map[routeCopy]hop.Time{}
	for _, h := range t.routes.ports {
		if len(h.events) < 3 {
			continue
		}
		steps := (&portHistory{events: h.events, claims: h.claims}).steps(0, nil) // That changes its history, which has readers.
		// last has nil for a source that has had only its first event of the run.
		last, after := map[routeCopy]*routeRecord{}, hop.Time(0)
		for i := 0; i < len(steps) && steps[i].From < fixedBefore; i++ {
			r := &steps[i].routeRecord
			if i > 0 && (steps[i].ofClaim || steps[i-1].ofClaim || !r.continues(&steps[i-1].routeRecord)) {
				clear(last)
				after = steps[i-1].From
			}
			if r.From == after { // It ends nothing of its own instant, so the next one matters.
				continue
			}
			previous, begun := last[r.timeless()]
			if last[r.timeless()] = nil; begun {
				last[r.timeless()] = r
			}
			if previous != nil && t.routes.firstVerdict[previous.Event] != hop.Forever {
				needless[previous.routeCopy], since[r.routeCopy] = true, cmp.Or(since[previous.routeCopy], previous.Since, previous.From)
				delete(since, previous.routeCopy)
			}
		}
	}
	if len(needless) == 0 {
		return
	}
	var kept []routeRecord
	for _, r := range t.routes.records {
		if !r.Withdrawn {
			r.Since = cmp.Or(since[r.routeCopy], r.Since)
		}
		if !needless[r.routeCopy] {
			kept = append(kept, r)
		}
	}
	next := t.contents
	next.routes = newRouteTable(kept, t.routes.claims)
	t.mu.Lock()
	t.replace(next)
	t.mu.Unlock()
}

// Restated returns the weight of the route events that only say a route again. It is for the writer.
func (t *Table) Restated() int64 { return t.routes.weights.All - t.routes.weights.Lasting }
