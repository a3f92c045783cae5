package main

import (
	"cmp"
	"net/http"
	"slices"
	"time"
)

// A batchID tells apart two contents under one name, by their markers.
type batchID struct {
	source, run string
	seq         int
	marker      string
}

type fate string

const (
	counted fate = "counted"
	ledger  fate = "in the late ledger"
	absent  fate = "absent"
)

// A story is all that happened to one batch.
type story struct {
	attempts     []*entry
	hops, failed map[time.Time]map[hop]int // By window.
	glimpses     map[time.Time][]glimpse
	sure         map[time.Time]map[hop]int // Those that can't have been parked.
	firstSent    time.Time
	stored       time.Time // When it was first answered 200 or 202.
	saved        bool      // Then all of it is in the totals or in the late ledger.
	streamed     bool      // It is an addition, and has no attempts.
	// closedBefore parts its late flows from the rest. It is zero if none was late.
	closedBefore time.Time
}

// fateIn says what became of the batch's flows in one window.
func (s *story) fateIn(window time.Time) fate {
	switch {
	case !s.saved:
		return absent
	case window.Before(s.closedBefore):
		return ledger
	}
	return counted
}

// outcome describes the fates of all its flows.
func (s *story) outcome() string {
	fates := map[fate]bool{}
	var last fate
	for start := range s.hops {
		last = s.fateIn(start)
		fates[last] = true
	}
	if len(fates) > 1 {
		return "partly late"
	}
	return string(last)
}

// checkLeases returns each acknowledged event, with its effective_from if it came too late.
func (c *checker) checkLeases(entries []entry) map[statement]time.Time {
	verdicts := map[statement]time.Time{}
	for i := range entries {
		e := &entries[i]
		if e.Leases == nil || e.Status != http.StatusOK {
			continue
		}
		tooLate := map[int]time.Time{}
		for _, v := range e.Reply.TooLate {
			tooLate[v.Index] = v.EffectiveFrom
		}
		for index, sent := range e.Leases.Events {
			ev, effective := e.Leases.statement(sent), tooLate[index]
			if first, ok := verdicts[ev]; ok {
				c.counts["lease events repeated"]++
				if !first.Equal(effective) {
					c.breach("same-verdict", e, "%+v was effective from %s, and now from %s", ev, stamp(first), stamp(effective))
				}
				continue
			}
			verdicts[ev] = effective
			c.counts["lease events"]++
			if effective.IsZero() {
				continue
			}
			c.counts["lease events too late"]++
			c.expectNotice("lease_too_late", ev.Time, effective)
			if e.Intent != straggling && !ev.Time.Before(c.Start) {
				c.breach("nothing-early", e, "%+v kept to its source's progress, but was too late", ev)
			}
		}
	}
	return verdicts
}

func (c *checker) checkBatches(entries []entry) {
	seen := map[hop]time.Time{} // Markers that any answer showed, with the end of the last window in which one was late.
	for i := range entries {
		e := &entries[i]
		if e.Question != nil && e.Question.Path == "hops" {
			for _, r := range e.Reply.Hops {
				seen[r.hop()] = later(seen[r.hop()], time.Time{})
			}
			for _, r := range e.Reply.Late {
				seen[r.hop()] = later(seen[r.hop()], e.Question.From.Add(windowLength)) // Every window is asked for by itself too.
			}
		}
		if e.Batch != nil {
			c.statedEnd = later(c.statedEnd, e.Batch.CompleteBefore)
		}
		if b := e.Batch; b != nil && len(b.Flows) > 0 {
			id := batchID{b.Source, b.Run, b.Seq, b.Flows[0].Dst}
			if c.batches[id] == nil {
				c.batches[id] = &story{hops: c.hopsOf(b, false), failed: c.hopsOf(b, true), glimpses: c.glimpsesOf(b), firstSent: e.Sent}
				if c.scoped() {
					c.batches[id].sure = c.outsideDoubt(b)
				}
			}
			s := c.batches[id]
			s.attempts, s.firstSent = append(s.attempts, e), earlier(s.firstSent, e.Sent)
		}
	}
	for _, s := range c.batches {
		c.judge(s, seen)
	}
	for i := range entries {
		if entries[i].Added != nil {
			c.noteAddition(&entries[i])
		}
	}
}

