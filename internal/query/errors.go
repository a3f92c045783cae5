package query

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// The errors of requests are judged by the rule for failed flows, and apart from those. A pair
// that fails by both has one row, whose verdict is the graver.

// findErrors fills in the failures and the hit edges of some logs, which r has read. Each failure is judged and dated.
func (e *Engine) findErrors(r *reading, l *logs, done func()) {
	var found, refused []failure
	passed := sumPassed(l.edges)
	for _, rows := range [...][]shard.Edge{l.edges, l.relays} {
		for len(rows) > 0 {
			ways := leadingPair(rows)
			rows = rows[len(ways):]
			if through, some := passed[ways[0].Pair]; some && !ways[0].Relay {
				refused = r.appendRefusals(refused, ways, &through)
			} else {
				found = r.appendFailure(r.appendFailure(found, ways, true), ways, false)
			}
		}
	}
	e.weigh(r, found, func(found []failure) {
		dated := make([]*failure, len(found))
		for i := range found {
			dated[i] = &found[i]
		}
		e.findSpells(r, dated, func() {
			e.findUnserved(r, l, func(unserved []failure) {
				l.failures = slices.Concat(found, refused, unserved)
				for i := range l.failures {
					l.failures[i].byRequests = true
				}
				e.findPassedOn(r, l.failures[:len(found)], done)
			})
		})
	})
}

// sumPassed sums the edges that go through each middlebox, by the pair of their caller and that.
func sumPassed(edges []shard.Edge) map[shard.Pair]shard.Edge {
	passed := map[shard.Pair]shard.Edge{}
	for i := range edges {
		if e := &edges[i]; e.Via != "" && e.Via.At(0) != e.Pair.Callee() {
			pair := shard.NewPair(e.Pair.Caller(), e.Via.At(0))
			sum := passed[pair]
			sum.Add(e.Counts)
			sum.Confirmed = sum.Confirmed || e.Confirmed
			passed[pair] = sum
		}
	}
	return passed
}

// appendRefusals appends the failure of a client's requests that ended at a middlebox. They are judged together with those that went through.
func (r *reading) appendRefusals(dst []failure, ways []shard.Edge, through *shard.Edge) []failure {
	f := failure{Edge: shard.Edge{Pair: ways[0].Pair, Counts: sumRows(ways)}, ways: ways}
	f.Confirmed = through.Confirmed || slices.ContainsFunc(ways, func(e shard.Edge) bool { return e.Confirmed })
	f.Add(served(through.Counts))
	return r.appendJudged(dst, f)
}

// appendJudged judges and dates a failure whose sum no reading gives, by its own counts alone, and appends it if it is listed.
func (r *reading) appendJudged(dst []failure, f failure) []failure {
	if !isListed(f.Count, f.Recent) {
		return dst
	}
	q, known := &r.question, evidence{recent: f.Recent}
	f.since, f.dated = f.FirstFailed, true
	if q.To-q.From <= hop.WindowSetSpan {
		known = newEvidence(f.Recent, &f.Total, q.From, q.Recent)
		f.since, _ = spellInWindows(&f.Total, q.From)
		f.exact = f.since > q.From && f.Windows[0].From(f.since-1)&1 != 0
	}
	f.mayBeChance = !known.ongoing()
	sure := !isFailing(f.Recent) && failsBeyond(f.Count, maxUsualShare, conclusive)
	f.unrecovered = f.mayBeChance && sure && !hasRecovered(&f.Counts, spellOf(&f.Counts, q), q)
	f.inconclusive = f.mayBeChance && !sure || f.unrecovered
	return append(dst, f)
}

// An upstream is a group of backends, as one middlebox names it. Sidecars share theirs, which have no via.
type upstream struct {
	via  collapse.Via
	name collapse.Target
}

// findUnserved passes on a failure for each middlebox and each backend that served, within the hour before, an upstream
// for which it then had none. Its clients are behind it. A sidecar's client has a failure of its own instead.
func (e *Engine) findUnserved(r *reading, l *logs, done func([]failure)) {
	unserved := map[upstream][]shard.Edge{}
	first := r.question.To
	for _, row := range r.unserved() {
		of := upstream{row.Via, row.Target}
		unserved[of], first = append(unserved[of], row), min(first, row.First)
	}
	if len(unserved) == 0 {
		done(nil)
		return
	}
	p := r.plan
	q := &p.question
	q.Records, q.Caller, q.Callers, q.Quiet, q.From = collapse.Served, shard.Any, collapse.Group{}, false, p.back(first, shard.LookBack)
	e.readMore(r, []plan{p}, func(backends *reading) {
		var hit []shard.Edge
		for _, b := range backends.edges(nil) {
			for _, row := range unserved[upstream{b.Via, b.Target}] {
				if b.Last+shard.LookBack >= row.First && b.First <= row.Last && (r.question.AsksCaller(row.Pair.Caller()) || r.passesCaller(b.Via)) {
					row.Pair, row.Target, row.Confirmed = shard.NewPair(row.Pair.Caller(), b.Pair.Callee()), "", row.First < r.question.Settled
					hit = append(hit, row)
				}
			}
		}
		slices.SortFunc(hit, func(a, b shard.Edge) int { return a.Compare(&b) })
		vouched := collect(r.parts, func(p *shard.Part) []shard.Way { return p.Vouched })
		for i := range hit {
			known := slices.ContainsFunc(waysOf(l.rows(hit[i].Relay), hit[i].Pair), func(e shard.Edge) bool { return e.Confirmed })
			hit[i].Confirmed = hit[i].Confirmed || known
		}
		done(r.judgeUnserved(confirm(hit, vouched), l))
	})
}

