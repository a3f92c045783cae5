package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/wire"
)

// maxMoveSlots bounds one plan: the probes that wait and reconnect, and the duplicate
// state that is handed over. It is an eighth of the sources, 2,500 of 20,000.
const maxMoveSlots = wire.Slots / 8

// A spread says which node leads each slot's flows.
type spread struct {
	nodes    []*nodeLoad
	carriers []*carrier
}

type nodeLoad struct {
	id      uint32
	rate    float64       // Flows a second.
	backlog time.Duration // The longest of its logs'.
}

// A carrier is a flow log with a leader.
type carrier struct {
	log              uint16
	node             *nodeLoad
	led              time.Duration
	mayGive, mayTake bool
	slots            []slotRate
	// giver is the log that this one takes from in the plan being made.
	giver *carrier
	taken []uint16
}

type slotRate struct {
	slot uint16
	rate float64
}

func (sp *spread) add(c carrier, node uint32) *carrier {
	i := slices.IndexFunc(sp.nodes, func(n *nodeLoad) bool { return n.id == node })
	if i < 0 {
		i, sp.nodes = len(sp.nodes), append(sp.nodes, &nodeLoad{id: node})
	}
	c.node = sp.nodes[i]
	sp.carriers = append(sp.carriers, &c)
	return &c
}

func (c *carrier) hold(slot uint16, rate float64) {
	c.slots = append(c.slots, slotRate{slot, rate})
	c.node.rate += rate
}

func (sp *spread) mean() (sum float64) {
	for _, n := range sp.nodes {
		sum += n.rate
	}
	return sum / float64(len(sp.nodes))
}

// unevenness returns the flows a second by which the most uneven node is off the mean, or
// 0 if all are near it. Empty says that a node leads no slot at all.
func (sp *spread) unevenness() (off float64, empty bool) {
	mean := sp.mean()
	for _, n := range sp.nodes {
		if n.rate > mean*(1+overShare) || n.rate < mean*(1-underShare) {
			off = max(off, n.rate-mean, mean-n.rate)
		}
		empty = empty || n.rate == 0
	}
	return off, empty
}

// even moves one slot after another from the busiest node to the idlest, and returns the
// moves that this adds up to, and whether they are all that would help. Each brings two nodes
// nearer to each other, so they end.
//
// A node gives from the log that it has led for the least time. After a failover that log's
// probes are reconnecting anyway, and its worker has an index to build.
func (sp *spread) even(id uint64) (moves []SlotMove, whole bool) {
	mean := sp.mean()
	givers := sp.where(func(c *carrier) bool { return c.mayGive && c.node.rate > mean })
	takers := sp.where(func(c *carrier) bool { return c.mayTake && c.node.rate < mean })
	for moved := 0; moved < maxMoveSlots && len(givers) > 0; {
		from := slices.MaxFunc(givers, busier)
		free := slices.DeleteFunc(slices.Clone(takers), func(c *carrier) bool { return c.giver != nil && c.giver != from })
		if to, i := from.offer(free, mean); to != nil {
			from.give(i, to)
			moved++
		} else {
			givers = slices.DeleteFunc(givers, func(c *carrier) bool { return c == from })
		}
	}
	for _, c := range takers {
		if c.giver != nil {
			moves = append(moves, SlotMove{ID: id, From: c.giver.log, To: c.log, Slots: slices.Sorted(slices.Values(c.taken))})
		}
	}
	more := sp.where(func(c *carrier) bool { to, _ := c.offer(takers, mean); return c.mayGive && to != nil })
	return moves, len(moves) == 0 || len(more) == 0
}

func busier(a, b *carrier) int {
	return cmp.Or(cmp.Compare(a.node.rate, b.node.rate), cmp.Compare(b.led, a.led))
}

func (sp *spread) where(keep func(*carrier) bool) []*carrier {
	return slices.DeleteFunc(slices.Clone(sp.carriers), func(c *carrier) bool { return !keep(c) })
}

// offer returns the idlest of the takers, and which of c's slots it should get: the busiest that
// narrows the gap between the two nodes, by half if it turns the gap round, and leaves the giver
// nearer to the mean. The taker is nil if there is no such slot.
func (c *carrier) offer(takers []*carrier, mean float64) (to *carrier, best int) {
	if len(takers) == 0 {
		return nil, 0
	}
	idlest := slices.MinFunc(takers, busier)
	most := min(0.75*(c.node.rate-idlest.node.rate), 2*(c.node.rate-mean))
	for i, s := range c.slots {
		if s.rate <= most && (to == nil || s.rate > c.slots[best].rate) {
			to, best = idlest, i
		}
	}
	return to, best
}

func (c *carrier) give(i int, to *carrier) {
	s := c.slots[i]
	c.slots = slices.Delete(c.slots, i, i+1)
	c.node.rate, to.node.rate = c.node.rate-s.rate, to.node.rate+s.rate
	to.giver, to.taken = c, append(to.taken, s.slot)
}
