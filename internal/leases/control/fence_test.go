package control

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A relister sends a scheduler's true history over a network that delivers old copies of its requests.
type relister struct {
	*scenario
	rng *rand.Rand
	// tenants and word are the truth now.
	tenants [3]api.Event
	word    api.Event
	// names says that it repeats cluster_id. cluster counts the restores, and heard is what that was at its last answer.
	names                bool
	cluster, heard, runs int
	fresh                bool
	copies               []sentCopy
}

type sentCopy struct {
	api.LeaseRequest
	heard int
}

// deliver does what a node does.
func (l *relister) deliver(c sentCopy) (api.LeaseResponse, *api.Error) {
	c.Relist = c.ClusterID != "" && c.heard != l.cluster
	return l.tryAsIs(c.LeaseRequest)
}

func (l *relister) post(req api.LeaseRequest) (api.LeaseResponse, *api.Error) {
	req.Source, req.Run, req.Fresh, req.Clock = "sched", fmt.Sprint(l.runs), l.fresh, at(l.now)
	if l.names && !l.fresh {
		req.ClusterID = fmt.Sprint(l.heard)
	}
	c := sentCopy{req, l.heard}
	if l.heard, l.fresh = l.cluster, false; req.Listed.IsZero() {
		l.copies = append(l.copies, c)
	}
	return l.deliver(c)
}

// echo delivers some copies of earlier runs' requests, or of those that an earlier cluster has had.
func (l *relister) echo(old []sentCopy) {
	for _, c := range old {
		if l.rng.IntN(8) == 0 {
			_, _ = l.deliver(c)
		}
	}
}

// report sends news, and then lists what holds in two requests, or in one if it names no cluster. It lists only unready services.
func (l *relister) report(news []api.Event, old []sentCopy) {
	answer, refusal := l.post(api.LeaseRequest{Events: news, CompleteBefore: at(l.now - 2)})
	for refusal != nil || answer.MustList {
		l.echo(old)
		old = nil
		holding := slices.DeleteFunc(append(l.tenants[:], l.word), func(e api.Event) bool { return e.Kind != api.Acquire && e.Kind != api.Unready })
		due := answer.RestoredAt
		if l.names && len(holding) > 0 {
			_, _ = l.post(api.LeaseRequest{Events: holding[:1]})
			holding = holding[1:]
		}
		if answer, refusal = l.post(api.LeaseRequest{Events: holding, Listed: due, CompleteBefore: at(l.now)}); refusal != nil {
			if l.names {
				l.Fatal(refusal)
			}
			l.names, answer.RestoredAt = true, due
		}
	}
}

// turn changes the truth, and returns the events. A tenant may have a term, and may end with nothing but its successor's acquire.
func (l *relister) turn() (news []api.Event) {
	for n := range l.tenants {
		tenant := &l.tenants[n]
		if !tenant.End.IsZero() && !tenant.End.After(at(l.now)) {
			*tenant = api.Event{}
		}
		switch change := l.rng.IntN(8); {
		case change == 0 && tenant.Workload != "":
			news, *tenant = append(news, releaseOf(*tenant, l.now)), api.Event{}
		case change == 1 || change == 2 && tenant.Workload == "":
			if *tenant = leased(l.now, byte(n), fmt.Sprint("w", n, "-", l.now)); l.rng.IntN(2) == 0 {
				tenant.End = at(l.now + 2 + l.rng.IntN(8))
			}
			news = append(news, *tenant)
		}
	}
	if l.rng.IntN(6) == 0 {
		l.word = api.Event{Kind: []api.EventKind{api.Ready, api.Unready}[l.rng.IntN(2)], Time: at(l.now), Service: "db"}
		news = append(news, l.word)
	}
	return news
}

// Old copies arrive until calmAt.
const backupAt, faultAt, calmAt = 1010, 1030, 1040

// A moment is the truth in one second.
type moment struct {
	tenants [3]api.Event
	unready bool
}

