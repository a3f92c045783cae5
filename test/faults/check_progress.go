package main

import (
	"maps"
	"net/http"
	"slices"
	"sort"
	"time"
)

// noticedWithin is how soon answers must warn of a source that has stopped: the 20 s that the
// documents give, and time for the news to reach every node.
const noticedWithin = 20*time.Second + 2*freshness

// A source has the furthest progress that the cluster could have known of, over time.
type source struct {
	name   string
	leases bool
	known  time.Time // When a request of it was first acknowledged.
	steps  []step    // By time sent.
}

type step struct {
	sent, progress time.Time
	ended          bool
}

func (c *checker) followSources(entries []entry) []*source {
	sources := map[string]*source{}
	note := func(e *entry, name string, stated, newest time.Time, last bool) {
		if sources[name] == nil {
			sources[name] = &source{name: name, leases: e.Leases != nil}
		}
		if s := sources[name]; s.known.IsZero() && e.Status == http.StatusOK {
			s.known = e.Done
		}
		if stated.IsZero() && e.Intent == "" && !newest.IsZero() {
			stated = newest.Add(-c.Slack)
		}
		sources[name].steps = append(sources[name].steps, step{e.Sent, stated, last})
	}
	for i := range entries {
		switch e := &entries[i]; {
		case e.Status == neverSent:
		case e.Batch != nil:
			var newest time.Time
			for _, f := range e.Batch.Flows {
				newest = later(newest, f.Time)
			}
			note(e, e.Batch.Source, e.Batch.CompleteBefore, newest, e.Batch.Last)
		case e.Leases != nil:
			newest := e.Leases.Now
			for _, ev := range e.Leases.Events {
				newest = later(newest, ev.Time)
			}
			note(e, e.Leases.Source, e.Leases.CompleteBefore, newest, e.Leases.Last)
		}
	}
	for _, s := range sources {
		slices.SortFunc(s.steps, func(a, b step) int { return a.sent.Compare(b.sent) })
		for i := 1; i < len(s.steps); i++ {
			s.steps[i].progress = later(s.steps[i].progress, s.steps[i-1].progress)
			s.steps[i].ended = s.steps[i].ended || s.steps[i-1].ended
		}
	}
	return slices.Collect(maps.Values(sources))
}

// at gives the source's last step up to t.
func (s *source) at(t time.Time) step {
	if n := sort.Search(len(s.steps), func(i int) bool { return s.steps[i].sent.After(t) }); n > 0 {
		return s.steps[n-1]
	}
	return step{}
}

// checkWatermarks holds the watermarks to the sources' progress, and the warnings to their silence.
func (c *checker) checkWatermarks(e *entry) {
	r := &e.Reply
	if r.FinalBefore.After(r.SettledBefore) || r.FinalBefore.After(e.Done.Add(c.ClockError-c.CloseDelay)) {
		c.breach("nothing-early", e, "final before %s, settled before %s", stamp(r.FinalBefore), stamp(r.SettledBefore))
	}
	for _, s := range c.progress {
		mark, excuses := r.FinalBefore, []string{"sources_behind", "sources_silent", "no_flow_sources", "ingest_refusing", "stale", "partial"}
		if s.leases {
			mark, excuses = r.SettledBefore, []string{"lease_source_behind", "no_lease_source", "stale", "partial"}
		}
		last := s.at(e.Done)
		if last.ended || last.sent.IsZero() {
			continue
		}
		if mark.After(later(last.progress, c.Start)) && (s.leases || !c.silenceExcuses(mark, e.Done)) {
			c.breach("nothing-early", e, "a watermark is at %s, but %s only at %s", stamp(mark), s.name, stamp(last.progress))
		}
		if e.Sent.Sub(last.sent) > noticedWithin && r.To.After(last.sent) {
			c.counts["answers that had to warn of a source"]++
			if !r.warns(excuses...) {
				c.breach("no-false-all-clear", e, "%s has been quiet since %s, but the warnings are %v", s.name, stamp(last.sent), r.Warnings)
			}
		}
	}
}

// checkStatuses checks that the watermarks in a node's status never go back while it runs.
// Only a local run knows when its nodes start.
func (c *checker) checkStatuses(entries []entry) {
	last, started := map[string]*entry{}, map[string]time.Time{}
	for i := range entries {
		e := &entries[i]
		if e.Restarted {
			started[e.Node] = e.Sent
		}
		if !e.Polled || !c.Fresh {
			continue
		}
		c.counts["statuses"]++
		was, r := last[e.Node], &e.Reply
		if was != nil && was.Sent.After(started[e.Node]) && (r.SettledBefore.Before(was.Reply.SettledBefore) || r.FinalBefore.Before(was.Reply.FinalBefore)) {
			c.breach("never-back", e, "settled before %s and final before %s, after %s and %s",
				stamp(r.SettledBefore), stamp(r.FinalBefore), stamp(was.Reply.SettledBefore), stamp(was.Reply.FinalBefore))
		}
		last[e.Node] = e
	}
}

// checkClosed holds the time before which a batch was late to the same bounds as the final watermark.
func (c *checker) checkClosed(e *entry) {
	closed := e.Reply.ClosedBefore
	if closed.After(e.Done.Add(c.ClockError - c.CloseDelay)) {
		c.breach("nothing-early", e, "closed before %s", stamp(closed))
	}
	for _, s := range c.progress {
		last := s.at(e.Done)
		if !last.ended && !last.sent.IsZero() && closed.After(later(last.progress, c.Start)) && (s.leases || !c.silenceExcuses(closed, e.Done)) {
			c.breach("nothing-early", e, "closed before %s, but %s is only at %s", stamp(closed), s.name, stamp(last.progress))
		}
	}
}

func (r *reply) warns(codes ...string) bool {
	return slices.ContainsFunc(r.Warnings, func(w coded) bool { return slices.Contains(codes, w.Code) })
}
