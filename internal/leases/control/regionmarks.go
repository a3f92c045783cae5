package control

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// The fleet's watermarks are the least of the cluster's own and its peers'. A peer's never retreat while it is the
// same cluster, and it holds the fleet no further back than that was as it joined. So only a restore takes them back.

// Marks say how far a region has got.
type Marks struct{ AsOf, Settled, Final hop.Time }

// MarkRegion is the action that records what a page of a peer's leases says of the peer. The API has none such.
const MarkRegion api.RegionAction = "mark"

// Marks returns those of the view's own cluster.
func (v *View) Marks() Marks { return Marks{v.Clock, v.PublishedSettled(), v.PublishedFinal()} }

func (m Marks) raisedTo(o Marks) Marks {
	return Marks{max(m.AsOf, o.AsOf), max(m.Settled, o.Settled), max(m.Final, o.Final)}
}

// FleetMarks returns how far the peer lets the fleet's watermarks go.
func (p *Peer) FleetMarks() Marks { return p.Marks.raisedTo(p.Joined) }

// Least returns the fleet's watermarks, given the cluster's own.
func (r *Regions) Least(least Marks) Marks {
	for i := range r.Peers {
		if m := r.Peers[i].FleetMarks(); r.Peers[i].RetiredAt == 0 {
			least.Settled, least.Final = min(least.Settled, m.Settled), min(least.Final, m.Final)
		}
	}
	return least
}

// IsMovedBy reports whether a MarkRegion would change the peer.
func (p *Peer) IsMovedBy(news *Peer) bool {
	return news.ClusterID != p.ClusterID || news.Marks.Settled > p.Marks.Settled || news.Marks.Final > p.Marks.Final ||
		news.Furthest > p.Furthest || news.Since > p.Since || len(p.Lacking(news.Notices)) > 0 || p.RangesAreMovedBy(news)
}

func (p *Peer) isReplacedBy(news *Peer) bool {
	return p.ClusterID != "" && p.ClusterID != news.ClusterID
}

// Lost returns the time before which the peer's present cluster may lack all that the region had counted, or 0.
func (p *Peer) Lost() hop.Time { return max(p.LostBefore, p.RetiredSince) }

// FoundedAt returns when the view's own cluster was founded, or 0 if it was restored.
func (v *View) FoundedAt() hop.Time {
	if v.Restored {
		return 0
	}
	return v.StartedAt
}

func (p *Peer) mark(news *Peer) {
	if last := cmp.Or(p.ClusterID, p.RetiredID); last != "" && last != news.ClusterID && news.FoundedAt != 0 {
		p.LostBefore = max(p.LostBefore, cmp.Or(p.RetiredSince, news.FoundedAt))
	}
	p.RetiredID, p.RetiredSince = "", 0
	p.markRanges(news)
	p.addNotices(news.Notices)
	if p.isReplacedBy(news) {
		p.Marks, p.Joined, p.Former, p.Furthest = Marks{}, Marks{}, p.Former.raisedTo(p.FleetMarks()), 0
	}
	p.Marks, p.ClusterID, p.Since = p.Marks.raisedTo(news.Marks), news.ClusterID, max(p.Since, news.Since)
	p.Furthest = max(p.Furthest, news.Furthest)
}

// furthestFlows returns how far the flows go. Once all of a region's flow sources have stopped, that is as far as any
// region's go, as it would be in one cluster. Or the windows that only the others have flows in would never be final.
func (c *core) furthestFlows() hop.Time {
	furthest := c.Fleet.Furthest
	if furthest == 0 || c.Fleet.Sources+c.Fleet.Abandoned > 0 {
		return furthest
	}
	for i := range c.Regions.Peers {
		if p := &c.Regions.Peers[i]; p.RetiredAt == 0 {
			furthest = max(furthest, p.Furthest)
		}
	}
	return furthest
}

// Retreated names the regions whose restore may have taken the fleet's watermarks back, until those have caught up.
// The cluster's own backup also had its peers' watermarks.
func (v *View) Retreated() (names []string) {
	r := &v.Regions
	final := r.Least(v.Marks()).Final
	if final < v.StartedAt && slices.ContainsFunc(v.Notices, func(n Notice) bool { return n.Code == Restored && n.To > final }) {
		names = append(names, r.Name)
	}
	for _, p := range r.Peers {
		if p.RetiredAt == 0 && (p.Marks.Settled < p.Former.Settled || p.Marks.Final < p.Former.Final) {
			names = append(names, p.Name)
		}
	}
	return names
}
