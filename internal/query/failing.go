package query

import (
	"cmp"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

const recentWindows = hop.Window(api.RecentSpan / hop.WindowLength)

// recent returns the first of the last windows of the range that can have flows.
func (p *plan) recent() hop.Window {
	q := &p.question
	end := min(q.To.Start(), p.now)
	if spans := p.watched(q.From.Start(), end); len(spans) > 0 {
		end = spans[len(spans)-1].To
	}
	// While every probe is behind, a lack of flows does not show that an outage is over.
	if f := &p.view.Fleet; max(f.Furthest, f.Newest) > 0 {
		end = min(end, max(f.Furthest, f.Newest+1))
	}
	first, _ := shard.RetentionOf(p.view).Cover(((end - 1).Window() + 1 - recentWindows).Start(), end)
	return max(q.From, first)
}

// A failure is the sum of a pair's confirmed ways, or of its others, if that is failing.
type failure struct {
	shard.Edge
	ways []shard.Edge
	// behind has the edges that go on by a relay.
	behind []shard.Edge
	since  hop.Window
	dated  bool // Since has been found.
	// points are those that dated it, if its series was read. Pooled asks for them even if its own date needs none.
	points []point
	pooled bool
	// exact means that the window before since had flows, so that the trouble can't have begun earlier.
	exact bool
	// mayBeChance is about its recent failures, and inconclusive about all. Weigh sets them.
	mayBeChance, inconclusive bool
	// sustained means that it is ongoing, though its recent failures are too few to show that.
	sustained bool
	// ended, unless empty, is its latest outage, and brief means that it is listed only for that.
	ended stretch
	brief bool
	// byPort, unless nil, has the routes that a relay into a gateway is narrowed to. Routes has the rows of all. Nobody is behind one that had no failure.
	byPort []collapse.Via
	routes map[collapse.Via][]shard.Edge
	// unrecovered, spared and served are as in api.Failing.
	unrecovered, spared, served bool
	// byRequests means that its rows and counts are an access log's. Other has its pair's counts of the other kind.
	byRequests bool
	other      shard.Counts
	// returnedBy, unless empty, starts with the middlebox that may have made its errors, or passed them on.
	returnedBy collapse.Via
	rejection
}

func (f *failure) ongoing() bool { return isOngoing(f.recent()) && !f.mayBeChance || f.sustained }

// mayBeSustained leaves out the rejections whose target or sum is in doubt.
func (f *failure) mayBeSustained() bool {
	return isFailing(f.Recent) && (len(f.among.courses) == 0 || f.forwarded && !f.uncertain)
}

// recent returns the counts that say whether it is ongoing.
func (f *failure) recent() hop.Count {
	if f.Recent.Failed > 0 && isOngoing(f.together.recent) {
		return f.together.recent
	}
	return f.Recent
}

func (f *failure) listed() bool {
	return isFailing(f.Count) || isFailing(f.together.all) || isOngoing(f.recent()) || f.sustained || f.undecided || f.brief
}

// appendFailures appends those of sorted edges. It leaves the failures at fronts and proxies to findRejections.
func (r *reading) appendFailures(dst []failure, edges []shard.Edge) []failure {
	for len(edges) > 0 {
		ways := leadingPair(edges)
		if edges = edges[len(ways):]; (len(ways) > 1 || r.mayList(&ways[0])) && !r.mayReject(ways[0].Pair.Callee()) {
			dst = r.appendFailure(r.appendFailure(dst, ways, true), ways, false)
		}
	}
	return dst
}

// appendFailure judges those of one pair's ways that are confirmed, or those that are not.
func (r *reading) appendFailure(dst []failure, ways []shard.Edge, confirmed bool) []failure {
	if sum := sumOfWays(ways, confirmed); !r.mayList(&sum) {
		return dst
	}
	f := sumFailure(ways, confirmed)
	f.ended = r.ended[subjectOf(&f.Edge)]
	f.brief = f.ended.to > 0 && !f.listed()
	return append(dst, f)
}

func (r *reading) mayList(sum *shard.Edge) bool {
	return mayBeListed(sum.Count, sum.Recent) || sum.Failed > 0 && r.ended[subjectOf(sum)].to > 0
}

// datedByOutage reports whether its latest failures say nothing of its outage: they are strays, or all were too few to list.
func (f *failure) datedByOutage() bool {
	return f.ended.to > 0 && (f.brief || f.ended.to <= f.LastFailed)
}

func sumOfWays(ways []shard.Edge, confirmed bool) shard.Edge {
	sum := shard.Edge{Pair: ways[0].Pair, Relay: ways[0].Relay, Confirmed: confirmed}
	for i := range ways {
		if ways[i].Confirmed == confirmed {
			sum.Add(ways[i].Counts)
		}
	}
	return sum
}

func sumFailure(ways []shard.Edge, confirmed bool) failure {
	return failure{Edge: sumOfWays(ways, confirmed), ways: slices.DeleteFunc(slices.Clone(ways), func(e shard.Edge) bool { return e.Confirmed != confirmed })}
}

// relayOf returns the pair of the relay by which an edge leaves its i'th middlebox.
func relayOf(e *shard.Edge, i int) shard.Pair {
	if i+1 < e.Via.Len() {
		return shard.NewPair(e.Via.At(i), e.Via.At(i+1))
	}
	return shard.NewPair(e.Via.At(i), e.Pair.Callee())
}

// mayHit leaves an edge that may be a ghost out of a confirmed row.
func (f *failure) mayHit(e *shard.Edge) bool { return e.Confirmed || e.LastKnown || !f.Confirmed }

// findBehindRelays passes on the failures among sorted relays, each with the edges that went on by it
// during its latest spell.
func (e *Engine) findBehindRelays(r *reading, relays, edges []shard.Edge, done func([]failure)) {
	e.findByPort(r, relays, func(found []failure) {
		r.putBehind(found, edges)
		e.dateBehind(r, found, func() { done(found) })
	})
}

// putBehind gives the failures of some relays the edges that go on by them.
func (r *reading) putBehind(found []failure, edges []shard.Edge) {
	rows := map[shard.Pair][]*failure{} // A relay has a row for each outage of its ports.
	for i := range found {
		rows[found[i].Pair] = append(rows[found[i].Pair], &found[i])
	}
	for n := 0; n < len(edges) && len(rows) > 0; n++ {
		edge := &edges[n]
		for i := range edge.Via.Len() {
			for _, f := range rows[relayOf(edge, i)] {
				if f.mayHit(edge) && r.takesPorts(edge, i, f) {
					f.behind = append(f.behind, *edge)
				}
			}
		}
	}
}

// dateBehind leaves behind each failure only the edges of its latest spell.
func (e *Engine) dateBehind(r *reading, found []failure, done func()) {
	var carrying []*failure
	for i := range found {
		if len(found[i].behind) > 0 {
			carrying = append(carrying, &found[i])
		}
	}
	e.findSpells(r, carrying, func() {
		e.dropBystanders(r, carrying, func() {
			for _, f := range carrying {
				r.dropOtherPorts(f)
				f.spared = f.since < r.question.Recent && f.carriesAll()
			}
			done()
		})
	})
}

// carriesAll reports whether as many of a middlebox's recent relays got through as the edges behind it had flows.
// Its failures may then all be health checks, or attempts that it made again elsewhere.
func (f *failure) carriesAll() bool {
	recent, needed := f.recent(), int64(0)
	for i := range f.behind {
		needed += f.behind[i].Recent.Flows
	}
	return len(f.behind) > 0 && isOngoing(recent) && recent.Flows-recent.Failed >= max(needed, 1)
}

// dropBystanders takes from behind each failure the edges that had no flows in its latest spell. If that is
// over, the edges that began before it and went on after it need a reading of the spell itself.
func (e *Engine) dropBystanders(r *reading, found []*failure, done func()) {
	var spells []stretch
	var callees [][]hop.ServiceID
	for _, f := range found {
		f.behind = slices.DeleteFunc(f.behind, func(e shard.Edge) bool { return e.Last < f.since || e.First >= f.spell().to && !f.ongoing() })
		if f.ongoing() || !slices.ContainsFunc(f.behind, func(e shard.Edge) bool { return e.First < f.since && e.Last >= f.spell().to }) {
			continue
		}
		if !slices.Contains(spells, f.spell()) {
			spells, callees = append(spells, f.spell()), append(callees, nil)
		}
		i := slices.Index(spells, f.spell())
		callees[i] = append(callees[i], f.Pair.Callee())
		for n := 0; f.front && n < len(f.behind); n++ {
			callees[i] = append(callees[i], f.behind[n].Pair.Callee())
		}
	}
	e.keepCallersDuring(r, found, spells, callees, done)
}

// keepCallersDuring reads each spell's callees, maxPieces spells at a time, and leaves only those edges behind its failures.
func (e *Engine) keepCallersDuring(r *reading, found []*failure, spells []stretch, callees [][]hop.ServiceID, done func()) {
	if len(spells) == 0 {
		done()
		return
	}
	plans := make([]plan, min(len(spells), maxPieces))
	for i := range plans {
		plans[i] = r.between(ends{callees: callees[i]}).during(spells[i])
	}
	e.readEach(r, plans, func(all []*reading) {
		for i, during := range all {
			called := map[shard.Way]bool{}
			for _, edge := range append(during.edges(nil), r.pastFronts...) { // No reading shows those.
				called[edge.Way()] = true
			}
			for _, f := range found {
				if during.missing == nil && !f.ongoing() && f.spell() == spells[i] && slices.Contains(callees[i], f.Pair.Callee()) {
					f.behind = slices.DeleteFunc(f.behind, func(e shard.Edge) bool { return !called[e.Way()] })
				}
			}
		}
		e.keepCallersDuring(r, found, spells[len(plans):], callees[len(plans):], done)
	})
}

func (f *failure) spell() stretch {
	if f.datedByOutage() {
		return stretch{f.since, min(f.ended.to, f.LastFailed+1)}
	}
	return stretch{f.since, f.LastFailed + 1}
}

// findFailures finds them for any question: among its sorted edges and relays, on their paths, and
// in front of its callees. Stopped is from findStops.
func (e *Engine) findFailures(r *reading, edges, relays []shard.Edge, stopped []*stops, done func([]failure)) {
	if r.merged != nil { // Each region has found its own.
		done(nil)
		return
	}
	e.findRejections(r, edges, relays, stopped, func(rejected []failure) {
		e.findOnPaths(r, edges, relays, func(found []failure) {
			found = withBeside(found, r.pick(rejected))
			r.markUncertain(found)
			e.weigh(r, found, func(found []failure) {
				e.findUnrelayed(r, [][]shard.Edge{edges, r.shortOfCallee}, slices.Concat(relays, r.carrying), found, func() {
					e.findUnrouted(r, edges, func() { done(r.withReturned(r.withErrors(found, edges, relays), edges, stopped)) })
				})
			})
		})
	})
}

// findOnPaths reads what a question that picks an end lacks: the other relays that carry its edges
// and, if its callers are middleboxes, the edges that their relays carry.
func (e *Engine) findOnPaths(r *reading, edges, relays []shard.Edge, done func([]failure)) {
	q := &r.question
	asked := func(pair shard.Pair) bool { return q.AsksCaller(pair.Caller()) && q.AsksCallee(pair.Callee()) }
	var carrying ends
	own := edges
	edges = r.withPastFronts(edges)
	for n := range edges {
		for i := range edges[n].Via.Len() {
			if relay := relayOf(&edges[n], i); !asked(relay) {
				carrying.add(relay)
			}
		}
	}
	e.readBetween(r, carrying, func(onward *reading) {
		r.carrying = onward.relays()
		r.noteUnseen(onward)
		e.findEnded(r, [][]shard.Edge{own, relays, r.carrying}, func() {
			e.findBehindRelays(r, r.carrying, edges, func(others []failure) {
				others = slices.DeleteFunc(others, func(f failure) bool { return len(f.behind) == 0 || asked(f.Pair) })
				e.readBetween(r, r.carriedBy(relays, others), func(more *reading) {
					all, behind := more.edges(nil), edges
					if r.spareAmongAll(others, all); !q.AllCallers() {
						behind = all
					}
					e.findBehindRelays(r, relays, behind, func(found []failure) { done(r.appendFailures(append(found, others...), own)) })
				})
			})
		})
	})
}

// carriedBy returns the callees whose edges a question lacks: those of its own relays that may be failing, and of the others that spare its edges.
func (r *reading) carriedBy(relays []shard.Edge, others []failure) (carried ends) {
	for i := 0; i < len(relays) && !r.question.AllCallers(); i++ {
		if relay := &relays[i]; r.mayList(relay) && !r.mayReject(relay.Pair.Callee()) || r.mayFailByPort(relay.Pair, relay.Count) {
			carried.callees = append(carried.callees, relay.Pair.Callee())
		}
	}
	for i := range others {
		if others[i].spared {
			carried.callees = append(carried.callees, others[i].Pair.Callee())
		}
	}
	return carried
}

// spareAmongAll judges again the failures that spare a question's edges. Their relays must be enough for every caller, in any view.
func (r *reading) spareAmongAll(found []failure, all []shard.Edge) {
	rows := slices.Clone(found)
	for i := range rows {
		rows[i].behind = nil
	}
	r.putBehind(rows, all)
	for i := range found {
		if f := &rows[i]; f.spared && len(f.behind) > 0 {
			found[i].spared = f.carriesAll()
		}
	}
}

// ends are the callers and the callees of some pairs.
type ends struct{ callers, callees []hop.ServiceID }

func (s *ends) add(pair shard.Pair) {
	s.callers, s.callees = append(s.callers, pair.Caller()), append(s.callees, pair.Callee())
}

// between returns the plan of the same range for some ends. Without callers it is about all.
func (p plan) between(s ends) plan {
	pick := func(ids []hop.ServiceID) (hop.ServiceID, collapse.Group) {
		if len(ids) > 0 && slices.Min(ids) == slices.Max(ids) {
			return ids[0], collapse.Group{}
		}
		return shard.Any, collapse.NewGroup(ids...)
	}
	q := &p.question
	q.Kind, q.Quiet = shard.Edges, false
	q.Caller, q.Callers = pick(s.callers)
	q.Callee, q.Callees = pick(s.callees)
	return p
}

// readBetween passes on an empty reading if there are no callees. The labels of r cover it.
func (e *Engine) readBetween(r *reading, s ends, done func(*reading)) {
	if len(s.callees) == 0 {
		done(&reading{})
		return
	}
	e.readMore(r, []plan{r.between(s)}, done)
}

// tier orders failures for the limit. A failing caller's ghosts fail too, and must not push off a victim.
func (f *failure) tier(likely api.Likely) int {
	return tierOf(likely, f.Confirmed || doubtOfUnconfirmed(f.ways) == lastKnown, f.inconclusive, f.ongoing())
}

func tierOf(likely api.Likely, confirmed, inconclusive, ongoing bool) (tier int) {
	switch {
	case likely == api.LikelyGhost:
		tier = 6
	case !confirmed:
		tier = 3
	}
	switch {
	case inconclusive:
		tier += 2
	case !ongoing:
		tier++
	}
	return tier
}

// listKind is listFailures for one kind. The ongoing ones are asked for only to be summed by service.
func (e *Engine) listKind(r *reading, found []failure, kind FailureKind, limit int, done func(api.Failures)) {
	if found = slices.DeleteFunc(found, kind.excludes); kind != ongoingFailures || r.merged != nil {
		e.listFailures(r, found, limit, done)
		return
	}
	e.dateByOnsets(r, found, func() { e.listFailures(r, found, limit, done) })
}

// listFailures ranks the failures that the reading's match picks, and says since when each has gone on.
func (e *Engine) listFailures(r *reading, found []failure, limit int, done func(api.Failures)) {
	if r.merged != nil {
		done(r.listFleetFailures(limit))
		return
	}
	m := r.matcher()
	found = matching(m, found, func(f failure) bool {
		picked := func(e shard.Edge) bool { return m.path(e.Pair, e.Via) }
		return slices.ContainsFunc(f.ways, picked) || slices.ContainsFunc(f.behind, picked)
	})
	a := api.Failures{TotalFailing: len(found)}
	r.describeUnlogged(&a, m, limit)
	ranked := make([]rankedFailure, len(found))
	for i := range found {
		f := &found[i]
		likely := r.likelyFailure(f)
		ranked[i] = rankedFailure{f, likely, f.tier(likely)}
		switch {
		case !f.Confirmed:
			a.TotalFailingUnconfirmed++
		case f.ongoing():
			a.TotalOngoing++
		case f.inconclusive:
			a.TotalInconclusive++
		}
	}
	slices.SortFunc(ranked, func(x, y rankedFailure) int {
		if c := cmp.Or(cmp.Compare(x.tier, y.tier), cmp.Compare(y.Failed, x.Failed)); c != 0 {
			return c
		}
		return cmp.Or(r.comparePairs(x.Pair, y.Pair), collapse.CompareFlags(x.Relay, y.Relay))
	})
	ranked = head(ranked, limit)
	shown := make([]*failure, 0, len(ranked))
	for _, ongoing := range []bool{true, false} {
		for _, f := range ranked {
			if f.ongoing() == ongoing {
				shown = append(shown, f.failure)
			}
		}
	}
	e.findSpells(r, shown, func() {
		a.Failing = make([]api.Failing, len(shown))
		for i, f := range shown {
			a.Failing[i] = r.describeFailure(f, m, limit)
		}
		done(a)
	})
}

type rankedFailure struct {
	*failure
	likely api.Likely
	tier   int
}

func (r *reading) describeFailure(f *failure, m *matcher, limit int) api.Failing {
	row := api.Failing{
		Caller: r.names.Name(f.Pair.Caller()), Callee: r.names.Name(f.Pair.Callee()), Flows: f.Flows, Failed: f.Failed,
		RecentFlows: f.Recent.Flows, RecentFailed: f.Recent.Failed, Ongoing: f.ongoing(), Since: f.since.Start().UTC(),
		Confirmed: f.Confirmed, Likely: r.likelyFailure(f), Relay: f.Relay, Front: f.front,
		Parked: f.Parked > 0, LastKnown: !f.Confirmed && doubtOfUnconfirmed(f.ways) == lastKnown,
		Inconclusive: f.inconclusive, Unrecovered: f.unrecovered, OrEarlier: !f.exact, Spared: f.spared, Served: f.served, Uncertain: f.uncertain,
	}
	f.describeErrors(&row)
	for _, target := range f.targets() {
		row.Targets = append(row.Targets, r.names.Name(target))
	}
	for _, target := range f.reached {
		row.Reached = append(row.Reached, r.names.Name(target))
	}
	slices.Sort(row.Reached)
	if slices.Sort(row.Targets); f.front {
		row.Via = r.via(f.ways[0].Via)
	} else if f.returnedBy != "" {
		row.Uncertain, row.Via = true, r.via(f.returnedBy)
	} else if i := slices.IndexFunc(f.ways, func(e shard.Edge) bool { return r.guessed[e.Way()] }); i >= 0 {
		row.Via = r.via(f.ways[i].Via)
	}
	if f.LastFailed != 0 {
		row.LastFailed = f.LastFailed.End().UTC()
	}
	if row.Brief = f.brief; f.datedByOutage() && f.ended.to <= f.LastFailed {
		row.Ended = f.ended.to.Start().UTC()
	}
	if len(f.behind) == 0 {
		return row
	}
	flows := map[string]int64{}
	for i := range f.behind {
		if !m.path(f.Pair, "") && !m.path(f.behind[i].Pair, f.behind[i].Via) {
			continue
		}
		name := r.names.Name(f.behind[i].Pair.Caller())
		if flows[name] == 0 {
			row.Behind = append(row.Behind, name)
		}
		flows[name] += f.behind[i].Flows
	}
	slices.SortFunc(row.Behind, func(a, b string) int { return cmp.Or(cmp.Compare(flows[b], flows[a]), strings.Compare(a, b)) })
	row.Behind, row.TotalBehind = head(row.Behind, limit), len(row.Behind)
	row.Onward = r.listOnward(f)
	return row
}

// A trouble is what is wrong with a call now.
type trouble struct {
	kind   api.Trouble
	recent hop.Count     // Of a call that is failing.
	behind hop.ServiceID // The middlebox of one that is hit.
	spared bool
	// byRequests is as in a failure.
	byRequests bool
}

// troublesOf has those of the confirmed failures that are ongoing, by the pair of each edge, and by its
// caller and each target. A caller's own failures come before those that hit it.
func (r *reading) troublesOf(found []failure) map[shard.Pair]*trouble {
	if r.merged != nil {
		return r.merged.troubles
	}
	all := map[shard.Pair]*trouble{}
	mark := func(t *trouble, pair shard.Pair, courses []course) {
		if len(courses) == 0 || !r.question.AllCallees() { // Further out in a radius, a front is only there for its own calls.
			courses = append(slices.Clip(courses), course{target: pair.Callee()})
		}
		for _, c := range courses {
			to := shard.NewPair(pair.Caller(), c.target)
			all[to] = worse(all[to], t)
		}
	}
	for i := range found {
		f := &found[i]
		if !f.Confirmed || !f.ongoing() {
			continue
		}
		mark(&trouble{kind: api.CallFailing, recent: f.recent(), spared: f.spared, byRequests: f.byRequests}, f.Pair, f.courses)
		hit := &trouble{kind: api.CallHit, behind: f.Pair.Caller()}
		for n := 0; n < len(f.behind) && !f.spared; n++ {
			mark(hit, f.behind[n].Pair, f.onward[f.behind[n].Series()])
		}
	}
	for _, u := range r.unrelayed {
		if u.hits() {
			mark(&trouble{kind: api.CallHit, behind: u.behind}, u.way.Pair, []course{{target: u.target}})
		}
	}
	return all
}
