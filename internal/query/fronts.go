package query

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/ingest/join"
)

// A front leads to a backend that is asked about, in the windows of a stretch.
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

// fronts leaves out a window in which a route changes, as following does.
func (p *plan) fronts() fronts {
	q, found := &p.question, fronts{}
	if p.view == nil || p.empty {
		return found
	}
	for _, backend := range p.callees() {
		if backend == hop.Unattributed {
			continue
		}
		for _, route := range p.table.Fronts(backend, q.From.Start(), q.To.Start()) {
			f := front{stretch{max(q.From, (route.From-1).Window()+1), min(q.To, route.Until.Window())}, backend, false, route.Port}
			f.from, f.to = shard.RetentionOf(p.view).Cover(f.from.Start(), f.to.Start())
			services := []hop.ServiceID{route.Service}
			if name := p.names.Name(route.Service); p.isPattern(name, route.Service) {
				services, f.machine = p.matching(name), true
			}
			for _, s := range services {
				if f.from < f.to && !q.AsksCallee(s) {
					found[s] = append(found[s], f)
				}
			}
		}
	}
	return found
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

// findRejected passes on the failures at the fronts of the reading's callees. A call that reaches a
// backend is seen to end there, but one that is rejected for want of any ends at the front.
//
// Hops to machines have no port. So their failures count only while the backend had no ready
// workloads, unless raw flows show other ports.
func (e *Engine) findRejected(r *reading, done func([]failure)) {
	all := r.fronts()
	e.readFronts(r, all, func(at *reading) {
		edges, relays := at.edges(nil), at.relays()
		e.vouchByBackends(r, all, edges, relays, func() {
			e.findBehindRelays(r, relays, edges, func(found []failure) {
				r.markOwn(found, carriersOf(edges))
				found = appendFailures(found, edges)
				for i := range found {
					found[i].front, found[i].backend = true, all.backendOf(r, &found[i])
				}
				found = slices.DeleteFunc(found, func(f failure) bool { return f.backend == hop.Unattributed || !f.concerns(&r.question) })
				e.keepOnPorts(r, found, all, done)
			})
		})
	})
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

// backendOf returns the service that a failure at a front was last meant for, or hop.Unattributed.
func (all fronts) backendOf(r *reading, f *failure) hop.ServiceID {
	for _, at := range all[f.Pair.Callee()] {
		if at.from <= f.LastFailed && f.LastFailed < at.to && (!at.machine || r.table.UnreadyIn(at.backend, f.LastFailed.Start(), f.LastFailed.End())) {
			return at.backend
		}
	}
	return hop.Unattributed
}

// vouchByBackends confirms the failing calls to a front of those who are known to call its backend.
// Their own way is new, since calls end there only when they fail.
func (e *Engine) vouchByBackends(r *reading, all fronts, edges, relays []shard.Edge, done func()) {
	var unsure []*shard.Edge
	var asked ends
	for _, list := range [][]shard.Edge{edges, relays} {
		for i := range list {
			for _, at := range all[list[i].Pair.Callee()] {
				if row := &list[i]; !row.Confirmed && row.Failed > 0 {
					unsure = append(unsure, row)
					asked.add(shard.NewPair(row.Pair.Caller(), at.backend))
				}
			}
		}
	}
	e.readBetween(r, asked, func(calls *reading) {
		known := calls.confirmedWays()
		for _, row := range unsure {
			row.Confirmed = slices.ContainsFunc(all[row.Pair.Callee()], func(at front) bool {
				return known[shard.Way{Pair: shard.NewPair(row.Pair.Caller(), at.backend), Via: row.Via, Relay: row.Relay}]
			})
		}
		done()
	})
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

// rejectedCalls returns the calls of a blast radius that failed at a front, or are behind a relay that did.
func rejectedCalls(found []failure) (calls []call) {
	found = slices.DeleteFunc(slices.Clone(found), func(f failure) bool { return !f.front })
	troubled := troubles(found)
	add := func(e *shard.Edge, backend hop.ServiceID) {
		c := call{caller: e.Pair.Caller(), callee: backend, flows: e.Flows, failed: e.Failed, doubt: unconfirmed}
		if e.Confirmed {
			c.doubt, c.trouble = confirmed, troubled[e.Pair]
		}
		calls = append(calls, c)
	}
	for i := range found {
		if !found[i].Relay || found[i].own {
			add(&found[i].Edge, found[i].backend)
		}
		for n := range found[i].behind {
			add(&found[i].behind[n], found[i].backend)
		}
	}
	return calls
}
