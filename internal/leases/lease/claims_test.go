package lease

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

// claim sends claims as the current source.
func (s *scenario) claim(claims ...api.Claim) (Batch, Outcome) {
	s.Helper()
	req := api.LeaseRequest{Source: s.source, Scope: s.scope, Epoch: 1, Claims: claims}
	if refusal := req.Check(); refusal != nil {
		s.Fatal(refusal)
	}
	batch, err := s.PrepareRequest(&req)
	s.must(err)
	s.must(batch.Check())
	s.at++
	outcome, refusal := s.Apply(s.at, batch, s.fixed)
	if refusal != nil {
		s.Fatal(refusal)
	}
	return batch, outcome
}

// during has no end if until is 0.
func during(from, until int) api.Period {
	if until == 0 {
		return api.Period{From: sec(from).UTC()}
	}
	return api.Period{From: sec(from).UTC(), Until: sec(until).UTC()}
}

// claimed returns a dated claim on the pod's address.
func claimed(workload string, from, until int, yields api.Yield) api.Claim {
	service, _, _ := strings.Cut(workload, "-")
	return api.Claim{
		Address: acquired(0, pod, "").Range(), Workload: workload, Service: service, Sure: during(from, until), Since: sec(from).UTC(), Yields: yields,
	}
}

func TestALineHasItsAddressBackAndEndsNoTenantThatIsReportedLate(t *testing.T) {
	s := newScenario(t)
	s.from("file").claim(claimed("db-1", 10, 0, api.YieldMeanwhile))
	s.from("scheduler").send(acquired(20, pod, "job-1"), released(30, pod, "job-1"))
	s.wantHistory(pod, "0 never leased", "10 db-1", "20 job-1", "30 db-1")
	s.send(acquired(29, pod, "cart-1"), released(50, pod, "cart-1"))
	s.wantHistory(pod, "0 never leased", "10 db-1", "20 job-1", "29 cart-1", "50 db-1")
}

func TestAClaimThatIsRevisedOrMerelyFoundEndsNoSuccessor(t *testing.T) {
	s := newScenario(t)
	s.from("hand").send(acquired(20, pod, "db-1"))
	continued, found := claimed("search-1", 30, 0, api.YieldMeanwhile), claimed("printer-1", 40, 50, api.YieldMeanwhile)
	continued.Since, found.Since = sec(10).UTC(), time.Time{}
	s.from("agent").claim(claimed("cart-1", 10, 30, api.YieldMeanwhile), continued, found)
	s.wantHistory(pod, "0 never leased", "10 cart-1", "20 db-1", "40 two claims", "50 db-1")
	if got := s.Conflicts(0, sec(60)); len(got) != 1 || got[0].Sources != [2]string{"agent", "hand"} || got[0].From != sec(40) {
		t.Errorf("the conflicts are %+v", got)
	}
}

func TestPossibleTimeGoesToNobodyAndEndsNoRival(t *testing.T) {
	s := newScenario(t)
	s.from("hand").send(acquired(0, "0.0.0.0/0", "internet-1"), acquired(20, pod, "db-1"), released(60, pod, "db-1"))
	c := claimed("cart-1", 10, 30, api.YieldNever)
	c.Possible = during(5, 40)
	s.from("agent").claim(c)
	s.wantHistory(pod, "0 internet-1", "5 no claim is sure", "10 cart-1", "20 two claims", "30 no claim is sure", "40 db-1", "60 internet-1")
}

func TestADeadHolderNeverReturnsEvenIfItsSuccessorIsArchived(t *testing.T) {
	s := newScenario(t)
	s.from("file").claim(claimed("db-1", 20, 30, api.YieldMeanwhile))
	s.archive(100)
	dead := claimed("node-1", 100, 0, api.YieldForGood)
	dead.Since = sec(10).UTC()
	s.from("agent").claim(dead)
	if h, err := s.Holder(shared(pod), sec(110)); err != nil || h.Workload != "" {
		t.Errorf("the holder is %+v, %v", h, err)
	}
	dead.Yields = api.YieldNever
	s.claim(dead)
	s.wantHistory(pod, "0 never leased", "20 db-1", "30 between tenants", "100 node-1")
}