// play returns the true history. A restart loses the events of the seconds before it.
func (l *relister) play(fault string) map[int]moment {
	truth, lostFrom := map[int]moment{}, faultAt-l.rng.IntN(8)
	var backup *bytes.Buffer
	var old []sentCopy
	for l.now < calmAt+65 { // A dead run holds settling for a minute.
		l.run(1)
		news := l.turn()
		truth[l.now] = moment{l.tenants, l.word.Kind == api.Unready}
		switch {
		case l.now == backupAt:
			backup = l.backUp(0)
		case l.now == faultAt && fault == "restore":
			l.scenario, l.cluster, old = l.startFrom(backup, l.now).endPause(), 1, l.copies
			l.sendTick()
		case l.now == faultAt && fault == "restart":
			l.runs, l.fresh, old = 1, true, l.copies
		case l.now >= lostFrom && l.now < faultAt && fault == "restart":
			continue
		case l.now == calmAt:
			old = nil
		}
		l.report(news, old)
		l.echo(old)
	}
	if l.FixedBefore <= sec(calmAt) {
		l.Fatal("settling is stuck")
	}
	return truth
}

// compare returns how many addresses have their true owners in a second. Unless it must be whole, the others may have none.
func (l *relister) compare(second int, truth moment, whole bool) (exact int) {
	when := sec(second).Add(time.Millisecond)
	db, known := l.table.Service("db")
	if _, is := l.table.UnreadySince(db, when); known && is != truth.unready && (is || whole) {
		l.Errorf("at %d s db is unready: %v", second, is)
	}
	for n, tenant := range truth.tenants {
		got, err := l.table.Holder(address.From(address.Shared, host(byte(n))), when)
		if got.Workload == tenant.Workload {
			exact++
		} else if err != nil || got.Workload != "" || whole {
			l.Errorf("at %d s address %d has %q, %v, and truly %q", second, n, got.Workload, err, tenant.Workload)
		}
	}
	return exact
}

func TestNoRestartOrRestoreGivesAWrongOwnerOrAWrongUnready(t *testing.T) {
	for _, fault := range []string{"none", "restart", "restore"} {
		exact, all := 0, 0
		for seed := range uint64(20) {
			t.Run(fmt.Sprint(fault, "/", seed), func(t *testing.T) {
				l := &relister{scenario: newScenario(t), rng: rand.New(rand.NewPCG(seed, 4)), names: seed%2 == 0, fresh: true}
				truth := l.play(fault)
				for _, second := range slices.Sorted(maps.Keys(truth)) {
					exact, all = exact+l.compare(second, truth[second], fault == "none" || second > calmAt), all+len(l.tenants)
				}
			})
		}
		t.Logf("%s: %d of %d seconds are exact", fault, exact, all)
	}
}

// restoredWith returns a restored cluster whose backup has a source's events, and its progress of 900 s.
func restoredWith(t *testing.T, events ...api.Event) *scenario {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: events})
	return s.restoreAt(800, 2000).endPause()
}

func TestARequestWithNoClusterIDIsNoPartOfAListingAfterARestore(t *testing.T) {
	unready := api.Event{Kind: api.Unready, Time: at(950), Service: "db"}
	for _, delayed := range []api.Event{leased(100, 1, "cart"), leased(950, 1, "cart"), routed(950, 1, "cart"), unready} {
		s := restoredWith(t, endpoint(), leased(100, 1, "cart"))
		answer, _ := s.tryAsIs(api.LeaseRequest{Source: "sched", Events: []api.Event{delayed}})
		end := api.LeaseRequest{Source: "sched", Listed: answer.RestoredAt, CompleteBefore: at(2000), Events: []api.Event{endpoint()}}
		if _, refusal := s.tryAsIs(end); refusal == nil || refusal.Code != api.CodeInvalid || !s.source("sched").stale() {
			t.Errorf("after %+v, a listing with no cluster_id is answered with %v", delayed, refusal)
		}
		s.send(end)
		s.wantHolders(1500, "door", "")
		s.wantBackends(1500)
	}
}

func TestAListingInOneRequestNeedsNoClusterID(t *testing.T) {
	holds, brief := leased(950, 0, "holds"), leased(950, 1, "brief")
	s := restoredWith(t)
	answer, _ := s.tryAsIs(api.LeaseRequest{Source: "sched", Events: []api.Event{holds, brief, releaseOf(brief, 1600)}})
	if answer, refusal := s.tryAsIs(api.LeaseRequest{Source: "sched", Listed: answer.RestoredAt, CompleteBefore: at(2000), Events: []api.Event{holds}}); refusal != nil || answer.MustList {
		t.Errorf("the listing is answered with %+v, %v", answer, refusal)
	}
	s.wantHolders(1500, "holds", "brief")
}

