package control

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// A starvedGroup has waited for its one lease source on exhausted disks for a quarter of an hour.
type starvedGroup struct {
	*soloGroup
	stuck time.Time
}

func newStarvedGroup(t *testing.T, first func(stuck time.Time) api.LeaseRequest) *starvedGroup {
	g := &starvedGroup{soloGroup: newSoloGroup(t)}
	g.pass(5*time.Second, nil)
	g.stuck = g.env.Now()
	g.send(first(g.stuck))
	g.machine.config.Starved = func() bool { return true }
	if g.pass(15*time.Minute, nil); !g.machine.Starving() {
		t.Fatal("the cluster is not starving")
	}
	return g
}

// wider is what a snapshot may gain as its numbers grow.
const wider = 32

func statement(t time.Time) api.LeaseRequest {
	return api.LeaseRequest{Source: "a", Instance: "one", CompleteBefore: t}
}

// pass calls each once a second, unless it is nil, and returns by how many bytes a snapshot has grown.
// Only that takes room for good.
func (g *starvedGroup) pass(d time.Duration, each func()) int {
	before := len(snapshotOf(g.t, g.machine.core))
	for range d / time.Second {
		g.world.Run(time.Second)
		g.machine.Serve(MethodReport, reportOf(g.machine.View()), func([]byte, error) {})
		if each != nil {
			each()
		}
	}
	return len(snapshotOf(g.t, g.machine.core)) - before
}

// send does as a node does. The answer is zero if the request is refused.
func (g *starvedGroup) send(req api.LeaseRequest) api.LeaseResponse {
	data, refusal := g.machine.EncodeLeases(&req, hop.At(g.env.Now()))
	if refusal != nil {
		return api.LeaseResponse{}
	}
	answer, _ := DecodeLeaseResult(g.commit(data))
	return answer
}

func (g *starvedGroup) settled() bool { return g.machine.View().SettledBefore > hop.At(g.stuck) }

func TestRivalsTakeNoRoomAndEitherMayBeTheOneThatStays(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, stays := range []string{"one", "two"} {
		g := newStarvedGroup(t, statement)
		g.send(statement(g.stuck.Add(time.Nanosecond))) // It has the name again.
		if g.send(api.LeaseRequest{Source: "a", Instance: "two"}); !g.machine.View().LeaseSources[0].Contested {
			t.Fatal("a rival's greeting is not noticed")
		}
		as := func(instance string) {
			g.send(api.LeaseRequest{Source: "a", Instance: instance, CompleteBefore: g.env.Now()})
		}
		both := func() { as("two"); as("one") }
		g.pass(time.Minute, both)
		if grown := g.pass(time.Hour, both); grown > wider || g.settled() {
			t.Fatalf("the contest takes %d bytes, and settles: %v", grown, g.settled())
		}
		if g.pass(150*time.Second, func() { as(stays) }); !g.settled() {
			t.Fatalf("nothing settles with %q alone", stays)
		}
	}
}

func TestASourceThatReportsSeldomSettlesAStarvingCluster(t *testing.T) {
	g := newStarvedGroup(t, func(t time.Time) api.LeaseRequest { return api.LeaseRequest{Source: "a", Now: t} })
	for range 4 {
		g.send(api.LeaseRequest{Source: "a", Now: g.env.Now()})
		g.pass(90*time.Second, nil)
	}
	if !g.settled() {
		t.Fatal("nothing has settled")
	}
}

func TestADoubtfulLastEndsItsSourceInAStarvingCluster(t *testing.T) {
	g := newStarvedGroup(t, statement)
	for range 2 { // The first is refused.
		g.send(api.LeaseRequest{Source: "a", CompleteBefore: g.stuck.Add(-time.Second), Last: true})
		g.pass(provenAfter+time.Second, nil)
	}
	if g.pass(7*time.Minute, nil); !g.settled() {
		t.Fatal("nothing has settled")
	}
}

