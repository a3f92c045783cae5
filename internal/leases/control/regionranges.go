package control

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Invariant: a range leaves a region at the time of an order, and its leases are copied up to that time. A restore is no order.

// A FormerRange is one that a region no longer states, and that was its own before Until.
type FormerRange struct {
	_      struct{} `cbor:",toarray"`
	Prefix netip.Prefix
	// Until is hop.Forever while no order has ended it.
	Until hop.Time
}

func covers(ranges []netip.Prefix, prefix netip.Prefix) bool {
	return slices.ContainsFunc(ranges, func(r netip.Prefix) bool { return r.Bits() <= prefix.Bits() && r.Contains(prefix.Addr()) })
}

// outside returns the parts of some ranges that others do not overlap.
func outside(ranges, others []netip.Prefix) (parts []netip.Prefix) {
	for _, p := range ranges {
		switch {
		case !slices.ContainsFunc(others, p.Overlaps):
			parts = append(parts, p)
		case !covers(others, p):
			upper := p.Addr().AsSlice()
			upper[p.Bits()/8] |= 0x80 >> (p.Bits() % 8)
			middle, _ := netip.AddrFromSlice(upper)
			parts = append(parts, outside([]netip.Prefix{netip.PrefixFrom(p.Addr(), p.Bits()+1), netip.PrefixFrom(middle, p.Bits()+1)}, others)...)
		}
	}
	return parts
}

// withFormer returns a new list, which also has those of some ranges that the next ones leave out. The oldest make room.
func withFormer(former []FormerRange, ranges, next []netip.Prefix, until hop.Time) []FormerRange {
	former = slices.DeleteFunc(slices.Clone(former), func(f FormerRange) bool { return covers(next, f.Prefix) || covers(ranges, f.Prefix) })
	for _, p := range ranges {
		if !covers(next, p) {
			former = append(former, FormerRange{Prefix: p, Until: until})
		}
	}
	return former[max(0, len(former)-api.MaxRegionRanges):]
}

// setRanges carries out an order for the cluster's own.
func (c *core) setRanges(ranges []netip.Prefix) {
	r := &c.Regions
	if r.Name != "" && !c.beforeTurns() {
		r.Dropped, r.OrderedAt = withFormer(r.Dropped, r.Ranges, ranges, c.Clock), c.Clock
	}
	r.Ranges = ranges
	c.endForgotten(ranges)
}

// endForgotten takes from the peers the ranges that they have forgotten, and that a region now states.
func (c *core) endForgotten(stated []netip.Prefix) {
	r := &c.Regions
	r.Peers = slices.Clone(r.Peers)
	for i := range r.Peers {
		r.Peers[i].endForgotten(c.Clock, func(p netip.Prefix) bool { return slices.ContainsFunc(stated, p.Overlaps) })
	}
}

func (p *Peer) endForgotten(at hop.Time, ends func(netip.Prefix) bool) {
	p.Forgotten = slices.Clone(p.Forgotten)
	for i, f := range p.Forgotten {
		if f.Until == hop.Forever && ends(f.Prefix) {
			p.Forgotten[i].Until = at
		}
	}
}

// markRanges takes a peer's word on its ranges. News from a replaced cluster has those that it states.
func (p *Peer) markRanges(news *Peer) {
	if len(news.Ranges) > 0 && p.isReplacedBy(news) {
		p.Forgotten = withFormer(p.Forgotten, outside(p.Ranges, news.Ranges), news.Ranges, cmp.Or(news.OrderedAt, hop.Forever))
	}
	if news.OrderedAt != 0 {
		p.endForgotten(news.OrderedAt, func(netip.Prefix) bool { return true })
	}
}

// RangesAreMovedBy reports whether a MarkRegion would change the peer's forgotten ranges.
func (p *Peer) RangesAreMovedBy(news *Peer) bool {
	marked := *p
	marked.markRanges(news)
	return !slices.Equal(marked.Forgotten, p.Forgotten)
}

// StillForgotten returns the forgotten ranges that no order has ended.
func (p *Peer) StillForgotten() (ranges []netip.Prefix) {
	for _, f := range p.Forgotten {
		if f.Until == hop.Forever {
			ranges = append(ranges, f.Prefix)
		}
	}
	return ranges
}

// RangesOrderedAt returns when the view's own cluster was last told its ranges, or 0 if they are from its founding or its backup.
func (v *View) RangesOrderedAt() hop.Time {
	if v.Regions.OrderedAt <= v.StartedAt {
		return 0
	}
	return v.Regions.OrderedAt
}

// Kept returns the addresses of the peer's ranges that some others have too.
func (p *Peer) Kept(next []netip.Prefix) (both []netip.Prefix) {
	for _, r := range slices.Concat(p.Ranges, next) {
		if covers(p.Ranges, r) && covers(next, r) {
			both = append(both, r)
		}
	}
	return api.Scope{Local: both}.Normal().Local
}
