package wal

import (
	"sync"
	"time"
)

const (
	// timedReads is about how many entries a busy flow log has in a step.
	timedReads = 12
	// A read counts for timedBytes at most, since a larger one takes long on any disk. It counts
	// for maxReadTime at most, so that one stall is no slow disk, and is forgotten after readWindow.
	timedBytes  = 1 << 20
	maxReadTime = 150 * time.Millisecond
	readWindow  = 2 * time.Second
)

// readTimes has the time that the disk gave to each of the last reads. The time that reads
// overlap counts once, so a long queue does not make a disk seem slower.
type readTimes struct {
	mu    sync.Mutex
	reads [timedReads]struct{ took, ended time.Duration } // A ring.
	last  int
}

func (r *readTimes) note(began, ended time.Duration, bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := r.reads[r.last].ended
	ended = max(ended, before)
	took := (ended - max(began, before)) * timedBytes / time.Duration(max(bytes, timedBytes))
	r.last = (r.last + 1) % timedReads
	r.reads[r.last].took, r.reads[r.last].ended = min(took, maxReadTime), ended
}

func (r *readTimes) sum(now time.Duration) (took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, read := range r.reads {
		if now-read.ended < readWindow {
			took += read.took
		}
	}
	return took
}

// ReadWait is how long the disk has just taken to read a step's entries. It is less if fewer were read.
func (l *Log) ReadWait() time.Duration { return l.readTimes.sum(l.env.Uptime()) }
