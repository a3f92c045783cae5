package main

import (
	"maps"
	"time"
)

// lookBack is how far before its range an answer looks for confirmations and relays.
const lookBack = time.Hour

// checkConfirmed holds each edge's label to the windows of its range and the hour before. A final
// window that has its path confirms it, and only a fixed one that could have had it may.
func (c *checker) checkConfirmed(a answer) {
	r := &a.Reply
	for _, row := range r.Edges {
		due, possible := row.Flows > row.ProvisionalFlows, false
		for start := a.Question.To; start.After(later(a.Question.From.Add(-lookBack), c.Start)) && (!due || !possible); {
			start = start.Add(-windowLength)
			switch w := c.window(start); {
			case start.Before(r.FinalBefore):
				due, possible = due || w.edges[row.edge()] > 0 && !r.Partial, possible || w.edges[row.edge()] > 0
			case start.Before(r.fixedBefore()):
				possible = possible || c.everyPath(start)[row.edge()] > 0
			}
		}
		if !row.Confirmed {
			c.counts["edges unconfirmed"]++
		}
		if due && !row.Confirmed {
			c.breach("confirmed", a.entry, "%+v is in a final window", row)
		}
		if row.Confirmed && !possible {
			c.breach("confirmed", a.entry, "%+v is in no window before %s", row, stamp(r.fixedBefore()))
		}
	}
}

// everyPath gives the edges that a settled window could have had as its flows came in.
// Where a proxy leads depends on which of its own hops were there.
func (c *checker) everyPath(start time.Time) map[edge]int {
	w := c.window(start)
	if w.paths == nil {
		w.paths, _ = c.model.collapse(start, w.hops, nil, w.refused)
		for h := range w.hops {
			if c.model.roles[h.caller] == "proxy" {
				edges, _ := c.model.collapse(start, w.hops, map[hop]int{h: 1}, func(hop) bool { return false })
				maps.Copy(w.paths, edges)
			}
		}
	}
	return w.paths
}

// checkPossible checks the possible callers in a final answer about an ordinary service.
func (c *checker) checkPossible(a answer) {
	q := a.Question
	if !a.allFinal() || !c.model.ordinary(q.Callee) {
		return
	}
	want, got := c.possibleCallers(a), map[possibleCaller]int{}
	for _, p := range a.Reply.Possible {
		if p.Reason == unresolved {
			got[p]++
		}
	}
	if wrong := outside(got, want, want); len(wrong) > 0 {
		c.breach("possible-callers", a.entry, "%v", wrong)
	}
}

func (c *checker) possibleCallers(a answer) map[possibleCaller]int {
	q, want, relays := a.Question, map[possibleCaller]int{}, map[hop]int{}
	if len(c.parts) > 0 { // A middlebox leads only where its own region's copy of it has relayed.
		for _, part := range c.parts {
			maps.Copy(want, part.possibleCallers(a))
		}
		return want
	}
	for start, w := range c.windows {
		if start.Before(q.To) && !start.Before(q.From.Add(-lookBack)) {
			maps.Copy(relays, w.relays)
		}
	}
	leads := map[string]bool{q.Callee: true}
	for range c.model.roles { // No chain is longer.
		for h := range relays {
			leads[h.caller] = leads[h.caller] || leads[h.callee]
		}
	}
	for _, start := range a.all {
		for e := range c.window(start).edges {
			if e.unresolved && leads[e.callee] {
				want[possibleCaller{Caller: e.caller, Via: e.callee, Reason: unresolved}] = 1
			}
		}
	}
	return want
}

// checkQuiet checks that a final answer about an ordinary service names the callers that have stopped.
func (c *checker) checkQuiet(a answer) {
	q := a.Question
	if !a.allFinal() || q.Caller != "" || !c.model.ordinary(q.Callee) {
		return
	}
	lastSeen := map[string]time.Time{}
	for start, w := range c.windows {
		for e := range w.edges {
			if e.callee == q.Callee && start.Before(q.To) && !start.Before(q.From.Add(-lookBack)) {
				lastSeen[e.caller] = later(lastSeen[e.caller], start.Add(windowLength))
			}
		}
	}
	want, got := map[quietCaller]int{}, map[quietCaller]int{}
	for caller, last := range lastSeen {
		if !last.After(q.From) {
			want[quietCaller{caller, last}] = 1
		}
	}
	for _, quiet := range a.Reply.Quiet {
		got[quiet]++
	}
	c.counts["quiet callers due"] += len(want)
	if wrong := outside(got, want, want); len(wrong) > 0 {
		c.breach("quiet-callers", a.entry, "%v", wrong)
	}
}
