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
	fixtures []event
	events   []event
	flows    []flow
	// sources has the site of each lease source, and failing is the share of flows that fail.
	sources []*api.Scope
	failing float64
}

// An event is sent by its source. Unless its place is contested, any other at the same
// site will do as well.
type event struct {
	api.Event
	source    int
	contested bool
}

// A flow is seen at a site.
type flow struct {
	api.Flow
	site *api.Scope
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

	// The sites' own ranges overlap, and leave out the anchors. The first has none.
	sites = []*api.Scope{
		{},
		{Network: "east", Local: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/16")}},
		{Network: "west", Local: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24"), netip.MustParsePrefix("2001:db8::/64")}},
	}
	// The ranges nest, and lie inside, around and beside the sites' own.
	ranges = []string{
		"0.0.0.0/0", "10.0.0.0/8", "10.0.0.0/16", "10.0.0.0/24", "10.0.0.0/29", "::ffff:10.0.0.8/125", "10.9.0.0/16", "10.9.4.0/22",
		"::/0", "2001:db8::/64", "2001:db8::/125",
	}
)

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func upTo(r *rand.Rand, d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d) + 1)) }

func newFleet(r *rand.Rand, start time.Time, length time.Duration) *fleet {
	f := &fleet{start: start, end: start.Add(length)}
	before := start.Add(-time.Minute)
	f.fixtures = []event{
		{Event: api.Event{Kind: api.Acquire, Time: before, Address: anchorFrom, Workload: "anchor-1", Service: anchorCaller}},
		{Event: api.Event{Kind: api.Acquire, Time: before, Address: anchorTo, Workload: "anchor-2", Service: anchorCallee}},
	}
	// Each of networks, failures, rivals and ranges is in most fleets, but not in all.
	networks, rivalry := pick(r, 1, 2, 3, 3), pick(r, 0, 0.3, 0.3, 1)
	for range pick(r, 1, 2, 3, 3) {
		f.sources = append(f.sources, pick(r, sites[:networks]...))
	}
	f.failing = pick(r, 0, 0.02, 0.3, 0.3)
	addresses := make([]netip.Addr, 4+r.IntN(16))
	for i := range addresses {
		addresses[i] = netip.MustParseAddr(fmt.Sprintf(pick(r, "10.0.0.%d", "10.0.0.%d", "10.9.%d.1", "2001:db8::%d"), i+1))
		f.lease(r, addresses[i].String(), r.Float64() < rivalry)
	}
	for _, i := range r.Perm(len(ranges))[:pick(r, 0, 2, 5, len(ranges))] {
		f.lease(r, ranges[i], r.Float64() < rivalry)
	}
	for range 100 { // Strangers have no lease of their own.
		stranger := netip.MustParseAddr(fmt.Sprintf(pick(r, "10.0.0.%d", "10.9.5.%d", "198.51.100.%d", "2001:db8::1:%d"), 100+r.IntN(150)))
		ends := [2]netip.Addr{stranger, pick(r, addresses...)}
		side := r.IntN(2)
		f.flow(r, ends[side], ends[1-side])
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

// lease gives an address or a range its tenants. Some overlap, and some never release it.
// If it is contested, some of them hold it until they do.
func (f *fleet) lease(r *rand.Rand, place string, contested bool) {
	var where api.Event
	if err := where.SetAddress(place); err != nil {
		panic(err)
	}
	for i := range pick(r, 0, 1, 2, 4, 12) {
		e := event{Event: where, source: r.IntN(len(f.sources)), contested: contested}
		e.Kind, e.Time, e.Workload, e.Service = api.Acquire, f.instant(r), fmt.Sprint(place, "-", i), pick(r, services...)
		if e.Prefix.IsValid() && r.IntN(4) == 0 {
			e.Service = api.Unattributed
		}
		if e.Role, e.UntilReleased = roles[e.Service], contested && r.IntN(3) > 0; i == 0 {
			e.Time = f.start
		}
		f.events = append(f.events, e)
		if contested && r.IntN(4) == 0 { // Another source has heard of it, or says it again later.
			echo := e
			echo.source, echo.UntilReleased, echo.Time = r.IntN(len(f.sources)), r.IntN(2) == 0, pick(r, e.Time, e.Time, f.instant(r))
			f.events = append(f.events, echo)
		}
		if until := f.instant(r); !until.Before(e.Time) {
			release := event{Event: where, source: pick(r, e.source, e.source, e.source, r.IntN(len(f.sources))), contested: contested}
			release.Kind, release.Time, release.Workload = api.Release, until, e.Workload
			f.events = append(f.events, release)
		}
	}
}

func (f *fleet) route(r *rand.Rand) {
	e := api.Event{Kind: api.Route, Time: pick(r, f.start, f.instant(r)), Service: pick(r, "edge-gw", "mesh-gw", "cart-lb"), Port: pick(r, ports...)}
	if r.IntN(6) > 0 {
		e.Backend, e.BackendPort = pick(r, services...), pick(r, ports...)
	}
	f.events = append(f.events, event{Event: e, source: r.IntN(len(f.sources))})
}

func (f *fleet) flow(r *rand.Rand, from, to netip.Addr) {
	if r.IntN(20) == 0 {
		from = netip.AddrFrom16(from.As16()) // IPv4-mapped.
	}
	f.flows = append(f.flows, flow{site: pick(r, f.sources...), Flow: api.Flow{
		Time: f.instant(r), Src: netip.AddrPortFrom(from, uint16(30000+r.IntN(30000))), Dst: netip.AddrPortFrom(to, pick(r, ports...)),
		Failed: r.Float64() < f.failing,
	}})
}
