package region

import (
	"context"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// A heldRange is a region's before a time.
type heldRange struct {
	address.Address
	until hop.Time
}

// heldRanges has a region's present ranges first.
type heldRanges []heldRange

// until returns the time before which an address is the region's, or 0.
func (all heldRanges) until(a address.Address) (until hop.Time) {
	for i := 0; i < len(all) && until != hop.Forever; i++ {
		if all[i].Covers(a) {
			until = max(until, all[i].until)
		}
	}
	return until
}

func (all heldRanges) hold(a address.Address) bool { return all.until(a) != 0 }

// has reports whether an address is one of them, whole.
func (all heldRanges) has(a address.Address) bool {
	return slices.ContainsFunc(all, func(r heldRange) bool { return r.Address == a })
}

func (all heldRanges) addresses(yield func(address.Address) bool) {
	for _, r := range all {
		if !yield(r.Address) {
			return
		}
	}
}

// adopt records a peer's new ranges. While they overlap another region's, it records only what the peer has given up,
// since that other region may be waiting for just those.
func (f *follower) adopt(ctx context.Context, peer *control.Peer, ranges []netip.Prefix) error {
	if err := api.CheckRegionRanges(ranges); err != nil {
		return err
	}
	f.unread = true
	record := func(ranges []netip.Prefix) *api.Error {
		return changeRegion(ctx, f.node, control.RegionChange{Action: api.AddRegion, Peer: control.Peer{Name: f.region, Ranges: ranges}})
	}
	refusal := record(ranges)
	if refusal == nil {
		return nil
	}
	if kept := peer.Kept(ranges); refusal.Code == api.CodeConflict && !slices.Equal(kept, peer.Ranges) {
		_ = record(kept) // The next round tries again.
	}
	return refusal
}
