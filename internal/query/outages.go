package query

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/outage"
)

// An OutageFilter picks outages. Its Callee is their service, and its Caller one of their victims.
type OutageFilter struct {
	Filter
	// ID, unless empty, asks for one outage. The names and the range are then ignored.
	ID string
}

// Outages answers GET /v1/outages. The limit bounds the outages, and each one's victims.
func (e *Engine) Outages(f OutageFilter, done func(*api.OutagesAnswer, *api.Error)) {
	var old outageID
	if f.ID != "" {
		var refusal *api.Error
		if old, refusal = parseID(f.ID); refusal != nil {
			done(nil, refusal)
			return
		}
		f.Filter = Filter{Range: Range{From: old.since.Start().UTC(), To: old.since.End().UTC()}, Limit: f.Limit, Budget: f.Budget}
	}
	p, refusal := e.plan(shard.Edges, f.Filter)
	if refusal != nil {
		done(nil, refusal)
		return
	}
	read := e.readIncidents
	if f.ID != "" {
		read = func(p plan, done func(*reading, []*incident)) { e.readIncident(p, old, f.ID, done) }
	}
	read(p, func(r *reading, all []*incident) {
		a := &api.OutagesAnswer{Coverage: e.coverage(r), ConnectionsOnly: !r.hasLoggedPart()}
		var picked []*incident
		if f.ID == "" {
			picked = r.pickIncidents(all, f.Listed)
		} else if in := old.successor(f.ID, all); in != nil {
			picked = append(picked, in)
		} else {
			_, known := r.idOf(old.service)
			a.Withdrawn = !a.Stale && !r.clipped && old.since <= r.now.Window() && (known || r.fleet != nil)
		}
		slices.SortStableFunc(picked, compareIncidents)
		a.Outages, a.Total = []api.Outage{}, len(picked)
		for _, in := range head(picked, f.Limit) {
			a.Outages = append(a.Outages, r.describeOutage(in, f.Limit))
		}
		if f.ID != "" || slices.ContainsFunc(a.Outages, func(o api.Outage) bool { return o.Pages }) {
			done(a, nil)
			return
		}
		e.readUnjudged(r, func() {
			if r.logs != nil || len(r.late) > 0 {
				a.Coverage = e.coverage(r)
			}
			done(a, nil)
		})
	})
}

// readUnjudged reads what an all-clear must warn of, since the judge has not seen it: replies that may have been errors, and late flows that failed.
func (e *Engine) readUnjudged(r *reading, done func()) {
	e.readInterrupted(r, func() {
		if r.empty || r.budget.isScrape() || !r.mayHaveLateFlows() {
			done()
			return
		}
		p := r.plan
		if p.selection = nil; p.question.AllCallers() && p.question.AllCallees() {
			p.question.Kind = shard.Graph
		}
		e.readEach(r, []plan{p}, func(all []*reading) {
			for _, late := range all[0].lateEdges() {
				if late.Failed > 0 {
					r.late = append(r.late, late.Pair.Caller())
				}
			}
			done()
		})
	})
}

// mayHaveLateFlows reports whether some region that was asked for records has ever taken any.
func (r *reading) mayHaveLateFlows() bool {
	if r.merged != nil {
		return slices.ContainsFunc(r.merged.replies, func(one reply) bool { return one.share != nil && one.share.HasLateFlows })
	}
	return r.view != nil && r.view.Fleet.LateFlows > 0
}

// readIncidents passes on the labels of a plan, and the ranked incidents in and around its range. Those around it may explain them.
func (e *Engine) readIncidents(p plan, done func(*reading, []*incident)) {
	e.readIncidentsUpTo(p, p.question.To, done)
}

// readIncident is readIncidents for the plan of one id's start. That one is ranked among all of its time, since its cause may go on as another.
func (e *Engine) readIncident(p plan, old outageID, id string, done func(*reading, []*incident)) {
	e.readIncidents(p, func(r *reading, all []*incident) {
		if in := old.successor(id, all); in != nil && cmp.Or(in.until, r.now.Window()) > p.question.To+joinWithin {
			e.readIncidentsUpTo(p, cmp.Or(in.until, r.now.Window()), done)
		} else {
			done(r, all)
		}
	})
}

func (e *Engine) readIncidentsUpTo(p plan, to hop.Window, done func(*reading, []*incident)) {
	p.selection = &Selection{From: max(0, p.question.From-joinWithin), To: to + joinWithin}
	far := farVictims{}
	rank := func(r *reading) {
		r.addFarVictims(far)
		why := r.expectations()
		outage.Rank(r.outages, func(service string, v outage.Victim) bool { return why(service, &v) != "" })
		outage.Share(r.outages)
		done(r, incidentsOf(r.outages))
	}
	e.readJudged(p, func(r *reading) {
		// A long outage may have been joined by one that ended before the range.
		wider := p.selection.around(r.outages, func(o *outage.Ranked) bool {
			return o.Since-joinWithin < p.selection.From && o.Since < r.question.To || o.Since+joinWithin >= p.selection.To
		})
		p.selection = wider
		whole, behind := r, r
		e.gather(2, func(i int, finish func()) {
			switch {
			case i == 0:
				e.askBehind(r, far, func(more *reading) { behind = more; finish() })
			case len(wider.Services) > 0:
				e.readJudged(p, func(more *reading) { whole = more; finish() })
			default:
				finish()
			}
		}, func() {
			e.askBehind(whole, far, func(more *reading) { // It asks only if a relay has changed meanwhile, or is in a record that only the wider selection has.
				whole.include(min(behind.asOf, more.asOf), cmp.Or(behind.missing, more.missing))
				e.readFarReadiness(whole, func(use func()) {
					use()
					rank(whole)
				})
			})
		})
	})
}

