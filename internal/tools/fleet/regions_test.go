package fleet

import (
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/fleet/fleettest"
)

func smallIncident(t *testing.T, kind string) (*Plan, *World) {
	t.Helper()
	p := &Plan{Shape: FourRegions(4).Scaled(0.003), Start: testStart, Duration: 40 * time.Second, Rate: 2000, Batch: 50, Canaries: true, MaxLate: MaxLateness}
	if err := p.Stage(Incident{Kind: kind, At: 10 * time.Second, Until: 30 * time.Second}); err != nil {
		t.Fatal(err)
	}
	p.Schedule(0)
	return p, mustWorld(t, p.Shape)
}

func regionWith(a netip.Addr) int {
	for region := range Regions {
		if RangeOf(region).Contains(a) {
			return region
		}
	}
	return -1
}

func TestTruthOfEachIncidentEqualsRecomputation(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, kind := range []string{Drain, Cut, Reboot} {
		p, w := smallIncident(t, kind)
		truth, leases, schedulers := Truth{}, arrivedBy(w, p, p.End().Add(p.lateness())), NewLeases(w, p).schedulers
		if result := recomputed(t, leases, allFlows(w, p, Whole, truth)); wrongWindows(result, truth) > 0 || len(result) < 4 {
			t.Errorf("%s: %d of %d windows differ from the truth", kind, wrongWindows(result, truth), len(result))
		}
		for i, request := range leases {
			scope := schedulers[i].leaseScope().Prefixes
			for _, e := range request.Events {
				inScope := slices.ContainsFunc(scope, func(p netip.Prefix) bool { return p.Contains(e.Address) })
				if e.Kind != api.Route && (!inScope || regionWith(e.Address) != p.Shape.regionOf(schedulers[i].network)) {
					t.Fatalf("%s leases outside its scope or its region: %+v", request.Source, e)
				}
			}
		}
	}
}

func TestDrainMovesTheTrafficOfTheFleetLoad(t *testing.T) {
	p, w := smallIncident(t, Drain)
	// Each is for the times before, in and after the wave.
	var all, crossing, inEast, intoEast [3]float64
	for _, batch := range allFlows(w, p, Whole, Truth{}) {
		for _, f := range batch.Flows[:len(batch.Flows)-1] { // The last may be a canary.
			into := f.Time.Sub(p.Start)
			phase, from, to := min(2, into/(10*time.Second)), regionWith(f.Src.Addr()), regionWith(f.Dst.Addr())
			if from < 0 || to < 0 || into%(10*time.Second) < time.Second { // A batch is of one phase.
				continue
			}
			if all[phase]++; from != to {
				crossing[phase]++
			}
			if from == DrainedRegion {
				inEast[phase]++
			} else if to == DrainedRegion {
				intoEast[phase]++
			}
		}
	}
	if inEast[2]/all[2] > 1/float64(p.Batch) { // A drained probe still sees one flow.
		t.Errorf("east still has %v of %v flows", inEast[2], all[2])
	}
	for name, c := range map[string]struct{ got, want float64 }{
		"east's share before": {inEast[0] / all[0], 0.4}, "calls into east after": {intoEast[2], 0},
		"crossing before": {crossing[0] / all[0], 0.02}, "crossing in the wave": {crossing[1] / all[1], 0.13}, "rate after": {all[2] / all[0] / 2, 1},
	} {
		if math.Abs(c.got-c.want) > 0.15*c.want {
			t.Errorf("%s is %.3f, want %.3f", name, c.got, c.want)
		}
	}
}

// Many leases are still in transit here, so an oracle that took a flow alone for a proof would fail.
func TestOracleOwesTheCallersThatARecomputationFinds(t *testing.T) {
	p, w := smallIncident(t, Reboot)
	w.shape.FailedShare = 0 // A call that a proxy refused is an edge to that proxy in some windows, which no oracle can owe.
	o, g, leases := NewOracle(w, p), newGenerator(w), arrivedBy(w, p, p.End())
	var flows [len(Regions)][]api.FlowRequest
	for n := range p.Sources() {
		for s, k := p.schedule(n), 25; k < s.batches; k++ {
			made, batch, region := g.batch(p, s, k, Truth{}), api.FlowRequest{}, p.Shape.regionOf(w.networkOf(n))
			o.heardFlows(o.sight(g, p, n, k, made), s.due(k))
			for _, f := range made {
				batch.Flows = append(batch.Flows, f.API())
			}
			flows[region] = append(flows[region], batch)
		}
	}
	compare := func(leases []api.LeaseRequest) (owed, lacking, spare int) {
		found := recomputedCallers(t, leases, flows[:])
		for _, request := range leases {
			o.heardLeases(request.Events, p.End())
		}
		for _, callers := range found {
			spare += len(callers)
		}
		for callee := range o.callers {
			o.EachCaller(callee, func(c Caller, proofs []Proof) {
				if owed++; !found[callee][c] && !found[proofs[0].Proxy][c] || !o.Calls(c.Name, callee, p.End()) {
					lacking++
				}
			})
		}
		return owed, lacking, spare - owed
	}
	early, lacking, _ := compare(leases)
	if early < 100 || lacking > 0 {
		t.Errorf("with leases in transit, %d of %d owed callers are not in the recomputation", lacking, early)
	}
	if owed, lacking, spare := compare(arrivedBy(w, p, p.End().Add(p.lateness()))); owed <= early || lacking != 0 || spare != 0 {
		t.Errorf("with all leases, %d callers are owed; the recomputation lacks %d of them, and has %d more", owed, lacking, spare)
	}
	if c := p.CanariesOf(3); o.Calls(c.Flows[0].Ghost, c.Callee, p.End()) {
		t.Error("a canary's ghost is called a true caller")
	}
}

// recomputedCallers returns those of each callee, given each region's flows.
func recomputedCallers(t *testing.T, leases []api.LeaseRequest, flows [][]api.FlowRequest) map[string]map[Caller]bool {
	t.Helper()
	found := map[string]map[Caller]bool{}
	for region := range Regions {
		_, edges, relays := fleettest.Rows(recomputed(t, leases, flows[region]).Total(), "")
		for _, r := range relays {
			edges = append(edges, api.Edge{Caller: r.Caller, Callee: r.Callee})
		}
		for _, e := range edges {
			if found[e.Callee] == nil {
				found[e.Callee] = map[Caller]bool{}
			}
			found[e.Callee][Caller{e.Caller, region}] = true
		}
	}
	return found
}
