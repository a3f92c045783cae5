package finality

import (
	"fmt"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/serve/metrics"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/recompute"
	"github.com/leasemap/leasemap/wire"
)

// wantHonest checks an answer about the last while: no flow is missing, each confirmed edge is true, and
// the edges between the sites that speak are confirmed and exact.
func (e *replay) wantHonest(while time.Duration) (lastKnown int) {
	e.Helper()
	return e.wantHonestAfterRestore(while, e.until)
}

// wantHonestAfterRestore lets the flows from the backup's fixed time on be parked, since a silent site then has every address.
func (e *replay) wantHonestAfterRestore(while time.Duration, backedUp time.Time) (lastKnown int) {
	e.Helper()
	e.await("not all is fixed", time.Minute, func() bool { return e.view().SettledBefore >= hop.At(e.until) })
	e.wait(time.Second)
	a, _ := e.Edges(e.Context(), client.Query{From: e.until.Add(-while), To: e.until})
	hops, _ := e.Hops(e.Context(), client.Query{From: a.From, To: a.To})
	all := e.truth()
	truth, lately := all.Sum(a.From, a.To), all.Sum(a.From.Add(-time.Hour), a.To)
	if hops.Flows != truth.Flows() || a.IsFinal() || a.Parking == nil {
		e.Fatalf("it has %d flows of %d, and says %+v", hops.Flows, truth.Flows(), a.Coverage)
	}
	confirmed, later := 0, all.Sum(backedUp, a.To).Edges
	for _, got := range a.Edges {
		edge := recompute.Edge{Caller: got.Caller, Callee: got.Callee, Via: recompute.Via(got.Via...), Unresolved: got.Unresolved}
		names := fmt.Sprint(got.Caller, got.Callee, got.Via)
		doubted := slices.ContainsFunc(e.sites, func(s *site) bool { return s.silent && strings.Contains(names, s.name) })
		switch fixed := got.Flows - got.ParkedFlows; {
		case fixed > truth.Edges[edge] || got.Confirmed && lately.Edges[edge]+lately.Requests[recompute.LoggedCall{Edge: edge}] == 0:
			e.Fatalf("%v has %d flows, and the answer says %+v", edge, truth.Edges[edge], got)
		case !doubted && len(got.Via) == 0 && !strings.Contains(names, api.Unattributed) && got.Flows > 0:
			if confirmed++; !got.Confirmed && got.Flows > later[edge] || got.ParkedFlows > later[edge] || got.Flows != truth.Edges[edge] {
				e.Fatalf("%v is in no doubt and has %d flows, and the answer says %+v", edge, truth.Edges[edge], got)
			}
		case got.LastKnown:
			lastKnown++
		}
	}
	if confirmed == 0 {
		e.Fatal("nothing is confirmed")
	}
	return lastKnown
}

// empty has a node lose its disk, and waits until it has caught up.
func (e *replay) empty(node int) {
	e.hosts[node].Crash()
	e.hosts[node].SetDisk(sim.NewDisk())
	e.nodes[node], e.endpoints[node] = e.bootOne(e.hosts[node])
	e.await("an emptied node is unwell", 10*time.Minute, func() bool { return e.nodes[node].View() != nil && len(e.nodes[node].Host().Health()) == 0 })
}

func TestEveryKindOfRecordIsParkedBackedUpAndReturnedInParts(t *testing.T) {
	slowtest.SkipIfShort(t)
	e := start(t).replay(9*time.Hour, 10*time.Minute, 100)
	west, north := e.sites[1], e.sites[2]
	e.play(time.Hour)
	west.silent = true
	e.play(time.Hour)
	north.silent = true
	if e.play(2 * time.Hour); e.wantHonest(time.Hour) == 0 {
		t.Error("no edge is last known")
	}
	e.tell(north, e.until.Add(-75*time.Minute))
	e.play(time.Hour)
	fixed := e.view().FixedBefore.UTC()
	archive, before := e.backUp(), e.view().FinalBefore.UTC()
	e.play(time.Hour)
	e.restoreAndResume(archive, before)
	e.play(time.Hour)
	e.wantHonestAfterRestore(5*time.Hour, fixed)
	north.silent = false
	e.play(time.Hour)
	if e.empty(1); e.view().PublishedFinal() > hop.At(west.toldBefore) {
		t.Fatalf("windows are final before %v", e.view().PublishedFinal().UTC())
	}
	e.finish()
	e.wantExact()
}

func TestRetiringASilentSourceEndsItsLeasesWhereItFellSilent(t *testing.T) {
	e := start(t).replay(3*time.Hour, time.Minute, 60)
	e.play(5 * time.Minute)
	e.sites[1].silent = true
	e.play(20 * time.Minute)
	e.retire(e.sites[1])
	e.play(5 * time.Minute)
	e.finish()
	e.wantExact()
}

func TestAFlowForAWindowWithParkedOnesIsNotLate(t *testing.T) {
	e := start(t).replay(5*time.Hour, time.Minute, 60)
	e.play(5 * time.Minute)
	e.sites[1].silent = true
	e.play(2 * time.Hour)
	old := api.FlowRequest{}
	for range 300 {
		old.Flows = append(old.Flows, api.Flow{Time: e.sites[1].toldBefore.Add(e.Between(0, 110*time.Minute)), Src: e.anyEnd(1), Dst: e.anyEnd(80)})
	}
	e.send(old)
	e.sent = append(e.sent, old)
	e.play(2 * time.Minute)
	e.wantHonest(2 * time.Hour)
	e.finish()
	e.wantExact()
}

