package control

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestNoRangeOwnsTheTimeWhoseTenantsARestoreHasLost(t *testing.T) {
	pods := netip.MustParsePrefix("10.0.0.0/24")
	ranged, db := api.Event{Kind: api.Acquire, Time: at(100), Prefix: pods, Workload: "office", Service: "office"}, leased(100, 0, "db")
	office := claimed(100, 0, "office")
	office.Address = pods
	for name, comesBack := range map[string]func(*scenario){
		"events":  func(s *scenario) { s.list("sched", db) },
		"claims":  func(s *scenario) { s.listClaims("sched", s.now, claimed(100, 0, "db")) },
		"retired": func(s *scenario) { s.change(api.Retire, "sched"); s.sendOnly("import", leased(1200, 0, "db")) },
	} {
		for _, asClaim := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				s := newScenario(t)
				s.change(api.Declare, "sched")
				s.change(api.Declare, "static")
				listRange := func(progress int) {
					switch {
					case asClaim:
						s.listClaims("static", progress, office)
					case s.RestoredAt == 0:
						s.send(api.LeaseRequest{Source: "static", CompleteBefore: at(progress), Events: []api.Event{ranged}})
					default:
						s.list("static", ranged)
					}
				}
				listRange(990)
				s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{db}})
				s = s.restoreAt(800, 2000)
				listRange(s.now)
				s.run(5)
				comesBack(s)
				s.wantHolders(899, "db", "office")
				s.wantHolders(1500, "db", "") // A job may have come and gone at the second address.
				s.wantHolders(s.now+1, "db", "office")
				if slices.ContainsFunc(s.Notices, func(n Notice) bool { return n.Code != Restored }) {
					t.Errorf("the notices are %+v", s.Notices)
				}
			})
		}
	}
}

func TestARangeKeepsItsTimeThroughListingsThatFollowNoRestore(t *testing.T) {
	s, office := newScenario(t), claimed(100, 0, "office")
	office.Address = netip.MustParsePrefix("10.0.0.0/24")
	s.listClaims("static", 500, office)
	s.listClaims("static", 900, office)
	s.wantHolders(700, "office")
}

func TestAnImportKeepsNoRouteThatAListingLeavesOut(t *testing.T) {
	for _, imported := range []string{"before the backup", "before the listing", "after the listing"} {
		t.Run(imported, func(t *testing.T) {
			s, routes := newScenario(t), []api.Event{endpointRoute(1, "former"), endpointRoute(2, "listed"), endpointRoute(3, "others")}
			s.change(api.Declare, "sched")
			again := api.LeaseRequest{Source: "import", EventsOnly: true, Events: routes}
			if imported == "before the backup" {
				s.send(again)
			}
			s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{endpoint(), routes[0], routes[1]}})
			s = s.restoreAt(800, 2000)
			if imported != "after the listing" {
				s.send(again)
			}
			s.list("sched", endpoint(), routes[1])
			s.send(again)
			s.wantBackends(1500, "listed", "others")
		})
	}
}

// withSourcelessRoutes returns a cluster in which release 0.4.0 has stored a gateway of "kube" and three of its routes.
func withSourcelessRoutes(t *testing.T) *scenario {
	s := newScenario(t)
	req := api.LeaseRequest{Source: "kube", CompleteBefore: at(900), Events: []api.Event{endpoint(), endpointRoute(1, "gone"), endpointRoute(2, "stays"), endpointRoute(3, "hand")}}
	batch, err := s.table.PrepareRequest(&req)
	if err != nil {
		t.Fatal(err)
	}
	s.table.Replaying = true
	if _, refusal := s.table.Apply(s.Position, batch, 0); refusal != nil {
		t.Fatal(refusal)
	}
	s.table.Replaying = false
	s.states("kube", 900)
	return s
}

