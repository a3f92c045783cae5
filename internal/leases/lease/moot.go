package lease

import "slices"

// maxMootAmong bounds the work of one old route. At a port with more events it is refused.
const maxMootAmong = 256

// isMoot reports whether a route event is from before all history, and would change nothing in it: the port has
// nothing older that it could end, and it is a removal or its source had replaced it by then. Releases up to 0.5.0 refused those.
func (t *Table) isMoot(b *Batch, e *Event) bool {
	if e.Time >= t.expired || t.FirstClaims || e.Restated {
		return false
	}
	c := t.routeCopy(b, e)
	if _, known := t.routes.firstVerdict[c.Event]; known {
		return false
	}
	h, removes := t.routes.ports[c.Event.port()], e.Backend == "" && !e.UntilReleased
	if h == nil {
		return removes
	}
	precedes := func(r routeRecord) bool { return r.Event.Time <= e.Time }
	replaces := func(r routeRecord) bool {
		_, withdrawn := t.routes.withdrawn[r.routeCopy]
		return r.Source == c.Source && r.Event.Time > e.Time && r.From <= t.expired && !withdrawn
	}
	return len(h.claims) == 0 && len(h.events) <= maxMootAmong && !slices.ContainsFunc(h.events, precedes) && (removes || slices.ContainsFunc(h.events, replaces))
}
