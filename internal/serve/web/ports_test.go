package web_test

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestThePageKeepsARelaysPortsApart(t *testing.T) {
	t.Parallel()
	playAll(t, (*fleet).writeOneRefusedPort, []story{{"only the edge by the failing port is hit", func(s scene) {
		page := s.open("?service=web" + s.past())
		page.WantRows("confirmed-callees", "search", "billing")
		page.WantAll("#confirmed-callees .failure", "hit")
	}}})
}

// writeOneRefusedPort has web call billing and search by two gateways, of which the second refuses billing's port.
func (f *fleet) writeOneRefusedPort() {
	events := []api.Event{f.deploy("edge", api.RoleGateway), f.deploy("mesh", api.RoleGateway), f.deploy("web", api.RoleService)}
	for i, backend := range []string{"billing", "search"} {
		port := uint16(80 + i)
		events = append(events, f.deploy(backend, api.RoleService),
			api.Event{Kind: api.Route, Time: events[0].Time, Service: "edge", Port: port, Backend: "mesh", BackendPort: port},
			api.Event{Kind: api.Route, Time: events[0].Time, Service: "mesh", Port: port, Backend: backend})
	}
	var flows []api.Flow
	for ago := 2 * time.Minute; ago > 0; ago -= 10 * time.Second {
		at := f.settled.Add(-ago)
		flows = append(append(flows, f.calls(10, at, "web", "edge", 80)...), failed(f.calls(10, at, "edge", "mesh", 80))...)
		for _, hop := range [][2]string{{"web", "edge"}, {"edge", "mesh"}, {"mesh", "search"}} {
			flows = append(flows, f.calls(20, at, hop[0], hop[1], 81)...)
		}
	}
	f.sendLeases(events...)
	f.sendFlows(flows)
}
