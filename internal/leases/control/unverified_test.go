package control

import (
	"bytes"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestAStoppedSourcesLeasesAreUnvouchedUntilTheyAreSentAgainOrEnd(t *testing.T) {
	s := newScenario(t)
	wantOpen := func(want ...string) {
		t.Helper()
		var got []string
		for _, u := range s.view().Unvouched {
			if u.To == hop.Forever {
				got = append(got, u.Service)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("at %d s %q are unvouched, want %q", s.now, got, want)
		}
	}
	s.change(api.Declare, "sched")
	s.send(api.LeaseRequest{Source: "file", Last: true, Events: []api.Event{
		leased(100, 0, "again"), leased(100, 1, "replaced"), leased(100, 2, "shared"), leased(100, 3, "past"), leased(200, 3, "stays"),
	}})
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{leased(100, 2, "shared"), leased(100, 4, "live")}})
	wantOpen()
	s = s.restoreAt(800, 2000)
	wantOpen("again", "replaced", "stays")

	s = s.startFrom(bytes.NewBuffer(snapshotOf(t, s.core)), s.now)
	s.send(api.LeaseRequest{Source: "file", EventsOnly: true, Events: []api.Event{leased(100, 0, "again")}})
	s.run(10)
	wantOpen("replaced", "stays")
	s.list("sched", leased(2010, 1, "job"))
	s.run(40)
	s.states("sched", 2050)
	s.run(300)
	wantOpen("stays")
	if got := s.view().Unvouched; len(got) != 2 || got[0].Service != "replaced" || got[0].From != sec(900) || got[0].To < sec(2010) {
		t.Errorf("the spells are %+v", got)
	}
}

// withStopped returns a scenario that has settled to 900 s, with a source at work and one that has sent some events and ended.
func withStopped(t *testing.T, events ...api.Event) *scenario {
	s := newScenario(t)
	s.change(api.Declare, "sched")
	s.send(api.LeaseRequest{Source: "file", Last: true, Events: events})
	s.states("sched", 900)
	return s
}

func (s *scenario) sendOnly(source string, events ...api.Event) {
	s.Helper()
	if late := s.send(api.LeaseRequest{Source: source, EventsOnly: true, Events: events}); len(late) > 0 {
		s.Errorf("%s is told %+v", source, late)
	}
}

func TestAStoppedSourcesLeaseNamesNobodyAfterARestoreUntilItIsSentAgain(t *testing.T) {
	office := api.Event{Kind: api.Acquire, Time: at(100), Prefix: netip.MustParsePrefix("10.0.0.0/24"), Workload: "office", Service: "office"}
	released := func(second int, n byte, workload string) api.Event {
		return api.Event{Kind: api.Release, Time: at(second), Address: host(n), Workload: workload}
	}
	for _, promised := range []bool{false, true} {
		events := []api.Event{leased(100, 0, "prompt"), leased(100, 1, "later"), leased(100, 2, "never"), leased(100, 3, "goes"), leased(100, 4, "term")}
		for i := range events {
			events[i].UntilReleased = promised
		}
		s := withStopped(t, append(events, office, released(950, 4, "term"), released(50, 2, "never"))...)
		s = s.restoreAt(800, 2000).endPause()
		s.sendOnly("file", events[0], office, released(1000, 3, "goes"), released(50, 2, "never"))
		s.run(30)
		s.list("sched")
		s.want(2030, 800)
		s.wantHolders(899, "prompt", "later", "never", "goes", "term")
		s.wantHolders(900, "prompt", "", "", "", "")
		s.wantHolders(1000, "prompt", "", "", "", "") // No range has the time until the resync.
		s.wantHolders(2040, "prompt", "", "", "office", "office")

		s = s.startFrom(bytes.NewBuffer(snapshotOf(t, s.core)), s.now)
		s.table.Archive(sec(1800), s.Position)
		s.sendOnly("file", events[1])
		s.wantHolders(2029, "prompt", "", "", "", "")
		s.wantHolders(2030, "prompt", "later", "", "", "")
		s.wantHolders(2040, "prompt", "later", "", "office", "office")
		s.wantNotices(Notice{Code: Restored, From: sec(800), To: sec(2040)})
	}
}

func TestEachRestoreAsksForAStoppedSourcesEventsAnew(t *testing.T) {
	s := withStopped(t, endpoint(), leased(100, 1, "twice"), endpointRoute(1, "once"), endpointRoute(2, "twice")).restoreAt(800, 2000)
	s.sendOnly("file", endpoint(), endpointRoute(1, "once"))
	s = s.restoreAt(800, 3000)
	s.wantHolders(900, "", "")
	s.wantBackends(900)
	s.sendOnly("other", endpoint(), leased(100, 1, "twice"), endpointRoute(1, "once"), endpointRoute(2, "twice"))
	s.wantHolders(900, "door", "twice")
	s.wantBackends(900, "once", "twice")
	s.wantNotices(Notice{Code: Restored, From: sec(800), To: sec(3010)})
}

