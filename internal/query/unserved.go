package query

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A request that found no backend is stored as ending at the address that its client called. Invariant: if its upstream has had just one
// service for a backend, every reading of requests has it on the edge to that one instead, and so has it once.

// upstreamSearches are the spans before a range in which an upstream's backends are sought, until it has had one.
var upstreamSearches = []hop.Window{shard.LookBack, history.Day}

// An upstream is a group of backends in one middlebox's log. That of sidecars and of proxies with no lease is hop.Unattributed.
type upstream struct {
	middlebox hop.ServiceID
	id        collapse.Target
}

func (p *plan) upstreamOf(unserved *shard.Edge) upstream {
	if called := unserved.Pair.Callee(); p.isMiddlebox(called) {
		return upstream{called, unserved.Target}
	}
	return upstream{hop.Unattributed, unserved.Target}
}

// A pool has an upstream's backends, and the middlebox that their requests pass, if any.
type pool struct {
	backends []hop.ServiceID
	via      collapse.Via
}

// A diversion takes the errors of an unserved row from the pair that has them to the edge that they were meant for.
type diversion struct {
	row  shard.PairPath
	from shard.Pair
	to   shard.Edge
}

// readRequests is read for the edges of one cluster's logs, or their series.
func (e *Engine) readRequests(p plan, done func(*reading)) {
	e.ask(p, func(r *reading) {
		e.findDiversions(r, func(found []diversion) {
			if r.question.Kind == shard.Series {
				e.divertSeries(r, found, func() { done(r) })
				return
			}
			r.divert(found)
			done(r)
		})
	})
}

// findDiversions passes on those that bear on a reading. Its labels then cover them.
func (e *Engine) findDiversions(r *reading, done func([]diversion)) {
	if len(r.parts) == 0 {
		done(nil)
		return
	}
	e.readMore(r, []plan{r.ofUpstreams(collapse.Unserved)}, func(unserved *reading) {
		rows := unserved.edges(nil)
		e.findBackends(r, rows, upstreamSearches, map[upstream]pool{}, func(pools map[upstream]pool) {
			var found []diversion
			for i := range rows {
				if d, ok := r.diversionOf(&rows[i], pools[r.upstreamOf(&rows[i])]); ok {
					found = append(found, d)
				}
			}
			done(found)
		})
	})
}

// diversionOf reports whether an unserved row has one that bears on the reading. A virtual IP's errors are on the edge to its backend, and stay where they are if it has several.
func (r *reading) diversionOf(row *shard.Edge, meant pool) (diversion, bool) {
	caller, from := row.Pair.Caller(), row.Pair.Callee()
	if beyond := r.table.Backends(from, row.First.Start(), row.Last.End()); len(beyond) > 0 && !r.isMiddlebox(from) {
		if from = beyond[0]; len(beyond) > 1 {
			return diversion{}, false
		}
	}
	if len(meant.backends) != 1 || meant.backends[0] == from || !r.question.AsksCallee(from) && !r.question.AsksCallee(meant.backends[0]) {
		return diversion{}, false
	}
	return diversion{shard.PairPath{Pair: row.Pair, Via: row.Via, Target: row.Target}, shard.NewPair(caller, from), shard.Edge{
		Pair: shard.NewPair(caller, meant.backends[0]), Via: meant.via, Counts: row.Counts,
		Unresolved: r.isMiddlebox(meant.backends[0]), Confirmed: row.Confirmed, LastKnown: row.LastKnown,
	}}, true
}

// shows reports whether a diversion's errors are still in the reading's answer.
func (r *reading) shows(d *diversion) bool {
	return d.to.Via != "" || r.question.AsksCallee(d.to.Pair.Callee())
}

// diverted returns the reading's total once some errors of a diversion have moved.
func (r *reading) diverted(total hop.Count, d *diversion, errors hop.Count) hop.Count {
	switch {
	case !r.question.AsksCallee(d.from.Callee()):
		return total.Plus(errors)
	case !r.shows(d):
		return withoutErrors(total, errors)
	}
	return total
}

// ofUpstreams returns the plan of the same range and callers for rows by upstream.
func (p plan) ofUpstreams(records collapse.Records) plan {
	q := &p.question
	q.Kind, q.Records, q.Targets, q.Quiet, q.Step, q.Pairs, q.Ways = shard.Edges, records, true, false, 0, nil, nil
	q.Callee, q.Callees = shard.Any, collapse.Group{}
	return p
}

