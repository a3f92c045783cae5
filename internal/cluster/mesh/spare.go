package mesh

import (
	"slices"
	"sync"
)

const (
	// Frames of spareFrom to spareUntil bytes are read into memory that has been given back, if
	// some fits. Those are a busy log's entries, which would be most of a node's garbage.
	spareFrom, spareUntil = 64 << 10, 2 << 20
	maxSpares             = 12
)

// spares is the memory of frames that are no longer in use. A nil one keeps none.
type spares struct {
	mu     sync.Mutex
	frames [][]byte // Oldest first.
}

// take returns memory for a frame, with any bytes in it.
func (s *spares) take(size int) []byte {
	if s == nil || size < spareFrom || size > spareUntil {
		return make([]byte, size)
	}
	if spare := s.fitting(size); spare != nil {
		return spare[:size]
	}
	return make([]byte, size, size+size/8)
}

// fitting takes the smallest spare that has room. One that is far larger stays, since the frame may be kept, as a shard's are.
func (s *spares) fitting(size int) (best []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := -1
	for i, spare := range s.frames {
		if size <= cap(spare) && cap(spare) <= 2*size && (best == nil || cap(spare) <= cap(best)) {
			best, at = spare, i
		}
	}
	if best != nil {
		s.frames = slices.Delete(s.frames, at, at+1)
	}
	return best
}

func (s *spares) put(frame []byte) {
	if cap(frame) < spareFrom || len(frame) > spareUntil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.frames = append(s.frames, frame); len(s.frames) > maxSpares {
		s.frames = slices.Delete(s.frames, 0, 1)
	}
}

// Recycle implements Network.
func (t *TCP) Recycle(frame []byte) { t.spares.put(frame) }
