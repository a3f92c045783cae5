package lease

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// forgetGrace keeps expired history a while longer, for a late batch or a lagging
// shard that was admitted just before it expired. Shards expire by whole hours, so
// one of the two is for them.
const forgetGrace = 2 * time.Hour

// Expire refuses new events from before the given time. Archive forgets the old ones.
func (t *Table) Expire(before hop.Time) {
	if before > t.expired {
		t.mu.Lock()
		t.expired = before
		t.mu.Unlock()
	}
}

// Archive moves out of memory the events that no time from horizon on needs, at any
// position from oldest on. The horizon must not be past any later fixedBefore. What
// moves depends on the log alone, so replicas' archives are alike. It writes no file:
// the events wait in memory, packed, for a Chore.
func (t *Table) Archive(horizon hop.Time, oldest Position) {
	if horizon <= t.horizon {
		return
	}
	next := t.contents
	next.horizon = horizon
	c := cut{store: &t.store, horizon: horizon, oldest: oldest, fates: make([]fate, len(t.store.events))}
	for i, followed := range t.store.followed() {
		if !followed {
			c.judge(ref(i + 1))
		}
	}
	if len(c.archived) > 0 {
		next.cuts++
		next.store = c.remainder()
		next.segments = append(slices.Clip(next.segments), newSegment(next.cuts, horizon, c.archived))
	}
	next.forget(next.expired.Add(-forgetGrace))
	t.mu.Lock()
	t.contents = next
	t.mu.Unlock()
}

// forget drops history that no time from before on needs. Segments go only in the
// runs that make up the largest files, so that it does not matter how far a
// replica has got with merging.
func (c *contents) forget(before hop.Time) {
	c.routes = c.routes.without(before)
	for i, s := range slices.Backward(c.segments) {
		if s.Last%largestFile == 0 && s.Horizon <= before {
			c.forgotten, c.segments = s.Horizon, slices.Clone(c.segments[i+1:])
			return
		}
	}
}

// A fate is what a cut does with an event.
type fate uint8

const (
	keep fate = iota
	keepEnded
	archive
)

// A cut divides a store's events between memory and the archive.
type cut struct {
	store    *store
	horizon  hop.Time
	oldest   Position
	fates    []fate
	archived []record
}

// judge decides the fates of one address's events, given the newest. Of those that
// count from before the horizon, only the acquires that still bid there stay.
func (c *cut) judge(newest ref) {
	if e := c.store.event(newest); e.previous == 0 && !e.release && !e.ended {
		return
	}
	old := make([]record, 0, usualEvents)
	for e := c.store.event(newest); e != nil; e = c.store.event(e.previous) {
		if e.from < c.horizon {
			if e.at > c.oldest {
				return // A flow log may still ask how things stood without it.
			}
			old = append(old, c.store.record(e))
		}
	}
	if len(old) == 0 {
		return
	}
	ending := newEnding(old)
	for i := newest; i != 0; i = c.store.event(i).previous {
		r := c.store.record(c.store.event(i))
		switch ended := r.ended || ending.ends(r); {
		case r.from < c.horizon && (ended || r.release):
			c.fates[i-1], c.archived = archive, append(c.archived, r)
		case ended:
			c.fates[i-1] = keepEnded
		}
	}
}

// remainder returns a new store of the events that stay.
func (c *cut) remainder() store {
	workloadBytes := len(c.store.workloads)
	for _, r := range c.archived {
		workloadBytes -= len(r.workload)
	}
	return c.store.filter(len(c.fates)-len(c.archived), workloadBytes, func(i int, e *event) bool {
		e.ended = e.ended || c.fates[i] == keepEnded
		return c.fates[i] != archive
	})
}
