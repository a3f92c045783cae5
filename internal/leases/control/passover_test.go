package control

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

func prefixes(texts ...string) []netip.Prefix {
	list := []netip.Prefix{}
	for _, text := range texts {
		list = append(list, netip.MustParsePrefix(text))
	}
	return list
}

// passOverdue does what the leader does.
func (s *scenario) passOverdue() {
	if due := s.overdueSources(); len(due) > 0 {
		s.commit(entry{PassOver: &due}.encode())
	}
}

// keepUp lets seconds pass, in which some sources and the probes keep up.
func (s *scenario) keepUp(seconds int, sources ...string) {
	s.Helper()
	for range seconds {
		s.run(1)
		for log := range s.logs {
			s.probes(log, 1, s.now)
		}
		for _, source := range sources {
			s.states(source, s.now)
		}
		s.passOverdue()
	}
}

// twoSources has "east" lease 10.0.0.0/30, with cart at host 0, and "west" the next four. East is complete to 1005 s.
func twoSources(t *testing.T) *scenario {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "east", LeaseScope: api.LeaseScope{Prefixes: prefixes("10.0.0.0/30")}, Events: []api.Event{leased(990, 0, "cart")}})
	s.send(api.LeaseRequest{Source: "west", LeaseScope: api.LeaseScope{Prefixes: prefixes("10.0.0.4/30")}})
	s.keepUp(4, "east", "west")
	return s
}

func (s *scenario) doubters(a address.Address, second int) (sources []string) {
	s.Helper()
	err := s.table.InDoubt(s.view().Doubts, []address.Address{a}, s.Position, sec(second), sec(second)+1, func(_ address.Address, spans []lease.DoubtSpan) {
		for _, span := range spans {
			sources = append(sources, span.Source)
		}
	})
	if err != nil {
		s.Fatal(err)
	}
	return slices.Compact(sources)
}

// wantDoubted compares the first eight hosts that are in doubt at a second.
func (s *scenario) wantDoubted(second int, want ...byte) {
	s.Helper()
	var got []byte
	for n := range byte(8) {
		if len(s.doubters(address.From(address.Shared, host(n)), second)) > 0 {
			got = append(got, n)
		}
	}
	if !slices.Equal(got, want) {
		s.Errorf("at %d s the hosts %d are in doubt, want %d", second, got, want)
	}
}

func (s *scenario) wantAwaited(want ...api.Awaited) {
	s.Helper()
	if got := s.view().Awaited; !slices.Equal(got, want) {
		s.Errorf("at %d s the awaited are %+v, want %+v", s.now, got, want)
	}
}

func TestASilentSourceIsPassedOverAndThenCountsFromItsOwnTime(t *testing.T) {
	s := twoSources(t)
	s.keepUp(3, "west")
	s.wantAwaited()
	s.keepUp(5, "west")
	s.wantAwaited(api.Awaited{Source: "east", Since: at(1005)})
	if s.keepUp(170, "west"); s.FixedBefore != sec(1000) {
		t.Fatalf("leases are fixed before %v, with east under 3 minutes behind", s.FixedBefore.UTC())
	}
	s.keepUp(3600, "west")
	s.wantAwaited(api.Awaited{Source: "east", Since: at(1005), PassedOver: true})
	s.wantDoubted(999)
	s.wantDoubted(1000, 0, 1, 2, 3)
	if s.table.Horizon() < sec(4000) {
		t.Fatalf("the archive reaches only %v", s.table.Horizon().UTC())
	}

	answer, _ := s.try(api.LeaseRequest{Source: "east", Events: []api.Event{leased(1007, 0, "search")}, CompleteBefore: at(2005)})
	if len(answer.TooLate) > 0 || !answer.SettledBefore.Equal(at(2000)) {
		t.Errorf("east is answered %+v", answer)
	}
	s.wantHolders(1006, "cart")
	s.wantHolders(1007, "search")
	s.wantDoubted(1999)
	s.wantDoubted(2000, 0, 1, 2, 3)
	s.wantNotices()
	s.keepUp(2, "east", "west")
	s.wantDoubted(2000)
	s.wantAwaited()
	fixed := s.FixedBefore
	if s.keepUp(60, "west"); s.FixedBefore != fixed {
		t.Error("settling does not wait for a source that has caught up")
	}
}

