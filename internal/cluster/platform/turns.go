package platform

import "time"

// maxTurnWait is how long a turn is waited for. Those who have one may be stuck on a disk.
const maxTurnWait = time.Second

// Turns lets only so many callers compute at once. Go shares the cores evenly among the
// goroutines that can run, so a few dozen of one kind would leave the lanes little.
// A simulation runs one caller at a time, and never waits.
type Turns struct{ taken chan struct{} }

// NewTurns returns n turns.
func NewTurns(n int) *Turns { return &Turns{make(chan struct{}, n)} }

// Take waits for a turn, which must be returned. It reports false if none came in time.
func (t *Turns) Take() bool {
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
func (t *Turns) Return() { <-t.taken }
