package main

import (
	"fmt"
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

func (c *checker) checkNotices(a answer) {
	if !a.Question.Closing {
		return
	}
	for _, label := range a.Reply.Windows {
		for _, code := range c.window(label.Start).notices {
			c.counts["notices due"]++
			if !strings.Contains(fmt.Sprint(label.Notices), code) || !a.Reply.warns(code) {
				c.breach("notices", a.entry, "the window at %s lacks %s: %v, %v", stamp(label.Start), code, label.Notices, a.Reply.Warnings)
			}
		}
	}
}
