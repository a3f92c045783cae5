package query

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// maxRecentStops covers a few hundred middleboxes over a few ranges. Only a large
// gateway's stops take more than a few hundred bytes.
const maxRecentStops = 1024

// stops says whose edges ended unresolved at one middlebox. It is immutable.
type stops struct {
	at       hop.ServiceID
	callers  []hop.ServiceID // By name.
	relayers []hop.ServiceID
	detours  detours
	names    lease.Names
	asOf     hop.Time
	missing  error
}

// detours are what the rule for proxies in open windows left in doubt. A proxy's hop that
// is new is set aside, and its callers are followed past it to the usual backend. They
// may have gone by that hop all the same. Both lists are sorted.
type detours struct {
	setAside []shard.Pair // From proxy to callee.
	passed   []shard.Pair // From caller to proxy.
}

func (r *reading) detours() detours {
	return detours{
		setAside: union(collect(r.parts, func(p *shard.Part) []shard.Pair { return p.SetAside })),
		passed:   union(collect(r.parts, func(p *shard.Part) []shard.Pair { return p.Passed })),
	}
}

func union[T cmp.Ordered](lists [][]T) []T {
	all := slices.Concat(lists...)
	slices.Sort(all)
	return slices.Compact(all)
}

// callers returns those who were followed past a proxy's hop to callee.
func (d *detours) callers(proxy, callee hop.ServiceID) []hop.ServiceID {
	if _, found := slices.BinarySearch(d.setAside, shard.NewPair(proxy, callee)); !found {
		return nil
	}
	var callers []hop.ServiceID
	first, _ := slices.BinarySearch(d.passed, shard.NewPair(0, proxy))
	for i := first; i < len(d.passed) && d.passed[i].Callee() == proxy; i++ {
		callers = append(callers, d.passed[i].Caller())
	}
	return callers
}

// withDetours returns s with the callers that may have gone on from it to one of the
// services that lead to the callee.
func (s *stops) withDetours(leading []hop.ServiceID) *stops {
	for _, next := range leading {
		if _, aside := slices.BinarySearch(s.detours.setAside, shard.NewPair(s.at, next)); aside && next != s.at {
			more := *s
			more.callers = union([][]hop.ServiceID{s.callers, s.detours.callers(s.at, next)})
			more.sortCallers()
			return &more
		}
	}
	return s
}

func (s *stops) sortCallers() {
	slices.SortFunc(s.callers, func(a, b hop.ServiceID) int { return strings.Compare(s.names.Name(a), s.names.Name(b)) })
}

func (r *reading) relayers() []hop.ServiceID {
	return union(collect(r.parts, func(p *shard.Part) []hop.ServiceID { return p.Relayers }))
}

// findStops walks back from the reading's callee through the middleboxes that
// relayed to it, and passes on the stops at each. The reading's labels then cover them.
func (e *Engine) findStops(r *reading, done func([]*stops)) {
	callee := r.question.Callee
	seen := map[hop.ServiceID]bool{}
	var found []*stops
	var visit func(middleboxes []hop.ServiceID)
	visit = func(middleboxes []hop.ServiceID) {
		middleboxes = slices.DeleteFunc(middleboxes, func(m hop.ServiceID) bool {
			before := seen[m]
			seen[m] = true
			return before
		})
		if len(middleboxes) == 0 {
			leading := slices.Collect(maps.Keys(seen))
			for i, s := range found {
				found[i] = s.withDetours(leading)
			}
			done(slices.DeleteFunc(found, func(s *stops) bool { return s.at == callee })) // Those are edges.
			return
		}
		level := make([]*stops, len(middleboxes))
		e.gather(len(level), func(i int, finish func()) {
			e.readStops(r.plan, middleboxes[i], func(s *stops) {
				level[i] = s
				finish()
			})
		}, func() {
			var next []hop.ServiceID
			for _, s := range level {
				r.include(s.asOf, s.missing)
				next = append(next, s.relayers...)
			}
			found = append(found, level...)
			visit(next)
		})
	}
	if r.question.Caller != shard.Any && callee != shard.Any && len(r.parts) > 0 {
		visit([]hop.ServiceID{callee}) // A question about one caller lists no relayers.
		return
	}
	seen[callee] = true
	visit(r.relayers())
}

func (e *Engine) readStops(p plan, middlebox hop.ServiceID, done func(*stops)) {
	q := &p.question
	q.Kind, q.Caller, q.Callee, q.Quiet = shard.Stops, shard.Any, middlebox, false
	now, _ := e.now()
	e.stops.get(*q, now, func(loaded func(*stops, bool)) { e.loadStops(p, loaded) }, done)
}

func (e *Engine) loadStops(p plan, done func(s *stops, keep bool)) {
	e.read(p, func(r *reading) {
		r.mustBeAsFinal(p)
		s := &stops{at: p.question.Callee, relayers: r.relayers(), detours: r.detours(), names: r.names, asOf: r.asOf, missing: r.missing}
		for _, edge := range byPair(mergeEdges(nil, collect(r.parts, func(p *shard.Part) []shard.Edge { return p.Edges }))) {
			s.callers = append(s.callers, edge.Pair.Caller())
		}
		s.sortCallers()
		done(s, r.worthKeeping())
	})
}

// listPossible lists the possible callers by middlebox, then by name.
func (r *reading) listPossible(found []*stops, limit int) (list []api.PossibleCaller, total int) {
	slices.SortFunc(found, func(a, b *stops) int { return strings.Compare(a.names.Name(a.at), b.names.Name(b.at)) })
	list = []api.PossibleCaller{}
	for _, s := range found {
		callers := s.callers
		if asked := r.question.Caller; asked != shard.Any {
			if !slices.Contains(callers, asked) {
				continue
			}
			callers = []hop.ServiceID{asked}
		}
		total += len(callers)
		if limit > 0 {
			callers = callers[:min(len(callers), limit-len(list))]
		}
		list = slices.Grow(list, len(callers))
		for _, caller := range callers {
			list = append(list, api.PossibleCaller{Caller: s.names.Name(caller), Via: s.names.Name(s.at)})
		}
	}
	return list, total
}
