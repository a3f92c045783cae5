package shard

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestTheBusiestRowsAreThoseThatASortPutsFirst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		rows, limit, widest := make([]hop.Row, random.IntN(40)), 1+random.IntN(30), 1+random.IntN(62)
		for i := range rows {
			rows[i] = hop.Row{Key: hop.Key(i), Count: hop.Count{Flows: 1 + random.Int64N(1<<random.IntN(widest+1))}}
		}
		want := slices.Clone(rows)
		slices.SortStableFunc(want, func(a, b hop.Row) int { return cmp.Compare(b.Flows, a.Flows) })
		want = want[:min(limit, len(want))]
		slices.SortFunc(want, func(a, b hop.Row) int { return cmp.Compare(a.Key, b.Key) })
		if got := keepBusiest(slices.Clone(rows), limit); !slices.Equal(got, want) {
			t.Fatalf("the %d busiest of %v are %v, and not %v", limit, rows, want, got)
		}
	}
}
