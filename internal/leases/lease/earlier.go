package lease

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file serves only the replay of release 0.5.1's entries. That release had no scopes, and guessed where a source's tenants were.

// DoubtReach is DoubtGap for that release.
func (t *Table) DoubtReach(at Position, since Extent, source string, reach Reach, from, until hop.Time) bool {
	claims := t.doubtsInReach(since, source, reach, newPeriod(from, until))
	t.addDoubts(at, claims, from)
	return len(claims) > 0
}

// WouldDoubtReach is DoubtReach for fixed time, and changes nothing.
func (t *Table) WouldDoubtReach(source string, reach Reach, from, until hop.Time) bool {
	return from < until && len(t.doubtsInReach(Extent{}, source, reach, newPeriod(from, until))) > 0
}

func (t *Table) doubtsInReach(since Extent, source string, reach Reach, lost period) (claims []record) {
	id := t.sources.lookup(source)
	for r := range t.recordsSince(since) {
		switch {
		case r.party == 0 || r.addr.IsRange() && r.from >= lost.Until:
		case r.addr.IsRange():
			for _, part := range t.reached(reach, r.addr) {
				claims = append(claims, doubtOf(part, lostWorkload, terms{Possible: lost}))
			}
		case r.source != id && len(t.reached(reach, r.addr)) > 0:
			claims = t.appendYieldingDoubt(claims, &r, lost)
		}
	}
	return claims
}

// maxSubnets bounds what a source adds to a snapshot, at about 2 kB. Past it, its subnets are made wider.
const maxSubnets = 128

// A Reach is where a source has ever had tenants, and so where it is taken to have had any that it did not report.
// The zero Reach covers every address.
type Reach struct {
	// Known says that the source has sent some event or claim.
	Known bool `cbor:",omitempty"`
	// Subnets are sorted, and are Wider bits wider than a /24 or a /64. Snapshots share the slice.
	Subnets []subnet `cbor:",omitempty"`
	Wider   int      `cbor:",omitempty"`
}

type subnet struct {
	_       struct{} `cbor:",toarray"`
	Network string
	Prefix  netip.Prefix
}

func (s subnet) compare(o subnet) int {
	return cmp.Or(cmp.Compare(s.Network, o.Network), s.Prefix.Addr().Compare(o.Prefix.Addr()))
}

// widest is the Wider at which a Reach gives up, since its source has too many networks.
const widest = 65

// around returns the /24 or the /64 of an address, made some bits wider.
func around(a netip.Addr, wider int) netip.Prefix {
	bits := 64
	if a.Is4() {
		bits = 24
	}
	return netip.PrefixFrom(a, max(bits-wider, 0)).Masked()
}

// With returns the Reach of a source that has also sent a batch.
func (r Reach) With(b *Batch) Reach {
	r.Known = r.Known || len(b.Events) > 0
	for i := range b.Events {
		r.addSent(b, &b.Events[i])
	}
	return r
}

// WithClaims is With for a batch of an epoch.
func (r Reach) WithClaims(b *Batch) Reach {
	r.Known = r.Known || len(b.Claims) > 0
	for i := range b.Claims {
		r.addSent(b, &b.Claims[i].Subject)
	}
	return r
}

func (r *Reach) addSent(b *Batch, e *Event) {
	network := ""
	if e.Local {
		network = b.Network
	}
	if a, ok := netip.AddrFromSlice(e.Addr); ok {
		r.add(network, netip.PrefixFrom(a, a.BitLen()-int(e.HostBits)))
	}
}

// WidenReach adds a source's acquires in memory, of which release 0.5.0 kept no Reach.
func (t *Table) WidenReach(r Reach, source string) Reach {
	id := t.sources.lookup(source)
	for e := range t.events {
		if e.source == id && !e.is(isRelease|isClaim) {
			r.add(t.networks.name(e.addr.Network), e.addr.Prefix())
		}
	}
	return r
}

// add takes in a lease. A range may be a tenant's too, unless it is as wide as a region.
func (r *Reach) add(network string, leased netip.Prefix) {
	if r.Wider == widest || leased.Bits() <= around(leased.Addr(), regionBits).Bits() {
		return
	}
	s := subnet{Network: network, Prefix: around(leased.Addr(), r.Wider)}
	if at, found := slices.BinarySearchFunc(r.Subnets, s, subnet.compare); !found {
		r.Subnets = slices.Insert(slices.Clip(r.Subnets), at, s)
	}
	for len(r.Subnets) > maxSubnets && r.Wider < widest { // The slice has just been copied.
		r.Wider++
		for i := range r.Subnets {
			r.Subnets[i].Prefix = around(r.Subnets[i].Prefix.Addr(), r.Wider)
		}
		r.Subnets = slices.Compact(r.Subnets)
	}
}

// regionBits is how much wider than a /24 or a /64 the part of a wide range is that a subnet puts in doubt.
const regionBits = 8

// reached returns the parts of an address or a range that a tenant within r can have had.
func (t *Table) reached(r Reach, a address.Address) (parts []address.Address) {
	if !r.Known || r.Wider == widest {
		return []address.Address{a}
	}
	network, whole := t.networks.name(a.Network), a.Prefix()
	for _, s := range r.Subnets {
		if s.Network != network || !s.Prefix.Overlaps(whole) {
			continue
		}
		region := around(s.Prefix.Addr(), max(r.Wider, regionBits))
		if region.Bits() <= whole.Bits() {
			return []address.Address{a}
		}
		parts = append(parts, address.FromPrefix(a.Network, region))
	}
	return slices.Compact(parts)
}