func (c *checker) hopsOf(b *batch, onlyFailed bool) map[time.Time]map[hop]int {
	hops := map[time.Time]map[hop]int{}
	for _, f := range b.Flows {
		if onlyFailed && !f.Failed || f.sort() != "" {
			continue
		}
		if h, ok := c.model.hop(b.site, f); ok {
			w := windowOf(f.Time)
			if hops[w] == nil {
				hops[w] = map[hop]int{}
			}
			hops[w][h] += max(b.Copies, 1)
		}
	}
	return hops
}

// judge settles a batch's fate. If no answer told it, the marker does, and the rest of the batch must agree.
func (c *checker) judge(s *story, seen map[hop]time.Time) {
	unknown := false
	for _, e := range s.attempts {
		switch e.Status {
		case http.StatusOK, http.StatusAccepted:
			c.noteStored(s, e)
		case noAnswer, http.StatusServiceUnavailable:
			unknown = true
		}
	}
	first := s.attempts[0]
	switch {
	case s.saved:
		c.counts["batches answered, "+s.outcome()]++
	case unknown && (first.Intent == "" || first.Intent == straggling):
		marker, _ := c.model.hop(first.Batch.site, first.Batch.Flows[0])
		s.closedBefore, s.saved = seen[marker]
		c.counts["batches of unknown outcome, "+s.outcome()]++
	default:
		c.counts["batches refused"]++
	}
	for _, f := range first.Batch.Flows {
		if s.fateIn(windowOf(f.Time)) == counted && f.sort() == "" {
			c.counts["flows counted"] += max(first.Batch.Copies, 1)
			c.newestFlow = later(c.newestFlow, f.Time)
		}
	}
}

func (c *checker) noteStored(s *story, e *entry) {
	b, closed, late := e.Batch, e.Reply.ClosedBefore, e.Status == http.StatusAccepted
	if late != closed.After(b.Flows[0].Time) || !closed.Equal(windowOf(closed)) { // The first marker is the earliest flow.
		c.breach("closed-before", e, "batch %s/%s/%d begins at %s, and is %q before %s", b.Source, b.Run, b.Seq, stamp(b.Flows[0].Time), e.Reply.Status, stamp(closed))
	}
	switch {
	case e.Intent != "" && e.Intent != straggling:
		c.breach("refusals", e, "%s batch %s/%d was answered %q", e.Intent, b.Source, b.Seq, e.Reply.Status)
	case s.saved && !s.closedBefore.Equal(closed):
		c.breach("same-verdict", e, "batch %s/%s/%d was late before %s, and is now %q before %s", b.Source, b.Run, b.Seq, stamp(s.closedBefore), e.Reply.Status, stamp(closed))
	case e.Reply.Status == "saved" && s.saved && s.stored.Before(e.Sent):
		c.breach("same-verdict", e, "batch %s/%s/%d was saved again", b.Source, b.Run, b.Seq)
	case e.Reply.Status == "duplicate" && len(s.attempts) == 1:
		c.breach("same-verdict", e, "batch %s/%s/%d was sent once, but is a duplicate", b.Source, b.Run, b.Seq)
	case late && e.Intent != straggling && c.silenceExcuses(b.Flows[0].Time, e.Done):
		c.expectNotice("sources_silent", b.Flows[0].Time, b.Flows[0].Time.Add(1))
	case late && e.Intent != straggling:
		c.breach("nothing-early", e, "batch %s/%s/%d kept to its probe's progress, but was late", b.Source, b.Run, b.Seq)
	}
	if e.Reply.Status == "saved" {
		c.expectBatchNotices(e)
	}
	if e.Reply.Status == "duplicate" {
		c.counts["duplicates"]++
	}
	if !s.saved {
		s.saved, s.closedBefore, s.stored = true, closed, e.Done
		c.firstStored = earlier(cmp.Or(c.firstStored, e.Done), e.Done)
	}
}

