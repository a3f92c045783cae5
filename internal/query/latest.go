package query

import (
	"sort"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

const (
	// latestWindows make up a range's end. The last of a live range may only just have begun.
	latestWindows = 2
	// minMissedFlows must have been due at a range's end for a pair without any to have
	// stopped. By chance alone that happens once in 20,000 times.
	minMissedFlows = 10
)

// end returns the plan of the last windows of p's range that have begun.
func (p plan) end() plan {
	q := &p.question
	to := max(q.From, min(q.To, p.now.Window()+1))
	from, _ := shard.RetentionOf(p.view).Cover((to - latestWindows).Start(), to.Start())
	q.From, q.Recent, q.Quiet, q.CountsOnly = max(q.From, from), 0, false, q.Records == collapse.Flows
	return p
}

// An ending is the flows at the end of a range.
type ending struct {
	edges, relays []shard.Edge
	seconds       float64
	whole         *reading // Of all the range.
	unmatched     map[hop.ServiceID][]hop.ServiceID
	// requests is the same for those, or nil.
	requests *ending
}

// readEnding passes on nil if the ending is not wanted, or can't be told. A missing rate
// misleads nobody, and a low one would.
func (e *Engine) readEnding(r *reading, wanted bool, done func(*ending)) {
	if !wanted || r.missing != nil {
		done(nil)
		return
	}
	p := r.end()
	p.question.Kind = shard.Edges
	e.read(p, func(end *reading) {
		seconds := end.watchedSeconds(end.question.From, end.question.To)
		if end.missing != nil || seconds < 1 || e.whyStale(end.view, end.asOf) != "" {
			done(nil)
			return
		}
		e.readEnding(r.requests(), !r.logs.empty(), func(requests *ending) {
			done(&ending{end.edges(nil), end.relays(), seconds, r, r.withLateCallers(r.unmatchedCallers()), requests})
		})
	})
}

// ofEdge returns the latest rate of one way. An ending lacks the edges that are arriving.
func (e *ending) ofEdge(edge *shard.Edge) *api.Latest {
	if e == nil || e.whole.merged.arrives(edge.Pair) {
		return nil
	}
	return e.latest(countsOn(e.edges, edge).Flows, float64(edge.Flows)/(edge.Last.End().UTC().Sub(edge.First.Start().UTC())).Seconds(), edge.Last,
		e.whole.mayLack(edge.Pair, []shard.Edge{*edge}, e.unmatched))
}

// ofPair returns the latest rate of all ways of a pair, which has had the usual rate in a graph.
func (e *ending) ofPair(pair shard.Pair, usual float64, g *graph) *api.Latest {
	if e == nil || e.whole.merged.arrives(pair) {
		return nil
	}
	end, all := sumPair(e.edges, pair), sumPair(g.edges, pair)
	if g.compares(pair) {
		end.Add(sumPair(e.relays, pair))
		all.Add(sumPair(g.relays, pair))
	}
	return e.latest(end.Flows, usual, all.Last, g.mayLack(pair, waysOf(g.edges, pair), e.unmatched))
}

// waysOf returns those of the sorted edges that are of a pair.
func waysOf(edges []shard.Edge, pair shard.Pair) []shard.Edge {
	at := sort.Search(len(edges), func(i int) bool { return edges[i].Pair >= pair })
	if at == len(edges) || edges[at].Pair != pair {
		return nil
	}
	return leadingPair(edges[at:])
}

func sumPair(edges []shard.Edge, pair shard.Pair) (sum shard.Counts) {
	for _, e := range waysOf(edges, pair) {
		sum.Add(e.Counts)
	}
	return sum
}

// latest trusts a fall only in complete windows, of a pair that lacks no flows. Until its lease has come, nothing
// need show that a caller has gone on from a new address.
func (e *ending) latest(flows int64, usual float64, last hop.Window, lacking bool) *api.Latest {
	q, due, complete := &e.whole.question, usual*e.seconds, e.whole.complete()
	l := &api.Latest{Rate: float64(flows) / e.seconds}
	if due >= minMissedFlows && DefaultFactor*float64(flows) <= due {
		l.Stopped = flows == 0 && !lacking && usual*e.whole.watchedSeconds(last+1, min(complete, q.To)) >= minMissedFlows
		l.Doubtful = !l.Stopped && (complete < q.To || lacking)
	}
	return l
}

// dropLatest is for an answer that is stale, although the later reading of its ending was not.
func dropLatest[Row any](drop func(*Row), lists ...[]Row) {
	for _, rows := range lists {
		for i := range rows {
			drop(&rows[i])
		}
	}
}
