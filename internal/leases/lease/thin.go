package lease

import (
	"cmp"
	"maps"
	"slices"
	"sort"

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
// those, with nothing else on the port in between, every source's first and last stay. With several, the
// same goes for a port whose several routes are said again together. Releases up to 0.5.1 kept those.
//
// Invariant: it changes no route at any time, whatever comes later, and no repeat's verdict.
func (t *Table) Thin(fixedBefore hop.Time, several bool) {
	needless, since := map[routeCopy]bool{}, map[routeCopy]hop.Time{}
	drop := func(r, next *routeRecord) {
		needless[r.routeCopy], since[next.routeCopy] = true, cmp.Or(since[r.routeCopy], r.Since, r.From)
		delete(since, r.routeCopy)
	}
	for _, h := range t.routes.ports {
		if len(h.events) < 3 {
			continue
		}
		steps := (&portHistory{events: h.events, claims: h.claims}).steps(0, nil) // That changes its history, which has readers.
		if several {
			t.routes.thinSeveral(steps, fixedBefore, drop)
		}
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
				drop(previous, r)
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

// thinSeveral drops each instant of several routes that has the same copies as the instants before and after it.
func (t *routeTable) thinSeveral(steps []routeStep, fixedBefore hop.Time, drop func(r, next *routeRecord)) {
	var last map[routeCopy]*routeRecord
	for repeats := 0; len(steps) > 0 && steps[0].From < fixedBefore; {
		n := sort.Search(len(steps), func(i int) bool { return steps[i].From > steps[0].From })
		copies := t.severalAt(steps[:n])
		if repeats++; copies == nil || !maps.EqualFunc(last, copies, func(_, _ *routeRecord) bool { return true }) {
			repeats = 0
		}
		for c, r := range last {
			if repeats > 1 {
				drop(r, copies[c])
			}
		}
		last, steps = copies, steps[n:]
	}
}

// severalAt returns the steps of one instant by their timeless copies, if they are several routes that came in time and still count.
func (t *routeTable) severalAt(steps []routeStep) map[routeCopy]*routeRecord {
	if !slices.ContainsFunc(steps, func(s routeStep) bool { return s.Event.Route != steps[0].Event.Route }) {
		return nil
	}
	copies := map[routeCopy]*routeRecord{}
	for i := range steps {
		r := &steps[i].routeRecord
		if steps[i].ofClaim || !r.continues(r) || t.firstVerdict[r.Event] == hop.Forever {
			return nil
		}
		copies[r.timeless()] = r
	}
	return copies
}

// Restated returns the weight of the route events that only say a route again. It is for the writer.
func (t *Table) Restated() int64 { return t.routes.weights.All - t.routes.weights.Lasting }
