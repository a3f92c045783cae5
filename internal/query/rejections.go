package query

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A call that fails at a front or a proxy is judged among all of its caller's calls that were meant to go
// the same way, wherever those ended. Invariant: the sum and the verdict depend on the range alone. A
// question only picks rows. journal/targets-of-rejected-calls.md has the reasons.

// A rejection is what a failure has if it is at a front or a proxy, or is failing together with one that is.
type rejection struct {
	// front means that the calls were meant to go on from the callee, by courses. The failure's counts then
	// include the caller's flows that were served on the same ways.
	front   bool
	courses []course
	// forwarded means that its recent failures are not at ports that may be the callee's own, as that of a proxy's metrics is.
	forwarded bool
	// wayCount is the number of ways of all its candidates, listed or not.
	wayCount int
	// along has all the caller's flows that were meant for among. Together is their sum, which is judged.
	among    candidate
	along    *waySum
	together sum
	// uncertain is as in api.Failing. Undecided means that it is failing only if the calls were meant for one candidate and not another.
	uncertain, undecided bool
	// diluted means that only a few recent failures speak for it, so that it is listed only if they prove to be sustained.
	diluted bool
	// reached is as in api.Failing.
	reached []hop.ServiceID
	// unknown means that the caller has no confirmed way to a target, and only a proxy's relays show that it was meant for one.
	unknown bool
	// onward has the courses of each edge behind it, by the edge's Series.
	onward map[shard.Way][]course
	// own means that it is of a gateway's own calls.
	own bool
}

// targets returns the services that the calls may have been meant for.
func (r *rejection) targets() (targets []hop.ServiceID) {
	for _, c := range r.courses {
		targets = append(targets, c.target)
	}
	return slices.Compact(targets)
}

// findRejections passes on the failures at fronts and proxies that may bear on a question, and those at
// their targets that are failing only together with them. Edges and relays are the question's own.
func (e *Engine) findRejections(r *reading, edges, relays []shard.Edge, stopped []*stops, done func([]failure)) {
	if r.view == nil || r.empty {
		done(nil)
		return
	}
	e.readBackends(r, func() {
		a := e.newAttemptReader(r)
		a.edges, a.relays = edges, relays
		places, relayers := r.placesOn(edges, relays)
		followed := edges
		if edges == nil { // The whole graph's failed edges are among its relays.
			followed = relays
		}
		a.readOnward(edges, relayers, func(relayedTo []hop.ServiceID) {
			a.readUpstream(r.upstream(take(a.walked, r.callees())), slices.Concat(places, relayedTo, r.unmatchedPlaces()), stopped, func() {
				a.findGuesses(followed, slices.Sorted(maps.Keys(a.walked)), func() {
					a.findMainPorts(func() { a.judgeBearing(relayers, stopped, done) })
				})
			})
		})
	})
}

// judgeBearing judges the failed attempts that bear on the question. Relayers are the middleboxes on its edges.
func (a *attemptReader) judgeBearing(relayers map[hop.ServiceID]bool, stopped []*stops, done func([]failure)) {
	r := a.r
	failed := func(row *shard.Edge) bool {
		return row.Failed > 0 && (row.Relay || r.question.AsksCaller(row.Pair.Caller())) && r.mayReject(row.Pair.Callee())
	}
	a.findCandidates(failed, func() {
		a.judge(func(row *attempt) bool {
			if !failed(&row.Edge) {
				return false
			}
			bears, at := row.Relay && relayers[row.Pair.Caller()] || slices.ContainsFunc(row.candidates.joined().courses, r.asksAbout), row.Pair.Callee()
			if !bears && isFailing(row.Count) && r.stopsAtProxy(row.Edge) && slices.ContainsFunc(stopped, func(s *stops) bool { return s.at == at }) {
				r.refusing = append(r.refusing, at) // The call that it last carried may have been to a port of its own.
			}
			return bears
		}, func(found []failure) {
			a.withProxies(func() { a.followUnmatched(); a.followPastFronts() }, func() { done(found) })
		})
	})
}

