package join

import (
	"iter"
	"slices"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

const (
	laneBits  = 6
	laneCount = 1 << laneBits
	// A lane's items leave the stage once they are runItems. Until then it has room for two more of each flow in a chunk.
	runItems   = 256
	stageItems = runItems + 2*chunkFlows + 4 // The odd line spreads the lanes over the cache's sets.
)

// Lanes divide a block's items into parts that each fit in the processor's cache. A store that misses the
// cache holds up all later ones. So items gather on a stage, which stays there, and are copied off it in runs.
//
// The zero lanes are empty, and must be opened before a claim.
type lanes[T any] struct {
	stage []T
	// heads has the place of each lane's next item on the stage.
	heads [laneCount]uint32
	items []T
	runs  [laneCount][]run
}

// A run is items[from:to].
type run struct{ from, to uint32 }

// open comes before the claims for one chunk of flows.
func (l *lanes[T]) open() {
	if l.stage == nil {
		l.stage = make([]T, laneCount*stageItems)
		l.reset()
	}
	for lane, head := range &l.heads {
		if first := uint32(lane) * stageItems; head-first >= runItems {
			from := len(l.items)
			l.items, l.heads[lane] = append(l.items, l.stage[first:head]...), first
			l.runs[lane] = append(l.runs[lane], run{uint32(from), uint32(len(l.items))})
		}
	}
}

// claim returns the next item of a lane.
func (l *lanes[T]) claim(lane uint) *T {
	head := &l.heads[lane%laneCount]
	*head++
	return &l.stage[*head-1]
}

// expect makes room for so many items in all.
func (l *lanes[T]) expect(n int) {
	if cap(l.items) < n {
		l.items = slices.Grow(l.items, n+n/8)
	}
}

// of yields a lane's items in order, a run at a time.
func (l *lanes[T]) of(lane int) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		runs := l.runs[lane]
		for i, r := range runs {
			if i+1 < len(runs) {
				platform.PrefetchStart(l.items[runs[i+1].from:runs[i+1].to])
			}
			if !yield(l.items[r.from:r.to]) {
				return
			}
		}
		if l.stage != nil {
			yield(l.stage[lane*stageItems : l.heads[lane]])
		}
	}
}

// keptItems is the room that lanes keep however little they are used. Each window begins with a
// small part of a block, and then needs room for whole ones.
const keptItems = 1 << 21

// reset empties the lanes.
func (l *lanes[T]) reset() {
	if cap(l.items) > max(3*len(l.items), keptItems) {
		l.items = nil
	}
	l.items = l.items[:0]
	for lane := range l.heads {
		l.heads[lane], l.runs[lane] = uint32(lane)*stageItems, l.runs[lane][:0]
	}
}
