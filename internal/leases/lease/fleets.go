package lease

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// One pattern, such as node:*, may match the machines of several fleets, each with its own routes. So a source
// may say that a service is of its fleet, by claiming the service's route to itself on api.SharedPort. The routes
// that other sources claim for a pattern are then not the service's. If several fleets have one service, as when
// each runs a gateway, no route of one speaks for the others. All this follows from the claims, and is not stored.
// Invariant: only the claims that may stand in a window count for it, so no later one changes it.

func fleetRoute(s hop.ServiceID) Route { return Route{Service: s, Port: api.SharedPort, Backend: s} }

// A claimant is a source, and the time in which a revision of its claim counts and is possible.
type claimant struct {
	source sourceID
	period
}

// noteClaimants records who has claimed each route of the port, given the revisions of its claims.
func (h *portHistory) noteClaimants(revisions []revision) {
	h.claimants = map[Route][]claimant{}
	for i, c := range h.claims {
		h.claimants[c.Route] = append(h.claimants[c.Route], claimant{c.Source, revisions[i].possible()})
	}
}

// sourcesIn returns, in order, those of some claimants whose claims may stand in a window, and the first change after its start.
func sourcesIn(claimants []claimant, w hop.Window) (sources []sourceID, change hop.Time) {
	change = hop.Forever
	for _, c := range claimants {
		switch {
		case c.isEmpty() || c.Until <= w.Start():
		case c.From >= w.End():
			change = min(change, c.From)
		default:
			sources, change = append(sources, c.source), min(change, c.Until)
		}
	}
	slices.Sort(sources)
	return slices.Compact(sources), change
}

// fleetsOf returns those who have said that a service is theirs.
func (t *routeTable) fleetsOf(s hop.ServiceID) []claimant {
	if h := t.ports[newPort(s, api.SharedPort)]; h != nil {
		return h.claimants[fleetRoute(s)]
	}
	return nil
}

// onlyNamesFleets reports whether a port has had no route but those which say whose its service is, and its role.
func (t *routeTable) onlyNamesFleets(p port) bool {
	if uint16(p) != api.SharedPort {
		return false
	}
	h := t.ports[p]
	for r := range h.claimants {
		if r.Backend != r.Service || r.BackendPort > uint16(hop.Gateway) {
			return false
		}
	}
	return len(h.events) == 0 && len(h.claimants) > 0
}

// lackedBy returns how many of a service's fleets do not claim a pattern's route in a window, if any
// source does. It also returns the first change of its claimants after the window's start.
func (h *portHistory) lackedBy(r Route, w hop.Window, fleets []sourceID) (lacking int, change hop.Time) {
	if len(fleets) == 0 {
		return 0, hop.Forever
	}
	sources, change := sourcesIn(h.claimants[r], w)
	for _, fleet := range fleets {
		lacking += int(bit(len(sources) > 0 && !slices.Contains(sources, fleet)))
	}
	return lacking, change
}

// sharers returns the fleets that bear on a port. There are none unless its service has had several.
func (t *routeTable) sharers(p port) []claimant {
	fleets := t.fleetsOf(hop.ServiceID(p >> 16))
	if uint16(p) == api.SharedPort || !slices.ContainsFunc(fleets, func(c claimant) bool { return c.source != fleets[0].source }) {
		return nil
	}
	return fleets
}

// resolveShared follows the resolving of a port from a time on. If that names fleets, they bear on its service's other ports.
func (t *routeTable) resolveShared(p port, from hop.Time) {
	if uint16(p) != api.SharedPort {
		return
	}
	s := hop.ServiceID(p >> 16)
	for _, number := range t.byService[s] {
		if other := newPort(s, number); len(t.ports[other].claims) > 0 && t.sharers(other) != nil {
			t.respan(other, from)
		}
	}
}

// A say counts one source's claims at some time: those that a service is its own, and the possible and sure ones on a port of that.
type say struct{ own, possible, sure int }

func (s say) silent() int { return int(bit(s.own > 0 && s.possible == 0)) }

func (s say) sureOfOwn() int { return s.sure * int(bit(s.own > 0)) }

