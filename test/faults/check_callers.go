package main

import (
	"maps"
	"time"
)

// lookBack is how far before its range an answer looks for confirmations and relays.
const lookBack = time.Hour

// checkConfirmed checks that no ghost is confirmed, and that every final edge is.
func (c *checker) checkConfirmed(a answer) {
	for _, row := range a.Reply.Edges {
		if !row.Confirmed && row.Flows > row.ProvisionalFlows {
			c.breach("confirmed", a.entry, "%+v has final flows", row)
		}
		// An edge through a middlebox may be confirmed by a settled window and then change with its flows.
		if row.Confirmed && len(row.Via) == 0 && !row.Unresolved && !c.everCalled(a, row) {
			c.breach("confirmed", a.entry, "%+v is a ghost", row)
		}
	}
}

// everCalled reports whether a direct edge's own hop was real. A path through a middlebox does not vouch for it.
func (c *checker) everCalled(a answer, r row) bool {
	for start := a.Question.To; start.After(later(a.Question.From.Add(-lookBack), c.Start)); {
		start = start.Add(-windowLength)
		w := c.window(start)
		if w.hops[r.hop()] > 0 {
			return true
		}
	}
	return false
}

// checkPossible checks the possible callers in a final answer about an ordinary service.
func (c *checker) checkPossible(a answer) {
	q := a.Question
	if !a.allFinal() || !c.model.ordinary(q.Callee) {
		return
	}
	relays := map[hop]int{}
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
	want, got := map[possibleCaller]int{}, map[possibleCaller]int{}
	for _, start := range a.all {
		for e := range c.window(start).edges {
			if e.unresolved && leads[e.callee] {
				want[possibleCaller{e.caller, e.callee}] = 1
			}
		}
	}
	for _, p := range a.Reply.Possible {
		got[p]++
	}
	if wrong := outside(got, want, want); len(wrong) > 0 {
		c.breach("possible-callers", a.entry, "%v", wrong)
	}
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
