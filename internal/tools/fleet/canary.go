package fleet

import (
	"fmt"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// CanaryPrefix begins the names of the canaries' services.
const CanaryPrefix = "canary-"

const (
	canariesPerSecond = cells
	// canarySinks is how many seconds pass before a callee and its callers' addresses
	// are used again. It is longer than any lease is late.
	canarySinks = 200
	// canaryTenants is how many services take turns at an address, so an edge is new
	// for 32 × 200 s, which is longer than the hour that confirms one.
	canaryTenants = 32
	// minCanaryAge lets the flows arrive before the leases that correct them.
	minCanaryAge = 4 * time.Second
)

// Canaries are one second's marked flows, each on a new edge into Callee. They ride
// in the batches of ordinary probes, chosen afresh each second, so they reach every
// flow log. Each comes from an address that has just changed hands, and the lease
// events that say so arrive together, seconds later.
type Canaries struct {
	Callee string
	// The flows' times are in [From, Until).
	From, Until time.Time
	Flows       []Canary
}

// A Canary is charged to Ghost until its lease event arrives, and then to Caller.
type Canary struct {
	Ghost, Caller string
	// Due is when its batch is scheduled to be sent.
	Due time.Time
	// Stem begins the name of every tenant that its address ever has.
	Stem string
	// Region is that of its probe. Unsent means that an incident has the probe off.
	Region int
	Unsent bool
}

// CanariesOf returns those of one of the plan's seconds, counted from 0.
func (p *Plan) CanariesOf(second int) Canaries {
	from := p.Start.Add(time.Duration(second) * time.Second)
	c := Canaries{Callee: canaryCallee(second), From: from, Until: from.Add(2 * time.Second)}
	for slot := range p.canarySlots() {
		probe := p.canaryProbe(second, slot)
		due := p.schedule(probe).due(second)
		c.Flows = append(c.Flows, Canary{
			Ghost:  canaryCaller(second-canarySinks, slot),
			Caller: canaryCaller(second, slot),
			Stem:   canaryStem(slot),
			Due:    due,
			Region: p.Shape.regionOf(slot),
			Unsent: p.probeIsOff(probe, due),
		})
	}
	return c
}

func (p *Plan) canarySlots() int {
	if !p.Canaries {
		return 0
	}
	return min(canariesPerSecond, p.ordinaryProbes())
}

// canaryProbe returns the probe that carries a canary. Each slot has its own range of probes, or
// in a fleet with regions the sampled probes of the cell with its number.
func (p *Plan) canaryProbe(second, slot int) int {
	luck := mix(uint64(second*canariesPerSecond + slot))
	if p.Shape.Regional {
		return slot + cells*int(luck%uint64(p.sampled()/cells))
	}
	stride := p.ordinaryProbes() / p.canarySlots()
	return slot*stride + int(luck%uint64(stride))
}

// canaryIn returns the slot of the canary in a probe's batch, if it has one.
func (p *Plan) canaryIn(probe, second int) (slot int, ok bool) {
	if !p.Canaries {
		return 0, false
	}
	if slot = probe / (p.ordinaryProbes() / p.canarySlots()); p.Shape.Regional {
		slot = probe % cells
	}
	return slot, slot < p.canarySlots() && p.canaryProbe(second, slot) == probe
}

func canaryCallee(second int) string {
	return fmt.Sprintf("%ssink-%d", CanaryPrefix, second%canarySinks)
}

// canaryCaller returns who takes a slot's address in the given second. The first
// tenants have seconds from -canarySinks.
func canaryCaller(second, slot int) string {
	return fmt.Sprint(canaryStem(slot), (second+canarySinks)/canarySinks%canaryTenants)
}

func canaryStem(slot int) string { return fmt.Sprintf("%s%d-", CanaryPrefix, slot) }

func isCanary(e api.Edge) bool {
	return strings.HasPrefix(e.Caller, CanaryPrefix) && strings.HasPrefix(e.Callee, CanaryPrefix) && len(e.Via) == 0
}

// canaryAddress returns a slot's address. The slot after the last is the callee's.
func (w *World) canaryAddress(second, slot int) address {
	sink := (second + canarySinks) % canarySinks
	n := uint32(sink*(canariesPerSecond+1) + slot)
	switch {
	case !w.shape.Regional:
		return w.address(canaryRange, n)
	case slot == canariesPerSecond:
		return w.address(cellRanges[sink%cells], maxContainers+n)
	}
	return w.address(cellRanges[slot], maxContainers+n)
}

// canaryFlow returns a canary's flow at t, and adds it to truth.
func (w *World) canaryFlow(second, slot int, t int64, truth Truth) wire.Flow {
	caller, callee := canaryCaller(second, slot), canaryCallee(second)
	truth.add(hop.Time(t).Window(), DigestOf(
		[]api.Hop{{Caller: caller, Callee: callee, Flows: 1}}, []api.Edge{{Caller: caller, Callee: callee, Flows: 1}}, nil))
	flow := wire.Flow{Time: t, SrcPort: firstEphemeralPort, DstPort: 443}
	w.spell(&flow.Src, w.canaryAddress(second, slot))
	w.spell(&flow.Dst, w.canaryAddress(second, canariesPerSecond))
	return flow
}

// canaryLease returns the event by which a service takes a slot's address.
func (w *World) canaryLease(second, slot int, service string, at time.Time) api.Event {
	return api.Event{
		Kind: api.Acquire, Time: at, Address: w.netip(w.canaryAddress(second, slot)),
		Service: service, Workload: fmt.Sprintf("%s-%d-%d", service, at.Unix(), second+canarySinks),
	}
}
