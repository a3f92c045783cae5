package simulation

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/leasemap/leasemap/api"
)

// A fleet is what really happened between two event times, in no order.
type fleet struct {
	start, end time.Time
	// fixtures are the leases of the addresses that never change hands.
	fixtures []api.Event
	events   []api.Event
	flows    []api.Flow
}

// Flows between these two services are never corrected, so their count can be
// bounded even in an open window.
const anchorCaller, anchorCallee = "anchor-caller", "anchor-callee"

var (
	anchorFrom = netip.MustParseAddr("192.0.2.1")
	anchorTo   = netip.MustParseAddr("2001:db8:a::2")

	services = []string{"cart", "checkout", "search", "stock", "db", "edge-gw", "mesh-gw", "cart-lb", "db-lb"}
	roles    = map[string]api.Role{"edge-gw": api.RoleGateway, "mesh-gw": api.RoleGateway, "cart-lb": api.RoleProxy, "db-lb": api.RoleProxy}
	ports    = []uint16{80, 443, 8443}
)

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func upTo(r *rand.Rand, d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d) + 1)) }

func newFleet(r *rand.Rand, start time.Time, length time.Duration) *fleet {
	f := &fleet{start: start, end: start.Add(length)}
	before := start.Add(-time.Minute)
	f.fixtures = []api.Event{
		{Kind: api.Acquire, Time: before, Address: anchorFrom, Workload: "anchor-1", Service: anchorCaller},
		{Kind: api.Acquire, Time: before, Address: anchorTo, Workload: "anchor-2", Service: anchorCallee},
	}
	addresses := make([]netip.Addr, 4+r.IntN(16))
	for i := range addresses {
		addresses[i] = netip.MustParseAddr(fmt.Sprintf(pick(r, "10.0.0.%d", "10.0.0.%d", "10.9.%d.1", "2001:db8::%d"), i+1))
		f.lease(r, addresses[i])
	}
	for range r.IntN(20) {
		f.route(r)
	}
	for range 100 + r.IntN(900) {
		f.flow(r, pick(r, addresses...), pick(r, addresses...))
	}
	if r.IntN(8) == 0 { // A burst fills batches beyond what the join takes at once.
		for at, n := f.instant(r), 0; n < 4000; n++ {
			f.flow(r, pick(r, addresses...), pick(r, addresses...))
			f.flows[len(f.flows)-1].Time = earlier(at.Add(upTo(r, time.Second)), f.end)
		}
	}
	for range 200 {
		f.flow(r, anchorFrom, anchorTo)
	}
	return f
}

// instant favours the times at which mistakes show: the edges of windows and of leases.
func (f *fleet) instant(r *rand.Rand) time.Time {
	t := f.start.Add(upTo(r, f.end.Sub(f.start)))
	switch r.IntN(10) {
	case 0:
		t = t.Truncate(10 * time.Second)
	case 1:
		if len(f.events) > 0 {
			t = pick(r, f.events...).Time
		}
	default:
		return t
	}
	if t = t.Add(time.Duration(r.IntN(3) - 1)); t.Before(f.start) || t.After(f.end) {
		return f.start
	}
	return t
}

// lease gives an address its tenants. Some overlap, and some never release it.
func (f *fleet) lease(r *rand.Rand, a netip.Addr) {
	for i := range pick(r, 0, 1, 2, 4, 12) {
		e := api.Event{Kind: api.Acquire, Time: f.instant(r), Address: a, Workload: fmt.Sprint(a, "-", i), Service: pick(r, services...)}
		if e.Role = roles[e.Service]; i == 0 {
			e.Time = f.start
		}
		f.events = append(f.events, e)
		if until := f.instant(r); !until.Before(e.Time) {
			f.events = append(f.events, api.Event{Kind: api.Release, Time: until, Address: a, Workload: e.Workload})
		}
	}
}

func (f *fleet) route(r *rand.Rand) {
	e := api.Event{Kind: api.Route, Time: pick(r, f.start, f.instant(r)), Service: pick(r, "edge-gw", "mesh-gw", "cart-lb"), Port: pick(r, ports...)}
	if r.IntN(6) > 0 {
		e.Backend, e.BackendPort = pick(r, services...), pick(r, ports...)
	}
	f.events = append(f.events, e)
}

func (f *fleet) flow(r *rand.Rand, from, to netip.Addr) {
	if r.IntN(20) == 0 {
		from = netip.AddrFrom16(from.As16()) // IPv4-mapped.
	}
	f.flows = append(f.flows, api.Flow{
		Time: f.instant(r), Src: netip.AddrPortFrom(from, uint16(30000+r.IntN(30000))), Dst: netip.AddrPortFrom(to, pick(r, ports...)),
	})
}
