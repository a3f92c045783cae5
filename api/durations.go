package api

import (
	"math/bits"
	"time"
)

const (
	// DurationBuckets is how many there are. The first ends at firstBound, each next one at twice the last, and the last never.
	DurationBuckets = 10
	firstBound      = 250 * time.Millisecond
)

// Durations counts requests by how long they took: up to 250 ms, 500 ms, 1 s and so on to 64 s, and longer. Streams are in none.
type Durations [DurationBuckets]int64

// DurationBucket returns the first bucket whose bound a duration is not over.
func DurationBucket(d time.Duration) int {
	return min(bits.Len64(uint64(max(d-1, 0)/firstBound)), DurationBuckets-1)
}

// DurationBound returns the longest duration in a bucket that is not the last.
func DurationBound(bucket int) time.Duration { return firstBound << bucket }

// Over counts the requests in the buckets after one.
func (d *Durations) Over(bucket int) (n int64) {
	for _, in := range d[bucket+1:] {
		n += in
	}
	return n
}
