package main

import (
	"time"
)

// futureAllowed is how far a range may reach into the future without a warning.
const futureAllowed = 10 * time.Second

// checkDoubt checks that an answer admits what it can't know, and does not doubt time that was watched.
func (c *checker) checkDoubt(a answer) {
	q, r := a.Question, &a.Reply
	unwatched := q.To.After(a.Done.Add(futureAllowed+c.ClockError)) || c.Fresh && q.From.Before(c.Start.Add(-time.Minute))
	watched := !q.From.Before(c.Start) && q.To.Before(a.Sent.Add(futureAllowed-c.ClockError)) && a.Sent.After(c.firstStored.Add(freshness)) && c.probing(q.To)
	switch warned := r.warns("not_observed"); {
	case unwatched:
		if c.counts["answers that had to say not_observed"]++; !warned {
			c.breach("not-observed", a.entry, "the warnings are %v", r.Warnings)
		}
	case watched && warned && !r.Stale:
		c.breach("no-false-warning", a.entry, "all of the range was watched: %v", r.Warnings)
	}
	if q.Path == "edges" && q.Caller+q.Callee != "" && !a.settled && len(r.Edges)+len(r.Relays) == 0 {
		if c.counts["answers that had to say leases_pending"]++; !r.warns("leases_pending") {
			c.breach("leases-pending", a.entry, "the list is empty and open, but the warnings are %v", r.Warnings)
		}
	}
}

// probing reports whether the probes made flows up to t.
func (c *checker) probing(t time.Time) bool { return !t.After(c.newestFlow) }
