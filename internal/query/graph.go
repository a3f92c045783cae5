package query

import (
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// maxRecentGraphs holds a range and the one before it, as both move on. In a redeploy
// each takes up to 35 MB.
const maxRecentGraphs = 4

// A graph is a reading's edges and relays, summed by pair. Its links are immutable.
type graph struct {
	reading
	links []shard.Link
	// callers has where each service's callers start and end in links.
	callers  hop.PerService[[2]int32]
	failures []failure
	// Only the whole graph has these.
	quiet   []shard.Sighting
	detours detours
}

func isEdge(l shard.Link) bool { return l.Marks&shard.Relay == 0 }

// graphOf sums lists of links. The graph keeps of r's parts only what labels need.
func graphOf(r *reading, lists ...[]shard.Link) graph {
	g := graph{reading: *r, links: shard.SumLinks(lists...)}
	g.parts = []shard.Part{{Late: slices.Concat(collect(r.parts, func(p *shard.Part) []shard.Edge { return p.Late })...)}}
	for first, end := 0, 0; first < len(g.links); first = end {
		for end < len(g.links) && g.links[end].Callee == g.links[first].Callee {
			end++
		}
		*g.callers.At(g.links[first].Callee) = [2]int32{int32(first), int32(end)}
	}
	return g
}

func (g *graph) into(s hop.ServiceID) []shard.Link {
	at := g.callers.Get(s)
	return g.links[at[0]:at[1]]
}

// quietInto returns the pairs that called s only in the hour before.
func (g *graph) quietInto(s hop.ServiceID) []shard.Sighting {
	first := sort.Search(len(g.quiet), func(i int) bool { return g.quiet[i].Pair.Callee() >= s })
	end := sort.Search(len(g.quiet), func(i int) bool { return g.quiet[i].Pair.Callee() > s })
	return g.quiet[first:end]
}

// readGraph reads the links that p picks. The whole graph is shared with those who ask
// about the same range.
func (e *Engine) readGraph(p plan, done func(graph)) {
	if q := p.question; p.view == nil || p.empty || !q.AllCallers() || !q.AllCallees() {
		e.read(p, func(r *reading) {
			edges := r.edges(nil)
			g := graphOf(r, shard.LinksOf(edges))
			g.failures = failures(edges)
			done(g)
		})
		return
	}
	p.question.Kind = shard.Graph
	now, _ := e.now()
	e.graphs.get(p.question, now, func(loaded func(graph, bool)) {
		e.read(p, func(r *reading) {
			g := graphOf(r, collect(r.parts, func(p *shard.Part) []shard.Link { return p.Links })...)
			g.failures, g.quiet, g.detours = linkFailures(g.links), r.quiet(), r.detours()
			loaded(g, r.worthKeeping() && r.asFinalAs(p))
		})
	}, func(g graph) {
		g.view, g.now, g.asked, g.clipped = p.view, p.now, p.asked, g.clipped || p.clipped // Its warnings are as of now.
		g.match, g.patterns, g.unknown = p.match, p.patterns, p.unknown
		done(g)
	})
}