// whyExpected returns the reason for which a victim's failures are expected, or "".
func (p *plan) whyExpected(service string, v *outage.Victim) string {
	return p.whyAmong(func(string) control.ExpectedFailures { return p.view.ExpectedFailures }, service, v)
}

// expectations returns whyExpected for one goroutine that has many victims. It goes through all declarations only once for each callee.
func (p *plan) expectations() func(string, *outage.Victim) string {
	byCallee := map[string]control.ExpectedFailures{}
	of := func(callee string) control.ExpectedFailures {
		own, has := byCallee[callee]
		if !has {
			own = p.view.ExpectedFailures.Of(callee)
			byCallee[callee] = own
		}
		return own
	}
	return func(service string, v *outage.Victim) string { return p.whyAmong(of, service, v) }
}

func (p *plan) whyAmong(of func(callee string) control.ExpectedFailures, service string, v *outage.Victim) string {
	at := p.now
	if v.Until != 0 {
		at = v.Until.Start() - 1
	}
	why, expected := of(service).Why(v.Caller, service, v.Ports, at)
	if !expected && v.RejectedAt != "" {
		why, _ = of(v.RejectedAt).Why(v.Caller, v.RejectedAt, v.Ports, at)
	}
	return why
}

// pickIncidents returns those of the range that the question is about.
func (r *reading) pickIncidents(all []*incident, listed api.Labels) []*incident {
	m := r.matcher()
	return slices.DeleteFunc(slices.Clone(all), func(in *incident) bool {
		return !overlaps(in.since, in.until, r.question.From, r.question.To) || !r.hasLabels(in.service(), listed) || !in.has(func(o *outage.Ranked) bool {
			return slices.ContainsFunc(o.Victims, func(v outage.Victim) bool {
				asked := r.asksCallee(&o.Record, o.Service) || !r.question.AllCallees() && (r.asksCallee(&o.Record, v.RejectedAt) || r.asksOnward(&o.Record, &v))
				return asked && r.asksCaller(&v) && m.names(append(viaOf(&v), v.Caller, o.Service)...)
			})
		})
	})
}

func (in *incident) critical() bool { return in.has(func(o *outage.Ranked) bool { return o.Critical }) }

// root goes by the gravest records, and one that nothing explains is enough.
func (in *incident) root() bool {
	critical := in.critical()
	return in.has(func(o *outage.Ranked) bool {
		return o.Root && o.Critical == critical && (o.Until == 0) == (in.until == 0)
	}) ||
		!in.has(func(o *outage.Ranked) bool { return !o.Root })
}

func (in *incident) severity() api.Severity {
	if in.has(func(o *outage.Ranked) bool { return o.Critical && (o.Until == 0) == (in.until == 0) }) {
		return api.Critical
	}
	return api.SeverityWarning
}

func compareIncidents(a, b *incident) int {
	if a.until != 0 || b.until != 0 {
		return cmp.Or(collapse.CompareFlags(a.until != 0, b.until != 0), cmp.Compare(b.since, a.since))
	}
	return cmp.Or(collapse.CompareFlags(b.root(), a.root()), collapse.CompareFlags(b.critical(), a.critical()),
		cmp.Compare(b.quartersFailing(), a.quartersFailing()), cmp.Compare(b.since, a.since))
}

// latest returns the calls of the latest stretch of an incident's records of one kind that go on. It is zero for a region of release 0.6.0.
func (in *incident) latest(kind outage.Kind) (sum outage.Count) {
	for _, o := range in.records {
		if o.Kind == kind && o.Until == 0 {
			sum.Calls, sum.Bad = sum.Calls+o.Latest.Calls, sum.Bad+o.Latest.Bad
		}
	}
	return sum
}

// recent returns their weights in the severity, which stay if the victims back off.
func (in *incident) recent(kind outage.Kind) (sum outage.Count) {
	for _, o := range in.records {
		if o.Kind != kind || o.Until != 0 {
			continue
		}
		sum.Calls += o.Recent
		for i := range o.Victims {
			if v := &o.Victims[i]; v.Until == 0 && !v.Behind {
				sum.Bad += v.Recent.Bad
			}
		}
	}
	return outage.Count{Calls: max(sum.Calls, sum.Bad), Bad: sum.Bad}
}

