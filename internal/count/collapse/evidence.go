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
	mixed   bool
}

// callerBits is the width of the caller, which is the low end of a hop.Key.
var callerBits = bits.Len32(uint32(hop.Key(1<<64 - 1).Caller()))

// callerFirst returns a key rotated to sort by caller, and keyOf undoes that.
func callerFirst(k hop.Key) uint64 { return bits.RotateLeft64(uint64(k), -callerBits) }
func keyOf(rotated uint64) hop.Key { return hop.Key(bits.RotateLeft64(rotated, callerBits)) }

// madeBy returns where a proxy's hops start and end in a sorted list of rotated keys.
func madeBy(rotated []uint64, proxy hop.Party) (first, end int) {
	first, _ = slices.BinarySearch(rotated, callerFirst(hop.Key(proxy)))
	end = first
	for end < len(rotated) && keyOf(rotated[end]).Caller() == proxy {
		end++
	}
	return first, end
}

// NewEvidence keeps hops, in any order, whose callers must be proxies. Hops to
// (unattributed) show nothing, and are left out. It takes over the slice.
func NewEvidence(hops []hop.Key) Evidence {
	hops = slices.DeleteFunc(hops, func(k hop.Key) bool { return k.Callee().Service() == hop.Unattributed })
	slices.Sort(hops)
	e := Evidence{hops: slices.Compact(hops)}
	e.byProxy = make([]uint64, len(e.hops))
	for i, k := range e.hops {
		e.byProxy[i] = callerFirst(k)
	}
	slices.Sort(e.byProxy)
	for i := 1; i < len(e.byProxy); i++ {
		e.mixed = e.mixed || keyOf(e.byProxy[i]).Caller() == keyOf(e.byProxy[i-1]).Caller()
	}
	return e
}

// Hops returns the hops in order. The caller must not change them.
func (e Evidence) Hops() []hop.Key { return e.hops }

// Mixed reports whether any proxy made more than one hop. If none did, Habits change nothing.
func (e Evidence) Mixed() bool { return e.mixed }

// of returns one proxy's hops, rotated.
func (e Evidence) of(proxy hop.Party) []uint64 {
	first, end := madeBy(e.byProxy, proxy)
	return e.byProxy[first:end]
}

// backend returns where some hops of a proxy went, if that is exactly one service. The
// port is 0 unless they agree on it. A service met in several roles gets the highest.
func backend(hops []uint64) (to door, ok bool) {
	for _, rotated := range hops {
		switch k := keyOf(rotated); {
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
	r := ServiceKeys(s)
	first, _ := slices.BinarySearch(e.hops, r.First)
	end := first
	for end < len(e.hops) && e.hops[end] <= r.Last {
		end++
	}
	return e.hops[first:end]
}
