package httpapi

import (
	"io"
	"time"

	"golang.org/x/sync/semaphore"
)

// stillFor is how long a body must stand still, beyond twice its longest pause so far, to lose its room to another.
// So senders that come in bursts don't take it from each other without end.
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

// take acquires bytes of one of the room's pools.
//
// Invariant: it fails only if no body that has stalled holds over secondBytes of that pool.
func (m *room) take(pool *semaphore.Weighted, bytes int64) bool {
	if pool.TryAcquire(bytes) {
		return true
	}
	now := time.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	for b, stalledAt := range m.idle {
		if now.After(stalledAt) && (pool == m.bytes || pool == m.large && b.large > 0) {
			delete(m.idle, b)
			if b.release(); pool.TryAcquire(bytes) {
				return true
			}
		}
	}
	return false
}
