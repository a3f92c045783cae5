package sim

import "time"

// An executor runs one function per event, after a random wait, so that the seed decides
// how executors interleave.
//
// A function takes no virtual time, so a slow disk is charged afterwards: the executor
// stays busy for the stall, and what the function posted or sent waits as long.
type executor struct {
	process   *process
	name      string
	queue     []func()
	busyUntil time.Duration
	scheduled bool
	closed    bool
}

func (l *executor) Do(f func()) {
	if l.closed || l.process.dead {
		return
	}
	if l.process.world.stall > 0 {
		// It is posted only when the disk is done, and the executor is free until then.
		l.After(0, f)
		return
	}
	l.queue = append(l.queue, f)
	if !l.scheduled {
		l.schedule()
	}
}

func (l *executor) After(d time.Duration, f func()) {
	w := l.process.world
	l.process.at(max(w.now+w.stall+max(d, 0), l.process.node.timersAfter), func() { l.Do(f) })
}

func (l *executor) Close() { l.closed, l.queue = true, nil }

func (l *executor) schedule() {
	w := l.process.world
	most := w.ExecutorDelay
	if w.Chance(0.01) {
		most *= 100
	}
	most += l.process.node.workTime
	l.scheduled = true
	var work time.Duration
	if cost := w.ExecutorCost; cost != nil {
		work = cost(l.name)
	}
	l.process.at(max(w.now, l.busyUntil)+w.Between(0, most)+work, func() {
		l.process.cpu += work
		l.step()
	})
}

func (l *executor) step() {
	if l.closed {
		return
	}
	next := l.queue[0]
	l.queue[0] = nil
	l.queue = l.queue[1:]
	next()
	w := l.process.world
	l.busyUntil, l.scheduled = w.now+w.stall, false
	if len(l.queue) > 0 {
		l.schedule()
	}
}