// findBackends adds those of the upstreams of some unserved rows. It goes on to the next span for the rows before which there was none.
func (e *Engine) findBackends(r *reading, rows []shard.Edge, spans []hop.Window, pools map[upstream]pool, done func(map[upstream]pool)) {
	if len(rows) == 0 || len(spans) == 0 {
		done(pools)
		return
	}
	var middleboxes ends
	for i := range rows {
		middleboxes.callees = append(middleboxes.callees, r.upstreamOf(&rows[i]).middlebox)
	}
	if slices.Contains(middleboxes.callees, hop.Unattributed) { // A sidecar's rows pass nothing.
		middleboxes = ends{}
	}
	p := r.ofUpstreams(collapse.Served).between(middleboxes)
	p.question.From = r.back(r.question.From, spans[0])
	e.readMore(r, []plan{p}, func(served *reading) {
		all, since := map[upstream]pool{}, map[upstream]hop.Window{}
		for _, row := range served.edges(nil) {
			u, backend := upstream{hop.Unattributed, row.Target}, row.Pair.Callee()
			if row.Via != "" {
				u.middlebox = row.Via.At(0)
			}
			if beyond := r.table.Backends(backend, row.First.Start(), row.Last.End()); len(beyond) == 1 && !r.isMiddlebox(backend) {
				backend = beyond[0]
			}
			if first, seen := since[u]; !seen || row.First < first {
				since[u] = row.First
			}
			all[u] = pool{union([][]hop.ServiceID{all[u].backends, {backend}}), max(all[u].via, row.Via)}
		}
		rest := slices.DeleteFunc(slices.Clone(rows), func(row shard.Edge) bool {
			u := r.upstreamOf(&row)
			pools[u] = all[u]
			return len(all[u].backends) > 0 && since[u] <= r.question.From
		})
		e.findBackends(r, rest, spans[1:], pools, done)
	})
}

// divert leaves all of a reading's edges in its first part.
func (r *reading) divert(found []diversion) {
	if len(found) == 0 {
		return
	}
	edges, moved := r.edges(nil), make([][]shard.Edge, 0, len(found))
	for _, d := range found {
		if r.shows(&d) {
			moved = append(moved, []shard.Edge{d.to})
		}
		ways := waysOf(edges, d.from)
		if at := slices.IndexFunc(ways, func(e shard.Edge) bool { return e.Via == "" && e.Unresolved == r.isMiddlebox(d.from.Callee()) }); at >= 0 {
			subtractErrors(&ways[at].Counts, d.to.Counts)
		}
	}
	for i := range r.parts {
		r.parts[i].Edges, r.parts[i].Through = nil, nil
	}
	first := &r.parts[0]
	first.Unserved = mergeEdges(nil, moved)
	first.Edges = sumEdges(slices.DeleteFunc(edges, func(e shard.Edge) bool { return e.Flows == 0 }), first.Unserved)
}

// subtractErrors allows for errors that were read a moment after c.
func subtractErrors(c *shard.Counts, errors shard.Counts) {
	c.Count, c.Recent = withoutErrors(c.Count, errors.Count), withoutErrors(c.Recent, errors.Recent)
	c.Provisional, c.Open, c.Parked = max(0, c.Provisional-errors.Provisional), max(0, c.Open-errors.Open), max(0, c.Parked-errors.Parked)
	if c.Failed == 0 {
		*c = served(*c)
	}
}

func withoutErrors(c, errors hop.Count) hop.Count {
	n := min(c.Failed, errors.Failed)
	return c.Minus(hop.Count{Flows: n, Failed: n})
}

// divertSeries adds a part with the differences that the diversions make.
func (e *Engine) divertSeries(r *reading, found []diversion, done func()) {
	q := &r.question
	n := q.Points()
	slices.SortFunc(found, func(a, b diversion) int { return a.row.Compare(b.row) })
	var plans []plan
	for some := range slices.Chunk(found, max(1, shard.MaxSeriesCells/max(1, n))) {
		p := r.ofUpstreams(collapse.Unserved)
		p.question.Kind, p.question.Step = shard.Series, q.Step
		for _, d := range some {
			p.question.Ways = append(p.question.Ways, d.row)
		}
		plans = append(plans, p)
	}
	if len(plans) == 0 {
		done()
		return
	}
	e.readEach(r, plans, func(all []*reading) {
		defer done()
		sum := shard.Part{Points: make([]hop.Count, n), PairPoints: make([]hop.Count, n*(len(q.Pairs)+len(q.Ways)))}
		r.addAligned(sum.Points, func(p *shard.Part) []hop.Count { return p.Points })
		for at := range len(q.Pairs) + len(q.Ways) {
			r.addAligned(sum.PairPoints[at*n:][:n], func(p *shard.Part) []hop.Count { return p.PairPoints[at*n:][:n] })
		}
		for _, more := range all {
			for at := range more.question.Ways {
				d, errors := found[0], make([]hop.Count, n)
				found = found[1:]
				more.addAligned(errors, func(p *shard.Part) []hop.Count { return p.PairPoints[at*len(p.Points):][:len(p.Points)] })
				from, left := slices.BinarySearch(q.Pairs, d.from)
				to, arrived := slices.BinarySearch(q.Pairs, d.to.Pair)
				for i, c := range errors {
					if sum.Points[i] = r.diverted(sum.Points[i], &d, c); left && q.AsksCallee(d.from.Callee()) {
						sum.PairPoints[from*n+i] = withoutErrors(sum.PairPoints[from*n+i], c)
					}
					if arrived {
						sum.PairPoints[to*n+i] = sum.PairPoints[to*n+i].Plus(c)
					}
				}
			}
		}
		r.parts = []shard.Part{sum}
	})
}
