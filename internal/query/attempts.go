package query

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// An attempt is some flows of an edge or a relay, all of which have the same candidates.
type attempt struct {
	shard.Edge
	candidates candidates // Nil until they have been found.
	ways       []course   // Those of all the candidates, once it is in an attemptIndex.
}

// arrived reports whether the flows were meant for the service at which they ended.
func (a *attempt) arrived() bool {
	return len(a.candidates) == 1 && slices.Equal(a.candidates[0].courses, []course{{via: a.Via, target: a.Pair.Callee()}})
}

// mayReject reports whether calls that were meant for another service can fail at s: it is a front or a proxy.
func (p *plan) mayReject(s hop.ServiceID) bool {
	return p.table != nil && (p.table.HasBeenProxy(s) || len(p.table.RouteOwners(s)) > 0 && p.roleOf(s) == hop.Plain)
}

// roleOf returns a service's role as the range ends. A front's is hop.Plain.
func (p *plan) roleOf(s hop.ServiceID) hop.Role {
	return p.table.MiddleboxRoutes(p.question.To - 1).Role(s)
}

// An attemptReader gathers the attempts that ended at some services, in the range of a reading. It reads each service once.
type attemptReader struct {
	*Engine
	r             *reading
	finder        targetFinder
	attempts      []attempt
	unmatched     []unmatchedRow
	edges, relays []shard.Edge // The question's own, in order, or at least those that failed.
	// confirmed has the ways of the range and the hour before, and says whether a settled window had each.
	confirmed map[shard.Way]bool
	// walked has the services whose fronts and proxies have been sought, and read those whose attempts have.
	walked, read map[hop.ServiceID]bool
	// failsAtMainPorts has the proxies that findMainPorts has found.
	failsAtMainPorts map[hop.ServiceID]bool
}

func (e *Engine) newAttemptReader(r *reading) *attemptReader {
	return &attemptReader{
		Engine: e, r: r, confirmed: map[shard.Way]bool{}, walked: map[hop.ServiceID]bool{}, read: map[hop.ServiceID]bool{},
		finder: targetFinder{reading: r, proxies: map[hop.ServiceID][]relaying{}, pasts: map[hop.ServiceID]*proxyPast{}, periods: map[entry][]targetPeriod{}, machines: map[string]hop.ServiceID{}},
	}
}

// take returns those of some services that a set lacks, and adds them to it.
func take(set map[hop.ServiceID]bool, services []hop.ServiceID) (added []hop.ServiceID) {
	for _, s := range services {
		if !set[s] && s != hop.Unattributed {
			set[s], added = true, append(added, s)
		}
	}
	return added
}

// routers returns the services that have had a route to one of some backends.
func (p *plan) routers(backends []hop.ServiceID) (routers []hop.ServiceID) {
	for _, s := range p.table.Routers(backends) {
		if name := p.names.Name(s); p.isPattern(name, s) {
			routers = append(routers, p.matching(name)...)
		} else {
			routers = append(routers, s)
		}
	}
	return routers
}

// readUpstream reads the attempts at places, and at all fronts and proxies that lead to targets or to the
// middleboxes of stopped. It walks back by routes, by proxies' backends, and by the relays of the range and the hour before.
func (a *attemptReader) readUpstream(targets, places []hop.ServiceID, stopped []*stops, done func()) {
	for _, s := range stopped {
		a.walked[s.at] = true
		targets = append(append(targets, s.relayers...), a.r.upstream([]hop.ServiceID{s.at})...)
		if len(s.callers.ids)+len(s.relayers) > 0 && a.r.mayReject(s.at) {
			places = append(places, s.at)
		}
	}
	var middleboxes []hop.ServiceID
	for targets = take(a.walked, targets); len(targets) > 0; targets = take(a.walked, a.r.upstream(targets)) {
		for _, s := range targets {
			if a.r.roleOf(s) == hop.Plain {
				places = append(places, s)
			} else { // A gateway may have most of the fleet's flows, so all questions share its stops.
				middleboxes = append(middleboxes, s)
			}
		}
	}
	a.readAttempts(places, func() {
		var relayers []hop.ServiceID
		for way := range a.confirmed {
			if way.Relay && a.walked[way.Pair.Callee()] && !a.walked[way.Pair.Caller()] {
				relayers = append(relayers, way.Pair.Caller())
			}
		}
		if middleboxes = union([][]hop.ServiceID{middleboxes, relayers}); len(middleboxes) == 0 {
			done()
			return
		}
		a.readEachStops(a.r, middleboxes, func(stopped []*stops) { a.readUpstream(nil, nil, stopped, done) })
	})
}

// byTarget returns the plan for the edges and relays that end at some places, with their targets.
func (p plan) byTarget(places []hop.ServiceID) plan {
	p = p.between(ends{callees: places})
	p.question.Targets, p.question.Ends = true, true
	return p
}