func TestARouteWithNoSourceIsUnknownOnceItsGatewaysSourceHasLostItsRecord(t *testing.T) {
	gateway, stays := claimed(100, 0, "door"), api.Claim{Service: "door", Port: 2, Backend: "stays", Sure: api.Period{From: at(900)}}
	gateway.Role = api.RoleGateway
	for name, list := range map[string]func(s *scenario, lost bool){
		"events": func(s *scenario, lost bool) {
			if lost {
				s.send(api.LeaseRequest{Source: "kube", Relist: true})
			}
			s.list("kube", endpoint(), endpointRoute(2, "stays"))
		},
		"claims": func(s *scenario, lost bool) {
			s.send(api.LeaseRequest{Source: "kube", Open: true, Run: "a", Relist: lost, Claims: []api.Claim{gateway, stays}, CompleteBefore: at(950)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := withSourcelessRoutes(t)
			list(s, false)
			s.wantBackends(950, "gone", "stays", "hand")

			s = withSourcelessRoutes(t)
			list(s, true)
			s.wantBackends(950, "stays")
			if got := s.view().Unvouched; len(got) != 1 || got[0].Service != "door" || got[0].To != hop.Forever {
				t.Errorf("the spells are %+v", got)
			}
			s.sendOnly("deploy", endpointRoute(3, "hand"))
			s.wantBackends(1500, "stays", "hand")
		})
	}
}

func TestTimeThatASourceDidNotWatchGetsANotice(t *testing.T) {
	s := newScenario(t)
	epoch := s.listClaims("kube", 500).Epoch
	s.send(api.LeaseRequest{Source: "kube", Epoch: epoch, Revision: 1, Unwatched: api.Period{From: at(605), Until: at(701)}})
	s.wantNotices(Notice{Code: LeasesUnwatched, Source: "kube", From: sec(600), To: sec(710)})
}

func TestTimeThatARestoreTakesFromRangesHasItsNotice(t *testing.T) {
	for ranged, until := range map[bool]int{false: 2010, true: 2050} {
		s, held := newScenario(t), []api.Event{leased(100, 0, "db")}
		if ranged {
			held = append(held, api.Event{Kind: api.Acquire, Time: at(100), Prefix: netip.MustParsePrefix("10.0.0.0/24"), Workload: "office", Service: "office"})
		}
		s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: held})
		s = s.restoreAt(800, 2000)
		s.run(42)
		s.list("sched", held...)
		s.wantNotices(Notice{Code: Restored, From: sec(800), To: sec(until)})
	}
}

func TestARouteThatAClaimHadReplacedStaysReplacedAfterARestore(t *testing.T) {
	s := newScenario(t)
	s.sendOnly("import", endpoint(), endpointRoute(1, "legacy"))
	route := api.Claim{Service: "door", Port: 1, Backend: "checkout", Sure: api.Period{From: at(500)}, Since: at(500)}
	s.listClaims("static", 900, route)
	s = s.restoreAt(800, 2000)
	s.listClaims("static", s.now, route)
	s.wantBackends(1500, "checkout")
}

func TestARouteWithNoSourceStandsUntilItsClaimBegins(t *testing.T) {
	s := withSourcelessRoutes(t)
	s.listClaims("kube", 900, api.Claim{Service: "door", Port: 2, Backend: "stays", Sure: api.Period{From: at(950), Until: at(980)}})
	s.wantBackends(920, "gone", "stays", "hand")
	s.wantBackends(990, "gone", "hand")
}

func TestARequestThatWasMeantForTheOldClusterIsNoPartOfAListing(t *testing.T) {
	s, db := newScenario(t), leased(100, 0, "db")
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{db}})
	s = s.restoreAt(800, 2000)
	s.send(api.LeaseRequest{Source: "sched", Relist: true, ClusterID: "old", Events: []api.Event{leased(950, 1, "job")}})
	s.list("sched", db)
	s.wantHolders(1500, "db", "")
}

func TestAListingThatFollowsNoRestoreKeepsTheLeasesThatHaveTheirReleases(t *testing.T) {
	s, release := newScenario(t), leased(980, 0, "cart")
	release.Kind = api.Release
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{leased(910, 0, "cart"), release, leased(910, 1, "job")}})
	s.send(api.LeaseRequest{Source: "sched", Relist: true})
	s.list("sched")
	s.wantHolders(950, "cart", "")
}

func TestAnOutageOfBeforeABackupEndsThoughTheListingHasALaterOne(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{{Kind: api.Unready, Time: at(890), Service: "db"}}})
	s = s.restoreAt(800, 2000)
	s.list("sched", api.Event{Kind: api.Unready, Time: at(1900), Service: "db"})
	db, _ := s.table.Service("db")
	if _, between := s.table.UnreadySince(db, sec(1500)); between {
		t.Error("the lost time is unready")
	}
	if since, _ := s.table.UnreadySince(db, sec(1950)); since != sec(1900) {
		t.Errorf("the outage began at %v", since.UTC())
	}
}

func TestASourceThatWasOnlyDeclaredAtABackupHoldsItsSettledWindows(t *testing.T) {
	s := newScenario(t)
	s.states("sched", 900)
	s.run(2)
	s.change(api.Declare, "hold")
	s = s.restoreAt(800, 2000).endPause()
	s.probes(0, 1, 2000)
	s.run(40)
	s.want(900, 800)
	s.change(api.Retire, "hold")
	s.want(900, 900)
}

func TestGivingUpTheImportOfAnEarlierReleaseLeavesANotice(t *testing.T) {
	s := newScenario(t)
	s.states(likeAnImport, 500)
	s.change(api.Retire, likeAnImport)
	s.wantNotices(Notice{Code: LeaseTooLate, Source: likeAnImport, From: sec(500), To: sec(1010)})
}