func (p *plan) passesCaller(via collapse.Via) bool {
	return via != "" && p.question.AsksCaller(via.At(0))
}

// judgeUnserved sums sorted edges whose requests had no backend, and judges them among those that were served on the same ways.
func (r *reading) judgeUnserved(hit []shard.Edge, l *logs) (found []failure) {
	rowOf := func(e *shard.Edge) subject {
		if e.Via == "" {
			return subjectOf(e)
		}
		return subject{pair: relayOf(e, 0), relay: true, confirmed: e.Confirmed}
	}
	var rows []failure
	places := map[subject]int{}
	for i := range hit {
		e := &hit[i]
		of := rowOf(e)
		if _, has := places[of]; !has {
			places[of], rows = len(rows), append(rows, failure{Edge: shard.Edge{Pair: of.pair, Relay: of.relay, Confirmed: of.confirmed}})
		}
		f := &rows[places[of]]
		if f.Add(e.Counts); of.relay {
			f.behind = append(f.behind, *e)
		}
	}
	for i := range l.edges {
		if at, has := places[rowOf(&l.edges[i])]; has {
			rows[at].Add(served(l.edges[i].Counts))
		}
	}
	for _, f := range rows {
		f.ways = []shard.Edge{f.Edge}
		found = r.appendJudged(found, f)
	}
	for i := range found {
		f := &found[i]
		if f.behind = slices.DeleteFunc(f.behind, func(e shard.Edge) bool { return e.Last < f.since }); f.Relay {
			l.hit = append(l.hit, f.behind...)
		} else {
			l.hit = append(l.hit, f.ways...)
		}
	}
	for i := range l.hit {
		l.hit[i].Flows = l.hit[i].Failed
	}
	slices.SortFunc(l.hit, func(a, b shard.Edge) int { return a.Compare(&b) })
	return found
}

// withErrors adds the failures of the reading's logs to those of its flows, whose sorted rows are edges and relays.
func (r *reading) withErrors(found []failure, edges, relays []shard.Edge) []failure {
	l := r.logs
	if l == nil {
		return found
	}
	places := map[subject]int{}
	for i := range found {
		if f := &found[i]; !f.front {
			places[subjectOf(&f.Edge)], f.other = i, sumPair(l.rows(f.Relay), f.Pair)
			f.served = l.spares(f)
			if f.spared = f.spared || f.served; f.Relay && f.ongoing() && !f.spared {
				f.behind = slices.Concat(f.behind, l.hurtBy(f))
			}
		}
	}
	for _, g := range l.failures {
		i, has := places[subjectOf(&g.Edge)]
		if g.other = sumPair(edges, g.Pair); g.Relay {
			g.other = sumPair(relays, g.Pair)
		}
		if !has {
			places[subjectOf(&g.Edge)], found = len(found), append(found, g)
			continue
		}
		f := &found[i]
		switch graver := g.tier("") < f.tier("") || g.tier("") == f.tier("") && (f.spared || f.Failed < g.Failed && f.byRequests); {
		case graver && f.byRequests:
			*f = g
		case graver:
			g.other, g.behind = f.Counts, slices.Concat(g.behind, f.behind)
			*f = g
		case !f.byRequests:
			f.other, f.behind = g.Counts, slices.Concat(f.behind, g.behind)
		}
	}
	return found
}

// hurtBy returns the logged edges that go on by a failure's relays, and have recent errors that are too few to be failing by themselves.
func (l *logs) hurtBy(f *failure) []shard.Edge {
	return slices.DeleteFunc(slices.Clone(into(l.edges, f.Pair.Callee())), func(e shard.Edge) bool {
		own := func(g failure) bool { return subjectOf(&g.Edge) == subjectOf(&e) && g.ongoing() }
		return !e.Via.Contains(f.Pair.Caller()) || e.Recent.Failed == 0 || f.Confirmed && !e.Confirmed || slices.ContainsFunc(l.failures, own)
	})
}

// spares reports whether a middlebox's log shows that its failed relays hurt nobody: since they began it has
// served requests to their callee, from every caller that flows put behind them, and the recent ones have no more errors than is usual.
func (l *logs) spares(f *failure) bool {
	if !f.Relay || !f.ongoing() || len(into(l.hit, f.Pair.Callee())) > 0 {
		return false
	}
	var sum shard.Counts
	for _, e := range into(l.edges, f.Pair.Callee()) {
		if e.Via.Contains(f.Pair.Caller()) {
			sum.Add(e.Counts)
		}
	}
	since := f.FirstFailed
	if f.dated {
		since = f.since
	}
	usual := !isFailing(sum.Recent) && deviations(sum.Recent.Failed, sum.Recent.Flows, usualShare(sum.Minus(sum.Recent))) < suggestive
	return sum.Recent.Flows > 0 && usual && sum.Last > since &&
		!slices.ContainsFunc(f.behind, func(e shard.Edge) bool { return l.of(&e).Recent.Flows == 0 })
}

// describeErrors gives a row the counts of both kinds. It has those of the failure as its flows.
func (f *failure) describeErrors(row *api.Failing) {
	flows, requests := &f.Counts, &f.other
	if row.ByRequests = f.byRequests; f.byRequests {
		flows, requests = requests, flows
	}
	row.Flows, row.Failed, row.RecentFlows, row.RecentFailed = flows.Flows, flows.Failed, flows.Recent.Flows, flows.Recent.Failed
	row.Logged, row.RecentRequests, row.RecentErrors = loggedOf(requests.Count), requests.Recent.Flows, requests.Recent.Failed
}

// likelyFailure returns a failure's label. The hints are about flows alone.
func (r *reading) likelyFailure(f *failure) api.Likely {
	if f.byRequests {
		return ""
	}
	return r.likelyWays(f.ways)
}
