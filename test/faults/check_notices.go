package main

import (
	"slices"
	"strings"
	"time"
)

// silenceExcuses reports whether, at a time, windows up to mark may have closed without the probes
// that the test kept from sending. Nothing else is an excuse, and an outage least of all.
func (c *checker) silenceExcuses(mark, at time.Time) bool {
	return slices.ContainsFunc(c.mutes, func(mute *entry) bool {
		stoodStill := mute.Sent.Add(-writeTimeout) // Its last attempts may have failed.
		heardAgain := mute.Done.Add(freshness)
		return earlier(at, heardAgain).Sub(stoodStill) >= c.Silence && !mark.After(heardAgain)
	})
}

// expectNotice notes that the windows over [from, to) must end up with a notice.
func (c *checker) expectNotice(code string, from, to time.Time) {
	for start := windowOf(from); start.Before(to); start = start.Add(windowLength) {
		if w := c.window(start); !slices.Contains(w.notices, code) {
			w.notices = append(w.notices, code)
		}
	}
}

// expectBatchNotices notes what a batch that was saved must leave on its windows. A clock is
// surely fast if it was ahead even of the answer.
func (c *checker) expectBatchNotices(e *entry) {
	const allowed = time.Second
	b := e.Batch
	wrongClock := b.Clock.Sub(e.Done) > allowed+c.ClockError || !b.Clock.IsZero() && e.Sent.Sub(b.Clock) > wrongBy-c.ClockError
	for _, f := range b.Flows {
		if wrongClock {
			c.expectNotice("clock_skew", f.Time, f.Time.Add(1))
		}
		if b.Lost > 0 {
			c.expectNotice("flows_lost", f.Time, f.Time.Add(1))
		}
	}
}

// checkClocks checks that no notice blames a probe whose clock is right, however long its batches waited.
func (c *checker) checkClocks(a answer) {
	for _, label := range a.Reply.Windows {
		for _, n := range label.Notices {
			ours := !c.Shared || strings.Contains(n.Message, c.Prefix) // A notice about several names none.
			if n.Code == "clock_skew" && ours && !strings.Contains(n.Message, c.probeName(skewedProbe)) {
				c.breach("right-clock", a.entry, "the window at %s says: %s", stamp(label.Start), n.Message)
			}
		}
	}
}

func (c *checker) checkNotices(a answer) {
	if !a.Question.Closing {
		return
	}
	for _, label := range a.Reply.Windows {
		for _, code := range c.window(label.Start).notices {
			c.counts["notices due"]++
			if !slices.ContainsFunc(label.Notices, func(n coded) bool { return n.Code == code }) || !a.Reply.warns(code) {
				c.breach("notices", a.entry, "the window at %s lacks %s: %v, %v", stamp(label.Start), code, label.Notices, a.Reply.Warnings)
			}
		}
	}
}
