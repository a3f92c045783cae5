package main

import (
	"fmt"
	"slices"
	"strings"
)

// checkRejectionsAgree holds the rows that are judged with other flows, in any answer, to its own edges.
// A node reads those rows after the edges, so a flow or a correction may come in between. Asking again
// tells that from a wrong row, since only a wrong one disagrees twice in the very same way.
func (c *checker) checkRejectionsAgree(a answer) {
	for _, wrong := range c.disagreements(a.Question, &a.Reply) {
		if a.Again != nil && !slices.Contains(c.disagreements(a.Question, a.Again), wrong) {
			c.counts["failing pairs that changed as they were read"]++
		} else {
			c.breach("failing-agrees", a.entry, "%s", wrong)
		}
	}
}

// ask also asks again if an answer that is not final disagrees with itself.
func (w *workload) ask(node string, q question) entry {
	e := w.caller.ask(node, q)
	if e.Reply.FinalBefore.Before(q.To) && len(w.disagreements(&q, &e.Reply)) > 0 {
		q.unshared = true
		again := w.caller.ask(node, q).Reply
		e.Again = &again
	}
	return e
}

// rejects reports whether the failures at a service are judged with the flows that got past it.
func (p plan) rejects(service string) bool {
	return service == p.Prefix+"proxy" || service == p.front()
}

// disagreements lists the rows that have more than their edges, and the edges whose rejections are not listed.
func (p plan) disagreements(q *question, r *reply) (wrong []string) {
	sums, rejections := map[hop]row{}, map[edge][]row{}
	for _, e := range r.Edges {
		sums[e.hop()] = row{Flows: sums[e.hop()].Flows + e.Flows, Failed: sums[e.hop()].Failed + e.Failed}
	}
	for _, got := range r.Failing {
		switch sum := sums[got.hop()]; {
		case got.Caller == p.Prefix+"proxy" || got.Caller == p.Prefix+"gateway" || !q.wantsEdge(got.edge()) || p.judgedWhole(r, got.hop()):
		case p.rejects(got.Callee):
			rejections[got.edge()] = append(rejections[got.edge()], got)
		case got.Failed > sum.Failed || got.Flows-got.Failed > sum.Flows-sum.Failed:
			wrong = append(wrong, fmt.Sprintf("%s, but its edges have %d/%d", describeFailing(got), sum.Failed, sum.Flows))
		}
	}
	for _, end := range r.Edges {
		if end.Unresolved = false; p.rejects(end.Callee) && !p.judgedWhole(r, end.hop()) {
			wrong = append(wrong, p.shareOut(q, end, rejections[end.edge()], r)...)
			delete(rejections, end.edge())
		}
	}
	for way, rows := range rejections {
		wrong = append(wrong, fmt.Sprintf("%s has no edge %v", describeFailing(rows[0]), way))
	}
	return wrong
}

// judgedWhole reports whether a pair that ends at a proxy has the verdict of its edges' sum, by every way and with no target.
// That is right while flows are parked, since parked hops give a proxy no backend. Then no caller's row has one.
func (p plan) judgedWhole(r *reply, pair hop) bool {
	if r.Parking == nil || pair.callee != p.Prefix+"proxy" {
		return false
	}
	rows := slices.DeleteFunc(slices.Clone(r.Failing), func(got row) bool { return got.hop() != pair })
	failed, flows := r.pairSum(pair)
	if len(rows) == 0 {
		return !fails(failed, flows) && !slices.ContainsFunc(r.Failing, func(got row) bool { return got.Front && got.Callee == pair.callee })
	}
	return len(rows) == 1 && !rows[0].Front && rows[0].Failed == failed && rows[0].Flows == flows
}

// shareOut checks that some rows share out an edge's failures by target, and that only a target with too few has no row.
func (p plan) shareOut(q *question, end row, rows []row, r *reply) (wrong []string) {
	past := p.gotPast(end, r.Edges)
	served, unlisted := end.Flows-end.Failed+past, end.Failed
	// In a window with parked flows a proxy may be followed for only some calls. checkRefusalsAgree then adds those to the row.
	inPart := past > 0 && r.Parking != nil && end.ParkedFlows > 0
	targets, hasServed := int(q.To.Sub(q.From)/windowLength), true // A proxy's may differ in each window.
	if end.Callee == p.front() {
		targets, hasServed = len(frontBackends), q.Callee == ""
	}
	for _, got := range rows {
		if unlisted -= got.Failed; hasServed && got.Flows-got.Failed > served || targets == 1 && (got.Flows != end.Flows && !inPart || got.Failed != end.Failed) {
			wrong = append(wrong, fmt.Sprintf("%s, but its edge has %d/%d, and %d were served", describeFailing(got), end.Failed, end.Flows, served))
		}
	}
	if most := (unlisted + targets - 1) / targets; unlisted < 0 || hasServed && fails(most, most+served) {
		wrong = append(wrong, fmt.Sprintf("%v has %d/%d, and %d were served, but its rows have %d failures", end.edge(), end.Failed, end.Flows, served, end.Failed-unlisted))
	}
	return wrong
}

// gotPast gives the flows of an answer that went the way of an edge, and on from where it ended.
func (p plan) gotPast(end row, edges []row) (flows int) {
	way := append(slices.Clip(end.Via), end.Callee)
	for _, e := range edges {
		behindFront := end.Callee == p.front() && slices.Contains(frontBackends, strings.TrimPrefix(e.Callee, p.Prefix))
		if e.Caller == end.Caller && (behindFront || slices.Equal(e.Via, way)) {
			flows += e.Flows
		}
	}
	return flows
}
