package query

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A call may go into a middlebox and get no further. If the backend's addresses are released, or the middlebox stops trying,
// no flow to the backend fails. Invariant: any leg that kept up with its edges, and has got no flow through while they went on
// alone in final windows, leaves their callers hit. Only final windows count, since in others a late lease or probe may bring one.

const (
	// A leg kept up if it had flows in minKeptUp windows of its last five minutes, and in half as many as its edges.
	// One that is seen only as a pool reconnects does not. It has stopped after minUnrelayed windows of edges alone.
	minKeptUp, minUnrelayed = 5, 5
	// A caller that went on for minOutlasted windows after a leg stopped shows that it was needed, even once that caller has given up.
	minOutlasted = 3
	// relaySearch is how far back a leg's last flow is sought.
	relaySearch = 24 * history.Hour
)

// A suspect is a leg that may have stopped.
type suspect struct {
	// edges are the question's that need it, and callers has a bit for each of the last final windows that had a caller's, in any question.
	edges   []*shard.Edge
	callers map[hop.ServiceID]uint32
	// alone has a bit for each of the last final windows that had such edges, and none of its relays.
	alone uint32
	// lost means that a proxy's calls are seen to fail at addresses that nobody has. Aside then has the services that it only calls now and then.
	lost  bool
	aside []hop.ServiceID
	// newest is, for such a one, the last window in which it first reached some other service. That may have taken over from any before it.
	newest hop.Window
	// made has all its relays of the last day, with those that are set aside.
	made []shard.Edge
	// halts has when its relays fell silent, and since is the window at which it stopped. By shown, more than minUnrelayed windows of them were due.
	halts        []*halt
	since, shown hop.Window
	// steadiness is the most that any of its relays can have had of the windows from its first flow to its last, up to 1.
	steadiness float64
	// targets are the services that its calls reached until then.
	targets []hop.ServiceID
	// unseen means that its middlebox's probe may have stopped, and unsure that the calls which go on may not need it.
	unseen, unsure bool
}

// A halt is the end of a suspect's relays to one service, or to shard.Any. Served is the window
// after their last flow that got through, and tried that after their last of all.
type halt struct {
	callee        hop.ServiceID
	served, tried hop.Window
}

// A relaySearcher narrows down the legs that may have stopped. Final is the end of the range's final windows.
type relaySearcher struct {
	*Engine
	legFinder
	r        *reading
	final    hop.Window
	troubled map[shard.Pair]*trouble
	suspects map[legName]*suspect
	// forsaken has the suspects of searchForsaken.
	forsaken map[legName]*suspect
	// by is how the search under way names legs.
	by grain
	// These keep what mayServe, portsDiffer and isSplit have found.
	holding          func(hop.ServiceID) bool
	differing, split map[hop.ServiceID]bool
}

// recentLinks returns the relays among some links that have recent flows, and the edges that end at proxies. A link has
// no times, so in a range too long for its set of windows those edges need recent flows too.
func (p *plan) recentLinks(links []shard.Link) (edges, relays []shard.Edge) {
	q := &p.question
	for i := range links {
		l := &links[i]
		switch {
		case l.Recent.Flows == 0 && (!isEdge(*l) || l.Flows == 0 || q.To-q.From > hop.WindowSetSpan):
		case !isEdge(*l):
			relays = append(relays, l.Edge())
		case l.Marks&shard.Unresolved != 0 && p.roleOf(l.Callee) == hop.Proxy:
			e := l.Edge()
			if e.Unresolved, e.Last = true, q.Recent; l.Recent.Flows == 0 {
				e.Last = q.From + hop.Window(bits.Len32(e.Windows[0].From(q.From))) - 1
			}
			edges = append(edges, e)
		}
	}
	return edges, relays
}

// findUnrelayed fills in the reading's unrelayed, once, for some lists of edges.
func (e *Engine) findUnrelayed(r *reading, edges [][]shard.Edge, relays []shard.Edge, found []failure, done func()) {
	final := min(r.final(), r.question.To)
	if r.unrelayed != nil || r.view == nil || final < r.question.From-shard.LookBack || final-hop.WindowSetSpan < shard.RetentionOf(r.view).Fine {
		done()
		return
	}
	s := &relaySearcher{
		Engine: e, legFinder: newLegFinder(r.table, final-1), r: r, final: final, troubled: r.troublesOf(found),
		forsaken: map[legName]*suspect{}, differing: map[hop.ServiceID]bool{}, split: map[hop.ServiceID]bool{},
	}
	r.unrelayed = []unrelayed{}
	s.search(edges, relays, func() {
		s.searchForsaken(func() { s.searchByRoute(edges, func() { s.searchByPort(edges, func() { s.dropServed(done) }) }) })
	})
}

