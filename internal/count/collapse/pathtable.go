package collapse

import (
	"hash/maphash"
	"math/bits"
	"slices"
)

// A pathTable finds paths in a list, by open addressing. A Go map would keep a second copy of each, with its
// pointers, and can be emptied only at the cost of the largest size that it has had. The zero value is empty.
type pathTable struct {
	// slots has a length that is a power of two, and at most half are taken.
	slots, spare []pathSlot
	taken        int
}

type pathSlot struct {
	hash uint32
	id   PathID // One more than the path's, or 0 in an empty slot.
}

const leastPathSlots = 64

var pathSeed = maphash.MakeSeed()

func (p *Path) hash() uint32 {
	h := maphash.Comparable(pathSeed, uint64(p.Entry)<<32|uint64(p.Port)<<8|uint64(p.Kind)) + uint64(p.Callee)*0x9E3779B97F4A7C15
	if p.Via != "" || p.Target != "" {
		h += maphash.String(pathSeed, string(p.Via)) ^ bits.RotateLeft64(maphash.String(pathSeed, string(p.Target)), 1)
	}
	return uint32(h >> 32)
}

// reset keeps the memory.
func (t *pathTable) reset() { t.slots, t.taken = t.slots[:0], 0 }

// find returns the id in p's slot. If that is 0, the caller must set it before the next call.
func (t *pathTable) find(paths []Path, p *Path) *PathID {
	if 2*t.taken >= len(t.slots) {
		t.grow()
	}
	hash, mask := p.hash(), uint32(len(t.slots)-1)
	for at := hash & mask; ; at = (at + 1) & mask {
		switch s := &t.slots[at]; {
		case s.id == 0:
			s.hash, t.taken = hash, t.taken+1
			return &s.id
		case s.hash == hash && paths[s.id-1] == *p:
			return &s.id
		}
	}
}

func (t *pathTable) grow() {
	size := max(leastPathSlots, 4*len(t.slots))
	t.spare, t.slots = t.slots, slices.Grow(t.spare[:0], size)[:size]
	clear(t.slots)
	for _, s := range t.spare {
		if s.id == 0 {
			continue
		}
		at := int(s.hash) & (size - 1)
		for t.slots[at].id != 0 {
			at = (at + 1) & (size - 1)
		}
		t.slots[at] = s
	}
}