func TestARevisionIsTooLateOnlyIfItSaysSomethingNewOfFixedTime(t *testing.T) {
	s := newScenario(t)
	s.claim(claimed("cart-1", 10, 0, api.YieldNever))
	s.archive(100)
	for _, try := range []struct {
		until int
		want  []Verdict
	}{{0, nil}, {120, nil}, {100, nil}, {90, []Verdict{{From: sec(100)}}}, {90, []Verdict{{From: sec(100)}}}} {
		if _, got := s.claim(claimed("cart-1", 10, try.until, api.YieldNever)); !slices.Equal(got.TooLateClaims, try.want) {
			t.Errorf("an end at %d s gets %v, want %v", try.until, got.TooLateClaims, try.want)
		}
	}
	s.wantHistory(pod, "0 never leased", "10 cart-1", "100 between tenants")
}

func TestARepeatOfAnArchivedClaimIsNotTooLate(t *testing.T) {
	for until, late := range map[int]bool{50: false, 60: true} {
		s := newScenario(t)
		s.claim(claimed("cart-1", 10, 0, api.YieldNever))
		s.claim(claimed("cart-1", 10, 50, api.YieldNever))
		s.archive(100)
		if _, got := s.claim(claimed("cart-1", 10, until, api.YieldNever)); (got.Added > 0) != late || (len(got.TooLateClaims) > 0) != late {
			t.Errorf("an end at %d s gets %+v", until, got)
		}
	}
}

func TestEndingAClaimChangesNothingBeforeItsEnd(t *testing.T) {
	s := newScenario(t)
	s.claim(claimed("cart-1", 10, 0, api.YieldNever))
	s.claim(claimed("cart-1", 10, 90, api.YieldNever))
	if got := s.Changes(nil, s.at-1, s.at); len(got) != 1 || got[0].From != sec(90) {
		t.Errorf("the changes are %+v", got)
	}
}

func TestARouteThatIsClaimedAgainEndsNoRouteThatWasSentByHand(t *testing.T) {
	s := newScenario(t)
	want := func(at int, backend string) {
		t.Helper()
		edge, _ := s.Service("edge")
		if got, _ := s.Routes(sec(at).Window()).backend(edge, 443); s.Name(got) != backend {
			t.Errorf("at %d s the backend is %s, want %s", at, s.Name(got), backend)
		}
	}
	route := api.Claim{Service: "edge", Port: 443, Backend: "legacy", Sure: during(10, 0), Since: sec(10).UTC()}
	s.from("agent").claim(route)
	s.from("deploy").send(routed(20, "edge", 443, "checkout"))
	s.at++
	s.Retire(s.at, "agent", sec(30), 0)
	want(10, "legacy")
	want(20, api.Unattributed)
	want(30, "checkout")
	s.from("agent").claim(route)
	want(30, api.Unattributed)
	route.Sure = during(10, 40)
	s.claim(route, api.Claim{Service: "edge", Port: 443, Backend: "cart", Sure: during(50, 0), Since: sec(50).UTC()})
	want(40, "checkout")
	want(50, "cart")
}

func TestATermsEndEndsNoRenewalInAnyOrder(t *testing.T) {
	term := func(from, until int) api.Event {
		e := promising(from, pod, "cart-1")
		e.End = sec(until).UTC()
		return e
	}
	for _, order := range [][]api.Event{
		{term(10, 30), term(20, 50)}, {term(20, 50), term(10, 30)}, {term(30, 50), term(10, 30)},
		{promising(10, pod, "cart-1"), released(30, pod, "cart-1"), term(30, 50)},
	} {
		s := newScenario(t)
		for _, e := range order {
			s.send(e)
		}
		s.wantHistory(pod, "0 never leased", "10 cart-1", fmt.Sprint(max(order[0].Time.Unix(), order[1].Time.Unix()), " cart-1"), "50 between tenants")
		for _, horizon := range []int{0, 100} {
			s.fixed = sec(100)
			s.archive(horizon)
			if got := s.send(term(10, 30)); got.Added+len(got.TooLate) > 0 {
				t.Errorf("a repeat gets %+v", got)
			}
		}
	}
}

func TestALateEndIsTooLateOnlyIfTheLeaseHadOutlastedIt(t *testing.T) {
	for _, horizon := range []int{0, 30, 100} {
		for end, late := range map[int]bool{15: true, 20: false, 30: false} {
			s, e := newScenario(t), acquired(10, pod, "cart-1")
			s.send(e, acquired(20, pod, "cart-1"), released(50, pod, "cart-1"))
			s.fixed, e.End = sec(100), sec(end).UTC()
			s.archive(horizon)
			if got := s.send(e); (got.Added > 0) != late || (len(got.TooLate) > 0) != late {
				t.Errorf("with a horizon at %d s, an end at %d s gets %+v", horizon, end, got)
			}
		}
	}
}