func TestWhatASourceStopsWithoutRestatingHasNoOwnerWhateverEndsIt(t *testing.T) {
	late := []api.Event{
		leased(1900, 0, "open"), termed(1900, 9000, 1, "term"), termed(1900, 1990, 2, "ran-out"), leased(1900, 3, "succeeded"), leased(2001, 3, "next"),
	}
	for how, stop := range map[string]func(*scenario){
		"names the old cluster": func(s *scenario) {
			s.send(api.LeaseRequest{Source: "job", Run: "r", Relist: true, ClusterID: "old", Last: true, Events: late})
		},
		"names none": func(s *scenario) {
			_, _ = s.tryAsIs(api.LeaseRequest{Source: "job", Run: "r", Last: true, Events: late})
		},
		"comes back and ends": func(s *scenario) {
			_, _ = s.tryAsIs(api.LeaseRequest{Source: "stopped", Run: "2", CompleteBefore: at(1000), Events: late})
			s.send(api.LeaseRequest{Source: "stopped", Run: "2", CompleteBefore: at(2002), Last: true})
		},
		"is retired after its listing": func(s *scenario) {
			s.states("slow", 1000)
			s.list("sched")
			s.send(api.LeaseRequest{Source: "sched", Events: late})
			s.change(api.Retire, "sched")
		},
	} {
		t.Run(how, func(t *testing.T) {
			s := newScenario(t)
			s.states("sched", 900)
			s.send(api.LeaseRequest{Source: "stopped", Run: "1", CompleteBefore: at(900), Last: true})
			s = s.restoreAt(800, 2000)
			stop(s)
			s = s.startFrom(bytes.NewBuffer(snapshotOf(s, s.core)), s.now)
			_, _ = s.tryAsIs(api.LeaseRequest{Source: "copy", Last: true, Events: late})
			s.wantHolders(1950, "", "", "", "")
			s.wantHolders(2002, "", "", "", "next")
			s.send(api.LeaseRequest{Source: "hand", Events: late})
			s.wantHolders(1950, "open", "term", "ran-out", "succeeded")
		})
	}
}

func TestAJobAtARestoredClusterRestatesItsFirstRequest(t *testing.T) {
	d := newDesk(t)
	d.states("other", 900)
	d.scenario = d.restoreAt(800, 2000)
	job := d.program()
	if d.sends(job, at(2000), leased(950, 0, "db")); !d.closes(job) {
		t.Error("the job can't end")
	}
	d.wantHolders(1500, "db")
}

func TestReadinessThatARestartsListingLeavesOutIsUnknown(t *testing.T) {
	unready := api.Event{Kind: api.Unready, Time: at(400), Service: "db"}
	for _, listed := range [][]api.Event{nil, {unready}} {
		for _, news := range [][]api.Event{nil, {{Kind: api.Ready, Time: at(600), Service: "cache"}}} {
			d, s := restarted(t, unready)
			d.call(func() ([]client.TooLate, error) { return s.List(t.Context(), listed, time.Time{}) })
			d.sends(s, at(900), news...)
			db, _ := d.table.Service("db")
			_, before := d.table.UnreadySince(db, sec(499))
			if _, after := d.table.UnreadySince(db, sec(500)); !before || after != (listed != nil) {
				t.Errorf("with %v listed and %v sent, it is unready before the restart: %v, and after it: %v", listed, news, before, after)
			}
		}
	}
}

func TestARetiredSourcesOwnListingBringsBackItsPlainEvents(t *testing.T) {
	early := leased(100, 3, "early")
	held := []api.Event{endpoint(), leased(100, 1, "db"), leased(100, 2, "ousted"), early, endpointRoute(1, "db"), endpointRoute(2, "ousted")}
	for _, closes := range []bool{false, true} {
		d := newDesk(t)
		s := d.program()
		d.states("other", 900)
		d.report(s, held, nil, 900)
		d.scenario = d.restoreAt(800, 2000).endPause()
		d.change(api.Retire, "sched")
		d.report(s, nil, held, 950)
		if d.sends(s, at(2000), releaseOf(early, 960)); closes {
			d.closes(s)
		}
		d.scenario = d.startFrom(bytes.NewBuffer(snapshotOf(d, d.core)), d.now)
		d.wantHolders(1500, "", "", "", "")
		d.list("other", leased(910, 2, "theirs"), routed(910, 2, "theirs"))
		d.run(40)
		d.want(2000, 800)
		d.report(s, nil, slices.Delete(slices.Clone(held), 3, 4), 2010)
		for _, second := range []int{1500, 2020} {
			d.wantHolders(second, "door", "db", "theirs", "")
			d.wantBackends(second, "db", "theirs")
		}
	}
}

