package lease

import (
	"fmt"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

func TestAPatternsRoutesAreNotThoseOfAnotherFleetsMachines(t *testing.T) {
	s := newScenario(t)
	route := func(service string, port uint16, backend string, from int) api.Claim {
		return api.Claim{Service: service, Port: port, Backend: backend, Sure: during(from, 0)}
	}
	own := func(node string) api.Claim { return route(node, api.SharedPort, node, 10) }
	s.from("east").claim(own("node:e"), route("node:*", 30080, "checkout", 25))
	s.from("west").claim(own("node:w"), route("node:*", 30080, "search", 10))
	s.from("north").claim(own("node:n"), route("other", 80, "node:old", 10))
	s.from("hand").send(routed(10, "node:*", 30090, "mail"))
	for node, want := range map[string]string{
		"node:e": "[checkout true mail false]", "node:w": "[search false mail false]", "node:n": "[mail false]", "node:old": "[search false mail false]",
	} {
		id, _ := s.Service(node)
		routes, _ := s.RoutesIn(id, 0, sec(20).Window())
		var got []any
		for _, r := range routes {
			got = append(got, s.Name(r.Backend), r.Partial)
		}
		if fmt.Sprint(got) != want || len(s.RouteOwners(id)) != 1 {
			t.Errorf("%s has the routes %v of %v, want %s", node, got, s.RouteOwners(id), want)
		}
	}
}

func TestAWindowsFleetsAreThoseOfTheClaimsThatMayStandInIt(t *testing.T) {
	s := newScenario(t)
	port := api.Claim{Service: "node:*", Port: 30080, Backend: "checkout", Sure: during(10, 0)}
	s.from("west").claim(port)
	port.Sure = during(50, 70)
	s.from("east").claim(port, api.Claim{Service: "node:e", Port: api.SharedPort, Backend: "node:e", Sure: during(30, 90)})
	node, _ := s.Service("node:e")
	var got []int
	for w := sec(10).Window(); w < sec(110).Window(); {
		routes, until := s.RoutesIn(node, 30080, w)
		for ; w < min(until, sec(110).Window()); w++ {
			got = append(got, len(routes))
		}
	}
	if want := "[1 1 0 0 1 1 0 0 1 1]"; fmt.Sprint(got) != want {
		t.Errorf("the windows have %v routes, want %s", got, want)
	}
}

func ownClaim(service string, from, until int) api.Claim {
	return api.Claim{Service: service, Port: api.SharedPort, Backend: service, Possible: during(from, until)}
}

func TestAMachineOfTwoFleetsIsSureOnlyOfThePortsOnWhichTheyAgree(t *testing.T) {
	s := newScenario(t)
	for fleet, backend := range map[string]string{"east": "checkout", "west": "search"} {
		s.from(fleet).claim(ownClaim("node:n", 10, 0),
			api.Claim{Service: "node:*", Port: 30080, Backend: backend, Sure: during(10, 0)}, api.Claim{Service: "node:*", Port: 30090, Backend: "mail", Sure: during(10, 0)})
	}
	node, _ := s.Service("node:n")
	if got, _ := s.RoutesIn(node, 0, sec(20).Window()); len(got) != 3 || !got[0].Partial || !got[1].Partial || got[2].Partial {
		t.Errorf("it has the routes %v", got)
	}
}

func TestOneFleetsRouteIsNotFollowedWhileAnotherRunsTheGatewayWithNone(t *testing.T) {
	s := newScenario(t)
	route := func(from, until int) api.Claim {
		return api.Claim{Service: "edge", Port: 443, Backend: "search", Sure: during(from, until)}
	}
	s.from("west").claim(ownClaim("edge", 10, 0), route(10, 0))
	s.from("east").claim(ownClaim("edge", 20, 70), route(30, 40))
	s.from("hand").claim(route(50, 60))
	edge, _ := s.Service("edge")
	for at, want := range map[int]bool{10: true, 20: false, 30: true, 40: false, 50: true, 60: false, 70: true} {
		if _, got := s.Routes(sec(at).Window()).Of(edge, 443); got != want {
			t.Errorf("at %d s it is followed: %v", at, got)
		}
	}
	s.fixed = sec(100)
	if got := s.from("south").list(ownClaim("edge", 70, 80), route(70, 80)); len(got.TooLateClaims) > 0 {
		t.Errorf("a late fleet that agrees gets %+v", got)
	}
	if got := s.from("north").list(ownClaim("edge", 80, 0)); got.Altered != newPeriod(sec(80), sec(100)) {
		t.Errorf("a late fleet gets %+v", got)
	}
	if got := s.from("east").list(route(20, 40)); got.Altered != newPeriod(sec(20), sec(30)) {
		t.Errorf("a late agreement gets %+v", got)
	}
}

func TestRoutesOfSeveralFleetsEqualARecomputation(t *testing.T) {
	for seed := range uint64(*archiveSeeds) {
		tr := claimTrial{trial: newTrial(t, seed, 3)}
		for now := 20; now < 200; now += 10 {
			fixed := int(tr.fixed / second)
			settled := tr.owners(fixed)
			var claims []api.Claim
			for range 1 + tr.rng.IntN(2) {
				times := tr.randomClaim(now)
				c := pick(tr.rng, []api.Claim{ownClaim("edge", 0, 0), {Service: "edge", Port: 443, Backend: "a"}})
				c.Sure, c.Possible, c.Since = times.Sure, times.Possible, times.Since
				claims = append(claims, c)
			}
			source, from := pick(tr.rng, []string{"s1", "s2", "s3"}), tr.fixed.UTC()
			tr.from(source).claim(claims...)
			tr.taken = append(tr.taken, func(m *recompute.Map) {
				for _, c := range claims {
					m.AddClaimFrom(source, api.Scope{}, c, from)
				}
			})
			if tr.fixed = max(tr.fixed, sec(now-10*tr.rng.IntN(8))); tr.rng.IntN(8) == 0 {
				tr.restart()
			}
			tr.wantSame(fmt.Sprint("with seed ", seed, ", as it was fixed it was"), tr.owners(fixed), settled)
			tr.wantSame(fmt.Sprint("with seed ", seed, ", recomputed it is"), tr.owners(now+30), tr.recomputed(now+30))
		}
	}
}