func TestOtherSourcesHeartbeatsTakeNoRoom(t *testing.T) {
	g := newStarvedGroup(t, statement)
	g.send(api.LeaseRequest{Source: "lost", CompleteBefore: g.stuck})
	g.send(api.LeaseRequest{Source: "lost", Relist: true})
	g.send(api.LeaseRequest{Source: "well", Now: g.env.Now()})
	g.pass(5*time.Second, nil)
	grown := g.pass(time.Hour, func() {
		if answer := g.send(api.LeaseRequest{Source: "lost", CompleteBefore: g.env.Now()}); !answer.MustList || answer.RestoredAt.IsZero() {
			t.Fatalf("a source that must list is told %+v", answer)
		}
		g.send(api.LeaseRequest{Source: "well", Now: g.env.Now()})
	})
	if grown > wider {
		t.Errorf("heartbeats take %d bytes", grown)
	}
	g.send(api.LeaseRequest{Source: "job", CompleteBefore: g.env.Now(), Last: true})
	if grown := g.pass(time.Minute, nil); grown > wider {
		t.Errorf("a job takes %d more bytes", grown)
	}
}

func TestJobsDoNotUseUpTheReserve(t *testing.T) {
	g := newStarvedGroup(t, statement)
	taken := false
	job := func() {
		req := api.LeaseRequest{Source: "job", CompleteBefore: g.env.Now(), Last: true}
		for i := range 500 {
			e := acquired(0, fmt.Sprintf("job-%0200d", int(g.index)*500+i))[0]
			e.Time = g.env.Now().Add(time.Duration(i-500) * time.Millisecond)
			req.Events = append(req.Events, e)
		}
		taken = !g.send(req).SettledBefore.IsZero()
	}
	if grown := g.pass(10*time.Minute, job); grown < jobBytes/2 || grown > jobBytes+jobBytes/8 || taken {
		t.Fatalf("a job takes %d bytes", grown)
	}
	g.send(statement(g.env.Now()))
	g.pass(5*time.Second, nil)
	if job(); !g.settled() || !taken {
		t.Fatal("the job is refused after the source's return")
	}
}

func TestASourceThatIsAheadGetsNoRoomForEvents(t *testing.T) {
	g := newStarvedGroup(t, statement)
	g.send(api.LeaseRequest{Source: "well", CompleteBefore: g.env.Now()})
	events := acquired(0, "cart-1")
	events[0].Time = g.env.Now()
	if answer := g.send(api.LeaseRequest{Source: "well", CompleteBefore: g.env.Now(), Events: events}); !answer.SettledBefore.IsZero() {
		t.Error("its events were taken")
	}
}

func TestABurstOfEventsWithoutProgressIsBoundedInBytes(t *testing.T) {
	g := newSoloGroup(t)
	g.live(3)
	g.machine.config.Starved = func() bool { return true }
	stuck := g.env.Now()
	g.world.Run(overdueAfter + time.Minute)
	send := func(req api.LeaseRequest) (bytes int) {
		var r result
		data, refusal := g.machine.EncodeLeases(&req, hop.At(g.env.Now()))
		if refusal != nil || codec.Decode(g.commit(data), &r) != nil || r.Refusal != nil {
			return 0
		}
		return len(data)
	}

	burst, sent := api.LeaseRequest{Source: "a", Events: make([]api.Event, 1000)}, 0
	next := func() api.LeaseRequest {
		for i := range burst.Events {
			sent++
			burst.Events[i] = acquired(0, fmt.Sprintf("cart-%0400d", sent))[0]
			burst.Events[i].Time = stuck.Add(time.Duration(sent) * time.Microsecond)
		}
		return burst
	}
	first := send(next())
	taken := first
	for bytes := first; bytes > 0 && taken < 2*awaitedBytes; taken += bytes {
		send(burst) // A repeat takes no room.
		bytes = send(next())
	}
	if taken < awaitedBytes || taken > awaitedBytes+2*first {
		t.Errorf("%d bytes were taken, and the bound is %d", taken, awaitedBytes)
	}
	if burst.CompleteBefore = stuck.Add(time.Minute); send(next()) == 0 {
		t.Error("events with progress are refused too")
	}
}

func opening(t time.Time) api.LeaseRequest {
	return api.LeaseRequest{Source: "a", Open: true, Run: "first", CompleteBefore: t}
}

