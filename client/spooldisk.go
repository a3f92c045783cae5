package client

import (
	"errors"
	"sync"
	"time"
)

// diskPatience is how long a spool waits for its disk, before it goes on as if that had failed.
const diskPatience = 10 * time.Second

// spareReads is how many reads may hang before no other is begun. One bad file takes up to six, until it is given up.
const spareReads = 16

var errHung = errors.New("the disk does not answer")

// A diskExecutor runs calls that may never return. While more than spare are overdue it starts no other, since each keeps a thread.
type diskExecutor struct {
	patience time.Duration
	spare    int

	mu      sync.Mutex
	overdue int
	// owed is run once none is overdue.
	owed []func()
}

func (l *diskExecutor) isHung() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.overdue > l.spare
}

// do returns call's error, or errHung. If call was begun but returns too late, undo follows it, unless that is nil.
func (l *diskExecutor) do(call func() error, undo func()) error {
	if l.isHung() {
		return errHung
	}
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		err = call()
	}()
	timer := time.NewTimer(l.patience)
	defer timer.Stop()
	select {
	case <-done:
		return err
	case <-timer.C:
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.overdue++; undo != nil {
		l.owed = append(l.owed, undo)
	}
	go func() {
		<-done
		l.catchUp()
	}()
	return errHung
}

// catchUp follows the return of an overdue call.
func (l *diskExecutor) catchUp() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.overdue == 1 && len(l.owed) > 0 {
		next := l.owed[0]
		l.owed = l.owed[1:]
		l.mu.Unlock()
		next()
		l.mu.Lock()
	}
	l.overdue--
}

// later leaves a call until the disk answers again, and returns false if it does now.
func (l *diskExecutor) later(call func() error) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.overdue > 0 {
		l.owed = append(l.owed, func() { _ = call() })
	}
	return l.overdue > 0
}

// surely is do for a call that may be repeated, and must be made even if the disk hangs for a while.
func (l *diskExecutor) surely(call func() error) error {
	err := l.do(call, nil)
	if errors.Is(err, errHung) && !l.later(call) {
		return l.surely(call)
	}
	return err
}
