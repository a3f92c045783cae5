package query

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/outage"
)

// Calls that get through a virtual IP are seen at its backends, and only the others at the virtual IP. So is an edge whose middlebox has a route to
// one. Invariant: whoever ended at a virtual IP is a possible caller of each service that its port may have led to.

// mayReject reports whether calls that were meant for another service can fail at s: it is a virtual IP or a proxy.
func (p *plan) mayReject(s hop.ServiceID) bool {
	return p.table != nil && (p.table.HasBeenProxy(s) || len(p.table.RouteOwners(s)) > 0 && p.roleOf(s) == hop.Plain)
}

// isVirtualIP reports whether a plain service has had routes.
func (p *plan) isVirtualIP(s hop.ServiceID) bool {
	return p.table != nil && len(p.table.RouteOwners(s)) > 0 && p.roleOf(s) == hop.Plain
}

func (p *plan) endsAtVirtualIP(e *shard.Edge) bool {
	return e.Via != "" && !e.Unresolved && e.Failed < e.Flows && p.isVirtualIP(e.Pair.Callee())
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

// asksAbout reports whether an intended path ends at, or passes, a callee that is asked about.
func (p *plan) asksAbout(c intendedPath) bool {
	return p.question.AsksCallee(c.target) || p.passesCallee(c.via) || p.passesCallee(c.virtualIPs)
}

// virtualIPsFor returns those at which some of a reading's rows ended, and those whose routes lead to its callees or to the middleboxes of stopped.
func (r *reading) virtualIPsFor(edges, relays []shard.Edge, stopped []*stops) (virtualIPs []hop.ServiceID) {
	level, seen := r.callees(), map[hop.ServiceID]bool{}
	for _, s := range stopped {
		level = append(level, s.at)
	}
	var ended []hop.ServiceID
	for _, rows := range [...][]shard.Edge{edges, relays} {
		for i := range rows {
			row := &rows[i]
			for n := range row.Via.Len() { // Their relays may have been rejected on the way.
				level = appendNew(level, relayOf(row, n).Callee())
			}
			if row.Failed > 0 || row.Via != "" {
				ended = appendNew(ended, row.Pair.Callee())
			}
		}
	}
	r.eachRelayAhead(func(_ *outage.Ranked, v *outage.Victim) {
		if virtualIP, known := r.idOf(v.RejectedAt); known {
			level = append(level, virtualIP)
		}
	})
	for len(level) > 0 {
		level = slices.DeleteFunc(distinct(level), func(s hop.ServiceID) bool { return seen[s] || s == shard.Any })
		for _, s := range level {
			seen[s], virtualIPs = true, append(virtualIPs, s)
		}
		level = r.routers(level)
	}
	virtualIPs = append(virtualIPs, ended...)
	if !r.listsEveryEdge() {
		r.eachUnmatched(func(e *shard.Edge, _ api.Possibility) { virtualIPs = append(virtualIPs, e.Pair.Callee()) })
		for _, e := range r.lateEdges() {
			virtualIPs = append(virtualIPs, e.Pair.Callee())
		}
	}
	return slices.DeleteFunc(distinct(slices.Compact(virtualIPs)), func(s hop.ServiceID) bool { return !r.isVirtualIP(s) })
}

// followVirtualIPs fills in the reading's beyondVirtualIPs and rejected. Edges and relays are its own, or at least those that failed or have a Via.
func (e *Engine) followVirtualIPs(r *reading, edges, relays []shard.Edge, stopped []*stops, done func()) {
	if r.view == nil || r.empty || r.merged != nil {
		done()
		return
	}
	virtualIPs := r.virtualIPsFor(edges, relays, stopped)
	if len(virtualIPs) == 0 {
		done()
		return
	}
	p := r.between(ends{callees: virtualIPs})
	p.question.Targets, p.question.Ends = true, true
	e.readMore(r, []plan{p}, func(at *reading) {
		t := r.newTargetFinder()
		r.beyondVirtualIPs, r.rejected = uncountedCalls{}, nil
		if !r.listsEveryEdge() {
			at.eachUnmatched(t.followUnmatched)
			for _, row := range at.lateEdges() {
				t.followUnmatched(&row, "")
			}
		}
		failing := map[hop.ServiceID]bool{}
		for i := range relays {
			failing[relays[i].Pair.Callee()] = failing[relays[i].Pair.Callee()] || mayBeListed(relays[i].Count, relays[i].Recent)
		}
		for _, row := range append(at.edges(nil), at.relays()...) {
			if r.question.AsksCaller(row.Pair.Caller()) || row.Relay {
				t.followEdge(&row, failing)
				t.noteRejected(&row)
			}
		}
		e.addArrived(r, t.arrivals, done)
	})
}

// addArrived adds to some of the reading's rejected rows, by their place, the flows of an edge or a relay that got through.
func (e *Engine) addArrived(r *reading, arrivals map[shard.PairPath][]int, done func()) {
	var at ends
	for way := range arrivals {
		at.add(way.Pair)
	}
	e.readBetween(r, at, func(more *reading) {
		rows := map[bool][]shard.Edge{false: more.edges(nil), true: more.relays()}
		for way, places := range arrivals {
			arrived := slices.DeleteFunc(slices.Clone(waysOf(rows[way.Relay], way.Pair)), func(e shard.Edge) bool { return e.Via != way.Via })
			counted := false
			for _, i := range places {
				rejected := &r.rejected[i]
				if !counted && !rejected.Unresolved {
					rejected.Add(served(sumRows(arrived)))
					counted = true
				}
				rejected.Confirmed = rejected.Confirmed || slices.ContainsFunc(arrived, func(e shard.Edge) bool { return e.Confirmed })
			}
		}
		done()
	})
}

// followUnmatched makes a row that no total has a possible call to each of its targets. A late one has no reason.
func (t *targetFinder) followUnmatched(row *shard.Edge, reason api.Possibility) {
	if q := &t.question; !q.AsksCaller(row.Pair.Caller()) || !q.AllCallees() && q.AsksCallee(row.Pair.Callee()) {
		return
	}
	for _, c := range t.intendedPathsOf(row).intendedPaths {
		pair := shard.NewPair(row.Pair.Caller(), c.target)
		if t.markUnseen(pair, reason == ""); reason != "" {
			t.beyondVirtualIPs.add(callOf(&shard.Edge{Pair: pair, Via: c.via}, reason), row.Total)
		}
	}
}

// maxHealthyPast is how many of a virtual IP's backends the whole graph follows an edge to. Past that it takes only those whose relays have failures.
const maxHealthyPast = 8

// followEdge does the same for an edge that a middlebox has taken to a virtual IP.
func (t *targetFinder) followEdge(row *shard.Edge, failing map[hop.ServiceID]bool) {
	q := &t.question
	if row.Relay || !t.endsAtVirtualIP(row) || t.listsEveryEdge() || !q.AllCallees() && t.reaches(row) {
		return
	}
	intendedPaths := t.intendedPathsOf(row).intendedPaths
	for _, c := range intendedPaths {
		if len(intendedPaths) <= maxHealthyPast || !q.AllCallers() || !q.AllCallees() || failing[c.target] {
			onward := shard.Edge{Pair: shard.NewPair(row.Pair.Caller(), c.target), Via: c.via}
			t.beyondVirtualIPs.add(callOf(&onward, api.Unresolved), served(row.Counts).Total)
		}
	}
}

// noteRejected adds the failures of a row to the reading's rejected, for each of its targets. Where those are in doubt, no flows that got through dilute them.
func (t *targetFinder) noteRejected(row *shard.Edge) {
	if row.Failed == 0 {
		return
	}
	meant := t.intendedPathsOf(row)
	for i, c := range meant.intendedPaths {
		if i > 0 && c.target == meant.intendedPaths[i-1].target || meant.uncertain && len(meant.intendedPaths) > maxHealthyPast && t.question.AllCallees() {
			continue
		}
		rejected := *row
		rejected.Pair, rejected.Via, rejected.Target = shard.NewPair(row.Pair.Caller(), c.target), row.Via+collapse.NewVia(row.Pair.Callee()), ""
		arrival := shard.PairPath{Pair: rejected.Pair, Via: c.via, Relay: row.Relay}
		if row.Relay && c.via != "" {
			arrival.Pair, arrival.Via = shard.NewPair(row.Pair.Caller(), c.via.At(0)), ""
		}
		rejected.Unresolved = meant.uncertain || t.hasTwinPorts(row, arrival.Pair.Callee())
		t.arrivals[arrival], t.rejected = append(t.arrivals[arrival], len(t.rejected)), append(t.rejected, rejected)
	}
}

// hasTwinPorts reports whether a row's virtual IP led to a backend by several ports as it last failed. The flows that got through may all have been for another.
func (p *plan) hasTwinPorts(row *shard.Edge, backend hop.ServiceID) bool {
	routes, _ := p.table.RoutesIn(row.Pair.Callee(), 0, row.LastFailed)
	routes = slices.DeleteFunc(slices.Clone(routes), func(r lease.WindowRoute) bool { return r.Backend != backend })
	return len(routes) > 1 && routes[0].Port != routes[len(routes)-1].Port
}

// intendedPathsOf returns those beyond a row's virtual IP that the question is about. It is uncertain if the row's calls need not take them all.
func (t *targetFinder) intendedPathsOf(row *shard.Edge) candidate {
	key := shard.Edge{Pair: shard.NewPair(0, row.Pair.Callee()), Via: row.Via, Target: row.Target} // A virtual IP may have thousands of backends, and as many callers.
	key.First, key.Last = row.First, row.Last
	one, known := t.intendedPaths[key]
	if !known {
		passed, _ := row.Target.Unpack(row.Pair.Callee())
		all := t.candidatesOf(row).after(row.Via, passed...)
		one = all.joined()
		one.uncertain = one.uncertain || len(all) > 1
		one.intendedPaths = slices.DeleteFunc(one.intendedPaths, func(c intendedPath) bool { return c.virtualIPs == "" || !t.asksAbout(c) })
		t.intendedPaths[key] = one
	}
	if !t.affords(candidates{one}) {
		return candidate{}
	}
	return one
}

// virtualIPOf returns the pair of a rejected row's caller and its virtual IP.
func virtualIPOf(e *shard.Edge) shard.Pair {
	return shard.NewPair(e.Pair.Caller(), e.Via.At(e.Via.Len()-1))
}
