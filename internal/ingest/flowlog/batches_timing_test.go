package flowlog

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// BenchmarkApplyBatches applies entries of 130 batches. It has more sources than a log does,
// since a node's other work leaves none of theirs in the cache.
func BenchmarkApplyBatches(b *testing.B) {
	const sources, perEntry, start = 130 * 2000, 130, hop.Time(1.8e18)
	s, order, n := newState(0, 1), rand.Perm(sources), 0
	var encoder wire.Encoder
	apply := func() {
		b.StopTimer()
		entry := make([]byte, batchesAt)
		stampBatches(entry, start)
		for range perEntry {
			h := wire.Header{Source: fmt.Sprint("probe-", order[n%sources]), Run: "8f14e45fceea167a", Seq: uint64(1 + n/sources)}
			entry = withBatch(entry, encoder.Append(nil, h, []wire.Flow{{Time: int64(start) + int64(n)}}))
			n++
		}
		b.StartTimer()
		s.applyBatches(uint64(n), entry)
	}
	for n < sources {
		apply()
	}
	rand.Shuffle(sources, func(i, j int) { order[i], order[j] = order[j], order[i] })
	for b.Loop() {
		apply()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*perEntry), "ns/batch")
}
