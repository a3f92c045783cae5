package platform

import (
	"context"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"
)

// A goExecutor is an Executor on its own goroutine. It takes all that is queued in one
// swap, so a busy executor pays for a lock per batch and never sleeps in between.
type goExecutor struct {
	closed atomic.Bool
	mu     sync.Mutex
	posted sync.Cond
	queue  []func()
}

func newGoExecutor() *goExecutor {
	l := &goExecutor{}
	l.posted.L = &l.mu
	return l
}

func (l *goExecutor) Do(f func()) {
	l.mu.Lock()
	if !l.closed.Load() {
		l.queue = append(l.queue, f)
	}
	l.mu.Unlock()
	l.posted.Signal()
}

func (l *goExecutor) After(d time.Duration, f func()) {
	time.AfterFunc(d, func() { l.Do(f) })
}

func (l *goExecutor) Close() {
	l.mu.Lock()
	l.closed.Store(true)
	l.queue = nil
	l.mu.Unlock()
	l.posted.Signal()
}

// run returns once the executor is closed. Profiles carry its name as the label "lane".
func (l *goExecutor) run(name string) {
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("lane", name)))
	var batch []func()
	for !l.closed.Load() {
		batch = l.swap(batch[:0])
		for i := 0; i < len(batch) && !l.closed.Load(); i++ {
			batch[i]()
			batch[i] = nil
		}
	}
}

func (l *goExecutor) swap(empty []func()) []func() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.queue) == 0 && !l.closed.Load() {
		l.posted.Wait()
	}
	batch := l.queue
	l.queue = empty
	return batch
}
