package query

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// maxRecentStops covers a few hundred middleboxes over a few ranges. Only a large
// gateway's stops take more than a few hundred bytes.
const maxRecentStops = 1024

// stops says whose edges ended unresolved at one middlebox. It is immutable.
type stops struct {
	at      hop.ServiceID
	callers serviceSet
	// settled has, in order, those of them that stopped there in a settled window.
	settled []hop.ServiceID
	// orPassed also has those who were followed past it.
	orPassed serviceSet
	// uncounted has the unmatched rows that stopped there.
	uncounted uncountedCalls
	// late has those whose late flows stopped there.
	late     []hop.ServiceID
	clients  clients
	relayers []hop.ServiceID
	detours  detours
	names    lease.Names
	asOf     hop.Time
	missing  error
	// each has those at each middlebox, if these are at a group of them and there are no logs.
	each map[hop.ServiceID]func() *stops
}

// A serviceSet is sorted by id, and by name only if an answer lists it. Amid late leases
// a service has dozens of relayers with thousands of callers each, and lists few of those.
type serviceSet struct {
	ids    []hop.ServiceID
	byName func() []hop.ServiceID
}

func newServiceSet(names lease.Names, lists ...[]hop.ServiceID) serviceSet {
	ids := union(lists)
	return serviceSet{ids, sync.OnceValue(func() []hop.ServiceID {
		return slices.SortedFunc(slices.Values(ids), func(a, b hop.ServiceID) int { return strings.Compare(names.Name(a), names.Name(b)) })
	})}
}

// detours are the ways that calls may have gone, though no edge shows it. In an open window a proxy's
// hop that is new is set aside, and its callers are followed past it to the usual backend. They
// may have gone by that hop all the same. Both lists are sorted.
type detours struct {
	setAside []shard.Pair // From proxy to callee.
	passed   []shard.Pair // From caller to proxy.
	// unmatched has, by callee, the callers that only witnesses, undirected flows or late flows show.
	unmatched map[hop.ServiceID][]hop.ServiceID
}

func (r *reading) detours() detours {
	return detours{
		setAside:  union(collect(r.parts, func(p *shard.Part) []shard.Pair { return p.SetAside })),
		passed:    union(collect(r.parts, func(p *shard.Part) []shard.Pair { return p.Passed })),
		unmatched: r.withLateCallers(r.unmatchedCallers()),
	}
}

func union[T cmp.Ordered](lists [][]T) []T {
	all := slices.Concat(lists...)
	slices.Sort(all)
	return slices.Compact(all)
}

// callers returns those who were followed past a proxy's hop to callee.
func (d *detours) callers(proxy, callee hop.ServiceID) []hop.ServiceID {
	if !d.hasSetAside(proxy, callee) {
		return nil
	}
	return d.passing(proxy)
}

func (d *detours) hasSetAside(proxy, callee hop.ServiceID) bool {
	_, found := slices.BinarySearch(d.setAside, shard.NewPair(proxy, callee))
	return found
}

func (d *detours) passing(proxy hop.ServiceID) []hop.ServiceID {
	var callers []hop.ServiceID
	for _, pair := range pairsInto(d.passed, proxy) {
		callers = append(callers, pair.Caller())
	}
	return callers
}

// withDetours returns s with the callers that may have gone on from it to one of the
// services that lead to the callee.
func (s *stops) withDetours(leads func(hop.ServiceID) bool) *stops {
	if !slices.ContainsFunc(s.detours.setAside, func(h shard.Pair) bool { return h.Caller() == s.at && h.Callee() != s.at && leads(h.Callee()) }) {
		return s
	}
	more := *s
	more.callers = s.orPassed
	return &more
}

func (r *reading) relayers() []hop.ServiceID {
	var unmatched []hop.ServiceID
	r.eachUnmatched(func(e *shard.Edge, _ api.Possibility) {
		if e.Relay && !r.question.AllCallees() {
			unmatched = append(unmatched, e.Pair.Caller())
		}
	})
	return union(append(collect(r.parts, func(p *shard.Part) []hop.ServiceID { return p.Relayers }), unmatched))
}

// findStops walks back from the reading's callee through the middleboxes that
// relayed to it, and passes on the stops at each. The reading's labels then cover them.
func (e *Engine) findStops(r *reading, done func([]*stops)) {
	switch q := &r.question; {
	case r.merged != nil:
		e.findFleetStops(r, done)
	case !q.AllCallers() && !q.AllCallees() && len(r.parts) > 0: // A question about one caller lists no relayers.
		e.walkBack(r, []hop.ServiceID{q.Callee}, map[hop.ServiceID]bool{}, done)
	default:
		e.walkBack(r, r.relayers(), map[hop.ServiceID]bool{q.Callee: true}, done)
	}
}

