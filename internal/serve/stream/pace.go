package stream

import (
	"time"

	"github.com/leasemap/leasemap/internal/ingest/flowlog"
)

const (
	// A sender is eager if its batches are under eagerBeats apart. It may send as soon as
	// it is answered, so for that long after one of them, rounds are only eagerGap apart.
	eagerBeats = flowlog.EagerWithin / flowlog.Beat
	eagerGap   = 4 * time.Millisecond
	// flushWithin is how long after a beat its entry waits for batches that are arriving.
	flushWithin = 2 * time.Millisecond
)

// A pace says when to read. A batch waits for the next beat whether or not it has been
// read, and waking up is costly, so there is one round at each beat, and then a flush.
type pace struct {
	beat time.Duration
	// eagerAt is when an eager sender's batch last came.
	eagerAt time.Time
	// flushed is the last beat whose round has ended.
	flushed time.Time
}

// arrived notes a batch, and reports whether its sender is eager. Batches that come in one
// round were not sent in answer to each other's replies.
func (p *pace) arrived(now, previous time.Time) (eager bool) {
	if eager = now.Sub(previous) < eagerBeats*p.beat; eager && now.After(previous) {
		p.eagerAt = now
	}
	return eager
}

func (p *pace) lastBeat(now time.Time) time.Time {
	return time.Unix(0, now.UnixNano()-now.UnixNano()%int64(p.beat))
}

// flushDue reports whether to flush after a round that started at start. More says that
// another follows at once.
func (p *pace) flushDue(start time.Time, more bool) bool {
	beat := p.lastBeat(start)
	if beat.Equal(p.flushed) || more && start.Sub(beat) < flushWithin {
		return false
	}
	p.flushed = beat
	return true
}

// rest returns how long to sleep, at now, after a round that started at start.
func (p *pace) rest(start, now time.Time) time.Duration {
	rest := min(p.lastBeat(start).Add(p.beat).Sub(now), p.beat) // The wall clock may have jumped.
	if now.Sub(p.eagerAt) < eagerBeats*p.beat {
		return min(rest, eagerGap)
	}
	return rest
}