func TestAQuietSourceIsPassedOverBeforeTheDisksAreFull(t *testing.T) {
	s := twoSources(t)
	s.logs[0].DiskLasts = time.Minute
	s.keepUp(20, "west")
	s.wantAwaited(api.Awaited{Source: "east", Since: at(1005)})
	s.logs[0].DiskLasts = 2 * time.Minute
	s.keepUp(40, "west")
	s.wantAwaited(api.Awaited{Source: "east", Since: at(1005)})

	s.logs[0].DiskLasts = time.Minute
	s.keepUp(3, "west")
	s.logs[0].DiskLasts = time.Hour
	s.keepUp(30, "west")
	s.wantAwaited(api.Awaited{Source: "east", Since: at(1005), PassedOver: true})
	s.wantDoubted(1080, 0, 1, 2, 3)
	s.keepUp(2, "east", "west")
	s.wantAwaited()
}

func TestAnEventOutsideTheScopeCountsFromTheClustersFixedTime(t *testing.T) {
	s := twoSources(t)
	s.keepUp(300, "west")
	if late := s.send(api.LeaseRequest{Source: "east", Events: []api.Event{leased(1100, 6, "stray")}}); len(late) != 1 || !late[0].EffectiveFrom.Equal(at(1300)) {
		t.Fatalf("it counts from %+v", late)
	}
	s.wantNotices(Notice{Code: LeaseTooLate, Source: "east", From: sec(1100), To: sec(1300)})
	s.keepUp(100, "west")
	s.wantDoubted(1299, 0, 1, 2, 3)
	s.wantDoubted(1300, 0, 1, 2, 3, 6)
	if late := s.send(api.LeaseRequest{Source: "east", Events: []api.Event{leased(1350, 6, "next")}}); len(late) > 0 {
		t.Errorf("the next event there is too late: %+v", late)
	}
}

func TestAnAddressLeavesAScopeOnlyAsProgressPassesTheRequest(t *testing.T) {
	narrow := api.LeaseScope{Prefixes: prefixes("10.0.0.0/31")}
	for progress, doubted := range map[int][]byte{1010: {0, 1, 2, 3}, 1016: {0, 1}} {
		s := twoSources(t)
		s.keepUp(10, "west")
		s.send(api.LeaseRequest{Source: "east", LeaseScope: narrow, Clock: at(1015)})
		s.keepUp(5, "west")
		s.states("east", progress)
		s.keepUp(300, "west")
		s.wantDoubted(1100, doubted...)
	}
}

func TestADelayedStatementTakesNothingFromAScope(t *testing.T) {
	s := twoSources(t)
	s.send(api.LeaseRequest{Source: "east", LeaseScope: api.LeaseScope{Prefixes: prefixes()}, Clock: at(900)})
	s.keepUp(10, "east", "west")
	s.keepUp(300, "west")
	s.wantDoubted(1100, 0, 1, 2, 3)
}

func TestScopesAreReadInTheirNetworkAndRangesOnlyWhole(t *testing.T) {
	s := twoSources(t)
	site := api.Scope{Network: "site", Local: prefixes("10.1.0.0/16")}
	s.send(api.LeaseRequest{Source: "far", Scope: site, LeaseScope: api.LeaseScope{Prefixes: prefixes("10.1.2.0/24")}, CompleteBefore: at(1005)})
	s.send(api.LeaseRequest{Source: "file", LeaseScope: api.LeaseScope{Ranges: prefixes("0.0.0.0/0")}, CompleteBefore: at(1005)})
	s.keepUp(300, "east", "west")
	s.wantDoubted(1100, 1, 2, 3, 4, 5, 6, 7)
	ip := netip.MustParseAddr("10.1.2.3")
	local, shared := s.doubters(address.From(s.table.Network("site"), ip), 1100), s.doubters(address.From(address.Shared, ip), 1100)
	if !slices.Equal(local, []string{"far"}) || !slices.Equal(shared, []string{"file"}) {
		t.Errorf("it is doubted by %q in the site, and by %q outside", local, shared)
	}
}

func TestASourceWithNoScopePutsEveryAddressInDoubt(t *testing.T) {
	s := twoSources(t)
	s.states("old", 1005)
	s.keepUp(300, "east", "west")
	s.wantDoubted(1100, 0, 1, 2, 3, 4, 5, 6, 7)
}

func TestAnUnboundedScopeHasEveryAddressUntilItsSourceBoundsItAgain(t *testing.T) {
	s, own := twoSources(t), prefixes("10.0.0.0/30")
	s.send(api.LeaseRequest{Source: "east", LeaseScope: api.LeaseScope{Prefixes: own, Unbounded: true}})
	s.keepUp(300, "west")
	s.wantDoubted(1100, 0, 1, 2, 3, 4, 5, 6, 7)
	if late := s.send(api.LeaseRequest{Source: "east", Events: []api.Event{leased(1100, 5, "job")}}); len(late) > 0 {
		t.Errorf("its lease in west's scope is too late: %+v", late)
	}
	s.send(api.LeaseRequest{Source: "east", LeaseScope: api.LeaseScope{Prefixes: own}})
	s.keepUp(20, "east", "west")
	s.keepUp(300, "west")
	s.wantDoubted(1500, 0, 1, 2, 3)
}

