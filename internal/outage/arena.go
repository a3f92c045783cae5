package outage

import "unsafe"

// An arena lends the lists of one unpacked state and of its steps, which would otherwise be most of the judge's garbage.
// Invariant: nothing that is packed or reported refers to it. The zero arena lends nothing, and may be shared.
type arena struct {
	cells    slab[cell]
	failures slab[failures]
	relays   slab[relayed]
	entries  slab[Entry]
	pasts    slab[pastEntry]
	bytes    slab[byte]
}

// heap is the arena of a state that has none.
var heap = new(arena)

// empty takes back all that was lent.
func (a *arena) empty() {
	a.cells.empty()
	a.failures.empty()
	a.relays.empty()
	a.entries.empty()
	a.pasts.empty()
	a.bytes.empty()
}

// A slab has at most maxBlocks, so a huge service or many steps leave the rest to the heap.
const blockBytes, maxBlocks = 64 << 10, 64

// A slab lends lists of one type, once it has been emptied.
type slab[T any] struct {
	blocks [][]T
	// So many blocks are in use, of those allowed. The last is up to taken, and has room up to size.
	used, allowed, taken, size int
}

func (s *slab[T]) empty() { s.used, s.allowed, s.taken, s.size = 0, maxBlocks, 0, 0 }

// take returns an empty list with room for n. What is in that room is not zero.
func (s *slab[T]) take(n int) []T {
	if n > s.size-s.taken {
		size := blockBytes / int(unsafe.Sizeof(*new(T)))
		if n > size/2 || s.used == s.allowed {
			return make([]T, 0, n)
		}
		if s.used == len(s.blocks) {
			s.blocks = append(s.blocks, make([]T, size))
		}
		s.used, s.taken, s.size = s.used+1, 0, size
	} else if n == 0 {
		return nil
	}
	s.taken += n
	return s.blocks[s.used-1][s.taken-n : s.taken-n : s.taken]
}

// one returns a zero item.
func (s *slab[T]) one() *T { return &append(s.take(1), *new(T))[0] }
