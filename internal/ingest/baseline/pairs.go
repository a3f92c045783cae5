package baseline

import (
	"cmp"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// maxPairs bounds the table at 160 MB. A Kestrel redeploy has a seventh as many, or over half
// if the gateway moves. The strays of further ones count as missed.
const maxPairs = 3 << 20

// A pairKey is a caller, the callee that its flows led to, and the service that it sent them to:
// the callee, or a middlebox. Each such entry is judged apart, since a service that calls through
// a proxy may have a ghost that calls directly.
type pairKey struct{ callee, caller, entry hop.ServiceID }

func (k pairKey) compare(other pairKey) int {
	if a, b := endsOf(k.caller, k.callee), endsOf(other.caller, other.callee); a != b {
		return cmp.Compare(a, b)
	}
	return cmp.Compare(k.entry, other.entry)
}

func endsOf(caller, callee hop.ServiceID) uint64 { return uint64(callee)<<32 | uint64(caller) }

// A pair is the evidence on the strays of one pairKey.
type pair struct {
	pairKey
	// last is the interval of its newest stray, and zero in an empty place.
	last interval
	// explained counts the strays that had a suspect at either end, and suspect is the last of those.
	explained uint32
	suspect   tenantID
	// earlier has the bits of the suspects before the last.
	earlier tenantBits
	// inquiry is one more than its place in the judge's inquiries, or zero if it has none.
	inquiry uint32
	// published is its last record's value, or changed if it waits to be published.
	published uint32
}

// A pairTable is open-addressed. All entries of a caller and callee have one home.
type pairTable struct {
	places []pair
	n      int
}

func (t *pairTable) home(k pairKey) uint32 {
	return uint32(mix(endsOf(k.caller, k.callee)) >> 32 * uint64(len(t.places)) >> 32)
}

func (t *pairTable) next(at uint32) uint32 { return (at + 1) & uint32(len(t.places)-1) }

// findFrom returns a key's place, or the empty one that it would get.
func (t *pairTable) findFrom(at uint32, k pairKey) *pair {
	for ; ; at = t.next(at) {
		if p := &t.places[at]; p.pairKey == k || p.last == 0 {
			return p
		}
	}
}

func (t *pairTable) find(k pairKey) *pair { return t.findFrom(t.home(k), k) }

// fit gives the table room for so many more, up to maxPairs, and lets it shrink. It may move them all.
func (t *pairTable) fit(more int) {
	size, want := max(len(t.places), 64), min(t.n+more, maxPairs)
	for want > size/4*3 {
		size *= 2
	}
	for size > 16*max(want, chunk) {
		size /= 2
	}
	if old := t.places; size != len(old) {
		t.places = platform.MakeTable[pair](size)
		for i := range old {
			if p := &old[i]; p.last != 0 {
				*t.find(p.pairKey) = *p
			}
		}
	}
}

// sweep shows keep each pair once, and deletes those that it turns down.
func (t *pairTable) sweep(keep func(*pair) bool) {
	var start uint32
	for t.places[start].last != 0 {
		start++
	}
	gap := false // This run of full places has had a deletion, which may hide the rest from find.
	for at := t.next(start); at != start; at = t.next(at) {
		switch p := &t.places[at]; {
		case p.last == 0:
			gap = false
		case !keep(p):
			*p, t.n, gap = pair{}, t.n-1, true
		case gap:
			moved := *p
			*p = pair{}
			*t.find(moved.pairKey) = moved
		}
	}
}