func TestRetiringAPassedOverSourceEndsAllItsLeasesAtItsProgress(t *testing.T) {
	s := twoSources(t)
	s.keepUp(900, "west")
	s.change(api.Retire, "east")
	s.wantHolders(1004, "cart")
	s.wantHolders(1005, "")
	s.wantDoubted(1100)
	s.wantNotices(Notice{Code: LeasesEnded, Source: "east", From: sec(1000), To: sec(1910)})
}

func TestAConflictInAScopeIsJudgedOnlyAsItsSourceReturns(t *testing.T) {
	for _, released := range []bool{true, false} {
		s, held := twoSources(t), leased(1005, 1, "db")
		held.UntilReleased = true
		s.send(api.LeaseRequest{Source: "east", Events: []api.Event{held}})
		s.keepUp(300, "west")
		s.send(api.LeaseRequest{Source: "west", Events: []api.Event{leased(1310, 1, "web")}})
		s.keepUp(600, "west")
		s.wantNotices()
		if held.Kind, held.Time = api.Release, at(1400); released {
			held.Time = at(1200)
		}
		s.send(api.LeaseRequest{Source: "east", Events: []api.Event{held}, CompleteBefore: at(s.now)})
		if released {
			s.wantNotices()
		} else {
			s.wantNotices(Notice{Code: ConflictingLeases, Source: "east", Detail: "west", From: sec(1310), To: sec(1400)})
		}
	}
}

func TestNoSourceIsPassedOverForAnOutageOfTheCluster(t *testing.T) {
	s := twoSources(t)
	s.now += 600
	if s.keepUp(250, "west"); s.source("east").PassedOver {
		t.Error("east is passed over in the pause")
	}
	if s.keepUp(100, "west"); !s.source("east").PassedOver {
		t.Error("east is still awaited after it")
	}
}

func TestASourceIsAwaitedByItsOwnPace(t *testing.T) {
	s := twoSources(t)
	for range 4 {
		s.keepUp(15, "west")
		s.states("east", s.now)
	}
	s.keepUp(40, "west")
	s.wantAwaited()
	s.keepUp(10, "west")
	s.wantAwaited(api.Awaited{Source: "east", Since: at(1065)})
	s.keepUp(30, "east", "west")
	for stuck := s.now; s.now < stuck+9; s.keepUp(1, "west") {
		s.states("east", stuck)
	}
	s.wantAwaited(api.Awaited{Source: "east", Since: at(1145)})
}

func TestARestoredClusterStillAwaitsWhatAPassedOverSourceOwes(t *testing.T) {
	s := twoSources(t)
	office := api.Event{Kind: api.Acquire, Time: at(1005), Prefix: netip.MustParsePrefix("10.0.0.0/24"), Workload: "office", Service: "office"}
	s.send(api.LeaseRequest{Source: "west", Events: []api.Event{office}})
	s.keepUp(300, "west")
	s = s.restoreAt(1200, 1400).endPause()
	s.list("west", office)
	s.keepUp(300, "west")
	s.wantDoubted(1100, 0, 1, 2, 3)
	s.list("east", leased(1050, 1, "search"))
	s.wantHolders(1004, "cart", "")
	s.wantHolders(1100, "", "search", "", "", "office") // Tenants may have come and gone in its scope.
}

func TestMemoryIsFlatWhileAStaleSourceIsPassedOver(t *testing.T) {
	s := twoSources(t)
	s.send(api.LeaseRequest{Source: "east", Relist: true})
	var most [2]int
	for i := range 400 {
		s.keepUp(10, "west")
		s.send(api.LeaseRequest{Source: "west", Events: []api.Event{leased(s.now, 5, fmt.Sprint("web-", i))}})
		_, events, _ := s.table.Size()
		most[i/200] = max(most[i/200], events+len(s.Listed))
	}
	if most[1] > most[0]+20 {
		t.Errorf("the events and the listing grew from %d to %d", most[0], most[1])
	}
}

