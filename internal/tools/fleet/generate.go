package fleet

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/wire"
)

const (
	hotPeriod = 20 * time.Second

	// Linux's default range of source ports.
	firstEphemeralPort, ephemeralPorts = 32768, 28232
)

// A generator makes batches of flows. It works a column at a time, so that its reads
// of the large tables overlap, and reuses its memory from batch to batch.
type generator struct {
	world  *World
	source rand.PCG
	random *rand.Rand
	luck   []uint64
	drafts []draft
	flows  []wire.Flow
}

// A draft is a flow before its ends have addresses.
type draft struct {
	call
	elapsed float64 // Since the batch began, in mean gaps between flows.
	// src and dst are first random bits that choose among a service's containers, and
	// in the end the chosen seats.
	src, dst uint32
	// dstCell is set in a fleet with regions.
	dstCell uint8
}

func newGenerator(w *World) *generator {
	g := &generator{world: w}
	g.random = rand.New(&g.source)
	return g
}

// batch returns the flows of a source's kth batch, its canary included.
func (g *generator) batch(p *Plan, s schedule, k int, truth Truth) []wire.Flow {
	until := s.due(k).UnixNano()
	size := g.world.shape.batchSize(g.world.networkOf(s.number), s.size, until)
	flows := g.generate(uint64(s.number), s.due(k-1).UnixNano(), until, size, truth)
	flows = g.world.appendNewcomers(flows, p, s.number, k, until, truth)
	if slot, ok := p.canaryIn(s.number, k); ok {
		flows = append(flows, g.world.canaryFlow(k, slot, until-1, truth))
	}
	return flows
}

// generate returns n flows with times in [from, until), in order, and adds them to
// truth. They depend only on the arguments, and are valid until the next call.
func (g *generator) generate(probe uint64, from, until int64, n int, truth Truth) []wire.Flow {
	g.source.Seed(mix(g.world.shape.Seed+1)^probe, mix(uint64(from)))
	g.drafts, g.flows = slices.Grow(g.drafts[:0], n)[:n], slices.Grow(g.flows[:0], n+1)[:n]
	if n == 0 {
		return g.flows
	}
	clear(g.flows) // A smaller batch may have left its witnesses here.
	g.drawTimes(from, until)
	g.drawCalls()
	if g.world.shape.HotKey {
		g.heat()
	}
	if g.world.shape.Drift > 0 {
		g.drift()
	}
	g.chooseSeats()
	if len(g.world.shape.Jobs) > 0 {
		g.nameJobs()
	}
	if g.world.shape.CheckoutDown.Every > 0 {
		g.failCheckout()
	}
	g.fillAddresses(g.world.networkOf(int(probe)))
	if g.world.shape.Regional {
		g.cross(g.world.networkOf(int(probe)))
	}
	g.count(truth)
	return g.flows
}

// drawTimes spaces the flows as independent arrivals would be.
func (g *generator) drawTimes(from, until int64) {
	elapsed := 0.0
	for i := range g.drafts {
		elapsed += g.random.ExpFloat64()
		g.drafts[i].elapsed = elapsed
	}
	scale := float64(until-from-1) / (elapsed + g.random.ExpFloat64())
	for i := range g.flows {
		g.flows[i].Time = from + int64(g.drafts[i].elapsed*scale)
	}
}

func (g *generator) drawCalls() {
	g.luck = g.luck[:0]
	failing := odds(g.world.shape.FailedShare)
	for i := range g.drafts {
		ends := g.source.Uint64()
		g.drafts[i].src, g.drafts[i].dst = uint32(ends), uint32(ends>>32)
		luck := mix(ends)
		g.flows[i].SrcPort, g.flows[i].Failed = uint16(firstEphemeralPort+below(uint32(luck), ephemeralPorts)), luck>>32 < failing
		g.luck = append(g.luck, g.source.Uint64())
	}
	tickets, calls, luck, drafts := g.world.odds, g.world.calls, g.luck, g.drafts
	for i, bits := range luck {
		luck[i] = uint64(tickets.draw(bits))
	}
	for i, drawn := range luck {
		drafts[i].call = calls[drawn]
	}
}

// heat turns the gateway's usual share of flows to one address in even periods, and
// to one pair of addresses in odd ones.
func (g *generator) heat() {
	for i := range g.drafts {
		if g.random.Float64() >= gatewayShare {
			continue
		}
		d, period := &g.drafts[i], g.flows[i].Time/int64(hotPeriod)
		calls := g.world.hot[period%hotSpots]
		if period%2 == 0 {
			d.call, d.dst = g.world.calls[calls[g.random.IntN(len(calls))]], 0
		} else {
			d.call, d.src, d.dst = g.world.calls[calls[0]], 0, 0
		}
	}
}

func (g *generator) drift() {
	for i := range g.drafts {
		if c := &g.drafts[i].call; c.drifts {
			g.world.takeOver(c, g.flows[i].Time)
		}
	}
}

func (g *generator) failCheckout() {
	for i := range g.flows {
		if f := &g.flows[i]; g.drafts[i].callee == g.world.checkout && g.world.shape.CheckoutDown.has(f.Time) {
			f.Failed = true
		}
	}
}

// nameJobs moves the calls of jobs with new names to the rows of the life that makes them.
func (g *generator) nameJobs() {
	w := g.world
	for i := range g.drafts {
		d := &g.drafts[i]
		if s := &w.services[d.caller]; s.newNames {
			d.setRows(s.nameOf(w.ringOf(d.src).tenure(d.src, g.flows[i].Time)), w.services[d.callee].name)
		}
	}
}

func (g *generator) chooseSeats() {
	w, drafts := g.world, g.drafts
	for i := range drafts {
		d := &drafts[i]
		if d.relay != 0 && i+1 == len(drafts) {
			d.call = w.calls[d.relay] // There is no room for both.
		} else if d.relay != 0 {
			drafts[i+1].call, g.flows[i+1].Time = w.calls[d.relay], g.flows[i].Time
		}
		from, to := &w.services[d.caller], &w.services[d.callee]
		d.src, d.dst = from.first+below(d.src, from.size), to.first+below(d.dst, to.size)
	}
	for i := range drafts {
		d := &drafts[i]
		d.src, d.dst = w.seats[d.src], w.seats[d.dst]
	}
}

// networkOf returns the network that a probe is in.
func (w *World) networkOf(probe int) int { return probe % w.shape.networks() }

func (g *generator) fillAddresses(network int) {
	w := g.world
	for i := range g.flows {
		d, f := &g.drafts[i], &g.flows[i]
		w.spell(&f.Src, w.endAt(network, d.caller, d.src, f.Time))
		w.spell(&f.Dst, w.endAt(network, d.callee, d.dst, f.Time))
		f.DstPort = d.port
	}
}

func (w *World) endAt(network int, id serviceID, seat uint32, t int64) address {
	switch {
	case id == outside:
		return w.address(outsideRange, seat)
	case id == w.strangers:
		return strangeAddress(mix(uint64(t) ^ uint64(seat)<<40))
	case id >= w.firstOutsider:
		return w.outsiderAddress(id, mix(uint64(t)))
	}
	return w.addressAt(network, seat, t)
}

func (g *generator) count(truth Truth) {
	for i := 0; i < len(g.flows); {
		var digest Digest
		window := hop.Time(g.flows[i].Time).Window()
		for end := int64(window.End()); i < len(g.flows) && g.flows[i].Time < end; i++ {
			digest.count(&g.drafts[i].call, int64(packed.Bit(g.flows[i].Failed)))
		}
		truth.add(window, digest)
	}
}
