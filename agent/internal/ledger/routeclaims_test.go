package ledger

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

const (
	vetoed = "(veto)"
	silent = "(silent)"
)

// gateway returns a pod of edge, which sends port 443 to a backend.
func gateway(name, address, backend string) *Holder {
	h := holder(name).at(address, Assigned)
	h.Owner, h.Member, h.Routes = Owner{"edge", api.RoleGateway}, true, map[uint16]Backend{443: {Service: backend, Port: 80}}
	return h
}

func edgeTo(backend string) map[Listener]Backend {
	return map[Listener]Backend{{"edge", 443}: {Service: backend, Port: 80}}
}

// wantSaid checks what the source says of port 443 of a service at some times.
func (b *bench) wantSaid(service, want string, seconds ...float64) {
	b.t.Helper()
	for _, n := range seconds {
		got := silent
		if len(b.Routes(service, 443, second(n))) > 0 {
			got = cmp.Or(b.Route(service, 443, second(n)).Backend, vetoed)
		}
		if got != want {
			b.t.Errorf("at %v s the route of %s is %s, want %s", n, service, got, want)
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

func TestGatewayWithNoRouteIsSaidToBeOfThisFleetWhileItRuns(t *testing.T) {
	b, edge := newBench(t), gateway("edge-1", address, "").started(12)
	edge.Routes = nil
	b.see(19)
	b.see(20, edge)
	b.see(30, edge)
	b.see(31)
	for n, want := range map[float64]int{11: 0, 12: 1, 30: 1, 31: 0} {
		if got := b.Routes("edge", api.SharedPort, second(n)); len(got) != want || want > 0 && got[0].Backend != "edge" {
			t.Errorf("at %v s it has %v", n, got)
		}
	}
	b.wantSaid("edge", silent, 20)
	b.wantNoneLate()
}

func TestClaimOfAGatewayOutlastsARestart(t *testing.T) {
	b, edge := newBench(t), gateway("edge-1", address, "db").started(0)
	b.see(10, edge)
	b.restart()
	b.see(11, edge)
	ids := map[string]bool{}
	for _, c := range b.Sent(func(c api.Claim) bool { return c.Port == api.SharedPort }) {
		ids[c.ID] = true
	}
	if len(ids) != 1 {
		t.Errorf("it has the IDs %v", ids)
	}
}

func TestProxyWithNoRouteIsSaidToBeOfThisFleetToo(t *testing.T) {
	b, proxy := newBench(t), gateway("edge-1", address, "").started(12)
	proxy.Role, proxy.Routes = api.RoleProxy, nil
	b.see(19)
	b.see(20, proxy)
	b.see(30, proxy)
	b.see(31)
	for n, want := range map[float64]int{11: 0, 12: 1, 30: 1, 31: 0} {
		if got := b.Routes("edge", api.SharedPort, second(n)); len(got) != want {
			t.Errorf("at %v s it has %v", n, got)
		}
	}
}

func TestServiceWithNoPodsBarsNoRoute(t *testing.T) {
	b, virtualIP := newBench(t), holder("front").at("10.96.0.1", Assigned)
	virtualIP.Owner, virtualIP.Front, b.routes = Owner{"edge", api.RoleGateway}, &VirtualIP{Version: 1}, edgeTo("cart")
	b.see(10, virtualIP, gateway("edge-1", address, "cart").started(0))
	b.routes = nil
	b.see(11, virtualIP)
	b.see(12, virtualIP)
	b.wantSaid("edge", silent, 12)
}

func TestRouteThatWasEditedAndPutBackUnseenIsNotKnownForThatTime(t *testing.T) {
	for written, between := range map[float64]string{5: "db", 30: ""} {
		b, edge := newBench(t), holder("edge").started(0)
		edge.Role, edge.Member, edge.Routes = api.RoleGateway, true, map[uint16]Backend{443: {Service: "db", Port: 80}}
		b.routes = map[Listener]Backend{{"edge", 443}: {Service: "db", Port: 80}}
		b.see(10, edge)
		b.see(11, edge)
		edge.RoutesEdited = mark(written)
		b.seeEach(40, 42, edge)
		for at, want := range map[float64]string{10.5: "db", 12: between, 29.9: between, 30: "db", 40: "db", 41: "db"} {
			if got := b.Route("edge", 443, second(at)); got.Backend != want {
				t.Errorf("written at %v s, the route at %v s is %+v", written, at, got)
			}
		}
		b.wantNoneLate()
	}
}

func TestRemovedRouteBarsOtherSourcesOnlyWhileTheGatewayRuns(t *testing.T) {
	b, edge := newBench(t), holder("edge").started(0)
	edge.Role, b.routes = api.RoleGateway, edgeTo("db")
	b.see(10, edge)
	b.see(11, edge)
	b.routes = nil
	b.seeEach(20, 40, edge)
	b.restart()
	b.see(40)
	b.routes = edgeTo("db")
	b.see(50, edge.started(45))
	b.Cluster = "east"
	b.restart()
	b.see(60, edge.started(45))
	b.wantSaid("edge", "db", 10, 50, 60) // The old name says nothing beside the new one.
	b.wantSaid("edge", vetoed, 11, 39.9, 45)
	b.wantSaid("edge", silent, 40)
	b.wantNoneLate()
}

func TestListingVetoesTheRoutesThatItHasForgotten(t *testing.T) {
	for _, m := range []api.LeaseResponse{{Progress: second(90)}, {}} {
		b, edge := newBench(t), gateway("edge-1", address, "old").started(0)
		for _, step := range []struct {
			at      float64
			backend string
		}{{10, "old"}, {149, "old"}, {150, "new"}, {200, "new"}, {201, "new"}, {202, "next"}} {
			b.routes = edgeTo(step.backend)
			b.see(step.at, edge)
		}
		b.Forget()
		b.answer(m)
		b.see(203, edge)
		b.wantSaid("edge", vetoed, 90, 149, 201.5)
		b.wantSaid("edge", "new", 150, 200)
		b.wantSaid("edge", "next", 202)
	}
}

func TestUpgradeSaysARouteAgainWithNoGap(t *testing.T) {
	b := newBench(t)
	rig.Check(t, os.WriteFile(filepath.Join(b.Dir, headerFile), []byte(`{"version": 3}`), 0o600))
	rig.Check(t, os.WriteFile(filepath.Join(b.Dir, logFile), atOrigin([]byte(`{"routes":[{"from":{"service":"edge","port":443},"to":{"backend":"cart","backend_port":80}}]}
{"commit":{"source":"old","instance":"i","known":1800000100000000000,"complete_before":1800000090000000000,"routes_since":1800000010000000000}}
`)), 0o600))
	b.restart()
	b.routes = edgeTo("cart")
	b.see(101, gateway("edge-1", address, "cart").started(0))
	b.routes = edgeTo("search")
	b.see(102, gateway("edge-1", address, "search").started(0))
	b.wantSaid("edge", "cart", 80, 90, 100.9)
	b.wantSaid("edge", "search", 102)
}

func TestAnUndatedRouteIsPossibleUntilTheLastChangeOfAny(t *testing.T) {
	b := newBench(t)
	rig.Check(t, os.WriteFile(filepath.Join(b.Dir, headerFile), []byte(`{"version": 3}`), 0o600))
	rig.Check(t, os.WriteFile(filepath.Join(b.Dir, logFile), atOrigin([]byte(`{"routes":[{"from":{"service":"edge","port":443},"to":{"backend":"cart","backend_port":80}}]}
{"commit":{"source":"old","instance":"i","known":1800000100000000000,"complete_before":1800000090000000000,"routes_since":1800000099000000000}}
`)), 0o600))
	b.restart()
	b.routes = edgeTo("cart")
	b.see(101, gateway("edge-1", address, "cart").started(0))
	if got := b.Routes("edge", 443, second(95)); len(got) != 1 || got[0].Backend != "cart" || !got[0].Sure.IsZero() {
		t.Errorf("the claims are %+v", got)
	}
	b.wantSaid("edge", "cart", 99, 101)
}

func TestNewSettingsDateRoutesAsLeases(t *testing.T) {
	b, edge := newBench(t), gateway("edge-1", address, "cart").started(0)
	b.routes = edgeTo("cart")
	b.routes[Listener{"edge", 80}] = Backend{Service: "cart", Port: 80}
	b.see(10, edge)
	b.routes = edgeTo("cart")
	b.see(11, edge)
	b.see(100, edge)
	b.ServicePrefix = "e/"
	b.restart()
	b.see(120, edge)
	b.wantSaid("e/edge", "e/cart", 90, 99, 119, 120)
	b.wantSaid("edge", "cart", 89.9)
	b.wantSaid("edge", silent, 90, 120)
	b.wantNoneLate()
}

func TestRetiredSourceStatesNothingBeforeItsLeasesAreBack(t *testing.T) {
	b, edge := newBench(t), gateway("edge-1", address, "old").started(0)
	b.routes = edgeTo("old")
	b.see(10, edge)
	b.see(100, edge)
	b.watch(200, edge, holder("mail").at("10.0.0.8", Assigned))
	b.Forget() // As the retirement takes it all back.
	b.answer(api.LeaseResponse{Progress: second(90)})
	b.routes = nil
	b.see(201, edge)
	b.want("edge", 91, 201)
	b.wantSaid("edge", "old", 91, 99)
	b.wantSaid("edge", vetoed, 101, 201)
	b.wantNoneLate()
}

func TestStaticSourceClaimsNoHistoryOfAMapThatItIsPointedAt(t *testing.T) {
	b, line := newBench(t), holder("cart").at(address, Heard)
	b.routes = edgeTo("cart")
	b.see(10, line)
	b.see(100, line)
	b.Forget()
	b.answer(api.LeaseResponse{SettledBefore: second(95)})
	b.restart()
	b.see(101, line)
	if early := b.claimsBefore(95); len(early) > 0 {
		t.Errorf("these are too late: %+v", early)
	}
	b.want("cart", 101)
	b.wantSaid("edge", "cart", 101)
}