// appendFleetSteps appends the steps that make the fleets' claims on a port unsure, for as long as one of those fleets has none.
func (h *portHistory) appendFleetSteps(steps []routeStep, fleets []claimant) []routeStep {
	if len(fleets) == 0 || len(h.claims) == 0 {
		return steps
	}
	type change struct {
		at     hop.Time
		source sourceID
		say
	}
	var changes []change
	add := func(source sourceID, p period, s say) {
		if !p.isEmpty() {
			changes = append(changes, change{p.From, source, s}, change{p.Until, source, say{-s.own, -s.possible, -s.sure}})
		}
	}
	for _, c := range fleets {
		add(c.source, c.period, say{own: 1})
	}
	for i, v := range routeRevisions(h.claims) {
		add(h.claims[i].Source, v.possible(), say{possible: 1})
		add(h.claims[i].Source, v.sure(), say{sure: 1})
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	says, silent, sure, doubted := map[sourceID]say{}, 0, 0, 0
	for _, c := range changes {
		was := says[c.source]
		is := say{was.own + c.own, was.possible + c.possible, was.sure + c.sure}
		says[c.source], silent, sure = is, silent+is.silent()-was.silent(), sure+is.sureOfOwn()-was.sureOfOwn()
		if now := sure * int(bit(silent > 0)); now != doubted && c.at != hop.Forever {
			step := routeStep{ofClaim: true, sure: doubted - now}
			step.Event.Route, step.From, doubted = h.claims[0].Route, c.at, now
			steps = append(steps, step)
		}
	}
	return steps
}

// fleetsMatching returns, if a service is a pattern, the times from some instant on in which each source has had a service that it matches.
func (t *Table) fleetsMatching(pattern hop.ServiceID, from hop.Time) (fleets []claimant) {
	name := t.services.Name(pattern)
	if !strings.Contains(name, api.Wildcard) || t.services.Leased(pattern) {
		return nil
	}
	var all []claimant
	pieces := NewPattern(name)
	for s := range t.routes.byService {
		if pieces.Matches(t.services.Name(s)) {
			all = append(all, t.routes.fleetsOf(s)...)
		}
	}
	slices.SortFunc(all, func(a, b claimant) int { return cmp.Or(cmp.Compare(a.source, b.source), cmp.Compare(a.From, b.From)) })
	for _, c := range all {
		switch last := len(fleets) - 1; {
		case c.within(from, hop.Forever).isEmpty():
		case last >= 0 && fleets[last].source == c.source && c.From <= fleets[last].Until:
			fleets[last].Until = max(fleets[last].Until, c.Until)
		default:
			fleets = append(fleets, c)
		}
	}
	return fleets
}

// fleetChanges returns, in no order, the instants at which dividesFleets may change.
func (h *portHistory) fleetChanges(fleets []claimant) (instants []hop.Time) {
	if len(fleets) == 0 {
		return nil
	}
	for _, c := range slices.Concat(append(slices.Collect(maps.Values(h.claimants)), fleets)...) {
		instants = append(instants, c.From, c.Until)
	}
	return slices.DeleteFunc(instants, func(at hop.Time) bool { return at == hop.Forever })
}

// dividesFleets reports whether a source claims a route of the port at an instant, and one of some fleets does not.
func (h *portHistory) dividesFleets(fleets []claimant, at hop.Time) bool {
	return slices.ContainsFunc(fleets, func(fleet claimant) bool {
		for _, claimants := range h.claimants {
			own := func(c claimant) bool { return c.has(at) && c.source == fleet.source }
			if fleet.has(at) && slices.ContainsFunc(claimants, func(c claimant) bool { return c.has(at) }) && !slices.ContainsFunc(claimants, own) {
				return true
			}
		}
		return false
	})
}

// Fleets returns a text that is equal for services that have the same fleets in each window of [from, to).
func (t *Table) Fleets(s hop.ServiceID, from, to hop.Window) string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var text []byte
	var last []sourceID
	for w := from; w < to; {
		fleets, change := sourcesIn(t.routes.fleetsOf(s), w)
		if !slices.Equal(fleets, last) {
			text = fmt.Append(text, w, fleets)
		}
		last, w = fleets, max(w+1, change.Window())
	}
	return string(text)
}