// search adds to the reading's unrelayed those among some lists of edges. The relays spare it the legs that they show to go on.
func (s *relaySearcher) search(edges [][]shard.Edge, relays []shard.Edge, done func()) {
	s.suspects = map[legName]*suspect{}
	s.suspect(edges, relays)
	s.inTurn(func() {
		s.listVictims()
		done()
	}, s.keepSilent, s.findLastFlows, s.keepSteady, s.findUnseen)
}

// inTurn takes some steps for as long as there are suspects. Nobody is one if anything is missing.
func (s *relaySearcher) inTurn(done func(), steps ...func(done func())) {
	if s.r.missing != nil {
		clear(s.suspects)
	}
	if len(s.suspects) == 0 || len(steps) == 0 {
		done()
		return
	}
	steps[0](func() { s.inTurn(done, steps[1:]...) })
}

// serving has those of some relays that got a flow through lately, and the legs of the proxies among them that have only ever had one backend.
func (s *relaySearcher) serving(relays []shard.Edge) map[legName]bool {
	serving := map[legName]bool{}
	for i := range relays {
		if e := &relays[i]; e.Recent.Failed < e.Recent.Flows && s.r.question.Recent >= s.final-minUnrelayed || e.LastFailed < e.Last && e.Last >= s.final-minUnrelayed {
			serving[legName{e.Pair, e.Via, 0}], serving[legName{e.Pair, e.Via, e.Target.EntryPort()}] = true, true
			serving[legName{Pair: shard.NewPair(e.Pair.Caller(), shard.Any)}] = !isShared(s.r.backends.doors[e.Pair.Caller()])
		}
	}
	return serving
}

// suspect starts with the legs that some edges need, and that are not known to go on.
func (s *relaySearcher) suspect(lists [][]shard.Edge, relays []shard.Edge) {
	serving := s.serving(relays)
	var legs []legName
	for _, edges := range lists {
		for i := range edges {
			e := &edges[i]
			if !e.Confirmed || e.Last < s.final-2*minUnrelayed {
				continue
			}
			legs = s.appendNeeded(legs[:0], e)
			for n, leg := range legs {
				if s.isCleared(serving, e, n, leg) || s.failsElsewhere(e.Pair, leg) {
					continue
				}
				if s.suspects[leg] == nil {
					s.suspects[leg] = &suspect{callers: map[hop.ServiceID]uint32{}}
				}
				s.suspects[leg].edges = append(s.suspects[leg].edges, e)
			}
		}
	}
}

// isCleared reports whether an edge's n'th leg is known to go on, or was judged by an earlier search. It adds to serving.
func (s *relaySearcher) isCleared(serving map[legName]bool, e *shard.Edge, n int, leg legName) bool {
	if _, known := serving[leg]; !known && leg.Callee() != shard.Any {
		serving[leg] = slices.ContainsFunc(s.endsOfLeg(leg), func(end hop.ServiceID) bool {
			return end != leg.Callee() && serving[legName{shard.NewPair(leg.Caller(), end), leg.gateways, 0}]
		})
	}
	switch s.by {
	case byRoute:
		return serving[leg] || n >= e.Via.Len() || leg.Callee() == shard.Any || leg == legName{Pair: relayOf(e, n)} && s.r.wayOf(e) == e.Way()
	case byPort:
		return serving[leg] || leg.port == 0
	default:
		return serving[leg] || n < e.Via.Len() && serving[legName{Pair: relayOf(e, n)}]
	}
}

// failsElsewhere reports whether failures other than a leg's own show what is wrong with a call.
func (s *relaySearcher) failsElsewhere(call shard.Pair, leg legName) bool {
	return s.troubled[call] != nil && s.troubled[call].behind != leg.Caller()
}

// A legReading has a leg's relays, and the edges that need it, in some windows.
type legReading struct {
	from   hop.Window
	relays []shard.Edge
	edges  []*shard.Edge
	// fed has the relays into a proxy from middleboxes that none of the edges passes or, for one port, the edges whose port is not known.
	// They may have been calls, and any that go on may be health checks.
	fed []*shard.Edge
	// made has the relays with those that are set aside.
	made []shard.Edge
	// uncounted means that it has relays that are late or witnessed.
	uncounted bool
}

