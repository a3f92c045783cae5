package control

import (
	"bytes"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func endpoint() api.Event {
	e := leased(100, 0, "door")
	e.Role = api.RoleGateway
	return e
}

func endpointRoute(port uint16, backend string) api.Event {
	return api.Event{Kind: api.Route, Time: at(100), Service: "door", Port: port, Backend: backend}
}

func (s *scenario) wantBackends(second int, want ...string) {
	s.Helper()
	var got []string
	for r := range s.table.Routes(sec(second).Window()).All() {
		got = append(got, s.table.Names().Name(r.Backend))
	}
	if !slices.Equal(got, want) {
		s.Errorf("at %d s the backends are %q, want %q", second, got, want)
	}
}

func TestListingEndsItsOwnRoutesWhoeverLeasesTheGateway(t *testing.T) {
	for _, leaser := range []string{"sched", "file"} {
		s := newScenario(t)
		s.change(api.Declare, "sched")
		s.send(api.LeaseRequest{Source: leaser, Events: []api.Event{endpoint()}})
		s.send(api.LeaseRequest{Source: "file", Last: true, Events: []api.Event{endpointRoute(1, "others"), endpointRoute(2, "shared")}})
		s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{endpointRoute(2, "shared"), endpointRoute(3, "listed"), endpointRoute(4, "former")}})
		s = s.restoreAt(800, 2000)
		s.send(api.LeaseRequest{Source: "file", EventsOnly: true, Events: []api.Event{endpointRoute(1, "others"), endpointRoute(2, "shared")}})
		s.list("sched", endpoint(), endpointRoute(3, "listed"))
		s.wantBackends(890, "others", "shared", "listed", "former")
		s.wantBackends(900, "others", "shared", "listed")
	}
}

func TestSourceThatLostItsRecordEndsItsOwnRoutesAndLeasesOnly(t *testing.T) {
	s := newScenario(t)
	s.change(api.Declare, "kube")
	s.send(api.LeaseRequest{Source: "file", Last: true, Events: []api.Event{endpointRoute(1, "others")}})
	s.send(api.LeaseRequest{Source: "kube", CompleteBefore: at(900), Events: []api.Event{
		endpoint(), leased(100, 1, "balancer"), endpointRoute(2, "former"), {Kind: api.Route, Time: at(100), Service: "node:*", Port: 1, Backend: "shop"},
	}})
	s.change(api.Retire, "kube")
	s.send(api.LeaseRequest{Source: "kube", Relist: true})
	s.list("kube", endpoint())
	s.wantHolders(950, "door", "")
	s.wantBackends(950, "others")
}

func TestSourceThatHadStoppedAtTheBackupListsWhenItIsBack(t *testing.T) {
	for _, retired := range []bool{false, true} {
		s := newScenario(t)
		s.change(api.Declare, "other")
		s.send(api.LeaseRequest{Source: "job", CompleteBefore: at(900), Last: !retired, Events: []api.Event{leased(100, 0, "db"), leased(100, 1, "cart")}})
		if retired {
			s.change(api.Retire, "job")
		}
		s.states("other", 900)
		s = s.restoreAt(800, 2000).endPause()
		s.run(30)
		s.list("other")
		s.want(2030, 800)

		// A run that does not list is awaited only until it ends.
		s.run(20)
		answer, _ := s.try(api.LeaseRequest{Source: "job", CompleteBefore: at(s.now)})
		if s.states("other", s.now); !answer.MustList {
			t.Fatalf("retired %v: the source is told %+v", retired, answer)
		}
		s.want(2030, 800)
		s.send(api.LeaseRequest{Source: "job", Last: true})
		s.run(2)
		s.want(2050, 800)

		s = s.startFrom(bytes.NewBuffer(snapshotOf(t, s.core)), s.now)
		s.list("job", leased(100, 0, "db"))
		s.wantHolders(899, "db", "cart")
		s.wantHolders(2049, "", "")
		s.wantHolders(2050, "db", "")
		// The resync has ended the lease that it left out, which a rival would only hide.
		s.sendOnly("other", leased(100, 1, "cart"))
		s.wantHolders(2050, "db", "")
	}
}

func TestListingEndsTheOutagesThatItLeavesOut(t *testing.T) {
	unready := func(service string) api.Event { return api.Event{Kind: api.Unready, Time: at(200), Service: service} }
	s := newScenario(t)
	s.change(api.Declare, "sched")
	s.send(api.LeaseRequest{Source: "file", Last: true, Events: []api.Event{unready("others")}})
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{unready("listed"), unready("recovered")}})
	s = s.restoreAt(800, 2000)
	s.list("sched", unready("listed"))
	for service, want := range map[string]bool{"others": true, "listed": true, "recovered": false} {
		id, _ := s.table.Service(service)
		_, before := s.table.UnreadySince(id, sec(899))
		if _, after := s.table.UnreadySince(id, sec(900)); !before || after != want {
			t.Errorf("%s is unready before the source's progress: %v, and after it: %v", service, before, after)
		}
	}
}

