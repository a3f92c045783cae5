package lease

import (
	"fmt"
	"testing"

	"github.com/leasemap/leasemap/api"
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