func TestAScopeOfFiftyThousandPrefixesSurvivesASnapshot(t *testing.T) {
	s, scope := twoSources(t), api.LeaseScope{}
	nth := func(i int) netip.Addr { return netip.AddrFrom4([4]byte{11, byte(i >> 12), byte(i >> 4), byte(i << 4)}) }
	for i := range api.MaxScope {
		scope.Prefixes = append(scope.Prefixes, netip.PrefixFrom(nth(2*i), 28))
	}
	s.send(api.LeaseRequest{Source: "big", LeaseScope: scope, CompleteBefore: at(1005)})
	s.keepUp(300, "east", "west")
	before := snapshotOf(t, s.core)
	if s = s.startFrom(bytes.NewBuffer(before), s.now); !bytes.Equal(snapshotOf(t, s.core), before) {
		t.Error("the snapshot has changed")
	}
	for i := range 2 * api.MaxScope {
		if got := s.view().Doubts.From(address.From(address.Shared, nth(i).Next())); got != [2]hop.Time{sec(1000), hop.Forever}[i%2] {
			t.Fatalf("%s is in doubt from %v", nth(i), got.UTC())
		}
	}
}

func TestOnlyEventsInASilentSourcesScopeAreEverRefusedForIt(t *testing.T) {
	s := twoSources(t)
	s.keepUp(300, "west")
	refused := func(source string, n byte) bool {
		req := api.LeaseRequest{Source: source, Events: []api.Event{leased(s.now, n, fmt.Sprint("web-", s.now))}}
		if (Backlog{Held: 100}).pinned(s.view(), s.table, &req) != "" {
			return true
		}
		s.send(req)
		return false
	}
	pinned := 0
	for i := range 150 {
		s.keepUp(10, "west")
		if !refused("west", 1) {
			pinned++
		}
		if refused("west", 5) {
			t.Fatalf("request %d is refused outside east's scope", i)
		}
	}
	if pinned < 50 || pinned > 100 {
		t.Errorf("%d events were taken in east's scope", pinned)
	}
	if refused("east", 1) {
		t.Error("the source that they wait for is refused")
	}
}

func TestADeclaredSourceHoldsSettlingUntilItHasReported(t *testing.T) {
	s := twoSources(t)
	s.change(api.Declare, "hold")
	s.keepUp(600, "east", "west")
	s.wantAwaited(api.Awaited{Source: "hold", Since: at(1000)})
	if late := s.send(api.LeaseRequest{Source: "import", Events: []api.Event{leased(1010, 9, "file")}, Last: true}); len(late) > 0 {
		t.Errorf("another source is too late: %+v", late)
	}
}

func TestAWholeRangePutsAnAddressInDoubtOnceItsTenantHasGone(t *testing.T) {
	s, gone := twoSources(t), leased(1050, 0, "cart")
	s.send(api.LeaseRequest{Source: "file", LeaseScope: api.LeaseScope{Ranges: prefixes("10.0.0.0/31")}, CompleteBefore: at(1005)})
	s.keepUp(45, "east", "west")
	gone.Kind = api.Release
	s.send(api.LeaseRequest{Source: "east", Events: []api.Event{gone}})
	s.keepUp(300, "east", "west")
	s.wantDoubted(1049, 1)
	s.wantDoubted(1050, 0, 1)
}

func TestRetiringASourceChangesNoFixedOwnerOutsideItsScope(t *testing.T) {
	s := twoSources(t)
	s.send(api.LeaseRequest{Source: "east", LeaseScope: api.LeaseScope{Prefixes: prefixes()}})
	s.keepUp(5, "east", "west")
	s.keepUp(300, "west")
	s.wantDoubted(1100)
	s.change(api.Retire, "east")
	s.wantHolders(1309, "cart")
	s.wantHolders(1310, "")
}

// The refused sender's addresses are in no scope, so nothing could be parked for them.
func TestNoLeaseOfARefusedSenderIsTooLateUnderItsOwnName(t *testing.T) {
	for _, passedOver := range []bool{false, true} {
		s, lag := twoSources(t), 0
		if passedOver {
			s.keepUp(600, "west")
			lag = 590
		}
		began := s.now
		for range 60 {
			s.send(api.LeaseRequest{Source: "east", Instance: "one", CompleteBefore: at(s.now - lag)})
			_, _ = s.try(api.LeaseRequest{Source: "east", Instance: "two"})
			s.keepUp(10, "west")
		}
		if late := s.send(api.LeaseRequest{Source: "south", Events: []api.Event{leased(began, 9, "db")}}); len(late) > 0 || s.source("east").PassedOver != passedOver {
			t.Errorf("passed over at first: %v, and now: %v; too late: %+v", passedOver, s.source("east").PassedOver, late)
		}
	}
}
