package main

import (
	"slices"
	"strings"
	"sync"
	"time"
)

// A purpose is the way that a caller's flows were meant to go: the middleboxes, and the services beyond those.
type purpose struct{ caller, way, targets string }

// covers reports whether flows with another purpose were meant for some of p's targets, and no others.
func (p purpose) covers(other purpose) bool {
	return p.caller == other.caller && p.way == other.way &&
		!slices.ContainsFunc(strings.Fields(other.targets), func(s string) bool { return !slices.Contains(strings.Fields(p.targets), s) })
}

// An errand is one window's edge or relay, with its purpose.
type errand struct {
	edge
	purpose
	flows, failed int
}

// errands gives those of the run's window with a number, by caller. Those that end at a proxy were meant for the one
// service that it relayed to in their window, or else for any that it had since it last took all of a caller's flows.
func (c *checker) errands(number int) map[string][]errand {
	last := c.lastBackends
	for len(c.errandsByWindow) <= number {
		w, now := c.window(windowOf(c.Start).Add(time.Duration(len(c.errandsByWindow))*windowLength)), map[string][]string{}
		for h := range w.relays {
			if c.model.roles[h.caller] == "proxy" && h.callee != unattributed {
				now[h.caller] = append(now[h.caller], h.callee)
			}
		}
		for proxy, backends := range now {
			for h := range w.hops {
				if h.callee == proxy && w.failed.hops[h] == 0 {
					delete(last, proxy)
				}
			}
			last[proxy] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(last[proxy], backends))))
		}
		byCaller := map[string][]errand{}
		visit := func(e edge, flows, failed int) {
			p := purpose{e.caller, e.via, e.callee}
			targets := now[e.callee]
			if len(targets) != 1 {
				targets = last[e.callee]
			}
			if targets != nil {
				p.way, p.targets = strings.TrimPrefix(e.via+">"+e.callee, ">"), strings.Join(targets, " ")
			}
			byCaller[e.caller] = append(byCaller[e.caller], errand{e, p, flows, failed})
		}
		for e, n := range w.edges {
			visit(e, n, w.failed.edges[e])
		}
		for h, n := range w.relays {
			visit(edge{caller: h.caller, callee: h.callee}, n, w.failed.relays[h])
		}
		c.errandsByWindow = append(c.errandsByWindow, byCaller)
	}
	if number < 0 {
		return nil
	}
	return c.errandsByWindow[number]
}

// eachPurpose passes on the edges and relays of some windows.
func (c *checker) eachPurpose(starts []time.Time, use func(window int, e edge, p purpose, flows, failed int)) {
	c.eachPurposeOf("", starts, use)
}

// eachPurposeOf passes on only a caller's, unless that is empty.
func (c *checker) eachPurposeOf(caller string, starts []time.Time, use func(window int, e edge, p purpose, flows, failed int)) {
	for i, start := range starts {
		for name, errands := range c.errands(c.windowNumber(start)) {
			for n := 0; n < len(errands) && (caller == "" || name == caller); n++ {
				use(i, errands[n].edge, errands[n].purpose, errands[n].flows, errands[n].failed)
			}
		}
	}
}

// courseOf returns all the flows of a purpose. Of those for only some of its targets, it has the served ones.
func (c *checker) courseOf(of purpose, starts []time.Time) course {
	sum := newCourse(len(starts))
	c.eachPurposeOf(of.caller, starts, func(i int, _ edge, p purpose, flows, failed int) {
		if p == of {
			sum.add(i, flows, failed)
		} else if of.covers(p) {
			sum.add(i, flows-failed, 0)
		}
	})
	return sum
}

