package join

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestLanesKeepEachLanesItemsInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var l lanes[int]
	for _, used := range []uint{1, laneCount, 3} { // One lane alone fills its part of the stage.
		var want [laneCount][]int
		for chunk := range 100 {
			l.open()
			for i := range [...]int{2 * chunkFlows, runItems - 1, random.IntN(2 * chunkFlows)}[chunk%3] {
				lane, item := laneCount-1-random.UintN(used), 1000*chunk+i
				*l.claim(lane), want[lane] = item, append(want[lane], item)
			}
		}
		for lane := range want {
			if got := slices.Concat(slices.Collect(l.of(lane))...); !slices.Equal(got, want[lane]) {
				t.Fatalf("with %d lanes in use, lane %d has %d items, and got %d", used, lane, len(got), len(want[lane]))
			}
		}
		l.reset()
	}
}
