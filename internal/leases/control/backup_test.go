package control

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// startFrom returns a scenario that has a snapshot's state, and has not ticked.
func (s *scenario) startFrom(snapshot *bytes.Buffer, now int) *scenario {
	s.Helper()
	s = &scenario{TB: s.TB, core: newCore(lease.NewTable(nil, "")), now: now}
	if err := s.restore(snapshot); err != nil {
		s.Fatal(err)
	}
	s.board = newBoard(&s.state)
	s.grow(3)
	return s
}

func (s *scenario) backUp(final int) *bytes.Buffer {
	s.Helper()
	s.run(2)
	var archive bytes.Buffer
	if err := (&Machine{core: s.core}).Cut(sec(final), hop.Caps{}).Write(&archive); err != nil {
		s.Fatal(err)
	}
	return &archive
}

// restoreAt backs s up, and returns the cluster that is restored from that at the second now.
func (s *scenario) restoreAt(final, now int) *scenario {
	s.Helper()
	s = s.startFrom(s.backUp(final), now)
	s.run(2)
	return s
}

// restoreAsBefore is restoreAt by release 0.4.1, which is then upgraded.
func (s *scenario) restoreAsBefore(final int) *scenario {
	s.Helper()
	const now = 2000
	s = s.startFrom(s.backUp(final), now)
	s.Rules = 5
	first := tick{Clock: sec(now), Logs: 3, Founding: 3, AwaitListings: true}
	s.commit(codec.Append(nil, entry{Rules: 5, Tick: &tickEntry{Tick: first, Shards: shardCounts{Founding: 2}}}))
	s.run(2)
	return s
}

// endPause does what lowering outage-pause does.
func (s *scenario) endPause() *scenario {
	s.Settings.OutagePause = time.Second
	return s
}

func host(n byte) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, n}) }

func leased(second int, n byte, workload string) api.Event {
	return api.Event{Kind: api.Acquire, Time: at(second), Address: host(n), Workload: workload, Service: workload}
}

func (s *scenario) wantHolders(second int, want ...string) {
	s.Helper()
	var got []string
	for n := range want {
		h, err := s.table.Holder(address.From(address.Shared, host(byte(n))), sec(second))
		if err != nil {
			s.Fatal(err)
		}
		got = append(got, h.Workload)
	}
	if !slices.Equal(got, want) {
		s.Errorf("at %d s the holders are %q, want %q", second, got, want)
	}
}

// list sends a source's whole resync in one request.
func (s *scenario) list(source string, events ...api.Event) {
	s.Helper()
	answer, _ := s.try(api.LeaseRequest{Source: source})
	answer, _ = s.try(api.LeaseRequest{Source: source, Events: events, Listed: answer.RestoredAt, CompleteBefore: at(s.now)})
	if answer.MustList || len(answer.TooLate) > 0 {
		s.Errorf("the listing of %s is answered with %+v", source, answer)
	}
}

func TestSettlingWaitsForAListingWhichEndsWhatItLeavesOut(t *testing.T) {
	s, promised := newScenario(t), leased(100, 3, "promised")
	promised.UntilReleased = true
	s.change(api.Declare, "a")
	s.send(api.LeaseRequest{Source: "import", Last: true, Events: []api.Event{leased(100, 5, "printer")}})
	s.send(api.LeaseRequest{Source: "a", CompleteBefore: at(900), Events: []api.Event{
		leased(100, 0, "db"), leased(100, 1, "old-job"), leased(950, 2, "brief"), promised, leased(100, 4, "back"),
	}})
	s.want(900, unset)

	s = s.restoreAt(800, 2000)
	answer, _ := s.try(api.LeaseRequest{Source: "a", CompleteBefore: at(2000), Now: at(2000), Last: true, Listed: at(1), Events: []api.Event{leased(100, 0, "db")}})
	if !answer.MustList || !answer.RestoredAt.Equal(at(2001)) || !s.view().LeaseSources[0].MustList || s.view().LeaseSources[1].MustList {
		t.Fatalf("the source is told %+v, and the sources are %+v", answer, s.view().LeaseSources)
	}
	s.run(400)
	s.want(900, 800)

	s = s.startFrom(bytes.NewBuffer(snapshotOf(t, s.core)), s.now) // Half of the resync outlasts a restart.
	s.send(api.LeaseRequest{Source: "import", EventsOnly: true, Events: []api.Event{leased(100, 5, "printer")}})
	s.list("a", leased(1500, 1, "new-job"), leased(1500, 4, "back"))
	s.want(2400, 800)
	s.wantHolders(899, "db", "old-job", "", "promised", "back", "printer")
	s.wantHolders(960, "db", "", "", "", "", "printer")
	s.wantHolders(1500, "db", "new-job", "", "", "back", "printer")
	if s.wantNotices(Notice{Code: Restored, From: sec(800), To: sec(2010)}); s.Listed != nil {
		t.Error("the listing is kept with no source awaited")
	}
}

