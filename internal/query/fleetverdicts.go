package query

import (
	"cmp"
	"errors"
	"maps"
	"reflect"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A region sees only its own middleboxes relay. This file joins the regions' verdicts, and adds what none
// could tell alone: who stopped at another region's middlebox, and who is behind another region's relay.

type labelKey struct{ caller, entry, callee hop.ServiceID }

type labelSum struct {
	real   bool
	ghosts int64
}

// likely returns the label of so many unconfirmed flows. They are a ghost only if they are in every region.
func (m *merger) likely(pair shard.Pair, entry hop.ServiceID, flows int64) api.Likely {
	switch sum := m.labels[labelKey{pair.Caller(), entry, pair.Callee()}]; {
	case sum.real:
		return api.LikelyReal
	case sum.ghosts > 0 && sum.ghosts >= flows:
		return api.LikelyGhost
	}
	return ""
}

// placedStops are one region's stops at a middlebox of any.
type placedStops struct {
	at                     hop.ServiceID
	region                 string
	callers, settled, late []hop.ServiceID
	uncounted              uncountedCalls
	clients                clients
	returning              bool
}

func (t *translation) addUncounted(calls uncountedCalls, encoded []byte) error {
	part, err := shard.DecodePart(encoded)
	part.Rename(t.id)
	(&reading{parts: []shard.Part{part}}).eachUnmatched(func(e *shard.Edge, reason api.Possibility) { calls.add(callOf(e, reason), e.Total) })
	return err
}

func (t *translation) call(shared SharedCall) call {
	c := call{caller: t.id(shared.Caller), callee: t.id(shared.Callee), flows: shared.Count.Flows, failed: shared.Count.Failed, rejected: true}
	if c.doubt = min(max(shared.Doubt, confirmed), possible); shared.Trouble != "" {
		c.trouble = &trouble{kind: shared.Trouble, recent: shared.Recent, behind: t.id(shared.Behind), spared: shared.Spared, byRequests: shared.ByRequests}
	}
	return c
}

func (r *reading) takeVerdicts(share *Share, t *translation) error {
	m, v := r.merged, share.Verdicts
	for _, s := range share.Stops {
		stopped := placedStops{t.id(s.At), t.regions.Get(s.At), t.all(s.Callers), t.all(s.Settled), t.all(s.Late), uncountedCalls{}, t.clients(&s), s.Returning}
		if err := t.addUncounted(stopped.uncounted, s.Uncounted); err != nil {
			return err
		}
		m.stops = append(m.stops, stopped)
	}
	if v == nil {
		return nil
	}
	for _, l := range v.Labels {
		key := labelKey{t.id(l.Caller), t.id(l.Entry), t.id(l.Callee)}
		sum := m.labels[key]
		if sum.real = sum.real || l.Likely == api.LikelyReal; l.Likely == api.LikelyGhost {
			sum.ghosts += l.Flows
		}
		m.labels[key] = sum
	}
	for _, shared := range v.Troubles {
		if c := t.call(shared); c.trouble != nil {
			pair := shard.NewPair(c.caller, c.callee)
			if m.addTrouble(pair, c.trouble); c.trouble.kind == api.CallFailing && !c.trouble.spared {
				at := placedPair{pair, t.regions.Get(shared.Caller)}
				m.failingRelays[at] = m.failingRelays[at] || t.regions.Get(shared.Callee) != at.region
			}
		}
	}
	for proxy, behind := range v.HitAt {
		m.hitAt[t.id(proxy)] = &trouble{kind: api.CallHit, behind: t.id(behind)}
	}
	for _, shared := range v.Rejected {
		m.rejected = append(m.rejected, t.call(shared))
	}
	if slices.ContainsFunc(v.Failures.Failing, func(row api.Failing) bool { return len(row.Regions) != 1 }) {
		return errors.New("a failure lacks its regions")
	}
	addTotals(&m.failures, &v.Failures)
	m.failures.Failing = append(m.failures.Failing, v.Failures.Failing...)
	return t.addUncounted(r.beyondFronts, v.BeyondFronts)
}

// addTrouble keeps a pair's worst, as troublesOf does.
func (m *merger) addTrouble(pair shard.Pair, t *trouble) {
	if had := m.troubles[pair]; had == nil || had.recent.Failed < t.recent.Failed {
		m.troubles[pair] = t
	}
}

// addTotals adds each count of one struct to another's.
func addTotals[T any](sum, more *T) {
	to, from := reflect.ValueOf(sum).Elem(), reflect.ValueOf(more).Elem()
	for i := range to.NumField() {
		if field := to.Field(i); field.CanInt() {
			field.SetInt(field.Int() + from.Field(i).Int())
		}
	}
}

// joinVerdicts is findStops for the fleet. In the same round it reads what the failures lack of other regions.
func (e *Engine) joinVerdicts(r *reading, done func([]*stops)) {
	tasks := []func(*reading, func(use func())){e.readFarStops, e.readFarRoutes, e.readFarRelays, e.readFarCallers, e.readFarRefusals, e.readFarWitnesses}
	if !r.merged.judged {
		tasks = append(tasks[:0], e.readFailures)
	}
	own := *r.merged // A graph's is shared with other questions.
	own.troubles, own.failures.Failing = maps.Clone(own.troubles), slices.Clone(own.failures.Failing)
	r.merged = &own
	uses := make([]func(), len(tasks))
	e.gather(len(tasks), func(i int, finish func()) {
		tasks[i](r, func(use func()) {
			uses[i] = use
			finish()
		})
	}, func() {
		for _, use := range uses {
			use()
		}
		r.names = r.names.Again()
		r.addFarCallers()
		done(r.joinStops())
	})
}

// readFailures reads those of the whole graph, which has only its troubles.
func (e *Engine) readFailures(r *reading, done func(use func())) {
	p := r.plan
	req := p.request()
	req.OnlyVerdicts = true
	e.askRegions(&p, req, func(replies []reply) {
		done(func() {
			more := p.merge(replies)
			r.include(more.asOf, more.missing)
			r.merged.failures = more.merged.failures
		})
	})
}

// readFarStops asks every region who stopped at the others' middleboxes. That takes one round, and one more
// each time that a chain of middleboxes crosses between regions.
func (e *Engine) readFarStops(r *reading, done func(use func())) {
	p, asked, all := r.plan, map[Place]bool{}, slices.Clone(r.merged.stops)
	further := &reading{asOf: hop.Forever}
	var next func()
	next = func() {
		req := p.request()
		for _, s := range all {
			if at := (Place{s.region, p.table.Name(s.at)}); !asked[at] && len(r.merged.replies) > 1 {
				asked[at], req.StopsAt = true, append(req.StopsAt, at)
			}
		}
		if len(req.StopsAt) == 0 {
			done(func() {
				r.merged.stops = all
				r.include(further.asOf, further.missing)
			})
			return
		}
		e.askRegions(&p, req, func(replies []reply) {
			more := p.merge(replies)
			further.include(more.asOf, more.missing)
			all = append(all, more.merged.stops...)
			next()
		})
	}
	next()
}

// joinStops sums the stops by the middlebox's name.
func (r *reading) joinStops() (found []*stops) {
	byName := map[hop.ServiceID][]placedStops{}
	for _, s := range r.merged.stops {
		byName[s.at] = append(byName[s.at], s)
	}
	for _, at := range slices.Sorted(maps.Keys(byName)) {
		joined := &stops{at: at, names: r.names, uncounted: uncountedCalls{}, clients: clients{}}
		var callers, settled [][]hop.ServiceID
		for _, s := range byName[at] {
			callers, settled, r.late = append(callers, s.callers), append(settled, s.settled), append(r.late, s.late...)
			if s.returning {
				r.returning = at
			}
			for pair, ended := range s.clients {
				joined.clients.add(pair, ended)
			}
			for c, total := range s.uncounted {
				joined.uncounted.add(c, total)
			}
		}
		joined.callers, joined.settled = newServiceSet(r.names, callers...), union(settled)
		found = append(found, joined)
	}
	return found
}

// dropStoppedElsewhere drops the witnesses that a proxy's own region has followed past it, if another region has counted
// those calls as far as the proxy.
func (r *reading) dropStoppedElsewhere(calls uncountedCalls, found []*stops) {
	if r.merged == nil {
		return
	}
	maps.DeleteFunc(calls, func(c uncountedCall, _ hop.Total) bool {
		local := func(by foreignCaller) bool { return by.from == by.to || by.from == api.UnknownRegion }
		if seen := r.merged.witnesses[c]; c.via == "" || len(seen) == 0 || slices.ContainsFunc(seen, local) {
			return false
		}
		caller, proxy := c.pair.Caller(), c.via.At(0)
		return slices.ContainsFunc(found, func(s *stops) bool { return s.at == proxy && slices.Contains(s.callers.ids, caller) }) ||
			slices.ContainsFunc(r.merged.cells, func(in cell) bool { return len(waysOf(in.Edges, shard.NewPair(caller, proxy))) > 0 })
	})
}

// readFarRefusals reads the failures of other regions' calls at the proxies that relay to the callee. The region that
// counts them can't tell what they were meant for, so here they are only uncertain.
func (e *Engine) readFarRefusals(r *reading, done func(use func())) {
	var proxies ends
	for _, s := range r.merged.stops {
		if r.table.HasBeenProxy(s.at) && len(r.view.Regions.Peers) > 0 && !r.question.AsksCallee(s.at) {
			proxies.callees = append(proxies.callees, s.at)
		}
	}
	if len(proxies.callees) == 0 {
		done(func() {})
		return
	}
	p := r.unfiltered().between(proxies)
	p.judged = true
	req := p.request()
	req.IfFarFailed = true // Amid late leases most proxies seem to relay to most services, and judging one reads all rows.
	e.askRegions(&p, req, func(replies []reply) {
		done(func() {
			more := p.merge(replies)
			r.include(more.asOf, more.missing)
			for _, row := range more.merged.failures.Failing {
				r.addFarRefusal(row)
			}
		})
	})
}

func (r *reading) addFarRefusal(row api.Failing) {
	m, in := r.merged, row.Regions[0]
	caller, proxy := r.fleet.id(row.Caller), r.fleet.id(row.Callee)
	asked := r.question.AsksCaller(caller) && cmp.Or(r.fleet.callers.Region, in.Caller) == in.Caller
	if !asked || in.Caller == in.Callee || row.Front || !slices.ContainsFunc(m.stops, func(s placedStops) bool { return s.at == proxy && s.region == in.Callee }) {
		return
	}
	if !row.ByRequests || row.RefusedAt() == "" { // Errors of unknown origin are the proxy's alarm in every region.
		row.Front, row.Uncertain, row.Targets = true, true, nil
		if r.question.Callee != shard.Any {
			row.Targets = []string{r.names.Name(r.question.Callee)}
		}
	}
	m.failures.Failing = append(m.failures.Failing, row)
	count(&m.failures, &row, 1)
}

// readFarRelays reads the failures of the relays that carry the question's edges, and are not among its own rows.
func (e *Engine) readFarRelays(r *reading, done func(use func())) {
	e.readCarriers(r, true, func(more *reading) {
		done(func() {
			if more == nil {
				return
			}
			r.include(more.asOf, more.missing)
			r.merged.landings = r.merged.landings.with(more.merged.cells)
			if !slices.ContainsFunc(more.merged.failures.Failing, func(row api.Failing) bool { return row.Relay }) {
				return
			}
			m, carried := r.merged, r.merged.carried()
			for _, row := range more.merged.failures.Failing {
				if behind, _ := r.farBehind(&row, carried); len(behind) > 0 && !slices.ContainsFunc(m.failures.Failing, func(had api.Failing) bool { return sameRow(&had, &row) }) {
					row.Behind, row.TotalBehind = nil, 0 // They are not asked about.
					m.failures.Failing = append(m.failures.Failing, row)
					count(&m.failures, &row, 1)
				}
			}
		})
	})
}

func sameRow(a, b *api.Failing) bool {
	return a.Caller == b.Caller && a.Callee == b.Callee && a.Relay == b.Relay && a.Confirmed == b.Confirmed && slices.Equal(a.Targets, b.Targets) &&
		a.Regions[0].Caller == b.Regions[0].Caller && a.Regions[0].Callee == b.Regions[0].Callee
}

// unfiltered returns the plan without its filters by the ends' regions, and with no limit on failures.
func (p plan) unfiltered() plan {
	f := *p.fleet
	f.callers, f.callees, f.limit = askedEnd{id: shard.Any}, askedEnd{id: shard.Any}, 0
	p.fleet = &f
	return p
}

// relaysOf returns the relays whose edges are behind a row.
func (r *reading) relaysOf(row *api.Failing) (relays []placedPair) {
	for i := -1; row.Relay && len(row.Regions) > 0 && i < len(row.Targets); i++ {
		callee := row.Callee
		if i >= 0 {
			callee = row.Targets[i]
		}
		relays = append(relays, placedPair{shard.NewPair(r.fleet.id(row.Caller), r.fleet.id(callee)), row.Regions[0].Caller})
	}
	return relays
}

// readFarCallers reads the edges that go on by the failing relays of a middlebox that is asked about as a caller.
func (e *Engine) readFarCallers(r *reading, done func(use func())) {
	var carried ends
	for _, row := range r.merged.failures.Failing {
		for _, relay := range r.relaysOf(&row) {
			if !r.question.AllCallers() && r.question.AsksCaller(relay.Caller()) {
				carried.callees = append(carried.callees, relay.Callee())
			}
		}
	}
	if len(carried.callees) == 0 || len(r.view.Regions.Peers) == 0 {
		done(func() {})
		return
	}
	p := r.unfiltered().between(carried)
	p.names = p.names.Again()
	e.read(p, func(more *reading) {
		done(func() {
			r.include(more.asOf, more.missing)
			own := slices.DeleteFunc(slices.Clone(r.merged.crossings), func(c crossing) bool { return r.question.AsksCaller(c.relay.Caller()) })
			r.merged.crossings = slices.Concat(own, slices.DeleteFunc(more.merged.crossings, func(c crossing) bool { return !r.question.AsksCaller(c.relay.Caller()) }))
		})
	})
}

func (m *merger) carried() map[placedPair][]crossing {
	carried := map[placedPair][]crossing{}
	for _, c := range m.crossings {
		carried[c.relay] = append(carried[c.relay], c)
	}
	return carried
}

// farBehind returns the edges that went on by a row's relays during its spell, and that its region could not put behind it. Those are
// other regions' edges, and all if the relays leave the region, since a route names a backend but not where that is. It also returns
// the recent flows of all edges that go on by them.
func (r *reading) farBehind(row *api.Failing, carried map[placedPair][]crossing) (behind []shard.Edge, recent int64) {
	for _, relay := range r.relaysOf(row) {
		for _, c := range carried[relay] {
			e := &c.edge
			during := e.Last >= hop.At(row.Since).Window() && (row.Ongoing || e.First.Start() < hop.At(row.LastFailed))
			if recent += e.Recent.Flows; during && (e.Confirmed || e.LastKnown || !row.Confirmed) && (c.far || row.Regions[0].Callee != relay.region) {
				behind = append(behind, *e)
			}
		}
	}
	return behind, recent
}

// addFarCallers puts those edges' callers behind each failing relay.
func (r *reading) addFarCallers() {
	m := r.merged
	if !slices.ContainsFunc(m.failures.Failing, func(row api.Failing) bool { return row.Relay }) {
		return
	}
	carried := m.carried()
	for i := range m.failures.Failing {
		row := &m.failures.Failing[i]
		behind, recent := r.farBehind(row, carried)
		if len(behind) == 0 {
			continue
		}
		names := slices.Clone(row.Behind)
		for _, rank := range r.busiest(behind, 0) {
			names = append(names, r.names.Name(behind[rank.row].Pair.Caller()))
		}
		names = distinct(names)
		row.Behind, row.TotalBehind = names, row.TotalBehind+len(names)-len(row.Behind)
		row.Spared = row.Spared && row.RecentFlows-row.RecentFailed >= recent // Its region did not know of these calls.
		row.Served = row.Served && row.Spared
		for n := 0; n < len(behind) && row.Confirmed && row.Ongoing && !row.Spared; n++ {
			m.addTrouble(behind[n].Pair, &trouble{kind: api.CallHit, behind: r.fleet.id(row.Caller)})
		}
	}
}

// judgeFleet gives the fleet's whole graph its troubles.
func (g *graph) judgeFleet(m *merger) {
	for _, c := range m.crossings {
		if leaves, failing := m.failingRelays[c.relay]; failing && (c.far || leaves) && c.edge.Confirmed {
			m.addTrouble(c.edge.Pair, &trouble{kind: api.CallHit, behind: c.relay.Caller()})
		}
	}
	g.troubles, g.rejected = m.troubles, map[hop.ServiceID][]call{}
	for _, c := range m.rejected {
		g.rejected[c.callee] = append(g.rejected[c.callee], c)
	}
}

// count adds a row to the totals, or with -1 takes it off.
func count(a *api.Failures, row *api.Failing, n int) {
	switch a.TotalFailing += n; {
	case !row.Confirmed:
		a.TotalFailingUnconfirmed += n
	case row.Ongoing:
		a.TotalOngoing += n
	case row.Inconclusive:
		a.TotalInconclusive += n
	}
}

// listFleetFailures is listFailures for the fleet. A pair has a row for each pair of regions in which it is failing.
func (r *reading) listFleetFailures(limit int) api.Failures {
	a, m := r.merged.failures, r.matcher()
	r.describeUnlogged(&a, m, limit)
	a.Failing = slices.DeleteFunc(slices.Clone(a.Failing), func(row api.Failing) bool {
		dropped := m != nil && !r.matchesRow(m, &row)
		if dropped {
			count(&a, &row, -1)
		}
		return dropped
	})
	slices.SortStableFunc(a.Failing, func(x, y api.Failing) int {
		return cmp.Or(cmp.Compare(tierOf(x.Likely, x.Confirmed || x.LastKnown, x.Inconclusive, x.Ongoing), tierOf(y.Likely, y.Confirmed || y.LastKnown, y.Inconclusive, y.Ongoing)),
			cmp.Compare(y.AsJudged().Failed, x.AsJudged().Failed), cmp.Compare(x.Caller, y.Caller), cmp.Compare(x.Callee, y.Callee), collapse.CompareFlags(x.Relay, y.Relay),
			slices.CompareFunc(x.Regions, y.Regions, func(a, b api.RegionFlows) int {
				return cmp.Or(cmp.Compare(a.Caller, b.Caller), cmp.Compare(a.Callee, b.Callee))
			}))
	})
	a.Failing = head(a.Failing, limit)
	slices.SortStableFunc(a.Failing, func(x, y api.Failing) int { return collapse.CompareFlags(y.Ongoing, x.Ongoing) })
	for i := range a.Failing {
		row := &a.Failing[i]
		if m != nil && !m.service(r.fleet.id(row.Caller)) && !m.service(r.fleet.id(row.Callee)) {
			row.Behind = matching(m, row.Behind, func(name string) bool { return m.service(r.fleet.id(name)) })
			row.TotalBehind = len(row.Behind)
		}
		if limit > 0 && len(row.Behind) > limit {
			row.Behind = row.Behind[:limit]
		}
	}
	return a
}

func (r *reading) matchesRow(m *matcher, row *api.Failing) bool {
	if slices.ContainsFunc(slices.Concat([]string{row.Caller, row.Callee}, row.Via, row.Behind), func(name string) bool { return m.service(r.fleet.id(name)) }) {
		return true
	}
	pair := shard.NewPair(r.fleet.id(row.Caller), r.fleet.id(row.Callee))
	return slices.ContainsFunc(r.merged.cells, func(c cell) bool { return len(m.edges(waysOf(c.Edges, pair))) > 0 })
}