// walkBack is findStops from some middleboxes on. It passes over those that have been seen.
func (e *Engine) walkBack(r *reading, first []hop.ServiceID, seen map[hop.ServiceID]bool, done func([]*stops)) {
	callee := r.question.Callee
	var found []*stops
	var visit func(middleboxes []hop.ServiceID)
	visit = func(middleboxes []hop.ServiceID) {
		middleboxes = slices.DeleteFunc(middleboxes, func(m hop.ServiceID) bool {
			before := seen[m]
			seen[m] = true
			return before
		})
		if len(middleboxes) == 0 {
			for i, s := range found {
				found[i] = s.withDetours(func(next hop.ServiceID) bool { return seen[next] || r.question.AsksCallee(next) })
			}
			done(slices.DeleteFunc(found, func(s *stops) bool { return s.at == callee })) // Those are edges.
			return
		}
		e.readEachStops(r, middleboxes, func(level []*stops) {
			var next []hop.ServiceID
			for _, s := range level {
				for _, caller := range s.late {
					if r.question.AsksCaller(caller) {
						r.late = append(r.late, caller)
					}
				}
				next = append(next, s.relayers...)
			}
			found = append(found, level...)
			visit(next)
		})
	}
	visit(first)
}

// From manyMiddleboxes on, a question reads the stops at all of them at once, unless its range is longer than maxAllStopsRange.
// Amid late leases dozens seem to relay to any service, and too few questions share each one's reading.
const manyMiddleboxes, maxAllStopsRange = 4, history.TenMinutes

// middleboxes returns, in order, the services that are one as the range ends.
func (p *plan) middleboxes() []hop.ServiceID {
	return slices.Sorted(p.table.MiddleboxRoutes(p.question.To - 1).Middleboxes())
}

// readEachStops passes on the stops at some middleboxes. The reading's labels then cover them.
func (e *Engine) readEachStops(r *reading, middleboxes []hop.ServiceID, done func([]*stops)) {
	// Only version 9 says which of a group each relay went to.
	if q := &r.question; r.allStops == nil && e.cfg.Host.Version() >= compat.Second && len(middleboxes) >= manyMiddleboxes && q.To-q.From <= maxAllStopsRange && !r.hasLoggedPart() {
		p := r.plan
		p.question.Callees = collapse.NewGroup(r.middleboxes()...)
		if p.question.Callees.Narrows() {
			e.readStops(p, shard.Any, func(s *stops) {
				r.allStops = s
				e.readEachStops(r, middleboxes, done)
			})
			return
		}
	}
	all := make([]*stops, len(middleboxes))
	e.gather(len(all), func(i int, finish func()) {
		if r.allStops != nil && r.allStops.each[middleboxes[i]] != nil {
			all[i] = r.allStops.each[middleboxes[i]]()
			finish()
			return
		}
		e.readStops(r.plan, middleboxes[i], func(s *stops) {
			all[i] = s
			finish()
		})
	}, func() {
		for _, s := range all {
			r.include(s.asOf, s.missing)
		}
		done(all)
	})
}

// readStops reads the stops at a middlebox or, for Any, at p's group of callees.
func (e *Engine) readStops(p plan, middlebox hop.ServiceID, done func(*stops)) {
	group := p.question.Callees
	p = p.about(middlebox)
	q := &p.question
	if q.Kind, q.Quiet, q.Recent = shard.Stops, false, 0; middlebox == shard.Any {
		q.Callees = group
	}
	e.stops.getAhead(e, p, e.stopsLoader, done)
}

func (e *Engine) stopsLoader(p plan) loader[*stops] {
	return func(done func(*stops, bool)) {
		p.budget = p.budget.forAll()
		e.readWithClients(p, func(r *reading, logged clients) {
			p.budget.End()
			r.mustBeAsFinal(p)
			s := r.stops(logged)
			if p.question.Callee == shard.Any && !r.hasLoggedPart() && !errors.Is(r.missing, errTooLarge) {
				s.each = r.stopsAtEach()
			}
			done(s, r.worthKeeping())
		})
	}
}

// stopsAtEach divides a reading of the stops at a group.
func (r *reading) stopsAtEach() map[hop.ServiceID]func() *stops {
	each, setAside := map[hop.ServiceID]func() *stops{}, map[hop.ServiceID][]shard.Pair{}
	// Every shard has all proxies' hops, so their lists seldom differ.
	for _, aside := range union(slices.CompactFunc(collect(r.parts, func(p *shard.Part) []shard.Pair { return p.SetAside }), slices.Equal)) {
		setAside[aside.Caller()] = append(setAside[aside.Caller()], aside)
	}
	for _, m := range r.question.Callees.Members() {
		each[m] = sync.OnceValue(func() *stops {
			s := r.stopsAt(m)
			s.detours.setAside = setAside[m]
			return s
		})
	}
	return each
}

