package control

import (
	"cmp"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
)

func TestRetiringReleasesPlainLeasesOnlyIfTheSourceAskedForThat(t *testing.T) {
	for _, c := range []struct {
		asked, shared bool
		holder        string
	}{{false, false, "db-1"}, {true, false, ""}, {true, true, "db-1"}} {
		s := newScenario(t)
		s.states("other", 10)
		if c.shared {
			s.send(api.LeaseRequest{Source: "other", Events: acquired(20, "db-1")})
		}
		s.send(api.LeaseRequest{Source: "file", ReleaseOnRetire: c.asked, Events: acquired(20, "db-1")})
		s.states("file", 100)
		s.change(api.Retire, "file")
		s.wantHolder(99, "db-1")
		s.wantHolder(100, c.holder)
		retiredAt := sec(100)
		if c.holder == "" { // An acquire of that time must follow the release.
			retiredAt++
		}
		if s.change(api.Retire, "file"); s.source("file").RetiredAt != retiredAt {
			t.Errorf("%+v: it was retired at %v", c, s.source("file").RetiredAt)
		}
		again := acquired(0, "db-1")
		again[0].Time = retiredAt.UTC()
		s.send(api.LeaseRequest{Source: "file", Events: again})
		s.wantHolder(200, "db-1")
		s.wantNotices()
	}
}

func TestLeaseThatTwoAgentsHaveSentEndsWhenBothAreRetired(t *testing.T) {
	s := newScenario(t)
	for _, source := range []string{"file", "other"} {
		s.send(api.LeaseRequest{Source: source, ReleaseOnRetire: true, Events: acquired(20, "db-1")})
		s.states(source, 100)
	}
	s.change(api.Retire, "other")
	s.wantHolder(100, "db-1")
	s.change(api.Retire, "file")
	s.wantHolder(100, "")
}

// A source that was just heard has reserved its scope. One that is gone need not have.
func TestNoRangeOwnsTheTimeSinceARetiredSourcesProgress(t *testing.T) {
	for silence, tenant := range map[int]string{20: "cart", 600: ""} {
		s := twoSources(t)
		s.send(api.LeaseRequest{Source: "east", LeaseScope: api.LeaseScope{Prefixes: prefixes("10.0.0.0/30"), Reserved: tenant != ""}})
		s.send(api.LeaseRequest{Source: "west", Events: []api.Event{officeRange(1005)}})
		s.keepUp(silence, "west")
		s.change(api.Retire, "east")
		s.wantHolders(1004, "cart")
		s.wantHolders(s.now-1, tenant, "", "", "", "office")
		if s.wantHolders(s.now, cmp.Or(tenant, "office"), "office"); s.noticed(LeasesUnwatched) != (tenant == "") {
			t.Errorf("after %d s the notices are %v", silence, s.Notices)
		}
	}
}

func TestAProgramBringsBackThePlainLeasesThatItsRetirementEnded(t *testing.T) {
	for _, how := range []string{"cut off", "restarted", "alone"} {
		t.Run(how, func(t *testing.T) {
			d, held, others := newDesk(t), []api.Event{leased(990, 0, "cart")}, []string{"other"}
			if how == "alone" { // Nobody passes it over.
				others = nil
			}
			s := d.program()
			d.report(s, held, held, d.now)
			d.keepUp(300, others...)
			d.change(api.Retire, "sched")
			d.keepUp(20, others...)
			if d.wantHolders(d.now, ""); how == "restarted" {
				s = d.program()
			}
			for range 3 {
				d.keepUp(5, others...)
				d.report(s, nil, held, d.now)
			}
			d.wantHolders(d.now, "cart")
		})
	}
}

func TestAPlainLeaseEndsWithTheLastOfItsGoneSources(t *testing.T) {
	d, held := newDesk(t), []api.Event{leased(990, 0, "cart")}
	s := d.program()
	d.report(s, held, held, d.now)
	d.send(api.LeaseRequest{Source: "twin", Events: held})
	d.keepUp(30, "other", "twin")
	d.keepUp(300, "other")
	d.change(api.Retire, "sched")
	d.wantHolders(d.now, "cart")
	d.change(api.Retire, "twin")
	d.keepUp(20, "other")
	d.wantHolders(1029, "cart")
	d.wantHolders(d.now, "")
	for range 3 { // The first one's retirement had ended nothing.
		d.keepUp(5, "other")
		d.report(s, nil, held, d.now)
	}
	d.wantHolders(d.now, "cart")
}

