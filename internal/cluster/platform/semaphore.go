package platform

import "time"

// maxTurnWait is how long a turn is waited for. Those who have one may be stuck on a disk.
const maxTurnWait = time.Second

// Semaphore lets only so many callers compute at once. Go shares the cores evenly among the
// goroutines that can run, so a few dozen of one kind would leave the executors little.
// A simulation runs one caller at a time, and never waits.
type Semaphore struct{ taken chan struct{} }

// NewSemaphore returns n turns.
func NewSemaphore(n int) *Semaphore { return &Semaphore{make(chan struct{}, n)} }

// Take waits for a turn, which must be returned. It reports false if none came in time.
func (t *Semaphore) Take() bool {
	select {
	case t.taken <- struct{}{}:
		return true
	default:
	}
	select {
	case t.taken <- struct{}{}:
		return true
	case <-time.After(maxTurnWait):
		return false
	}
}

// Return ends a turn.
func (t *Semaphore) Return() { <-t.taken }