// readOnward adds to relayers the proxies that took some of a question's edges and were not followed.
// It passes on the fronts and proxies at which their relays failed. The whole graph has those relays already.
func (a *attemptReader) readOnward(edges []shard.Edge, relayers map[hop.ServiceID]bool, done func([]hop.ServiceID)) {
	var proxies ends
	for i := 0; i < len(edges) && (!a.r.question.AllCallers() || !a.r.question.AllCallees()); i++ {
		if e := &edges[i]; e.Unresolved && e.Failed < e.Flows && a.r.mayReject(e.Pair.Callee()) {
			relayers[e.Pair.Callee()], proxies.callers = true, append(proxies.callers, e.Pair.Callee())
		}
	}
	if len(proxies.callers) == 0 {
		done(nil)
		return
	}
	a.readMore(a.r, []plan{a.r.between(proxies)}, func(at *reading) {
		a.r.noteUnseen(at)
		places, _ := a.r.placesOn(nil, at.relays())
		done(places)
	})
}

// placesOn returns the fronts and proxies that are asked about, at which some rows failed, or at which
// their relays may have. Relayers has the middleboxes that the edges pass.
func (p *plan) placesOn(edges, relays []shard.Edge) (places []hop.ServiceID, relayers map[hop.ServiceID]bool) {
	var relayed []hop.ServiceID
	legs := newLegFinder(p.table, p.question.To-1)
	places, relayers = p.callees(), map[hop.ServiceID]bool{}
	for _, rows := range [...][]shard.Edge{edges, relays} {
		for n := range rows {
			row := &rows[n]
			if row.Failed > 0 {
				places = append(places, row.Pair.Callee())
			}
			if n > 0 && row.Via == rows[n-1].Via && row.Pair.Callee() == rows[n-1].Pair.Callee() {
				continue
			}
			for i := range row.Via.Len() {
				relayers[row.Via.At(i)], relayed = true, append(relayed, relayOf(row, i).Callee())
			}
			if row.Via != "" && p.mayReject(row.Pair.Callee()) {
				relayed = append(relayed, legs.endsOf(row.Pair.Callee())...)
			}
		}
	}
	for seen := map[hop.ServiceID]bool{}; len(relayed) > 0; {
		relayed = take(seen, relayed)
		places = append(places, relayed...)
		relayed = slices.DeleteFunc(p.routers(relayed), func(s hop.ServiceID) bool { return p.roleOf(s) != hop.Plain })
	}
	return slices.DeleteFunc(slices.Compact(places), func(s hop.ServiceID) bool { return !p.mayReject(s) }), relayers
}

// asksAbout reports whether a course ends at, or passes, a callee that is asked about.
func (p *plan) asksAbout(c course) bool {
	return p.question.AsksCallee(c.target) || p.passesCallee(c.via) || p.passesCallee(c.fronts)
}

// judge passes on the failures among some attempts, once it has read all that they are judged with.
func (a *attemptReader) judge(picked func(*attempt) bool, done func([]failure)) {
	var edges, relays []course
	callers, relayers, wanted := map[hop.ServiceID]bool{}, []hop.ServiceID{}, map[rowKey]bool{}
	pairs := map[shard.Pair]bool{}
	for i := 0; i < len(a.attempts) && a.r.goesOn(); i++ {
		if row := &a.attempts[i]; picked(row) {
			pairs[row.Pair] = true
		}
	}
	for i := 0; i < len(a.attempts) && a.r.goesOn(); i++ {
		row := &a.attempts[i]
		if !pairs[row.Pair] || row.Failed == 0 || row.candidates == nil { // A pair's rows may share a target.
			continue
		}
		callers[row.Pair.Caller()], wanted[row.key()] = true, true
		switch courses := row.candidates.joined().courses; {
		case row.Relay:
			relays, relayers = append(relays, courses...), append(relayers, row.Pair.Caller())
		case !row.arrived():
			edges = append(edges, courses...)
		}
	}
	if len(wanted) == 0 {
		done(nil)
		return
	}
	relaying := collapse.NewGroup(append(relayers, hop.Unattributed)...)
	a.readAlong(edges, relays, func() {
		a.findCandidates(func(row *shard.Edge) bool {
			_, relayed := relaying.FirstIn(row.Via)
			return relayed || relaying.Admits(row.Pair.Callee()) || callers[row.Pair.Caller()]
		}, func() {
			found := a.index().failures(wanted)
			a.dateBehind(a.r, found, func() { done(found) })
		})
	})
}

// A rowKey names the attempts that make one row of failures, or two if only some are confirmed.
type rowKey struct {
	pair       shard.Pair
	relay      bool
	candidates string // Empty if they arrived, by whatever way.
}

