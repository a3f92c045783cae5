package wal

import (
	"testing"
	"time"
)

func TestReadsAreTimedByTheDisksPaceAndNotByTheirQueue(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		reads, queued, bytes int
		each, want           time.Duration
	}{
		"ten reads a second":          {30, 1, 4096, 100 * ms, 1200 * ms},
		"the same, four at a time":    {30, 4, 4096, 100 * ms, 1200 * ms},
		"a quick disk's long queue":   {300, 100, timedBytes, 8 * ms, 96 * ms},
		"large reads of a quick disk": {30, 1, 8 * timedBytes, 64 * ms, 96 * ms},
		"one stall":                   {1, 1, 4096, time.Minute, maxReadTime},
	} {
		var r readTimes
		now := time.Hour
		for range c.reads {
			now += c.each
			r.note(now-time.Duration(c.queued)*c.each, now, c.bytes)
		}
		if got, later := r.sum(now), r.sum(now+readWindow); got != c.want || later != 0 {
			t.Errorf("%s: got %v and later %v, want %v and later 0", name, got, later, c.want)
		}
	}
}
