package query

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

const (
	// keepFor is how long a reading serves other questions before it is read again.
	// It serves them for at most twice as long, and keeps its own as_of, so answers
	// that draw on it stay truthfully labelled.
	keepFor = time.Second
	// keepIdleFor is how long it serves on a node that is not busy, if nobody has begun to read it again. A flow
	// takes up to 0.7 s to reach the shards, and must be in an answer after 2 s.
	keepIdleFor = keepFor * 5 / 4
	// On a busy node a reading also serves until it is busyShare times as old as it took, up to busyKeep.
	busyShare = 5
	busyKeep  = 10 * time.Second
	// keepFromFlows is how many flows a range must have for its readings to be kept.
	// With fewer they are cheap, and better fresh.
	keepFromFlows = 100_000
)

// recent shares what many questions need, and is costly to read.
type recent[V any] struct {
	most int
	// spawn runs the refreshes, off the path of the question that noticed the need. If it
	// is nil there are no refreshes, so all reading is done in some asker's turn.
	spawn func(func())

	mu      sync.Mutex
	entries map[recentKey]*recentEntry[V]
	// refreshes wait for the first of them, which is running. One question may find dozens
	// due, and side by side they would take all the turns at the shards from those who ask.
	refreshes []func()
}

// A recentKey names a question. Its watermarks matter only once they cover the
// range: a final answer must not draw on what was read before.
type recentKey struct {
	callee           hop.ServiceID
	callees          collapse.Group
	epoch            hop.Epoch
	from, recent, to hop.Window
	final, quiet     bool
}

type recentEntry[V any] struct {
	value   V
	read    time.Time // When the reading of value began.
	took    time.Duration
	filled  bool
	reading bool
	waiting []func(V)
}

// A loader reads a value, and says whether it is worth keeping.
type loader[V any] func(done func(value V, keep bool))

func newRecent[V any](most int, spawn func(func())) *recent[V] {
	return &recent[V]{most: most, spawn: spawn, entries: map[recentKey]*recentEntry[V]{}}
}

// get passes done a recent value for q. One load runs for all who ask meanwhile.
func (c *recent[V]) get(q shard.Question, now time.Time, load loader[V], done func(V)) {
	c.getFor(nil, q, now, load, done)
}

// getFor is get for a question's turn, which may be nil.
func (c *recent[V]) getFor(t *Turn, q shard.Question, now time.Time, load loader[V], done func(V)) {
	key := recentKey{q.Callee, q.Callees, q.Epoch, q.From, q.Recent, q.To, q.Final >= q.To, q.Quiet}
	busy := t != nil && t.Busy
	c.mu.Lock()
	e := c.entryLocked(key, now, busy)
	value, filled := e.value, e.filled
	start := !e.reading && (!filled || now.Sub(e.read) > e.life(busy))
	if e.reading = e.reading || start; !filled {
		e.waiting = append(e.waiting, done)
	}
	c.mu.Unlock()

	read := func() { load(func(value V, keep bool) { c.fill(key, e, value, now, t.since(now), keep) }) }
	switch {
	case start && filled:
		c.refresh(read)
	case start:
		read()
	}
	if filled {
		done(value)
	}
}

func (c *recent[V]) refresh(read func()) {
	c.mu.Lock()
	c.refreshes = append(c.refreshes, read)
	first := len(c.refreshes) == 1
	c.mu.Unlock()
	if !first {
		return
	}
	c.spawn(func() {
		for more := true; more; {
			read()
			c.mu.Lock()
			c.refreshes = slices.Delete(c.refreshes, 0, 1)
			if more = len(c.refreshes) > 0; more {
				read = c.refreshes[0]
			}
			c.mu.Unlock()
		}
	})
}

// life returns how long after its reading began the value is read again.
func (e *recentEntry[V]) life(busy bool) time.Duration {
	if busy {
		return min(max(keepFor, busyShare*e.took), busyKeep)
	}
	return keepFor
}

func (c *recent[V]) entryLocked(key recentKey, now time.Time, busy bool) *recentEntry[V] {
	expired := func(_ recentKey, e *recentEntry[V]) bool {
		life := e.life(busy)
		switch {
		case busy && !e.filled:
			life = busyKeep
		case c.spawn != nil && (busy || e.reading):
			life += keepFor
		case c.spawn != nil:
			life = keepIdleFor
		}
		return now.Sub(e.read).Abs() > life
	}
	if e := c.entries[key]; e != nil && !expired(key, e) {
		return e
	}
	if maps.DeleteFunc(c.entries, expired); len(c.entries) >= c.most {
		clear(c.entries)
	}
	e := &recentEntry[V]{read: now}
	c.entries[key] = e
	return e
}

func (c *recent[V]) fill(key recentKey, e *recentEntry[V], value V, read time.Time, took time.Duration, keep bool) {
	c.mu.Lock()
	waiting := e.waiting
	*e = recentEntry[V]{value: value, read: read, took: took, filled: true}
	if !keep && c.entries[key] == e {
		delete(c.entries, key)
	}
	c.mu.Unlock()
	for _, done := range waiting {
		done(value)
	}
}

// worthKeeping reports whether the reading is whole, and was costly.
func (r *reading) worthKeeping() bool { return r.missing == nil && r.totals.Flows >= keepFromFlows }
