package main

import (
	"fmt"
	"net/netip"
	"slices"
	"time"
)

// With -pass-over the lease sources state scopes, and there is one more. The annex has a quarter of the pool and
// half of the markers to itself, so its silence parks callers, backends of the middleboxes, and parts of batches.

const (
	annexSource   = "annex"
	steadySource  = "inferred" // It is never silenced, and leases the hosts.
	annexPoolFrom = poolSize * 3 / 4
	hostCount     = 32
	lodgeFor      = 2 * time.Second
)

// A lodger is a service that exists once, for lodgeFor, and calls one host. So each of its
// edges is new, and a previous tenant's edge is one that no window ever truly has.
type lodger struct {
	number int
	since  time.Time
}

// The first lodging is the annex's, and the second the steady source's.
const lodgingCount = 2

func lodgingAddress(i int) netip.Addr { return netip.AddrFrom4([4]byte{198, 19, 3, byte(i + 1)}) }
func hostAddress(i int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 19, 4, byte(i%hostCount + 1)})
}

func (p plan) scoped() bool { return p.PassOver > 0 }

// ownAddresses gives those that only this source leases, but for the straggler.
func (p plan) ownAddresses(source string) (own []string) {
	add := func(a netip.Addr) { own = append(own, a.String()) }
	switch source {
	case annexSource:
		add(lodgingAddress(0))
		for i := annexPoolFrom; i < poolSize; i++ {
			add(poolAddress(i))
		}
		for i := 1; i < p.markers(); i += 2 {
			add(probeAddress(i))
		}
	case steadySource:
		add(lodgingAddress(1))
		for i := range hostCount {
			add(hostAddress(i))
		}
	}
	return own
}

// scopeOf gives what a source states. The first source's listing widens that to the middleboxes and the other markers.
func (p plan) scopeOf(s *scheduler) []string {
	scope := p.ownAddresses(s.name)
	if !p.scoped() {
		return nil
	} else if s.name == annexSource {
		return scope
	}
	for i := 0; i < annexPoolFrom && s.site.Network == ""; i++ {
		scope = append(scope, poolAddress(i).String())
	}
	return append(scope, p.estateAddress(0, 0)+"/22", p.estateAddress(0, 0)+"/24", p.estateAddress6(0)+"/64")
}

// owning gives the source that has an event's address to itself, or else the other.
func (w *workload) owning(e event, other *scheduler) *scheduler {
	if i := slices.IndexFunc(w.sources, func(s *scheduler) bool { return slices.Contains(s.own, e.Address) }); i >= 0 {
		return w.sources[i]
	}
	return other
}

func (f *fleet) hosts(at time.Time) (events []event) {
	for i := range hostCount {
		events = append(events, f.acquire(at, hostAddress(i), fmt.Sprint(f.Prefix, "host", i), ""))
	}
	return events
}

// relet gives the lodgings their next tenants, if those are due.
func (f *fleet) relet(at time.Time) (events []event) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.scoped() || at.Sub(f.lodger.since) < lodgeFor {
		return nil
	}
	f.lodger = lodger{f.lodger.number + 1, at}
	for i := range lodgingCount {
		events = append(events, f.acquire(at, lodgingAddress(i), fmt.Sprintf("%slodger%d-%d", f.Prefix, i, f.lodger.number), ""))
	}
	return events
}

// lodgerCalls gives a call from each lodging.
func (f *fleet) lodgerCalls(at time.Time) (flows []flow) {
	host := f.lodger.number
	if at.Before(f.lodger.since) {
		host--
	}
	for i := 0; i < lodgingCount && host > 0 && f.lodger.since.Sub(at) < lodgeFor; i++ {
		flows = append(flows, flow{Time: at, Src: endpoint(lodgingAddress(i), 40000), Dst: endpoint(hostAddress(host), 80)})
	}
	return flows
}