func TestAStoppedSourcesRouteLeadsNowhereAfterARestoreUntilItIsSentAgain(t *testing.T) {
	newer, rival, promised := endpointRoute(2, "newer"), endpointRoute(4, "outdated"), endpointRoute(5, "promised")
	newer.Time, rival.Time, rival.UntilReleased, promised.UntilReleased = at(1000), at(50), true, true
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(10), Events: []api.Event{rival, endpointRoute(3, "never")}})
	s.send(api.LeaseRequest{Source: "file", Last: true, Events: []api.Event{
		endpoint(), endpointRoute(1, "again"), endpointRoute(2, "former"), endpointRoute(3, "never"), endpointRoute(4, "by-hand"), promised,
	}})
	s.states("sched", 900)
	s = s.restoreAt(800, 2000)
	s.sendOnly("file", endpointRoute(1, "again"))
	s.list("sched", endpoint(), newer, rival)
	s.wantBackends(890, "again", "former", "never", "promised")
	s.wantBackends(900, "again")
	s.wantBackends(1000, "again", "newer")

	s = s.startFrom(bytes.NewBuffer(snapshotOf(t, s.core)), s.now)
	s.change(api.Retire, "file")
	promised.Time, promised.Backend = at(1100), "next"
	s.sendOnly("sched", promised)
	s.wantBackends(1100, "again", "newer", "next")
}

func TestImportsAloneOutlastARestoreUntilASourceComesFromTheOldCluster(t *testing.T) {
	const first, second = api.ImportPrefix + "000000000001", api.ImportPrefix + "000000000002"
	s := newScenario(t)
	s.sendOnly("import", leased(100, 0, "old"), leased(100, 1, "again"))
	s.send(api.LeaseRequest{Source: first, Last: true, CompleteBefore: at(900)})
	s = s.restoreAsBefore(800)
	s.send(api.LeaseRequest{Source: second, Relist: true})
	s.send(api.LeaseRequest{Source: "import", Relist: true, EventsOnly: true, Events: []api.Event{leased(100, 1, "again"), leased(1000, 2, "new")}})
	s.wantHolders(1500, "old", "again", "new")
	s.send(api.LeaseRequest{Source: "kube", Relist: true})
	s.wantHolders(1500, "", "again", "new")
}

func TestEventsUnderAnImportsOwnNameOutlastARestoreToo(t *testing.T) {
	const first, second = api.ImportPrefix + "000000000001", api.ImportPrefix + "000000000002"
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: first, Last: true, CompleteBefore: at(900), Events: []api.Event{leased(100, 0, "old"), leased(100, 1, "again")}})
	s = s.restoreAsBefore(800)
	s.sendOnly(second, leased(100, 1, "again"), leased(1000, 2, "new"))
	s.wantHolders(1500, "old", "again", "new")
	s.send(api.LeaseRequest{Source: "kube", Relist: true})
	s.wantHolders(1500, "", "again", "new")
}

func TestABackupDuringAJobsRunLeavesItsLeasesUnvouched(t *testing.T) {
	s := withStopped(t, leased(100, 0, "again"), leased(100, 1, "never")).restoreAt(800, 2000)
	s.send(api.LeaseRequest{Source: "file", CompleteBefore: at(910), Events: []api.Event{leased(100, 1, "never")}})
	s = s.restoreAt(800, 3000)
	s.send(api.LeaseRequest{Source: "file", Last: true, Events: []api.Event{leased(100, 0, "again")}})
	s.wantHolders(2500, "again", "")
}

func TestVouchingForManyTenantsReadsTheirAddressOnce(t *testing.T) {
	var events []api.Event
	for i := range 300 {
		e := leased(910+i, 0, "job")
		e.Workload = fmt.Sprint("job-", i)
		events = append(events, e)
	}
	s := newScenario(t)
	s.states("sched", 900)
	s.run(400)
	s.sendOnly("file", events...)
	s = s.restoreAt(800, 2000)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	s.sendOnly("file", events...)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; used > 20<<20 {
		t.Errorf("sending them again allocated %d bytes", used)
	}
	s.wantHolders(910, "job-0")
	s.wantHolders(1500, "job-299")
}

func TestAListingThatEndsALeaseEndsItsRival(t *testing.T) {
	early, late, next := leased(100, 0, "cart"), leased(200, 0, "cart"), leased(1000, 0, "search")
	early.UntilReleased, late.UntilReleased = true, true
	s := newScenario(t)
	s.change(api.Declare, "sched")
	s.send(api.LeaseRequest{Source: "file", Last: true, Events: []api.Event{early}})
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{late}})
	s = s.restoreAt(800, 2000)
	s.list("sched", next)
	s.wantHolders(1000, "search")
}

func TestRestoredImportsCountOnceTheyAreSentAgainWhoeverComesLater(t *testing.T) {
	for _, source := range []string{"import", "cmdb", api.ImportPrefix + "000000000001"} {
		s := newScenario(t)
		s.sendOnly(source, leased(100, 0, "old"), leased(100, 1, "again"))
		s.send(api.LeaseRequest{Source: api.ImportPrefix + "000000000002", Last: true, CompleteBefore: at(900)})
		s = s.restoreAt(800, 2000)
		s.wantHolders(899, "old", "again")
		if s.wantHolders(900, "", ""); len(s.view().Unvouched) != 2 {
			t.Errorf("the spells are %+v", s.view().Unvouched)
		}
		s.sendOnly(source, leased(100, 1, "again"))
		s.send(api.LeaseRequest{Source: "kube", Relist: true})
		s.wantHolders(900, "", "again")
	}
}

func TestARestoredTermCountsOnlyOnceItIsSentAgain(t *testing.T) {
	s := newScenario(t)
	old, again := leased(100, 0, "old"), leased(100, 1, "again")
	old.End, again.End = at(5000), at(5000)
	s.sendOnly("import", old, again)
	s.send(api.LeaseRequest{Source: "job", Last: true, CompleteBefore: at(900)})
	s = s.restoreAt(800, 2000)
	s.wantHolders(899, "old", "again")
	s.wantHolders(900, "", "")
	s.sendOnly("import", again)
	s.wantHolders(900, "", "again")
}
