package query

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/outage"
)

// This file lays out the records as an answer's failing rows, its stopped relays and their warnings. Invariant:
// a question only picks victims. It gives none a time, and only the recent counts are those of its range.

// verdicts are what an answer says of failures. They are immutable.
type verdicts struct {
	failing   []failure
	unrelayed []unrelayed
	warnings  warnings
}

// A failure is a row before the limit. Passed has the middleboxes of all its paths.
type failure struct {
	api.Failing
	passed []string
	// short counts its failures in the range that are on no edge to its service. MeantFor has any services beyond that which they were for.
	short    int64
	meantFor []hop.ServiceID
}

// An unrelayed is a row, and the middleboxes of its path.
type unrelayed struct {
	api.Unrelayed
	via []string
}

// findVerdicts gives a reading its verdicts, once it has read the fronts and the relays on the way of its sorted edges. Stopped is from findStops.
func (e *Engine) findVerdicts(r *reading, edges, relays []shard.Edge, stopped []*stops, done func()) {
	q := &r.question
	if r.view == nil || q.Kind == shard.Graph { // The whole graph has its own.
		done()
		return
	}
	var carrying ends
	for n := 0; n < len(edges) && r.merged == nil; n++ {
		for i := range edges[n].Via.Len() {
			if relay := relayOf(&edges[n], i); !q.AsksCaller(relay.Caller()) || !q.AsksCallee(relay.Callee()) {
				carrying.add(relay)
			}
		}
	}
	e.followFronts(r, edges, relays, stopped, func() {
		r.addRejectedEnds(&carrying)
		e.readBetween(r, carrying, func(onward *reading) {
			if r.noteUnseen(onward); r.merged == nil {
				r.carrying, r.short = onward.relays(), onward.edges(nil)
			}
			r.drawVerdicts(edges, relays, stopped)
			done()
		})
	})
}

// addRejectedEnds adds the pairs at which the calls for a reading's callees have failed, if it lacks their rows.
func (r *reading) addRejectedEnds(lacking *ends) {
	for i := 0; i < len(r.outages) && r.merged == nil && !r.question.AllCallees(); i++ {
		o := &r.outages[i]
		for n := 0; o.Kind == outage.Refused && r.asksCallee(&o.Record, o.Service) && n < len(o.Victims); n++ {
			if v := &o.Victims[n]; r.asksCaller(v) && r.pairOf(v.Caller, v.RejectedAt).Caller() != shard.Any {
				lacking.add(r.pairOf(v.Caller, v.RejectedAt))
			}
		}
	}
}

// A drawing makes a reading's verdicts.
type drawing struct {
	*reading
	edges, relays []shard.Edge
	// through has the edges that pass through each middlebox, of flows and of requests, by the pair of their caller and that.
	through [2]map[shard.Pair][]shard.Edge
	// wentThrough has such pairs of the quiet callers.
	wentThrough map[shard.Pair]bool
	// rejectedBy has the reading's rejected rows by their caller, and rejectedAt their pairs of caller and front.
	rejectedBy map[string][]shard.Edge
	rejectedAt map[shard.Pair]bool
	// told has the victims that have rows.
	told victimEnds
	// refused counts, by such a pair, the failures at the middlebox that are in the outages of services beyond it.
	refused map[shard.Pair]int64
	// carried returns the edges that go on by each relay.
	carried func() map[shard.Pair][]*shard.Edge
}