// sumRefusals gives each pairing at a proxy its sum, and its target's too if that is failing with it.
func (c *checker) sumRefusals(a answer, all map[rowName]*pairing, recent int) {
	var refusals []*pairing
	for _, p := range all {
		if p.purpose.targets != "" && sumOf(p.failed) > 0 {
			refusals = append(refusals, p)
		}
	}
	for _, p := range refusals {
		p.sum = c.courseOf(p.purpose, a.all)
		for i := range p.flows {
			p.flows[i] = p.failed[i] + p.sum.flows[i] - p.sum.failed[i]
		}
		arrived, name := newCourse(len(a.all)), rowName{hop: hop{caller: p.purpose.caller, callee: p.purpose.targets}}
		c.eachPurposeOf(p.purpose.caller, a.all, func(i int, e edge, of purpose, flows, failed int) {
			if of == p.purpose && e.callee == name.callee && a.Question.wantsEdge(e) {
				arrived.add(i, flows, failed)
			}
		})
		sum, failing := p.sum.row(name, a.all, recent)
		_, listed := p.due(name, a.all, recent)
		if !failing || !listed || sumOf(arrived.failed) == 0 {
			continue
		}
		pair, now := all[name], sum.Ongoing && sumOf(arrived.failed[recent:]) > 0
		switch own, has := pair.due(name, a.all, recent); {
		case has && now && sum.RecentFailed > own.RecentFailed:
			pair.sum, pair.purpose = p.sum, p.purpose
		case !has && (now || fails(sum.Failed, sum.Flows) && !fails(sumOf(p.failed), sumOf(p.flows))):
			pair.course, pair.sum, pair.purpose = arrived, p.sum, p.purpose
		}
	}
}

// checkRefusalsAgree holds the rows at a proxy, in any answer, to the edges that end there and those that got through it.
func (c *checker) checkRefusalsAgree(a answer) {
	meant := sync.OnceValue(func() map[edge]map[string]bool { return c.targetSets(a.final) })
	for _, e := range a.Reply.Edges {
		if c.model.roles[e.Callee] == "proxy" {
			c.checkRefusalsOf(a, e, len(meant()[edge{caller: e.Caller, callee: e.Callee, via: strings.Join(e.Via, ">")}])+a.provisionalSets(e))
		}
	}
}

// checkRefusalsOf does so for one edge, which was meant for at most so many sets of targets.
func (c *checker) checkRefusalsOf(a answer, e row, sets int) {
	r := &a.Reply
	rows := slices.DeleteFunc(slices.Clone(r.Failing), func(got row) bool { return got.hop() != e.hop() || got.Front && !slices.Equal(got.Via, e.Via) })
	// While the proxy's hops are parked or out of reach, its targets may seem to be other than they prove.
	// If all are, it has no known backend, and the pair is judged whole.
	unknown := c.scoped() && r.Parking != nil || r.Partial
	sum, sure, way := e, true, append(slices.Clone(e.Via), e.Callee)
	var onward []row
	for _, through := range r.Edges {
		if through.Caller == e.Caller && len(through.Via) >= len(way) && slices.Equal(through.Via[:len(way)], way) {
			// An unconfirmed way is summed apart, and so is one to a backend that only open windows show.
			apart := !through.Confirmed || unknown && len(rows) > 0 && !slices.Contains(rows[0].Targets, through.Callee)
			// A window that has just begun may show the proxy with only some of its backends, and those are then the one row's targets.
			beside := !unknown && e.Provisional && sets <= 1 && len(rows) == 1 && !slices.Contains(rows[0].Targets, through.Callee)
			if onward = append(onward, through); !beside {
				sum.Flows, sure = sum.Flows+through.Flows-through.Failed, sure && !apart
			}
		}
	}
	c.checkServed(a, rows, e, onward)
	switch {
	case unknown && len(rows) == 0 && !fails(r.pairSum(e.hop())):
	case sets > 1 || len(rows) > 1:
		c.checkSplitRefusals(a, rows, sum, sets)
	case len(rows) == 0 && fails(sum.Failed, sum.Flows):
		c.breach("failing-agrees", a.entry, "%v has %d/%d with the calls that got through, and is not listed", e.hop(), sum.Failed, sum.Flows)
	case len(rows) == 0 || !rows[0].Front:
	case rows[0].Failed != e.Failed || rows[0].Flows > sum.Flows || rows[0].Flows < e.Flows || sure && rows[0].Flows != sum.Flows:
		c.breach("failing-agrees", a.entry, "%s, but its edges have %d/%d", describeFailing(rows[0]), sum.Failed, sum.Flows)
	default:
		c.counts["failing pairs at a proxy that agree with their edges"]++
	}
}

