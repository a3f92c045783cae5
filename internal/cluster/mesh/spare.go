package mesh

const (
	// Frames of spareFrom to spareUntil bytes are read into memory that has been given back, if
	// some fits. Those are a busy log's entries, which would be most of a node's garbage.
	spareFrom, spareUntil = 64 << 10, 2 << 20
	maxSpares             = 8
)

// spares is the memory of frames that are no longer in use. A nil one keeps none.
type spares chan []byte

// take returns memory for a frame, with any bytes in it.
func (s spares) take(size int) []byte {
	if size < spareFrom || size > spareUntil {
		return make([]byte, size)
	}
	select {
	case spare := <-s:
		if cap(spare) > 2*size {
			s.put(spare) // This frame may be kept, as a shard's are.
		} else if size <= cap(spare) {
			return spare[:size]
		}
	default:
	}
	return make([]byte, size, size+size/8)
}

func (s spares) put(frame []byte) {
	if cap(frame) >= spareFrom && len(frame) <= spareUntil {
		select {
		case s <- frame:
		default:
		}
	}
}

// Recycle implements Network.
func (t *TCP) Recycle(frame []byte) { t.spares.put(frame) }