// plans returns those of some legs in the windows [from, to), for their relays and, if asked, their edges.
func (s *relaySearcher) plans(legs []legName, from, to hop.Window, withEdges bool) (plans []plan) {
	var routed, proxies ends
	for _, leg := range legs {
		stop := leg.Callee()
		if stop == shard.Any {
			stop, proxies.callers = leg.Caller(), append(proxies.callers, leg.Caller())
		} else {
			routed.callers, routed.callees = append(routed.callers, leg.Caller()), append(routed.callees, s.endsOfLeg(leg)...)
		}
		for i, edges := 0, s.suspects[leg].edges; s.by != byStop && i < len(edges); i++ {
			routed.callees = append(routed.callees, s.r.stopsOn(edges[i])...)
			if withEdges { // No edge that passes a callee is read with its target.
				routed.callees = append(routed.callees, s.behindProxy(edges[i].Pair.Callee())...)
			}
		}
		for i, edges := 0, s.suspects[leg].edges; withEdges && i < len(edges); i++ {
			routed.callers, routed.callees = nil, append(routed.callees, stop, edges[i].Pair.Callee())
		}
	}
	for _, at := range [...]ends{routed, proxies} {
		if p := s.r.between(at); len(at.callers)+len(at.callees) > 0 {
			p.question.From, p.question.To = from, to
			p.question.Targets, p.question.Ends, p.question.Ports = s.by != byStop, s.by != byStop, s.by == byPort
			plans = append(plans, p)
		}
	}
	return plans
}

// byLeg sorts out the readings of the plans of some legs.
func (s *relaySearcher) byLeg(legs []legName, all []*reading) map[legName]*legReading {
	found := map[legName]*legReading{}
	for _, r := range all {
		made, uncounted := map[hop.ServiceID][]shard.Edge{}, map[hop.ServiceID][]shard.Edge{}
		for _, relay := range s.relaysIn(r) {
			made[relay.Pair.Caller()] = append(made[relay.Pair.Caller()], relay)
		}
		callers := r.withLateCallers(r.unmatchedCallers())
		for _, callee := range slices.Sorted(maps.Keys(callers)) {
			for _, caller := range callers[callee] {
				uncounted[caller] = append(uncounted[caller], shard.Edge{Pair: shard.NewPair(caller, callee)})
			}
		}
		for _, leg := range legs {
			if (leg.Callee() == shard.Any) == r.question.AllCallees() {
				relays := s.relaysOf(leg, made[leg.Caller()])
				found[leg] = &legReading{from: r.question.From, relays: s.suspects[leg].withoutAside(relays), made: relays, uncounted: s.mayCarry(leg, uncounted[leg.Caller()])}
			}
		}
	}
	var needed []legName
	edges, anyPort := s.edgesIn(all[0]), map[shard.Pair][]*shard.Edge{}
	for i := range edges {
		needed = s.appendNeeded(needed[:0], &edges[i])
		for _, leg := range needed {
			if l := found[leg]; l != nil {
				l.edges = append(l.edges, &edges[i])
			} else if s.by == byPort && leg.port == 0 {
				anyPort[leg.Pair] = append(anyPort[leg.Pair], &edges[i])
			}
		}
	}
	relays := all[0].relays()
	for leg, l := range found {
		l.fed = anyPort[leg.Pair]
		l.noteFed(leg, relays)
	}
	return found
}

// relaysOf returns those of a middlebox's sorted relays that may be of one of its legs.
func (s *relaySearcher) relaysOf(leg legName, made []shard.Edge) (relays []shard.Edge) {
	if leg.Callee() == shard.Any {
		return made
	}
	for _, end := range s.endsOfLeg(leg) {
		relays = append(relays, into(made, end)...)
	}
	return slices.DeleteFunc(relays, func(e shard.Edge) bool {
		port := e.Target.EntryPort()
		return e.Via != leg.gateways || e.Pair == leg.Pair && port != 0 && port != leg.port
	})
}

// mayCarry reports whether any of a middlebox's sorted relays, whose ports are not known, may be of a leg.
func (s *relaySearcher) mayCarry(leg legName, relays []shard.Edge) bool {
	return len(s.relaysOf(leg, relays)) > 0 || s.by != byStop && slices.ContainsFunc(s.suspects[leg].edges, func(e *shard.Edge) bool {
		return slices.ContainsFunc(s.r.stopsOn(e), func(stop hop.ServiceID) bool { return len(into(relays, stop)) > 0 })
	})
}