// pairSum adds up a pair's edges by every way.
func (r *reply) pairSum(pair hop) (failed, flows int) {
	for _, e := range r.Edges {
		if e.hop() == pair {
			failed, flows = failed+e.Failed, flows+e.Flows
		}
	}
	return failed, flows
}

// targetSets returns the sets of targets that each edge into a proxy was meant for in some windows.
func (c *checker) targetSets(starts []time.Time) map[edge]map[string]bool {
	sets := map[edge]map[string]bool{}
	c.eachPurpose(starts, func(_ int, e edge, p purpose, _, _ int) {
		if p.targets == e.callee {
			return
		}
		if e = (edge{caller: e.caller, callee: e.callee, via: e.via}); sets[e] == nil {
			sets[e] = map[string]bool{}
		}
		sets[e][p.targets] = true
	})
	return sets
}

// provisionalSets bounds an edge's sets of targets in the windows that are not final, whose owners may be other than
// the recomputation's. Each window has one, and the flows whose window is unknown have the union of several.
func (a answer) provisionalSets(e row) (sets int) {
	for _, start := range a.all[len(a.final):] {
		if !start.Before(e.FirstSeen) && start.Before(e.LastSeen) {
			sets++
		}
	}
	if sets > 1 {
		sets++
	}
	return sets
}

// checkSplitRefusals is for an edge that was meant for several sets of targets, each of which is judged
// apart. Its failures must all be in the rows, but for too few to list in each set that has none.
func (c *checker) checkSplitRefusals(a answer, rows []row, sum row, sets int) {
	unlisted := sum.Failed
	for _, got := range rows {
		if !got.Front {
			return
		}
		if unlisted -= got.Failed; got.Flows > sum.Flows || got.Flows < got.Failed {
			c.breach("failing-agrees", a.entry, "%s, but its edges have %d/%d", describeFailing(got), sum.Failed, sum.Flows)
		}
	}
	if others := sets - len(rows); unlisted < 0 || unlisted > 0 && (others <= 0 || fails((unlisted+others-1)/others, sum.Flows)) {
		c.breach("failing-agrees", a.entry, "%v has %d/%d in %d sets of targets, and its %d rows leave out %d", sum.hop(), sum.Failed, sum.Flows, sets, len(rows), unlisted)
	}
	c.counts["failing pairs at a proxy whose targets changed"] += len(rows)
}

// checkServed holds each of an edge's rows to the calls that got through to its targets. Those that the
// proxy took and that end there may have been for any.
func (c *checker) checkServed(a answer, rows []row, e row, through []row) {
	for _, got := range rows {
		least, most := got.Failed, got.Failed+e.Flows-e.Failed
		for _, t := range through {
			if !slices.Contains(got.Targets, t.Callee) {
				continue
			}
			if most += t.Flows - t.Failed; t.Confirmed && got.Confirmed {
				least += max(0, t.Flows-t.Failed-t.ParkedFlows) // Parked flows confirm nothing.
			}
		}
		if got.Front && (got.Flows < least || got.Flows > most) {
			c.breach("failing-agrees", a.entry, "%s, but the edges to its targets give it %d to %d flows", describeFailing(got), least, most)
		}
	}
}

// checkUncertainByEdges holds any answer's rows to the rule: one at a proxy is uncertain just if it has several targets,
// and another only if calls of its edge failed on their way through the proxy that it names.
func (c *checker) checkUncertainByEdges(a answer) {
	for _, got := range a.Reply.Failing {
		due := len(got.Targets) > 1
		if !got.Front {
			due = got.Uncertain && len(got.Via) > 0 && c.model.roles[got.Via[0]] == "proxy" && slices.ContainsFunc(a.Reply.Edges, func(e row) bool {
				return e.hop() == got.hop() && slices.Equal(e.Via, got.Via) && e.Failed > 0
			})
		}
		if got.Uncertain {
			c.counts["failing pairs uncertain"]++
		}
		if got.Uncertain != due || got.Uncertain && !a.Reply.warns("target_unknown") {
			c.breach("failing-agrees", a.entry, "%s by %v has uncertain %v, and the warnings %v", describeFailing(got), got.Via, got.Uncertain, a.Reply.Warnings)
		}
	}
}
