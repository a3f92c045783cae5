package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// checkSum holds an answer for the fleet to the sum of the regions that it says it has reached.
func (c *fleetChecker) checkSum(e *entry) {
	var stints []stint
	asOf, whole := e.Done, len(e.Reply.Regions) > 0 // Whole means that it has all of those regions' data.
	for _, label := range e.Reply.Regions {
		if label.Reached {
			more, sure := c.stints(label.Name, e)
			if !sure {
				return
			}
			stints, asOf, whole = append(stints, more...), earlier(asOf, label.AsOf), whole && !label.Partial
		}
	}
	c.counts["fleet: answers"]++
	if e.Question.Closing {
		c.counts["fleet: answers at the end"]++
	}
	if c.checkSplit(e); whole && !e.Reply.FinalBefore.Before(e.Question.To) && e.Question.Path != "outages" {
		c.checkPlaces(e, stints)
	}

	// The rules of one cluster apply to the sum. A restored region has only some of its late rows.
	sum, one, q := c.sumOf(stints), *e, *e.Question
	r := &one.Reply
	one.Question, q.Closing = &q, false
	r.lowerToWindows()
	a := sum.checkLabels(&one)
	if q.CallerRegion+q.CalleeRegion != "" {
		return
	}
	if q.Path == "outages" {
		c.checkOutagesOf(a, stints)
		return
	}
	sum.checkFinal(a)
	sum.checkLate(a)
	anyTime := one // Each region confirms by its own settled windows, so a confirmed edge need only be true.
	anyTime.Reply.FinalBefore, anyTime.Reply.Parking = time.Time{}, &parking{FixedBefore: windowOf(e.Done)}
	sum.checkConfirmed(answer{entry: &anyTime})
	if r.Partial && whole {
		r.Partial, r.AsOf = false, asOf
	}
	if !a.allFinal() {
		sum.checkCoverage(a)
	}
}

// lowerToWindows gives a region's partial answer the watermarks that one cluster's would have. A region keeps those that it has
// logged, and its windows show how far the copies were that it read.
func (r *reply) lowerToWindows() {
	if !r.Partial {
		return
	}
	r.FinalBefore = earlier(r.FinalBefore, r.From)
	if i := slices.IndexFunc(r.Windows, func(w windowLabel) bool { return w.State == "open" }); i >= 0 {
		r.SettledBefore = earlier(r.SettledBefore, r.Windows[i].Start)
	}
}

// sumOf gives a checker whose windows are the sums of some stints'.
func (c *fleetChecker) sumOf(stints []stint) *checker {
	key := ""
	for _, s := range stints {
		key += fmt.Sprint(s.origin, s.before)
	}
	if c.sums[key] != nil {
		return c.sums[key]
	}
	sum := blankChecker(c.plan)
	sum.report, sum.model, c.sums[key] = c.report, newModel(nil, nil), sum
	sum.stints = stints
	for _, s := range stints {
		if maps.Copy(sum.model.roles, s.model.roles); len(stints) > 1 {
			sum.parts = append(sum.parts, c.sumOf([]stint{s}))
		}
		for start, w := range s.windows {
			if !s.has(start) {
				continue
			}
			to := sum.window(start)
			if to.paths == nil {
				to.edges, to.relays, to.paths = map[edge]int{}, map[hop]int{}, map[edge]int{}
			}
			to.shares = append(to.shares, w.shares...)
			addAll(to.hops, w.hops, nil)
			addAll(to.edges, w.edges, nil)
			addAll(to.relays, w.relays, nil)
			addAll(to.paths, s.everyPath(start), nil)
		}
	}
	return sum
}

// checkSplit checks that each row's pairs of regions add up to it.
func (c *fleetChecker) checkSplit(e *entry) {
	for _, row := range slices.Concat(e.Reply.Edges, e.Reply.Hops, e.Reply.Relays) {
		flows, failed := 0, 0
		for _, pair := range row.Regions {
			flows, failed = flows+pair.Flows, failed+pair.Failed
		}
		if flows != row.Flows || failed != row.Failed {
			c.breach("region-pairs", e, "%+v", row)
		}
	}
}

const unknownRegion = "unknown"

// placedName gives a service in a region a name of its own.
func placedName(service, region string) string {
	if service == "" || region == unknownRegion && service == unattributed {
		return service
	}
	return service + "@" + region
}

// isAt reports whether a placed name passes a question's filters for one end.
func isAt(placed, service, region string) bool {
	name, in, _ := strings.Cut(placed, "@")
	return matches(service, name) && (region == "" || region == in)
}

