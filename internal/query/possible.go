package query

import (
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// maxRecentStops covers a few hundred middleboxes over a few ranges. Only a large
// gateway's stops take more than a few hundred bytes.
const maxRecentStops = 1024

// stops says whose edges ended unresolved at one middlebox. It is immutable.
type stops struct {
	at       hop.ServiceID
	callers  []hop.ServiceID // By name.
	relayers []hop.ServiceID
	names    []string
	asOf     hop.Time
	missing  error
}

func (r *reading) relayers() []hop.ServiceID {
	all := slices.Concat(collect(r.parts, func(p *shard.Part) []hop.ServiceID { return p.Relayers })...)
	slices.Sort(all)
	return slices.Compact(all)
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
	q.Kind, q.Caller, q.Callee = shard.Stops, shard.Any, middlebox
	now, _ := e.now()
	e.stops.get(*q, now, func(loaded func(*stops, bool)) { e.loadStops(p, loaded) }, done)
}

func (e *Engine) loadStops(p plan, done func(s *stops, keep bool)) {
	e.read(p, func(r *reading) {
		r.mustBeAsFinal(p)
		s := &stops{at: p.question.Callee, relayers: r.relayers(), names: r.names, asOf: r.asOf, missing: r.missing}
		for _, edge := range byPair(mergeEdges(nil, collect(r.parts, func(p *shard.Part) []shard.Edge { return p.Edges }))) {
			s.callers = append(s.callers, edge.Pair.Caller())
		}
		slices.SortFunc(s.callers, func(a, b hop.ServiceID) int { return strings.Compare(r.names[a], r.names[b]) })
		done(s, r.worthKeeping())
	})
}

// listPossible lists the possible callers by middlebox, then by name.
func (r *reading) listPossible(found []*stops, limit int) (list []api.PossibleCaller, total int) {
	slices.SortFunc(found, func(a, b *stops) int { return strings.Compare(a.names[a.at], b.names[b.at]) })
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
			list = append(list, api.PossibleCaller{Caller: s.names[caller], Via: s.names[s.at]})
		}
	}
	return list, total
}
