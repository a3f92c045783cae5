package query

import (
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// When a proxy stops relaying, its callers' edges come to end at it. A comparison of that proxy's
// callers does not call them new. In any other, the new pair shows where the vanished one's calls went.

// passed has a caller's flows through a proxy, in the earlier range and in the range.
type passed struct{ before, now hop.Count }

// readPassed passes on those of each caller whose edges came to end at the callee of a comparison, if
// that is a proxy which has relayed nothing since.
func (e *Engine) readPassed(base, r *graph, done func(map[hop.ServiceID]passed)) {
	proxy := r.question.Callee
	if len(base.carriers.entered[proxy]) == 0 || !r.table.HasBeenProxy(proxy) {
		done(nil)
		return
	}
	e.read(r.between(ends{callers: []hop.ServiceID{proxy}}), func(onward *reading) {
		if onward.missing != nil {
			done(nil)
			return
		}
		var last hop.Window
		for _, relay := range onward.relays() {
			last = max(last, relay.Last)
		}
		before, now, all := flowsThrough(base.edges, proxy), flowsThrough(r.edges, proxy), map[hop.ServiceID]passed{}
		for i := range r.edges {
			if pair := r.edges[i].Pair; pair.Callee() == proxy && r.edges[i].First > last {
				all[pair.Caller()] = passed{before[pair.Caller()], now[pair.Caller()]}
			}
		}
		done(all)
	})
}

func flowsThrough(edges []shard.Edge, proxy hop.ServiceID) map[hop.ServiceID]hop.Count {
	byCaller := map[hop.ServiceID]hop.Count{}
	for i := range edges {
		if edge := &edges[i]; edge.Via.Contains(proxy) {
			byCaller[edge.Pair.Caller()] = byCaller[edge.Pair.Caller()].Plus(edge.Count)
		}
	}
	return byCaller
}

// callsAsBefore reports whether a caller had earlier flows, at about the rate that it has now.
func callsAsBefore(p passed, base side, is tally, factor float64) bool {
	was := tally{side: base}
	was.Count, is.Count = p.before, is.Plus(p.now)
	more, less := busier(&was, &is)
	return p.before.Flows > 0 && judgeChange(more, less, factor) == unchanged
}
