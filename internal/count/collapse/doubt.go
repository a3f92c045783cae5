package collapse

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// Doubt is what a lease source that was passed over leaves unknown of one window's middleboxes. A path
// that reaches one of those is Parked. Nil leaves nothing unknown.
type Doubt struct {
	// Hops has those that proxies made on the window's other shelves. Any may be a previous tenant's, so
	// such a proxy is followed on the ones that are among its RecentBackends, if it has kept to any.
	Hops           []Evidence
	RecentBackends *RecentBackends
	// Owned reports whether such a source has leased or routed a middlebox.
	Owned func(hop.ServiceID) bool
	// Sealed says that the window's hops are out of reach, so only routes show a way for sure.
	Sealed bool
}

// hasHopsOf reports whether a proxy has a hop on another shelf.
func (d *Doubt) hasHopsOf(proxy hop.Party) bool {
	return d != nil && slices.ContainsFunc(d.Hops, func(e Evidence) bool { return e.destination(proxy, nil, false).hops > 0 })
}

// doubts reports whether the way on from an endpoint may change.
func (f *Forwarding) doubts(at Endpoint) bool {
	d := f.Doubt
	return d != nil && (d.Owned(at.Party.Service()) || at.Party.Role() == hop.Proxy && !f.onlyRouted(at.Party) && (d.Sealed || d.hasHopsOf(at.Party) || d.hasBlindHopOf(at.Party)))
}

func (d *Doubt) hasBlindHopOf(proxy hop.Party) bool {
	k := hop.NewKey(proxy, hop.NewParty(hop.Unattributed, hop.Plain), 0)
	return slices.ContainsFunc(d.Hops, func(e Evidence) bool { return e.blind.has(k) })
}

// Add takes the evidence of another shelf.
func (d *Doubt) Add(e Evidence) {
	if len(e.hops)+len(e.blind) > 0 {
		d.Hops = append(d.Hops, e)
	}
}

// doubtedDestination returns where a proxy is followed to that has hops on other shelves.
func (f *Forwarding) doubtedDestination(proxy hop.Party) destination {
	usual, all := destination{lookups: f.LooseProxies}, destination{lookups: f.LooseProxies}
	for i, e := range append([]Evidence{f.Evidence}, f.Doubt.Hops...) {
		fixed := i == 0 && f.RecentBackends == nil
		for rotated := range e.byProxy.in(madeBy(proxy)) {
			if all.add(keyOf(rotated), f.Leases); fixed || f.Doubt.RecentBackends.has(rotated) {
				usual.add(keyOf(rotated), f.Leases)
			}
			if usual.several {
				return usual
			}
		}
	}
	if usual.hops > 0 {
		return usual
	}
	return all
}

// appendInto appends a hop from each proxy that the doubt may lead to a service.
func (d *Doubt) appendInto(dst []hop.Key, s hop.ServiceID, regions *lease.Table) []hop.Key {
	if d == nil {
		return dst
	}
	dst = append(dst, d.RecentBackends.into(s)...)
	for _, e := range d.Hops {
		dst = e.appendFollowedTo(dst, s, regions)
	}
	return dst
}

func (h *RecentBackends) has(rotated hop.Key) bool {
	if h == nil {
		return false
	}
	_, found := slices.BinarySearch(h.byProxy, rotated)
	return found
}

// Evidence returns all the recent backends as if one window had them.
func (h *RecentBackends) Evidence() Evidence {
	if h == nil {
		return Evidence{}
	}
	h.evidence.Do(func() {
		hops := make([]hop.Key, len(h.byProxy))
		for i, rotated := range h.byProxy {
			hops[i] = keyOf(rotated)
		}
		h.evidence.Evidence = NewEvidence(hops)
	})
	return h.evidence.Evidence
}
