package main

import (
	"slices"
	"time"
)

// noteAddition makes the flows that the Go client took count once, whatever it reported.
func (c *checker) noteAddition(e *entry) {
	b := &batch{Flows: []flow{e.Added.Marker}, Copies: e.Added.Copies}
	id := batchID{source: e.Added.Marker.Src, marker: e.Added.Marker.Dst}
	c.batches[id] = &story{hops: c.hopsOf(b, false), firstSent: e.Sent, stored: e.Done, saved: true, streamed: true}
	c.counts["flows streamed"] += b.Copies
	c.newestFlow = later(c.newestFlow, e.Sent)
}

// checkStreamedWaits checks that, while waits are bounded, an answer shows the flows that the Go
// client took 5 s before. Time in the client's backlog counts, and being stale is no excuse.
func (c *checker) checkStreamedWaits(a answer) {
	if a.Question.Path != "hops" {
		return
	}
	for _, bound := range slices.Concat(c.calms, c.spans) {
		exempt := bound.Span == restarted || bound.Span != "" && bound.excuses(a.Node, a.Sent, a.Done) || bound.Among != nil && !slices.Contains(bound.Among, a.Node)
		if exempt || a.Sent.Before(bound.Sent) || a.Done.After(bound.Done) {
			continue
		}
		shown := map[hop]int{}
		for _, row := range a.Reply.Hops {
			shown[row.hop()] += row.Flows
		}
		var longest time.Duration
		for _, start := range a.all {
			for _, s := range c.window(start).shares {
				for h, n := range s.hops {
					if s.streamed && s.firstSent.After(bound.Sent) && a.Question.wantsHop(h) && shown[h] < n {
						longest = max(longest, a.Sent.Sub(s.firstSent))
					}
				}
			}
		}
		if c.counts["answers held to the Go client's waits"]++; longest > newEdgeAlways {
			c.breach("client-waits", a.entry, "it lacks flows that the client took %v before; stale %v", longest, a.Reply.Stale)
		}
	}
}
