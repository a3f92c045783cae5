package query

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// maxPieces bounds the readings of findPeriods. They reach back over five hours.
const maxPieces = 64

// findPeriods passes on hops, each of which led to the edge in all of its windows. The given
// ones may have led elsewhere between their first and last, as when a route is rolled back.
func (e *Engine) findPeriods(r *reading, sources plan, hops []shard.Hop, done func([]shard.Hop)) {
	var entries []hop.ServiceID
	for i := range hops {
		if hops[i].Key.Callee().Middlebox() {
			entries = append(entries, hops[i].Key.Callee().Service())
		}
	}
	q := &sources.question
	switch {
	case len(entries) == 0:
		done(hops)
		return
	case q.To-q.From <= hop.WindowSetSpan:
		done(byWindow(hops))
		return
	}
	whole := sources.between(ends{callees: entries})
	whole.question.Kind, whole.question.Caller, whole.question.Callers = shard.Hops, q.Caller, q.Callers
	e.readMore(r, []plan{whole}, func(all *reading) {
		elsewhere := map[hop.Key]int64{}
		for _, h := range all.hops() {
			elsewhere[h.Key] += h.Flows
		}
		for _, h := range hops {
			elsewhere[h.Key] -= h.Flows
		}
		strays := func(h shard.Hop) bool { return elsewhere[h.Key] > 0 }
		var pieces []plan
		first, end := q.To, q.From
		for _, h := range hops {
			if strays(h) {
				first, end = min(first, h.First), max(end, h.Last+1)
			}
		}
		for first = max(first, shard.RetentionOf(r.view).Fine); end > first && len(pieces) < maxPieces; end -= hop.WindowSetSpan {
			piece := sources
			piece.question.From, piece.question.To = max(first, end-hop.WindowSetSpan), end
			pieces = append(pieces, piece)
		}
		e.readMore(r, pieces, func(exact *reading) {
			done(append(slices.DeleteFunc(slices.Clone(hops), strays), byWindow(slices.DeleteFunc(exact.hops(), func(h shard.Hop) bool { return !strays(h) }))...))
		})
	})
}

// hops returns those of all parts.
func (r *reading) hops() []shard.Hop {
	return slices.Concat(collect(r.parts, func(p *shard.Part) []shard.Hop { return p.Hops })...)
}

// byWindow gives each hop once for each window in which it has flows. A hop.WindowSet must span them.
func byWindow(hops []shard.Hop) (each []shard.Hop) {
	for _, h := range hops {
		for w, had := h.First, h.Windows[0].From(h.First); had != 0; w, had = w+1, had>>1 {
			if h.First, h.Last = w, w; had&1 != 0 {
				each = append(each, h)
			}
		}
	}
	return each
}
