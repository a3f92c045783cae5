package lease

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A copied address changes hands each second, and now and then a recent tenure is retracted, shortened or restored.
// At any position and time its owner is the one that had last been sent, and reading the present takes few records.
func TestABusyCopiedAddressCostsOnlyItsRecentClaims(t *testing.T) {
	const turns = 200
	for seed := range uint64(5) {
		random, table := rand.New(rand.NewPCG(seed, 2)), NewTable(nil, "")
		var truths [][]string // By position, and then by half seconds.
		owners, ends := make([]string, 2*turns), make([]int, turns)
		send := func(turn, halves int) {
			claim := api.Claim{Address: netip.MustParsePrefix(oneIP + "/32"), Workload: fmt.Sprint("w", turn), Service: fmt.Sprint("s", turn), Sure: api.Period{From: sec(turn).UTC()}}
			switch halves {
			case 0:
				claim.Sure = api.Period{}
			case 1, 2:
				claim.Sure.Until = claim.Sure.From.Add(time.Duration(halves) * time.Second / 2)
			}
			ends[turn] = halves
			batch, _ := table.PrepareRequest(&api.LeaseRequest{Source: "region:west", Epoch: 1, Claims: []api.Claim{claim}})
			batch.Prevail()
			if _, refusal := table.Apply(Position(len(truths)+1), batch, 0); refusal != nil {
				t.Fatal(refusal)
			}
			for half := range 2 {
				if owners[2*turn+half] = api.Unattributed; half < halves {
					owners[2*turn+half] = claim.Service
				}
			}
			truths = append(truths, append([]string(nil), owners[:2*turn+2]...))
		}
		for turn := range turns {
			send(turn, 3)
			if send(turn, 2); turn > 20 && turn < turns-50 && random.IntN(8) == 0 {
				send(turn-random.IntN(20), random.IntN(3))
			}
		}
		wantLastClaims(t, table, ends)
		for range 3000 {
			v := random.IntN(len(truths))
			half := len(truths[v]) - 1 - random.IntN(min(len(truths[v]), 80))
			from := sec(0) + hop.Time(half)*hop.Time(time.Second/2)
			spans, _ := table.Spans(nil, shared(oneIP), Position(v+1), from, from+1)
			if got := table.Name(spans[0].Party.Service()); got != truths[v][half] {
				t.Fatalf("seed %d: at position %d and %.1f s the owner is %s, want %s", seed, v+1, float64(half)/2, got, truths[v][half])
			}
		}
		if read := len(table.store.appendRecords(nil, shared(oneIP), newest, sec(turns-1), hop.Forever)); read > usualEvents {
			t.Errorf("seed %d: reading the last second takes %d records", seed, read)
		}
	}
}

// wantLastClaims takes for how many half seconds each turn's claim was last sent.
func wantLastClaims(t *testing.T, table *Table, halves []int) {
	t.Helper()
	for half := 2 * len(halves); half > 0; half-- {
		want := 0
		for turn, n := range halves {
			want += int(bit(n > 0 && 2*turn+n >= half))
		}
		if got := table.ClaimsOn("region:west", shared(oneIP), sec(0)+hop.Time(half)*hop.Time(time.Second/2)); len(got) != want {
			t.Fatalf("%d claims last until %.1f s, want %d", len(got), float64(half)/2, want)
		}
	}
}
