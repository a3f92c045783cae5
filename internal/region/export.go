package region

import (
	"maps"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// pageAddresses is about 3 MB of tenures. Each page of a listing walks all addresses, so there must be few pages.
// Only tests change it.
var pageAddresses = 40_000

// A LeasesRequest asks a region what has changed in its own leases. The region keeps nothing between requests.
type LeasesRequest struct {
	// Seen is from the last round, or zero for a listing.
	Seen lease.Cursor
	// From is the first time that the follower needs, or 0 for all that is in the region's memory.
	From hop.Time
	// After, unless nil, is the last address of the page before, and Position that of the round's first page.
	After    *address.Address `cbor:",omitempty"`
	Position lease.Position   `cbor:",omitempty"`
}

// A LeasesPage is part of a round.
//
// Invariant: once a follower has applied all pages of a round, it has every owner in the region's ranges, and every
// route of its services, as of the first page's Cursor or later. By their sources' word none changes before that page's Complete.
type LeasesPage struct {
	ClusterID string
	Ranges    []netip.Prefix
	Cursor    lease.Cursor
	Complete  hop.Time
	Marks     control.Marks
	Addresses []AddressTenures
	More      bool `cbor:",omitempty"`
	// Only the first page has routes. AllRoutes means that no other service has any.
	Routes    map[string][]lease.RouteTenure `cbor:",omitempty"`
	AllRoutes bool                           `cbor:",omitempty"`
	// Labels has every team and tier that the region's own sources give, if HasLabels.
	Labels    []api.ServiceLabels `cbor:",omitempty"`
	HasLabels bool                `cbor:",omitempty"`
	// From is the time from which the page has routes, and tenures of any address.
	From hop.Time
}

// AddressTenures are all those of an IP or range from a time on.
type AddressTenures struct {
	_       struct{} `cbor:",toarray"`
	Address address.Address
	From    hop.Time
	Tenures []lease.Tenure
}

// Export answers a request from a view, and from the table that was taken after it. It never has what was copied from a peer.
func Export(view *control.View, table *lease.Table, clusterID string, request *LeasesRequest) (*LeasesPage, *api.Error) {
	own := &view.Regions
	page := &LeasesPage{ClusterID: clusterID, Ranges: own.Ranges, Cursor: table.Cursor(view.Position), Complete: view.OwnLeasesBefore, Marks: view.Marks(), From: request.From}
	if view.Position < max(request.Seen.Position, request.Position) { // The follower can tell another cluster from a node that is behind.
		return page, nil
	}
	if page.From == 0 {
		page.From = max(1, min(table.Horizon(), view.OwnLeasesBefore))
	}
	changed, err := table.ChangedSince(request.Seen, page.From)
	if err != nil {
		return nil, api.Errorf(api.CodeUnavailable, "%v", err)
	}
	ranges := make([]address.Address, len(own.Ranges))
	for i, p := range own.Ranges {
		if ranges[i] = address.FromPrefix(address.Shared, p); request.Seen.Position == 0 {
			changed[ranges[i]] = hop.Forever
		}
	}
	var addresses []address.Address
	addresses, page.More = pageOf(changed, func(a address.Address) bool {
		return (request.After == nil || a.Compare(*request.After) > 0) && slices.ContainsFunc(ranges, func(r address.Address) bool { return r.Covers(a) })
	})
	// An event may be too late for the follower and not for this region. The follower then gives its own notice.
	byStart := map[hop.Time][]address.Address{}
	for _, a := range addresses {
		from := min(page.From, changed[a])
		byStart[from] = append(byStart[from], a)
	}
	for from, group := range byStart {
		err := table.Tenures(group, from, func(a address.Address, tenures []lease.Tenure) {
			if slices.Contains(ranges, a) {
				tenures = withoutGaps(tenures, from)
			}
			page.Addresses = append(page.Addresses, AddressTenures{Address: a, From: from, Tenures: tenures})
		})
		if err != nil {
			return nil, api.Errorf(api.CodeUnavailable, "%v", err)
		}
	}
	slices.SortFunc(page.Addresses, func(a, b AddressTenures) int { return a.Address.Compare(b.Address) })
	page.Labels, page.HasLabels = ownLabels(view, request)
	if request.After == nil {
		page.Routes, page.AllRoutes = table.RoutesSince(request.Seen, page.From)
		maps.DeleteFunc(page.Routes, func(service string, _ []lease.RouteTenure) bool {
			region, _ := own.Locate(service)
			return region != own.Name
		})
	}
	return page, nil
}

// withoutGaps gives to nobody the times in which one of the region's whole ranges has no owner. No wider range of a
// follower, such as that of the internet, then names an address of this region.
func withoutGaps(tenures []lease.Tenure, from hop.Time) (all []lease.Tenure) {
	for _, t := range append(tenures, lease.Tenure{From: hop.Forever, Until: hop.Forever}) {
		if from < t.From {
			all = append(all, lease.Tenure{From: from, Until: t.From, Service: api.Unattributed})
		}
		if from = t.Until; t.From < t.Until {
			all = append(all, t)
		}
	}
	return all
}

// pageOf returns, in order, the first of the wanted addresses.
func pageOf(all map[address.Address]hop.Time, wanted func(address.Address) bool) (page []address.Address, more bool) {
	for a := range all {
		if wanted(a) {
			page = append(page, a)
		}
	}
	slices.SortFunc(page, address.Address.Compare)
	return page[:min(len(page), pageAddresses)], len(page) > pageAddresses
}