func (r *reading) drawVerdicts(edges, relays []shard.Edge, stopped []*stops) {
	r.verdicts = verdicts{}
	if r.view == nil || r.empty {
		return
	}
	r.names = r.names.Again() // The judge may know later ones.
	d := &drawing{reading: r, edges: edges, relays: relays, wentThrough: map[shard.Pair]bool{}, rejectedAt: map[shard.Pair]bool{}, told: victimEnds{}, refused: r.sumRefused()}
	d.rejectedBy = map[string][]shard.Edge{}
	for i := range r.rejected {
		caller := r.names.Name(r.rejected[i].Pair.Caller())
		d.rejectedAt[frontOf(&r.rejected[i])], d.rejectedBy[caller] = true, append(d.rejectedBy[caller], r.rejected[i])
	}
	d.carried = sync.OnceValue(func() map[shard.Pair][]*shard.Edge {
		carried := map[shard.Pair][]*shard.Edge{}
		for n := range edges {
			for i := range edges[n].Via.Len() {
				carried[relayOf(&edges[n], i)] = append(carried[relayOf(&edges[n], i)], &edges[n])
			}
		}
		return carried
	})
	if len(r.outages) > 0 {
		d.through = [2]map[shard.Pair][]shard.Edge{byMiddlebox(edges), byMiddlebox(r.logs.rows(false))}
		for _, s := range r.quiet() {
			for i := range s.Via.Len() {
				d.wentThrough[shard.NewPair(s.Pair.Caller(), s.Via.At(i))] = true
			}
		}
	}
	for _, in := range incidentsOf(r.outages) {
		byRegion := map[string][]*outage.Ranked{}
		for _, o := range in.records {
			switch o.Kind {
			case outage.Unrelayed:
				d.addUnrelayed(o, in.id())
			case outage.Slow:
			default:
				byRegion[o.Region] = append(byRegion[o.Region], o)
			}
		}
		for _, region := range slices.Sorted(maps.Keys(byRegion)) {
			d.addVictims(byRegion[region], in.id())
		}
		d.warnOfMiddlebox(in, stopped)
	}
	d.addUnjudged()
	if r.verdicts.warnings = distinct(r.verdicts.warnings); len(r.verdicts.warnings) > 2*namedSources {
		r.verdicts.warnings = r.verdicts.warnings[:2*namedSources]
		r.verdicts.warnings.add(api.WarnNotRelayed, "Middleboxes have more outages like these. Ask for the outages to see them all.")
	}
	if slices.ContainsFunc(r.verdicts.failing, func(f failure) bool { return f.Uncertain }) {
		r.verdicts.warnings.add(api.WarnTargetUnknown, "Some calls failed at a front whose port or route is in doubt, so they may have been meant for another service. "+
			"Those rows are marked uncertain. A front's port is known only if its lease has the role front.")
	}
}

func (r *reading) sumRefused() map[shard.Pair]int64 {
	refused := map[shard.Pair]int64{}
	for i := range r.outages {
		for n := 0; r.outages[i].Kind == outage.Refused && n < len(r.outages[i].Victims); n++ {
			v := &r.outages[i].Victims[n]
			refused[r.pairOf(v.Caller, strings.SplitN(v.Via, "\n", 2)[0])] += v.Bad
		}
	}
	return refused
}

// isToldBeyond reports whether a victim of a middlebox has rows for the services that its calls were meant for, with nearly all its failures.
func (d *drawing) isToldBeyond(o *outage.Record, v *outage.Victim) bool {
	return v.Bad > 0 && !v.Relay && !isFailing(hop.Count{Flows: v.Bad, Failed: v.Bad - d.refused[d.pairOf(v.Caller, o.Service)]})
}

func byMiddlebox(edges []shard.Edge) map[shard.Pair][]shard.Edge {
	through := map[shard.Pair][]shard.Edge{}
	for n := range edges {
		for i := range edges[n].Via.Len() {
			pair := shard.NewPair(edges[n].Pair.Caller(), edges[n].Via.At(i))
			through[pair] = append(through[pair], edges[n])
		}
	}
	return through
}

// pairOf returns a pair that no row has if a name has no id.
func (p *plan) pairOf(caller, callee string) shard.Pair {
	from, known := p.idOf(caller)
	if to, both := p.idOf(callee); known && both {
		return shard.NewPair(from, to)
	}
	return shard.NewPair(shard.Any, shard.Any)
}