// place recomputes the era with placed names. A service is in the region whose lease names it, and an address that
// a peer has no owner for is in that peer.
func (a *era) place() {
	placed := map[statement]time.Time{}
	for _, facts := range append(slices.Collect(maps.Values(a.model.leases)), a.model.routes) {
		for _, f := range facts {
			region, ofBorder := strings.CutPrefix(f.source, "border-")
			if !ofBorder {
				region = a.Region
			}
			if f.Backend = placedName(f.Backend, region); ofBorder || f.Service != unattributed {
				f.Service = placedName(f.Service, region)
			}
			placed[f.statement] = f.effective
		}
	}
	c := blankChecker(a.plan)
	claimed := map[place][]heldClaim{}
	for at, all := range a.model.claimed {
		for _, h := range all {
			h.Service = placedName(h.Service, a.Region)
			claimed[at] = append(claimed[at], h)
		}
	}
	c.model = newModel(placed, claimed)
	c.model.rangeless = a.model.rangeless
	for id, b := range a.sentBatches(a.entries) {
		s := *a.batches[id]
		s.hops, s.failed = c.hopsOf(b, false), c.hopsOf(b, true)
		c.batches[id] = &s
	}
	c.recompute()
	c.report, a.placed = a.report, c
}

// checkConfirmedByPlace takes the place of the rule on confirmed edges, since a path is confirmed for each pair of regions apart.
func (a *era) checkConfirmedByPlace() {
	delete(a.breaches, "confirmed")
	for _, e := range a.entries {
		rows := e.Reply.Edges
		e.Reply.Edges = nil
		for _, whole := range rows {
			if whole.Confirmed != slices.ContainsFunc(whole.Regions, func(pair regionFlows) bool { return !pair.Unconfirmed }) {
				a.breach("confirmed", &e, "%+v differs from its pairs of regions", whole)
			}
			if a.Era > 1 && whole.Caller == unattributed && whole.Callee == unattributed {
				continue // It is the one edge that the windows of an earlier era may confirm.
			}
			for _, pair := range whole.Regions {
				e.Reply.Edges = append(e.Reply.Edges, whole.between(pair))
			}
		}
		if len(rows) > 0 {
			a.placed.checkConfirmed(answer{entry: &e})
		}
	}
}

// between gives one pair of regions of an edge, with placed names. No middlebox of the run leads out of its region.
func (r row) between(pair regionFlows) row {
	r.Caller, r.Callee, r.Via = placedName(r.Caller, pair.Caller), placedName(r.Callee, pair.Callee), slices.Clone(r.Via)
	for i, name := range r.Via {
		r.Via[i] = placedName(name, pair.Callee)
	}
	if r.Confirmed = !pair.Unconfirmed; len(r.Regions) > 1 { // A pair does not say how many of its flows are provisional.
		r.Flows, r.ProvisionalFlows = pair.Flows, pair.Flows
	}
	return r
}

// A placedRow is a row's flows, or its failed ones, from one region to another.
type placedRow struct {
	edge
	port          int
	relay, failed bool
}

// checkPlaces compares an answer about final windows, by its rows' pairs of regions. It may lack whole regions.
func (c *fleetChecker) checkPlaces(e *entry, stints []stint) {
	q, want, got := e.Question, map[placedRow]int{}, map[placedRow]int{}
	for _, s := range stints {
		for start, w := range s.placed.windows {
			if s.has(start) && !start.Before(q.From) && start.Before(q.To) {
				q.addPlaced(want, w.totals, false)
				q.addPlaced(want, w.failed, true)
			}
		}
	}
	for i, row := range slices.Concat(e.Reply.Relays, e.Reply.Edges, e.Reply.Hops) {
		for _, pair := range row.Regions {
			key := placedRow{edge: row.edge(), port: row.Port, relay: i < len(e.Reply.Relays)}
			key.caller, key.callee = placedName(row.Caller, pair.Caller), placedName(row.Callee, pair.Callee)
			got[key] += pair.Flows
			key.failed = true
			if got[key] += pair.Failed; pair.Caller != pair.Callee && pair.Caller != unknownRegion && pair.Callee != unknownRegion {
				c.counts["fleet: final rows between regions"]++
			}
		}
	}
	c.counts["fleet: answers all final"]++
	if wrong := outside(got, want, want); len(wrong) > 0 {
		c.breach("region-pairs", e, "%+v, %d rows differ: %v", q.regionFilter, len(wrong), wrong)
	}
}

// addPlaced adds the rows that the question asks for, of totals with placed names.
func (q *question) addPlaced(sum map[placedRow]int, t totals, failed bool) {
	asked := func(name string) bool { return name != "" && isAt(name, q.Callee, q.CalleeRegion) }
	hops, edges := t.relays, t.edges
	if q.Path == "hops" {
		hops, edges = t.hops, nil
	}
	for h, n := range hops {
		if isAt(h.caller, q.Caller, q.CallerRegion) && asked(h.callee) {
			sum[placedRow{edge{caller: h.caller, callee: h.callee}, h.port, q.Path != "hops", failed}] += n
		}
	}
	for e, n := range edges {
		if via := strings.Split(e.via, ">"); isAt(e.caller, q.Caller, q.CallerRegion) && (asked(e.callee) || slices.ContainsFunc(via, asked)) {
			for i := range via {
				via[i], _, _ = strings.Cut(via[i], "@")
			}
			e.via = strings.Join(via, ">")
			sum[placedRow{edge: e, failed: failed}] += n
		}
	}
}