func TestARetiredProgramBringsBackItsLeasesWhileAnotherSourceIsAway(t *testing.T) {
	d := newDesk(t)
	s, held := d.program(), []api.Event{leased(990, 0, "cart"), endpointRoute(1, "cart")}
	s.SetLeaseScope(api.LeaseScope{Prefixes: prefixes("10.0.0.0/30")})
	d.send(api.LeaseRequest{Source: "lab", LeaseScope: api.LeaseScope{Prefixes: prefixes("10.0.0.4/30")}, CompleteBefore: at(d.now)})
	d.keepUp(20, "other")
	d.report(s, held, held, d.now)
	d.keepUp(300, "other")
	d.change(api.Retire, "sched")
	d.wantHolders(d.now, "")
	for range 3 {
		d.keepUp(5, "other")
		d.report(s, nil, held, d.now)
	}
	if d.wantHolders(d.now, "cart"); s.MustList() || d.source("sched").stale() {
		t.Error("it must still list")
	}
}

func TestAProgramIsToldOfARetirementFromBeforeTheUpgradeWasFinalized(t *testing.T) {
	d, held := newDesk(t), []api.Event{leased(990, 0, "cart")}
	d.scenario = newScenarioAt(t, compat.First)
	d.report(d.program(), held, held, d.now)
	d.keepUp(300, "other")
	d.change(api.Retire, "sched")
	d.wantHolders(d.now, "")
	d.version = compat.Second
	s := d.program()
	for range 3 {
		d.keepUp(5, "other")
		d.report(s, nil, held, d.now)
	}
	d.wantHolders(d.now, "cart")
}

func TestATermThatBeganAfterItsSourcesProgressComesBackFromEachRetirement(t *testing.T) {
	d := newDesk(t)
	s, held := d.program(), []api.Event{leased(d.now, 0, "cart")}
	held[0].End = at(90_000)
	d.report(s, held, held, d.now-20)
	for range 2 {
		d.keepUp(300)
		d.change(api.Retire, "sched")
		d.wantHolders(d.now, "")
		for range 3 {
			d.keepUp(5)
			d.report(s, nil, held, d.now-20)
		}
		d.wantHolders(d.now, "cart")
	}
}

func TestARenewalThatWaitedForAnotherSourceCountsInTheTimeThatWasInDoubt(t *testing.T) {
	d := newDesk(t)
	s, held := d.program(), []api.Event{leased(990, 0, "cart")}
	s.SetLeaseScope(api.LeaseScope{Prefixes: prefixes("10.0.0.0/30")})
	d.keepUp(1, "lab") // It has no scope.
	d.keepUp(20, "other")
	d.report(s, held, held, d.now)
	d.keepUp(300, "other")
	d.change(api.Retire, "sched")
	for range 10 {
		d.keepUp(5, "other")
		d.report(s, nil, held, d.now)
	}
	d.wantHolders(d.now, "")
	d.keepUp(1, "other", "lab")
	d.wantHolders(d.now-40, "cart")
}

func TestTheWordOfASourceThatWasRetiredBeforeTheUpgradeKeepsNoLease(t *testing.T) {
	s, held := newScenarioAt(t, compat.First), []api.Event{leased(990, 0, "cart")}
	s.send(api.LeaseRequest{Source: "sched", Events: held})
	s.send(api.LeaseRequest{Source: "twin", Events: held})
	s.keepUp(30, "other", "sched", "twin")
	s.keepUp(300, "other", "twin")
	s.change(api.Retire, "sched")
	s.version = compat.Second
	s.keepUp(300, "other")
	s.wantHolders(s.now, "cart")
	s.change(api.Retire, "twin")
	s.wantHolders(s.now, "")
}

// An agent reserves its pools by claims of its own. This one was just heard, so it is not gone.
func TestAnAgentsPoolsStayReservedUpToItsRetirement(t *testing.T) {
	s := newScenario(t)
	pool := api.Claim{Address: prefixes("10.0.0.0/30")[0], Workload: "pool", Service: api.Unattributed, Sure: api.Period{From: at(100)}}
	s.sendOnly("file", officeRange(50))
	s.listClaims("agent", 900, pool, claimed(100, 0, "cart"))
	s.change(api.Retire, "agent")
	s.wantHolders(899, "cart", "")
	s.wantHolders(950, "", "", "", "", "office")
	if s.wantHolders(s.now+1, "office", "office"); !s.noticed(LeasesUnwatched) {
		t.Errorf("the notices are %v", s.Notices)
	}
}

