package control

import (
	"fmt"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

func claimed(second int, n byte, workload string) api.Claim {
	return api.Claim{Address: api.Range(host(n)), Workload: workload, Service: workload, Sure: api.Period{From: at(second)}, Since: at(second)}
}

// listClaims opens an epoch and ends its resync, in one request.
func (s *scenario) listClaims(source string, progress int, claims ...api.Claim) api.LeaseResponse {
	s.Helper()
	answer, refusal := s.try(api.LeaseRequest{Source: source, Open: true, Run: fmt.Sprint(s.Position), Claims: claims, CompleteBefore: at(progress)})
	if refusal != nil || answer.MustList {
		s.Fatal(answer, refusal)
	}
	return answer
}

func (s *scenario) wantCode(req api.LeaseRequest, code api.Code) {
	s.Helper()
	if _, refusal := s.try(req); refusal == nil || refusal.Code != code {
		s.Errorf("%+v gets %v, want %s", req, refusal, code)
	}
}

func TestARequestOfAnEpochThatIsOverChangesNothing(t *testing.T) {
	for name, end := range map[string]func(*scenario, uint64) *scenario{
		"retired":         func(s *scenario, _ uint64) *scenario { s.change(api.Retire, "a"); return s },
		"opened again":    func(s *scenario, _ uint64) *scenario { s.listClaims("a", 900); return s },
		"restored":        func(s *scenario, _ uint64) *scenario { return s.restoreAt(900, 1100) },
		"another cluster": func(*scenario, uint64) *scenario { return newScenario(t) },
		"ended, twice": func(s *scenario, epoch uint64) *scenario {
			s.send(api.LeaseRequest{Source: "a", Epoch: epoch, Last: true})
			s.send(api.LeaseRequest{Source: "a", Epoch: epoch, Last: true})
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			epoch := s.listClaims("a", 900).Epoch
			s = end(s, epoch)
			before := s.describeSources()
			s.wantCode(api.LeaseRequest{Source: "a", Epoch: epoch, CompleteBefore: at(990), Claims: []api.Claim{claimed(950, 0, "late")}}, api.CodeStaleEpoch)
			if s.wantHolders(960, ""); !slices.Equal(before, s.describeSources()) {
				t.Errorf("the sources went from %+v to %+v", before, s.describeSources())
			}
		})
	}
}

func TestTheFirstEpochTakesOverFromASourcesEventsWithNoNotice(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "a", CompleteBefore: at(900), Events: []api.Event{leased(100, 0, "db"), leased(100, 1, "job")}})
	db := claimed(100, 0, "db")
	db.Sure.Until = at(950)
	if answer := s.listClaims("a", 990, db); len(answer.TooLateClaims)+len(s.Notices) > 0 {
		t.Errorf("the listing gets %+v, and the notices %+v", answer, s.Notices)
	}
	s.wantHolders(899, "db", "job")
	s.wantHolders(900, "db", "")
	s.wantHolders(950, "", "")
}

func TestARetiredSourceListsItsClaimsAndReadinessBack(t *testing.T) {
	s := newScenario(t)
	resync := api.LeaseRequest{
		Source: "a", Open: true, Run: "1", CompleteBefore: at(900), Claims: []api.Claim{claimed(100, 0, "db")},
		Events: []api.Event{{Kind: api.Unready, Time: at(500), Service: "db"}},
	}
	s.send(resync)
	s.states("b", 950)
	s.change(api.Retire, "a")
	resync.Run = "2"
	if answer, _ := s.try(resync); len(answer.TooLateClaims) != 1 || len(s.Notices) != 1 || s.Notices[0].From != sec(900) {
		t.Errorf("the listing gets %+v, and the notices %+v", answer, s.Notices)
	}
	s.wantHolders(900, "")
	s.wantHolders(950, "db")
	db, _ := s.table.Service("db")
	if _, unready := s.table.UnreadySince(db, sec(950)); !unready {
		t.Error("the outage stays withdrawn")
	}
}

func TestAfterARestoreAnEndedSourcesClaimsAreOnlyPossibleUntilItLists(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "job", Open: true, Run: "1", CompleteBefore: at(900), Last: true, Claims: []api.Claim{claimed(100, 0, "db")}})
	s = s.restoreAt(900, 1100)
	s.wantHolders(899, "db")
	if s.wantHolders(900, ""); len(s.Unvouched.Spells) != 1 || s.Unvouched.Spells[0].To != hop.Forever {
		t.Errorf("the warnings are %+v", s.Unvouched.Spells)
	}
	s.listClaims("job", 1100, claimed(100, 0, "db"))
	s.run(10)
	if s.wantHolders(900, "db"); len(s.Unvouched.Spells) != 0 {
		t.Errorf("the warnings are still %+v", s.Unvouched.Spells)
	}
}

