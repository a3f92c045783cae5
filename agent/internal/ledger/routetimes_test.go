package ledger

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

const (
	vetoed = "(veto)"
	silent = "(silent)"
)

func isRoute(e api.Event) bool { return e.Kind == api.Route }

// gateway returns a pod of edge, which sends port 443 to a backend.
func gateway(name, address, backend string) *Holder {
	h := holder(name).at(address, Assigned)
	h.Owner, h.Member, h.Routes = Owner{"edge", api.RoleGateway}, true, map[uint16]Backend{443: {backend, 80}}
	return h
}

func edgeTo(backend string) map[Listener]Backend {
	return map[Listener]Backend{{"edge", 443}: {backend, 80}}
}

// wantSaid checks what the source says of port 443 of a service at some times.
func (b *bench) wantSaid(service, want string, seconds ...float64) {
	b.t.Helper()
	for _, n := range seconds {
		e := b.Route(service, 443, second(n))
		if e.Backend == "" {
			e.Backend = map[bool]string{true: vetoed, false: silent}[e.UntilReleased]
		}
		if e.Backend != want {
			b.t.Errorf("at %v s the route of %s is %s, want %s", n, service, e.Backend, want)
		}
	}
}

func TestLateGatewayBarsOtherSourcesFromItsStart(t *testing.T) {
	b := newBench(t)
	b.see(19)
	b.routes = edgeTo("new")
	b.see(20, gateway("edge-1", address, "new").started(12))
	b.wantSaid("edge", silent, 11)
	b.wantSaid("edge", vetoed, 12, 19)
	b.wantSaid("edge", "new", 20)
	b.wantNoneLate()
}

func TestPodsThatNeverAgreedBarOtherSources(t *testing.T) {
	b := newBench(t)
	b.see(10)
	b.see(13, gateway("edge-1", address, "old").started(12), gateway("edge-2", "10.0.0.8", "new").started(12))
	b.wantSaid("edge", vetoed, 12, 100)
}

func TestServiceWithNoPodsBarsNoRoute(t *testing.T) {
	b, front := newBench(t), holder("front").at("10.96.0.1", Assigned)
	front.Owner, front.Front, b.routes = Owner{"edge", api.RoleGateway}, &Front{Version: 1}, edgeTo("cart")
	b.see(10, front, gateway("edge-1", address, "cart").started(0))
	b.routes = nil
	b.see(11, front)
	b.see(12, front)
	b.wantSaid("edge", silent, 12)
}

func TestListingRepeatsEachRoutesOwnEvent(t *testing.T) {
	b, edge, other := newBench(t), gateway("edge-1", address, "cart").started(0), Listener{"other", 443}
	b.Answer(newMap("old").take)
	b.routes = edgeTo("cart")
	b.see(10, edge)
	first := b.Route("edge", 443, second(10))
	first.Restated = true
	b.see(100, edge)
	b.routes[other] = Backend{"search", 80}
	b.see(200, edge)
	b.Forget()
	b.Answer((&aMap{LeaseResponse: api.LeaseResponse{ClusterID: "restored", Progress: second(90)}}).take)
	b.restart()
	b.see(201, edge)
	if got := b.Events(func(e api.Event) bool { return isRoute(e) && e.Service == "edge" }); !slices.Equal(got, []api.Event{first}) {
		t.Errorf("the listing has %+v, and the route was %+v", got, first)
	}
}

func TestListingVetoesTheRoutesThatItHasForgotten(t *testing.T) {
	for _, m := range []api.LeaseResponse{{ClusterID: "restored", Progress: second(90)}, {ClusterID: "new"}} {
		b, edge := newBench(t), gateway("edge-1", address, "old").started(0)
		b.Answer(newMap("old").take)
		for _, step := range []struct {
			at      float64
			backend string
		}{{10, "old"}, {149, "old"}, {150, "new"}, {200, "new"}, {201, "new"}, {202, "next"}} {
			b.routes = edgeTo(step.backend)
			b.see(step.at, edge)
		}
		b.Forget()
		b.Answer((&aMap{LeaseResponse: m}).take)
		b.see(203, edge)
		b.wantSaid("edge", vetoed, 90, 149, 201.5)
		b.wantSaid("edge", "new", 150, 200)
		b.wantSaid("edge", "next", 202)
	}
}