func (l *legReading) noteFed(leg legName, relays []shard.Edge) {
	for _, relay := range into(relays, leg.Caller()) {
		if leg.Callee() == shard.Any && !slices.ContainsFunc(l.edges, func(e *shard.Edge) bool { return e.Via.Contains(relay.Pair.Caller()) }) {
			l.fed = append(l.fed, &relay)
		}
	}
}

// called returns a bit for each of a short reading's windows in which the edges' calls were taken.
func (l *legReading) called() (windows uint32) {
	for _, e := range l.edges {
		taken := e.Windows[0]
		if isFailing(e.Count) {
			taken &^= e.Windows[1]
		}
		windows |= taken.From(l.from)
	}
	return windows
}

// isLost returns a suspect's lost. Without those failures, any service that a proxy reaches may be a new backend with pooled connections.
func (l *legReading) isLost() bool {
	lost := into(l.relays, hop.Unattributed)
	return len(lost) > 0 && lost[0].Failed == lost[0].Flows && bits.OnesCount32(uint32(lost[0].Windows[0])) >= minUnrelayed
}

// aside returns that of a suspect which is lost.
func (l *legReading) aside() (services []hop.ServiceID) {
	const lately = hop.WindowSetSpan - minUnrelayed
	for _, relay := range l.relays {
		had := relay.Windows[0].From(l.from)
		// An old backend kept up until its last flow, and a new one has since its first, or lately if it was a standby.
		untilLast, fromFirst := l.called()&(1<<bits.Len32(had)-1), l.called()>>bits.TrailingZeros32(had)
		isNew := bits.OnesCount32(had) > 1 && keepsUp(had, fromFirst)
		if relay.Pair.Callee() != hop.Unattributed && !keepsUp(had, untilLast) && !isNew && !keepsUp(had>>lately, l.called()>>lately) {
			services = append(services, relay.Pair.Callee())
		}
	}
	return services
}

func keepsUp(relayed, called uint32) bool {
	return 2*bits.OnesCount32(relayed) >= bits.OnesCount32(called)
}

func (u *suspect) withoutAside(relays []shard.Edge) []shard.Edge {
	return slices.DeleteFunc(slices.Clone(relays), func(e shard.Edge) bool { return slices.Contains(u.aside, e.Pair.Callee()) })
}

// keepSilent keeps the suspects whose edges went on alone through the last final windows.
func (s *relaySearcher) keepSilent(done func()) {
	legs := slices.Collect(maps.Keys(s.suspects))
	s.readEach(s.r, s.plans(legs, s.r.back(s.final, hop.WindowSetSpan), s.final, true), func(all []*reading) {
		for leg, l := range s.byLeg(legs, all) {
			u := s.suspects[leg]
			l.from, u.lost = s.final-hop.WindowSetSpan, l.isLost()
			if s.noteForsaken(leg, l); !s.wentOnAlone(u, l) {
				delete(s.suspects, leg)
			}
		}
		done()
	})
}

// wentOnAlone reports that of one suspect, and notes what the reading of those windows shows.
func (s *relaySearcher) wentOnAlone(u *suspect, l *legReading) bool {
	var served uint32
	if u.alone = l.called(); u.lost {
		u.aside = l.aside()
	}
	for _, relay := range u.withoutAside(l.relays) {
		if served |= (relay.Windows[0] &^ relay.Windows[1]).From(l.from); relay.Pair.Callee() != hop.Unattributed {
			u.alone &^= relay.Windows[0].From(l.from)
		}
	}
	for _, e := range l.edges {
		u.callers[e.Pair.Caller()] |= e.Windows[0].From(l.from)
	}
	return !l.uncounted && s.isAloneSince(u, l.from+hop.Window(bits.Len32(served)))
}

func (s *relaySearcher) isAloneSince(u *suspect, since hop.Window) bool {
	return s.countSince(u.alone, since) >= minUnrelayed
}

// countSince returns how many of some of the last final windows are from one on.
func (s *relaySearcher) countSince(windows uint32, since hop.Window) int {
	return bits.OnesCount32(windows >> max(0, since-(s.final-hop.WindowSetSpan)))
}

