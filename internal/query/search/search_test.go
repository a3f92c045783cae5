package search

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/query/search/searchtest"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// changed returns x with the names that were, by id, replaced by those that are.
func changed(x *Index, were, are []string) *Index {
	var removed, added []Name
	for i, name := range are {
		if were[i] != name && were[i] != "" {
			removed = append(removed, Name{hop.ServiceID(i), were[i]})
		}
		if were[i] != name && name != "" {
			added = append(added, Name{hop.ServiceID(i), name})
		}
	}
	return x.With(removed, added, func(id hop.ServiceID) string { return are[id] })
}

// odd returns a short name from few letters, so that it is close to many others. Some have
// several bytes, and some change their length with their case.
func odd(random *rand.Rand) string {
	letters, name := []rune("aAb/éÉİȺ世"), ""
	for range 1 + random.IntN(9) {
		name += string(letters[random.IntN(len(letters))])
	}
	return name
}

func TestTheIndexAgreesWithAScanAsNamesComeAndGo(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 1))
		unused := searchtest.Jobs(random, 60_000)
		names, x, taken := make([]string, 12_000), &Index{}, map[string]bool{}
		for _, changing := range []int{100, 1, 30, 100, 1} {
			were, freeing := slices.Clone(names), random.IntN(100)
			for i := range names {
				if random.IntN(100) >= changing {
					continue
				}
				if names[i], unused = unused[0], unused[1:]; seed%2 == 1 {
					names[i] = odd(random)
				}
				if taken[names[i]] || random.IntN(100) < freeing {
					names[i] = ""
				}
				taken[names[i]] = true
			}
			x = changed(x, were, names)
			for range 25 {
				check(t, x, names, searchtest.Typed(random, names[random.IntN(len(names))]), random.IntN(4)*random.IntN(40))
			}
		}
	}
}

func check(t *testing.T, x *Index, names []string, typed string, limit int) {
	t.Helper()
	var got []string
	found, total := x.Find(typed, limit)
	for _, n := range found {
		if got = append(got, n.Name); names[n.ID] != n.Name {
			t.Fatalf("%q is not the name of %d", n.Name, n.ID)
		}
	}
	if want, all := searchtest.Find(names, typed, limit); !slices.Equal(got, want) || total != all {
		t.Fatalf("%q finds %d: %.300q, want %d: %.300q", typed, total, fmt.Sprint(got), all, fmt.Sprint(want))
	}
	if got, want := x.Suggest(typed), searchtest.Suggest(names, typed); !slices.Equal(got, want) {
		t.Fatalf("%q suggests %q, want %q", typed, got, want)
	}
}

func TestLongLivedNamesLeaveNoTrailOfSmallChunks(t *testing.T) {
	const rounds, jobs = 40, 3000
	names, x := make([]string, rounds+jobs), &Index{}
	for round := range rounds {
		were := slices.Clone(names)
		names[round] = fmt.Sprintf("job-%03d-0000", round)
		for i := range jobs {
			names[rounds+i] = fmt.Sprintf("job-%03d-%04d", round, i+1)
		}
		x = changed(x, were, slices.Clone(names))
	}
	if chunks := len(x.chunks[shapeOf(names[0])]); chunks > 3 {
		t.Fatalf("%d names are in %d chunks", len(names), chunks)
	}
}

func BenchmarkFourMillionNames(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	names := searchtest.Jobs(random, 4_000_000)
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	began := time.Now()
	x := changed(&Index{}, make([]string, len(names)), names)
	took := time.Since(began)
	runtime.GC()
	runtime.ReadMemStats(&after)
	b.Logf("built in %v, and takes %d MB", took, (after.HeapAlloc-before.HeapAlloc)/1e6)
	for name, ask := range map[string]func(string){
		"find": func(typed string) { x.Find(typed, 1000) }, "suggest": func(typed string) { x.Suggest(typed) },
	} {
		b.Run(name, func(b *testing.B) {
			var worst time.Duration
			for b.Loop() {
				began := time.Now()
				ask(searchtest.Typed(random, names[random.IntN(len(names))]))
				worst = max(worst, time.Since(began))
			}
			b.ReportMetric(worst.Seconds()*1000, "worst-ms")
		})
	}
}
