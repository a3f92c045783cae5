package lease

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

func saidAgain(at int, backend string) api.Event {
	e := kept(at, backend)
	e.Restated = true
	return e
}

func TestRouteMayGoBackToABackendThatAnEarlierReleaseStored(t *testing.T) {
	for _, source := range []string{"deploy", "agent"} {
		s := newScenario(t)
		s.Replaying = true
		s.from("deploy").send(routed(10, "gw", 80, "blue"), routed(20, "gw", 80, "green"))
		s.Replaying = false
		s.from(source).send(kept(40, "blue"))
		s.restart()
		s.wantBackends(map[int]string{30: "green", 50: "blue"})
	}
}

func TestUpgradedSourceDoesNotEndTheRouteThatOverrodeItsOwn(t *testing.T) {
	for restated, want := range map[string]string{"legacy": "", "checkout": "checkout", "other": "other"} {
		s := newScenario(t)
		s.Replaying = true
		s.from("agent").send(routed(10, "gw", 80, "legacy"))
		s.from("deploy").send(routed(20, "gw", 80, "checkout"))
		s.Replaying = false
		s.from("agent").send(saidAgain(40, restated))
		s.from("agent").send(kept(60, "legacy"))
		s.restart()
		s.wantBackends(map[int]string{30: "checkout", 40: want, 50: want, 60: "legacy"})
	}
}

func TestListedVetoOutlastsItsSourcesStaleRoutes(t *testing.T) {
	s := newScenario(t)
	s.from("west").send(kept(10, "west"))
	s.from("east").send(kept(10, "first"), kept(40, "second"), routed(60, "gw", 80, ""))
	listed, events := s.NewResync(), []api.Event{kept(20, ""), kept(80, "west")}
	s.send(events...)
	batch, err := s.prepare(events...)
	s.must(err)
	s.List(listed, &batch)
	s.EndStale(s.at, listed, nil, "east", nil, sec(20), s.fixed)
	s.restart()
	s.wantBackends(map[int]string{30: "", 50: "", 70: "", 80: "west"})
}

func TestListingDoesNotEndTheRouteOfAnEarlierReleaseThatOverrodeItsOwn(t *testing.T) {
	s, gateway := newScenario(t), acquired(5, "10.0.0.1", "gw-1")
	gateway.Service, gateway.Role = "gw", api.RoleGateway
	s.Replaying = true
	s.from("agent").send(gateway, routed(10, "gw", 80, "legacy"))
	s.from("deploy").send(routed(20, "gw", 80, "checkout"))
	s.Replaying = false
	s.from("agent").send(saidAgain(40, "legacy"))
	listed := s.NewResync()
	batch, err := s.prepare(gateway, saidAgain(40, "legacy"))
	s.must(err)
	s.List(listed, &batch)
	s.EndStale(s.at, listed, nil, "agent", nil, sec(50), sec(50))
	s.EndResync(s.at, listed, sec(50))
	s.wantBackends(map[int]string{30: "checkout", 60: ""})
}

func TestListingSparesARenewalOfTheRouteThatItLists(t *testing.T) {
	for renewed, want := range map[string]string{"checkout": "checkout", "other": ""} {
		s := newScenario(t)
		s.from("agent").send(routed(10, "gw", 80, "checkout"), routed(40, "gw", 80, renewed))
		listed := s.NewResync()
		batch, err := s.prepare(routed(10, "gw", 80, "checkout"))
		s.must(err)
		s.List(listed, &batch)
		s.EndStale(s.at, listed, nil, "agent", nil, sec(20), s.fixed)
		s.wantBackends(map[int]string{30: "checkout", 50: want})
	}
}