// findLastFlows sets the suspects' halts.
func (s *relaySearcher) findLastFlows(done func()) {
	legs := slices.SortedFunc(maps.Keys(s.suspects), legName.compare)
	s.readEach(s.r, s.plans(legs, s.r.back(s.final, relaySearch), s.r.question.To, false), func(all []*reading) {
		var retried []retriedRelay
		found, within := s.byLeg(legs, all), stretch{from: s.final}
		for _, leg := range legs {
			u := s.suspects[leg]
			relays := found[leg].relays
			if u.lost {
				relays, u.newest, u.made = s.mayBeLost(relays), newestOf(relays), found[leg].made
			}
			for _, relay := range relays {
				u.steadiness = max(u.steadiness, steadinessOf(relay.Counts))
				h := u.haltOf(relay.Pair.Callee())
				if relay.Pair.Callee() != hop.Unattributed {
					h.tried = max(h.tried, relay.Last+1)
				}
				if relay.LastFailed < relay.Last {
					h.served = max(h.served, relay.Last+1)
				} else if relay.Failed < relay.Flows {
					retried, within = append(retried, retriedRelay{h, seriesOf(relay)}), stretch{min(within.from, relay.First), max(within.to, relay.Last+1)}
				}
			}
		}
		within.from, within.to = shard.RetentionOf(s.r.view).Cover(within.from.Start(), within.to.Start())
		parts := slices.Collect(slices.Chunk(retried, maxSearchedWays))
		s.findServed(parts, slices.Repeat([]stretch{within}, len(parts)), done)
	})
}

func steadinessOf(c shard.Counts) float64 {
	span := int64(c.Last + 1 - c.First)
	return float64(min(c.Flows, span)) / float64(max(span, hop.WindowSetSpan))
}

func newestOf(relays []shard.Edge) (first hop.Window) {
	for _, relay := range relays {
		if relay.Pair.Callee() != hop.Unattributed && relay.Failed < relay.Flows {
			first = max(first, relay.First)
		}
	}
	return first
}

// haltOf returns the halt that a relay counts for. Each relay of a proxy that is lost has its own, so that a rare call hides no backend.
func (u *suspect) haltOf(callee hop.ServiceID) *halt {
	if u.lost {
		u.halts = append(u.halts, &halt{callee: callee})
	} else if u.halts == nil {
		u.halts = []*halt{{callee: shard.Any}}
	}
	return u.halts[len(u.halts)-1]
}

// mayBeLost returns those of a lost proxy's relays that may have kept up, and had not ended long before its failures
// began. It returns none if a steady one gets through after the final windows, since that is a recovery or a failover.
func (s *relaySearcher) mayBeLost(relays []shard.Edge) []shard.Edge {
	lost := sumRows(into(relays, hop.Unattributed))
	relays = slices.DeleteFunc(slices.Clone(relays), func(e shard.Edge) bool {
		return e.Pair.Callee() == hop.Unattributed || e.First == e.Last || e.Last < lost.FirstFailed-shard.LookBack
	})
	if lost.LastFailed < lost.Last || slices.ContainsFunc(relays, func(e shard.Edge) bool {
		return e.Last >= s.final && e.LastFailed < e.Last && 2*(e.Flows-e.Failed) > int64(e.Last-e.First)
	}) {
		return nil
	}
	return slices.DeleteFunc(relays, func(e shard.Edge) bool { return e.Flows < minKeptUp })
}

// A retriedRelay is one of a suspect's whose last window had failures.
type retriedRelay struct {
	*halt
	way shard.Way
}

// findServed seeks the last good flows of each list of relays in its stretch, by ever finer series.
func (s *relaySearcher) findServed(lists [][]retriedRelay, stretches []stretch, done func()) {
	if len(lists) == 0 || stretches[0].from >= stretches[0].to {
		done()
		return
	}
	plans := make([]plan, len(lists))
	for i, relays := range lists {
		var at ends
		var ways []shard.Way
		for _, relay := range relays {
			at.add(relay.way.Pair)
			ways = append(ways, relay.way)
		}
		slices.SortFunc(ways, shard.Way.Compare)
		p := s.r.between(at)
		p.question.From, p.question.To, p.question.Ways = stretches[i].from, stretches[i].to, slices.Compact(ways)
		plans[i] = p.overTime()
	}
	s.readEach(s.r, plans, func(all []*reading) {
		var finer [][]retriedRelay
		var within []stretch
		for i := 0; i < len(all) && s.r.missing == nil; i++ {
			for _, relay := range lists[i] {
				point := lastServed(all[i].parts, &plans[i].question, relay.way)
				if point.to-point.from <= 1 || point.from < shard.RetentionOf(s.r.view).Fine {
					relay.served = max(relay.served, point.to)
					continue
				}
				if !slices.Contains(within, point) {
					finer, within = append(finer, nil), append(within, point)
				}
				n := slices.Index(within, point)
				finer[n] = append(finer[n], relay)
			}
		}
		s.findServed(finer, within, done)
	})
}

