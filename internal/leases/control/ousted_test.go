package control

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
)

func TestAClaimThatALostTenantMayHaveEndedIsOnlyPossibleUntilItIsRevised(t *testing.T) {
	for name, c := range map[string]struct {
		revise func(*api.Claim)
		want   string
	}{
		"it is repeated":     {func(*api.Claim) {}, ""},
		"it gets a label":    {func(c *api.Claim) { c.Node = "n1" }, ""},
		"it yields no more":  {func(c *api.Claim) { c.Yields = "" }, "spare"},
		"it begins anew":     {func(c *api.Claim) { c.Since = at(2050) }, "spare"},
		"it comes to an end": {func(c *api.Claim) { c.Sure.Until = at(2060) }, "office"},
	} {
		t.Run(name, func(t *testing.T) {
			s, spare, line, office := newScenario(t), claimed(50, 0, "spare"), claimed(50, 1, "line"), officeRange(50)
			spare.Yields, line.Yields = api.YieldForGood, api.YieldMeanwhile
			s.listClaims("a", 900, spare, line)
			s.listClaims("b", 900)
			s = s.restoreAt(800, 2000)
			s.send(api.LeaseRequest{Source: "file", Events: []api.Event{office}})
			opened, _ := s.try(api.LeaseRequest{Source: "a", Open: true, Run: "again", CompleteBefore: at(2000), Claims: []api.Claim{spare, line}, Forgotten: between([2]int{200, 200})})
			s.listClaims("b", 2000)
			s.wantHolders(2100, "", "line")
			s.run(60)
			if c.revise(&spare); spare.Since.After(spare.Sure.From) {
				spare.Sure.From = spare.Since
			}
			s.send(api.LeaseRequest{Source: "a", Epoch: opened.Epoch, Revision: 1, Claims: []api.Claim{spare}})
			s.wantHolders(2100, c.want, "line")
		})
	}
}

func TestAClaimThatALostTenantMayHaveEndedIsOnlyPossibleUpToItsOwnEnd(t *testing.T) {
	s, spare := newScenario(t), claimed(50, 0, "spare")
	spare.Yields, spare.Sure.Until = api.YieldForGood, at(980)
	line := claimed(40, 0, "line")
	line.Yields = api.YieldMeanwhile
	s.listClaims("b", 900)
	s.listClaims("a", 990, spare, line)
	s.send(api.LeaseRequest{Source: "b", Open: true, Run: "next", CompleteBefore: at(990), Unreported: []api.Unreported{{Period: between([2]int{950, 960})}}})
	s.wantHolders(945, "spare")
	s.wantHolders(979, "")
	s.wantHolders(980, "line")
	if got := s.view().NoticesIn(sec(970), sec(980)); len(got) != 1 || got[0].Code != LeasesUnwatched {
		t.Errorf("the notices are %v", got)
	}
}

func TestAClaimThatAGapHasLeftOnlyPossibleHasANoticeUntilItIsRevised(t *testing.T) {
	s, spare := newScenario(t), claimed(50, 0, "spare")
	spare.Yields = api.YieldForGood
	opened, _ := s.try(api.LeaseRequest{Source: "a", Open: true, Run: "first", CompleteBefore: at(900), Claims: []api.Claim{spare}})
	gap := []api.Unreported{{Period: between([2]int{950, 960})}}
	other, _ := s.try(api.LeaseRequest{Source: "b", Open: true, Run: "first", CompleteBefore: at(990), Unreported: gap})
	later := func(holder string, notices int) {
		t.Helper()
		s.run(100)
		s.send(api.LeaseRequest{Source: "b", Epoch: other.Epoch, CompleteBefore: at(s.now)})
		s.wantHolders(s.now, holder)
		if got := s.view().NoticesIn(sec(s.now), sec(s.now+10)); len(got) != notices || notices > 0 && (got[0].Code != LeasesUnwatched || got[0].Source != "a") {
			t.Fatalf("at %d s the notices are %v, want %d", s.now, got, notices)
		}
	}
	later("", 1)
	later("", 1)
	spare.Yields = api.YieldNever
	s.send(api.LeaseRequest{Source: "a", Epoch: opened.Epoch, Revision: 1, Claims: []api.Claim{spare}})
	later("spare", 0)
}

