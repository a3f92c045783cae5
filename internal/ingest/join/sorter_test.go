package join

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestSorterOrdersKeysWhicheverBitsVary(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var s sorter
	for trial := range 300 {
		varying := random.Uint64()
		for range trial % 5 {
			varying &= random.Uint64()
		}
		cells := make([]cell, random.IntN(1<<(trial%13)+1))
		for i := range cells {
			cells[i] = cell{hop.Key(random.Uint64() & varying), int64(i)}
		}
		want := slices.Clone(cells)
		slices.SortStableFunc(want, func(a, b cell) int { return cmp.Compare(a.key, b.key) })
		if s.sort(cells); !slices.Equal(cells, want) {
			t.Fatalf("%d cells whose keys vary in %#x are out of order", len(cells), varying)
		}
	}
}