func (a *attempt) key() rowKey {
	if a.arrived() {
		return rowKey{pair: a.Pair, relay: a.Relay}
	}
	var text []byte
	for _, c := range a.candidates {
		text = fmt.Append(text, c.ways(), c.unrouted, c.uncertain)
	}
	return rowKey{a.Pair, a.Relay, string(text)}
}

// An attemptIndex finds the attempts that have candidates, by the ways that they may have been meant to go.
type attemptIndex struct {
	*attemptReader
	// byWay has each candidate by its first way, with all its middleboxes, also for a relay. A way in carried is the rest of an edge's.
	byWay   map[shard.Way][]option
	carried map[shard.Way][]*attempt
	// sums keeps what along has found. One caller may be rejected at thousands of machines.
	sums map[subject]*waySum
}

// An option is one candidate of an attempt.
type option struct {
	*attempt
	courses []course
}

// A waySum is a caller's flows that were meant for one candidate, sorted by their Series.
type waySum struct {
	rows []shard.Edge
	shard.Counts
	// arrived has, by way, those of the rows that ended at a target.
	arrived map[shard.Way][]shard.Edge
}

// index also confirms the attempts whose caller is known at a target. Their own way may be new, since calls end there only when they fail.
func (a *attemptReader) index() attemptIndex {
	x := attemptIndex{a, map[shard.Way][]option{}, map[shard.Way][]*attempt{}, map[subject]*waySum{}}
	for i := 0; i < len(a.attempts) && a.r.goesOn(); i++ {
		row := &a.attempts[i]
		all := row.candidates.joined()
		row.Confirmed = a.confirmed[row.Way()] || a.isKnownAt(&row.Edge, all)
		for _, c := range row.candidates {
			way := c.courses[0].wholeWay(&row.Edge)
			x.byWay[way] = append(x.byWay[way], option{row, c.courses})
		}
		row.ways = all.ways()
		for _, c := range row.ways {
			passed := row.Via.Len()
			if row.Unresolved && row.Failed < row.Flows && !all.uncertain { // Its proxy took it, and has one target.
				passed++
			}
			for n := range min(passed, c.via.Len()) {
				rest := shard.Way{Pair: shard.NewPair(c.via.At(n), c.target), Via: c.via.From(n + 1), Relay: true}
				x.carried[rest] = append(x.carried[rest], row)
			}
		}
	}
	return x
}

func (c course) wholeWay(row *shard.Edge) shard.Way {
	return shard.Way{Pair: shard.NewPair(row.Pair.Caller(), c.target), Via: c.via, Relay: row.Relay}
}

// failures returns those of the wanted rows, and then those beside them.
func (x attemptIndex) failures(wanted map[rowKey]bool) (found []failure) {
	var keys []rowKey
	// The candidates of one row differ only in their fronts. Failed has those of all its failures.
	rows, sought, failed := map[rowKey][]shard.Edge{}, map[rowKey]candidates{}, map[rowKey]candidates{}
	for i := 0; i < len(x.attempts) && x.r.goesOn(); i++ {
		if row := &x.attempts[i]; row.candidates != nil {
			// Calls that arrived are judged as at any other service: on the ways that the question picks.
			if key := row.key(); wanted[key] && (key.candidates != "" || row.Relay || x.r.reaches(&row.Edge)) {
				if rows[key] == nil {
					keys, sought[key] = append(keys, key), row.candidates
				}
				if rows[key] = append(rows[key], row.Edge); row.Failed > 0 {
					failed[key] = failed[key].with(row.candidates)
				}
			}
		}
	}
	var beside []failure
	for _, key := range keys {
		if !x.r.goesOn() {
			return nil
		}
		for _, confirmed := range [...]bool{true, false} {
			f := sumFailure(rows[key], confirmed)
			f.among = failed[key].joined()
			if atTargets := x.sum(&f, key, sought[key]); f.listed() || f.diluted {
				found, beside = append(found, f), append(beside, atTargets...)
			}
		}
	}
	found = withBeside(byTarget(found), beside)
	for i := 0; i < len(found) && x.r.goesOn(); i++ {
		x.findCarried(&found[i])
	}
	return found
}

// A sum counts some calls in the range, and in its recent windows.
type sum struct{ all, recent hop.Count }

