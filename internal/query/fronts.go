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
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A front leads to a backend in the windows of a stretch.
type front struct {
	stretch
	backend hop.ServiceID
	// machine means that it is named by a pattern: a port that many machines open.
	machine           bool
	port, backendPort uint16
	// unseen means that nothing shows a failure to be on this port and not another. It is then not followed past a gateway.
	unseen bool
}

// A stretch is the windows [from, to).
type stretch struct{ from, to hop.Window }

func (s stretch) has(w hop.Window) bool { return s.from <= w && w < s.to }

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
			f := front{stretch: stretch{max(q.From, (route.From-1).Window()+1), min(q.To, route.Until.Window())}, backend: backend, port: route.Port, backendPort: route.BackendPort}
			f.from, f.to = shard.RetentionOf(p.view).Cover(f.from.Start(), f.to.Start())
			services := []hop.ServiceID{route.Service}
			if name := p.names.Name(route.Service); p.isPattern(name, route.Service) {
				if _, known := machines[route.Service]; !known {
					machines[route.Service] = p.matching(name)
				}
				services, f.machine = machines[route.Service], true
			}
			for _, s := range services {
				if f.from < f.to && s != backend {
					found[s] = append(found[s], f)
				}
			}
		}
	}
	return found
}

// frontsOnTheWay returns the fronts that bear on a question: those of the callees, of the middleboxes that lead to
// them, and of all that its edges and relays are relayed to. Own has the fronts at which its own rows end, and
// those come with all their routes.
func (p *plan) frontsOnTheWay(middleboxes, proxies []hop.ServiceID, edges, relays []shard.Edge) (all fronts, own map[hop.ServiceID][]hop.ServiceID) {
	if p.view == nil || p.empty {
		return fronts{}, nil
	}
	relayed, ends := map[hop.ServiceID]bool{}, map[hop.ServiceID]bool{}
	for _, rows := range [...][]shard.Edge{edges, relays} {
		for n := range rows {
			row := &rows[n]
			if row.Failed > 0 || row.Via.Len() > 0 {
				ends[row.Pair.Callee()] = true
			}
			if row.Relay {
				relayed[row.Pair.Callee()] = true
			}
			for i := range row.Via.Len() {
				relayed[relayOf(row, i).Callee()] = true
			}
		}
	}
	own = p.table.Backends(slices.Collect(maps.Keys(ends)))
	backends := union(append(slices.Collect(maps.Values(own)), p.callees(), proxies, slices.Collect(maps.Keys(relayed))))
	all = p.fronts(backends)
	// Any other front that is asked about lacks only the callers behind its relays.
	maps.DeleteFunc(all, func(s hop.ServiceID, list []front) bool {
		return p.question.AsksCallee(s) && own[s] == nil && !slices.ContainsFunc(list, func(at front) bool { return relayed[at.backend] })
	})
	p.addGateways(all, middleboxes, backends, own)
	return all, own
}

// addGateways adds the fronts of the gateways that lead towards the callees, in the windows in which their routes do. One
// may have relayed nothing for hours, since its front rejects all. All has the fronts of known, in all their windows.
func (p *plan) addGateways(all fronts, middleboxes, known []hop.ServiceID, own map[hop.ServiceID][]hop.ServiceID) {
	if p.question.AllCallees() {
		return
	}
	onward := onwardRoutes{plan: p, spans: map[hop.ServiceID][]lease.RouteSpan{}, leads: func(s hop.ServiceID) bool {
		return p.question.AsksCallee(s) || slices.Contains(middleboxes, s) || all[s] != nil
	}}
	for _, gateway := range p.withGateways(middleboxes, all) {
		had := slices.Contains(known, gateway)
		if had && p.roleOf(gateway) != hop.Gateway {
			continue
		}
		for s, list := range p.fronts([]hop.ServiceID{gateway}) {
			if had && (own[s] != nil || p.question.AsksCallee(s)) {
				continue
			}
			for _, at := range list {
				stretches := onward.leading(at.stretch, at.backendPort, gateway)
				if had && len(stretches) > 0 {
					all[s] = slices.DeleteFunc(all[s], func(whole front) bool { return whole == at })
				}
				for _, at.stretch = range stretches {
					all[s] = append(all[s], at)
				}
			}
		}
	}
}

