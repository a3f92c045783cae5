package query

import (
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// locateHolder gives the holder of an address its name in the fleet, and its region.
func locateHolder(regions *control.Regions, h *api.Holder, ip netip.Addr) {
	if regions.Name == "" || h.Region != "" { // The holder may have come from its own region.
		return
	}
	stored := h.Service
	if h.Region, h.Service = regions.Locate(stored); h.Service == api.Unattributed && stored != h.Service {
		*h = api.Holder{Service: h.Service, Region: h.Region, Reason: api.NoOwnerInRegion, From: h.From, Until: h.Until}
	}
	if h.Network != "" || holds(regions.Ranges, ip) {
		h.Region = regions.Name
	} else if p := peerHolding(regions, ip); p != nil {
		h.Region = p.Name
	}
}

func holds(ranges []netip.Prefix, ip netip.Addr) bool {
	return slices.ContainsFunc(ranges, func(p netip.Prefix) bool { return p.Contains(ip.Unmap()) })
}

func peerHolding(regions *control.Regions, ip netip.Addr) *control.Peer {
	for i := range regions.Peers {
		if p := &regions.Peers[i]; p.RetiredAt == 0 && holds(p.Ranges, ip) {
			return p
		}
	}
	return nil
}

// locate is locateHolder for all that were found from a time on.
func (found *holders) locate(regions *control.Regions, ip netip.Addr, from hop.Time) {
	found.main = slices.Clone(found.main) // It may be one of the networks' lists.
	for i := range found.main {
		locateHolder(regions, &found.main[i], ip)
	}
	for _, n := range found.networks {
		for i := range n.Holders {
			locateHolder(regions, &n.Holders[i], ip)
		}
	}
	if p := peerHolding(regions, ip); p != nil && from < p.Since {
		found.warnings.add(api.WarnRegionAdded, "This address is in region %s, whose leases were not copied here before %s. Ask that region about earlier times.", p.Name, stamp(p.Since))
	}
}

// ofAddedRegions warns if a range begins before this region knew all of a peer's leases.
func (w *warnings) ofAddedRegions(r *reading) {
	if r.view == nil {
		return
	}
	for _, p := range r.view.Regions.Peers {
		if from := r.question.From.Start(); len(r.watched(from, min(p.Since, r.question.To.Start()))) > 0 {
			w.add(api.WarnRegionAdded, "Calls to and from region %s have its services' names only from %s on.", p.Name, stamp(p.Since))
		} else if len(r.watched(from, min(p.WidenedAt, r.question.To.Start()))) > 0 {
			w.add(api.WarnRegionAdded, "Calls to and from the newest range of region %s have its services' names only from %s on.", p.Name, stamp(p.WidenedAt))
		}
	}
}

// ofCopies names the regions whose leases have not been copied for some seconds, if a range ends after they were complete.
func (w *warnings) ofCopies(view *control.View, to, now hop.Time) {
	for _, p := range view.Regions.Peers {
		if c, has := view.Copies[p.Name]; has && c.IsBehind(now) && c.Progress < to {
			state := "has yet to catch up"
			if c.AsOf != 0 {
				state = "was last current at " + stamp(c.AsOf)
			}
			advice := `If this lasts, see whether "leasemap regions" reaches ` + p.Name + ", and whether either region's nodes are short of CPU."
			if p.Stuck != "" {
				advice = `It is stuck, and "leasemap regions" says why.`
			}
			w.add(api.WarnLeaseSourceBehind, "The copy of region %s's leases %s, so calls to and from its new workloads may be unattributed, or charged to previous tenants. "+
				"They are corrected when it catches up. %s", p.Name, state, advice)
		}
	}
}