// along returns a caller's flows that were meant for a candidate. If that has several targets, the
// failures of calls that were meant for only some of them say nothing of the others, and are left out.
func (x attemptIndex) along(of *shard.Edge, c candidate) *waySum {
	c.courses = c.ways()
	key := c.subjectOf(of)
	if x.sums[key] == nil {
		rows := x.meantFor(of, c)
		slices.SortFunc(rows, func(a, b shard.Edge) int { return a.Series().Compare(b.Series()) })
		s := &waySum{rows, sumRows(rows), map[shard.Way][]shard.Edge{}}
		for _, row := range rows {
			if (course{via: row.Via, target: row.Pair.Callee()}).isAmong(c.courses) {
				s.arrived[row.Way()] = append(s.arrived[row.Way()], row)
			}
		}
		x.sums[key] = s
	}
	return x.sums[key]
}

// subjectOf returns that of the flows which a row's caller meant for the candidate.
func (c candidate) subjectOf(row *shard.Edge) subject {
	return subject{shard.NewPair(row.Pair.Caller(), c.courses[0].target), row.Relay, row.Confirmed, fmt.Sprint(c.ways())}
}

func (x attemptIndex) meantFor(of *shard.Edge, c candidate) (rows []shard.Edge) {
	seen := map[*attempt]bool{}
	for _, way := range c.courses {
		for _, row := range x.byWay[way.wholeWay(of)] {
			if seen[row.attempt] || row.Confirmed != of.Confirmed || !allAmong(row.courses, c.courses) {
				continue
			}
			if seen[row.attempt], rows = true, append(rows, row.Edge); !allAmong(c.courses, row.ways) {
				rows[len(rows)-1].Counts = served(row.Counts)
			}
		}
	}
	return rows
}

// served returns c without its failed flows.
func served(c shard.Counts) shard.Counts {
	c.Count, c.Recent = hop.Count{Flows: c.Flows - c.Failed}, hop.Count{Flows: c.Recent.Flows - c.Recent.Failed}
	c.FirstFailed, c.LastFailed, c.Windows[1] = 0, 0, 0
	return c
}

func sumRows(rows []shard.Edge) (c shard.Counts) {
	for i := range rows {
		c.Add(rows[i].Counts)
	}
	return c
}

// sum gives a failure at a front or a proxy its targets, and the sum by which it is judged. It returns the
// failures at the targets that are part of that sum.
//
// With several candidates, the row is listed for each that would be failing if all the failures were its
// own. It is judged among the calls to all of them, unless it outnumbers those that got through to one.
func (x attemptIndex) sum(f *failure, key rowKey, all candidates) (beside []failure) {
	if key.candidates == "" || f.Failed == 0 {
		return nil
	}
	f.courses, f.wayCount = f.among.courses, len(f.among.ways())
	routed := slices.DeleteFunc(slices.Clone(all), func(c candidate) bool { return c.unrouted })
	if len(routed) == 0 {
		routed = all
	}
	var listed candidates
	f.front, f.forwarded, f.among = true, !x.r.table.HasBeenProxy(f.Pair.Callee()) || x.failsAtMainPorts[f.Pair.Callee()], routed.joined()
	f.uncertain = f.among.uncertain || len(routed) > 1
	f.unknown = slices.ContainsFunc(f.ways, x.r.stopsAtProxy) && !x.isKnownAt(&f.Edge, f.among)
	least := x.along(&f.Edge, f.among).Recent.Flows
	for _, c := range all {
		sum := x.along(&f.Edge, c)
		if !isListed(sum.Count, sum.Recent) {
			continue
		}
		listed = append(listed, c)
		decides := x.isKnownAt(&f.Edge, c) && 2*sum.Recent.Failed > sum.Recent.Flows
		if c.unrouted { // Only calls that got through show the front to have ports of its own.
			decides = sum.Failed < sum.Flows && isOngoing(sum.Recent)
		}
		if decides && sum.Recent.Flows < least {
			f.among, least = c, sum.Recent.Flows
		}
	}
	if len(listed) == 0 && x.listsAllTheSame(f) {
		listed = routed
	}
	if len(listed) == 0 {
		*f = failure{}
		return nil
	}
	shown := listed.joined().ways()
	f.courses = slices.DeleteFunc(f.courses, func(c course) bool { return !c.isAmong(shown) })
	total := x.along(&f.Edge, f.among)
	f.along, f.together = total, sum{total.Count, total.Recent}
	f.undecided = !f.brief && !f.diluted && !isListed(total.Count, total.Recent)
	f.uncertain = f.uncertain || f.undecided || f.among.unrouted
	if f.uncertain {
		f.reached = x.finder.reachedOf(f)
	}
	f.Flows, f.Recent.Flows = f.Failed, f.Recent.Failed
	f.Add(served(total.Counts))
	return f.atTargets()
}

