package hop

import (
	"time"

	"github.com/leasemap/leasemap/api"
)

// A Bar is the duration over which a request is slow. It counts the buckets up to that, so the zero Bar is none. Stored data has these numbers.
type Bar uint8

const (
	// LeastUsualBar is one second.
	LeastUsualBar Bar = 3
	// NeverSlow is over every duration.
	NeverSlow Bar = api.DurationBuckets
)

// KnownFrom is the fewest requests that have a 99th percentile.
const KnownFrom = 100

// UsualBar returns the bar of a path whose usual requests have some durations: four times the bound of
// the bucket that has their 99th percentile, and so at least a second. Under 200 requests it goes by the longest.
func UsualBar(usual *api.Durations) Bar {
	all, bucket := usual[0]+usual.Over(0), 0
	for (usual.Over(bucket)+1)*100 > max(all, KnownFrom) {
		bucket++
	}
	return min(Bar(bucket)+LeastUsualBar, NeverSlow)
}

// Slow counts the requests that are over a bar, which must not be zero.
func (b Bar) Slow(d *api.Durations) int64 { return d.Over(int(b) - 1) }

// Duration returns the bar's, or 0 if it has none.
func (b Bar) Duration() time.Duration {
	if b == 0 || b >= NeverSlow {
		return 0
	}
	return api.DurationBound(int(b) - 1)
}
