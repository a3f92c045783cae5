package query

import (
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/internal/shard"
)

const (
	// keepFor is how long a large reading serves other questions. It keeps its own
	// as_of, so answers that draw on it stay truthfully labelled.
	keepFor = time.Second
	// keepFromRows is the size from which a reading is worth keeping. Smaller ones
	// are cheap, and better fresh.
	keepFromRows = 500
)

// recent keeps the last few values that were costly to read.
type recent[V any] struct {
	most int

	mu      sync.Mutex
	entries []recentEntry[V] // Oldest first.
}

type recentEntry[V any] struct {
	question   shard.Question
	value      V
	read       time.Time
	refreshing bool
}

// get misses once when a value turns old, and gives the old value to those who ask
// while that caller reads a new one.
func (c *recent[V]) get(q shard.Question, now time.Time) (value V, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries = slices.DeleteFunc(c.entries, func(e recentEntry[V]) bool { return now.Sub(e.read).Abs() > 2*keepFor })
	for i := range c.entries {
		if e := &c.entries[i]; e.question == q {
			if now.Sub(e.read) > keepFor && !e.refreshing {
				e.refreshing = true
				return value, false
			}
			return e.value, true
		}
	}
	return value, false
}

func (c *recent[V]) put(q shard.Question, value V, read time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries = slices.DeleteFunc(c.entries, func(e recentEntry[V]) bool { return e.question == q })
	if len(c.entries) == c.most {
		c.entries = slices.Delete(c.entries, 0, 1)
	}
	c.entries = append(c.entries, recentEntry[V]{question: q, value: value, read: read})
}