func TestTheFirstOfTwoRetiredSendersBringsBackTheLeasesThatEndedWithTheSecond(t *testing.T) {
	for name, c := range map[string]struct {
		further string
		away    int
	}{"it had got further": {"sched", 20}, "the releases are archived": {"twin", 1500}} {
		t.Run(name, func(t *testing.T) {
			d, held := newDesk(t), []api.Event{leased(990, 0, "cart")}
			s := d.program()
			d.report(s, held, held, d.now)
			d.send(api.LeaseRequest{Source: "twin", Events: held})
			d.keepUp(1, "other", "twin")
			d.keepUp(30, "other", c.further)
			d.keepUp(300, "other")
			d.change(api.Retire, "sched")
			d.change(api.Retire, "twin")
			if !d.source("sched").RetiredPlain {
				t.Error("only the table knows that its leases have ended")
			}
			d.keepUp(c.away, "other")
			d.wantHolders(d.now, "")
			for range 3 {
				d.keepUp(5, "other")
				d.report(s, nil, held, d.now)
			}
			d.wantHolders(d.now, "cart")
		})
	}
}

func TestALeaseThatOneSenderLeftOutEndsWhenTheOtherIsRetiredAsGone(t *testing.T) {
	d, held := newDesk(t), []api.Event{leased(990, 0, "cart"), leased(990, 1, "old")}
	d.report(d.program(), held, held, d.now)
	d.send(api.LeaseRequest{Source: "twin", Events: held})
	d.keepUp(1, "other", "twin")
	d.keepUp(300, "other")
	s := d.program()
	d.report(s, nil, held[:1], d.now)
	d.wantHolders(d.now, "cart", "old")
	d.change(api.Retire, "twin")
	d.wantHolders(d.now, "cart", "")
}

func TestARenewalThatWaitedTakesNoTimeThatItsSourceCouldNotCorrect(t *testing.T) {
	d := newDesk(t)
	s, old := d.program(), leased(990, 0, "old")
	s.SetLeaseScope(api.LeaseScope{Prefixes: prefixes("10.0.0.0/30")})
	d.keepUp(1, "lab") // It has no scope.
	d.keepUp(20, "other")
	d.report(s, []api.Event{old}, []api.Event{old}, d.now)
	d.keepUp(300, "other")
	d.change(api.Retire, "sched")
	handover := d.now - 100
	d.report(s, nil, []api.Event{old}, handover-10)
	next := leased(handover, 0, "new")
	d.report(s, []api.Event{releaseOf(old, handover), next}, []api.Event{next}, handover+10)
	for range 10 {
		d.keepUp(5, "other")
		d.report(s, nil, []api.Event{next}, d.now)
	}
	d.keepUp(1, "other", "lab")
	d.wantHolders(handover+10, "")
	d.wantHolders(d.now, "new")
}

func TestAProgramThatIsRetiredJustAfterARenewalBringsBackItsLeases(t *testing.T) {
	d := newDesk(t)
	s, held := d.program(), []api.Event{leased(990, 0, "cart")}
	labKeepsBehind := func(seconds int) {
		for range seconds {
			d.run(1)
			d.states("lab", d.now-400)
		}
	}
	labKeepsBehind(1)
	d.report(s, held, held, d.now)
	labKeepsBehind(300)
	d.change(api.Retire, "sched")
	d.report(s, nil, held, d.now)
	labKeepsBehind(110)
	d.wantHolders(d.now, "cart")
	d.change(api.Retire, "sched")
	for range 5 {
		d.report(s, nil, held, d.now)
		labKeepsBehind(100)
	}
	d.wantHolders(d.now, "cart")
}

func TestAProgramIsToldThatAnEarlierRetirementEndedALeaseAsItBegan(t *testing.T) {
	d := newDesk(t)
	d.scenario = newScenarioAt(t, compat.First)
	d.keepUp(5, "other")
	held := []api.Event{leased(d.now-2, 0, "cart")}
	d.report(d.program(), held, held, d.now)
	d.keepUp(300, "other")
	d.change(api.Retire, "sched")
	d.version = compat.Second
	s := d.program()
	for range 3 {
		d.keepUp(5, "other")
		d.report(s, nil, held, d.now)
	}
	d.wantHolders(d.now, "cart")
}
