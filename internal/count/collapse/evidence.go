package collapse

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// Evidence is the hops that proxies made in one window. It is immutable, and the
// zero value has none.
type Evidence struct {
	hops    keySet
	byProxy keySet // The same keys, rotated so that they sort by caller.
	// sole has a key from each proxy whose hops all go to one service, to that service. Amid
	// late leases a service has ghost hops from hundreds of proxies, and is the backend of few.
	sole     keySet
	backends Sieve // Of the callees in sole.
	// blind has the hops to (unattributed), apart from the others. They show nothing, unless they may yet get a callee.
	blind keySet
}

// callerBits is the width of the caller, which is the low end of a hop.Key.
var callerBits = bits.Len32(uint32(hop.Key(1<<64 - 1).Caller()))

// callerFirst returns a key rotated to sort by caller, and keyOf undoes that.
func callerFirst(k hop.Key) hop.Key { return hop.Key(bits.RotateLeft64(uint64(k), -callerBits)) }
func keyOf(rotated hop.Key) hop.Key { return hop.Key(bits.RotateLeft64(uint64(rotated), callerBits)) }

// madeBy holds the rotated keys of a proxy's hops.
func madeBy(proxy hop.Party) KeyRange {
	return KeyRange{callerFirst(hop.Key(proxy)), callerFirst(hop.Key(proxy)) | AllKeys.Last>>callerBits}
}

// NewEvidence keeps hops, in any order, whose callers must be proxies. It takes over the slice.
func NewEvidence(hops []hop.Key) Evidence {
	slices.Sort(hops)
	return Evidence{}.Flip(slices.Compact(hops))
}

// Flip returns e with the sorted hops added where it lacks them, and taken out where it has
// them. Over many calls that costs their number, not e's. It takes over the slice.
func (e Evidence) Flip(hops []hop.Key) Evidence {
	var blind []hop.Key
	hops = slices.DeleteFunc(hops, func(k hop.Key) bool {
		if k.Callee().Service() != hop.Unattributed {
			return false
		}
		blind = append(blind, k)
		return true
	})
	if len(blind) > 0 {
		slices.Sort(blind)
		e.blind = e.blind.flip(blind)
	}
	if len(hops) == 0 {
		return e
	}
	rotated := make([]hop.Key, len(hops))
	for i, k := range hops {
		rotated[i] = callerFirst(k)
	}
	slices.Sort(rotated)
	after := Evidence{e.hops.flip(hops), e.byProxy.flip(rotated), e.sole, e.backends, e.blind}
	var changed []hop.Key
	for len(rotated) > 0 {
		proxy := keyOf(rotated[0]).Caller()
		rotated = rotated[madeBy(proxy).Leading(rotated):]
		if was, is := e.appendSole(nil, proxy), after.appendSole(nil, proxy); !slices.Equal(was, is) {
			changed = append(append(changed, was...), is...)
		}
	}
	if len(changed) > 0 {
		slices.Sort(changed)
		after.sole = e.sole.flip(changed)
		for _, k := range changed {
			after.backends.Add(k.Callee().Service())
		}
	}
	return after
}

// appendSole appends a proxy's key in sole, if it should have one.
// It serves windows of either rules, so lookups count if the proxy has no other hops.
func (e Evidence) appendSole(dst []hop.Key, proxy hop.Party) []hop.Key {
	d := e.destination(proxy, nil, false)
	if d.hops == 0 {
		d = e.destination(proxy, nil, true)
	}
	if d.single() {
		return append(dst, hop.NewKey(proxy, hop.NewParty(d.Party.Service(), hop.Plain), 0))
	}
	return dst
}

// Hops yields the hops in order.
func (e Evidence) Hops() iter.Seq[hop.Key] { return e.hops.in(AllKeys) }

// Unused reports whether e has never had a hop.
func (e Evidence) Unused() bool { return len(e.hops) == 0 }

// A destination is where some hops of a proxy went.
type destination struct {
	// The port is 0 unless the hops agree on it. A service met in several roles is a gateway
	// before a proxy, and a proxy before a virtual IP.
	Endpoint
	hops    int
	several bool // They went to more than one service.
	spread  bool // They went to one service in more than one region.
	// lookups says that those count too.
	lookups bool
}

// add takes the next of the proxy's hops, in order. Regions, unless nil, says which ids are one service in several regions.
// Their middleboxes stay apart, since each has its own region's routes.
func (d *destination) add(k hop.Key, regions *lease.Table) {
	if k.Lookup() && !d.lookups {
		return
	}
	k = k.Counted()
	switch d.hops++; {
	case d.hops == 1:
		d.Endpoint = Endpoint{k.Callee(), k.Port()}
	case k.Callee().Service() != d.Party.Service():
		both, same := regions.OneService(d.Party.Service(), k.Callee().Service())
		d.several, d.spread = d.several || !same || d.Party.Middlebox() || k.Callee().Middlebox(), true
		if d.Port = 0; both == k.Callee().Service() {
			d.Party = k.Callee()
		}
	case d.spread && k.Callee().Middlebox():
		d.several = true
	default:
		if k.Port() != d.Port {
			d.Port = 0
		}
		if k.Callee().Middlebox() || !d.Party.Middlebox() {
			d.Party = k.Callee()
		}
	}
}

// single reports whether the hops went to exactly one service.
func (d *destination) single() bool { return d.hops > 0 && !d.several }

// destination returns where all of a proxy's hops went.
func (e Evidence) destination(proxy hop.Party, regions *lease.Table, lookups bool) destination {
	d := destination{lookups: lookups}
	for rotated := range e.byProxy.in(madeBy(proxy)) {
		if d.add(keyOf(rotated), regions); d.several {
			break
		}
	}
	return d
}

// appendFollowedTo appends a hop from each proxy that may have no other backend than a service. Sole knows nothing of regions.
func (e Evidence) appendFollowedTo(dst []hop.Key, s hop.ServiceID, regions *lease.Table) []hop.Key {
	among := e.sole
	if regions.HasCopies() {
		among = e.hops
	} else if !e.backends.MayHave(s) {
		return dst
	}
	for k := range among.in(ServiceKeys(s)) {
		dst = append(dst, k)
	}
	return dst
}
