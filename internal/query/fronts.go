package query

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/ingest/join"
)

// A front leads to a backend in the windows of a stretch.
type front struct {
	stretch
	backend hop.ServiceID
	// machine means that it is named by a pattern: a port that many machines open.
	machine bool
	port    uint16
}

// A stretch is the windows [from, to).
type stretch struct{ from, to hop.Window }

// fronts has those of each service.
type fronts map[hop.ServiceID][]front

// callees returns the services asked about, or none if the question is about all.
func (p *plan) callees() []hop.ServiceID {
	if p.question.Callee != shard.Any {
		return []hop.ServiceID{p.question.Callee}
	}
	return p.question.Callees.Members()
}

// fronts returns those of some backends. It leaves out a window in which a route changes, as following does.
func (p *plan) fronts(backends []hop.ServiceID) fronts {
	q, found, machines := &p.question, fronts{}, map[hop.ServiceID][]hop.ServiceID{}
	if p.view == nil || p.empty {
		return found
	}
	for _, backend := range backends {
		if backend == hop.Unattributed {
			continue
		}
		for _, route := range p.table.Fronts(backend, q.From.Start(), q.To.Start()) {
			f := front{stretch{max(q.From, (route.From-1).Window()+1), min(q.To, route.Until.Window())}, backend, false, route.Port}
			f.from, f.to = shard.RetentionOf(p.view).Cover(f.from.Start(), f.to.Start())
			services := []hop.ServiceID{route.Service}
			if name := p.names.Name(route.Service); p.isPattern(name, route.Service) {
				if _, known := machines[route.Service]; !known {
					machines[route.Service] = p.matching(name)
				}
				services, f.machine = machines[route.Service], true
			}
			for _, s := range services {
				if f.from < f.to {
					found[s] = append(found[s], f)
				}
			}
		}
	}
	return found
}

// frontsOnTheWay returns the fronts of the callees, of their proxies, and of all that some edges and relays are relayed to.
func (p *plan) frontsOnTheWay(proxies []hop.ServiceID, edges, relays []shard.Edge) fronts {
	relayed := map[hop.ServiceID]bool{}
	for n := range edges {
		for i := range edges[n].Via.Len() {
			relayed[relayOf(&edges[n], i).Callee()] = true
		}
	}
	for i := range relays {
		relayed[relays[i].Pair.Callee()] = true
	}
	all := p.fronts(union([][]hop.ServiceID{p.callees(), proxies, slices.Collect(maps.Keys(relayed))}))
	// A front that is asked about has its rows already, and they lack only the callers behind its relays.
	maps.DeleteFunc(all, func(s hop.ServiceID, list []front) bool {
		return p.question.AsksCallee(s) && !slices.ContainsFunc(list, func(at front) bool { return relayed[at.backend] })
	})
	return all
}

// byStretch lists each service once for each of its windows, however many routes it has there.
func (all fronts) byStretch() map[stretch][]hop.ServiceID {
	services := map[stretch][]hop.ServiceID{}
	for s, list := range all {
		slices.SortStableFunc(list, func(a, b front) int { return cmp.Compare(a.from, b.from) })
		joined := list[0].stretch
		for _, f := range list {
			if f.from > joined.to {
				services[joined], joined = append(services[joined], s), f.stretch
			}
			joined.to = max(joined.to, f.to)
		}
		services[joined] = append(services[joined], s)
	}
	return services
}

