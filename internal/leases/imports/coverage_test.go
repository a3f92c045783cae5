package imports

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestACoverageFindsWhatComparingEachPairDoes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	random := func() Record {
		first := hop.Time(10 + rng.IntN(100))
		r := flows("x", "f", first, first+hop.Time(rng.IntN(20)))
		r.From, r.To, r.Network = r.First-hop.Time(rng.IntN(3)), r.Last+hop.Time(rng.IntN(3)), []string{"", "east", "west"}[rng.IntN(3)]
		return r
	}
	for range 5000 {
		known, r, final := []Record{random(), random(), random(), random()}, random(), hop.Time(rng.IntN(80))
		overlaps := func(o Record) bool { return r.api().Overlaps(o.api()) && final <= min(r.To, o.Last) }
		if found := newCoverage(known).overlap(&r, final); (found != nil) != slices.ContainsFunc(known, overlaps) || found != nil && !overlaps(*found) {
			t.Fatalf("from %d on, %+v overlaps %+v of %+v", final, r, found, known)
		}
	}
}

// The second command is held against the first in processor time, so that a busy machine makes no difference.
func TestBeginningImportsCostsNoMoreBesideManyOthers(t *testing.T) {
	for _, feed := range []string{"a", "b"} {
		var table Table
		cost := func(source, feed string, offset int) time.Duration {
			var records []Record
			for i := range api.MaxImports / 2 {
				records = append(records, flows(fmt.Sprint(source, i), feed, hop.Time(2*i+offset), hop.Time(2*i+offset)))
			}
			var before, after syscall.Rusage
			r, err := beginning(source, records...), syscall.Getrusage(syscall.RUSAGE_SELF, &before)
			if refusal := table.Apply(r, 0, 0); refusal != nil || err != nil || syscall.Getrusage(syscall.RUSAGE_SELF, &after) != nil {
				t.Fatal(refusal, err)
			}
			return time.Duration(after.Utime.Nano() - before.Utime.Nano())
		}
		if first, second := cost("x", "a", 1), cost("y", feed, 2); second > 20*max(first, 25*time.Millisecond) {
			t.Errorf("the first command takes %v, and the second, in the feed %s, takes %v", first, feed, second)
		}
	}
}
