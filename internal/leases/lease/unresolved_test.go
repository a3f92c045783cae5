package lease

import (
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestAReaderThatComesWhileRoutesAreBeingAppliedGetsThemNextTime(t *testing.T) {
	table := NewTable(nil, "")
	ids := table.Learn([]Profile{{Name: "gateway"}, {Name: "billing"}})
	route := Route{Service: ids[0], Port: 443, Backend: ids[1], BackendPort: 80}
	table.routes.add(routeRecord{routeCopy: routeCopy{Event: routeEvent{route, 5}}, From: 5})
	seen := Cursor{Read: 1}
	table.RoutesSince(&seen, 1, false)
	table.routes.resolve(newPort(route.Service, route.Port), 5)
	if routes, _ := table.RoutesSince(&seen, 1, false); len(routes["gateway"]) != 1 {
		t.Errorf("the next page has %v", routes)
	}
	if routes, _ := table.RoutesSince(&seen, 1, false); len(routes) > 0 {
		t.Errorf("the page after has %v again", routes)
	}
}

// A fleet's claim has its service's other ports resolved too, but only from its own time on.
func TestAReaderComesBackForAPortThatHasBeenResolvedOnlyForAFleetsClaim(t *testing.T) {
	table := NewTable(nil, "")
	ids := table.Learn([]Profile{{Name: "gateway"}, {Name: "billing"}})
	claim := func(source string, r Route, from hop.Time) port {
		always := newPeriod(from, hop.Forever)
		table.routes.addClaim(routeClaim{Route: r, Source: table.sources.intern(source), Terms: terms{Sure: always, Possible: always}, From: from})
		return newPort(r.Service, r.Port)
	}
	table.routes.resolve(claim("a", fleetRoute(ids[0]), 30), 30)
	shared, routed := claim("b", fleetRoute(ids[0]), 30), claim("a", Route{Service: ids[0], Port: 443, Backend: ids[1]}, 5)
	table.routes.resolve(shared, 30)
	seen := Cursor{Read: 1}
	table.RoutesSince(&seen, 1, false)
	table.routes.resolve(routed, 5)
	routes, _ := table.RoutesSince(&seen, 1, false)
	if !slices.ContainsFunc(routes["gateway"], func(r RouteTenure) bool { return r.Port == 443 && r.From == 5 }) {
		t.Errorf("the next page has %v", routes)
	}
}
