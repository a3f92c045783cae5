package join

import (
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// Each block is counted into whichever counters are spare, so in time every one of them has had a whole block in its queues.
func TestSpareCountersKeepTheQueuesOfOneBlock(t *testing.T) {
	var tally Tally
	keys := make([]hop.Key, chunkFlows)
	for large := range 8 {
		for window := range 8 {
			c, chunks := tally.counterOf(hop.Window(window), false, 0), 40
			if window == large {
				chunks = keptItems / 3 / chunkFlows
			}
			for chunk := range chunks {
				for i := range keys {
					keys[i] = hop.Key(1 + chunk%40*chunkFlows + i)
				}
				c.count(keys)
			}
		}
		tally.Drain(hop.NewLayout(1))
	}
	kept := 0
	for _, c := range tally.spare {
		if q := c[0].queues; q != nil {
			kept += cap(q.items)
		}
	}
	if next := tally.spare[len(tally.spare)-1][0].queues; kept > keptItems || next == nil || cap(next.items) < keptItems/4 {
		t.Errorf("they keep room for %d flows, or the next has none", kept)
	}
}
