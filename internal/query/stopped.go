package query

import (
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// When a proxy stops relaying, its callers' edges come to end at it. A comparison of that proxy's
// callers does not call them new. In any other, the new pair shows where the vanished one's calls went.

// readPassed passes on each caller's earlier flows through the callee of a comparison, if that is a
// proxy that relayed nothing in the range, and else nil.
func (e *Engine) readPassed(base, r *graph, done func(map[hop.ServiceID]hop.Count)) {
	proxy := r.question.Callee
	if len(base.carriers.entered[proxy]) == 0 || r.roleOf(proxy) != hop.Proxy {
		done(nil)
		return
	}
	p := r.about(shard.Any)
	p.question.Caller = proxy
	e.read(p, func(onward *reading) {
		if onward.missing != nil || len(onward.relays()) > 0 {
			done(nil)
			return
		}
		passed := map[hop.ServiceID]hop.Count{}
		for i := range base.edges {
			if edge := &base.edges[i]; edge.Via.Contains(proxy) {
				passed[edge.Pair.Caller()] = passed[edge.Pair.Caller()].Plus(edge.Count)
			}
		}
		done(passed)
	})
}

// callsAsBefore reports whether a caller had earlier flows, at about the rate that it has now.
func callsAsBefore(earlier hop.Count, base side, is *tally, factor float64) bool {
	was := tally{side: base}
	was.Count = earlier
	more, less := busier(&was, is)
	return earlier.Flows > 0 && judge(more, less, factor) == unchanged
}
