package main

import (
	"slices"
	"strings"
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
	if c.lastBackends == nil {
		c.lastBackends = map[string][]string{}
	}
	last := c.lastBackends
	for len(c.errandsByWindow) <= number {
		w, now := c.window(c.Start.Truncate(windowLength).Add(time.Duration(len(c.errandsByWindow))*windowLength)), map[string][]string{}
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
		for name, errands := range c.errands(int(start.Sub(c.Start.Truncate(windowLength)) / windowLength)) {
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