// picks reports whether a victim's calls were for a callee that is asked about, or for one beyond the middlebox that has the outage.
func (d *drawing) picks(o *outage.Ranked, v *outage.Victim) bool {
	if !overlaps(v.Since, v.Until, d.question.From, d.question.To) {
		return false
	}
	if d.asksCallee(&o.Record, o.Service) || !d.question.AllCallees() && slices.ContainsFunc(append(viaOf(v), v.RejectedAt), func(name string) bool { return d.asksCallee(&o.Record, name) }) {
		return true
	}
	pair, front := d.pairOf(v.Caller, o.Service), d.pairOf(v.Caller, v.RejectedAt)
	return d.wentThrough[pair] || o.Role != hop.Plain && d.rejectedAt[front] || slices.ContainsFunc(slices.Concat(d.through[0][pair], d.through[1][pair]), func(e shard.Edge) bool { return v.Behind || e.Failed > 0 })
}

// addVictims adds the rows of some records of one incident, which are about one region's callees.
func (d *drawing) addVictims(records []*outage.Ranked, id string) {
	for _, v := range victimsOf(records) {
		if v.Behind {
			continue
		}
		o := records[max(0, slices.IndexFunc(records, func(o *outage.Ranked) bool { return laterEnd(v.Until, o.Until) == o.Until }))]
		behind, calls := d.behind(records, &v.Victim)
		if len(behind) == 0 && (!d.asksCaller(&v.Victim) || !d.picks(o, &v.Victim) || v.requests.Bad == 0 && d.isToldBeyond(&o.Record, &v.Victim)) {
			continue
		}
		d.told.add(&d.plan, o.Service, &v.Victim)
		row := d.describeVictim(&o.Record, &v)
		row.Outage, row.Behind = id, behind
		row.Spared = row.Ongoing && calls > 0 && v.Since < d.question.Recent && v.Calls-v.Bad >= calls
		d.verdicts.failing = append(d.verdicts.failing, row)
	}
}

// behind returns the callers that a relay has hit and that the question picks, busiest first, and the calls of all that it has hit.
func (d *drawing) behind(records []*outage.Ranked, relay *outage.Victim) (names []string, total int64) {
	if !relay.Relay {
		return nil, 0
	}
	calls, all := map[string]int64{}, d.asksCaller(relay) && d.picks(records[0], relay)
	for _, o := range records {
		for i := range o.Victims {
			if v := &o.Victims[i]; v.Behind && overlaps(v.Since, v.Until, relay.Since, relay.Until) && slices.Contains(viaOf(v), relay.Caller) {
				if total += v.Calls; all || d.asksCaller(v) && d.picks(o, v) {
					calls[v.Caller] += v.Calls
				}
			}
		}
	}
	// No region's judge sees both the calls into another's middlebox and its relays.
	pair := d.pairOf(relay.Caller, records[0].Service)
	for i := 0; d.merged != nil && i < len(d.merged.crossings); i++ {
		c := &d.merged.crossings[i]
		if e := &c.edge; c.relay == (placedPair{pair, relay.Region}) && (c.far || records[0].Region != relay.Region) &&
			(e.Confirmed || e.LastKnown) && overlaps(relay.Since, relay.Until, e.First, e.Last+1) {
			calls[d.names.Name(e.Pair.Caller())] += e.Flows
			total = math.MaxInt64 / 2 // Nothing counts them in the outage's own time.
		}
	}
	return busiestNames(calls), total
}

func busiestNames(calls map[string]int64) []string {
	return slices.SortedFunc(maps.Keys(calls), func(a, b string) int { return cmp.Or(cmp.Compare(calls[b], calls[a]), cmp.Compare(a, b)) })
}

