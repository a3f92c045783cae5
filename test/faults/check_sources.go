package main

import "time"

// checkListed holds a list of the flow sources to the probes: each is there once from when it is
// known, wherever its slot is, and is no further than it has said.
func (c *checker) checkListed(e *entry) {
	c.counts["lists of sources"]++
	for _, s := range c.progress {
		if s.leases {
			continue
		}
		times := 0
		for _, listed := range e.Reply.Sources {
			if listed.Name != s.name {
				continue
			}
			times++
			if last := s.at(e.Done); !last.ended && listed.Progress.After(later(last.progress, c.Start)) {
				c.breach("sources-listed", e, "%s is listed at %s, but is only at %s", s.name, stamp(listed.Progress), stamp(last.progress))
			}
		}
		if due := s.knownBy(e.Sent.Add(-freshness)); times > 1 || times == 0 && due {
			c.breach("sources-listed", e, "%s is listed %d times", s.name, times)
		}
	}
}

func (s *source) knownBy(t time.Time) bool { return !s.known.IsZero() && s.known.Before(t) }