func TestTheEventsThatAnEndedJobLeavesOutAreTooLate(t *testing.T) {
	held := []api.Event{leased(100, 0, "db"), leased(100, 1, "cart")}
	for listed, want := range map[int][]Notice{1: {{Code: LeaseTooLate, Source: "job", From: sec(500), To: sec(900)}}, 2: nil} {
		s := newScenario(t)
		s.send(api.LeaseRequest{Source: "job", Run: "1", CompleteBefore: at(500), Last: true, Events: held})
		s.states("other", 900)
		s.send(api.LeaseRequest{Source: "job", Run: "2", Relist: true})
		s.list("job", held[:listed]...)
		s.wantNotices(want...)
	}
}

func TestAListingKeepsWhatARestoredClusterHasSeenBeginAndEnd(t *testing.T) {
	s, release, next := newScenario(t), leased(1600, 0, "job"), leased(1600, 1, "next")
	release.Kind = api.Release
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{leased(100, 3, "old")}})
	s = s.restoreAt(800, 2000)
	s.send(api.LeaseRequest{Source: "sched", Relist: true, ClusterID: "old", Events: []api.Event{
		leased(1400, 0, "job"), release, leased(1400, 1, "cron"), next, leased(1400, 2, "lost"), leased(1600, 3, "new"),
	}})
	s = s.startFrom(bytes.NewBuffer(snapshotOf(s, s.core)), s.now)
	s.list("sched", next, leased(1600, 2, "listed"), leased(1600, 3, "new"))
	s.wantHolders(1500, "job", "", "", "") // The old cluster may have had cron's release.
	s.wantHolders(1700, "", "next", "listed", "new")
}

func TestAnAcquireFromAfterTheProgressVouchesForNoEarlierTenant(t *testing.T) {
	s, search := newScenario(t), leased(980, 0, "search")
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{
		leased(910, 0, "cart"), search,
		leased(910, 1, "release-lost"),
		leased(910, 2, "renewed"), leased(980, 2, "renewed"),
		leased(905, 3, "back"), leased(910, 3, "between"), leased(980, 3, "back"),
		leased(910, 4, "tied"), leased(980, 4, "tied"), leased(980, 4, "other"),
	}})
	for range 2 {
		s.send(api.LeaseRequest{Source: "sched", Relist: true, Events: []api.Event{leased(980, 1, "listed")}})
	}
	s = s.startFrom(bytes.NewBuffer(snapshotOf(s, s.core)), s.now)
	s.list("sched", search)
	s.wantHolders(950, "", "", "", "", "")
	s.wantHolders(990, "search", "listed", "", "", "")
}

func TestAListingThatVouchesForNothingLeavesARangeNoLostTime(t *testing.T) {
	s, office := newScenario(t), api.Event{Kind: api.Acquire, Time: at(100), Prefix: netip.PrefixFrom(host(0), 24).Masked(), Workload: "office", Service: "office"}
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{office}})
	s = s.restoreAt(800, 2000)
	answer, _ := s.try(api.LeaseRequest{Source: "sched"})
	s.send(api.LeaseRequest{Source: "sched", Events: []api.Event{office}, Listed: answer.RestoredAt, CompleteBefore: time.Unix(0, 1)})
	s.wantHolders(850, "office")
	s.wantHolders(1500, "")
}

func officeRange(second int) api.Event {
	return api.Event{Kind: api.Acquire, Time: at(second), Prefix: netip.MustParsePrefix("10.0.0.0/24"), Workload: "office", Service: "office"}
}

func TestARangeThatComesAfterTheListingOwnsNoLostTime(t *testing.T) {
	office := claimed(950, 0, "office")
	office.Address = officeRange(950).Prefix
	for name, send := range map[string]func(*scenario){
		"an event": func(s *scenario) { s.sendOnly("ranges", officeRange(950)) },
		"a claim":  func(s *scenario) { s.listClaims("ranges", 950, office) },
	} {
		t.Run(name, func(t *testing.T) {
			s, db := newScenario(t), leased(100, 0, "db")
			s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{db}})
			s = s.restoreAt(800, 2000)
			s.run(20)
			s.list("sched", db)
			s = s.startFrom(bytes.NewBuffer(snapshotOf(s, s.core)), s.now)
			send(s)
			s.wantHolders(1500, "db", "")
			s.wantHolders(s.now+1, "db", "office")
			s.wantNotices(Notice{Code: Restored, From: sec(800), To: sec(2030)})
		})
	}
}

func TestTheAddressOfALeaseThatAListingLeavesOutGoesToNoRangeUntilThen(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{
		officeRange(100), leased(100, 0, "old"), leased(920, 1, "new"), leased(100, 2, "followed"),
	}})
	s.states("other", 900)
	s.send(api.LeaseRequest{Source: "sched", Relist: true})
	s.list("sched", officeRange(100))
	s.sendOnly("other", leased(900, 2, "next"))
	s.wantHolders(910, "", "office", "next", "office")
	s.wantHolders(950, "", "", "next", "office")
	s.wantHolders(s.now, "office", "office", "next", "office")
}