func TestRetiredSourcesStaleLeasesEndAtTheBackupsTime(t *testing.T) {
	s, promised := newScenario(t), leased(100, 1, "promised")
	promised.UntilReleased = true
	s.change(api.Declare, "b")
	s.send(api.LeaseRequest{Source: "a", CompleteBefore: at(900), Events: []api.Event{leased(100, 0, "plain"), promised, leased(100, 2, "shared")}})
	s.send(api.LeaseRequest{Source: "b", CompleteBefore: at(900), Events: []api.Event{leased(100, 2, "shared"), leased(100, 3, "gone")}})
	backedUp := s.now + 2

	// A backup that is taken while they are stale says no more than the first.
	s = s.restoreAt(800, 2000).restoreAt(800, 3000).endPause()
	s.change(api.Retire, "a")
	s.wantHolders(backedUp-1, "plain", "promised", "shared", "gone")
	s.wantHolders(backedUp, "", "", "shared", "gone")
	s.run(30)
	s.want(900, 800)
	s.list("b", leased(100, 2, "shared"))
	s.want(3030, 800)
	s.wantHolders(backedUp, "", "", "shared", "")
}

func TestRoutesThatNoSourceListsAgainAreRemoved(t *testing.T) {
	gateway := func(n byte, name string) api.Event {
		e := leased(100, n, name)
		e.Role = api.RoleGateway
		return e
	}
	route := func(second int, service string, port uint16, backend string) api.Event {
		return api.Event{Kind: api.Route, Time: at(second), Service: service, Port: port, Backend: backend}
	}
	s := newScenario(t)
	s.change(api.Declare, "routes")
	s.send(api.LeaseRequest{Source: "import", Last: true, Events: []api.Event{gateway(1, "door"), route(100, "door", 5, "imported")}})
	s.send(api.LeaseRequest{Source: "pods", CompleteBefore: at(900), Events: []api.Event{gateway(0, "edge")}})
	s.send(api.LeaseRequest{Source: "routes", CompleteBefore: at(900), Events: []api.Event{
		route(100, "edge", 1, "kept"), route(100, "edge", 2, "removed"), route(100, "edge", 3, "old"), route(100, "edge", 4, "old"),
	}})
	s = s.restoreAt(800, 2000)
	s.send(api.LeaseRequest{Source: "import", EventsOnly: true, Events: []api.Event{gateway(1, "door"), route(100, "door", 5, "imported")}})
	s.list("pods", gateway(0, "edge"))
	s.list("routes", route(100, "edge", 1, "kept"), route(1500, "edge", 3, "new"), route(900, "edge", 4, "prompt"))
	for second, want := range map[int][]string{
		890: {"imported", "kept", "old", "old", "removed"}, 900: {"imported", "kept", "prompt"}, 1500: {"imported", "kept", "new", "prompt"},
	} {
		var got []string
		for r := range s.table.Routes(sec(second).Window()).All() {
			got = append(got, s.table.Names().Name(r.Backend))
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("at %d s the backends are %v, want %v", second, got, want)
		}
	}
}

// Release 0.3.0 took a restored source's progress as it came, and its log must replay so.
func TestRestoreByAnEarlierReleaseAwaitsNoListing(t *testing.T) {
	s := newScenario(t)
	s.states("a", 900)
	s = s.startFrom(s.backUp(800), 2000)
	s.commit(entry{Tick: &tickEntry{Tick: tick{Clock: sec(2000), Logs: 3, Founding: 3}, Shards: shardCounts{Founding: 2}}}.encode())
	s.states("a", 1900)
	s.want(1900, 800)
}

func TestADeclaredSourceHoldsTheWindowsThatABackupHadSettled(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "a", CompleteBefore: at(900)})
	s.want(900, unset)
	s = s.restoreAt(800, 2000)
	s.change(api.Declare, "hold")
	s.probes(0, 1, 2000)
	s.run(400)
	if s.want(900, 800); s.view().BeganAt != sec(800) {
		t.Errorf("it began at %v", s.view().BeganAt)
	}
	s.change(api.Retire, "hold")
	s.run(5)
	s.want(900, 900)
}