// stopsAt picks out those at one middlebox, but for its hops that were set aside.
func (r *reading) stopsAt(m hop.ServiceID) *stops {
	one := &reading{plan: r.about(m), asOf: r.asOf, missing: r.missing, parts: make([]shard.Part, len(r.parts))}
	for i := range r.parts {
		all, own := &r.parts[i], &one.parts[i]
		own.Edges, own.Late, own.Witnessed, own.Undirected = into(all.Edges, m), into(all.Late, m), into(all.Witnessed, m), into(all.Undirected, m)
		own.Passed = pairsInto(all.Passed, m)
		for _, relay := range pairsInto(all.Relayed, m) {
			own.Relayers = append(own.Relayers, relay.Caller())
		}
	}
	return one.stops(nil)
}

// pairsInto returns those of some sorted pairs that have a callee.
func pairsInto(pairs []shard.Pair, callee hop.ServiceID) []shard.Pair {
	first, _ := slices.BinarySearch(pairs, shard.NewPair(0, callee))
	end, _ := slices.BinarySearch(pairs, shard.NewPair(shard.Any, callee)) // No caller is Any.
	return pairs[first:end]
}

func (r *reading) stops(logged clients) *stops {
	s := &stops{at: r.question.Callee, clients: logged, relayers: r.relayers(), detours: r.detours(), names: r.names, asOf: r.asOf, missing: r.missing}
	var callers []hop.ServiceID
	for i := range r.parts {
		for j := range r.parts[i].Edges {
			edge := &r.parts[i].Edges[j]
			if callers = append(callers, edge.Pair.Caller()); edge.Open < edge.Flows {
				s.settled = append(s.settled, edge.Pair.Caller())
			}
		}
		for j := range r.parts[i].Late {
			s.late = append(s.late, r.parts[i].Late[j].Pair.Caller())
		}
	}
	s.uncounted = uncountedCalls{}
	r.eachUnmatched(func(e *shard.Edge, reason api.Possibility) {
		if e.Unresolved {
			s.uncounted.add(callOf(e, reason), e.Total)
		}
	})
	slices.Sort(s.settled)
	s.callers, s.orPassed = newServiceSet(s.names, callers), newServiceSet(s.names, callers, s.detours.passing(s.at))
	return s
}

// withoutFollowed leaves out of a proxy's stops the callers that have a confirmed edge through it, and stopped there
// only in open windows. Every new window has some, until the proxy's own first hop in it has arrived.
func (p *plan) withoutFollowed(found []*stops, edges []shard.Edge) []*stops {
	found = slices.Clone(found)
	passed := map[hop.ServiceID]bool{}
	for n := 0; n < len(edges) && len(found) > 0; n++ {
		for i := 0; edges[n].Confirmed && i < edges[n].Via.Len(); i++ {
			passed[edges[n].Via.At(i)] = true
		}
	}
	for i, s := range found {
		if len(s.callers.ids) == 0 || !passed[s.at] || p.roleOf(s.at) != hop.Proxy {
			continue
		}
		followed := map[hop.ServiceID]bool{}
		for n := range edges {
			if edge := &edges[n]; edge.Confirmed && edge.Via.Contains(s.at) {
				_, settled := slices.BinarySearch(s.settled, edge.Pair.Caller())
				followed[edge.Pair.Caller()] = !settled
			}
		}
		found[i] = new(*s)
		found[i].callers = newServiceSet(s.names, slices.DeleteFunc(slices.Clone(s.callers.ids), func(id hop.ServiceID) bool { return followed[id] }))
	}
	return found
}

// listPossible lists the uncounted calls, and then the callers that stopped, by middlebox and name.
func (r *reading) listPossible(uncounted uncountedCalls, found []*stops, limit int) (list []api.PossibleCaller, total int) {
	slices.SortFunc(found, func(a, b *stops) int { return strings.Compare(a.names.Name(a.at), b.names.Name(b.at)) })
	if len(found) > 0 {
		r.names = r.names.Again() // The stops were read later.
	}
	list = r.listUncounted(uncounted)
	list, total = head(list, limit), len(list)
	q, m, most := &r.question, r.matcher(), 0
	for i := 0; i < len(found) && q.AllCallers() && r.match == ""; i++ {
		most += len(found[i].callers.ids)
	}
	list = slices.Grow(list, min(most, cmp.Or(limit, most)))
	for _, s := range found {
		var callers []hop.ServiceID
		if q.AllCallers() && m.service(s.at) {
			if total += len(s.callers.ids); limit == 0 || len(list) < limit {
				callers = s.callers.byName()
			}
		} else {
			for _, caller := range s.callers.ids {
				if q.AsksCaller(caller) && (m.service(s.at) || m.service(caller)) {
					callers = append(callers, caller)
				}
			}
			total, callers = total+len(callers), newServiceSet(s.names, callers).byName()
		}
		if limit > 0 {
			callers = callers[:min(len(callers), limit-len(list))]
		}
		via := s.names.Name(s.at)
		for _, caller := range callers {
			list = append(list, api.PossibleCaller{Caller: s.names.Name(caller), Via: via, Reason: api.Unresolved})
		}
	}
	return list, total
}
