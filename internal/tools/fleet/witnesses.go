package fleet

import (
	"slices"

	"github.com/leasemap/leasemap/wire"
)

// witnesses returns those of a source's kth batch, in order: a share of the flows that the next
// probe of its network reports for the same time. The last probe has none. It overwrites the
// generator's flows.
func (g *generator) witnesses(p *Plan, s schedule, k int) (seen []wire.Flow) {
	next := s.number + g.world.shape.networks()
	if p.Witnesses == 0 || next >= p.ordinaryProbes() {
		return nil
	}
	other := p.schedule(next)
	if k >= other.batches {
		return nil
	}
	flows := g.generate(uint64(next), other.due(k-1).UnixNano(), other.due(k).UnixNano(), other.size, Truth{})
	from, until := s.due(k-1).UnixNano(), s.due(k).UnixNano()
	seen = slices.Grow(seen, int(1.25*p.Witnesses*float64(len(flows))))
	for _, f := range flows {
		if f.Witness = true; from <= f.Time && f.Time < until && g.random.Float64() < p.Witnesses {
			seen = append(seen, f)
		}
	}
	return seen
}
