package fleet

import (
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

const (
	// sampledProbes make 100,000 flows a second, which one core can follow. They carry all canaries.
	sampledProbes = 400
	// proofEvery is how often a caller's flow is kept as a proof, which leaves several in any range of 5 minutes.
	proofEvery = time.Minute
	// proofsKept bounds those of one caller in one region, and freshKept the canaries that are remembered.
	proofsKept, freshKept = 12, 4096
)

// sampled returns how many probes, from the first on, tell an [Oracle] of their flows.
func (p *Plan) sampled() int {
	if !p.Shape.Regional || !p.Canaries {
		return 0
	}
	return min(sampledProbes, p.ordinaryProbes())
}

// An Oracle knows the true callers of a fleet with regions, and which of them the clusters have been told of. It hears
// of every lease, and of the flows of a sample of the probes. It is safe for concurrent use.
//
// Invariant: each [Proof] is of a flow that was acknowledged, as were the leases that name its ends.
type Oracle struct {
	world *World
	// began is the time of the first resync, which every region has before any flow.
	began int64
	real  map[[2]string]int64 // When each caller may begin to call each callee.

	mu     sync.RWMutex
	leased map[leaseID]bool
	// waiting has the flows that lack a lease, under the first that they lack.
	waiting map[leaseID][]sighting
	callers map[string]map[Caller]*proofs // By callee.
	fresh   []freshCallee
}

// A Caller is a service in a region.
type Caller struct {
	Name   string
	Region int
}

// A Proof is a flow by which its region knows of a caller.
type Proof struct {
	// Time is the flow's own, and Known when the last of it and its leases was acknowledged. Both are Unix nanoseconds.
	Time, Known int64
	// LeasedIn is the region that was sent its callee's lease, unless that was in the first resync. It is then the caller's.
	LeasedIn int
	// Proxy names the proxy that it went through, if any.
	Proxy string
}

type proofs struct {
	list []Proof
	// kept and queued are the times of the last flows that became proofs at once, or had to wait, by Proof.LeasedIn.
	kept, queued [len(Regions)]int64
}

type freshCallee struct {
	name  string
	known time.Time
}

// A leaseID names an acquire. The zero value stands for an end that needs none.
type leaseID struct {
	address address
	from    int64
}

// A sighting is a flow by its true names. Its leases are its ends', and those of its relay if it has one.
type sighting struct {
	Caller
	Proof
	callee string
	leases [4]leaseID
}

// NewOracle returns one that has heard of nothing. The world must have the plan's shape.
func NewOracle(w *World, plan *Plan) *Oracle {
	o := &Oracle{
		world: w, began: plan.Start.Add(-plan.Preroll).UnixNano(), real: map[[2]string]int64{},
		leased: map[leaseID]bool{}, waiting: map[leaseID][]sighting{}, callers: map[string]map[Caller]*proofs{},
	}
	for i := range w.calls {
		for _, callee := range w.reachedBy(&w.calls[i]) {
			o.real[[2]string{w.services[w.calls[i].caller].name, w.services[callee].name}] = 0
		}
	}
	for second := plan.Seconds() - 1; second >= 0; second-- {
		canaries := plan.CanariesOf(second)
		for _, c := range canaries.Flows {
			o.real[[2]string{c.Caller, canaries.Callee}] = canaries.From.UnixNano()
		}
	}
	return o
}

// reachedBy returns a call's first callee, the next after a gateway, and the last. They may be the same.
func (w *World) reachedBy(c *call) [3]serviceID {
	next := c.callee
	if next == gateway && c.port >= firstRoutedPort {
		next = w.routes[c.port-firstRoutedPort]
	}
	if c.relay == 0 {
		return [...]serviceID{c.callee, next, next}
	}
	return [...]serviceID{c.callee, next, w.fronted(next)}
}

// Calls reports whether one service may have called another by a time, or through it.
func (o *Oracle) Calls(caller, callee string, by time.Time) bool {
	from, ever := o.real[[2]string{caller, callee}]
	return ever && from <= by.UnixNano()
}

// EachCaller calls visit for each caller that has a proof. Visit must not use the oracle.
func (o *Oracle) EachCaller(callee string, visit func(Caller, []Proof)) {
	o.mu.RLock()
	defer o.mu.RUnlock()
	for caller, p := range o.callers[callee] {
		if len(p.list) > 0 {
			visit(caller, p.list)
		}
	}
}

// Freshest returns the canaries' callee that was the last to gain a caller before a time, or else Checkout.
func (o *Oracle) Freshest(before time.Time) string {
	o.mu.RLock()
	defer o.mu.RUnlock()
	for _, f := range slices.Backward(o.fresh) {
		if f.known.Before(before) {
			return f.name
		}
	}
	return Checkout
}

// sight returns the sightings of the batch that g has just made, in its order.
func (o *Oracle) sight(g *generator, p *Plan, probe, k int, flows []wire.Flow) []sighting {
	w, cell := o.world, o.world.networkOf(probe)
	region := w.shape.regionOf(cell)
	lease := func(id serviceID, cell int, seat uint32, t int64) leaseID {
		r := w.ringOf(seat)
		if from := r.restartTime(r.tenure(seat, t)); id != outside && from > o.began {
			return leaseID{w.addressAt(cell, seat, t), from}
		}
		return leaseID{}
	}
	seen := make([]sighting, len(g.drafts), len(flows))
	for i, d := range slices.Backward(g.drafts) {
		s, t, reached := &seen[i], flows[i].Time, w.reachedBy(&d.call)
		*s = sighting{Caller: Caller{w.services[d.caller].name, region}, Proof: Proof{Time: t, LeasedIn: region}, callee: w.services[reached[2]].name}
		s.leases[0], s.leases[1] = lease(d.caller, cell, d.src, t), lease(d.callee, int(d.dstCell), d.dst, t)
		if s.leases[1] != (leaseID{}) {
			s.LeasedIn = w.shape.regionOf(int(d.dstCell))
		}
		if d.relay != 0 {
			s.Proxy, s.leases[2], s.leases[3] = w.services[reached[1]].name, seen[i+1].leases[0], seen[i+1].leases[1]
		}
	}
	if slot, ok := p.canaryIn(probe, k); ok {
		seen = append(seen, sighting{
			Caller: Caller{canaryCaller(k, slot), region}, Proof: Proof{Time: flows[len(seen)].Time, LeasedIn: region}, callee: canaryCallee(k),
			leases: [4]leaseID{{w.canaryAddress(k, slot), p.Start.Add(time.Duration(k) * time.Second).UnixNano()}},
		})
	}
	return seen
}

// heardFlows notes that a batch was acknowledged.
func (o *Oracle) heardFlows(seen []sighting, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for i := range seen {
		s := &seen[i]
		p := o.proofsOf(s)
		last := &p.kept[s.LeasedIn]
		if s.Time >= *last+int64(proofEvery) && o.lacking(s) != (leaseID{}) {
			last = &p.queued[s.LeasedIn]
		}
		if s.Time >= *last+int64(proofEvery) {
			*last = s.Time
			o.file(s, now)
		}
	}
}

// heardLeases notes that some events were acknowledged.
func (o *Oracle) heardLeases(events []api.Event, now time.Time) {
	for i := range events {
		e := &events[i]
		if e.Kind != api.Acquire || e.Time.UnixNano() <= o.began && !strings.HasPrefix(e.Service, CanaryPrefix) {
			continue
		}
		id := leaseID{addressOf(e.Address), e.Time.UnixNano()}
		o.mu.Lock()
		o.leased[id] = true
		for _, s := range o.waiting[id] {
			o.file(&s, now)
		}
		delete(o.waiting, id)
		o.mu.Unlock()
	}
}

func addressOf(a netip.Addr) address {
	b := a.As4()
	return address(b[0])<<24 | address(b[1])<<16 | address(b[2])<<8 | address(b[3])
}

// lacking returns the first of a flow's leases that has not been acknowledged, or the zero value.
func (o *Oracle) lacking(s *sighting) leaseID {
	for _, id := range s.leases {
		if id != (leaseID{}) && !o.leased[id] {
			return id
		}
	}
	return leaseID{}
}

func (o *Oracle) proofsOf(s *sighting) *proofs {
	callers := o.callers[s.callee]
	if callers == nil {
		callers = map[Caller]*proofs{}
		o.callers[s.callee] = callers
	}
	p := callers[s.Caller]
	if p == nil {
		p = new(proofs)
		callers[s.Caller] = p
	}
	return p
}

// file makes a flow a proof, or has it wait for a lease.
func (o *Oracle) file(s *sighting, now time.Time) {
	s.Known = max(s.Known, now.UnixNano())
	if id := o.lacking(s); id != (leaseID{}) {
		o.waiting[id] = append(o.waiting[id], *s)
		return
	}
	p := o.proofsOf(s)
	p.list = append(p.list[max(0, len(p.list)+1-proofsKept):], s.Proof)
	if strings.HasPrefix(s.callee, CanaryPrefix) {
		o.fresh = append(o.fresh[max(0, len(o.fresh)+1-freshKept):], freshCallee{s.callee, time.Unix(0, s.Known)})
	}
}
