package upgrade

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

// Every time is long past, and every source states its progress. Watermarks and
// retention follow the sources, so the day on which a fixture is opened does not matter.
var (
	firstDay = time.Date(2024, 6, 1, 0, 0, 0, 0, time.UTC)
	lastDay  = firstDay.Add(48 * time.Hour)
)

const (
	probes    = 16
	scheduler = "scheduler"
	// A round is three windows of flows and lease events.
	roundLength = 30 * time.Second
)

var (
	gateway   = netip.MustParseAddr("10.0.0.1")
	proxy     = netip.MustParseAddr("10.0.0.2")
	backend   = netip.MustParseAddr("10.0.0.3")
	unleased  = netip.MustParseAddr("10.0.0.4")
	contested = netip.MustParseAddr("10.0.0.5")
	partner   = netip.MustParseAddr("203.0.113.1")
	reserved  = netip.MustParseAddr("203.0.113.200")
	pods      = podAddresses()
	addresses = append([]netip.Addr{gateway, proxy, backend, unleased, contested, partner, reserved, virtualIP, handedOn, withdrawn}, pods...)
	services  = []string{"cart", "checkout", "search", "billing", "mail"}
	// east has pods of its own on the same IPv4 addresses. Half of a round's batches are from there.
	east = api.Scope{Network: "east", Local: []netip.Prefix{netip.MustParsePrefix("10.1.0.0/24")}}
)

func podAddresses() (list []netip.Addr) {
	for i := range 6 {
		list = append(list, netip.MustParseAddr(fmt.Sprint("10.1.0.", i)), netip.MustParseAddr(fmt.Sprint("2001:db8::", i)))
	}
	return list
}

func pick[T any](from []T) T { return from[rand.N(len(from))] }

func within(start time.Time) time.Time { return start.Add(rand.N(roundLength).Truncate(time.Second)) }

func acquire(at time.Time, address netip.Addr, service string, role api.Role) api.Event {
	workload := fmt.Sprint(service, "-", at.Unix()%1e6)
	return api.Event{Kind: api.Acquire, Time: at, Address: address, Workload: workload, Service: service, Role: role, Name: workload + "-pod", Node: "machine"}
}

// inventory leases two ranges, one inside the other, and an address that the scheduler claims too.
func inventory() api.LeaseRequest {
	events := []api.Event{
		acquire(firstDay, contested, "legacy", ""),
		{Kind: api.Acquire, Time: firstDay, Prefix: netip.MustParsePrefix("203.0.113.0/24"), Workload: "partner", Service: "partner"},
		{Kind: api.Acquire, Time: firstDay, Prefix: netip.MustParsePrefix("203.0.113.128/25"), Workload: "reserved", Service: api.Unattributed},
	}
	events[0].UntilReleased = true
	return api.LeaseRequest{Source: "inventory", Instance: "only", Last: true, Events: events}
}

func route(at time.Time, service string) api.Event {
	return api.Event{Kind: api.Route, Time: at, Service: "gateway", Port: 443, Backend: service, BackendPort: 80}
}

// churn gives every pod's address to a new workload, and releases some.
func churn(start time.Time) []api.Event {
	events := []api.Event{route(within(start), pick(services))}
	for i, address := range pods {
		e := acquire(within(start), address, pick(services), "")
		if events = append(events, e); i%4 == 0 && e.Time.Before(start.Add(roundLength/2)) {
			events = append(events, api.Event{Kind: api.Release, Time: e.Time.Add(roundLength / 2), Address: address, Workload: e.Workload})
		}
	}
	return events
}

func flowsIn(start time.Time, n int) (flows []api.Flow) {
	for range n {
		src, dst := pick(addresses), pick(addresses)
		if src == proxy {
			dst = backend
		}
		flows = append(flows, api.Flow{Time: within(start), Src: netip.AddrPortFrom(src, 50000), Dst: netip.AddrPortFrom(dst, 443), Failed: rand.N(4) == 0})
	}
	return flows
}

// wideFlows has too many addresses for a batch's dictionaries, so its batch is large.
func wideFlows(at time.Time) (flows []api.Flow) {
	for i := range 300 {
		address := netip.AddrPortFrom(netip.AddrFrom16([16]byte(bytes.Repeat([]byte{byte(i), byte(i >> 8), 0, byte(i)}, 4))), 443)
		flows = append(flows, api.Flow{Time: at, Src: address, Dst: address})
	}
	return flows
}

func probeName(i int) string { return fmt.Sprint("probe-", i) }

// nextBatch names a source's next batch. The one before it must have been sent.
func (r *record) nextBatch(source string, flows []api.Flow) api.FlowRequest {
	request := api.FlowRequest{Source: source, Run: "run", Seq: 1, Flows: flows}
	for _, b := range r.Batches {
		if b.Request.Source == source {
			request.Seq++
		}
	}
	return request
}

// playRound sends a round's flows before its leases, so that they have to be corrected.
func (c *cluster) playRound(start time.Time) {
	c.t.Helper()
	var requests []api.FlowRequest
	for i := range probes {
		if requests = append(requests, c.nextBatch(probeName(i), append(flowsIn(start, 6), witnessesIn(start)...))); i%2 == 1 {
			requests[i].Scope = east
		}
	}
	c.send(false, requests...)
	c.sendLeases(api.LeaseRequest{Source: scheduler, Events: churn(start)})
	inEast := slices.DeleteFunc(churn(start), func(e api.Event) bool { return !e.Address.Is4() })
	readiness := []api.Event{{Kind: api.Unready, Time: start, Service: "cart"}, {Kind: api.Unready, Time: start, Service: "mail"}, {Kind: api.Ready, Time: start.Add(time.Second), Service: "mail"}}
	c.sendLeases(api.LeaseRequest{Source: scheduler, Scope: east, Events: append(inEast, readiness...)})
	c.Next = start.Add(roundLength)
}

// advance has the scheduler and the probes state their progress.
func (c *cluster) advance(leases, flows time.Time) {
	c.t.Helper()
	c.sendLeases(api.LeaseRequest{Source: scheduler, CompleteBefore: leases, Events: []api.Event{}})
	if c.Epoch != 0 {
		c.sendLeases(api.LeaseRequest{Source: claimer, Epoch: c.Epoch, CompleteBefore: leases, Events: []api.Event{}})
	}
	var heartbeats []api.FlowRequest
	for i := range probes {
		heartbeats = append(heartbeats, api.FlowRequest{Source: probeName(i), CompleteBefore: flows, Flows: []api.Flow{}})
	}
	c.deliver(heartbeats)
}

// sendTooLate sends an acquire from before the settled time, and returns from when it counts.
func (c *cluster) sendTooLate(at time.Time) time.Time {
	c.t.Helper()
	verdicts := c.sendLeases(api.LeaseRequest{Source: scheduler, Events: []api.Event{acquire(at, pick(pods), "straggler", "")}}).TooLate
	if len(verdicts) != 1 {
		c.t.Fatalf("an acquire at %v is not too late", at)
	}
	return verdicts[0].EffectiveFrom
}