// listsAllTheSame reports whether a rejection may have a row though none of its sums is failing. It sets brief and diluted.
func (x attemptIndex) listsAllTheSame(f *failure) bool {
	if isListed(f.Count, f.Recent) && x.r.hasTwinPorts(f) {
		return true
	}
	sum := x.along(&f.Edge, f.among).Counts
	f.brief = !f.uncertain && x.r.wasBriefOutage(f.Counts, sum)
	f.diluted = !f.uncertain && !f.brief && f.forwarded && f.Recent.Failed > 0 && isFailing(sum.Recent)
	return f.brief || f.diluted
}

// atTargets returns the failures at a rejection's targets that are failing as part of its sum.
func (f *failure) atTargets() (beside []failure) {
	for _, c := range f.among.ways() {
		ways := f.along.arrived[c.wholeWay(&f.Edge)]
		if sumRows(ways).Failed > 0 && !f.uncertain {
			g := sumFailure(ways, f.Confirmed)
			if g.among, g.along, g.together = f.among, f.along, f.together; isFailing(f.Count) {
				g.together.all = hop.Count{} // Strays at the target had no part in an earlier outage at its front.
			}
			if isFailing(g.together.all) || g.Recent.Failed > 0 && isOngoing(g.together.recent) {
				beside = append(beside, g)
			}
		}
	}
	return beside
}

// stopsAtProxy reports whether a row's Target ends at a proxy that had no single backend in its window.
func (p *plan) stopsAtProxy(row shard.Edge) bool {
	_, end := row.Target.Unpack(row.Pair.Callee())
	return !row.Target.Final() && end.Party.Middlebox() && p.table.HasBeenProxy(end.Party.Service())
}

// hasTwinPorts reports whether a failure's front led to several ports of one of its targets as it last failed.
// Hops into a plain service have no port, so those that got through may all have been for the other one.
func (p *plan) hasTwinPorts(f *failure) bool {
	routes, _ := p.table.RoutesIn(f.Pair.Callee(), 0, f.LastFailed)
	ports, targets := map[hop.ServiceID]uint16{}, f.targets()
	return slices.ContainsFunc(routes, func(r lease.WindowRoute) bool {
		other, has := ports[r.Backend]
		ports[r.Backend] = r.Port
		return has && other != r.Port && slices.Contains(targets, r.Backend)
	})
}

// withBeside adds the failures at targets that are failing together with rejections. A pair keeps one row.
func withBeside(found, beside []failure) []failure {
	rows := map[subject]int{}
	for i := 0; i < len(found) && len(beside) > 0; i++ {
		if !found[i].front {
			rows[subjectOf(&found[i].Edge)] = i
		}
	}
	for _, f := range beside {
		switch i, has := rows[subjectOf(&f.Edge)]; {
		case f.front:
			found = append(found, f)
		case !has && f.listed():
			rows[subjectOf(&f.Edge)], found = len(found), append(found, f)
		case has && (!found[i].listed() || found[i].brief) && f.listed():
			found[i] = f
		case has && isOngoing(f.recent()) && f.recent().Failed > found[i].recent().Failed:
			g := &found[i]
			g.among, g.along, g.together, g.dated = f.among, f.along, f.together, false
			g.ended = stretch{}
			g.behind = append(g.behind, f.behind...)
		}
	}
	return found
}

// waysBy returns how many of an edge's ways go on by a relay between two middleboxes.
func (a *attempt) waysBy(relay shard.Pair) (n int) {
	for _, c := range a.ways {
		for i := range c.via.Len() - 1 {
			if shard.NewPair(c.via.At(i), c.via.At(i+1)) == relay {
				n++
			}
		}
	}
	return n
}

