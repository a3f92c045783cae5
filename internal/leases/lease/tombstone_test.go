package lease

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

func nthHost(n int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, byte(n)}) }

// wantAlike compares two tables now and at the position before, and their changes since.
func wantAlike(t *testing.T, when string, buried, stored *scenario, before Position, fixed int) {
	t.Helper()
	spans := func(s *scenario, n int, v Position, from int) []Span {
		found, err := s.Spans(nil, address.From(address.Shared, nthHost(n)), v, sec(from), hop.Forever)
		s.must(err)
		return found
	}
	for n := range 3 {
		if got, want := spans(buried, n, buried.at, 0), spans(stored, n, stored.at, 0); !slices.Equal(got, want) {
			t.Fatalf("%s: host %d has %v, want %v", when, n, got, want)
		}
		if got, want := spans(buried, n, before, fixed), spans(stored, n, before, fixed); !slices.Equal(got, want) {
			t.Fatalf("%s: before that host %d had %v, want %v", when, n, got, want)
		}
	}
	changes := buried.Changes(nil, before, buried.at)
	for _, want := range stored.Changes(nil, before, stored.at) {
		covers := func(c Change) bool {
			return c.Address == want.Address && c.At == want.At && c.From <= want.From && c.Until >= want.Until
		}
		if !buried.Changed(before, buried.at) || !slices.ContainsFunc(changes, covers) {
			t.Fatalf("%s: the changes %v lack %v", when, changes, want)
		}
	}
}

// The other table stores a revision for each claim, as release 0.5.1 did.
func TestATombstoneGivesWhatARevisionOfEachClaimWould(t *testing.T) {
	for seed := range uint64(200) {
		rng, buried, stored := rand.New(rand.NewPCG(seed, 0)), newScenario(t), newScenario(t)
		for now := 100; now < 400; now += 10 {
			source, before, fixed := []string{"a", "b"}[rng.IntN(2)], buried.at, int(buried.fixed/second)
			stored.BeforeScopes = true
			switch rng.IntN(6) {
			case 0:
				progress, records, first := now-rng.IntN(40), buried.Records(), len(buried.store.list[0].tombstones) == 0
				if got, want := buried.retire(source, progress), stored.retire(source, progress); !reflect.DeepEqual(got, want) {
					t.Fatalf("seed %d: at %d the outcome is %+v, want %+v", seed, now, got, want)
				}
				if first && buried.Records() != records {
					t.Fatalf("seed %d: a retirement has added %d records", seed, buried.Records()-records)
				}
			case 1:
				to := max(buried.fixed, sec(now-rng.IntN(30)))
				if got, want := buried.Conflicts(buried.fixed, to), stored.Conflicts(stored.fixed, to); !slices.Equal(got, want) {
					t.Fatalf("seed %d: at %d the conflicts are %v, want %v", seed, now, got, want)
				}
				buried.archive(int(to / second))
				stored.archive(int(to / second))
				buried.restart()
			default:
				from := now - rng.IntN(20)
				c := claimed(fmt.Sprint("w", rng.IntN(3)), from, rng.IntN(2)*(from+1+rng.IntN(50)), []api.Yield{api.YieldNever, api.YieldMeanwhile, api.YieldForGood}[rng.IntN(3)])
				c.Address = api.Range(nthHost(rng.IntN(3)))
				buried.from(source).claim(c)
				stored.from(source).claim(c)
			}
			wantAlike(t, fmt.Sprintf("seed %d, at %d", seed, now), buried, stored, before, fixed)
		}
		if buried.archive(1000); len(buried.store.list[0].tombstones) > 0 {
			t.Fatalf("seed %d: %v outlast the claims that they cover", seed, buried.store.list[0].tombstones)
		}
	}
}
