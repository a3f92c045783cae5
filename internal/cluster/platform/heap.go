package platform

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// garbageBytes is how far the heap may grow between collections. A node at full
	// load makes that much garbage in about 4 s.
	garbageBytes = 400 << 20
	// leastGarbage is the same in percent of what is live, for the largest heaps.
	leastGarbage = 25
)

// PaceHeap keeps a large heap from doubling between collections, as it would by Go's
// default. It returns when ctx ends.
func PaceHeap(ctx context.Context) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for ticks, set := time.Tick(time.Second), 100; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		metrics.Read(live)
		// Setting it stops the world, so it goes in steps of 5.
		if percent := int(min(max(100*garbageBytes/max(1, live[0].Value.Uint64())/5*5, leastGarbage), 100)); percent != set {
			debug.SetGCPercent(percent)
			set = percent
		}
	}
}
