package query

import (
	"cmp"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/hop"
	"github.com/leasemap/leasemap/internal/shard"
)

// The default and the bound of a blast radius's depth.
const (
	DefaultDepth = 3
	MaxDepth     = 8
)

// A graph is every edge and relay of a range. It is immutable.
type graph struct {
	edges, relays byCallee
	names         []string
	asOf          hop.Time
	missing       error
}

// byCallee has the rows into each service, at its id.
type byCallee [][]shard.Edge

func indexByCallee(sorted []shard.Edge, services int) byCallee {
	index := make(byCallee, services)
	for len(sorted) > 0 {
		callee, n := sorted[0].Pair.Callee(), 1
		for n < len(sorted) && sorted[n].Pair.Callee() == callee {
			n++
		}
		index[callee], sorted = sorted[:n], sorted[n:]
	}
	return index
}

func (index byCallee) into(s hop.ServiceID) []shard.Edge {
	if int(s) < len(index) {
		return index[s]
	}
	return nil
}

// Blast answers GET /v1/blast for the filter's callee.
func (e *Engine) Blast(f Filter, depth int, done func(*api.BlastAnswer, *api.Error)) {
	p, refusal := e.plan(shard.Edges, f)
	if refusal != nil {
		done(nil, refusal)
		return
	}
	// The first level is read as /v1/edges reads it, so the two never disagree.
	e.read(p, func(r *reading) {
		e.findStops(r, func(found []*stops) {
			first := r.firstCalls(found)
			e.readGraph(r, depth > 1 && len(first) > 0, func(g *graph) {
				r.include(g.asOf, g.missing)
				a := (&blast{graph: g, root: r.question.Callee, first: first, depth: depth}).answer(f.Limit)
				a.Coverage, a.Service, a.Suggestions = e.coverage(r), f.Callee, r.suggestions()
				done(a, nil)
			})
		})
	})
}

// readGraph reads the whole graph of r's range, or passes on an empty one if it is not needed.
func (e *Engine) readGraph(r *reading, needed bool, done func(*graph)) {
	withNames := func(g graph) {
		if r.table != nil {
			g.names = e.names.of(r.table) // They only grow, so these cover every reading so far.
		}
		done(&g)
	}
	if !needed {
		withNames(graph{asOf: r.asOf})
		return
	}
	p := r.plan
	p.question.Callee = shard.Any
	now, _ := e.now()
	e.graphs.get(p.question, now, func(loaded func(graph, bool)) {
		e.read(p, func(all *reading) {
			all.mustBeAsFinal(p)
			edges, relays := indexByCallee(all.edges(nil), len(all.names)), indexByCallee(all.relays(), len(all.names))
			loaded(graph{edges: edges, relays: relays, asOf: all.asOf, missing: all.missing}, all.worthKeeping())
		})
	}, withNames)
}

// doubt orders the certainties.
type doubt int

const (
	confirmed doubt = iota
	unconfirmed
	possible
)

var certainties = [...]api.Certainty{api.Confirmed, api.Unconfirmed, api.Possible}

// A call is a caller of some service.
type call struct {
	caller hop.ServiceID
	doubt  doubt
	flows  int64
}

func appendCalls(dst []call, edges []shard.Edge) []call {
	for i := range edges {
		e := &edges[i]
		c := call{e.Pair.Caller(), unconfirmed, e.Flows}
		if e.Confirmed {
			c.doubt = confirmed
		}
		if i > 0 && edges[i-1].Pair == e.Pair {
			dst[len(dst)-1].flows += c.flows
		} else {
			dst = append(dst, c)
		}
	}
	return dst
}

func (r *reading) firstCalls(found []*stops) []call {
	calls := appendCalls(nil, r.edges(nil))
	for _, s := range found {
		for _, caller := range s.callers {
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
	depth int
	calls hop.ServiceID
	flows int64
}

// search finds a shortest path from each service over the calls with at most the given doubt.
func (b *blast) search(most doubt) []reach {
	reached := make([]reach, len(b.names))
	expanded := map[hop.ServiceID]bool{}
	var calls []call
	level := []hop.ServiceID{b.root}
	for depth := 1; depth <= b.depth; depth++ {
		var next []hop.ServiceID
		for _, callee := range level {
			if depth == 1 {
				calls = append(calls, b.first...)
			} else if calls = appendCalls(calls[:0], b.edges.into(callee)); most == possible {
				calls = b.appendPossible(calls, callee, expanded)
			}
			for _, c := range calls {
				r := &reached[c.caller]
				if c.doubt > most || c.caller == b.root || (r.depth != 0 && (r.depth < depth || r.flows >= c.flows)) {
					continue
				}
				// (unattributed) is many services, so no path goes on through it.
				if r.depth == 0 && c.caller != hop.Unattributed {
					next = append(next, c.caller)
				}
				*r = reach{depth, callee, c.flows}
			}
		}
		level = next
	}
	return reached
}

// appendPossible appends the callee's possible callers, except those at middleboxes
// that the search has been through.
func (b *blast) appendPossible(dst []call, callee hop.ServiceID, expanded map[hop.ServiceID]bool) []call {
	for _, relay := range b.relays.into(callee) {
		if m := relay.Pair.Caller(); !expanded[m] {
			expanded[m] = true
			for _, e := range b.edges.into(m) {
				if e.Unresolved {
					dst = append(dst, call{caller: e.Pair.Caller(), doubt: possible})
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
	searches := [...][]reach{b.search(confirmed), b.search(unconfirmed), b.search(possible)}
	var sure, doubtful []row
	for s := range b.names {
		d := slices.IndexFunc(searches[:], func(reached []reach) bool { return reached[s].depth > 0 })
		if d < 0 {
			continue
		}
		r := row{hop.ServiceID(s), doubt(d), searches[d][s]}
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
			return cmp.Or(cmp.Compare(x.depth, y.depth), cmp.Compare(y.flows, x.flows), strings.Compare(b.names[x.service], b.names[y.service]))
		})
		dependents := []api.Dependent{}
		for _, r := range head(rows, limit) {
			path := []string{b.names[r.service]}
			for s := r.service; s != b.root; {
				s = searches[r.doubt][s].calls
				path = append(path, b.names[s])
			}
			dependents = append(dependents, api.Dependent{Service: path[0], Depth: r.depth, Path: path, Certainty: certainties[r.doubt], Flows: r.flows})
		}
		return dependents
	}
	a.Confirmed, a.Doubtful = list(sure), list(doubtful)
	return a
}
