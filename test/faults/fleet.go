package main

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	serviceCount = 12
	poolSize     = 60 // Addresses that change hands. Few, so that each has many tenants.
	probeCount   = 6
)

// The addresses come from ranges set aside for benchmarks and documentation.
var (
	gatewayAddress  = netip.MustParseAddr("198.19.1.1")
	proxyAddress    = netip.MustParseAddr("2001:db8:fa17:1::2")
	databaseAddress = netip.MustParseAddr("198.19.1.3")
	tallyAddress    = netip.MustParseAddr("198.19.1.4")
	strangerAddress = netip.MustParseAddr("198.19.1.5") // Never leased.
	sinkAddress     = netip.MustParseAddr("198.19.1.6")
	perchAddress    = netip.MustParseAddr("198.19.1.7")
	cronAddress     = netip.MustParseAddr("198.19.1.8") // Calls in one window of three.
)

// The gateway's ports.
const (
	steadyPort   = 8001
	changingPort = 8002
	unroutedPort = 8003
	proxiedPort  = 8004
)

func probeAddress(i int) netip.Addr { return netip.AddrFrom4([4]byte{198, 19, 2, byte(i + 1)}) }

func poolAddress(i int) netip.Addr {
	if i%3 == 0 {
		return netip.MustParseAddr(fmt.Sprintf("2001:db8:fa17::%x", i+1))
	}
	return netip.AddrFrom4([4]byte{198, 19, 0, byte(i + 1)})
}

type tenant struct {
	service  int
	workload string
	since    time.Time
}

// A fleet makes up lease events and flows. The checker never sees it: it works from what was sent.
type fleet struct {
	plan

	mu        sync.Mutex
	pool      [poolSize]tenant
	workloads int
	lodger    lodger
}

func (f *fleet) service(i int) string { return fmt.Sprintf("%ss%d", f.Prefix, i%serviceCount) }
func (f *fleet) marker(i int) string  { return fmt.Sprintf("%smark%d", f.Prefix, i) }

func (f *fleet) services() []string {
	names := []string{f.Prefix + "gateway", f.Prefix + "proxy", f.Prefix + "db", f.tally(), f.virtualIP()}
	for _, name := range virtualIPBackends {
		names = append(names, f.Prefix+name)
	}
	for i := range serviceCount {
		names = append(names, f.service(i))
	}
	for i := range f.markers() {
		names = append(names, f.marker(i))
	}
	return names
}

// patterns match ordinary services, middleboxes and the senders of markers.
func (f *fleet) patterns() []string {
	return []string{f.Prefix + "s1*", f.Prefix + "*y", f.Prefix + "mark*"}
}

func (f *fleet) acquire(at time.Time, address netip.Addr, service, role string) event {
	return f.lease(at, address.String(), service, role)
}

func (f *fleet) lease(at time.Time, address, service, role string) event {
	f.workloads++
	return event{
		Kind: "acquire", Time: at, Address: address, Service: service, Role: role,
		Workload: fmt.Sprintf("%sw%d", f.Prefix, f.workloads),
	}
}

func (f *fleet) route(at time.Time, port int, backend string) event {
	e := event{Kind: "route", Time: at, Service: f.Prefix + "gateway", Port: port, Backend: backend}
	if backend != "" {
		e.BackendPort = 9000
	}
	return e
}

// listing gives the leases and routes that hold at the start.
func (f *fleet) listing(at time.Time) []event {
	f.mu.Lock()
	defer f.mu.Unlock()
	events := []event{
		f.acquire(at, gatewayAddress, f.Prefix+"gateway", "gateway"),
		f.acquire(at, proxyAddress, f.Prefix+"proxy", "proxy"),
		f.acquire(at, databaseAddress, f.Prefix+"db", "service"),
		f.acquire(at, tallyAddress, f.tally(), "gateway"),
		f.acquire(at, sinkAddress, f.sink(), "gateway"),
		f.acquire(at, perchAddress, f.perch(), "gateway"),
		f.acquire(at, cronAddress, f.Prefix+"cron", ""),
		f.lease(at, claimedRange, f.Prefix+"vacant", ""),
		f.route(at, steadyPort, f.service(1)),
		f.route(at, changingPort, f.service(2)),
		f.route(at, proxiedPort, f.Prefix+"proxy"),
	}
	for i := range f.markers() {
		events = append(events, f.acquire(at, probeAddress(i), f.marker(i), ""))
	}
	for i := range f.pool {
		events = append(events, f.moveIn(at, i, i))
	}
	if f.scoped() {
		events = append(events, f.hosts(at)...)
	}
	return events
}

