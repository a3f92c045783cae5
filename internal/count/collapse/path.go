// Package collapse turns hops into edges. It follows a hop through proxies and
// gateways only as far as a route or a proxy's own hops show the way.
package collapse

import (
	"cmp"
	"encoding/binary"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Via lists the middleboxes between a caller and its callee, in order. It is a
// string, of four bytes a service, so that it can be compared and be a map key.
type Via string

const viaStride = 4

// NewVia lists services.
func NewVia(services ...hop.ServiceID) Via {
	var packed []byte
	for _, s := range services {
		packed = binary.BigEndian.AppendUint32(packed, uint32(s))
	}
	return Via(packed)
}

// Len returns the number of middleboxes.
func (v Via) Len() int { return len(v) / viaStride }

// At returns the i'th middlebox.
func (v Via) At(i int) hop.ServiceID {
	return hop.ServiceID(binary.BigEndian.Uint32([]byte(v[i*viaStride : (i+1)*viaStride])))
}

// From returns the middleboxes from the i'th on.
func (v Via) From(i int) Via { return v[i*viaStride:] }

// Before returns the middleboxes up to the i'th, without it.
func (v Via) Before(i int) Via { return v[:i*viaStride] }

// Contains reports whether s is one of the middleboxes.
func (v Via) Contains(s hop.ServiceID) bool {
	for i := range v.Len() {
		if v.At(i) == s {
			return true
		}
	}
	return false
}

// A Path is where a hop's flows went: in at Entry and Port, which are the hop's
// callee and port, through Via, to Callee.
type Path struct {
	Via Via
	// Target is empty unless a Filter asked for it.
	Target Target
	Callee hop.ServiceID
	Entry  hop.Party
	Port   uint16
	// Unresolved means that Callee is a middlebox, and the evidence ends there.
	Unresolved bool
	// Parked means that a lease source which was passed over may still change the path or its ends.
	Parked bool
	// Kind says which records took the path.
	Kind hop.Kind
}

// Unfollowed returns the path that ends at the hop's own callee. Relays and hops
// to plain services have no other.
func Unfollowed(k hop.Key) Path {
	callee := k.Callee()
	return Path{Callee: callee.Service(), Entry: callee, Port: k.Port(), Unresolved: callee.Middlebox()}
}

// Direct reports whether p is the one path of the flows straight to a plain service.
func (p Path) Direct() bool { return !p.Entry.KeepsPort() && p.Kind == hop.Flow && !p.Parked }

// Hop returns the hop by which caller entered the path.
func (p Path) Hop(caller hop.Party) hop.Key { return hop.NewKey(caller, p.Entry, p.Port) }

// Compare orders paths by callee first.
func (p Path) Compare(q Path) int {
	return cmp.Or(
		cmp.Compare(p.Callee, q.Callee), cmp.Compare(p.Kind, q.Kind), cmp.Compare(p.Via, q.Via), cmp.Compare(p.Entry, q.Entry),
		cmp.Compare(p.Target, q.Target), cmp.Compare(p.Port, q.Port), CompareFlags(p.Unresolved, q.Unresolved), CompareFlags(p.Parked, q.Parked))
}

// CompareFlags sorts false before true.
func CompareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}