// lastServed returns the last point of a way's series in which a flow got through, if there is one.
func lastServed(parts []shard.Part, q *shard.Question, way shard.Way) (point stretch) {
	at, _ := slices.BinarySearchFunc(q.Ways, way, shard.Way.Compare)
	for i := q.Points() - 1; i >= 0 && point.to == 0; i-- {
		if slices.ContainsFunc(parts, func(p shard.Part) bool {
			return len(p.Points) == q.Points() && p.PairPoints[at*q.Points()+i].Failed < p.PairPoints[at*q.Points()+i].Flows
		}) {
			point.from, point.to = q.Point(i)
		}
	}
	return point
}

// keepSteady keeps the suspects that kept up with their edges until their last good flow, or else until their last attempt.
// It drops those that have come back, and those that no probe has seen. It judges the likeliest maxPieces times.
func (s *relaySearcher) keepSteady(done func()) {
	legs := map[hop.Window][]legName{}
	for leg, u := range s.suspects {
		for _, since := range u.stops() {
			if since.at-hop.WindowSetSpan >= shard.RetentionOf(s.r.view).Start && s.isAloneSince(u, since.at) {
				legs[since.at] = append(legs[since.at], leg)
			}
		}
	}
	times := s.likeliest(legs)
	var plans [][]plan
	for _, since := range times {
		for _, part := range s.around(since) {
			plans = append(plans, s.plans(legs[since], part.from, part.to, true))
		}
	}
	s.readEach(s.r, slices.Concat(plans...), func(all []*reading) {
		around := map[hop.Window][]map[legName]*legReading{}
		for i, some := range plans {
			since := times[i*len(times)/len(plans)]
			around[since], all = append(around[since], s.byLeg(legs[since], all[:len(some)])), all[len(some):]
		}
		for leg, u := range s.suspects {
			for _, since := range u.stops() {
				if l := around[since.at]; (len(u.targets) == 0 || u.unsure) && l != nil && l[0][leg] != nil {
					s.judgeStop(leg, since.at, l[0][leg].only(since.callee), l[1][leg], l[2][leg])
				}
			}
		}
		maps.DeleteFunc(s.suspects, func(_ legName, u *suspect) bool { return len(u.targets) == 0 })
		done()
	})
}

// likeliest returns up to maxPieces of the times at which some legs may have stopped. Each healthy pool has one too,
// so those of a service that is gone come first, and then those of the steadiest relays.
func (s *relaySearcher) likeliest(legs map[hop.Window][]legName) []hop.Window {
	times, weights := slices.Sorted(maps.Keys(legs)), map[hop.Window]float64{}
	for i := 0; i < len(times) && len(times) > maxPieces; i++ {
		for _, leg := range legs[times[i]] {
			weight := s.suspects[leg].steadiness
			if !slices.ContainsFunc(s.leadsTo(leg), s.mayServe) {
				weight++
			}
			weights[times[i]] = max(weights[times[i]], weight)
		}
	}
	slices.SortStableFunc(times, func(a, b hop.Window) int { return cmp.Compare(weights[a], weights[b]) })
	return times[max(0, len(times)-maxPieces):]
}

// isCoarse reports whether some of the windows just before a stop are kept only as whole hours.
func (s *relaySearcher) isCoarse(since hop.Window) bool {
	return since-hop.WindowSetSpan < shard.RetentionOf(s.r.view).Fine
}

// around returns the windows by which a stop is judged: those before it, the first few after, and more of those.
// One that is known only to the hour needs the hour before that.
func (s *relaySearcher) around(since hop.Window) [3]stretch {
	if !s.isCoarse(since) {
		return [...]stretch{{s.r.back(since, hop.WindowSetSpan), since}, {since, since + minOutlasted}, {since, min(since+hop.WindowSetSpan, s.final)}}
	}
	_, end := shard.RetentionOf(s.r.view).Cover(since.Start(), since.Start())
	return [...]stretch{{s.r.back(since, history.Hour+1), end}, {end, end}, {end, end}}
}