// findRejected passes on the failures at some fronts. A call that reaches a backend is seen to end
// there, but one that is rejected for want of any ends at the front. So each is judged with its
// caller's flows to that backend, and a relay carries the edges that go there.
//
// Hops to machines have no port. So their failures count only while the backend had no ready
// workloads, unless raw flows show other ports.
func (e *Engine) findRejected(r *reading, all fronts, done func([]failure)) {
	e.readFronts(r, maps.Clone(all), func(at *reading) {
		edges, relays := at.edges(nil), at.relays()
		rows := slices.DeleteFunc(slices.Clone(edges), func(e shard.Edge) bool { return r.question.AsksCallee(e.Pair.Callee()) })
		var backends []hop.ServiceID
		for _, row := range slices.Concat(rows, relays) {
			if row.Failed > 0 {
				backends = append(backends, all.backendsIn(r, row.Pair.Callee(), row.LastFailed)...)
			}
		}
		e.readBetween(r, ends{callees: backends}, func(calls *reading) {
			all.vouch(calls.confirmedWays(), rows, relays)
			through := slices.DeleteFunc(calls.edges(nil), func(e shard.Edge) bool { return len(all[e.Pair.Callee()]) > 0 })
			found := all.judge(r, appendFailures(nil, relays), calls.relays())
			carried := slices.Concat(edges, through)
			e.findBehind(r, found, carried, func() {
				r.markOwn(found, carriersOf(carried))
				e.keepOnPorts(r, append(found, all.judge(r, appendFailures(nil, rows), through)...), all, done)
			})
		})
	})
}

// judge gives each failure at a front its backends, and the flows among some calls that got through
// to them. It returns those that are still failing.
func (all fronts) judge(r *reading, found []failure, calls []shard.Edge) []failure {
	served := map[shard.Pair][]shard.Edge{}
	for _, c := range calls {
		c.Count, c.Recent = hop.Count{Flows: c.Flows - c.Failed}, hop.Count{Flows: c.Recent.Flows - c.Recent.Failed}
		c.FirstFailed, c.LastFailed, c.Windows[1] = 0, 0, 0
		if c.Flows == 0 {
			continue
		}
		for _, way := range waysAlong(c.Way()) {
			served[way.Pair] = append(served[way.Pair], c)
		}
	}
	for i := range found {
		f := &found[i]
		f.front, f.next = true, all.backendsIn(r, f.Pair.Callee(), f.LastFailed)
		for _, backend := range f.next {
			for _, c := range served[shard.NewPair(f.Pair.Caller(), backend)] {
				if c.Confirmed == f.Confirmed && !slices.Contains(f.served, c) {
					f.served = append(f.served, c)
					f.Add(c.Counts)
				}
			}
		}
	}
	return slices.DeleteFunc(found, func(f failure) bool { return len(f.next) == 0 || !isListed(f.Count, f.Recent) })
}

// waysAlong returns a way, and its beginnings up to each of its middleboxes.
func waysAlong(w shard.Way) []shard.Way {
	ways := []shard.Way{w}
	var passed []hop.ServiceID
	for i := range w.Via.Len() {
		ways = append(ways, shard.Way{Pair: shard.NewPair(w.Pair.Caller(), w.Via.At(i)), Via: collapse.NewVia(passed...)})
		passed = append(passed, w.Via.At(i))
	}
	return ways
}

// readFronts reads each front in its own windows. Where those differ, a reading of the whole range
// first leaves out the fronts that have no failures.
func (e *Engine) readFronts(r *reading, all fronts, done func(*reading)) {
	read := func() {
		services := all.byStretch()
		stretches := slices.SortedFunc(maps.Keys(services), func(a, b stretch) int { return cmp.Or(cmp.Compare(b.to, a.to), cmp.Compare(a.from, b.from)) })
		if len(stretches) > maxPieces {
			r.miss(errors.New("calls failed at too many fronts whose routes changed in the range; ask about a shorter one, or fewer services"))
		}
		var plans []plan
		for _, s := range head(stretches, maxPieces) {
			plans = append(plans, r.between(ends{callees: services[s]}).during(s))
		}
		e.readMore(r, plans, done)
	}
	if len(all.byStretch()) <= 1 {
		read()
		return
	}
	e.readBetween(r, ends{callees: slices.Collect(maps.Keys(all))}, func(whole *reading) {
		failing := map[hop.ServiceID]bool{}
		for _, row := range append(whole.edges(nil), whole.relays()...) {
			failing[row.Pair.Callee()] = failing[row.Pair.Callee()] || row.Failed > 0
		}
		maps.DeleteFunc(all, func(s hop.ServiceID, _ []front) bool { return !failing[s] })
		read()
	})
}

