// Package baseline tells a new caller from a ghost before its window settles.
//
// An address that has changed hands stops acting like its old tenant: most of its flows
// fall on hops that its supposed owner never had. So each flow log sorts its flows by
// whether their hop is [Usual], and writes [Notes]: a sample of the usual flows, and all of
// the others, the strays. One [Judge] sums the notes of all logs, since an address's flows
// may be in any of them.
//
// None of this is stored or replicated, and no count depends on it.
package baseline

import (
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

const (
	// filterBits for each hop let about one stray in 400 pass as usual.
	filterBits = 20
	// samplesPerSecond is how many usual flows of the mean address are noted. That shows it to
	// be in character within a few seconds. Below allFlows a second, all are noted.
	samplesPerSecond = 2.5
	allFlows         = 20_000
	// maxStrays is how many strays a second the judge is sent. A Kestrel redeploy has a twentieth
	// as many, or two thirds if the gateway moves. Beyond that they are sampled, and count as missed.
	// While the fleet is restless no ghost is named anyway, and each stray costs ten times as much.
	maxStrays, restlessStrays = 3_000_000, 150_000
	// usefulFor is how far past its own time a Usual still describes the fleet.
	usefulFor = 15 * time.Minute
)

// Usual is the hops of recent settled windows, and how to take notes against them. It is immutable.
type Usual struct {
	// Before is the end of those windows.
	Before hop.Time
	// Version is a hash of what it was made from.
	Version uint64
	// Filter is a Bloom filter, with all of a hop's bits in one word.
	Filter []byte
	// One in Every usual flows is noted, and strays up to StrayShare of all flows, or RestlessShare.
	Every                     int
	StrayShare, RestlessShare float64
}

// NewUsual describes a fleet with so many addresses, which had rate flows a second on hops.
func NewUsual(hops []hop.Key, before hop.Time, rate float64, addresses int) *Usual {
	u := &Usual{
		Before: before, Filter: make([]byte, (len(hops)*filterBits/64+64)*8),
		Every:      max(1, int(math.Round(min(2*rate/float64(max(1, addresses))/samplesPerSecond, rate/allFlows)))),
		StrayShare: maxStrays / max(rate, maxStrays), RestlessShare: restlessStrays / max(rate, restlessStrays),
	}
	u.Version = mix(uint64(before)) + uint64(u.Every)
	for _, k := range hops {
		u.Version += mix(uint64(k))
		h := mix(uint64(k))
		word := u.Filter[placeOf(h, u.Filter):]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|maskOf(h))
	}
	return u
}

const golden = 0x9E3779B97F4A7C15

func mix(x uint64) uint64 {
	high, low := bits.Mul64(x^0xC2B2AE3D27D4EB4F, golden)
	return high ^ low
}

// A hop's hash gives its word by the high 32 bits, and its mask by some below those.
func placeOf(h uint64, filter []byte) uint64 { return h >> 32 * uint64(len(filter)) >> 32 &^ 7 }

func maskOf(h uint64) uint64 { return bits.RotateLeft64(patterns[uint8(h>>8)], int(h>>16)) }

// patterns have four bits each. Turning one is quicker than setting four.
var patterns = func() (all [256]uint64) {
	for i := range all {
		for h := mix(uint64(i)); bits.OnesCount64(all[i]) < 4; h = mix(h) {
			all[i] |= 1 << (h % 64)
		}
	}
	return all
}()

// Strays returns the places of those among up to 256 hops that are not usual, in the memory of places.
func (u *Usual) Strays(places *[256]uint8, hops []hop.Key) []uint8 {
	var words [len(places)]uint32
	var masks [len(places)]uint64
	filter, n := u.Filter, 0
	for i, k := range hops {
		h := mix(uint64(k))
		words[uint8(i)], masks[uint8(i)] = uint32(placeOf(h, filter)), maskOf(h)
	}
	platform.Prefetch(filter, words[:len(hops)])
	for i, at := range words[:len(hops)] {
		places[uint8(n)] = uint8(i)
		if at := int(at); masks[i]&^binary.LittleEndian.Uint64(filter[at:at+8:at+8]) != 0 {
			n++
		}
	}
	return places[:n]
}

// Restless returns u for a fleet whose calls change too fast for ghosts to be named.
func (u *Usual) Restless() *Usual {
	restless := *u
	restless.StrayShare = u.RestlessShare
	return &restless
}

// Covers reports whether flows of a time can be judged by u. A fast replay outruns it.
func (u *Usual) Covers(t hop.Time) bool { return t <= u.Before.Add(usefulFor) }
