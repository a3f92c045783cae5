package lease

import (
	"fmt"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestARouteLeadsToTheOneRegionThatHasItsMiddleboxWhileLeasesArrive(t *testing.T) {
	start, table, position := time.Unix(1_800_000_000, 0), NewTable(nil, ""), Position(0)
	apply := func(events ...api.Event) {
		batch, err := table.PrepareRequest(&api.LeaseRequest{Source: "s", Events: events})
		position++
		if _, refusal := table.Apply(position, batch, 0); err != nil || refusal != nil {
			t.Fatal(err, refusal)
		}
	}
	acquire := func(n int, service string, role api.Role) api.Event {
		return api.Event{Kind: api.Acquire, Time: start, Address: netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}), Workload: service, Service: service, Role: role}
	}
	apply(acquire(1, "edge", api.RoleGateway), acquire(2, "region:west/entry", api.RoleGateway), api.Event{Kind: api.Route, Time: start, Service: "edge", Port: 443, Backend: "entry"})
	table.hasCopies.Store(true)
	edge, _ := table.Service("edge")
	backend := func() string {
		route, _ := table.Routes(hop.At(start).Window()).Of(edge, 443)
		return table.Name(route.Backend)
	}
	var reading sync.WaitGroup
	done := make(chan struct{})
	reading.Go(func() {
		for got := "region:west/entry"; got == "region:west/entry"; got = backend() {
			select {
			case <-done:
				return
			default:
			}
		}
		t.Error("the route does not lead to west")
	})
	for n := 3; n < 500; n++ { // Each has the routes built again.
		apply(acquire(n, fmt.Sprint("gateway-", n), api.RoleGateway))
	}
	close(done)
	reading.Wait()
	if apply(acquire(0, "region:north/entry", api.RoleGateway)); backend() != "entry" {
		t.Errorf("with two such regions, the route leads to %s", backend())
	}
}
