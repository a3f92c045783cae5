package fleet

import (
	"maps"
	"math"
	"slices"
	"time"
)

// bucketsPerDoubling makes each bucket 3% wider than the one before.
const bucketsPerDoubling = 24

// A Histogram counts waits. Histograms from many generators add up exactly.
type Histogram struct {
	// Buckets[b] counts the waits up to 2^(b/24) microseconds that fit no lower bucket.
	Buckets map[int]int64 `json:"buckets"`
	Count   int64         `json:"count"`
	Max     time.Duration `json:"max"`
}

// Record counts one wait.
func (h *Histogram) Record(wait time.Duration) {
	micros := max(1, float64(wait)/float64(time.Microsecond))
	h.add(int(math.Ceil(math.Log2(micros)*bucketsPerDoubling)), 1)
	h.Max = max(h.Max, wait)
}

// Add counts the waits of other.
func (h *Histogram) Add(other Histogram) {
	for bucket, n := range other.Buckets {
		h.add(bucket, n)
	}
	h.Max = max(h.Max, other.Max)
}

func (h *Histogram) add(bucket int, n int64) {
	if h.Buckets == nil {
		h.Buckets = map[int]int64{}
	}
	h.Buckets[bucket] += n
	h.Count += n
}

// Quantile returns a wait that a fraction q of the waits did not exceed. It is at
// most 3% too long, and never too short.
func (h *Histogram) Quantile(q float64) time.Duration {
	rest := int64(math.Ceil(q * float64(h.Count)))
	for _, bucket := range slices.Sorted(maps.Keys(h.Buckets)) {
		if rest -= h.Buckets[bucket]; rest <= 0 {
			return min(h.Max, time.Duration(math.Exp2(float64(bucket)/bucketsPerDoubling)*float64(time.Microsecond)))
		}
	}
	return 0
}
