package observe

import (
	"runtime"
	"sort"
	"sync"
)

// A core takes rowsInPart at least, which is a hundredth of a second, or a tenth in a final step. It is a variable for tests.
var rowsInPart = 100_000

const maxParts = 4

// divide cuts some parties into runs with about as many rows each, for two cores or half of all. Part i is [cuts[i], cuts[i+1]).
// Before gives the size of those before one.
func divide(rows, parties int, before func(party int) uint32) (cuts []int) {
	parts := min(rows/rowsInPart, maxParts, max(2, runtime.GOMAXPROCS(0)/2))
	cuts = []int{0}
	for i := 1; i < parts; i++ {
		cut := sort.Search(parties, func(p int) bool { return int64(before(p))*int64(parts) >= int64(before(parties))*int64(i) })
		if cut > cuts[len(cuts)-1] && cut < parties {
			cuts = append(cuts, cut)
		}
	}
	return append(cuts, parties)
}

// inParts does some work for each part at once, and returns the results in order. A panic in any is the caller's.
func inParts[T any](cuts []int, work func(from, to int) T) []T {
	if len(cuts) == 2 {
		return []T{work(cuts[0], cuts[1])}
	}
	var all sync.WaitGroup
	results, panics := make([]T, len(cuts)-1), make(chan any, len(cuts))
	for i := range results {
		all.Go(func() {
			defer func() {
				if cause := recover(); cause != nil {
					panics <- cause
				}
			}()
			results[i] = work(cuts[i], cuts[i+1])
		})
	}
	if all.Wait(); len(panics) > 0 {
		panic(<-panics)
	}
	return results
}
