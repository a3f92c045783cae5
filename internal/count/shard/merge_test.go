package shard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// Changes of every density are walked or searched for, and go into gaps or push rows aside.
func TestMergeAgreesWithAMap(t *testing.T) {
	slowtest.SkipIfShort(t)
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

// Keys of the last two million services have their top bit set, and vectors compare with a sign.
func TestEverySearchFindsTheSamePlaces(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 300 {
		least := pick[hop.Key](random, 0, 1<<63-500, 1<<64-1000)
		draw := func() flows {
			drawn := flows{}
			for range pick(random, 0, 1, 15, 16, 17, 40, 700) {
				drawn[least+hop.Key(random.IntN(1000))] = 1
			}
			return drawn
		}
		keys, rows := collapse.HopsOf(sortedRows(draw())).Keys, sortedRows(draw())
		sought, located, half := make([]uint32, len(rows)), make([]uint32, len(rows)), len(rows)/2
		seek(sought[half:], keys, seek(sought[:half], keys, 0, rows[:half]), rows[half:])
		locate(located, keys, rows)
		for i, row := range rows {
			if want, _ := slices.BinarySearch(keys, row.Key); int(sought[i]) != want || int(located[i]) != want {
				t.Fatalf("key %x is at %d of %d, and was found at %d and %d", row.Key, want, len(keys), sought[i], located[i])
			}
		}
	}
}

func TestAWindowStartsWithTheHopsOfTheOneBefore(t *testing.T) {
	s, usual := newScenario(t, Config{}), flows{}
	for i := range hop.ServiceID(10 * seedShare) {
		usual[direct(services+i, checkout)] = 1
	}
	rowsOf := func(i int) int { return s.a.state.Load().live[i].rows.Len() }
	s.count(day, usual)
	if s.count(day+1, flows{direct(cart, checkout): 2}); rowsOf(1) != 1 {
		t.Fatalf("a window with one hop has %d rows", rowsOf(1))
	}
	some := flows{direct(search, checkout): 3}
	for i := range hop.ServiceID(10) {
		some[direct(services+i, checkout)] = 1
	}
	if s.count(day+1, some); rowsOf(1) != len(usual) {
		t.Fatalf("a window has %d rows, after one of %d", rowsOf(1), len(usual))
	}
	if edges := s.read(callersOf(checkout, day+1, day+2)).Edges; len(edges) != len(some)+1 {
		t.Fatalf("%d hops gave %d edges", len(some)+1, len(edges))
	}
	s.count(day+2, usual)
	if s.count(day+1, some); rowsOf(1) > 2*len(some) {
		t.Fatalf("a window that is over keeps %d rows for its %d hops", rowsOf(1), len(some)+1)
	}
}
