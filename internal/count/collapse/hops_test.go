package collapse

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// someHops returns about n signed rows with keys below spread, and adds them to sum.
func someHops(random *rand.Rand, n int, spread uint64, sum map[hop.Key]hop.Count) (h Hops) {
	for range n {
		h.Keys = append(h.Keys, hop.Key(random.Uint64N(spread)))
	}
	slices.Sort(h.Keys)
	h.Keys = slices.Compact(h.Keys)
	for _, k := range h.Keys {
		c := []hop.Count{{Flows: 1}, {Flows: -1}, {Flows: 1, Failed: 1}, {Failed: -1}, {Failed: 1}}[random.IntN(5)]
		h.Counts, sum[k] = append(h.Counts, c), sum[k].Plus(c)
	}
	return h
}

func TestASumHasTheRowsThatDoNotCancel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 500 {
		want := map[hop.Key]hop.Count{}
		a, b := someHops(random, random.IntN(100), 100, want), someHops(random, random.IntN(1<<random.IntN(8)), 100, want)
		maps.DeleteFunc(want, func(_ hop.Key, c hop.Count) bool { return c == hop.Count{} })
		got := Hops{}.AppendSum(a, b)
		if !slices.Equal(got.Keys, slices.Sorted(maps.Keys(want))) || !slices.EqualFunc(got.Keys, got.Counts, func(k hop.Key, c hop.Count) bool { return want[k] == c }) {
			t.Fatalf("%v and %v sum to %v", a, b, got)
		}
	}
}
