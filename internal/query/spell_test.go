package query

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
)

func TestASpellOfAFlappingOutageStartsAfterACalmMinute(t *testing.T) {
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var points []point
		for w := range hop.Window(30) {
			c := hop.Count{Flows: 1 + random.Int64N(20)}
			if w%4 == 1 {
				c.Failed = c.Flows
			}
			points = slices.Insert(points, 0, point{w, w + 1, c})
		}
		first, _ := spellStart(points)
		before, calm := points[first+1:], false
		for n := min(len(before), int(history.Minute)); n <= len(before); n++ {
			calm = calm || !isFailing(sumPoints(before[:n]))
		}
		if !calm || points[first].Failed == 0 {
			t.Fatalf("seed %d: the spell starts at %v, after %v", seed, points[first], before)
		}
	}
}
