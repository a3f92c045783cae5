package query

import (
	"cmp"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// The default and the bound of a blast radius's depth.
const (
	DefaultDepth = 3
	MaxDepth     = 8
)

// Blast answers GET /v1/blast for the filter's callee.
func (e *Engine) Blast(f Filter, depth int, done func(*api.BlastAnswer, *api.Error)) {
	p, refusal := e.plan(shard.Edges, f)
	if refusal != nil {
		done(nil, refusal)
		return
	}
	p.question.Quiet = true
	// The first level is read as /v1/edges reads it, so the two never disagree.
	e.read(p, func(r *reading) {
		e.findStops(r, func(found []*stops) {
			edges := r.edges(nil)
			first, failed := r.firstCalls(edges, found), failures(edges)
			e.readFurther(r, depth > 1 && len(first) > 0, func(g *graph) {
				a := (&blast{graph: g, root: r.question.Callee, first: first, depth: depth}).answer(f.Limit)
				a.Coverage, a.Service, a.UnreadySince, a.Suggestions = e.coverage(r), f.Callee, r.unreadySince(), e.suggestions(r)
				if !a.HasCallers() {
					a.Warnings = r.appendPending(a.Warnings)
				}
				e.listFailing(r, failed, f.Limit, func(failing []api.Failing) {
					a.Failing, a.TotalFailing = failing, len(failed)
					done(a, nil)
				})
			})
		})
	})
}

// readFurther reads the whole graph of r's range, or passes on an empty one if it is not
// needed. The reading's labels then cover it.
func (e *Engine) readFurther(r *reading, needed bool, done func(*graph)) {
	withNames := func(g graph) {
		if r.table != nil {
			g.names = r.names.Again() // They only grow, so these cover every reading so far.
		}
		done(&g)
	}
	if !needed {
		withNames(graph{})
		return
	}
	p := r.plan
	p.question.Callee = shard.Any
	e.readGraph(p, func(g graph) {
		g.mustBeAsFinal(p)
		r.include(g.asOf, g.missing)
		withNames(g)
	})
}

// doubt orders the certainties.
type doubt int

const (
	confirmed doubt = iota
	unconfirmed
	quiet
	possible
)

var certainties = [...]api.Certainty{api.Confirmed, api.Unconfirmed, api.Quiet, api.Possible}

// A call is a caller of some service.
type call struct {
	caller        hop.ServiceID
	doubt         doubt
	flows, failed int64
}

func appendCalls(dst []call, links []shard.Link) []call {
	for _, l := range links {
		c := call{l.Caller, unconfirmed, l.Flows, l.Failed}
		if l.Marks&shard.Confirmed != 0 {
			c.doubt = confirmed
		}
		if l.Marks&shard.Relay == 0 {
			dst = append(dst, c)
		}
	}
	return dst
}

func appendQuiet(dst []call, seen []shard.Sighting) []call {
	for _, s := range seen {
		dst = append(dst, call{caller: s.Pair.Caller(), doubt: quiet})
	}
	return dst
}

func (r *reading) firstCalls(edges []shard.Edge, found []*stops) []call {
	calls := appendQuiet(appendCalls(nil, shard.SumLinks(shard.LinksOf(edges))), r.quiet())
	for _, s := range found {
		for _, caller := range s.callers.ids {
			calls = append(calls, call{caller: caller, doubt: possible})
		}
	}
	return calls
}

// A blast searches outwards from root, which has the callers in first.
type blast struct {
	*graph
	root  hop.ServiceID
	first []call
	depth int
}

// A reach says how a search got to a service. Its depth is 0 if it didn't.
type reach struct {
	depth         int
	calls         hop.ServiceID
	flows, failed int64
}

// search finds a shortest path from each service over the calls with at most the given doubt.
func (b *blast) search(most doubt) (reached hop.PerService[reach]) {
	expanded := map[hop.ServiceID]bool{}
	var calls []call
	level := []hop.ServiceID{b.root}
	for depth := 1; depth <= b.depth; depth++ {
		var next []hop.ServiceID
		for _, callee := range level {
			if depth == 1 {
				calls = append(calls, b.first...)
			} else {
				calls = appendQuiet(appendCalls(calls[:0], b.into(callee)), b.quietInto(callee))
			}
			if depth > 1 && most == possible {
				calls = b.appendPossible(calls, callee, expanded)
			}
			for _, c := range calls {
				r := reached.At(c.caller)
				if c.doubt > most || c.caller == b.root || (r.depth != 0 && (r.depth < depth || r.flows >= c.flows)) {
					continue
				}
				// (unattributed) is many services, so no path goes on through it.
				if r.depth == 0 && c.caller != hop.Unattributed {
					next = append(next, c.caller)
				}
				*r = reach{depth, callee, c.flows, c.failed}
			}
		}
		slices.Sort(next) // A callee's links are in no order, and ties must not depend on that.
		level = next
	}
	return reached
}

// appendPossible appends the callee's possible callers, except those that stopped at
// middleboxes that the search has been through.
func (b *blast) appendPossible(dst []call, callee hop.ServiceID, expanded map[hop.ServiceID]bool) []call {
	for _, relay := range b.into(callee) {
		m := relay.Caller
		if relay.Marks&shard.Relay == 0 {
			continue
		}
		for _, caller := range b.detours.callers(m, callee) {
			dst = append(dst, call{caller: caller, doubt: possible})
		}
		if !expanded[m] {
			expanded[m] = true
			for _, l := range b.into(m) {
				if l.Marks&shard.Unresolved != 0 {
					dst = append(dst, call{caller: l.Caller, doubt: possible})
				}
			}
			dst = b.appendPossible(dst, m, expanded)
		}
	}
	return dst
}

// answer lists each service under the least doubt with which a search reaches it.
func (b *blast) answer(limit int) *api.BlastAnswer {
	type row struct {
		service hop.ServiceID
		doubt   doubt
		reach
	}
	a := &api.BlastAnswer{Depths: []api.Depth{}}
	searches := [...]hop.PerService[reach]{b.search(confirmed), b.search(unconfirmed), b.search(quiet), b.search(possible)}
	var sure, doubtful []row
	for s := range searches[possible].All() { // It reaches all that the others do.
		d := slices.IndexFunc(searches[:], func(reached hop.PerService[reach]) bool { return reached.Get(s).depth > 0 })
		if d < 0 {
			continue
		}
		r := row{s, doubt(d), searches[d].Get(s)}
		for len(a.Depths) < r.depth {
			a.Depths = append(a.Depths, api.Depth{Depth: len(a.Depths) + 1})
		}
		if counts := &a.Depths[r.depth-1]; r.doubt == confirmed {
			sure, counts.Confirmed = append(sure, r), counts.Confirmed+1
		} else {
			doubtful, counts.Doubtful = append(doubtful, r), counts.Doubtful+1
		}
	}
	list := func(rows []row) []api.Dependent {
		slices.SortFunc(rows, func(x, y row) int {
			return cmp.Or(cmp.Compare(x.depth, y.depth), cmp.Compare(y.flows, x.flows), strings.Compare(b.names.Name(x.service), b.names.Name(y.service)))
		})
		dependents := []api.Dependent{}
		for _, r := range head(rows, limit) {
			path := []string{b.names.Name(r.service)}
			for s := r.service; s != b.root; {
				s = searches[r.doubt].Get(s).calls
				path = append(path, b.names.Name(s))
			}
			dependents = append(dependents, api.Dependent{
				Service: path[0], Depth: r.depth, Path: path, Certainty: certainties[r.doubt], Flows: r.flows, Failed: r.failed,
			})
		}
		return dependents
	}
	a.Confirmed, a.Doubtful = list(sure), list(doubtful)
	return a
}