// A tenant that came and went during the restart would have ended the claim, and the requests would be the same.
func TestARestartWithNoScopeLeavesALastingClaimToNobodyWithANotice(t *testing.T) {
	d, spare := newDesk(t), claimed(50, 0, "spare")
	spare.Yields = api.YieldForGood
	d.send(api.LeaseRequest{Source: "machines", Open: true, Run: "a", CompleteBefore: at(900), Claims: []api.Claim{spare}})
	held := []api.Event{leased(100, 9, "db")}
	for _, progress := range []int{500, 900} {
		d.report(d.program(), held, held, progress)
	}
	d.wantHolders(400, "spare")
	d.wantHolders(d.now+10, "")
	if got := d.view().NoticesIn(sec(d.now+10), sec(d.now+20)); len(got) != 1 || got[0].Code != LeasesUnwatched || got[0].Source != "machines" {
		t.Errorf("the notices are %v", got)
	}
}

func TestUnreportedTimeWithNoScopeTakesAStaticLineWithANotice(t *testing.T) {
	s, line := newScenario(t), claimed(50, 0, "line")
	line.Yields = api.YieldMeanwhile
	s.listClaims("pods", 900) // Otherwise that time settles without it.
	s.listClaims("static", 990, line)
	s.send(api.LeaseRequest{Source: "pods", Open: true, Run: "a", CompleteBefore: at(990), Unreported: []api.Unreported{{Period: between([2]int{950, 960})}}})
	s.wantHolders(955, "")
	s.wantHolders(965, "line")
	if got := s.view().NoticesIn(sec(950), sec(960)); len(got) != 1 || got[0].Code != LeasesUnwatched {
		t.Errorf("the notices are %v", got)
	}
}

func TestADoubtThatHasYieldedForGoodStaysSoWhenItsClaimIsRevised(t *testing.T) {
	for name, c := range map[string]struct{ gapUntil, end int }{"ended in a long gap": {3000, 0}, "extended after a short one": {1020, 2000}} {
		t.Run(name, func(t *testing.T) {
			s, old, between, cart := newScenario(t), claimed(1000, 0, "old"), claimed(1030, 0, "between"), claimed(1040, 0, "cart")
			old.Yields, between.Yields, cart.Yields, between.Sure.Until, cart.Since = api.YieldForGood, api.YieldForGood, api.YieldForGood, at(1040), time.Time{}
			if c.end != 0 {
				old.Sure.Until = at(c.end)
			}
			a, b := s.listClaims("a", 1000, old), s.listClaims("b", 1000)
			s.run(2000)
			s.send(api.LeaseRequest{Source: "b", Epoch: b.Epoch, Revision: 1, Claims: []api.Claim{between, cart}, Unreported: []api.Unreported{{Period: api.Period{From: at(1010), Until: at(c.gapUntil)}}}})
			for range 200 {
				s.send(api.LeaseRequest{Source: "a", Epoch: a.Epoch, Revision: 1, CompleteBefore: at(1900)})
				s.send(api.LeaseRequest{Source: "b", Epoch: b.Epoch, Revision: 1, CompleteBefore: at(1900)})
				for log := range s.logs {
					s.probes(log, 1, 1900)
				}
				s.run(1)
			}
			if s.table.Horizon() < sec(1050) {
				t.Fatalf("the archive reaches only %v", s.table.Horizon().UTC())
			}
			old.Sure.Until = at(2500)
			s.send(api.LeaseRequest{Source: "a", Epoch: a.Epoch, Revision: 2, Claims: []api.Claim{old}})
			spans, err := s.table.Spans(nil, address.From(address.Shared, host(0)), s.Position, sec(1900), sec(2900))
			if err != nil || len(spans) != 1 || s.table.Name(spans[0].Party.Service()) != "cart" {
				t.Errorf("the owners are %v, %v", spans, err)
			}
		})
	}
}
