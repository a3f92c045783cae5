package node

import (
	"slices"
	"sync/atomic"

	"github.com/leasemap/leasemap/internal/hop"
)

// placeByCallee turns the experiment on for this process. The hot callees are given, as
// a perfect detector would find them, so the alternative is measured at its best.
func (n *Node) placeByCallee(hot []string) {
	const cold, split = 1, 2
	known := make([]atomic.Uint32, hop.MaxServices)
	hop.HotCallee = func(s hop.ServiceID) bool {
		if known[s].Load() == 0 {
			verdict := uint32(cold)
			if slices.Contains(hot, n.Leases().Name(s)) {
				verdict = split
			}
			known[s].Store(verdict)
		}
		return known[s].Load() == split
	}
}