func TestRoutesAreRenewedOnlyOnceAPassedOverSourceHasReturnedAndLeasesAtOnce(t *testing.T) {
	s, gate, routes := twoSources(t), endpoint(), []api.Event{routed(1005, 1, "db"), routed(1005, 2, "ousted")}
	gate.Time, gate.Address = at(1005), host(5)
	s.send(api.LeaseRequest{Source: "north", Events: append(routes, gate), CompleteBefore: at(1005)})
	s.keepUp(300, "west", "north")
	s.send(api.LeaseRequest{Source: "north", Relist: true})
	s.change(api.Retire, "north")
	s.keepUp(5, "west")
	s.send(api.LeaseRequest{Source: "north", Relist: true})
	s.list("north", append(routes, gate)...)
	if answer, _ := s.try(api.LeaseRequest{Source: "north"}); answer.RetiredPlain {
		t.Error("it may renew its routes before the other source has returned")
	}
	s.wantHolders(s.now, "cart", "", "", "", "", "door")
	s.wantBackends(s.now)
	s.send(api.LeaseRequest{Source: "east", Events: []api.Event{routed(1100, 2, "theirs")}, CompleteBefore: at(s.now)})
	s.wantBackends(s.now, "db", "theirs")
}

func TestARouteWithNoSourceIsUnknownThroughoutTheSilenceOfASourceThatThenRelists(t *testing.T) {
	s := withSourcelessRoutes(t)
	s.list("kube", endpoint(), endpointRoute(2, "stays"))
	silent := s.now
	s.keepUp(400, "west")
	if !s.source("kube").PassedOver || s.FixedBefore <= sec(silent+100) {
		t.Fatal("settling has waited")
	}
	s.send(api.LeaseRequest{Source: "kube", Relist: true})
	s.list("kube", endpoint(), endpointRoute(2, "stays"))
	s.wantBackends(silent+100, "stays")
}

// Without cluster_id, a source that has moved sends what a new source with no leases does.
func TestAnEmptyClusterAsksOnlyASenderThatRepeatsClusterIDToList(t *testing.T) {
	for id, want := range map[string]string{"": "", "old": "cart"} {
		s := newScenario(t)
		answer, _ := s.tryAsIs(api.LeaseRequest{Source: "sched", ClusterID: id, Relist: id != "", CompleteBefore: at(1000)})
		if answer.MustList {
			s.list("sched", leased(100, 0, "cart"))
		}
		s.want(1000, unset)
		s.wantHolders(900, want)
	}
}

func TestAnAcquireThatIsDelayedUntilARestoreHasSettledNeverHolds(t *testing.T) {
	for _, ended := range []bool{false, true} {
		s := relisted(t)
		s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(2040), Last: ended})
		if s.FixedBefore <= s.RestoredAt {
			t.Fatal("the restore has yet to settle")
		}
		for range 2 {
			delayed := api.LeaseRequest{Source: "sched", Events: []api.Event{leased(1920, 1, "gone")}, Last: ended}
			if answer, refusal := s.tryAsIs(delayed); refusal != nil || !answer.SendAgain {
				t.Errorf("the delayed request is answered with %+v, %v", answer, refusal)
			}
		}
		if !ended {
			if answer, _ := s.try(api.LeaseRequest{Source: "sched", CompleteBefore: at(2050)}); !answer.MustList {
				t.Fatalf("the source is told %+v", answer)
			}
			s.list("sched", endpoint())
		}
		s.wantHolders(2045, "door", "")
	}
}

func TestARouteThatIsSentAgainWithNoClusterIDIsToldThatItDoesNotCount(t *testing.T) {
	s, route := newScenario(t), routed(100, 1, "cart")
	s.states("sched", 900)
	s.send(api.LeaseRequest{Source: "hand", Last: true, CompleteBefore: at(900), Events: []api.Event{endpoint(), route}})
	s = s.restoreAt(800, 2000)
	again := api.LeaseRequest{Source: "hand", Last: true, Events: []api.Event{endpoint(), route}}
	if answer, refusal := s.tryAsIs(again); refusal != nil || !answer.SendAgain {
		t.Errorf("with no cluster_id it is answered with %+v, %v", answer, refusal)
	}
	s.wantBackends(1500)
	if answer, refusal := s.try(again); refusal != nil || answer.SendAgain {
		t.Errorf("with cluster_id it is answered with %+v, %v", answer, refusal)
	}
	s.wantBackends(1500, "cart")
}