// mustSend sends a request of a source's epoch.
func (g *starvedGroup) mustSend(req api.LeaseRequest) {
	g.t.Helper()
	if !req.Open {
		req.Epoch = g.machine.core.source(req.Source).Epoch.Number
	}
	if g.send(req).SettledBefore.IsZero() {
		g.t.Fatalf("a request of %s with %d records is refused", req.Source, req.Records())
	}
}

func (g *starvedGroup) podClaims(first, n int) (claims []api.Claim) {
	for i := first; i < first+n; i++ {
		claims = append(claims, api.Claim{
			Address: api.Range(netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)})), Workload: fmt.Sprintf("%036d", i), ID: "d1k2j3h4g5f6",
			Service: "shop/checkout", Name: "checkout-7d9f8b6c5d-x2x9z", Node: "ip-10-0-12-34",
			Since: g.stuck, Sure: api.Period{From: g.stuck.Add(time.Second)}, Possible: api.Period{From: g.stuck},
		})
	}
	return claims
}

// An agent sends its claims, its probes and its progress in requests of their own, and goes on only if each is taken.
func TestAnAgentsReturnSettlesAStarvingCluster(t *testing.T) {
	for name, before := range map[string]func(*starvedGroup){
		"with a new probe": func(g *starvedGroup) {
			g.mustSend(api.LeaseRequest{Source: "a", Probes: []api.ExpectedProbe{{Source: "p", Since: g.stuck}}})
		},
		"with its largest backlog": func(g *starvedGroup) {
			for sent := 0; sent < 200_000; sent += 2500 {
				g.mustSend(api.LeaseRequest{Source: "a", Claims: g.podClaims(sent, 2500)})
			}
		},
		"after another has sent claims for minutes": func(g *starvedGroup) {
			g.mustSend(api.LeaseRequest{Source: "b", Open: true, Run: "b", CompleteBefore: g.stuck})
			g.pass(5*time.Minute, func() { g.mustSend(api.LeaseRequest{Source: "b", Claims: g.podClaims(int(g.index), 1)}) })
			g.mustSend(api.LeaseRequest{Source: "a", Open: true, Run: "second", Clock: g.env.Now(), Claims: g.podClaims(0, 1)})
			g.mustSend(api.LeaseRequest{Source: "b", CompleteBefore: g.env.Now()})
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newStarvedGroup(t, opening)
			before(g)
			g.mustSend(api.LeaseRequest{Source: "a", CompleteBefore: g.env.Now()})
			if g.world.Run(time.Second); g.machine.View().FixedBefore <= hop.At(g.stuck) {
				t.Error("settling is still held")
			}
		})
	}
}

func TestAnImportsHoldStarvesAClusterAsASourceDoes(t *testing.T) {
	g := newStarvedGroup(t, statement)
	flows := api.ImportRequest{Source: "import-x", Feed: "f", HoldAt: g.stuck, Imports: []api.Import{
		{Name: "x", Digest: "x", Feed: "f", Flows: 1, From: g.stuck, First: g.stuck, Last: g.stuck, To: g.stuck},
	}}
	leases := api.ImportRequest{Source: "import-y", Feed: "f", HoldAt: g.stuck, Imports: []api.Import{{Name: "y", Digest: "y", Feed: "f"}}}
	if !g.machine.StarvesImport(&flows) || g.machine.StarvesImport(&leases) {
		t.Error("only an import of flows is to be refused")
	}
	g.commit(EncodeImport(&flows))
	g.send(api.LeaseRequest{Source: "a", Instance: "one", CompleteBefore: g.env.Now(), Last: true})
	if g.pass(time.Minute, nil); !g.machine.Starving() || g.settled() || g.machine.StarvesImport(&flows) {
		t.Error("the hold is not seen, or its rerun is refused")
	}
	g.machine.jobBytes.Store(jobBytes + 1)
	events := acquired(0, "cart-1")
	if events[0].Time = g.stuck; g.send(api.LeaseRequest{Source: "import-z", EventsOnly: true, Events: events}).SettledBefore.IsZero() {
		t.Error("the events of the import that settling waits for are refused")
	}
	g.commit(EncodeSourceChange(api.SourceChange{Name: flows.Source, Kind: api.LeaseSource, Action: api.Retire}, nil))
	if g.pass(5*time.Second, nil); !g.settled() {
		t.Error("nothing has settled")
	}
}