// describeVictim returns a victim's row, given the record that has its end.
func (d *drawing) describeVictim(o *outage.Record, v *victim) failure {
	ending := o.Ending
	if v.Until != o.Until && ending == outage.Ongoing {
		ending = outage.Recovered
	}
	row := api.Failing{
		Caller: v.Caller, Callee: o.Service, Via: viaOf(&v.Victim), Relay: v.Relay, Flows: v.Calls, Failed: v.Bad,
		Logged: api.Logged{Requests: v.requests.Calls, Errors: v.requests.Bad}, Ongoing: d.goesOnAtEnd(v.Until, ending), Confirmed: true,
		Since: timeOf(v.Since), LastFailed: timeOf(v.Until), Ended: timeOf(v.Until), OrEarlier: d.mayBeEarlier(v.Since, o.Coarse), Expected: d.whyExpected(o.Service, &v.Victim),
	}
	_, row.ByRequests = v.judged()
	row.Unrecovered = !row.Ongoing && ending == outage.NotSeenToRecover
	row.Inconclusive = row.Unrecovered
	at := v.RejectedAt
	if v.Relay && at == "" && len(row.Via) > 0 {
		at = row.Via[0]
	}
	ways, logged, short := d.waysOfVictim(o, &v.Victim)
	// Refusals at a middlebox that was followed are on the edge to the service.
	onEdge := !v.Relay && slices.Contains(row.Via, at) && slices.ContainsFunc(ways, func(e shard.Edge) bool { return e.Failed > 0 && !e.Unresolved })
	if at != "" && at != o.Service && !onEdge {
		rest := []string{at, o.Service}
		if i := slices.Index(row.Via, at); i >= 0 {
			row.Via, rest = row.Via[:i], append(slices.Clone(row.Via[i:]), o.Service)
		}
		if row.Callee, row.Front, row.Targets = at, true, []string{o.Service}; v.Relay {
			row.Onward = [][]string{rest}
		}
	}
	if d.merged != nil {
		row.Regions = []api.RegionFlows{{Caller: v.Region, Callee: o.Region, Flows: row.Flows, Failed: row.Failed}}
	}
	f := failure{Failing: row, passed: viaOf(&v.Victim)}
	counted := map[shard.Edge]bool{}
	for _, e := range short { // A middlebox's row is there for each service beyond it.
		if e.Pair.Callee() != d.pairOf(v.Caller, at).Callee() {
			f.meantFor = append(f.meantFor, e.Pair.Callee())
		}
		failed := shard.Edge{Via: e.Via, Counts: e.Counts}
		failed.Count, failed.Recent = hop.Count{Flows: e.Failed, Failed: e.Failed}, hop.Count{Flows: e.Recent.Failed, Failed: e.Recent.Failed}
		if !counted[failed] {
			counted[failed], ways, f.short = true, append(ways, failed), f.short+e.Failed
		}
	}
	d.addRange(&f.Failing, v, o.Released, ways, logged)
	return f
}

// addRange gives a victim's row what only the range's counts show.
func (d *drawing) addRange(row *api.Failing, v *victim, released bool, ways, logged []shard.Edge) {
	flows, requests := sumRows(ways), sumRows(logged)
	judged := &flows
	if row.ByRequests {
		judged = &requests
	}
	if v.Until == 0 && judged.Failed > 0 {
		row.LastFailed = judged.LastFailed.End().UTC()
	}
	if v.Until == 0 && judged.Recent.Failed == 0 && d.question.To >= d.now.Window() && (released || row.Front && judged.Failed == 0) { // Its failures are on another pair.
		judged.Recent = hop.Count{Flows: v.Recent.Calls, Failed: v.Recent.Bad}
	}
	row.RecentFlows, row.RecentFailed, row.RecentRequests, row.RecentErrors = flows.Recent.Flows, flows.Recent.Failed, requests.Recent.Flows, requests.Recent.Failed
	row.Brief, row.Parked = !row.Ongoing && judged.Flows > 0 && !isFailing(judged.Count), flows.Parked+requests.Parked > 0
}

// waysOfVictim returns the reading's rows of a victim's flows and of its requests, and those that failed short of its service.
func (d *drawing) waysOfVictim(o *outage.Record, v *outage.Victim) (flows, requests, short []shard.Edge) {
	pair, via := d.pairOf(v.Caller, o.Service), viaOf(v)
	if v.Relay && len(via) > 0 {
		pair, via = d.pairOf(v.Caller, via[0]), nil
	}
	on := func(rows []shard.Edge) []shard.Edge {
		return slices.DeleteFunc(slices.Clone(waysOf(rows, pair)), func(e shard.Edge) bool { return !slices.Equal(d.via(e.Via), via) })
	}
	flows, requests = slices.Concat(on(d.edges), d.through[0][pair]), slices.Concat(on(d.logs.rows(v.Relay)), d.through[1][pair])
	if v.Relay {
		if flows = on(d.relays); len(flows) == 0 {
			flows = on(d.carrying)
		}
	}
	at := d.pairOf(v.Caller, v.RejectedAt)
	if short = waysOf(d.edges, at); len(short) == 0 {
		short = waysOf(d.short, at)
	}
	if !slices.Contains(via, v.RejectedAt) { // It is a front.
		short = slices.DeleteFunc(slices.Clone(d.rejectedBy[v.Caller]), func(e shard.Edge) bool {
			return e.Relay != v.Relay || v.RejectedAt == "" || e.Pair != pair && (frontOf(&e) != at || !d.isMiddlebox(pair.Callee()))
		})
	}
	return flows, requests, short
}

