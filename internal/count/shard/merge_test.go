package shard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// Changes of every density are walked or searched for, and go into gaps or push rows aside.
func TestMergeAgreesWithAMap(t *testing.T) {
	var m merger
	for seed := range uint64(20) {
		random, model := rand.New(rand.NewPCG(seed, 0)), flows{}
		var merged tally
		for round := range 25 {
			change, size := flows{}, pick(random, 1, 20, 40, 300, 3000)
			if round == 0 {
				size = 20_000
			}
			for range size {
				key := hop.Key(random.IntN(15_000))
				if change[key] = 1; model[key] > 0 && random.IntN(2) == 0 {
					change[key] = -model[key]
				}
			}
			for key, n := range change {
				model[key] += n
			}
			m.merge(&merged, sortedRows(change))
			rows, zeros := merged.rows, merged.emptied
			rising := slices.IsSortedFunc(rows.Keys, func(a, b hop.Key) int { return int(a) - int(b) - 1 })
			if got := rows.AppendRows(nil); !rising || !slices.Equal(got, sortedRows(model)) || zeros != rows.Len()-len(got) {
				t.Fatalf("seed %d, round %d: %d rows with %d zeros differ from the map", seed, round, rows.Len(), zeros)
			}
		}
	}
}