// judgeStop gives a suspect its targets if it kept up until a window, and was needed after that. Callers
// that have since given up count only while the targets are known to be gone, since no call of theirs would show a recovery.
func (s *relaySearcher) judgeStop(leg legName, since hop.Window, before, justAfter, after *legReading) {
	if s.isCoarse(since) {
		before = before.asWindows()
	}
	u, targets := s.suspects[leg], s.keptUpWith(leg, before)
	needed := s.isNeeded(leg, since, before, nil) || s.isNeeded(leg, since, before, justAfter.edges) && !slices.ContainsFunc(targets, s.mayServe)
	if !needed || len(targets) == 0 || u.mayHaveFailedOver(since) || s.mayBePause(u, since, before) && slices.ContainsFunc(targets, s.mayServe) {
		s.doubtStop(leg, since, targets, before)
		return
	}
	due := (minUnrelayed + 1) * max(1, bits.OnesCount32(before.called())/int(max(1, countWindows(sumRows(before.relays)))))
	u.since, u.shown, u.targets, u.unsure = since, since, targets, false
	for called := after.called(); due > 0 && u.shown < since+hop.WindowSetSpan; u.shown++ {
		due, called = due-int(called&1), called>>1
	}
}

// asWindows returns a reading of whole hours as a short one, in which each row has as many windows as its good flows were enough for.
// A relay with under a third of the edges' flows has none, since it may be a pool that was opened in bursts.
func (l legReading) asWindows() *legReading {
	var calls shard.Counts
	for _, e := range l.edges {
		calls.Add(e.Counts)
	}
	spread := func(e shard.Edge) *shard.Edge {
		e.Windows = [hop.Measures]hop.WindowSet{}
		good, span := e.Flows-e.Failed, int64(e.Last+1-min(e.First, calls.First))
		if span >= hop.WindowSetSpan && (!e.Relay || 3*good*int64(calls.Last+1-calls.First) >= calls.Flows*span) {
			e.Windows[0] = hop.WindowSet(uint64(1)<<min(hop.WindowSetSpan, good*hop.WindowSetSpan/span) - 1)
		}
		return &e
	}
	l.relays, l.edges = slices.Clone(l.relays), slices.Clone(l.edges)
	for i := range l.relays {
		l.relays[i] = *spread(l.relays[i])
	}
	for i := range l.edges {
		l.edges[i] = spread(*l.edges[i])
	}
	return &l
}

// A possibleStop is a window at which the relays of a halt may have stopped.
type possibleStop struct {
	callee hop.ServiceID
	at     hop.Window
}

// stops returns a suspect's in the order in which they are judged. A later backend comes before the one that it replaced.
func (u *suspect) stops() (all []possibleStop) {
	for _, h := range slices.SortedStableFunc(slices.Values(u.halts), func(a, b *halt) int { return cmp.Compare(b.served, a.served) }) {
		all = append(all, possibleStop{h.callee, h.served}, possibleStop{h.callee, max(h.served, h.tried)})
	}
	return slices.Compact(all)
}

// mayHaveFailedOver reports whether a suspect first reached some service at or after a stop.
func (u *suspect) mayHaveFailedOver(since hop.Window) bool { return since <= u.newest+1 }

// only returns the reading with just the relays to a callee, which may be shard.Any.
func (l legReading) only(callee hop.ServiceID) *legReading {
	if callee != shard.Any {
		l.relays = into(l.relays, callee)
	}
	return &l
}

// keptUpWith returns the services that those of a leg's relays which kept up led to.
func (s *relaySearcher) keptUpWith(leg legName, before *legReading) (targets []hop.ServiceID) {
	for _, relay := range before.relays {
		next, known := relay.Pair.Callee(), len(targets)
		if had := uint32(relay.Windows[0]); next == hop.Unattributed || bits.OnesCount32(had) < minKeptUp || !keepsUp(had, before.called()) {
			continue
		}
		for _, e := range before.edges { // Once a proxy has stopped, its edges end there. Only the earlier ones show the rest of the way.
			if leg.Callee() == shard.Any && e.Via.Contains(next) {
				targets = append(targets, s.meantBy(e.Pair.Callee())...)
			}
		}
		if len(targets) == known {
			targets = append(targets, s.meantBy(next)...)
		}
	}
	return union([][]hop.ServiceID{targets})
}

