package fleet

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

func shaped(t testing.TB, name string, seed uint64) *Plan {
	t.Helper()
	p, err := Shaped(name, seed)
	if err != nil {
		t.Fatal(err)
	}
	p.Start, p.Duration, p.Rate, p.Canaries = testStart, 30*time.Second, 5_000_000, true
	p.Schedule(0)
	return p
}

// smallShaped keeps a fleet's proportions, but for a drift that shows in a short test.
func smallShaped(t testing.TB, name string, seed uint64) *Plan {
	t.Helper()
	p := shaped(t, name, seed)
	p.Shape, p.Rate, p.Batch, p.Duration = p.Shape.Scaled(0.01), 400, 50, 70*time.Second
	p.Shape.Drift = min(p.Shape.Drift, 20*time.Second)
	return p
}

func TestEveryDrawCanBePlayed(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(2000) {
		p := shaped(t, "drawn", seed)
		if err := p.Check(); err != nil {
			t.Fatalf("seed %d: %v: %s", seed, err, p.Describe())
		}
		if again := shaped(t, "drawn", seed).Describe(); again != p.Describe() || seen[again] {
			t.Fatalf("seed %d draws %s, and then %s", seed, p.Describe(), again)
		}
		seen[p.Describe()] = true
	}
}

// played returns a second's flows of a full-sized fleet, and the generator with their drafts.
func played(t *testing.T, name string, at time.Time) (*generator, []wire.Flow) {
	g := newGenerator(mustWorld(t, shaped(t, name, 1).Shape))
	return g, g.generate(0, at.UnixNano(), at.UnixNano()+1e9, 60_000, Truth{})
}

func TestJobsChangeHandsUnderAFifthOfTheFlows(t *testing.T) {
	g, flows := played(t, "jobs", testStart)
	onJobs, tenants := 0, map[wire.Addr]map[serviceID]bool{}
	for i, d := range g.drafts {
		for address, id := range map[wire.Addr]serviceID{flows[i].Src: d.caller, flows[i].Dst: d.callee} {
			if id < g.world.firstJobs[0] {
				continue
			}
			if onJobs++; tenants[address] == nil {
				tenants[address] = map[serviceID]bool{}
			}
			tenants[address][id] = true
		}
	}
	held := 0
	for _, ids := range tenants {
		held += len(ids)
	}
	if onJobs < 11_500 || onJobs > 12_500 || len(tenants) < 1000 || len(tenants) > 1100 || held < 3*len(tenants) {
		t.Errorf("%d flows are on %d addresses, which had %d tenants in a second", onJobs, len(tenants), held)
	}
}

func TestStrangersAreOnAThirdOfTheFlows(t *testing.T) {
	g, flows := played(t, "strangers", testStart)
	seen, six := map[wire.Addr]bool{}, 0
	for i, d := range g.drafts {
		for address, id := range map[wire.Addr]serviceID{flows[i].Src: d.caller, flows[i].Dst: d.callee} {
			if id == g.world.strangers {
				seen[address] = true
			}
			if !address.Is4() {
				six++
			}
		}
	}
	if len(seen) < 19_500 || len(seen) > 20_500 || six < 9_500 || six > 10_500 {
		t.Errorf("%d different strangers, and %d IPv6 addresses", len(seen), six)
	}
}

func TestEdgesDriftAtAnEvenRate(t *testing.T) {
	p := shaped(t, "churn", 1)
	w := mustWorld(t, p.Shape)
	drifting, moved := 0, 0
	for _, c := range w.calls {
		if before, after := c, c; c.drifts {
			w.takeOver(&before, testStart.UnixNano())
			w.takeOver(&after, testStart.Add(p.Shape.Drift/4).UnixNano())
			if drifting++; before.hop != after.hop {
				moved++
			}
		}
	}
	if share := float64(moved) / float64(drifting); drifting < len(w.calls)*4/5 || share < 0.24 || share > 0.26 {
		t.Errorf("%d of %d edges drift, and %d moved in a quarter of their life", drifting, len(w.calls), moved)
	}
}

// Figures of different releases compare only while these fleets stay as they are.
func TestReferenceFleetsNeverChange(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, want := range map[string]uint64{"kestrel": 0x1d21c406f9ab974e, "clusters": 0xca7f55d6379a8f02} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := shaped(t, name, 1)
			p.Rate = 2000
			w, truth, sum := mustWorld(t, p.Shape), Truth{}, xxhash.New()
			asked := w.Popularity()
			for _, played := range []any{allFlows(w, p, Whole, truth), truth, arrivedBy(w, p, p.End().Add(time.Minute)), asked(), asked()} {
				if err := json.NewEncoder(sum).Encode(played); err != nil {
					t.Fatal(err)
				}
			}
			if got := sum.Sum64(); got != want {
				t.Errorf("the flows and leases hash to %#x, not %#x", got, want)
			}
		})
	}
}

func TestAQuickOutageEndsInRealTime(t *testing.T) {
	p := &Plan{Start: testStart, Outage: Outage{Length: time.Hour, Speed: 30}}
	p.Schedule(0)
	if first := p.SendAt(p.Start); !first.Equal(testStart) {
		t.Errorf("it begins at %v, not %v", first, testStart)
	}
	if half := p.SendAt(p.Start.Add(30 * time.Minute)).Sub(testStart); half != time.Minute {
		t.Errorf("half of it takes %v", half)
	}
	if tail := p.Return().Add(-outageTail); !p.SendAt(tail).Equal(tail) || !p.SendAt(p.Return()).Equal(p.Return()) {
		t.Errorf("what is due at %v is sent at %v", tail, p.SendAt(tail))
	}
}
