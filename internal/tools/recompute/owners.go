package recompute

import (
	"math"
	"net/netip"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
)

// A place is what a lease is on: a prefix in a network. An address is the longest
// prefix, and the network that everybody shares has no name.
type place struct {
	network string
	prefix  netip.Prefix
}

// placeOf returns the place that a request with that scope means by a prefix.
func placeOf(scope api.Scope, prefix netip.Prefix) place {
	prefix = canonical(prefix)
	if inside(prefix, scope.Local) {
		return place{scope.Network, prefix}
	}
	return place{"", prefix}
}

// inside reports whether the ranges, between them, hold every address of p.
func inside(p netip.Prefix, ranges []netip.Prefix) bool {
	partly := false
	for _, r := range ranges {
		r = canonical(r)
		if r.Bits() <= p.Bits() && r.Contains(p.Addr()) {
			return true
		}
		partly = partly || r.Overlaps(p)
	}
	if !partly {
		return false
	}
	upperBytes := p.Addr().AsSlice()
	upperBytes[p.Bits()/8] |= 0x80 >> (p.Bits() % 8)
	upper, _ := netip.AddrFromSlice(upperBytes)
	return inside(netip.PrefixFrom(p.Addr(), p.Bits()+1), ranges) && inside(netip.PrefixFrom(upper, p.Bits()+1), ranges)
}

// canonical writes IPv4-mapped prefixes as IPv4, so that no IPv6 prefix covers them.
func canonical(p netip.Prefix) netip.Prefix {
	const mappedBits = 96
	if p.Addr().Is4In6() && p.Bits() >= mappedBits {
		p = netip.PrefixFrom(p.Addr().Unmap(), p.Bits()-mappedBits)
	}
	return p.Masked()
}

// A Claim is a workload's hold on an address or a range.
type Claim struct {
	Workload, Service string
	Role              api.Role
}

// Claims returns the claims that decide who owns an address of a network at t: its
// own, or else those of the longest prefix that covers it and has any. The address
// has an owner only if there is exactly one. Claims that agree count as one, and where none
// is sure, api.Unattributed is a second. Claims completes the leases.
func (m *Map) Claims(network string, address netip.Addr, t time.Time) []Claim {
	m.LeasesComplete()
	address = address.Unmap()
	var reserved []Claim
	if m.lonePools != nil {
		reserved = m.lonePools.Claims(network, address, t)
	}
	for _, bits := range m.prefixLengths {
		if len(reserved) > 0 && bits < address.BitLen() {
			break
		}
		prefix, err := address.Prefix(bits)
		if err != nil {
			continue // It is longer than an IPv4 address.
		}
		if h := m.leases[place{network, prefix}]; h != nil {
			if claims := h.claimsAt(t.UnixNano()); len(claims) > 0 {
				return claims
			}
		}
	}
	return reserved
}

func (m *Map) owner(scope api.Scope, address netip.Addr, t time.Time) party {
	network := placeOf(scope, netip.PrefixFrom(address, address.BitLen())).network
	claims := m.Claims(network, address, t)
	if len(claims) != 1 || claims[0].Service == api.Unattributed {
		return nobody
	}
	return party{claims[0].Service, claims[0].Role}
}

// A leaseEvent is one copy of an acquire or a release, as a source sent it. Its
// times are Unix nanoseconds.
type leaseEvent struct {
	Claim
	source                 string
	release, untilReleased bool
	time                   int64
	// from is when it starts to count: its time, unless it came too late.
	from int64
	// retired is when its source's retirement released it.
	retired int64
	// end is that of its term. Unless it is sighted, it ends the other copies too.
	end     int64
	sighted bool
	// abandoned says that its source was retired as gone after sending it.
	abandoned bool
}

const never = math.MaxInt64

// A history is the acquires, releases and claims of one place.
type history struct {
	events     []leaseEvent
	revisions  revisions
	labellings []labelling

	// Claims change only at the instants, which are sorted. known[i] is nil until
	// the claims from instants[i] on have been asked for.
	instants []int64
	known    []atomic.Pointer[[]Claim]
}

// complete is called once no more events or retirements will come.
func (h *history) complete() {
	h.instants = h.revisions.instants()
	for _, e := range h.events {
		h.instants = append(h.instants, e.from, e.retired, e.end)
	}
	slices.Sort(h.instants)
	h.instants = slices.Clone(slices.Compact(h.instants))
	h.known = make([]atomic.Pointer[[]Claim], len(h.instants))
}

// claimsAt remembers what claims returns.
func (h *history) claimsAt(t int64) []Claim {
	i := sort.Search(len(h.instants), func(i int) bool { return h.instants[i] > t }) - 1
	if i < 0 {
		return nil
	}
	if h.known[i].Load() == nil {
		claims := h.claims(t)
		h.known[i].Store(&claims)
	}
	return *h.known[i].Load()
}

// An acquire is what the copies of one acquire event have in common.
type acquire struct {
	Claim
	time int64
}

// claims applies the contract's rules to the events that count at t.
func (h *history) claims(t int64) []Claim {
	copies := map[acquire][]leaseEvent{}
	var lastAcquire int64
	lastAcquireFrom := map[string]int64{} // By source.
	lastRelease := map[string]int64{}     // By workload.
	for _, e := range h.events {
		switch {
		case e.from > t:
		case e.release:
			lastRelease[e.Workload] = max(lastRelease[e.Workload], e.time)
		default:
			a := acquire{e.Claim, e.time}
			copies[a] = append(copies[a], e)
			lastAcquire, lastAcquireFrom[e.source] = max(lastAcquire, e.time), max(lastAcquireFrom[e.source], e.time)
		}
	}

	var holding []acquire
	lastClaim := h.revisions.latestStart(t, revision{})
	for a, sent := range copies {
		// A sighting holds to its end whatever else has come.
		seen := slices.ContainsFunc(sent, func(e leaseEvent) bool { return e.sighted && t < e.end })
		releasedAt, released := lastRelease[a.Workload]
		over := slices.ContainsFunc(sent, func(e leaseEvent) bool {
			return e.end <= t && !e.sighted || released && (releasedAt > a.time || releasedAt == a.time && e.end == never)
		})
		ended := max(lastAcquire, lastClaim) > a.time || !slices.ContainsFunc(sent, func(e leaseEvent) bool { return t < e.end })
		if slices.ContainsFunc(sent, func(e leaseEvent) bool { return e.untilReleased }) {
			replaced := slices.ContainsFunc(sent, func(e leaseEvent) bool { return lastAcquireFrom[e.source] > a.time })
			// A source's repeat does not undo its retirement.
			retired := func(source string) bool {
				return slices.ContainsFunc(sent, func(e leaseEvent) bool { return e.source == source && e.untilReleased && e.retired <= t })
			}
			vouchedFor := slices.ContainsFunc(sent, func(e leaseEvent) bool { return e.untilReleased && t < e.end && !retired(e.source) })
			ended = replaced || !vouchedFor
		}
		if seen || !ended && !over {
			holding = append(holding, a)
		}
	}

	// One workload is one claim, as its newest acquire describes it.
	var claims []Claim
	var lastHeld int64
	for _, a := range holding {
		lastHeld = max(lastHeld, a.time)
		if !slices.ContainsFunc(holding, func(b acquire) bool { return b.Workload == a.Workload && b.time > a.time }) {
			claims = append(claims, a.Claim)
		}
	}
	return decide(claims, h.revisions.standing(t, lastAcquire, lastHeld), t)
}