func routed(second int, port uint16, backend string) api.Event {
	e := endpointRoute(port, backend)
	e.Time = at(second)
	return e
}

func TestARouteFromAfterTheProgressVouchesForNoEarlierOne(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{
		endpoint(), routed(100, 1, "replaced"), routed(980, 1, "next"), routed(100, 2, "removed"), routed(980, 2, ""),
		routed(100, 3, "end-lost"), routed(100, 4, "renewed"), routed(980, 4, "renewed"),
	}})
	for range 2 {
		s.send(api.LeaseRequest{Source: "sched", Relist: true, Events: []api.Event{routed(980, 3, "listed")}})
	}
	s = s.startFrom(bytes.NewBuffer(snapshotOf(s, s.core)), s.now)
	s.list("sched", endpoint(), routed(980, 1, "next"))
	s.wantBackends(950)
	s.wantBackends(990, "next", "listed")
}

func TestTheEventsThatASourceLeavesOutOfItsFirstClaimsAreTooLateIfItHadEnded(t *testing.T) {
	for ended, want := range map[bool][]Notice{true: {{Code: LeaseTooLate, Source: "job", From: sec(500), To: sec(900)}}, false: nil} {
		s := newScenario(t)
		s.send(api.LeaseRequest{Source: "job", Run: "1", CompleteBefore: at(505), Last: ended, Events: []api.Event{leased(100, 1, "cart")}})
		s.states("other", 900)
		s.listClaims("job", 950, claimed(920, 2, "new"))
		s.wantNotices(want...)
	}
}

func TestABacklogFromAnotherClusterVouchesOnlyForItsOwnTenants(t *testing.T) {
	s, search, next := newScenario(t), leased(980, 0, "search"), leased(980, 1, "next")
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{leased(100, 0, "job")}})
	for range 2 {
		s.send(api.LeaseRequest{Source: "sched", Relist: true, ClusterID: "other", Events: []api.Event{search, leased(940, 1, "cron"), next}})
	}
	s.list("sched", search, next)
	s.wantHolders(950, "", "cron")
}

func termed(from, until int, n byte, workload string) api.Event {
	e := leased(from, n, workload)
	e.End = at(until)
	return e
}

func TestATermFromAfterTheProgressIsEndedAsAnyLeaseIs(t *testing.T) {
	for _, retired := range []bool{false, true} {
		s := newScenario(t)
		s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), ReleaseOnRetire: true, Events: []api.Event{
			termed(910, 9000, 0, "job"), termed(910, 960, 1, "over"),
		}})
		if retired {
			s.change(api.Retire, "sched")
			s.wantHolders(950, "", "")
			continue
		}
		s.send(api.LeaseRequest{Source: "sched", Relist: true})
		s.list("sched")
		s.wantHolders(950, "", "over")
	}
}

func TestATermThatIsImportedAgainAfterARestoreHolds(t *testing.T) {
	s, cart := newScenario(t), termed(910, 9000, 0, "cart")
	s.states("sched", 900)
	s.sendOnly("import", cart)
	s = s.restoreAt(800, 2000)
	s.wantHolders(950, "")
	s.sendOnly("import", cart)
	s.wantHolders(950, "cart")
}

func TestNothingBehindALeftOutLeaseGetsTheTimeThatARestoreHasLost(t *testing.T) {
	printer := claimed(50, 0, "printer")
	printer.Yields = api.YieldMeanwhile
	for _, stated := range []int{900, 2000} {
		s := newScenario(t)
		s.change(api.Declare, "sched")
		s.listClaims("static", 900, printer)
		s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{officeRange(100), leased(100, 0, "cart"), leased(100, 1, "job")}})
		s = s.restoreAt(800, 2000)
		s.send(api.LeaseRequest{Source: "sched", Listed: s.RestoredAt.UTC(), CompleteBefore: at(stated), Events: []api.Event{officeRange(100)}})
		s.wantHolders(1500, "", "")
		s.wantHolders(2010, "printer", "office")
	}
}

func TestAnOutageEndsAtTheProgressOfASenderThatHasLostTrack(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{{Kind: api.Unready, Time: at(890), Service: "db"}}})
	s.send(api.LeaseRequest{Source: "sched", Relist: true})
	s.list("sched", api.Event{Kind: api.Ready, Time: at(990), Service: "db"})
	db, _ := s.table.Service("db")
	for second, want := range map[int]bool{895: true, 950: false} {
		if _, unready := s.table.UnreadySince(db, sec(second)); unready != want {
			t.Errorf("at %d s it is unready: %v", second, unready)
		}
	}
}
