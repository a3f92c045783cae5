package httpapi

import (
	"io"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
)

// stillFor is how long a body must stand still, beyond twice its longest pause so far, to lose its room to another.
const stillFor = 500 * time.Millisecond

// readMore appends to the body, and reports whether that still has its room. A body that holds much
// waits for its bytes with a small buffer, so that the large one can be taken meanwhile.
func (b *body) readMore(from io.Reader) (kept bool, err error) {
	size, free := len(b.data), cap(b.data)-len(b.data)
	if cap(b.data) <= secondBytes {
		n, err := from.Read(b.data[size : size+free])
		b.data = b.data[:size+n]
		return true, err
	}
	m, buf, began := b.room, newBuffer(secondBytes), time.Now()
	defer recycle(buf)
	m.mu.Lock()
	m.idle[b] = began.Add(2*b.longestPause + stillFor)
	m.mu.Unlock()
	n, err := from.Read(buf[:min(free, cap(buf))])
	m.mu.Lock()
	_, kept = m.idle[b]
	delete(m.idle, b)
	m.mu.Unlock()
	if kept {
		b.data, b.longestPause = append(b.data, buf[:n]...), max(b.longestPause, time.Since(began))
	}
	return kept, err
}

// take acquires bytes of one of the room's pools, if need be from bodies that have stalled.
func (m *room) take(pool *semaphore.Weighted, bytes int64) bool {
	if pool.TryAcquire(bytes) {
		return true
	}
	now := time.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, b := range slices.Backward(m.juniorsLocked(pool)) {
		if now.After(m.idle[b]) {
			delete(m.idle, b)
			if b.release(); pool.TryAcquire(bytes) {
				return true
			}
		}
	}
	return false
}

// juniorsLocked returns the waiting bodies that may lose their part of a pool, oldest first.
//
// Invariant: the oldest never does, nor do the next that fit in half of the room with it. A pause looks like
// a stall until it ends, so without that, uploads that pause could take each other's room without end.
func (m *room) juniorsLocked(pool *semaphore.Weighted) (juniors []*body) {
	held := int64(0)
	for i, b := range slices.SortedFunc(maps.Keys(m.idle), func(a, b *body) int { return a.began.Compare(b.began) }) {
		if held += b.held; i > 0 && held > m.spared && (pool == m.bytes || pool == m.large && b.large > 0) {
			juniors = append(juniors, b)
		}
	}
	return juniors
}
