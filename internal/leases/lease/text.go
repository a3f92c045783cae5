package lease

import (
	"cmp"
	"slices"
)

const (
	// Pages double from firstPageBytes, which holds the longest record's text, up to 1<<pageBits.
	firstPageBytes = 4 << 10
	pageBits       = 16
)

// A textHeap holds the events' names and labels. Its pages never move and are only appended to,
// so growing copies nothing, and a copy of the heap can be read without a lock.
type textHeap struct {
	pages [][]byte
	// free is the rest of the last page.
	free []byte
}

// add returns room for n bytes, and its offset.
func (h *textHeap) add(n int) (room []byte, offset uint64) {
	if n > len(h.free) || len(h.free) == 0 {
		h.free = make([]byte, firstPageBytes<<min(len(h.pages), pageBits-12))
		h.pages = append(h.pages, h.free)
	}
	last := len(h.pages) - 1
	room, offset = h.free[:n:n], uint64(last<<pageBits|(len(h.pages[last])-len(h.free)))
	h.free = h.free[n:]
	return room, offset
}

// from returns the rest of a page from an offset on.
func (h *textHeap) from(offset uint64) []byte {
	return h.pages[offset>>pageBits][offset&(1<<pageBits-1):]
}

// keep returns a heap that shares the pages that are worth keeping, given how many bytes of each are still in use, and
// each page's new number or -1. What is used of the others is to be copied: the emptiest, up to a quarter of the heap.
func (h *textHeap) keep(used []int) (next textHeap, moved []int) {
	order, budget := make([]int, len(used)), (len(used)/4+1)<<pageBits
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(used[a], used[b]) })
	moved = make([]int, len(used))
	for _, i := range order {
		if used[i] < len(h.pages[i])/8*7 && used[i] <= budget {
			moved[i], budget = -1, budget-used[i]
		} else {
			moved[i], next.pages = len(next.pages), append(next.pages, h.pages[i])
		}
	}
	return next, moved
}
