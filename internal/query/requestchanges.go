package query

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A comparison judges requests as it does flows, apart from them. Invariant: a pair has one row, which is of
// its requests if those have changed, and it is new or gone only if both kinds agree.

// compareLogs adds the differences in two ranges' requests to those in their flows.
func (e *Engine) compareLogs(base, r *graph, factor float64, sure, doubtful *differences, done func()) {
	if base.logs.empty() && r.logs.empty() || sideOf(&base.reading).seconds == 0 || sideOf(&r.reading).seconds == 0 {
		done()
		return
	}
	was, is := base.requestGraph(), r.requestGraph()
	certain, unsure := compare(was, is, nil, factor)
	e.doubtUnlogged(was, is, &certain, &unsure, func() {
		e.doubtChance(was, is, &certain, &unsure, func() {
			r.include(is.asOf, is.missing)
			changed := map[shard.Pair]bool{}
			for _, found := range [...]*differences{&certain, &unsure} {
				found.dropShown(base, r)
				for _, d := range slices.Concat(found.added, found.vanished, found.changed) {
					changed[d.pair] = true
				}
			}
			for flows, requests := range map[*differences]*differences{sure: &certain, doubtful: &unsure} {
				flows.dropShown(was, is)
				for i, list := range flows.lists() {
					*list = append(slices.DeleteFunc(*list, func(d difference) bool { return changed[d.pair] }), *requests.lists()[i]...)
				}
			}
			done()
		})
	})
}

// requestGraph returns the graph of a range's requests.
func (g *graph) requestGraph() *graph {
	requests := g.requests().narrowGraph()
	return &requests
}

// dropShown leaves out the new and the vanished pairs that the other kind of record shows in the range that lacks them.
func (ds *differences) dropShown(base, r *graph) {
	ds.added = slices.DeleteFunc(ds.added, func(d difference) bool { return base.countOf(d.pair).Flows > 0 })
	ds.vanished = slices.DeleteFunc(ds.vanished, func(d difference) bool { return r.countOf(d.pair).Flows > 0 })
}

// countOf sums a pair's links.
func (g *graph) countOf(pair shard.Pair) (sum hop.Count) {
	for _, l := range g.into(pair.Callee()) {
		if l.Caller == pair.Caller() {
			sum = sum.Plus(l.Count)
		}
	}
	return sum
}

// doubtUnlogged moves to the doubtful changes those whose quieter range may lack requests of their pair: some
// came late, or their log is not known to have been read from its start to its end.
func (e *Engine) doubtUnlogged(base, r *graph, sure, doubtful *differences, done func()) {
	sides := busierOf(base, r)
	var middleboxes, sidecars ends
	for _, d := range slices.Concat(sure.added, sure.vanished, sure.changed) {
		more, _ := sides(&d)
		for _, way := range more.waysOf(d.pair) {
			if way.Via == "" {
				sidecars.callers = append(sidecars.callers, d.pair.Caller())
			} else {
				middleboxes.callees = append(middleboxes.callees, way.Via.At(0))
			}
		}
	}
	var plans []plan
	for _, at := range [...]ends{middleboxes, sidecars} {
		if len(at.callers)+len(at.callees) > 0 {
			p := r.between(at)
			p.question.From, p.question.To = r.back(min(base.question.From, r.question.From), shard.LookBack), max(base.question.To, r.question.To)
			plans = append(plans, p)
		}
	}
	e.readEach(&r.reading, plans, func(all []*reading) {
		lines := map[shard.Pair]hop.Total{}
		for _, more := range all {
			for _, row := range slices.Concat(more.edges(nil), more.relays()) {
				sum := lines[logOf(&row)]
				sum.Add(&row.Total)
				lines[logOf(&row)] = sum
			}
		}
		sure.doubt(doubtful, &r.reading, func(d *difference) bool {
			more, less := sides(d)
			return less.mayLack(d.pair, nil, less.detours.unmatched) ||
				slices.ContainsFunc(more.waysOf(d.pair), func(way shard.Edge) bool { return !less.isSpannedBy(lines[logOf(&way)]) })
		})
		done()
	})
}

func (g *graph) waysOf(pair shard.Pair) []shard.Edge {
	return slices.Concat(waysOf(g.edges, pair), waysOf(g.relays, pair))
}

// logOf names the log that has a row of requests: that of its first middlebox, or else its caller's.
func logOf(row *shard.Edge) shard.Pair {
	if row.Via == "" {
		return shard.NewPair(row.Pair.Caller(), shard.Any)
	}
	return shard.NewPair(shard.Any, row.Via.At(0))
}

// isSpannedBy reports whether a log's lines reach both ends of the watched part of the range.
func (r *reading) isSpannedBy(lines hop.Total) bool {
	q := &r.question
	return lines.Flows > 0 && r.watchedSeconds(q.From, max(q.From, lines.First)) <= hop.WindowLength.Seconds() &&
		r.watchedSeconds(min(q.To, lines.Last+1), q.To) <= hop.WindowLength.Seconds()
}