func (p *plan) isMiddlebox(s hop.ServiceID) bool { return s != shard.Any && p.roleOf(s) != hop.Plain }

// mayBeEarlier is api.Failing.OrEarlier. A reading of the fleet knows only what was watched of its range.
func (r *reading) mayBeEarlier(since hop.Window, coarse bool) bool {
	return coarse || (r.merged == nil || since > r.question.From) && len(r.watched((since-1).Start(), since.Start())) == 0
}

// addUnrelayed adds the callers that a stopped relay hits as the range ends, and warns of it even if it is over.
func (d *drawing) addUnrelayed(o *outage.Ranked, id string) {
	for i := range o.Victims {
		relay := &o.Victims[i]
		if relay.Behind || !overlaps(relay.Since, relay.Until, d.question.From, d.question.To) {
			continue
		}
		all := d.asksCaller(relay) && d.picks(o, relay)
		bears := all
		for n := range o.Victims {
			v := &o.Victims[n]
			if !v.Behind || !slices.Contains(viaOf(v), relay.Caller) || !overlaps(v.Since, v.Until, relay.Since, relay.Until) || !all && (!d.asksCaller(v) || !d.picks(o, v)) {
				continue
			}
			if bears = true; o.Excuse == outage.NoExcuse && d.goesOnAtEnd(v.Until, o.Ending) {
				row := api.Unrelayed{Caller: v.Caller, Callee: o.Service, Behind: relay.Caller, Since: timeOf(v.Since), Outage: id}
				d.verdicts.unrelayed = append(d.verdicts.unrelayed, unrelayed{row, viaOf(v)})
			}
		}
		if bears {
			d.warnOfStop(&o.Record, relay)
		}
	}
}

var excusesInWords = [...]string{
	outage.NoExcuse:     "The service may have lost its addresses, or the middlebox stopped trying. Those callers are hit.",
	outage.CallerLeft:   "Some of its callers stopped at the same time, so the calls that went on may be only health checks.",
	outage.ProbeStopped: "The middlebox's probe stopped, so its relays may only be unseen.",
	outage.SkipsWindows: "The relay had paused before, as a pool of connections does.",
}

func (d *drawing) warnOfStop(o *outage.Record, relay *outage.Victim) {
	w, since := &d.verdicts.warnings, stamp(relay.Since.Start())
	if relay.Until == 0 {
		w.add(api.WarnNotRelayed, "Calls for %q still go into %s, but none has been seen to get through since %s. %s", o.Service, relay.Caller, since, excusesInWords[o.Excuse])
	} else {
		w.add(api.WarnNotRelayed, "Calls for %q went into %s, but none was seen to get through from %s to %s. %s", o.Service, relay.Caller, since, stamp(relay.Until.Start()), excusesInWords[o.Excuse])
	}
}

// warnOfMiddlebox warns of the outage of one that leads to the callees. Nothing shows what the calls that failed there were for.
func (d *drawing) warnOfMiddlebox(in *incident, stopped []*stops) {
	id, known := d.idOf(in.service())
	if !known || d.question.AsksCallee(id) || familyOf(in.records[0]) != 'f' {
		return
	}
	relays := slices.ContainsFunc(stopped, func(s *stops) bool { return s.at == id })
	if in.has(func(o *outage.Ranked) bool {
		return o.Kind != outage.Unrelayed && slices.ContainsFunc(o.Victims, func(v outage.Victim) bool {
			return d.asksCaller(&v) && !d.isToldBeyond(&o.Record, &v) && (relays || d.wentThrough[d.pairOf(v.Caller, o.Service)])
		})
	}) {
		d.verdicts.warnings.add(api.WarnTargetUnknown, "Calls have failed at %s since %s. It has relayed to this service, so they may have been meant for it. Ask about %[1]s.",
			in.service(), stamp(in.since.Start()))
	}
}

