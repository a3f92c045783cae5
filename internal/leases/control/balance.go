package control

import (
	"cmp"
	"math"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

const (
	// rateMemory is the time constant of a slot's rate. It is long enough that the backlog
	// after a failover adds under a tenth.
	rateMemory = 20 * time.Second
	// idleRate is added to each slot's flows a second, so that a cluster with little
	// traffic spreads its slots by number.
	idleRate = 100

	// A node is uneven when it carries this much more or less than the mean.
	overShare, underShare = 0.10, 0.20
	// patienceFlows is how many flows the most uneven node must have been off by before slots
	// move. Moving makes probes wait and reconnect, so a short failover of a light load is
	// left alone: 30 s in an idle cluster of three, but a third of a second at 1.5M flows a second.
	patienceFlows = 500_000
	// moveSpacing leaves time between plans for closing, which waits during them.
	moveSpacing = 3 * time.Second
	// freshReport is how recently a log must have reported to count as led. An idle one
	// reports once a second.
	freshReport = 1500 * time.Millisecond
)

// A balancer measures the flows that each node leads, and decides when slots should move.
type balancer struct {
	// slots has each slot's flows and the seconds that they came in, both decayed.
	slots [wire.Slots]struct{ flows, seconds float64 }
	// leaders has the newest load of each log, without its flows.
	leaders map[uint16]Load
	efforts map[uint32]*effort // By node.
	// strain is the flows by which the most uneven node has been off, up to Served at.
	strain float64
	at     time.Duration
	// unfinished says that an empty node is still being filled, so the next plan need not wait for strain.
	unfinished bool
}

func (b *balancer) measure(log uint16, load Load, slots *[wire.Slots]uint16) {
	kept := math.Exp(-load.Elapsed.Seconds() / rateMemory.Seconds())
	for slot, owner := range slots {
		if s := &b.slots[slot]; owner == log {
			s.flows, s.seconds = s.flows*kept+float64(load.Flows[uint16(slot)]), s.seconds*kept+load.Elapsed.Seconds()
		}
	}
	if b.leaders == nil {
		b.leaders, b.efforts = map[uint16]Load{}, map[uint32]*effort{}
	}
	if b.efforts[load.Node] == nil {
		b.efforts[load.Node] = new(effort)
	}
	b.efforts[load.Node].add(load)
	load.Flows = nil
	b.leaders[log] = load
}

// rate returns a slot's flows a second. A first few reports count for less, since a probe
// sends a whole second's flows at once.
func (b *balancer) rate(slot int) float64 {
	return idleRate + b.slots[slot].flows/max(b.slots[slot].seconds, rateMemory.Seconds()/5)
}

// plan returns the moves that should begin now, or nil.
func (b *balancer) plan(s *state, logs []logState, now hop.Time) *plan {
	elapsed := s.Uptime - cmp.Or(b.at, s.Uptime)
	b.at = s.Uptime
	spread, ok := b.survey(s, logs, now)
	if !ok || len(s.Moving) > 0 {
		return nil
	}
	b.relieve(spread, elapsed)
	b.weigh(spread)
	off, empty := spread.unevenness()
	if b.strain += off * elapsed.Seconds(); off == 0 {
		b.strain = 0
	}
	if b.strain < patienceFlows && !empty && !b.unfinished || s.Uptime < s.MovedAt+moveSpacing {
		return nil
	}
	moves, whole := spread.even(s.Moves + 1)
	if b.strain, b.unfinished = 0, !whole && (empty || b.unfinished); len(moves) == 0 {
		return nil
	}
	return &plan{Moves: moves, CloseBefore: s.CloseBefore}
}

// survey returns how the flows are spread over the logs that have a leader. It fails while
// a log is changing leaders, since its flows are about to land on some other node.
func (b *balancer) survey(s *state, logs []logState, now hop.Time) (*spread, bool) {
	sp, byNumber := &spread{}, make([]*carrier, len(logs))
	for n := range uint16(len(logs)) {
		l := &logs[n]
		if !s.Active[n] || l.ReportedAt.Add(muteAfter) < now {
			continue
		}
		if l.ReportedAt.Add(freshReport) < now {
			return nil, false
		}
		// A taker must have closed all that may be closed, and the giver will before it gives.
		// Otherwise a source would find a window shut or reopened on arrival.
		r := &l.Report
		closed := r.Closed >= s.CloseBefore && r.Caps.Closed.On(r.Closed) >= s.lateCap().On(s.CloseBefore)
		byNumber[n] = sp.add(carrier{
			log: n, led: b.leaders[n].Led,
			mayGive: closed || r.Hold(s.SkipSilent) >= s.CloseBefore, mayTake: closed && r.Refusing == "" && r.Waiting == "",
		}, b.leaders[n].Node)
		node := byNumber[n].node
		node.backlog = max(node.backlog, b.leaders[n].Backlog)
	}
	for slot, log := range s.Slots {
		if c := byNumber[log]; c != nil {
			c.hold(uint16(slot), b.rate(slot))
		}
	}
	return sp, len(sp.nodes) > 1
}