// found gives a cluster its first tick.
func (s *scenario) found(e Expected) *scenario {
	first := tick{Clock: sec(s.now), Logs: 3, Founding: 3, AwaitListings: s.Restored}
	s.commit(entry{Rules: int(compat.Newest), Expected: &e, Tick: &tickEntry{Tick: first, Shards: shardCounts{Founding: 2}}}.encode())
	return s.endPause()
}

// The scheduler has told a lost cluster that db holds, that cart came and went, and that ghost has gone. It repeats no cluster_id until it must list.
func TestASourceThatOnlyALostClusterKnewListsAndLosesItsPast(t *testing.T) {
	office := api.Event{Kind: api.Acquire, Time: at(1), Prefix: netip.MustParsePrefix("10.0.0.0/24"), Workload: "office", Service: "office"}
	for name, c := range map[string]struct {
		restored bool
		said     Expected
	}{
		"restored, and announced":  {true, Expected{LeaseSources: []string{"sched"}}},
		"restored, and replacing":  {true, Expected{Replacing: true}},
		"replacing":                {false, Expected{Replacing: true}},
		"replacing, and announced": {false, Expected{Replacing: true, LeaseSources: []string{"sched"}}},
	} {
		t.Run(name, func(t *testing.T) {
			s := &scenario{TB: t, core: newCore(lease.NewTable(nil, "")), now: 2000}
			s.board = newBoard(&s.state)
			if s.grow(3); c.restored {
				old := newScenario(t)
				old.send(api.LeaseRequest{Source: "ranges", CompleteBefore: at(900), Events: []api.Event{office}})
				s = old.startFrom(old.backUp(800), 2000)
			}
			s.found(c.said).list("ranges", office)
			delayed := api.LeaseRequest{Source: "sched", Events: []api.Event{leased(1500, 2, "ghost")}, CompleteBefore: at(1990)}
			if answer, _ := s.tryAsIs(delayed); answer.MustList {
				s.list("sched", leased(1100, 0, "db"))
			}
			s.run(40)
			s.states("sched", 2040)
			s.states("ranges", 2040)
			if s.run(2); s.FixedBefore != sec(2040) {
				t.Errorf("the leases are fixed before %v", s.FixedBefore)
			}
			s.wantHolders(1600, "db", "", "")
			s.wantHolders(2020, "db", "office", "office")
		})
	}
}

// Release 0.6.0 passes over both, and a node may go back to it until the upgrade is finalized.
func TestNobodyIsTakenOverBeforeFinalizing(t *testing.T) {
	for rules, want := range map[compat.Version]bool{compat.First: false, compat.Second: true} {
		for _, said := range []Expected{{Replacing: true}, {LeaseSources: []string{"sched"}}} {
			old := newScenario(t)
			old.states("other", 900)
			s := old.startFrom(old.backUp(800), 2000)
			first := tick{Clock: sec(s.now), Logs: 3, Founding: 3, AwaitListings: true}
			s.commitAs(int(rules), entry{Expected: &said, Tick: &tickEntry{Tick: first, Shards: shardCounts{Founding: 2}}}.encode())
			data, _ := encodeLeases(s.table, &api.LeaseRequest{Source: "sched", Events: []api.Event{leased(1500, 0, "db")}}, sec(s.now), 0)
			answer, refusal := DecodeLeaseResult(s.commitAs(int(rules), data))
			if refusal != nil || answer.MustList != want {
				t.Errorf("at version %d with %+v, the source is told %+v, %v", rules, said, answer, refusal)
			}
		}
	}
}

func TestANewSourceNeedNotListAtARestoredClusterThatWasNotToldOfIt(t *testing.T) {
	s := newScenario(t)
	s.states("other", 900)
	s = s.restoreAt(800, 2000)
	if answer, _ := s.tryAsIs(api.LeaseRequest{Source: "new", Events: []api.Event{leased(1500, 0, "db")}, CompleteBefore: at(2000)}); answer.MustList {
		t.Errorf("the source is told %+v", answer)
	}
}
