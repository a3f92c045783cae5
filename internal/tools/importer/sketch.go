package importer

import (
	"encoding/binary"
	"math"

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
	// These bound the last 32 bits of each end. Unlike bins, they tell a machine's log from any number of others.
	LeastCaller, MostCaller, LeastCallee, MostCallee uint32
	// Networks has the bits of each network that a flow is in, the shared one too.
	Networks uint64
}

// A trace is what a sketch takes of a flow.
type trace struct {
	flow, pair     binRank
	caller, callee uint32
	network        uint64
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
	caller, callee := ends.Src.Addr().As16(), ends.Dst.Addr().As16()
	return trace{
		rankOf(sum, 0, flowBins), rankOf(xxhash.Sum64(append(pair, network...)), flowBins, pairBins),
		binary.BigEndian.Uint32(caller[12:]), binary.BigEndian.Uint32(callee[12:]), 1<<(name&63) | 1<<(name>>6&63) | 1<<(name>>12&63),
	}
}

func (s *sketch) add(t trace) {
	for _, p := range [...]binRank{t.flow, t.pair} {
		s.Bins[p.bin] = max(s.Bins[p.bin], p.rank)
	}
	s.LeastCaller, s.MostCaller = min(s.LeastCaller, t.caller), max(s.MostCaller, t.caller)
	s.LeastCallee, s.MostCallee = min(s.LeastCallee, t.callee), max(s.MostCallee, t.callee)
	s.Networks |= t.network
}

func (s *sketch) lacks(t trace) bool {
	return t.flow.rank > s.Bins[t.flow.bin] || t.pair.rank > s.Bins[t.pair.bin] || t.network&^s.Networks != 0 ||
		t.caller < s.LeastCaller || t.caller > s.MostCaller || t.callee < s.LeastCallee || t.callee > s.MostCallee
}
