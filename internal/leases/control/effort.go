package control

import (
	"math"
	"time"
)

const (
	// busyRate is the flows a second a node above which CPU time says more than noise and idling do.
	busyRate = 300_000
	// maxTilt bounds how far CPU time takes a node from an even share of the flows. Disk, memory
	// and connections go with the flows, so a quick node must not be given all that it could count.
	maxTilt = 0.3
)

// An effort is what one node has spent on the flows that it led. Its sums decay like a slot's.
type effort struct {
	cpu, flows, seconds float64
	// spent is the process's CPU time at its uptime at.
	spent, at time.Duration
}

func (e *effort) add(load Load) {
	if elapsed := load.Uptime - e.at; e.at == 0 || elapsed < 0 || elapsed > muteAfter {
		*e = effort{}
	} else {
		kept := math.Exp(-elapsed.Seconds() / rateMemory.Seconds())
		e.cpu, e.flows, e.seconds = e.cpu*kept+(load.CPU-e.spent).Seconds(), e.flows*kept, e.seconds*kept+elapsed.Seconds()
		for _, flows := range load.Flows {
			e.flows += float64(flows)
		}
	}
	e.spent, e.at = load.CPU, load.Uptime
}

func (e *effort) measured() bool { return e.seconds > rateMemory.Seconds()/2 }

// weigh adds to each node's rate the CPU that it spends beyond what its flows cost elsewhere,
// in flows. That is its shards, its copies and questions, and a slow processor.
func (b *balancer) weigh(sp *spread) {
	var cpu, flows float64
	for _, n := range sp.nodes {
		if e := b.efforts[n.id]; e.measured() {
			cpu, flows = cpu+e.cpu/e.seconds, flows+e.flows/e.seconds
		}
	}
	if cpu == 0 || flows < busyRate*float64(len(sp.nodes)) {
		return
	}
	most := maxTilt * sp.mean()
	for _, n := range sp.nodes {
		if e := b.efforts[n.id]; e.measured() && n.rate > 0 {
			n.rate += min(max((e.cpu*flows/cpu-e.flows)/e.seconds, -most), most)
		}
	}
}
