package control

import (
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A region names flows by its peers' leases, so it keeps their notices about those. They stay apart from its own, since they
// raise no alarm here, say nothing of its probes, and are not passed on.

// maxPeerNotices bounds those of one peer, at 8 KB. More are blurred.
const maxPeerNotices = 128

// IsAboutLeases reports whether the notice bears on who held an address, or on where a port led.
func (n Notice) IsAboutLeases() bool {
	return slices.Contains([]NoticeCode{LeaseTooLate, ConflictingLeases, OverlappingLeases, Restored, LeasesEnded, LeasesUnwatched}, n.Code)
}

// OwnLeaseNotices returns those that are about the leases which peers copy from this cluster.
func (v *View) OwnLeaseNotices() Notices {
	others := v.Notices.Without(func(n Notice) bool {
		hasSkewedLeases := n.Code == ClockSkew && slices.ContainsFunc(v.LeaseSources, func(s api.Source) bool { return s.Name == n.Source })
		return !n.IsAboutLeases() && !hasSkewedLeases || v.Regions.Copies(n.Source) || n.Code == ConflictingLeases || n.Code == OverlappingLeases
	})
	return slices.Concat(others, v.Regions.Conflicts)
}

// exportedRanges returns those whose conflicts are kept for the peers.
func (c *core) exportedRanges() []netip.Prefix {
	if c.beforeTurns() {
		return nil
	}
	ranges := slices.Clip(c.Regions.Ranges)
	for _, r := range c.Regions.Dropped {
		if r.Until > c.oldestFixed() {
			ranges = append(ranges, r.Prefix)
		}
	}
	return ranges
}

// LeaseNoticesIn returns those about a region's leases that touch [from, to), worded for an answer of another region.
func (v *View) LeaseNoticesIn(region string, from, to hop.Time) (found []Notice) {
	var all Notices
	if p := v.Regions.Peer(region); p != nil {
		all = p.Notices
	} else if region == v.Regions.Name {
		all = v.OwnLeaseNotices()
	}
	for _, n := range all {
		if n.From >= to || n.To <= from {
			continue
		}
		switch {
		case n.Code == Restored: // The flows that it has lost are in no other region's answer.
			n = Notice{Code: LeasesUnwatched, Source: "region " + region, From: n.From, To: n.To, Detail: "was restored from an earlier backup"}
		case n.Source == "":
			n.Source = "region " + region
		default:
			n.Source += " in region " + region
		}
		found = append(found, n)
	}
	return found
}

// Lacking returns those of some notices that the peer's do not cover.
func (p *Peer) Lacking(notices Notices) Notices { return notices.Without(p.Notices.Cover) }

func (p *Peer) addNotices(more Notices) {
	for _, n := range more {
		p.Notices = p.Notices.With(n).Within(maxPeerNotices)
	}
}

// expireRegions forgets what is kept of the regions' time before t.
func (c *core) expireRegions(t hop.Time) {
	r := &c.Regions
	r.Conflicts = r.Conflicts.Since(t)
	for i := range r.Peers {
		if kept := r.Peers[i].Notices.Since(t); len(kept) < len(r.Peers[i].Notices) {
			r.Peers = slices.Clone(r.Peers)
			r.Peers[i].Notices = kept
		}
	}
}
