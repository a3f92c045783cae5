package control

import (
	"bytes"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func promise(e api.Event, second int) api.Event {
	e.Time, e.UntilReleased = at(second), true
	return e
}

func TestAnySourceEndsTheTrustInRestoredImports(t *testing.T) {
	s := newScenario(t)
	s.sendOnly("import", leased(100, 0, "old"), leased(100, 1, "again"))
	s.send(api.LeaseRequest{Source: api.ImportPrefix + "000000000001", Last: true, CompleteBefore: at(900)})
	s = s.restoreAsBefore(800)
	s.sendOnly("import", leased(100, 1, "again"))
	s.wantHolders(2000, "old", "again")
	s.send(api.LeaseRequest{Source: "sched", Events: []api.Event{leased(2002, 2, "new")}})
	s.wantHolders(2002, "", "again", "new")
	if got := s.view().Unvouched; len(got) != 1 || got[0].Service != "old" {
		t.Errorf("the spells are %+v", got)
	}
}

func TestAnImportKeepsNothingThatAListingLeavesOut(t *testing.T) {
	for _, name := range []string{"import", "sched", api.ImportPrefix + "000000000001"} {
		for _, stopped := range []bool{false, true} {
			s, earlier := newScenario(t), promise(leased(0, 1, "earlier"), 50)
			s.change(api.Declare, "sched")
			s.sendOnly("import", earlier)
			s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Last: stopped, Events: []api.Event{
				leased(100, 0, "same"), promise(earlier, 100), leased(100, 2, "listed"),
			}})
			s = s.restoreAt(800, 2000)
			s.sendOnly("import", earlier)
			s.sendOnly(name, leased(100, 0, "same"))
			s.list("sched", leased(100, 2, "listed"))
			s.wantHolders(1500, "", "", "listed")
		}
	}
}

func TestAnImportUnderAStaleSourcesNameKeepsOnlyWhatItAdds(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{endpoint(), endpointRoute(1, "former")}})
	s = s.restoreAt(800, 2000)
	added := endpointRoute(2, "added")
	added.Time = at(1000)
	for range 2 {
		s.sendOnly("sched", endpointRoute(1, "former"), added, leased(1000, 1, "added"))
	}
	s.list("sched", endpoint())
	s.wantHolders(1500, "door", "added")
	s.wantBackends(1500, "added")
}

func TestAWorkloadThatEverySourceLeavesOutEnds(t *testing.T) {
	cart := leased(0, 0, "cart")
	early, late := promise(cart, 100), promise(cart, 950)
	for name, c := range map[string]struct {
		east func(*scenario)
		want string
	}{
		"left out": {func(s *scenario) { s.list("east") }, ""},
		"retired":  {func(s *scenario) { s.change(api.Retire, "east") }, ""},
		"listed":   {func(s *scenario) { s.list("east", early) }, "cart"},
		"replaced": {func(s *scenario) { s.list("east", early, leased(1200, 0, "search")) }, "search"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, westFirst := range []bool{true, false} {
				s := newScenario(t)
				s.change(api.Declare, "west")
				s.send(api.LeaseRequest{Source: "east", CompleteBefore: at(900), Events: []api.Event{early}})
				s.send(api.LeaseRequest{Source: "west", CompleteBefore: at(900), Events: []api.Event{late}})
				if s = s.restoreAt(800, 2000); westFirst {
					s.list("west")
					s = s.startFrom(bytes.NewBuffer(snapshotOf(t, s.core)), s.now)
				}
				if c.east(s); !westFirst {
					s.list("west")
				}
				s.wantHolders(1500, c.want)
			}
		})
	}
}

func TestAListingDecidesWhatAnImportHadPromisedEarlier(t *testing.T) {
	cart, route := leased(0, 1, "cart"), endpointRoute(1, "checkout")
	said := []api.Event{endpoint(), promise(cart, 200), promise(route, 200)}
	restored := func() *scenario {
		s := newScenario(t)
		s.sendOnly("import", promise(cart, 100), promise(route, 100))
		s.change(api.Declare, "sched")
		s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: said})
		return s.restoreAt(800, 2000)
	}
	s := restored()
	s.list("sched", endpoint())
	s.wantHolders(900, "door", "")
	s.wantBackends(900)
	s.sendOnly("sched", promise(route, 1500))
	s.wantBackends(1490)
	s.wantBackends(1500, "checkout")

	s = restored()
	s.list("sched", said...)
	s.wantHolders(900, "door", "cart")
	s.wantBackends(900, "checkout")

	// The import's route does not hold alone until it is sent again.
	s = s.startFrom(bytes.NewBuffer(snapshotOf(t, s.core)), s.now)
	s.sendOnly("sched", api.Event{Kind: api.Route, Time: at(2010), Service: "door", Port: 1})
	s.wantBackends(2000, "checkout")
	s.wantBackends(2010)
	s.sendOnly("import", promise(route, 100))
	s.wantBackends(2010, "checkout")
}

func TestARowThatIsSentAgainVouchesForItsRenewal(t *testing.T) {
	row := leased(950, 0, "cart")
	standIn, again := row, row
	standIn.Workload, again.Time = "renewal-1c42ddc0285b", row.Time.Add(1)
	s := withStopped(t, api.Event{Kind: api.Release, Time: row.Time, Address: row.Address, Workload: "cart"}, row, standIn, again).restoreAt(800, 2000)
	s.wantHolders(1500, "")
	s.sendOnly("file", row)
	s.wantHolders(950, standIn.Workload)
	s.wantHolders(1500, "cart")
}