// markUnrelayed marks an edge whose calls get no further than one of its middleboxes, or than its end.
func (r *reading) markUnrelayed(edge *api.Edge) {
	for i := range r.verdicts.unrelayed {
		if u := &r.verdicts.unrelayed[i]; u.Caller == edge.Caller && u.strands(append(slices.Clip(edge.Via), edge.Callee)) {
			edge.UnrelayedSince, edge.UnrelayedBy = u.Since, u.Behind
			return
		}
	}
}

// strands reports whether an edge with some stops goes the row's way for as far as both are known.
func (u *unrelayed) strands(stops []string) bool {
	own := append(slices.Clip(u.via), u.Callee)
	n := min(len(own), len(stops))
	return slices.Equal(own[:n], stops[:n])
}

// tier orders failures for the limit. A failing caller's ghosts fail too, and must not push off a victim.
func (f *failure) tier() (tier int) {
	switch {
	case f.Likely == api.LikelyGhost:
		tier = 6
	case !f.Confirmed && !f.LastKnown:
		tier = 3
	}
	switch {
	case f.Inconclusive:
		tier += 2
	case !f.Ongoing:
		tier++
	}
	return tier
}

// listFailures ranks those of the reading's verdicts that its match picks. The kind may be empty.
func (r *reading) listFailures(kind FailureKind, limit int) (a api.Failures) {
	m := r.matcher()
	r.describeUnlogged(&a, m, limit)
	var rows []failure
	for _, f := range r.verdicts.failing {
		own := m.names(slices.Concat([]string{f.Caller, f.Callee}, f.Targets, f.passed)...)
		if !own {
			f.Behind = matching(m, f.Behind, func(name string) bool { return m.names(name) })
		}
		if kind.excludes(f) || !own && len(f.Behind) == 0 {
			continue
		}
		switch rows = append(rows, f); {
		case !f.Confirmed:
			a.TotalFailingUnconfirmed++
		case f.Ongoing:
			a.TotalOngoing++
		case f.Inconclusive:
			a.TotalInconclusive++
		}
	}
	slices.SortStableFunc(rows, func(x, y failure) int {
		return cmp.Or(cmp.Compare(x.tier(), y.tier()), cmp.Compare(max(y.Failed, y.Errors), max(x.Failed, x.Errors)),
			cmp.Compare(x.Caller, y.Caller), cmp.Compare(x.Callee, y.Callee), collapse.CompareFlags(x.Relay, y.Relay))
	})
	a.Failing, a.TotalFailing = []api.Failing{}, len(rows)
	for _, f := range head(rows, limit) {
		if f.TotalBehind = len(f.Behind); f.TotalBehind > 0 {
			f.Behind = head(f.Behind, limit)
		}
		a.Failing = append(a.Failing, f.Failing)
	}
	slices.SortStableFunc(a.Failing, func(x, y api.Failing) int { return collapse.CompareFlags(y.Ongoing, x.Ongoing) })
	for _, u := range r.verdicts.unrelayed {
		if m.names(append(slices.Clip(u.via), u.Caller, u.Callee)...) {
			a.Unrelayed = append(a.Unrelayed, u.Unrelayed)
		}
	}
	slices.SortFunc(a.Unrelayed, func(x, y api.Unrelayed) int {
		return cmp.Or(cmp.Compare(x.Caller, y.Caller), cmp.Compare(x.Callee, y.Callee), cmp.Compare(x.Behind, y.Behind), x.Since.Compare(y.Since))
	})
	if a.Unrelayed = slices.Compact(a.Unrelayed); len(a.Unrelayed) > 0 {
		a.Unrelayed, a.TotalUnrelayed = head(a.Unrelayed, limit), len(a.Unrelayed)
	}
	return a
}
