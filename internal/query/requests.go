package query

import (
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// Requests are read by putting a reading's own question again, at the same cut of the moves. Their rows have
// requests as Flows and errors as Failed. Invariant: they meet the rows of flows only as an answer is laid out,
// and never add up with them.

// logs is what access logs show of a reading's question. It is immutable, and nil shows nothing.
type logs struct {
	parts []shard.Part
	// All of these are sorted.
	edges, relays, unserved, graded []shard.Edge
	carriers                        carriers
	// These are filled in for the whole graph.
	clients clients
	passed  map[shard.Pair]shard.Edge
}

// readLogs fills in the reading's logs, if its range may have any. Its labels then cover them.
func (e *Engine) readLogs(r *reading, done func()) {
	if !r.mayHaveLogs() {
		done()
		return
	}
	p := r.plan
	p.question.Kind, p.question.Records, p.selection = shard.Edges, collapse.Requests, nil
	e.readEach(r, []plan{p}, func(all []*reading) {
		own := all[0]
		r.useLogs(&logs{parts: own.parts, edges: own.edges(nil), relays: own.relays()}, own)
		done()
	})
}

// useLogs completes some logs, whose parts own has, and makes them the reading's.
func (r *reading) useLogs(l *logs, own *reading) {
	l.unserved = mergeEdges(nil, collect(l.parts, func(p *shard.Part) []shard.Edge { return p.Unserved }))
	l.graded = mergeEdges(nil, collect(l.parts, func(p *shard.Part) []shard.Edge { return p.Graded }))
	if l.carriers = carriersOf(l.edges); r.question.Kind == shard.Graph {
		l.clients, l.passed = r.clientsOf(l.edges), sumPassed(l.edges)
	}
	r.logs, r.late = l, append(r.late, own.allLateCallers()...)
}

// readWithLogs reads what p picks, its outages and its logs.
func (e *Engine) readWithLogs(p plan, done func(*reading)) {
	e.readJudged(p, func(r *reading) { e.readLogs(r, func() { done(r) }) })
}

// mayHaveLogs reports whether there may be logs to read. A reading of the fleet comes with its own.
func (r *reading) mayHaveLogs() bool { return r.merged == nil && r.hasLoggedPart() }

func (r *reading) hasLoggedPart() bool {
	return slices.ContainsFunc(r.parts, func(p shard.Part) bool { return p.Logged })
}

func (l *logs) empty() bool { return l == nil || len(l.edges)+len(l.relays) == 0 }

// rows returns the relays, or the edges.
func (l *logs) rows(relays bool) []shard.Edge {
	switch {
	case l == nil:
		return nil
	case relays:
		return l.relays
	}
	return l.edges
}

// of returns the requests on an edge or a relay.
func (l *logs) of(e *shard.Edge) shard.Counts { return countsOn(l.rows(e.Relay), e) }

// countsOn returns those of the sorted row that is the same as e.
func countsOn(rows []shard.Edge, e *shard.Edge) shard.Counts {
	for _, way := range waysOf(rows, e.Pair) {
		if way.Compare(e) == 0 {
			return way.Counts
		}
	}
	return shard.Counts{}
}

func loggedOf(c hop.Count) api.Logged { return api.Logged{Requests: c.Flows, Errors: c.Failed} }

// withLogged returns sorted edges or relays, with a row of no flows for each that only logs show. Settled requests confirm a row too.
func (l *logs) withLogged(rows []shard.Edge, relays bool) []shard.Edge {
	logged := uncountedCopy(l.rows(relays))
	if len(logged) == 0 {
		return rows
	}
	return sumEdges(rows, logged)
}

// uncountedCopy returns some rows without their counts.
func uncountedCopy(rows []shard.Edge) []shard.Edge {
	rows = slices.Clone(rows)
	for i := range rows {
		rows[i].Counts = shard.Counts{}
	}
	return rows
}

// requests returns r as a reading of its logs. The time from their first line to their last counts as watched.
func (r *reading) requests() *reading {
	own := &reading{plan: r.plan, asOf: r.asOf, missing: r.missing, comparable: r.comparable}
	own.question.Kind, own.question.Records, own.ending = shard.Edges, collapse.Requests, nil
	if !r.logs.empty() {
		lines, view := sumRows(r.logs.edges), *r.view
		lines.Add(sumRows(r.logs.relays))
		view.WatchedSpans = slices.Clone(view.WatchedSpans).With(progress.Span{From: lines.First.Start(), To: lines.Last.End()})
		own.parts, own.view = r.logs.parts, &view
	}
	return own
}

// requestRate returns the average of some requests over the range. A log may reach into time that no probe watched.
func (r *reading) requestRate(c shard.Counts) float64 {
	if c.Flows == 0 {
		return 0
	}
	q := &r.question
	own := time.Duration(min(c.Last.End(), r.reach()) - c.First.Start()).Seconds()
	return float64(c.Flows) / max(1, r.watchedSeconds(q.From, c.First)+own+r.watchedSeconds(c.Last+1, q.To))
}

// describeRequests adds an edge's requests to its description.
func (r *reading) describeRequests(row *api.Edge, e *shard.Edge, end *ending) {
	c := r.logs.of(e)
	if c.Flows == 0 {
		return
	}
	seen := c.Total
	seen.Add(&e.Total)
	row.Logged, row.FirstSeen, row.LastSeen = loggedOf(c.Count), seen.First.Start().UTC(), seen.Last.End().UTC()
	row.ParkedRequests = c.Parked
	row.NoBackend, row.RequestRate = countsOn(r.logs.unserved, e).Flows, r.requestRate(c)
	if end != nil {
		logged := *e
		logged.Counts = c
		row.LatestRequests = end.requests.ofEdge(&logged)
	}
	if row.Provisional = row.Provisional || r.provisional(c) > 0; e.Flows == 0 {
		row.Latest = nil
	}
}

// listLateRequests lists those that came after their windows closed, and counts their rows before the limit.
func (r *reading) listLateRequests(m *matcher, limit int) (list []api.LateHop, total int) {
	if r.logs == nil {
		return nil, 0
	}
	late := m.edges(mergeEdges(nil, collect(r.logs.parts, func(p *shard.Part) []shard.Edge { return p.Late })))
	list = r.listLate(late, limit)
	for i := range list {
		row := &list[i]
		row.Logged, row.Flows, row.Failed = api.Logged{Requests: row.Flows, Errors: row.Failed}, 0, 0
	}
	return list, len(late)
}

// withLoggedParts returns the reading's parts, and those of its logs.
func (r *reading) withLoggedParts() []shard.Part {
	if r.logs == nil {
		return r.parts
	}
	return slices.Concat(r.parts, r.logs.parts)
}

// describeUnlogged says where only connections are seen.
func (r *reading) describeUnlogged(a *api.Failures, m *matcher, limit int) {
	a.Unlogged, a.TotalUnlogged = nil, 0
	if a.ConnectionsOnly = false; r.logs.empty() { // Requests that found no backend are on no edge to it.
		a.ConnectionsOnly = !slices.ContainsFunc(r.verdicts.failing, func(f failure) bool { return f.Ongoing && f.Errors > 0 && f.Front })
		return
	}
	through := r.clientsOf(r.logs.edges)
	pairs := slices.DeleteFunc(byPair(m.edges(r.edges(nil))), func(e shard.Edge) bool {
		_, passed := through[e.Pair]
		return passed || len(waysOf(r.logs.edges, e.Pair)) > 0
	})
	for _, rank := range r.busiest(pairs, limit) {
		pair := pairs[rank.row].Pair
		a.Unlogged = append(a.Unlogged, api.Pair{Caller: r.names.Name(pair.Caller()), Callee: r.names.Name(pair.Callee())})
	}
	a.TotalUnlogged = len(pairs)
}

// clients has the pair of each client and each middlebox that logged its requests. Its value says that
// all of those are known to have ended at their backends, and so went nowhere else.
type clients map[shard.Pair]bool

func (c clients) add(pair shard.Pair, ended bool) {
	before, seen := c[pair]
	c[pair] = ended && (before || !seen)
}

// doubtOpen takes sorted rows of the clients' requests and of their flows. Those that may have a request open are not known to have gone nowhere else.
func (c clients) doubtOpen(requests, flows []shard.Edge) {
	for pair := range c {
		c[pair] = c[pair] && !mayHaveOpen(sumRows(waysOf(requests, pair)), sumRows(waysOf(flows, pair)).Flows)
	}
}

// mayHaveOpen reports whether a client has flows to a middlebox that its requests don't account for, as those of a stream that has no line
// yet. The flows of one window are not held against it, since a request may end in the next, and its line may still be on its way.
func mayHaveOpen(requests shard.Counts, flows int64) bool {
	return flows-requests.Flows > flows/max(2, int64(requests.Last-requests.First+1))
}

// clientsOf takes every logged edge of the clients.
func (p *plan) clientsOf(edges []shard.Edge) clients {
	all := clients{}
	for i := range edges {
		e := &edges[i]
		if callee := e.Pair.Callee(); e.Via != "" {
			all.add(shard.NewPair(e.Pair.Caller(), e.Via.At(0)), !e.Unresolved && callee != hop.Unattributed && !p.mayReject(callee))
		} else if e.Unresolved {
			all.add(e.Pair, false)
		}
	}
	return all
}

// readWithClients reads the stops at a middlebox, and its clients. The reading's labels cover those.
func (e *Engine) readWithClients(p plan, done func(*reading, clients)) {
	e.read(p, func(r *reading) {
		if p.question.Callee == shard.Any || !r.mayHaveLogs() {
			done(r, nil)
			return
		}
		again := r.plan
		again.question.Records = collapse.Requests
		e.readMore(r, []plan{again}, func(requests *reading) {
			all, rows := clients{}, requests.edges(nil)
			for _, row := range rows {
				all.add(row.Pair, !row.Unresolved)
			}
			all.doubtOpen(rows, r.edges(nil))
			done(r, all)
		})
	})
}

// A likelihood is what logs say of a caller that stopped at a middlebox. Those that the edges most likely lack come first.
type likelihood uint8

const (
	unlogged likelihood = iota
	logged              // Its requests through the middlebox are an edge to the callee.
	unlikely            // They all went to other backends.
	likelihoods
)

// byLikelihood divides the callers that stopped at each middlebox.
func (r *reading) byLikelihood(found []*stops) (divided [likelihoods][]*stops) {
	if r.logs == nil {
		divided[unlogged] = found
		return divided
	}
	reached := sumPassed(r.logs.edges)
	for _, s := range found {
		judge := func(caller hop.ServiceID) likelihood {
			pair := shard.NewPair(caller, s.at)
			if _, has := reached[pair]; has {
				return logged
			} else if s.clients[pair] && r.missing == nil {
				return unlikely
			}
			return unlogged
		}
		for l := range likelihoods {
			only := func(ids []hop.ServiceID) []hop.ServiceID {
				return slices.DeleteFunc(slices.Clone(ids), func(id hop.ServiceID) bool { return judge(id) != l })
			}
			part := *s
			part.callers = serviceSet{only(s.callers.ids), func() []hop.ServiceID { return only(s.callers.byName()) }}
			divided[l] = append(divided[l], &part)
		}
	}
	return divided
}

// listByLikelihood is listPossible, with what logs say of each caller. It counts those of each likelihood.
func (r *reading) listByLikelihood(uncounted uncountedCalls, found []*stops, limit int) (list []api.PossibleCaller, totals [likelihoods]int) {
	divided := r.byLikelihood(found)
	list, totals[unlogged] = r.listPossible(uncounted, divided[unlogged], limit)
	for l := logged; l < likelihoods && r.logs != nil; l++ {
		var more []api.PossibleCaller
		more, totals[l] = r.listPossible(nil, divided[l], limit)
		for _, c := range more {
			c.Logged, c.Unlikely = l == logged, l == unlikely
			list = append(list, c)
		}
	}
	return head(list, limit), totals
}

// logsCarry reports whether some logged requests went on by a relay, or were meant to and found no backend. It is then no call of the middlebox's own.
func (r *reading) logsCarry(relay shard.Pair) bool {
	return r.logs != nil && r.logs.carriers.pairs[relay] || r.verdicts.unserved[relay]
}

// isUnlikely reports whether the logs of the whole graph show a middlebox to have sent none of a caller's requests on to next.
func (l *logs) isUnlikely(stopped shard.Link, next hop.ServiceID) bool {
	caller, middlebox := stopped.Caller, stopped.Callee
	pair := shard.NewPair(caller, middlebox)
	return l != nil && l.clients[pair] && !mayHaveOpen(l.passed[pair].Counts, stopped.Flows) &&
		!slices.ContainsFunc(waysOf(l.edges, shard.NewPair(caller, next)), func(e shard.Edge) bool { return e.Via.Contains(middlebox) })
}

// appendLoggedCalls appends a call for each pair of sorted edges of logs, unless dst has one that flows
// show as surely. Such a call has no count of flows. Callee gives the service that an edge calls in the radius.
func appendLoggedCalls(dst []call, edges []shard.Edge, troubled map[shard.Pair]*trouble, callee func(*shard.Edge) hop.ServiceID) []call {
	if len(edges) == 0 {
		return dst
	}
	known := map[shard.Pair]int{}
	for i, c := range dst {
		if c.doubt <= unconfirmed {
			known[shard.NewPair(c.caller, c.callee)] = i
		}
	}
	for len(edges) > 0 {
		e, ways := &edges[0], leadingPair(edges)
		edges = edges[len(ways):]
		sure, others := sumWays(ways)
		c := call{caller: e.Pair.Caller(), callee: callee(e), requests: sure, trouble: troubled[e.Pair]}
		if sure.Flows == 0 {
			c.doubt, c.requests = unconfirmed, others
		}
		pair := shard.NewPair(c.caller, c.callee)
		if i, has := known[pair]; has && dst[i].doubt <= c.doubt {
			dst[i].requests = dst[i].requests.Plus(c.requests)
		} else {
			known[pair], dst = len(dst), append(dst, c)
		}
	}
	return dst
}

// withLoggedCalls adds the reading's logs to the first calls of a blast radius.
func (r *reading) withLoggedCalls(first []call, troubled map[shard.Pair]*trouble) []call {
	if r.logs != nil {
		reached := func(e *shard.Edge) hop.ServiceID { return r.reached(e.Pair, e.Via) }
		first = appendLoggedCalls(first, r.logs.edges, troubled, reached)
	}
	return first
}

// withLoggedCallers adds the logs of the whole graph to the calls into a service.
func (g *graph) withLoggedCallers(calls []call, callee hop.ServiceID) []call {
	if g.logs != nil {
		same := func(*shard.Edge) hop.ServiceID { return callee }
		calls = appendLoggedCalls(calls, into(g.logs.edges, callee), g.troubles, same)
	}
	return calls
}

// sumPassed sums the edges that go through each middlebox, by the pair of their caller and that.
func sumPassed(edges []shard.Edge) map[shard.Pair]shard.Edge {
	return sumPassedOf(edges, func(hop.ServiceID) bool { return true })
}

// sumPassedOf is sumPassed for some callers.
func sumPassedOf(edges []shard.Edge, wanted func(hop.ServiceID) bool) map[shard.Pair]shard.Edge {
	passed := map[shard.Pair]shard.Edge{}
	for i := range edges {
		if e := &edges[i]; e.Via != "" && e.Via.At(0) != e.Pair.Callee() && wanted(e.Pair.Caller()) {
			pair := shard.NewPair(e.Pair.Caller(), e.Via.At(0))
			sum := passed[pair]
			sum.Add(e.Counts)
			sum.Confirmed = sum.Confirmed || e.Confirmed
			passed[pair] = sum
		}
	}
	return passed
}

// readInterrupted reads the logs for an answer that is drawn from records alone, if they may have replies that were errors.
func (e *Engine) readInterrupted(r *reading, done func()) {
	if slices.ContainsFunc(r.parts, func(p shard.Part) bool { return p.Interrupted }) {
		e.readLogs(r, done)
	} else {
		done()
	}
}

// ofInterrupted warns of the replies that may have been errors.
func (w *warnings) ofInterrupted(r *reading) {
	if r.logs == nil {
		return
	}
	var replies int64
	var callees []string
	for _, e := range r.logs.graded {
		if e.Target.Grade() == hop.Interrupted && e.Flows > 0 {
			replies, callees = replies+e.Flows, append(callees, r.names.Name(e.Pair.Callee()))
		}
	}
	if slices.Sort(callees); replies > 0 {
		w.add(api.WarnInterrupted, "%d replies broke off after a good status, among them those of %s. Their proxy's log does not show whether the backend failed, so they may be errors.",
			replies, strings.Join(head(slices.Compact(callees), namedSources), ", "))
	}
}
