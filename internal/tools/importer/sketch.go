package importer

import (
	"cmp"
	"encoding/binary"
	"math"
	"net/netip"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

const flowBins, pairBins = 48, 24

// A sketch can prove that a file lacks a flow, and never that it has one. Hashes fall into bins, and
// each bin keeps the rank of its least. Some bins take whole flows, and the others only who called
// whom, which tells another machine's log even if that is far shorter.
type sketch struct {
	Bins [flowBins + pairBins]uint8
	// Unlike bins, these tell a machine's log from any number of others.
	Callers, Callees cover
	// These bound the source ports. They take in all if a flow has none.
	LeastPort, MostPort uint16
	// Networks has the bits of each network that a flow is in, the shared one too.
	Networks uint64
}

// A trace is what a sketch takes of a flow.
type trace struct {
	flow, pair     binRank
	caller, callee netip.Addr
	network        uint64
	// port is the source port, or 0 if that may be any.
	port uint16
}

// A binRank is a bin, and a rank that is the higher the less the hash is.
type binRank struct {
	bin  uint64
	rank uint8
}

// rankOf gives eight ranks to each halving. Clusters keep them, so this may not change.
func rankOf(sum, firstBin, bins uint64) binRank {
	const ofLargest = (1023+31)<<3 | 7
	return binRank{firstBin + sum&math.MaxUint32%bins, uint8(min(math.MaxUint8, 1+ofLargest-math.Float64bits(float64(sum>>32|1))>>49))}
}

func traceOf(flow *wire.Flow, network string, sum uint64) trace {
	var room [64]byte
	pair := records.AppendForHash(room[:0], []wire.Flow{{Src: flow.Src, Dst: flow.Dst, DstPort: flow.DstPort}})
	ends, name := flow.API(), xxhash.Sum64String(network)
	return trace{
		rankOf(sum, 0, flowBins), rankOf(xxhash.Sum64(append(pair, network...)), flowBins, pairBins),
		ends.Src.Addr(), ends.Dst.Addr(), 1<<(name&63) | 1<<(name>>6&63) | 1<<(name>>12&63), flow.SrcPort,
	}
}

func (s *sketch) add(t trace) {
	for _, p := range [...]binRank{t.flow, t.pair} {
		s.Bins[p.bin] = max(s.Bins[p.bin], p.rank)
	}
	s.Callers.add(t.caller)
	s.Callees.add(t.callee)
	s.Networks |= t.network
	least := max(t.port, 1)
	s.LeastPort, s.MostPort = min(cmp.Or(s.LeastPort, least), least), max(s.MostPort, cmp.Or(t.port, math.MaxUint16))
}

func (s *sketch) lacks(t trace) bool {
	return t.flow.rank > s.Bins[t.flow.bin] || t.pair.rank > s.Bins[t.pair.bin] || t.network&^s.Networks != 0 ||
		!s.Callers.has(t.caller) || !s.Callees.has(t.callee) || t.port != 0 && (t.port < s.LeastPort || t.port > s.MostPort)
}

// rangesPerFamily keeps a network's pods apart from its machines, and leaves a mark's name within its limit.
const rangesPerFamily = 3

// A cover has a few ranges for IPv4 and for IPv6, which take in the last 32 bits of every address that was added.
type cover [2]struct {
	Used   uint8
	Ranges [rangesPerFamily]bounds // Ascending
}

type bounds struct{ Least, Most uint32 }

func familyAndBits(a netip.Addr) (family int, bits uint32) {
	if !a.Unmap().Is4() {
		family = 1
	}
	all := a.As16()
	return family, binary.BigEndian.Uint32(all[12:])
}

func (c *cover) has(a netip.Addr) bool {
	family, bits := familyAndBits(a)
	for i, r := range &c[family].Ranges {
		if i < int(c[family].Used) && r.Least <= bits && bits <= r.Most {
			return true
		}
	}
	return false
}

// add gives a new address a range of its own, and then closes the least gap if there are too many.
func (c *cover) add(a netip.Addr) {
	if c.has(a) {
		return
	}
	family, bits := familyAndBits(a)
	var room [rangesPerFamily + 1]bounds
	all := append(append(room[:0], c[family].Ranges[:c[family].Used]...), bounds{bits, bits})
	for i := len(all) - 1; i > 0 && bits < all[i-1].Least; i-- {
		all[i-1], all[i] = all[i], all[i-1]
	}
	if len(all) > rangesPerFamily {
		at := 1
		for i := 2; i < len(all); i++ {
			if all[i].Least-all[i-1].Most < all[at].Least-all[at-1].Most {
				at = i
			}
		}
		all[at-1].Most = all[at].Most
		all = slices.Delete(all, at, at+1)
	}
	c[family].Used = uint8(copy(c[family].Ranges[:], all))
}