// withGateways returns some middleboxes, and the gateways that have had routes towards them, some fronts or the callees.
func (p *plan) withGateways(middleboxes []hop.ServiceID, all fronts) []hop.ServiceID {
	gateways := slices.Clone(middleboxes)
	for queue := slices.Concat(p.callees(), middleboxes, slices.Sorted(maps.Keys(all))); len(queue) > 0; queue = queue[1:] {
		for _, s := range p.table.Routers(queue[0]) {
			if !slices.Contains(gateways, s) && !p.question.AsksCallee(s) && p.roleOf(s) == hop.Gateway {
				gateways, queue = append(gateways, s), append(queue, s)
			}
		}
	}
	return gateways
}

// onwardRoutes follows gateways' routes to the services for which leads is true.
type onwardRoutes struct {
	*plan
	leads func(hop.ServiceID) bool
	spans map[hop.ServiceID][]lease.RouteSpan
}

// leading returns the parts of a stretch in which a port of the last gateway of a path leads to one of those.
func (o onwardRoutes) leading(in stretch, port uint16, path ...hop.ServiceID) (parts []stretch) {
	gateway := path[len(path)-1]
	spans, read := o.spans[gateway]
	if !read {
		spans = o.table.RouteHistory(gateway, o.question.From.Start(), o.question.To.Start())
		o.spans[gateway] = spans
	}
	for i, route := range spans {
		if route.Port != port || route.Backend == hop.Unattributed || slices.Contains(path, route.Backend) {
			continue
		}
		part := stretch{max(in.from, (route.From-1).Window()+1), in.to}
		if i+1 < len(spans) && spans[i+1].Port == port {
			part.to = min(part.to, spans[i+1].From.Window())
		}
		if part.from >= part.to {
			continue
		}
		part.from, part.to = shard.RetentionOf(o.view).Cover(part.from.Start(), part.to.Start())
		var further []stretch
		if !o.question.AsksCallee(route.Backend) && o.roleOf(route.Backend) == hop.Gateway {
			further = o.leading(part, route.BackendPort, append(slices.Clip(path), route.Backend)...)
		}
		if parts = append(parts, further...); len(further) == 0 && o.leads(route.Backend) {
			parts = append(parts, part)
		}
	}
	return parts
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

// findRejected passes on the failures at some fronts, and those at their backends that are failing only together
// with them. A call that reaches a backend is seen to end there, but one that is rejected for want of any ends at
// the front. So each is judged with its caller's other calls to that backend, and a relay carries the edges that go there.
func (e *Engine) findRejected(r *reading, all fronts, own map[hop.ServiceID][]hop.ServiceID, done func([]failure)) {
	wanted := maps.Clone(all)
	for s := range own {
		if wanted[s] != nil { // They may take the place of the question's own rows, which are of the whole range.
			wanted[s] = []front{{stretch: stretch{r.question.From, r.question.To}}}
		}
	}
	e.readFronts(r, wanted, func(edges, relays []shard.Edge) {
		failed := slices.DeleteFunc(slices.Concat(edges, relays), func(row shard.Edge) bool { return row.Failed == 0 })
		if len(failed) == 0 {
			done(nil)
			return
		}
		around := r.withOtherBackends(all, failed)
		var backends []hop.ServiceID
		for i := range failed {
			backends = append(backends, around.backendsIn(r, failed[i].Pair.Callee(), failed[i].LastFailed)...)
		}
		e.readCalls(r, backends, failed, func(calls *reading, byPort portCounts) {
			known, through := calls.knownWays(), calls.edges(nil)
			beyond := slices.Concat(through, calls.relays())
			judge := func(ports portsSeen, edges, relays []shard.Edge) (found, failing []failure) {
				around.vouch(r, known, ports, edges, relays)
				found = appendFailures(appendFailures(nil, relays), edges)
				for i := range found {
					around.route(r, &found[i], ports)
				}
				return found, all.judge(r, found, beyond, byPort)
			}
			// A first verdict, for every port, says whose ports are worth a search.
			unsure, suspect := judge(nil, slices.Clone(edges), slices.Clone(relays))
			e.findPorts(r, unsure, suspect, func(ports portsSeen) {
				_, found := judge(ports, edges, relays)
				relayed := slices.DeleteFunc(slices.Clone(found), func(f failure) bool { return !f.Relay })
				carried := slices.Concat(edges, slices.DeleteFunc(through, func(e shard.Edge) bool { return len(all[e.Pair.Callee()]) > 0 }))
				e.findBehind(r, relayed, carried, func() {
					r.markOwn(relayed, carriersOf(carried))
					done(append(relayed, slices.DeleteFunc(found, func(f failure) bool { return f.Relay })...))
				})
			})
		})
	})
}

// portCounts has the flows of some relays into gateways that did not fail, by port.
type portCounts map[shard.Pair]map[uint16]sum

// readCalls reads the calls to some backends. For those that are gateways it also reads the hops of the middleboxes whose
// relays are among failed. Edges can't stand for those: they count first hops, and a middlebox may pool connections.
func (e *Engine) readCalls(r *reading, backends []hop.ServiceID, failed []shard.Edge, done func(*reading, portCounts)) {
	into := ends{callees: slices.DeleteFunc(union([][]hop.ServiceID{backends}), func(s hop.ServiceID) bool { return r.roleOf(s) != hop.Gateway })}
	for i := range failed {
		if failed[i].Relay {
			into.callers = append(into.callers, failed[i].Pair.Caller())
		}
	}
	var plans []plan
	if len(into.callers) > 0 && len(into.callees) > 0 {
		p := r.between(into)
		p.question.Kind = shard.Hops
		plans = []plan{p, p.during(stretch{p.question.Recent, p.question.To})}
	}
	e.readEach(r, plans, func(readings []*reading) {
		byPort := portCounts{}
		for i, at := range readings {
			for _, h := range slices.Concat(collect(at.parts, func(p *shard.Part) []shard.Hop { return p.Hops })...) {
				if h.Key.Caller().Role() == hop.Plain || h.Key.Callee().Role() != hop.Gateway {
					continue
				}
				pair := shard.NewPair(h.Key.Caller().Service(), h.Key.Callee().Service())
				if byPort[pair] == nil {
					byPort[pair] = map[uint16]sum{}
				}
				good := byPort[pair][h.Key.Port()]
				[...]*hop.Count{&good.all, &good.recent}[i].Flows += h.Flows - h.Failed
				byPort[pair][h.Key.Port()] = good
			}
		}
		e.readBetween(r, ends{callees: backends}, func(calls *reading) { done(calls, byPort) })
	})
}

// withOtherBackends returns the fronts of some rows with all their routes, so that no verdict depends on which backend is asked about.
func (p *plan) withOtherBackends(all fronts, rows []shard.Edge) fronts {
	var services []hop.ServiceID
	for i := range rows {
		services = append(services, rows[i].Pair.Callee())
	}
	services = union([][]hop.ServiceID{services})
	around := p.fronts(union(slices.Collect(maps.Values(p.table.Backends(services)))))
	for _, s := range services {
		for _, at := range all[s] {
			if !slices.Contains(around[s], at) {
				around[s] = append(around[s], at)
			}
		}
	}
	return around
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

// readFronts passes on the sorted edges and relays into each front in its own windows. Where those differ, a reading of
// the whole range comes first. It is enough for a front unless some row failed both in those windows and outside them.
func (e *Engine) readFronts(r *reading, all fronts, done func(edges, relays []shard.Edge)) {
	read := func(edges, relays []shard.Edge) {
		services := all.byStretch()
		stretches := slices.SortedFunc(maps.Keys(services), func(a, b stretch) int { return cmp.Or(cmp.Compare(b.to, a.to), cmp.Compare(a.from, b.from)) })
		if len(stretches) > maxPieces {
			r.miss(errors.New("calls failed at too many fronts whose routes changed in the range; ask about a shorter one, or fewer services"))
		}
		var plans []plan
		for _, s := range head(stretches, maxPieces) {
			plans = append(plans, r.between(ends{callees: services[s]}).during(s))
		}
		sorted := func(rows, more []shard.Edge) []shard.Edge {
			rows = append(rows, more...)
			slices.SortFunc(rows, func(a, b shard.Edge) int { return a.Compare(&b) })
			return rows
		}
		e.readMore(r, plans, func(at *reading) { done(sorted(edges, at.edges(nil)), sorted(relays, at.relays())) })
	}
	services := all.byStretch()
	if len(services) <= 1 {
		read(nil, nil)
		return
	}
	e.readBetween(r, ends{callees: slices.Collect(maps.Keys(all))}, func(whole *reading) {
		stretches := map[hop.ServiceID][]stretch{}
		for in, list := range services {
			for _, s := range list {
				stretches[s] = append(stretches[s], in)
			}
		}
		edges, relays, cut := whole.edges(nil), whole.relays(), map[hop.ServiceID]bool{}
		outside := func(row shard.Edge) bool {
			return !slices.ContainsFunc(stretches[row.Pair.Callee()], func(in stretch) bool { return row.First < in.to && row.Last >= in.from })
		}
		for _, row := range slices.Concat(edges, relays) {
			for _, in := range stretches[row.Pair.Callee()] {
				if row.Failed > 0 && row.FirstFailed < in.to && row.LastFailed >= in.from && (!in.has(row.FirstFailed) || !in.has(row.LastFailed)) {
					cut[row.Pair.Callee()] = true
				}
			}
		}
		maps.DeleteFunc(all, func(s hop.ServiceID, _ []front) bool { return !cut[s] })
		needless := func(row shard.Edge) bool { return cut[row.Pair.Callee()] || outside(row) }
		read(slices.DeleteFunc(edges, needless), slices.DeleteFunc(relays, needless))
	})
}

// routesIn returns the routes by which a call rejected at s in a window may have been meant to go.
//
// Hops to machines have no port. So their failures count only while the backend had no ready workloads.
func (all fronts) routesIn(r *reading, s hop.ServiceID, w hop.Window) (routes []front) {
	for _, at := range all[s] {
		if at.has(w) && (!at.machine || r.table.UnreadyIn(at.backend, w.Start(), w.End())) {
			routes = append(routes, at)
		}
	}
	return routes
}

// backendsIn returns the backends of those routes.
func (all fronts) backendsIn(r *reading, s hop.ServiceID, w hop.Window) (backends []hop.ServiceID) {
	for _, at := range all.routesIn(r, s, w) {
		backends = append(backends, at.backend)
	}
	return union([][]hop.ServiceID{backends})
}

// vouch confirms the calls that fail at a front, and those that are relayed to fail there, if their caller is known to call
// a target of every port on which they may have failed. Their own way is new, since calls end there only when they fail.
func (all fronts) vouch(r *reading, known map[shard.Way][]shard.Edge, ports portsSeen, edges, relays []shard.Edge) {
	vouch := func(row, failed *shard.Edge) {
		if row.Confirmed || failed.Failed == 0 {
			return
		}
		f := failure{Edge: *failed}
		all.route(r, &f, ports)
		aims := r.aimsOf(&f)
		row.Confirmed = len(aims) > 0 && !slices.ContainsFunc(aims, func(a aim) bool {
			return !slices.ContainsFunc(a, func(t target) bool {
				way := shard.Way{Pair: shard.NewPair(row.Pair.Caller(), t.backend), Via: row.Via, Relay: row.Relay}
				return slices.ContainsFunc(known[way], func(e shard.Edge) bool { return t.takes(&e) })
			})
		})
	}
	rejected := map[shard.Pair]*shard.Edge{}
	for i := range relays {
		if vouch(&relays[i], &relays[i]); relays[i].Failed > 0 {
			rejected[relays[i].Pair] = &relays[i]
		}
	}
	for i := range edges {
		row := &edges[i]
		if vouch(row, row); row.Via.Len() > 0 {
			if relay := rejected[relayOf(row, row.Via.Len()-1)]; relay != nil {
				vouch(row, relay)
			}
		}
	}
}

// knownWays has the confirmed ways of a reading that has open windows, with or without flows in its range, by each of their beginnings.
func (r *reading) knownWays() map[shard.Way][]shard.Edge {
	known := map[shard.Way][]shard.Edge{}
	add := func(way shard.Way) {
		for _, part := range waysAlong(way) {
			known[part] = append(known[part], shard.Edge{Pair: way.Pair, Via: way.Via, Relay: way.Relay})
		}
	}
	for _, e := range append(r.edges(nil), r.relays()...) {
		if e.Confirmed {
			add(e.Way())
		}
	}
	for i := range r.parts {
		for _, way := range slices.Concat(r.parts[i].Vouched, r.parts[i].VouchedRelays) {
			add(way)
		}
	}
	return known
}

// isPattern reports whether a name that has an id stands for other services.
func (p *plan) isPattern(name string, id hop.ServiceID) bool {
	return strings.Contains(name, api.Wildcard) && !p.names.Leased(id)
}
