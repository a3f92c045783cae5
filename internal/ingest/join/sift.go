package join

import (
	"slices"

	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// sieveBits gives a sieve 128 KB. With 10,000 changed addresses, it passes 1% of the others.
const sieveBits = 20

// A sieve passes some addresses, and few others.
type sieve [1 << sieveBits / 64]uint64

func (s *sieve) add(a slot) {
	bit := a.hash() >> (32 - sieveBits)
	s[bit/64] |= 1 << (bit % 64)
}

// passes returns 1 or 0.
func (s *sieve) passes(a slot) uint64 {
	bit := a.hash() >> (32 - sieveBits)
	return s[bit/64] >> (bit % 64) & 1
}

// sift appends the open batch's flows that have an end which passes.
func (s *sieve) sift(flows []flow, c *wire.Columns, wide *wideAddrs) []flow {
	times, ports := c.Times(), c.DstPorts()
	if srcs, dsts, ok := c.IPv4(); ok {
		for i, dst := range dsts[:len(srcs)] {
			if s.passes(slot(srcs[i]))|s.passes(slot(dst)) != 0 {
				flows = append(flows, flow{})
				flows[len(flows)-1].set(times[i], srcs[i], dst, ports[i])
			}
		}
		return flows
	}
	srcs, dsts := c.Srcs(), c.Dsts()
	for i := range srcs {
		if s.passes(identify(&srcs[i]))|s.passes(identify(&dsts[i])) != 0 {
			flows = append(flows, flow{})
			wide.fill(&flows[len(flows)-1], times[i], &srcs[i], &dsts[i], ports[i])
		}
	}
	return flows
}

// Indexed reports whether the block has an index.
func (j *Joiner) Indexed(b Block) bool { return j.index(b) != nil }

// Sift is Move that neither uses an index nor makes one. It reads the whole block, but
// joins only the flows that may have a changed address.
func (j *Joiner) Sift(t *Tally, b Block, from lease.Position) error {
	if !j.findChanged(b, from) {
		return j.owners.err
	}
	s := new(sieve)
	for _, id := range j.changed {
		s.add(identify(&j.diff.find(id).addr))
	}
	var flows []flow
	j.wide = j.wide[:0]
	err := j.read(b.Read, func(batch *wire.Batch, p Period) bool {
		j.open(batch, p)
		if flows = s.sift(flows, &j.columns, &j.wide); len(flows) >= chunkFlows {
			j.moveSifted(t, flows, from)
			flows, j.wide = flows[:0], j.wide[:0]
		}
		return true
	})
	if err != nil {
		return err
	}
	j.moveSifted(t, flows, from)
	return j.owners.err
}

func (j *Joiner) moveSifted(t *Tally, flows []flow, from lease.Position) {
	for chunk := range slices.Chunk(flows, chunkFlows) {
		j.owners.reserve(2 * chunkFlows)
		j.diff.update(j.owners, from, j.settled) // The addresses may have new ids.
		j.owners.resolve(chunk, source, j.wide)
		j.owners.resolve(chunk, destination, j.wide)
		j.correctChunk(t, chunk)
	}
}
