package observe

import (
	"sync"
	"weak"
)

// spares is a sync.Pool for a few large items. That one hides an item from every core but the one that put it back,
// so the judge would grow one for each core, again after each collection.
type spares[T any] struct {
	mu    sync.Mutex
	items weak.Pointer[[]*T]
	// anchor keeps the items until two collections have passed with no use.
	anchor sync.Pool
	uses   int
}

// All are let go after mostUses, since one huge window would otherwise keep them huge.
const mostUses = 64

func (s *spares[T]) get() *T {
	s.mu.Lock()
	defer s.mu.Unlock()
	items := s.items.Value()
	if items == nil || len(*items) == 0 {
		return new(T)
	}
	last := len(*items) - 1
	item := (*items)[last]
	(*items)[last], *items = nil, (*items)[:last]
	return item
}

func (s *spares[T]) put(item *T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	items := s.items.Value()
	if items == nil {
		items = new([]*T)
		s.items = weak.Make(items)
	}
	if s.uses++; s.uses%mostUses == 0 {
		*items = nil
	} else if len(*items) < maxParts {
		*items = append(*items, item)
	}
	s.anchor.Put(items)
}