func (f *fleet) moveIn(at time.Time, slot, service int) event {
	e := f.acquire(at, poolAddress(slot), f.service(service), "")
	f.pool[slot] = tenant{service: service % serviceCount, workload: e.Workload, since: at}
	return e
}

// change hands one address to a new tenant, or now and then changes a route. No event is before at.
func (f *fleet) change(at time.Time) []event {
	f.mu.Lock()
	defer f.mu.Unlock()
	if chance(0.005) {
		return []event{f.route(at, changingPort, pick([]string{"", f.service(2), f.service(3)}))}
	}
	var events []event
	slot := rand.IntN(poolSize)
	if chance(0.8) {
		events = append(events, event{Kind: "release", Time: at, Address: poolAddress(slot).String(), Workload: f.pool[slot].workload})
	}
	if chance(0.5) {
		at = at.Add(rand.N(time.Second))
	}
	if chance(0.05) { // A second claim at the same instant.
		events = append(events, f.moveIn(at, slot, rand.IntN(serviceCount)))
	}
	return append(events, f.moveIn(at, slot, rand.IntN(serviceCount)))
}

// flows makes n flows in [from, to).
func (f *fleet) flows(from, to time.Time, n int) []flow {
	f.mu.Lock()
	defer f.mu.Unlock()
	flows := make([]flow, n)
	for i := range flows {
		slot := rand.IntN(poolSize)
		at := from.Add(rand.N(to.Sub(from)))
		if edge := f.pool[slot].since.Add(time.Duration(rand.IntN(3) - 1)); !edge.Before(from) && edge.Before(to) {
			at = edge // Within a nanosecond of the handover.
		}
		src, dst, port := f.connection(slot, at)
		if src.Is4() && chance(0.1) {
			src = netip.AddrFrom16(src.As16())
		}
		flows[i] = flow{Time: at, Src: endpoint(src, 30000+rand.IntN(30000)), Dst: endpoint(dst, port), Failed: chance(0.03) || (port == 5432 || port == 9000 && at.Unix()/10%4 == 0) && chance(0.3)}
	}
	return slices.Concat(f.lodgerCalls(from), f.borderCalls(from, to), flows)
}

func (f *fleet) connection(slot int, at time.Time) (src, dst netip.Addr, port int) {
	src, service := poolAddress(slot), f.pool[slot].service
	switch n := rand.IntN(100); {
	case n < 25:
		return src, gatewayAddress, steadyPort + service%4
	case n < 37:
		return gatewayAddress, f.addressOf(1 + n%3), 9000
	case n < 40:
		return gatewayAddress, proxyAddress, 9000
	case n < 45:
		return f.addressOf(5), proxyAddress, 9000
	case n < 46 && at.Unix()/10%4 == 0: // In these windows the proxy has two backends.
		return proxyAddress, f.addressOf(7), 5432
	case n < 50:
		return proxyAddress, databaseAddress, 5432
	case n < 52:
		return strangerAddress, src, 80
	case n < 53:
		return src, strangerAddress, 443
	case n < 54 && f.windowNumber(at)%3 == 0:
		return cronAddress, databaseAddress, 5432
	case n < 63:
		return f.callable(), src, 80
	case n < 70:
		return src, f.callable(), 443
	case n < 75:
		return f.callable(), f.callable(), 443
	default:
		return src, f.addressOf(service + 1 + n%2), 8080
	}
}

func (f *fleet) addressOf(service int) netip.Addr {
	first := rand.IntN(poolSize)
	for i := range poolSize {
		if slot := (first + i) % poolSize; f.pool[slot].service == service%serviceCount {
			return poolAddress(slot)
		}
	}
	return strangerAddress
}

func endpoint(address netip.Addr, port int) string {
	return netip.AddrPortFrom(address, uint16(port)).String()
}