// backendsIn returns the services that a call rejected at s in a window was meant for.
func (all fronts) backendsIn(r *reading, s hop.ServiceID, w hop.Window) (backends []hop.ServiceID) {
	for _, at := range all[s] {
		if at.from <= w && w < at.to && (!at.machine || r.table.UnreadyIn(at.backend, w.Start(), w.End())) {
			backends = append(backends, at.backend)
		}
	}
	return union([][]hop.ServiceID{backends})
}

// vouch confirms the failing calls to a front of those who are known to call its backend.
// Their own way is new, since calls end there only when they fail.
func (all fronts) vouch(confirmed map[shard.Way]bool, lists ...[]shard.Edge) {
	known := map[shard.Way]bool{}
	for way, sure := range confirmed {
		for _, part := range waysAlong(way) {
			known[part] = known[part] || sure
		}
	}
	for _, list := range lists {
		for i := range list {
			row := &list[i]
			row.Confirmed = row.Confirmed || row.Failed > 0 && slices.ContainsFunc(all[row.Pair.Callee()], func(at front) bool {
				return known[shard.Way{Pair: shard.NewPair(row.Pair.Caller(), at.backend), Via: row.Via, Relay: row.Relay}]
			})
		}
	}
}

// confirmedWays has those of a reading that has open windows, with or without flows in its range.
func (r *reading) confirmedWays() map[shard.Way]bool {
	known := map[shard.Way]bool{}
	for _, e := range append(r.edges(nil), r.relays()...) {
		known[e.Way()] = known[e.Way()] || e.Confirmed
	}
	for i := range r.parts {
		for _, way := range slices.Concat(r.parts[i].Vouched, r.parts[i].VouchedRelays) {
			known[way] = true
		}
	}
	return known
}

// isPattern reports whether a name that has an id stands for other services.
func (p *plan) isPattern(name string, id hop.ServiceID) bool {
	return strings.Contains(name, api.Wildcard) && !p.names.Leased(id)
}

// keepOnPorts drops the failures at machines whose failed flows are all on other ports.
func (e *Engine) keepOnPorts(r *reading, found []failure, all fronts, done func([]failure)) {
	var hops []shard.Hop
	var ports []uint16
	for i := range found {
		f, at := &found[i], all[found[i].Pair.Callee()]
		if slices.ContainsFunc(at, func(at front) bool { return !at.machine }) {
			continue
		}
		roles := []hop.Role{hop.Plain}
		if f.Relay {
			roles = []hop.Role{hop.Proxy, hop.Gateway}
		}
		for _, role := range roles {
			h := shard.Hop{Key: hop.NewKey(hop.NewParty(f.Pair.Caller(), role), hop.NewParty(f.Pair.Callee(), hop.Plain), 0)}
			h.First, h.Last = f.FirstFailed, f.LastFailed
			hops = append(hops, h)
		}
		for _, at := range at {
			ports = append(ports, at.port)
		}
	}
	ports = union([][]uint16{ports})
	e.sample(hops, join.SampleQuery{Limit: len(hops) * (len(ports) + 1), FailedOn: ports}, func(samples join.Samples, err error) {
		onPort := map[shard.Pair]bool{}
		for _, s := range samples.Flows {
			if pair := shard.NewPair(s.Hop.Caller().Service(), s.Hop.Callee().Service()); s.Flow.Failed {
				onPort[pair] = onPort[pair] || slices.ContainsFunc(all[pair.Callee()], func(at front) bool { return at.port == s.Flow.DstPort })
			}
		}
		whole := err == nil && !samples.Truncated
		done(slices.DeleteFunc(found, func(f failure) bool {
			on, sampled := onPort[f.Pair]
			r.portsUnknown = r.portsUnknown || !whole && !on
			return whole && sampled && !on
		}))
	})
}
