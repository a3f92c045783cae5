package main

import (
	"slices"
	"strings"
	"time"
)

// A glimpse is a record that is in no total, on one hop.
type glimpse struct {
	hop
	sort   string
	failed bool
}

// glimpsesOf gives a batch's, by window. An undirected flow is seen both ways.
func (c *checker) glimpsesOf(b *batch) map[time.Time][]glimpse {
	all := map[time.Time][]glimpse{}
	for _, f := range b.Flows {
		if f.sort() == "" {
			continue
		}
		ways := []flow{f}
		if f.Undirected {
			ways = append(ways, flow{Time: f.Time, Src: f.Dst, Dst: f.Src})
		}
		for _, way := range ways {
			if h, ok := c.model.hop(b.site, way); ok {
				all[windowOf(f.Time)] = append(all[windowOf(f.Time)], glimpse{h, f.sort(), f.Failed})
			}
		}
	}
	return all
}

// matchGlimpses keeps those of a window that none of its flows or translated witnesses accounts for.
func (w *window) matchGlimpses(start time.Time) {
	var prompt []glimpse
	for _, s := range w.shares {
		if s.fate == counted {
			prompt = append(prompt, s.glimpses[start]...)
		}
		if s.fate == ledger {
			w.lateGlimpses = append(w.lateGlimpses, s.glimpses[start]...)
		}
	}
	for _, s := range prompt {
		failed := w.failed.hops[s.hop] > 0 || slices.Contains(prompt, glimpse{s.hop, translated, true})
		good := w.hops[s.hop] > 0 || slices.Contains(prompt, glimpse{s.hop, translated, false})
		if s.sort == undirected || s.sort == witnessed && !failed && (s.failed || !good) {
			w.unmatched = append(w.unmatched, s)
		}
	}
}

// A possibleCall names a row of possible callers that is not for an unresolved edge.
type possibleCall struct{ caller, callee, via, reason string }

func (e edge) possibleCall(reason string) possibleCall {
	first, _, _ := strings.Cut(e.via, ">")
	return possibleCall{e.caller, e.callee, first, reason}
}

// possibleCalls gives those that a glimpse is in the answer to a question: where it ended, and beyond a virtual IP.
func (c *checker) possibleCalls(q *question, start time.Time, s glimpse) (calls []possibleCall) {
	edges, _ := c.model.collapse(start, map[hop]int{s.hop: 1}, c.window(start).hops, c.window(start).refused)
	if s.callee == c.virtualIP() && q.Caller+q.Callee != "" {
		edges[edge{caller: s.caller, callee: c.virtualIPTarget(s.port)}] = 1
	}
	for e := range edges {
		if q.wantsEdge(e) {
			calls = append(calls, e.possibleCall(s.sort))
		}
	}
	return calls
}

// countersOf gives the clusters whose records a window has. Each matches and follows its own.
func (c *checker) countersOf(start time.Time) (all []*checker) {
	for _, s := range c.stints {
		if s.has(start) {
			all = append(all, s.checker)
		}
	}
	if c.stints == nil {
		return []*checker{c}
	}
	return all
}

// addPossibleCalls adds those of one window.
func (c *checker) addPossibleCalls(due map[possibleCall]possibleCaller, late map[possibleCall]bool, q *question, start time.Time) {
	for _, s := range c.window(start).unmatched {
		for _, call := range c.possibleCalls(q, start, s) {
			due[call] = possibleCaller{call.caller, call.via, call.reason, call.callee, start.Add(windowLength), s.failed || due[call].Failed}
		}
	}
	for _, s := range c.window(start).lateGlimpses {
		for _, call := range c.possibleCalls(q, start, s) {
			late[call] = true
		}
	}
}

// checkWitnessed holds the witnessed and undirected callers of a final answer to the recomputation.
// A call that a late record shows is left out, since that may come at any time.
func (c *checker) checkWitnessed(a answer) {
	if !a.allFinal() {
		return
	}
	r, due, late := &a.Reply, map[possibleCall]possibleCaller{}, map[possibleCall]bool{}
	for _, start := range a.all {
		for _, own := range c.countersOf(start) {
			own.addPossibleCalls(due, late, a.Question, start)
		}
	}
	for _, row := range slices.Concat(r.Edges, r.Late) {
		if call := row.edge().possibleCall(witnessed); row.Failed > 0 || !due[call].Failed {
			delete(due, call)
		}
	}
	want, got := map[possibleCaller]int{}, map[possibleCaller]int{}
	for call, p := range due {
		if !late[call] {
			want[p] = 1
			c.counts["possible callers due as "+p.Reason]++
		}
	}
	for _, p := range r.Possible {
		if p.Reason != unresolved && !late[possibleCall{p.Caller, p.Callee, p.Via, p.Reason}] {
			got[p]++
		}
	}
	if wrong := outside(got, want, want); len(wrong) > 0 {
		c.breach("witnessed-callers", a.entry, "%d rows: %v", len(wrong), wrong)
	}
}