// isNeeded reports whether a leg stopped while calls for it went on. Callers that end with it may be a job that is done, and a few
// that stay may be health checks, which the middlebox answers itself. So those that go on must have made a third of its calls, with
// those that kept their pace in some later edges. With no route, any number may be to a port of the proxy's own.
func (s *relaySearcher) isNeeded(leg legName, since hop.Window, before *legReading, later []*shard.Edge) bool {
	theirs, others := s.sumStaying(leg, since, before, later)
	relayed := sumRows(before.relays).Flows
	if s.isCoarse(since) { // Hours don't show who called just before it.
		return 10*others < min(theirs, relayed)
	}
	return 2*theirs >= others && (leg.Callee() != shard.Any || 10*others < relayed)
}

// sumStaying returns the flows before a stop of the callers that go on or kept their pace, and those of the others.
func (s *relaySearcher) sumStaying(leg legName, since hop.Window, before *legReading, later []*shard.Edge) (theirs, others int64) {
	then := sumByCaller(later)
	for caller, c := range sumByCaller(slices.Concat(before.edges, before.fed)) {
		if s.goesOn(s.suspects[leg].callers[caller], c, since) || keptPace(c, then[caller]) {
			theirs += c.Flows
		} else {
			others += c.Flows
		}
	}
	return theirs, others
}

// mayServe reports whether a service, or a backend of a front, had an address, and was not known to be unready, as the final windows ended.
// The archive is not kept by service, so an older range goes by the earliest time in memory.
func (s *relaySearcher) mayServe(service hop.ServiceID) bool {
	at := max(s.final.Start()-1, s.table.Horizon())
	if s.holding == nil {
		s.holding = s.table.Holding(at)
	}
	ready := func(end hop.ServiceID) bool {
		_, unready := s.table.UnreadySince(end, at)
		return !unready
	}
	return ready(service) && slices.ContainsFunc(s.endsOf(service), func(end hop.ServiceID) bool { return ready(end) && s.holding(end) })
}

func sumByCaller(edges []*shard.Edge) map[hop.ServiceID]shard.Counts {
	sums := map[hop.ServiceID]shard.Counts{}
	for _, e := range edges {
		sum := sums[e.Pair.Caller()]
		sum.Add(e.Counts)
		sums[e.Pair.Caller()] = sum
	}
	return sums
}

// goesOn reports whether one of a suspect's callers has called lately, and since a stop. One window of a busy caller may only close its connections.
func (s *relaySearcher) goesOn(called uint32, before shard.Counts, since hop.Window) bool {
	return s.countSince(called, max(since, s.final-2*minUnrelayed)) > 0 && (s.countSince(called, since) > 1 || 2*countWindows(before) < hop.WindowSetSpan)
}

func countWindows(c shard.Counts) int64 { return int64(bits.OnesCount32(uint32(c.Windows[0]))) }

// keptPace reports whether a caller had flows in each of minOutlasted windows, at half of its earlier rate. Connections that only close do not.
func keptPace(before, after shard.Counts) bool {
	return countWindows(after) == minOutlasted && 2*after.Flows*countWindows(before) >= before.Flows*minOutlasted
}

// into returns those of some sorted edges that end at a callee.
func into(edges []shard.Edge, callee hop.ServiceID) []shard.Edge {
	find := func(callee hop.ServiceID) int {
		return sort.Search(len(edges), func(i int) bool { return edges[i].Pair.Callee() >= callee })
	}
	return edges[find(callee):find(callee+1)]
}

// findUnseen marks the suspects whose middlebox made no flow at all in the last final windows, and may have lost its probe.
func (s *relaySearcher) findUnseen(done func()) {
	var all ends
	for leg := range s.suspects {
		all.callers = append(all.callers, leg.Caller())
	}
	p := s.r.between(all)
	p.question.From, p.question.To = s.r.back(s.final, 2*minUnrelayed), s.final
	s.readMore(s.r, []plan{p}, func(lately *reading) {
		last := map[hop.ServiceID]hop.Window{}
		for _, relay := range lately.relays() {
			last[relay.Pair.Caller()] = max(last[relay.Pair.Caller()], relay.Last)
		}
		silent := maps.Clone(s.suspects)
		if maps.DeleteFunc(silent, func(leg legName, u *suspect) bool { return u.unsure || last[leg.Caller()] > u.since }); len(silent) == 0 {
			done()
			return
		}
		s.readStoppedProbes(func(probes *stoppedProbes) {
			s.r.miss(probes.missing)
			for leg, u := range silent {
				u.unseen = s.mayBeUnwatched(leg.Caller(), u, probes)
			}
			done()
		})
	})
}
