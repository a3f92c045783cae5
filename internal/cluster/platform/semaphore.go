package platform

import (
	"sync/atomic"
	"time"
)

// maxTurnWait is how long a turn is waited for. Those who have one may be stuck on a disk.
const maxTurnWait = time.Second

// Semaphore lets only so many callers compute at once. Go shares the cores evenly among the
// goroutines that can run, so a few dozen of one kind would leave the executors little.
// A simulation runs one caller at a time, and never waits.
type Semaphore struct {
	taken   chan struct{}
	waiting atomic.Int32
}

// NewSemaphore returns n turns.
func NewSemaphore(n int) *Semaphore { return &Semaphore{taken: make(chan struct{}, n)} }

// Take waits for a turn, which must be returned. It reports false if none came in time.
func (t *Semaphore) Take() bool { return t.TakeWithin(maxTurnWait) }

// TakeWithin is Take with another time.
func (t *Semaphore) TakeWithin(wait time.Duration) bool {
	select {
	case t.taken <- struct{}{}:
		return true
	default:
	}
	t.waiting.Add(1)
	defer t.waiting.Add(-1)
	select {
	case t.taken <- struct{}{}:
		return true
	case <-time.After(wait):
		return false
	}
}

// Return ends a turn.
func (t *Semaphore) Return() { <-t.taken }

// ReturnAfter ends a turn, but lets nobody have it for a while. A simulation must not call it.
func (t *Semaphore) ReturnAfter(rest time.Duration) { time.AfterFunc(rest, t.Return) }

// Awaited reports whether anybody waits for a turn.
func (t *Semaphore) Awaited() bool { return t.waiting.Load() > 0 }
