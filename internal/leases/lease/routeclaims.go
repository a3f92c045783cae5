package lease

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A routeClaim is one revision of a claim on a port, which counts from From on.
type routeClaim struct {
	_      struct{} `cbor:",toarray"`
	Route  Route
	Source sourceID
	Terms  terms
	From   hop.Time
}

// A routeClaimName is the same for the revisions of one claim.
type routeClaimName struct {
	route  Route
	source sourceID
	id     string
}

func (c routeClaim) name() routeClaimName { return routeClaimName{c.Route, c.Source, c.Terms.ID} }

func (c routeClaim) fingerprint() uint64 {
	return mix(routeCopy{Event: routeEvent{Route: c.Route}, Source: c.Source}.fingerprint(), xxhash.Sum64String(c.Terms.ID))
}

func (t *Table) routeClaim(b *Batch, c *Claim) routeClaim {
	said := t.routeCopy(b, &c.Subject)
	return routeClaim{Route: said.Event.Route, Source: said.Source, Terms: c.Terms}
}

// newestRevision returns the last one of c's claim, or zeros.
func (t *routeTable) newestRevision(c routeClaim) revision {
	if i, ok := t.newest[c.name()]; ok {
		return revision{terms: t.claims[i].Terms, from: t.claims[i].From}
	}
	return revision{}
}

// revise is Table.revise for a claim on a port. It notes in changed from when the port must be resolved again.
func (t *routeTable) revise(c routeClaim, a arrival, changed map[port]hop.Time, out *Outcome) revision {
	before := t.newestRevision(c)
	if before.repeats(c.Terms) {
		return before
	}
	a.judge(&c.Terms, &before.terms, true, out)
	c.From = a.start(&c.Terms, &before.terms, true)
	t.addClaim(c)
	noteChange(changed, newPort(c.Route.Service, c.Route.Port), c.From)
	return revision{terms: c.Terms, from: c.From}
}

// addClaim stores a revision. It counts once its port has been resolved again.
func (t *routeTable) addClaim(c routeClaim) {
	h := t.index(c.Route, c.Source)
	t.weights.charge(c.Source, routeClaimBytes+len(c.Terms.ID), routeEndingBytes(c.Terms)-routeEndingBytes(t.newestRevision(c).terms))
	t.newest[c.name()] = len(t.claims)
	h.claims, t.claims = append(h.claims, c), append(t.claims, c)
}

// newestClaims returns the last revision of each claim.
func (t *routeTable) newestClaims() (all []routeClaim) {
	for i, c := range t.claims {
		if t.newest[c.name()] == i {
			all = append(all, c)
		}
	}
	return all
}

// routeRevisions returns when each of some revisions counts, given in the order in which they came.
func routeRevisions(claims []routeClaim) []revision {
	all, replaced := make([]revision, len(claims)), map[routeClaimName]hop.Time{}
	for i, c := range slices.Backward(claims) {
		until, ok := replaced[c.name()]
		if !ok {
			until = hop.Forever
		}
		all[i], replaced[c.name()] = revision{terms: c.Terms, from: c.From, until: until, record: int32(i)}, min(until, c.From)
	}
	return all
}

// A routeStep is a route event, or an instant at which a claim on a port changes.
type routeStep struct {
	routeRecord
	// ofClaim says that the step only ends the plain routes before Event.Time, and changes the
	// counts of claims that are sure and possible of Event.Route.
	ofClaim        bool
	sure, possible int
}

// appendClaimSteps appends the steps of a port's claims, in no order, and works out what they displace.
func (h *portHistory) appendClaimSteps(steps []routeStep) []routeStep {
	revisions := routeRevisions(h.claims)
	h.noteClaimants(revisions)
	h.displaced = newDisplacements(nil, revisions)
	for i, v := range revisions {
		if v.Yields == yieldForGood {
			v.until = min(v.until, h.displaced.of(v.rank()))
		}
		add := func(at, since hop.Time, sure, possible int) {
			if at != hop.Forever {
				steps = append(steps, routeStep{routeRecord{routeCopy: routeCopy{Event: routeEvent{h.claims[i].Route, since}}, From: at}, true, sure, possible})
			}
		}
		add(v.displacesFrom(), v.Since, 0, 0)
		if p := v.sure(); !p.isEmpty() {
			add(p.From, 0, 1, 0)
			add(p.Until, 0, -1, 0)
		}
		if p := v.possible(); !p.isEmpty() {
			add(p.From, 0, 0, 1)
			add(p.Until, 0, 0, -1)
		}
	}
	return steps
}

// claimsSince returns the revisions that some time from before on needs. It raises each port's latest to the
// time of the last route that had displaced the plain ones by then.
func (t *routeTable) claimsSince(before hop.Time, latest map[port]hop.Time) (kept []routeClaim) {
	for i, v := range routeRevisions(t.claims) {
		c := t.claims[i]
		if p := newPort(c.Route.Service, c.Route.Port); v.displacesFrom() < before {
			latest[p] = max(latest[p], v.Since)
		}
		if !v.isOver(before) {
			kept = append(kept, c)
		}
	}
	return kept
}