// overspend parks flows until they have used up the budget. It returns the batch that is next.
func overspend(t *testing.T, overflow string) (*replay, api.FlowRequest) {
	e := start(t).replay(3*time.Hour, time.Minute, 20_000)
	e.set(control.ParkBudgetSetting, "1MB")
	e.set(control.ParkOverflowSetting, overflow)
	e.sites[1].silent = true
	e.perTurn = 10
	e.play(4 * time.Minute)
	for e.perTurn = 20_000; !e.view().ParkBudgetUsed() && e.until.Before(e.began.Add(20*time.Minute)); {
		e.play(time.Minute)
	}
	return e, e.nextBatch()
}

func TestAUsedUpBudgetRefusesFlowsAndLosesNone(t *testing.T) {
	slowtest.SkipIfShort(t)
	e, next := overspend(t, "refuse")
	parked := e.view().Fleet.Parked
	if parked.Bytes > 10*parked.Flows {
		t.Errorf("%d records take %d bytes", parked.Flows, parked.Bytes)
	}
	e.wait(time.Second)
	refusal := e.try(e.ingest(api.FlowRequest{Flows: next.Flows}, new(wire.Reply)))
	for _, said := range []string{fmt.Sprint(refusal), fmt.Sprint(e.status().Problems)} {
		for _, word := range []string{"west", "retire", control.ParkBudgetSetting, control.ParkOverflowSetting} {
			if !strings.Contains(said, word) {
				t.Errorf("%q does not name %s", said, word)
			}
		}
	}
	e.sites[1].silent = false
	e.tellAll()
	e.send(next)
	e.sent = append(e.sent, next)
	e.finish()
	e.wantExact()
}

func TestAUsedUpBudgetMayGiveUpTheOldestOwners(t *testing.T) {
	e, next := overspend(t, "unattribute")
	e.send(next)
	e.sent = append(e.sent, next)
	e.play(time.Minute)
	e.await("the budget stays used up", time.Minute, func() bool { return !e.view().ParkBudgetUsed() })
	e.finish()
	truth, givenUp := e.truth(), 0
	for _, w := range truth {
		a, _ := e.Hops(t.Context(), client.Query{From: w.Start, To: w.Start.Add(recompute.WindowLength)})
		got := recompute.FromAnswers(a, api.EdgesAnswer{})
		for h, flows := range got.Hops {
			switch {
			case flows <= w.Hops[h]:
			case h.Caller != api.Unattributed && h.Callee != api.Unattributed:
				t.Fatalf("at %v %v has %d flows of %d", w.Start, h, flows, w.Hops[h])
			case len(e.view().NoticesIn(hop.At(w.Start), hop.At(w.Start)+1)) == 0:
				t.Fatalf("at %v flows were given up without a notice", w.Start)
			default:
				givenUp++
			}
		}
		if got.Flows() != w.Flows() {
			t.Fatalf("at %v there are %d flows of %d", w.Start, got.Flows(), w.Flows())
		}
	}
	if givenUp == 0 || !strings.Contains(e.notices(), string(control.ParkOverflow)) {
		t.Errorf("%d rows were given up, and the notices are %s", givenUp, e.notices())
	}
}

func TestFailuresOnParkedPathsAreExportedUnderTheSourcesName(t *testing.T) {
	e := start(t).replay(90*time.Minute, time.Minute, 10)
	east, west := e.sites[0], e.sites[1]
	west.silent = true
	e.play(90 * time.Minute)
	from, to := netip.AddrPortFrom(west.address(1), 1), netip.AddrPortFrom(east.address(1), 80)
	r := api.FlowRequest{CompleteBefore: e.Now(), Flows: []api.Flow{{Time: e.until.Add(-1), Src: from, Dst: to}}}
	for range 200 {
		r.Flows = append(r.Flows, api.Flow{Time: e.until.Add(e.Between(0, e.Now().Sub(e.until))), Src: from, Dst: to, Failed: true})
	}
	e.send(r)
	e.wait(2 * time.Second)
	scraped := httptest.NewRecorder()
	metrics.NewWatch(func(callee string, from, to time.Time) (*api.EdgesAnswer, error) {
		a, err := e.Edges(t.Context(), client.Query{Callee: callee, From: from, To: to})
		return &a, err
	}).Serve(scraped, httptest.NewRequestWithContext(t.Context(), "GET", "/", nil), []string{east.tenants[1].Service})
	if want := fmt.Sprintf("leasemap_parked_failing_flows{callee=%q,source=\"west\"} ", east.tenants[1].Service); !strings.Contains(scraped.Body.String(), want) {
		t.Errorf("it lacks %s:\n%s", want, scraped.Body)
	}
}

func TestTheParkBudgetFollowsTheDisks(t *testing.T) {
	slowtest.SkipIfShort(t)
	e := start(t).replay(6*time.Hour, 10*time.Minute, 100)
	e.sites[1].silent = true
	for _, capacity := range []int64{2e9, 400e9} {
		e.hosts[0].Disk.SetCapacity(capacity)
		e.play(2 * time.Hour) // It fails if a batch is refused.
		parked := e.status().Parked
		if parked == nil || parked.Flows == 0 || parked.LastsSeconds == nil || parked.BudgetBytes < capacity/2 || parked.BudgetBytes > capacity*3/4 {
			t.Fatalf("with %d bytes on the smallest disk, status has %+v", capacity, parked)
		}
	}
	e.sites[1].silent = false
	e.finish()
	e.wantExact()
}
