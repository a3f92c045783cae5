package control

import (
	"math"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/health"
)

const (
	// busyRate is the flows a second a node above which CPU time says more than noise and idling do.
	busyRate = 300_000
	// maxTilt bounds how far CPU time takes a node from an even share of the flows. Disk, memory
	// and connections go with the flows, so a quick node must not be given all that it could count.
	maxTilt = 0.3
	// maxRelief is the most of its even share that a node is spared for being behind. It keeps
	// the rest, since the others may have little to spare, and its recovery shows only under load.
	maxRelief = 0.875
)

// An effort is what one node has spent on the flows that it led. Its sums decay like a slot's.
type effort struct {
	cpu, flows, seconds float64
	// spent is the process's CPU time at its uptime at.
	spent, at time.Duration
	// relief is the part of an even share that it is spared. CPU time can't tell that, since
	// a node that gets no CPU spends none.
	relief float64
}

func (e *effort) add(load Load) {
	if elapsed := load.Uptime - e.at; e.at == 0 || elapsed < 0 || elapsed > muteAfter {
		*e = effort{relief: e.relief}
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

// relieve spares a node more for as long as its counts wait much longer than another's, and
// gives it its flows back ten times as slowly.
func (b *balancer) relieve(sp *spread, elapsed time.Duration) {
	step := elapsed.Seconds() / rateMemory.Seconds()
	for _, n := range sp.nodes {
		e := b.efforts[n.id]
		if slices.ContainsFunc(sp.nodes, func(other *nodeLoad) bool { return health.MuchWorse(n.backlog, other.backlog) }) {
			e.relief = min(e.relief+2*step, maxRelief)
		} else {
			e.relief = max(e.relief-step/5, 0)
		}
	}
}

// weigh adds to each node's rate its relief, and the CPU that it spends beyond what its flows cost
// elsewhere, both in flows. That CPU is for its shards, its copies and questions, and a slow processor.
func (b *balancer) weigh(sp *spread) {
	var cpu, flows float64
	for _, n := range sp.nodes {
		if e := b.efforts[n.id]; e.measured() {
			cpu, flows = cpu+e.cpu/e.seconds, flows+e.flows/e.seconds
		}
	}
	nodes, mean := float64(len(sp.nodes)), sp.mean()
	for _, n := range sp.nodes {
		e := b.efforts[n.id]
		if e.measured() && n.rate > 0 && cpu > 0 && flows >= busyRate*nodes {
			n.rate += (1 - e.relief) * min(max((e.cpu*flows/cpu-e.flows)/e.seconds, -maxTilt*mean), maxTilt*mean)
		}
		n.rate += e.relief * mean * nodes / (nodes - 1) // What is added raises the mean too.
	}
}
