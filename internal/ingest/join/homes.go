package join

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// homes is a perfect hash of some keys, by displacement. A key falls on a place and in a
// group of about three. Each group has an offset, which takes all its keys from their places to free slots.
// The offsets of 350,000 keys take 128 KB, and so stay in the processor's cache.
type homes struct {
	offsets []uint8
	// span is how many places there are.
	span uint64
}

// size is even, as a layout needs.
func (h homes) size() int { return int(h.span)&^1 + math.MaxUint8 + 1 }

func (h homes) place(key slot) uint64 { return key.hash() >> 32 * h.span >> 32 }

func (h homes) group(key slot) int {
	return int(uint64(key) * 0x3C6EF372FF >> 40 & uint64(len(h.offsets)-1))
}

// home returns the first slot that a key may have.
func (h homes) home(key slot) addressID {
	return addressID(h.place(key)) + addressID(h.offsets[h.group(key)])
}

// homeAll is home for some keys.
func (h *homes) homeAll(ids []addressID, keys []slot) {
	own := *h
	for i, key := range keys[:len(ids)] {
		ids[i] = addressID(own.group(key))
	}
	platform.Prefetch(own.offsets, ids)
	for i, key := range keys[:len(ids)] {
		ids[i] = addressID(own.place(key)) + addressID(own.offsets[ids[i]])
	}
}

// newHomes places the largest groups first, while there is most room. Keys of one group that fall on
// one place still collide, as do those of the rare group that no offset suits.
func newHomes(keys []slot, span int) homes {
	h := homes{offsets: make([]uint8, 1<<bits.Len(uint(len(keys)/4))), span: uint64(span)}
	ends := make([]uint32, len(h.offsets)+1)
	for _, key := range keys {
		ends[h.group(key)]++
	}
	order := make([]uint32, len(h.offsets))
	for g := range order {
		order[g] = uint32(g)
	}
	slices.SortFunc(order, func(a, b uint32) int { return cmp.Compare(ends[b], ends[a]) })
	for g := range order {
		ends[g+1] += ends[g]
	}
	places := make([]uint32, len(keys))
	for _, key := range keys { // That leaves each group's start in ends.
		g := h.group(key)
		ends[g]--
		places[ends[g]] = uint32(h.place(key))
	}
	taken := make([]bool, h.size())
	for _, g := range order {
		group, offset := places[ends[g]:ends[g+1]], uint32(0)
		for offset < math.MaxUint8 && slices.ContainsFunc(group, func(p uint32) bool { return taken[p+offset] }) {
			offset++
		}
		h.offsets[g] = uint8(offset)
		for _, p := range group {
			taken[p+offset] = true
		}
	}
	return h
}