func TestUpgradeSaysARouteAgainWithNoGap(t *testing.T) {
	b := newBench(t)
	rig.Check(t, os.WriteFile(filepath.Join(b.Dir, headerFile), []byte(`{"version": 3}`), 0o600))
	rig.Check(t, os.WriteFile(filepath.Join(b.Dir, logFile), []byte(`{"routes":[{"from":{"service":"edge","port":443},"to":{"backend":"cart","backend_port":80}}]}
{"commit":{"source":"old","instance":"i","known":1800000100000000000,"complete_before":1800000090000000000,"routes_since":1800000010000000000}}
`), 0o600))
	b.Answer((&aMap{LeaseResponse: api.LeaseResponse{ClusterID: "map", Progress: second(90)}}).take)
	b.restart()
	b.routes = edgeTo("cart")
	b.see(101, gateway("edge-1", address, "cart").started(0))
	if got := b.Events(isRoute); len(got) != 1 || got[0].Backend != "cart" || !got[0].UntilReleased || !got[0].Restated || !got[0].Time.Equal(second(90).Add(1)) {
		t.Errorf("the routes are %+v", got)
	}
	b.routes = edgeTo("search")
	b.see(102, gateway("edge-1", address, "search").started(0))
	if got := b.Events(isRoute); got[len(got)-1].Backend != "search" || got[len(got)-1].Restated {
		t.Errorf("after a change the routes are %+v", got)
	}
}

func TestNewSettingsDateRoutesAsLeases(t *testing.T) {
	b, edge := newBench(t), gateway("edge-1", address, "cart").started(0)
	b.routes = edgeTo("cart")
	b.routes[Listener{"edge", 80}] = Backend{"cart", 80}
	b.see(10, edge)
	b.routes = edgeTo("cart")
	b.see(11, edge)
	b.see(100, edge)
	b.ServicePrefix = "e/"
	b.restart()
	b.see(120, edge)
	b.wantSaid("e/edge", "e/cart", 90.1, 99, 120)
	b.wantSaid("e/edge", vetoed, 101, 119)
	b.wantSaid("edge", silent, 120)
	b.wantNoneLate()
}

func TestRetiredSourceStatesNothingBeforeItsLeasesAreBack(t *testing.T) {
	b, edge := newBench(t), gateway("edge-1", address, "old").started(0)
	b.routes = edgeTo("old")
	b.see(10, edge)
	b.see(100, edge)
	b.watch(200, edge, holder("mail").at("10.0.0.8", Assigned))
	b.Forget() // As the retirement takes it all back.
	b.answer(api.LeaseResponse{RetiredAt: second(90), Progress: second(90)})
	b.routes = nil
	b.see(201, edge)
	b.want("edge", 91, 201)
	b.wantSaid("edge", "old", 91, 99)
	b.wantSaid("edge", vetoed, 101, 201)
	b.wantNoneLate()
}

func TestOldRetirementIsNotActedOnAgainAfterAnotherMap(t *testing.T) {
	b, cart, first := newBench(t), holder("cart").started(0), newMap("first")
	b.Answer(first.take)
	b.see(100, cart)
	first.RetiredAt = second(90)
	b.see(200, cart)
	b.Answer(newMap("other").take)
	b.see(210, cart)
	b.Forget()
	b.Answer(first.take)
	b.see(220, cart)
	if early := b.Events(func(e api.Event) bool { return e.Kind == api.Release && e.Time.Before(second(190)) }); len(early) > 0 {
		t.Errorf("these are too late: %+v", early)
	}
	b.want("cart", 191, 220)
}

func TestStaticSourceClaimsNoHistoryOfAMapThatItIsPointedAt(t *testing.T) {
	b, line := newBench(t), holder("cart").at(address, Heard)
	b.Renew, b.routes = true, edgeTo("cart")
	b.Answer(newMap("old").take)
	b.see(10, line)
	b.see(100, line)
	b.Forget()
	b.Answer((&aMap{LeaseResponse: api.LeaseResponse{ClusterID: "running", SettledBefore: second(95)}}).take)
	b.restart()
	b.see(101, line)
	if early := b.Events(func(e api.Event) bool { return e.Time.Before(second(95)) }); len(early) > 0 {
		t.Errorf("these are too late: %+v", early)
	}
	b.want("cart", 101)
	b.wantSaid("edge", "cart", 101)
}

func TestAddressThatWasTakenBackGivesWayToATenantThatHadBegun(t *testing.T) {
	b, shop, m := newBench(t), holder("shop").at(address, Heard).started(0), newMap("map")
	vacancy := api.Vacancy{Since: second(100)}
	b.Answer(func(r api.LeaseRequest) (api.LeaseResponse, *api.Error) {
		answer, refusal := m.take(r)
		for _, vacancy.Address = range r.AskVacant {
			answer.Vacant = append(answer.Vacant, vacancy)
		}
		return answer, refusal
	})
	watch := func(from float64) {
		for i := range 2 * askEvery {
			b.see(from+float64(i)/10, shop)
		}
	}
	watch(101)
	b.want("shop", 100)
	vacancy.Contested = true
	watch(103)
	b.want(nobody, 100, 119)
	vacancy = api.Vacancy{Since: second(120)}
	watch(121)
	b.want("shop", 120)
	b.wantNoneLate()
}