func (a *attemptReader) readAttempts(places []hop.ServiceID, done func()) {
	if places = take(a.read, places); len(places) == 0 {
		done()
		return
	}
	p := a.r.byTarget(places)
	p.question.Quiet = true
	a.readMore(a.r, []plan{p}, func(at *reading) {
		note := func(way shard.Way, confirmed bool) { a.confirmed[way] = a.confirmed[way] || confirmed }
		rows := append(at.edges(nil), at.relays()...)
		for _, row := range rows {
			note(row.Way(), row.Confirmed)
		}
		at.eachUnmatched(func(e *shard.Edge, reason api.Possibility) {
			a.unmatched = append(a.unmatched, unmatchedRow{*e, reason})
		})
		for _, row := range at.lateEdges() {
			a.unmatched = append(a.unmatched, unmatchedRow{Edge: row})
		}
		for i := range at.parts {
			part := &at.parts[i]
			for _, way := range slices.Concat(part.Vouched, part.VouchedRelays) {
				note(way, true)
			}
			for n, s := range slices.Concat(part.Earlier, part.EarlierRelays) {
				note(shard.Way{Pair: s.Pair, Via: s.Via, Relay: n >= len(part.Earlier)}, s.Confirmed)
			}
		}
		for _, row := range a.withOwn(rows, places) {
			a.attempts = append(a.attempts, attempt{Edge: row})
		}
		done()
	})
}

// readAlong reads all attempts that may have been meant to go by some courses.
func (a *attemptReader) readAlong(edges, relays []course, done func()) {
	var targets, firsts []hop.ServiceID
	for _, c := range slices.Concat(edges, relays) {
		targets = append(targets, c.target)
	}
	for _, c := range relays {
		firsts = append(firsts, c.wayOf(0, true).Pair.Callee())
	}
	a.readUpstream(targets, append(firsts, targets...), nil, done)
}

// wayOf returns the way of a caller's edge, or of its relay, that gets through by the course.
func (c course) wayOf(caller hop.ServiceID, relay bool) shard.Way {
	if relay && c.via != "" {
		return shard.Way{Pair: shard.NewPair(caller, c.via.At(0)), Relay: true}
	}
	return shard.Way{Pair: shard.NewPair(caller, c.target), Via: c.via, Relay: relay}
}

// isKnownAt reports whether a row's caller has a confirmed way to one of a candidate's targets.
func (a *attemptReader) isKnownAt(row *shard.Edge, c candidate) bool {
	return slices.ContainsFunc(c.courses, func(c course) bool { return a.confirmed[c.wayOf(row.Pair.Caller(), row.Relay)] })
}

// findCandidates gives the wanted attempts their candidates. If those changed between an
// attempt's first and last windows, it is read again, and becomes one attempt for each period.
func (a *attemptReader) findCandidates(wanted func(*shard.Edge) bool, done func()) {
	periods := map[int][]targetPeriod{}
	for i := range a.attempts {
		if row := &a.attempts[i]; row.candidates == nil && wanted(&row.Edge) {
			if _, end := row.Target.Unpack(row.Pair.Callee()); row.Target.Final() {
				*row = newAttempt(row.Edge, arrivedAt(end.Party.Service()))
			} else {
				periods[i] = a.finder.periodsOf(lastEntry(&row.Edge))
			}
		}
	}
	if len(a.finder.unread) > 0 {
		a.readProxies(a.r, &a.finder, func() { a.findCandidates(wanted, done) })
		return
	}
	cut, kept := []cutRow(nil), a.attempts[:0]
	for i, row := range a.attempts {
		during := slices.DeleteFunc(slices.Clone(periods[i]), func(p targetPeriod) bool { return p.to <= row.First || p.from > row.Last })
		switch {
		case len(during) == 0:
			kept = append(kept, row)
		case slices.ContainsFunc(during, func(p targetPeriod) bool { return !a.r.affords(p.candidates) }):
			a.attempts = nil
			done()
			return
		case len(during) == 1:
			kept = append(kept, newAttempt(row.Edge, during[0].candidates))
		default:
			cut = append(cut, cutRow{row.Edge, during})
		}
	}
	a.attempts = kept
	a.readPieces(cut, done)
}

// newAttempt takes the candidates beyond the end of a row's Target. A loop has none, and leads nowhere.
func newAttempt(row shard.Edge, beyond candidates) attempt {
	passed, _ := row.Target.Unpack(row.Pair.Callee())
	if len(beyond) == 0 {
		passed, beyond = nil, arrivedAt(row.Pair.Callee())
	}
	return attempt{Edge: row, candidates: beyond.after(row.Via, passed...)}
}