// An outcome is an HTTP status, with the error code or batch status that goes with it.
type outcome struct {
	status int
	word   string
}

// checkStatus holds each answer to the statuses that the API allows for its request.
func (c *checker) checkStatus(e *entry) {
	if e.Status == noAnswer || e.Status == neverSent {
		c.counts["requests with no answer"]++
		return
	}
	allowed := []outcome{{429, "overloaded"}, {503, "unavailable"}}
	switch {
	case e.Batch == nil:
		allowed = append(allowed, outcome{200, ""})
	case e.Intent == conflicting:
		allowed = append(allowed, outcome{409, "conflict"})
	case e.Intent == invalid:
		allowed = []outcome{{400, "invalid"}, {429, "overloaded"}}
	case e.Intent == futuristic:
		allowed = append(allowed, outcome{422, "future_time"})
	default:
		allowed = append(allowed, outcome{200, "saved"}, outcome{200, "duplicate"}, outcome{202, "late"})
	}
	got := outcome{e.Status, e.Reply.Status + e.Reply.Error.Code}
	if !slices.Contains(allowed, got) || e.Failure != "" || got.status == http.StatusTooManyRequests && e.RetryAfter == "" {
		c.breach("refusals", e, "%v, Retry-After %q: %s %s", got, e.RetryAfter, e.Reply.Error.Message, e.Failure)
	}
	if e.Status >= http.StatusBadRequest {
		c.counts["requests refused as "+got.word]++
	}
}

// checkMinority checks a request that a node handled while it could reach no peer.
func (c *checker) checkMinority(e *entry) {
	for _, cut := range c.cuts {
		if cut.Node != e.Node || e.Sent.Before(cut.Sent) || e.Done.After(cut.Done) {
			continue
		}
		c.counts["requests to a cut-off node"]++
		switch q := e.Question; {
		case q == nil:
			if e.Reply.Status == "saved" || e.Leases != nil && e.Status == http.StatusOK {
				c.breach("minority", e, "a node that was cut off acknowledged a write")
			}
		case q.Path == "sources" && e.Status == http.StatusServiceUnavailable: // A list has no label to say that it is partial.
		case q.Path == "sources" && e.Status == http.StatusOK && e.Sent.Sub(cut.Sent) > freshness:
			c.breach("minority", e, "sources were listed %v after the cut", e.Sent.Sub(cut.Sent))
		case e.Status != http.StatusOK:
			c.breach("minority", e, "a node that was cut off gave no answer: %d %s %s", e.Status, e.Reply.Error.Message, e.Failure)
		case !q.To.IsZero() && !e.Reply.Stale && e.Sent.Sub(cut.Sent) > freshness+c.ClockError:
			c.breach("minority", e, "not stale, %v after the cut", e.Sent.Sub(cut.Sent))
		}
	}
}

// checkCalm checks that a healthy cluster takes writes and gives fresh answers, so that new edges show within 5 s.
func (c *checker) checkCalm(e *entry) {
	for _, calm := range c.calms {
		if e.Sent.Before(calm.Sent) || e.Done.After(calm.Done) || calm.Among != nil && !slices.Contains(calm.Among, e.Node) {
			continue
		}
		c.counts["requests to a healthy cluster"]++
		timedOut := e.Status == noAnswer && e.Done.Sub(e.Sent) >= writeTimeout
		if timedOut || e.Reply.Stale || e.Status == neverSent || e.Status == http.StatusTooManyRequests || e.Status == http.StatusServiceUnavailable {
			c.breach("undisturbed", e, "status %d, stale %v: %s %s", e.Status, e.Reply.Stale, e.Reply.Error.Message, e.Failure)
		}
	}
}
