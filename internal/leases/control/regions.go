package control

import (
	"net/netip"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Regions is what a cluster knows of the fleet. The zero value is that of a cluster with no region.
//
// Invariant: the ranges of the cluster and of its peers that are not retired are disjoint, and each such peer
// has a lease source here, which settling waits for like any other.
type Regions struct {
	Name   string         `cbor:",omitempty"`
	Ranges []netip.Prefix `cbor:",omitempty"`
	// Dropped has the ranges that orders have taken away, and OrderedAt is the clock at the last order. Both are kept from version 9 on.
	Dropped   []FormerRange `cbor:",omitempty"`
	OrderedAt hop.Time      `cbor:",omitempty"`
	// Conflicts has, from version 9 on, the notices of those in the addresses that peers copy.
	Conflicts Notices `cbor:",omitempty"`
	// Peers are sorted by name.
	Peers []Peer `cbor:",omitempty"`
}

// A Peer is another region.
type Peer struct {
	Name   string
	Ranges []netip.Prefix
	// At, Token and CA are as in api.RegionChange.
	At        []string
	Token, CA string `cbor:",omitempty"`
	// Since is the time that was fixed as the peer was added or, if none was, from which the peer first listed.
	// Its leases count here from then on.
	Since hop.Time `cbor:",omitempty"`
	// WidenedAt is 0, or the time from which the leases of the range that it gained last count here.
	WidenedAt hop.Time `cbor:",omitempty"`
	// RetiredAt is the clock as the peer was retired, or 0.
	RetiredAt hop.Time `cbor:",omitempty"`
	// Marks are the furthest that the cluster of ClusterID has given. Joined are the fleet's as the peer was added.
	// Former are those of the clusters before that one.
	Marks, Joined, Former Marks  `cbor:",omitzero"`
	ClusterID             string `cbor:",omitempty"`
	// Furthest is how far the flow sources of that cluster have got, in whole windows.
	Furthest hop.Time `cbor:",omitempty"`
	// Stuck is why no page of its leases has been stored for some seconds, or empty.
	Stuck string `cbor:",omitempty"`
	// FoundedAt and OrderedAt are only in a MarkRegion: when the peer's cluster was founded, unless it was restored, and its RangesOrderedAt.
	FoundedAt, OrderedAt hop.Time `cbor:",omitempty"`
	Past
}

// Past is what is kept of a peer from version 9 on, through its retirement and the replacement of its cluster.
type Past struct {
	// Forgotten has the ranges that an earlier cluster stated, and its successor did not.
	Forgotten []FormerRange `cbor:",omitempty"`
	// Notices are the peer's about its own leases.
	Notices Notices `cbor:",omitempty"`
	// LostBefore is 0, or the time before which its flows were counted by a cluster that has left no backup.
	LostBefore hop.Time `cbor:",omitempty"`
	// RetiredID is the cluster that was retired, at RetiredSince, until the peer that was added again is first heard.
	RetiredID    string   `cbor:",omitempty"`
	RetiredSince hop.Time `cbor:",omitempty"`
}

// Source returns the name of the lease source that copies the peer's leases.
func (p *Peer) Source() string { return api.RegionPrefix + p.Name }

// lacks reports whether none of the peer's ranges holds a prefix.
func (p *Peer) lacks(prefix netip.Prefix) bool {
	return !covers(p.Ranges, prefix) && !covers(p.StillForgotten(), prefix)
}

// Peer returns the one with a name, retired or not, or else nil.
func (r *Regions) Peer(name string) *Peer {
	if i, found := r.find(name); found {
		return &r.Peers[i]
	}
	return nil
}

func (r *Regions) find(name string) (int, bool) {
	return slices.BinarySearchFunc(r.Peers, name, func(p Peer, name string) int { return strings.Compare(p.Name, name) })
}

// PeerRanges returns those of the peers that are not retired.
func (r *Regions) PeerRanges() (ranges []netip.Prefix) {
	for _, p := range r.Peers {
		if p.RetiredAt == 0 {
			ranges = append(ranges, p.Ranges...)
		}
	}
	return ranges
}

// Copies reports whether a lease source is one that copies a peer's leases.
func (r *Regions) Copies(source string) bool {
	name, ok := strings.CutPrefix(source, api.RegionPrefix)
	return ok && r.Peer(name) != nil
}

// Overlap refuses a region's ranges if one of them overlaps another region's.
func (r *Regions) Overlap(name string, ranges []netip.Prefix) *api.Error {
	for _, other := range append([]Peer{{Name: r.Name, Ranges: r.Ranges}}, r.Peers...) {
		if other.Name == name || other.RetiredAt != 0 {
			continue
		}
		for _, p := range ranges {
			if i := slices.IndexFunc(other.Ranges, p.Overlaps); i >= 0 {
				return api.Errorf(api.CodeConflict, "range %s of region %s overlaps range %s of region %s; put a private range that both use in a network, and leave it out of their ranges",
					p, name, other.Ranges[i], other.Name)
			}
		}
	}
	return nil
}

// A RegionChange is an api.RegionChange as it goes into the log. An add has the ranges that the peer stated.
// An add without addresses only records new ranges.
type RegionChange struct {
	Action api.RegionAction
	Peer   Peer
}

// EncodeRegionChange returns the entry for a valid change. DecodeSourceResult reads its result.
func EncodeRegionChange(change RegionChange) []byte { return entry{Region: &change}.encode() }

// changeRegion replaces the slices that it changes, since views share them.
func (c *core) changeRegion(change *RegionChange) *api.Error {
	r, p := &c.Regions, change.Peer
	p.Ranges = api.Scope{Local: p.Ranges}.Normal().Local
	i, known := r.find(p.Name)
	active := known && r.Peers[i].RetiredAt == 0
	switch {
	case change.Action == api.SetRegion && r.Name != "" && r.Name != p.Name:
		return api.Errorf(api.CodeConflict, "this cluster is the region %s, and a region keeps its name", r.Name)
	case change.Action == api.SetRegion:
		refusal := r.Overlap(p.Name, p.Ranges)
		if refusal == nil {
			c.setRanges(p.Ranges)
			r.Name = p.Name
		}
		return refusal
	case r.Name == "":
		return api.Errorf(api.CodeConflict, `this cluster is no region yet; name it with "leasemap regions set"`)
	case p.Name == r.Name:
		return api.Errorf(api.CodeConflict, "%s is this region itself", p.Name)
	case change.Action == api.RetireRegion && known:
		c.retirePeer(i)
		return nil
	case change.Action == MarkRegion && active:
		r.Peers = slices.Clone(r.Peers)
		r.Peers[i].mark(&p)
		return nil
	case change.Action == ExplainCopy && active:
		r.Peers = slices.Clone(r.Peers)
		r.Peers[i].Stuck = p.Stuck
		return nil
	case change.Action == api.RetireRegion || len(p.At) == 0 && !active:
		return api.Errorf(api.CodeNotFound, "region %s has not been added to %s", p.Name, r.Name)
	case !known && len(r.Peers)+1 >= api.MaxRegions:
		return api.Errorf(api.CodeInvalid, "a fleet has at most %d regions, the retired among them", api.MaxRegions)
	}
	if active && len(p.At) > 0 && !c.beforeTurns() { // Only a page of its leases says whether an order has changed them, or a restore.
		p.Ranges = r.Peers[i].Ranges
	}
	if refusal := r.Overlap(p.Name, p.Ranges); refusal != nil {
		return refusal
	}
	if active {
		was := r.Peers[i]
		p.Marks, p.Joined, p.Former, p.ClusterID, p.Furthest = was.Marks, was.Joined, was.Former, was.ClusterID, was.Furthest
		if p.Since, p.WidenedAt = was.Since, was.WidenedAt; len(p.At) == 0 {
			p.At, p.Token, p.CA = was.At, was.Token, was.CA
		}
		if slices.ContainsFunc(p.Ranges, was.lacks) { // What the copy has called complete is not revised.
			p.WidenedAt = max(c.FixedBefore, c.source(p.Source()).Progress)
		}
	} else if refusal := c.changeSource(api.SourceChange{Name: p.Source(), Action: api.Declare}); refusal != nil {
		return refusal
	} else {
		settled, final := c.published()
		p.Since, p.Joined = c.FixedBefore, r.Least(Marks{Settled: settled, Final: final})
	}
	if r.Peers = slices.Clone(r.Peers); known {
		was := &r.Peers[i]
		if p.Past = was.Past; !active && was.ClusterID != "" && !c.beforeTurns() {
			p.RetiredID, p.RetiredSince = was.ClusterID, was.RetiredAt
		}
		r.Peers[i] = p
	} else {
		r.Peers = slices.Insert(r.Peers, i, p)
	}
	c.endForgotten(p.Ranges)
	return nil
}

func (c *core) seedRegion(change *RegionChange) {
	if change != nil && c.Regions.Name == "" { // A restored cluster keeps its own.
		_ = c.changeRegion(change) // With no peer, nothing can refuse it.
	}
}

// checkSource refuses the requests that a retired peer's follower had on their way.
func (r *Regions) checkSource(source string) *api.Error {
	if r.Copies(source) && r.Peer(source[len(api.RegionPrefix):]).RetiredAt != 0 {
		return api.Errorf(api.CodeConflict, "the source %q stands for a region that has been retired", source)
	}
	return nil
}

// NoProgress is what the copy of a region's leases states while the region's own sources have stated none.
const NoProgress hop.Time = 1

// isSourceless reports whether a source copies a region that has joined a running fleet, and says that its own sources
// have stated nothing. Nothing is about to come of it, so it is passed over as soon as it holds a window back.
func (r *Regions) isSourceless(s *leaseSource) bool {
	return s.Progress == NoProgress && r.Copies(s.Name) && r.Peer(s.Name[len(api.RegionPrefix):]).Since != 0
}

// fleetLeasesBefore is leasesCompleteBefore with peers. Their progress is no sign that this region's own sources have all been heard.
func (c *core) fleetLeasesBefore() hop.Time {
	copies, rest, own, passedOver := hop.Forever, hop.Forever, false, false
	for i := range c.Sources {
		switch s := &c.Sources[i]; {
		case s.Stopped():
		case !c.Regions.Copies(s.Name):
			own, passedOver = own || !s.PassedOver, passedOver || s.PassedOver
		case !s.PassedOver:
			copies = min(copies, s.reach(c.Uptime))
		default:
			rest = min(rest, c.restOf(s))
		}
	}
	if passedOver && !own && copies != hop.Forever {
		return min(rest, c.completeBefore(c.counts))
	}
	return min(copies, rest, c.completeBefore(func(s *leaseSource) bool { return !c.Regions.Copies(s.Name) && c.counts(s) }))
}

// ownLeasesBefore returns View.OwnLeasesBefore.
func (c *core) ownLeasesBefore() hop.Time {
	if c.Regions.Name == "" {
		return 0
	}
	if c.long != nil && !c.Regions.Copies(c.long.source) {
		return c.long.ownBefore
	}
	fixed := c.FixedBefore
	for _, lag := range c.table.Doubts().Sources() {
		if !c.Regions.Copies(lag.Name) {
			fixed = min(fixed, lag.Fixed)
		}
	}
	return max(fixed, min(c.completeBefore(func(s *leaseSource) bool { return !c.Regions.Copies(s.Name) }), c.Imports.HeldAt(), c.Clock))
}

// retirePeer ends a peer's leases at the start of the window that they had reached.
func (c *core) retirePeer(i int) {
	if r := &c.Regions; r.Peers[i].RetiredAt == 0 {
		r.Peers = slices.Clone(r.Peers)
		p := &r.Peers[i]
		p.RetiredAt, p.Token, p.CA, p.Stuck = max(c.Clock, 1), "", "", ""
		p.endForgotten(p.RetiredAt, func(netip.Prefix) bool { return true })
		if _, known := c.findSource(p.Source()); known {
			s := c.source(p.Source())
			s.Progress = s.Progress.Floor()
			_ = c.retire(p.Source()) // Only one that is unknown is refused.
		}
	}
}

// A peer's service has its own name and id here, since its routes and roles are its region's. That name is
// the peer's source, a slash and the service's name. The source's own name stands for the peer's addresses
// that have no owner.

// StoredName returns the name that a service of a region has in this cluster's lease table.
func (r *Regions) StoredName(region, service string) string {
	switch {
	case region == r.Name:
		return service
	case service == api.Unattributed:
		return api.RegionPrefix + region
	}
	return api.RegionPrefix + region + "/" + service
}

// IsCopied reports whether a stored name is that of a peer's service, or of its addresses with no owner.
func (r *Regions) IsCopied(stored string) bool {
	region, _ := r.Locate(stored)
	return region != r.Name && stored != api.Unattributed
}

// Locate undoes StoredName. Only api.Unattributed itself is in api.UnknownRegion.
func (r *Regions) Locate(stored string) (region, service string) {
	if stored == api.Unattributed {
		return api.UnknownRegion, stored
	}
	rest, copied := strings.CutPrefix(stored, api.RegionPrefix)
	region, service, named := strings.Cut(rest, "/")
	switch {
	case !copied || r.Peer(region) == nil:
		return r.Name, stored
	case !named:
		return region, api.Unattributed
	}
	return region, service
}
