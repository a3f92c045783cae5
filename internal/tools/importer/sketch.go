package importer

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

const flowBins, pairBins = 48, 24

// A sketch can prove that a file lacks a flow, and never that it has one. Hashes fall into bins, and
// each bin keeps the rank of its least. Some bins take whole flows, and the others only who called
// whom, which tells another machine's log even if that is far shorter.
type sketch [flowBins + pairBins]uint8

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

func ranksOf(flow *wire.Flow, scope wire.Scope, sum uint64) [2]binRank {
	var room [64]byte
	pair := records.AppendForHash(room[:0], []wire.Flow{{Src: flow.Src, Dst: flow.Dst, DstPort: flow.DstPort}})
	return [...]binRank{rankOf(sum, 0, flowBins), rankOf(xxhash.Sum64(append(pair, scope...)), flowBins, pairBins)}
}

func (s *sketch) add(ranks [2]binRank) {
	for _, p := range ranks {
		s[p.bin] = max(s[p.bin], p.rank)
	}
}

func (s *sketch) lacks(ranks [2]binRank) bool {
	return ranks[0].rank > s[ranks[0].bin] || ranks[1].rank > s[ranks[1].bin]
}
