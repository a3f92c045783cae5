package fleet

import (
	"fmt"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

const (
	// newcomerRate is how many flows a second a newcomer makes.
	newcomerRate = 2
	// firstNewAddress is past the canaries' in their range. A new service has up to newWorkloads.
	firstNewAddress, newWorkloads = 1 << 16, 3
)

// The kinds of newcomer. Each ten have six of the first, and one of each other.
const (
	Direct         = "direct"
	ThroughGateway = "through the gateway"
	ThroughProxy   = "through a proxy"
	OneWorkload    = "one workload"
	NewService     = "new service"
)

// A Newcomer is a real caller that begins to make a call during a redeploy.
type Newcomer struct {
	Kind, Caller, Callee string
	// From is no later than its first flow.
	From time.Time
	// Entry is the service that it sends to: the callee, or a middlebox.
	Entry string
}

type newcomer struct {
	kind   string
	call   call
	target serviceID
	// name is set for a new service, which is none of the world's.
	name string
}

// addNewcomers adds calls that are not in the lottery, between pairs that have no other.
func (b *trafficBuilder) addNewcomers() {
	w := b.world
	taken := map[[2]serviceID]bool{}
	for _, c := range b.calls {
		taken[[2]serviceID{c.caller, b.targetOf(c.callee, c.port)}] = true
	}
	for i, tries := 0, 0; i < w.shape.Newcomers; tries++ {
		n := newcomer{kind: []string{Direct, Direct, ThroughGateway, Direct, ThroughProxy, Direct, OneWorkload, Direct, NewService, Direct}[i%10]}
		if tries > 100*w.shape.Services { // The fleet has no more of that kind.
			n.kind = Direct
		}
		caller, callee := b.anyService(), b.popularService()
		if i == 0 {
			callee = w.checkout
		}
		port, next := w.services[callee].port, callee
		switch route := b.random.IntN(len(b.routes)); n.kind {
		case ThroughGateway:
			callee, port, next = gateway, uint16(firstRoutedPort+route), b.routes[route]
		case ThroughProxy:
			callee = firstProxy + serviceID(b.random.IntN(int(w.ordinary-firstProxy)))
			port, next = w.services[callee].port, callee
		}
		n.target = b.targetOf(callee, port)
		pair := [2]serviceID{caller, n.target}
		if taken[pair] || caller == n.target || caller == w.cart() || n.kind == OneWorkload && w.services[caller].size > 1 {
			continue
		}
		b.add(caller, callee, port, next)
		c := &b.calls[len(b.calls)-1]
		if n.kind == NewService {
			n.name = fmt.Sprint("newcomer-", i)
			c.setRows(n.name, w.services[callee].name)
		}
		n.call, taken[pair] = *c, true
		b.newcomers, i, tries = append(b.newcomers, n), i+1, 0
	}
}

// targetOf returns the service that a call to a port really reaches.
func (b *trafficBuilder) targetOf(callee serviceID, port uint16) serviceID {
	if callee == gateway && port >= firstRoutedPort {
		callee = b.routes[port-firstRoutedPort]
	}
	if b.world.services[callee].role == api.RoleProxy {
		return b.world.fronted(callee)
	}
	return callee
}

// newcomerFrom spreads their starts evenly over the second half of the first redeploy.
func (w *World) newcomerFrom(i int) time.Time {
	r := w.shape.Redeploy
	return r.At.Add(r.Length/2 + r.Length/2*time.Duration(i)/time.Duration(len(w.newcomers)))
}

// Newcomers returns them in the order that they begin.
func (w *World) Newcomers() []Newcomer {
	list := make([]Newcomer, len(w.newcomers))
	for i, n := range w.newcomers {
		list[i] = Newcomer{Kind: n.kind, Caller: n.name, Callee: w.services[n.target].name, Entry: w.services[n.call.callee].name, From: w.newcomerFrom(i)}
		if n.name == "" {
			list[i].Caller = w.services[n.call.caller].name
		}
	}
	return list
}

// newServiceSize gives every other new service one workload.
func newServiceSize(i int) uint32 { return 1 + uint32(i/10%2)*(newWorkloads-1) }

func (w *World) newServiceAddress(i int, workload uint32) address {
	return w.address(canaryRange, firstNewAddress+uint32(i)*newWorkloads+workload)
}

// dispatchNewServices reports, on time, the new services that start after s.known and up to now.
func (s *scheduler) dispatchNewServices(now time.Time) {
	w := s.world
	for i, n := range w.newcomers {
		at := w.newcomerFrom(i)
		if n.name == "" || s.number != 0 || !at.After(s.known) || at.After(now) {
			continue
		}
		for workload := range newServiceSize(i) {
			s.transit.add(delivery{api.Event{
				Kind: api.Acquire, Time: at.UTC(), Address: w.netip(w.newServiceAddress(i, workload)),
				Service: n.name, Workload: fmt.Sprint(n.name, "-", workload),
			}, at, notCanary})
		}
	}
}

// appendNewcomers appends the newcomers' flows in a probe's batch, which ends at until. They
// go to other probes each second, and so to every flow log.
func (w *World) appendNewcomers(flows []wire.Flow, p *Plan, probe, second int, until int64, truth Truth) []wire.Flow {
	probes, t := p.ordinaryProbes(), until-1
	if probe >= probes {
		return flows
	}
	first := int((uint64(probe)*0x9E3779B1 + mix(uint64(second))>>1) % uint64(probes))
	for slot := first; slot < newcomerRate*len(w.newcomers); slot += probes {
		i := slot % len(w.newcomers)
		if t < w.newcomerFrom(i).UnixNano() {
			continue
		}
		n, luck := &w.newcomers[i], mix(uint64(t)^uint64(slot))
		flow := w.flowOf(&n.call, w.networkOf(probe), t, luck, truth)
		if n.name != "" {
			w.spell(&flow.Src, w.newServiceAddress(i, below(uint32(luck), newServiceSize(i))))
		}
		if flows = append(flows, flow); n.call.relay != 0 {
			flows = append(flows, w.flowOf(&w.calls[n.call.relay], w.networkOf(probe), t, mix(luck), truth))
		}
	}
	return flows
}

// flowOf returns a flow of a call between containers, and adds it to truth.
func (w *World) flowOf(c *call, network int, t int64, luck uint64, truth Truth) wire.Flow {
	var digest Digest
	digest.count(c, 0)
	truth.add(hop.Time(t).Window(), digest)
	flow := wire.Flow{Time: t, SrcPort: firstEphemeralPort, DstPort: c.port}
	from, to := &w.services[c.caller], &w.services[c.callee]
	w.spell(&flow.Src, w.addressAt(network, w.seats[from.first+below(uint32(luck), from.size)], t))
	w.spell(&flow.Dst, w.addressAt(network, w.seats[to.first+below(uint32(luck>>32), to.size)], t))
	return flow
}