// findCarried gives a failure of relays the edges that were meant to go on by them. An edge into a proxy
// has the same ways as the relays of its window, so one that has others went by those of another row.
func (x attemptIndex) findCarried(f *failure) {
	if !f.Relay {
		return
	}
	courses := f.courses
	if !f.front {
		courses = []course{{target: f.Pair.Callee()}}
	}
	f.own, f.onward = x.r.roleOf(f.Pair.Caller()) == hop.Gateway, map[shard.Way][]course{}
	seen := map[*attempt]bool{}
	for _, c := range courses {
		for _, edge := range x.carried[c.wholeWay(&f.Edge)] {
			if f.own = false; f.mayHit(&edge.Edge) && (c.via == "" || c.via.At(0) != f.Pair.Callee() || edge.waysBy(f.Pair) == f.wayCount) {
				if f.onward[edge.Series()] = append(f.onward[edge.Series()], c); !seen[edge] {
					seen[edge], f.behind = true, append(f.behind, edge.Edge)
				}
			}
		}
	}
}

// sumRejections adds to sums those of some rejections, and of their peers, in the windows [from, to).
// It also counts the rejected callers among the peers at some sorted targets.
func (e *Engine) sumRejections(r *reading, from, to hop.Window, found []*failure, targets []hop.ServiceID, sums map[subject]shard.Counts, done func()) {
	if len(found)+len(targets) == 0 {
		done()
		return
	}
	during := &reading{plan: r.plan, asOf: r.asOf}
	during.question.From, during.question.To = from, to
	a, courses := e.newAttemptReader(during), map[bool][]course{}
	for _, f := range found {
		courses[f.Relay] = append(courses[f.Relay], f.among.courses...)
	}
	for _, s := range targets {
		courses[false] = append(courses[false], course{target: s})
	}
	a.readAlong(courses[false], courses[true], func() {
		a.findAllCandidates(func() {
			r.include(during.asOf, during.missing)
			x := a.index()
			for _, f := range found {
				of, _ := f.judged()
				sums[of] = x.along(&f.Edge, f.among).Counts
			}
			var meant []shard.Edge
			for _, row := range a.attempts {
				for _, c := range slices.CompactFunc(slices.Clone(row.ways), func(c, d course) bool { return c.target == d.target }) {
					row.Pair, row.Via = shard.NewPair(row.Pair.Caller(), c.target), c.via
					meant = append(meant, row.Edge)
				}
			}
			slices.SortFunc(meant, func(a, b shard.Edge) int { return cmp.Compare(a.Pair, b.Pair) })
			for s, sum := range sumsOf(meant, nil, nil, false) {
				if s.pair.Caller() == shard.Any {
					if _, wanted := slices.BinarySearch(targets, s.pair.Callee()); wanted {
						sums[s] = sum
					}
					s.ways = everyWay
					sums[s] = sum
				}
			}
			done()
		})
	})
}

// findAllCandidates also reads the other targets of the unconfirmed attempts that failed, since any of those may confirm a peer.
func (a *attemptReader) findAllCandidates(done func()) {
	all := func(*shard.Edge) bool { return true }
	a.findCandidates(all, func() {
		var firsts []hop.ServiceID
		for i := range a.attempts {
			if row := &a.attempts[i]; row.Failed > 0 && !a.confirmed[row.Way()] && !row.arrived() {
				for _, c := range row.candidates.joined().courses {
					firsts = append(firsts, c.wayOf(0, row.Relay).Pair.Callee())
				}
			}
		}
		a.readAttempts(firsts, func() { a.findCandidates(all, done) })
	})
}

// pick returns the rejections that the question is about, each with only such edges behind it.
func (p *plan) pick(found []failure) (picked []failure) {
	q := &p.question
	for _, f := range found {
		asked := q.AsksCaller(f.Pair.Caller())
		f.behind = slices.DeleteFunc(f.behind, func(e shard.Edge) bool {
			return !asked && !q.AsksCaller(e.Pair.Caller()) || !p.reaches(&e) && !slices.ContainsFunc(f.onward[e.Series()], p.asksAbout)
		})
		if len(f.behind) > 0 || asked && (slices.ContainsFunc(f.courses, p.asksAbout) || slices.ContainsFunc(f.ways, func(e shard.Edge) bool { return p.reaches(&e) })) {
			picked = append(picked, f)
		}
	}
	return picked
}

// reaches reports whether an edge ends at, or passes through, a service asked about.
func (p *plan) reaches(e *shard.Edge) bool {
	return p.question.AsksCallee(e.Pair.Callee()) || p.passesCallee(e.Via)
}