func TestOnlyASightingIsExtendedByALaterEnd(t *testing.T) {
	for sighted, end := range map[bool]string{true: "50", false: "30"} {
		s, e := newScenario(t), acquired(10, pod, "cart-1")
		e.End, e.Sighted = sec(30).UTC(), sighted
		s.send(e)
		e.End, s.fixed = sec(50).UTC(), sec(20)
		if got := s.send(e); (len(got.TooLate) == 0) != sighted {
			t.Errorf("with sighted %v the verdicts are %v", sighted, got.TooLate)
		}
		s.wantHistory(pod, "0 never leased", "10 cart-1", end+" between tenants")
	}
}

func TestAWholeRequestOfClaimsMayOverlapAtOneAddress(t *testing.T) {
	s, claims := newScenario(t), []api.Claim(nil)
	for i := range api.MaxEvents {
		claims = append(claims, claimed(fmt.Sprint(someServices[i%3], "-", i), 1+i, 2*api.MaxEvents-i, api.YieldMeanwhile))
	}
	s.claim(claims...)
	if spans, err := s.Spans(nil, shared(pod), newest, 0, hop.Forever); err != nil || len(spans) != 2*api.MaxEvents+1 {
		t.Errorf("there are %d spans, %v", len(spans), err)
	}
}

func TestARenewalThatAnEarlierReleaseShiftedGetsItsEnd(t *testing.T) {
	s, shifted, term := newScenario(t), acquired(30, pod, "cart-1"), acquired(30, pod, "cart-1")
	shifted.Time, term.End = shifted.Time.Add(1), sec(120).UTC()
	s.send(acquired(10, pod, "cart-1"), released(30, pod, "cart-1"), acquired(30, pod, "cart-1"), acquired(30, pod, "cart-stand-in"), shifted)
	s.archive(100)
	for range 2 {
		batch, err := s.PrepareRequest(&api.LeaseRequest{Source: s.source, EventsOnly: true, Events: []api.Event{term}})
		s.must(err)
		s.at++
		if got, refusal := s.Apply(s.at, batch, s.fixed); refusal != nil || got.Added+len(got.TooLate) > 0 {
			t.Errorf("the end gets %+v, %v", got, refusal)
		}
	}
	s.wantHistory(pod, "0 never leased", "10 cart-1", "30 cart-stand-in", "30 cart-1", "120 between tenants")
}

func TestAStartThatWasKeptEndsOtherTenantsButNotItsOwn(t *testing.T) {
	for i := range 24 {
		retired, workload, horizon := i%2 == 0, []string{"cart-1", "cart-2"}[i/2%2], []int{0, 105, 200}[i/4%3]
		tr, first, again := claimTrial{trial: newTrial(t, 0, 3)}, claimed("cart-1", 110, 0, api.YieldNever), claimed(workload, 100, 0, api.YieldForGood)
		first.Address = acquired(0, someIPs[0], "").Range()
		again.Address, again.ID, again.Since = first.Address, "again", time.Time{}
		tr.from("east").claim(first)
		if tr.at++; retired {
			tr.Retire(tr.at, "east", sec(100), 0)
		} else {
			tr.Unvouch(tr.at, nil, sec(100))
		}
		tr.archive(horizon)
		source := []string{"east", "west"}[i/12]
		tr.from(source).list(again)
		tr.taken = append(tr.taken, func(m *recompute.Map) {
			if m.AddClaimFrom("east", api.Scope{}, first, time.Time{}); retired {
				m.Retire("east", sec(100).UTC(), time.Time{})
			} else {
				m.Unvouch("east", sec(100).UTC())
			}
			m.AddClaimFrom(source, api.Scope{}, again, sec(horizon).UTC())
		})
		for _, next := range []int{0, 250} {
			tr.archive(next)
			owners := tr.owners(400)
			if got := owners[someIPs[0]+" at 300"]; (got == "cart") != (source == "east" && workload == "cart-1") {
				t.Errorf("%s's %s, with horizons at %d and %d s, leaves the address to %s (retired: %v)", source, workload, horizon, next, got, retired)
			}
			tr.wantSame("recomputed it is", owners, tr.recomputed(400))
		}
	}
}
