package bulk

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortKeepsTheOrderOfEqualKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var spare []Keyed
	for range 200 {
		rows, mask := make([]Keyed, random.IntN(4*radixSortFrom)), random.Uint64()&random.Uint64()&random.Uint64()
		for i := range rows {
			rows[i] = Keyed{random.Uint64() & mask, i}
		}
		want := slices.SortedStableFunc(slices.Values(rows), func(a, b Keyed) int { return cmp.Compare(a.Key, b.Key) })
		if rows, spare = Sort(rows, spare); !slices.Equal(rows, want) {
			t.Fatalf("%d keys that differ in the bits %x are out of order", len(rows), mask)
		}
	}
}