// quartersFailing is coarse, so that outages of about the same share keep their order.
func (in *incident) quartersFailing() int64 {
	if !in.measured {
		kind, _ := in.lead()
		in.lately, in.measured = in.recent(kind), true
	}
	return min(4*in.lately.Bad/max(in.lately.Calls, 1), 3)
}

var (
	outageKinds = [...]api.OutageKind{
		outage.FailedFlows: api.OutageFailing, outage.ClosedPort: api.OutageFailing, outage.Errors: api.OutageFailing, outage.Refused: api.OutageFailing,
		outage.Slow: api.OutageSlow, outage.Unrelayed: api.OutageUnrelayed,
	}
	excuses = [...]api.Excuse{outage.CallerLeft: api.ExcuseCallerLeft, outage.ProbeStopped: api.ExcuseProbeStopped, outage.SkipsWindows: api.ExcuseSkipsWindows,
		outage.Rerouted: api.ExcuseRerouted, outage.TurnedAway: api.ExcuseTurnedAway, outage.LateRelays: api.ExcuseLateRelays}
)

// outlineOutage is describeOutage without the victims.
func (r *reading) outlineOutage(in *incident) api.Outage {
	kind, sum := in.lead()
	o := api.Outage{
		ID: in.id(), Service: in.service(), Kind: outageKinds[kind], Since: timeOf(in.since), Until: timeOf(in.until), State: api.OutageFinal,
		Severity: in.severity(), Root: in.root(), Pages: in.has((*outage.Ranked).Pages), Regions: []string{},
		Calls: sum.Calls, Failed: sum.Bad, ByRequests: kind == outage.Errors || kind == outage.Slow,
		ClosedPort: kind == outage.ClosedPort, Excuse: excuses[in.records[0].Excuse], Cause: in.cause(kind),
	}
	recent := in.latest(kind)
	o.RecentCalls, o.RecentFailed = recent.Calls, recent.Bad
	var unwatched hop.Window
	watched := false
	for _, record := range in.records {
		if !record.Final || in.unsure || r.merged != nil && !r.isJudgedFinal(max(in.until, record.Closed)) { // Another region's record may yet join it.
			o.State = api.OutageProvisional
		}
		if record.Region != "" {
			o.Regions = union([][]string{o.Regions, {record.Region}})
		}
		if !o.Root {
			o.CausedBy, o.MayBeRoot = union([][]string{o.CausedBy, record.CausedBy}), o.MayBeRoot || record.MayBeRoot
		} else if len(record.OrRoot) > 0 {
			o.OrRoot = union([][]string{o.OrRoot, record.OrRoot})
		}
		if record.Until == in.until {
			o.NotSeenToRecover = o.NotSeenToRecover || record.Ending == outage.NotSeenToRecover
			unwatched, watched = max(unwatched, record.UnwatchedSince), watched || record.UnwatchedSince == 0
		}
		o.Released, o.Unready, o.Coarse = o.Released || record.Released, o.Unready || record.Unready, o.Coarse || record.Coarse
	}
	if !watched {
		o.UnwatchedSince = timeOf(unwatched)
	}
	return o
}

func (r *reading) describeOutage(in *incident, limit int) api.Outage {
	o, victims := r.outlineOutage(in), r.rankVictims(in)
	o.Victims, o.TotalVictims = []api.Victim{}, len(victims)
	for _, v := range head(victims, limit) {
		c, _ := v.judged()
		row := api.Victim{
			Caller: v.Caller, Via: viaOf(&v.Victim), Region: v.Region, Since: timeOf(v.Since), Until: timeOf(v.Until), Calls: c.Calls,
			Relay: v.Relay, RejectedAt: v.RejectedAt, Ports: v.Ports, Expected: r.whyExpected(o.Service, &v.Victim),
		}
		if !v.Behind {
			row.Failed = &c.Bad
		}
		o.Victims = append(o.Victims, row)
	}
	return o
}

// DescribeOutages gives some records of one cluster as its answers would, if it expected no failures.
func DescribeOutages(records []outage.Ranked) []api.Outage {
	r := &reading{plan: plan{view: new(control.View), now: hop.Forever, question: shard.Question{Caller: shard.Any}}}
	outage.Rank(records, func(string, outage.Victim) bool { return false })
	outage.Share(records)
	incidents := incidentsOf(records)
	slices.SortStableFunc(incidents, compareIncidents)
	all := []api.Outage{}
	for _, in := range incidents {
		all = append(all, r.describeOutage(in, 0))
	}
	return all
}

// rankVictims has the callers that were asked about first, and then those with most failed calls.
func (r *reading) rankVictims(in *incident) []victim {
	victims, narrowed := victimsOf(in.records, r.now), !r.question.AllCallers()
	slices.SortStableFunc(victims, func(a, b victim) int {
		x, _ := a.judged()
		y, _ := b.judged()
		return cmp.Or(collapse.CompareFlags(narrowed && r.asksCaller(&b.Victim), narrowed && r.asksCaller(&a.Victim)), cmp.Compare(y.Bad, x.Bad), cmp.Compare(y.Calls, x.Calls))
	})
	return victims
}
