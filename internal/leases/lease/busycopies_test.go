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
	const ownerships = 200
	for seed := range uint64(5) {
		random, table := rand.New(rand.NewPCG(seed, 2)), NewTable(nil, "")
		var truths [][]string // By position, and then by half seconds.
		owners, ends := make([]string, 2*ownerships), make([]int, ownerships)
		send := func(ownership, halves int) {
			claim := api.Claim{Address: netip.MustParsePrefix(oneIP + "/32"), Workload: fmt.Sprint("w", ownership), Service: fmt.Sprint("s", ownership), Sure: api.Period{From: sec(ownership).UTC()}}
			switch halves {
			case 0:
				claim.Sure = api.Period{}
			case 1, 2:
				claim.Sure.Until = claim.Sure.From.Add(time.Duration(halves) * time.Second / 2)
			}
			ends[ownership] = halves
			batch, _ := table.PrepareRequest(&api.LeaseRequest{Source: "region:west", Epoch: 1, Claims: []api.Claim{claim}})
			batch.Prevail()
			if _, refusal := table.Apply(Position(len(truths)+1), batch, 0); refusal != nil {
				t.Fatal(refusal)
			}
			for half := range 2 {
				if owners[2*ownership+half] = api.Unattributed; half < halves {
					owners[2*ownership+half] = claim.Service
				}
			}
			truths = append(truths, append([]string(nil), owners[:2*ownership+2]...))
		}
		for ownership := range ownerships {
			send(ownership, 3)
			if send(ownership, 2); ownership > 20 && ownership < ownerships-50 && random.IntN(8) == 0 {
				send(ownership-random.IntN(20), random.IntN(3))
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
		if read := len(table.store.appendRecords(nil, shared(oneIP), newest, sec(ownerships-1), hop.Forever)); read > usualEvents {
			t.Errorf("seed %d: reading the last second takes %d records", seed, read)
		}
	}
}

// wantLastClaims takes for how many half seconds each turn's claim was last sent.
func wantLastClaims(t *testing.T, table *Table, halves []int) {
	t.Helper()
	for half := 2 * len(halves); half > 0; half-- {
		want := 0
		for ownership, n := range halves {
			want += int(bit(n > 0 && 2*ownership+n >= half))
		}
		if got := table.ClaimsOn("region:west", shared(oneIP), sec(0)+hop.Time(half)*hop.Time(time.Second/2)); len(got) != want {
			t.Fatalf("%d claims last until %.1f s, want %d", len(got), float64(half)/2, want)
		}
	}
}

// Claims that yield for good stay ended by tenants that a checkpoint has long passed.
func TestCheckpointsAmongClaimsChangeNoOwner(t *testing.T) {
	const seconds = 150
	for seed := range uint64(40) {
		random, s := rand.New(rand.NewPCG(seed, 3)), newScenario(t)
		send := func(claim api.Claim) {
			claim.Address, claim.Service = netip.MustParsePrefix(oneIP+"/32"), "s"+claim.Workload
			batch, _ := s.PrepareRequest(&api.LeaseRequest{Source: fmt.Sprint("source-", claim.Workload[1]%2), Epoch: 1, Claims: []api.Claim{claim}})
			if s.at++; batch.Check() != nil {
				t.Fatalf("%+v is unsound", claim)
			}
			if _, refusal := s.Apply(s.at, batch, s.fixed); refusal != nil {
				t.Fatal(refusal)
			}
		}
		for now := 10; now < seconds; now++ {
			s.fixed = sec(now - 1)
			claim := api.Claim{Workload: fmt.Sprint("w", random.IntN(3)), ID: fmt.Sprint(now), Sure: api.Period{From: sec(now).UTC()}}
			if random.IntN(4) == 0 {
				claim.Since = sec(now - random.IntN(9)).UTC()
			}
			if random.IntN(25) == 0 { // It lasts, unless a tenant that began later has come.
				claim.Since, claim.Yields = sec(now-random.IntN(9)).UTC(), []api.Yield{api.YieldForGood, api.YieldForGood, api.YieldMeanwhile}[random.IntN(3)]
				send(claim)
				continue
			}
			send(claim)
			claim.Sure.Until = claim.Sure.From.Add([]time.Duration{1, time.Second / 2}[random.IntN(2)])
			send(claim)
		}
		for range 300 {
			v, at := Position(1+random.IntN(int(s.at))), sec(10+random.IntN(seconds))+second*3/4
			brief, _ := s.Spans(nil, shared(oneIP), v, at, at+1)
			whole, _ := s.Spans(nil, shared(oneIP), v, 0, at+1)
			if want := whole[len(whole)-1]; brief[0].Party != want.Party || brief[0].Vacant != want.Vacant {
				t.Fatalf("seed %d: at position %d and %v a checkpoint gives %+v, and all records %+v", seed, v, at, brief[0], want)
			}
		}
		if read := len(s.store.appendRecords(nil, shared(oneIP), newest, sec(seconds-1), hop.Forever)); read > seconds/3 {
			t.Errorf("seed %d: reading the last second takes %d records", seed, read)
		}
	}
}
