package collapse

import (
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// Evidence is the hops that proxies made in one window. It is immutable, and the
// zero value has none.
type Evidence struct {
	hops    []hop.Key
	byProxy []uint64 // The same keys, rotated so that they sort by caller.
}

// callerBits is the width of the caller, which is the low end of a hop.Key.
var callerBits = bits.Len32(uint32(hop.Key(1<<64 - 1).Caller()))

// NewEvidence keeps hops, in any order, whose callers must be proxies. Hops to
// (unattributed) show nothing, and are left out. It takes over the slice.
func NewEvidence(hops []hop.Key) Evidence {
	hops = slices.DeleteFunc(hops, func(k hop.Key) bool { return k.Callee().Service() == hop.Unattributed })
	slices.Sort(hops)
	e := Evidence{hops: slices.Compact(hops)}
	e.byProxy = make([]uint64, len(e.hops))
	for i, k := range e.hops {
		e.byProxy[i] = bits.RotateLeft64(uint64(k), -callerBits)
	}
	slices.Sort(e.byProxy)
	return e
}

// Hops returns the hops in order. The caller must not change them.
func (e Evidence) Hops() []hop.Key { return e.hops }

// backend returns where a proxy's hops went, if that is exactly one service. The
// port is 0 unless they agree on it. A service met in several roles gets the highest.
func (e Evidence) backend(proxy hop.Party) (to door, ok bool) {
	first, _ := slices.BinarySearch(e.byProxy, bits.RotateLeft64(uint64(proxy), -callerBits))
	for _, rotated := range e.byProxy[first:] {
		k := hop.Key(bits.RotateLeft64(rotated, callerBits))
		switch {
		case k.Caller() != proxy:
			return to, ok
		case !ok:
			to, ok = door{k.Callee(), k.Port()}, true
		case k.Callee().Service() != to.party.Service():
			return door{}, false
		case k.Port() != to.port:
			to = door{k.Callee(), 0}
		default:
			to.party = k.Callee()
		}
	}
	return to, ok
}

// into returns the hops whose callee is s.
func (e Evidence) into(s hop.ServiceID) []hop.Key {
	r := serviceKeys(s)
	first, _ := slices.BinarySearch(e.hops, r.First)
	end := first
	for end < len(e.hops) && e.hops[end] <= r.Last {
		end++
	}
	return e.hops[first:end]
}