func TestRestoredClusterWaitsForASourceThatBeganAfterTheBackup(t *testing.T) {
	s := newScenario(t)
	s.states("old", 900)
	s = s.restoreAt(800, 2000).endPause()
	s.list("old")
	s.run(20)
	s.send(api.LeaseRequest{Source: "new", Relist: true})
	s.run(60)
	s.list("new", leased(1500, 0, "cart"))
	s.wantHolders(1500, "cart")
	s.want(2000, 800)
}

func TestRestoredClusterSettlesNothingWhileItsClosingPauses(t *testing.T) {
	s := newScenario(t)
	s.states("old", 900)
	s = s.restoreAt(800, 2000)
	s.list("old")
	s.run(280)
	s.want(900, 800)
	s.list("new", leased(1500, 0, "cart"))
	s.run(30)
	s.wantHolders(1500, "cart")
	s.want(2000, 800)
}

func TestListingsAfterARestoreDoNotUndoEachOther(t *testing.T) {
	s := newScenario(t)
	s.change(api.Declare, "west")
	s.send(api.LeaseRequest{Source: "east", CompleteBefore: at(900), Events: []api.Event{endpoint(), endpointRoute(1, "checkout")}})
	s.send(api.LeaseRequest{Source: "west", CompleteBefore: at(900), Events: []api.Event{endpoint(), endpointRoute(2, "search")}})
	s = s.restoreAt(800, 2000)
	s.send(api.LeaseRequest{Source: "east", Relist: true})
	s.list("east", endpoint(), endpointRoute(1, "checkout"))
	s.send(api.LeaseRequest{Source: "west", Relist: true})
	s.list("west", endpoint(), endpointRoute(2, "search"))
	s.wantBackends(1500, "checkout", "search")
}

func TestSecondListingAtOnceSparesALeaseThatAnotherSourceHolds(t *testing.T) {
	s := newScenario(t)
	s.states("other", 900)
	s.send(api.LeaseRequest{Source: "new", CompleteBefore: at(900), Events: []api.Event{leased(950, 0, "shared")}})
	s.send(api.LeaseRequest{Source: "old", CompleteBefore: at(900), Events: []api.Event{leased(950, 0, "shared"), leased(950, 1, "gone")}})
	s.send(api.LeaseRequest{Source: "other", Relist: true})
	s.send(api.LeaseRequest{Source: "old", Relist: true})
	s.list("old")
	s.wantHolders(960, "shared", "")
}

func TestDelayedRelistRevivesNoEndedRun(t *testing.T) {
	s, first := newScenario(t), api.LeaseRequest{Source: "job", Run: "r", Relist: true}
	answer, _ := s.try(first)
	s.send(api.LeaseRequest{Source: "job", Run: "r", Listed: answer.RestoredAt, CompleteBefore: at(900), Last: true})
	s.send(first)
	if got := s.view().LeaseSources[0]; got.State != api.SourceEnded || got.MustList {
		t.Errorf("the source is %+v", got)
	}
	first.Run = "next"
	if answer, _ = s.try(first); !answer.MustList {
		t.Error("a new run is not asked to list")
	}
}

func TestRetiringAnImportedSourceLeavesItsHistoryUnmarked(t *testing.T) {
	s, promised := newScenario(t), leased(100, 0, "cart")
	promised.UntilReleased = true
	s.send(api.LeaseRequest{Source: "kube", EventsOnly: true, Events: []api.Event{promised, leased(895, 1, "db")}})
	s.states("import", 900)
	s.change(api.Retire, "kube")
	s.wantHolders(899, "cart", "db")
	s.wantHolders(900, "", "db")
	s.wantNotices()
}

func TestAListingEndsNoRouteThatNamesNoSourceUntilItIsClaimed(t *testing.T) {
	s := newScenario(t)
	sourceless, _ := s.table.PrepareRequest(&api.LeaseRequest{Events: []api.Event{endpointRoute(1, "checkout"), leased(100, 1, "db")}})
	if _, refusal := s.table.Apply(s.Position, sourceless, 0); refusal != nil {
		t.Fatal(refusal)
	}
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{endpoint()}})
	s.listClaims("sched", s.now)
	s.wantBackends(1500, "checkout")
	s.send(api.LeaseRequest{Source: "sched", Relist: true})
	s.list("sched", endpoint())
	s.wantBackends(1500) // It is unknown, and the claim brings it back.
	s.listClaims("sched", s.now, claimed(100, 1, "db"), api.Claim{Service: "door", Port: 1, Backend: "checkout", Sure: api.Period{From: at(100)}})
	s.wantBackends(1500, "checkout")
	s.listClaims("sched", s.now)
	s.wantBackends(1500)
	s.wantHolders(1500, "", "")
}