func TestAClaimThatAgreesWithARestoredImportHolds(t *testing.T) {
	s := newScenario(t)
	route := api.Event{Kind: api.Route, Time: at(200), Service: "edge", Port: 443, Backend: "db"}
	s.send(api.LeaseRequest{Source: "import", EventsOnly: true, Events: []api.Event{leased(200, 0, "db"), leased(200, 1, "job"), route}})
	claims := []api.Claim{claimed(100, 0, "db"), claimed(100, 1, "cart"), {Service: "edge", Port: 443, Backend: "db", Sure: api.Period{From: at(100)}}}
	s.listClaims("a", 900, claims...)
	s = s.restoreAt(900, 1100)
	epoch := s.listClaims("a", 900, claims...).Epoch
	s.wantHolders(950, "db", "")
	claims[2].Sure.Until = at(960)
	s.send(api.LeaseRequest{Source: "a", Epoch: epoch, Claims: claims})
	edge, _ := s.table.Service("edge")
	for second, want := range map[int]bool{950: true, 960: false} {
		if _, routed := s.table.Routes(sec(second).Window()).Of(edge, 443); routed != want {
			t.Errorf("at %d s it is %v that the port has a route", second, routed)
		}
	}
}

func TestASourceWhoseClockWasOnceAheadEndsAgain(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "job", CompleteBefore: at(900), Clock: at(90_000)})
	first := api.LeaseRequest{Source: "job", Last: true, Clock: at(s.now)}
	s.send(first)
	s.run(2)
	s.states("job", 920)
	s.wantCode(first, api.CodeInvalid)
	if s.send(api.LeaseRequest{Source: "job", Last: true, Clock: at(s.now)}); !s.source("job").Stopped() {
		t.Error("the source has not ended")
	}
}

func TestADelayedOpeningDoesNotUndoALaterRun(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "job", Open: true, Run: "2", CompleteBefore: at(900), Last: true, Claims: []api.Claim{claimed(800, 0, "new")}})
	s.wantCode(api.LeaseRequest{Source: "job", Open: true, Run: "1", CompleteBefore: at(700), Claims: []api.Claim{claimed(100, 0, "old")}}, api.CodeStaleEpoch)
	s.wantCode(api.LeaseRequest{Source: "job", Open: true, Run: "0", Clock: at(600)}, api.CodeStaleEpoch)
	s.wantHolders(950, "new")
}

func TestRetiringAJobLeavesTheClaimsThatItHadEnded(t *testing.T) {
	s, finished := newScenario(t), claimed(100, 0, "cart")
	finished.Sure.Until = at(500)
	s.change(api.Declare, "slow")
	answer, _ := s.try(api.LeaseRequest{Source: "job", Open: true, Run: "1", Clock: at(s.now), Claims: []api.Claim{finished}})
	s.send(api.LeaseRequest{Source: "job", Epoch: answer.Epoch, Last: true})
	s.wantCode(api.LeaseRequest{Source: "job", Open: true, Run: "0", Clock: at(s.now - 1)}, api.CodeStaleEpoch)
	s.change(api.Retire, "job")
	s.wantHolders(499, "cart")
}

func TestAClaimThatWasLeftOutMayStillBeGivenItsEnd(t *testing.T) {
	s, line, pod := newScenario(t), claimed(50, 0, "db"), claimed(100, 0, "job")
	line.Yields = api.YieldMeanwhile
	s.listClaims("a", 900, line, pod)
	epoch := s.listClaims("a", 900, line).Epoch
	s.wantHolders(950, "")
	pod.Sure.Until = at(920)
	s.send(api.LeaseRequest{Source: "a", Epoch: epoch, Claims: []api.Claim{pod}})
	s.wantHolders(919, "job")
	s.wantHolders(950, "db")
}

func TestAListingsNewsOfSettledTimeIsTooLate(t *testing.T) {
	s, cart := newScenario(t), claimed(100, 0, "cart")
	cart.Yields = api.YieldForGood
	s.listClaims("a", 900, cart)
	search := claimed(500, 0, "search")
	search.Sure.Until = at(600)
	if answer := s.listClaims("a", 900, cart, search); len(answer.TooLateClaims) != 1 || answer.TooLateClaims[0].Index != 1 {
		t.Errorf("the listing gets %+v", answer)
	}
	s.wantNotices(Notice{Code: LeaseTooLate, Source: "a", From: sec(500), To: sec(900)})
}

func TestWhatAJobLeavesOutIsTooLateUnlessItEndedInSettledTime(t *testing.T) {
	for until, want := range map[int][]Notice{700: nil, 950: {{Code: LeaseTooLate, Source: "job", From: sec(500), To: sec(900)}}} {
		s, cart := newScenario(t), claimed(100, 0, "cart")
		cart.Sure.Until, s.now = at(until), 500
		s.send(api.LeaseRequest{Source: "job", Open: true, Run: "1", CompleteBefore: at(500), Last: true, Claims: []api.Claim{cart}})
		s.now = 1001
		s.states("other", 900)
		s.listClaims("job", 900)
		s.wantNotices(want...)
	}
}

func TestAWrongClockMarksTheWindowsOfItsClaims(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "a", Open: true, Run: "1", Clock: at(s.now + 25), Claims: []api.Claim{claimed(905, 0, "cart")}})
	if got := s.view().NoticesIn(sec(900), sec(910)); len(got) != 1 || got[0].Code != ClockSkew {
		t.Errorf("the notices are %+v", s.Notices)
	}
}
