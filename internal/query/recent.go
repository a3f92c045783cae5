package query

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

const (
	// keepFor is how long a reading serves other questions before it is read again. It serves them while that
	// goes on, and keeps its own as_of, so answers that draw on it stay truthfully labelled.
	keepFor = time.Second
	// keepIdleFor is how much longer it serves if nobody has begun to read it again. A flow
	// takes up to 0.7 s to reach the shards, and must be in an answer after 2 s.
	keepIdleFor = keepFor / 4
	// A costly reading rests until it is restShare times as old as it took, but is replaced by the age of freshFor.
	// The judge's view that it drew on may be 2 s older, and an answer is stale at 5 s.
	restShare = 4
	freshFor  = 2400 * time.Millisecond
	// One that takes too long for that rests up to busyKeep on a busy node.
	busyKeep = 10 * time.Second
	// keepFromFlows is how many flows a range must have for its readings to be kept.
	// With fewer they are cheap, and better fresh.
	keepFromFlows = 100_000
)

// recent shares what many questions need, and is costly to read.
type recent[V any] struct {
	most int
	// spawn runs the refreshes, off the path of the question that noticed the need.
	spawn func(func())
	// datedBy, unless zero, says that a value may have been read as early as the last whole multiple of it.
	datedBy time.Duration
	// spacesReadings says that one which takes too long to be fresh is followed by no other for a busy node, until restsUntil.
	spacesReadings bool

	mu         sync.Mutex
	restsUntil time.Time
	entries    map[recentKey]*recentEntry[V]
	// refreshes wait for the first of them, which is running. One question may find dozens
	// due, and side by side they would take all the turns at the shards from those who ask.
	refreshes []func()
}

// A recentKey names a question. Its watermarks matter only once they cover the
// range: a final answer must not draw on what was read before. Its recent windows only move on with time, as its flows do.
type recentKey struct {
	callee       hop.ServiceID
	callees      collapse.Group
	epoch        hop.Epoch
	from, to     hop.Window
	final, quiet bool
}

func keyOf(q shard.Question) recentKey {
	return recentKey{q.Callee, q.Callees, q.Epoch, q.From, q.To, q.Final >= q.To, q.Quiet}
}

type recentEntry[V any] struct {
	value   V
	read    time.Time // When the reading of value began.
	took    time.Duration
	filled  bool
	reading bool
	// outdated means that something is known to have changed, so it takes no longer rest than a cheap one.
	outdated bool
	waiting  []func(V)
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

// getAhead is getFor for a plan. If its range is about to move on with the clock, the next one's value is begun too.
func (c *recent[V]) getAhead(e *Engine, p plan, loaderOf func(plan) loader[V], done func(V)) {
	now, _ := e.now()
	if lead := c.lead(p.question); lead > 0 && p.asked.To == p.now {
		next := p
		from, to := shard.RetentionOf(p.view).Cover(p.asked.From.Add(lead), p.asked.To.Add(lead))
		next.question.From, next.question.To = max(from, p.question.From), max(to, p.question.To)
		c.prepare(p.budget, next.question, now, loaderOf(next))
	}
	c.getFor(p.budget, p.question, now, loaderOf(p), done)
}

// getFor is get for a question's turn, which may be nil.
func (c *recent[V]) getFor(t *Budget, q shard.Question, now time.Time, load loader[V], done func(V)) {
	key, busy := keyOf(q), t != nil && t.Busy
	c.mu.Lock()
	e := c.entryLocked(key, now, busy)
	value, filled := e.value, e.filled
	start := !e.reading && (!filled || now.Sub(e.read) > e.life(busy) || e.outdated && e.took <= freshFor && now.Sub(e.read) > keepFor)
	start = start && (!filled || !c.restsLocked(t, now))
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

func (c *recent[V]) restsLocked(t *Budget, now time.Time) bool {
	return t != nil && t.Busy && now.Before(c.restsUntil) && c.restsUntil.Sub(now) <= restShare*MaxTime
}

// isOutOfReach reports whether q's value would take a reading that is not due yet. Its question had better be refused.
func (c *recent[V]) isOutOfReach(t *Budget, q shard.Question, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[keyOf(q)]
	return c.restsLocked(t, now) && (e == nil || e.expired(now, true))
}

// hasten says that q's value is out of date.
func (c *recent[V]) hasten(q shard.Question) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.entries[keyOf(q)]; e != nil {
		e.outdated = true
	}
}

// lead returns how long before it is needed the successor of q's value should be begun, or 0 if nobody would wait long for that.
func (c *recent[V]) lead(q shard.Question) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.entries[keyOf(q)]; e != nil && e.life(false) > keepFor {
		return min(2*e.took, freshFor/2)
	}
	return 0
}

// prepare begins to read a value that is about to be asked for, unless that has been done.
func (c *recent[V]) prepare(t *Budget, q shard.Question, now time.Time, load loader[V]) {
	c.mu.Lock()
	_, begun := c.entries[keyOf(q)]
	rests := c.restsLocked(t, now)
	c.mu.Unlock()
	if !begun && !rests {
		c.spawn(func() { c.getFor(t, q, now, load, func(V) {}) })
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
	if busy && e.took > freshFor {
		return min(restShare*e.took, busyKeep)
	}
	return max(keepFor, min(restShare*e.took, freshFor-e.took))
}

// expired reports whether a question must not have the value, or wait for it.
func (e *recentEntry[V]) expired(now time.Time, busy bool) bool {
	most := e.life(busy) + keepIdleFor
	switch {
	case busy && !e.filled:
		most = busyKeep
	case !e.filled:
		most = freshFor
	case busy || e.reading:
		most = e.life(busy) + keepFor + e.took
	}
	return now.Sub(e.read).Abs() > most
}

func (c *recent[V]) entryLocked(key recentKey, now time.Time, busy bool) *recentEntry[V] {
	if e := c.entries[key]; e != nil && !e.expired(now, busy) {
		return e
	}
	if maps.DeleteFunc(c.entries, func(_ recentKey, e *recentEntry[V]) bool { return e.expired(now, busy) }); len(c.entries) >= c.most {
		delete(c.entries, slices.MinFunc(slices.Collect(maps.Keys(c.entries)), func(a, b recentKey) int {
			return cmp.Or(c.entries[a].read.Compare(c.entries[b].read), cmp.Compare(a.from, b.from), cmp.Compare(a.callee, b.callee))
		}))
	}
	e := &recentEntry[V]{read: now}
	c.entries[key] = e
	return e
}

func (c *recent[V]) fill(key recentKey, e *recentEntry[V], value V, read time.Time, took time.Duration, keep bool) {
	if c.datedBy > 0 {
		read = read.Truncate(c.datedBy)
	}
	c.mu.Lock()
	if c.spacesReadings && took > freshFor {
		c.restsUntil = read.Add(restShare * min(took, MaxTime))
	}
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
