package region

import (
	"errors"
	"maps"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// pageAddresses is about 1.5 MB of tenures, and four requests. Only tests change it.
var pageAddresses = 20_000

// A LeasesRequest asks a region what has changed in its own leases. The region keeps nothing between requests.
type LeasesRequest struct {
	// Seen is from the last page, or zero to begin a listing.
	Seen lease.Cursor
	// From is the first time that the follower needs, or 0 for all that is in the region's memory.
	From hop.Time
	// Also asks for some addresses whether or not they have changed.
	Also []address.Address `cbor:",omitempty"`
	// Rest is the last that the follower has taken.
	Rest hop.Time `cbor:",omitempty"`
	// Roles asks for the routes that say which services are middleboxes there. Release 0.6.0 would misread them.
	Roles bool `cbor:",omitempty"`
}

// A LeasesPage is the next changes after a cursor.
//
// Invariant: once a follower has applied it and all before it, it has every owner in the region's ranges, and every
// route of its services, before Complete. By their sources' word none of those changes.
type LeasesPage struct {
	ClusterID string
	Ranges    []netip.Prefix
	Marks     control.Marks
	// Furthest is as in control.Peer.
	Furthest hop.Time `cbor:",omitempty"`
	// Cursor is zero if the node is behind the request's.
	Cursor   lease.Cursor
	Complete hop.Time
	// Rest and Awaited are as in control.Copied, or zero if they would say nothing new.
	Rest      hop.Time `cbor:",omitempty"`
	Awaited   []byte   `cbor:",omitempty"`
	Addresses []AddressTenures
	More      bool `cbor:",omitempty"`
	// AllRoutes means that no other service has any.
	Routes    map[string][]lease.RouteTenure `cbor:",omitempty"`
	AllRoutes bool                           `cbor:",omitempty"`
	// Labels has every team and tier that the region's own sources give, if HasLabels.
	Labels    []api.ServiceLabels `cbor:",omitempty"`
	HasLabels bool                `cbor:",omitempty"`
	// From is the time from which the page has routes, and a listing its tenures.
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
	page := &LeasesPage{ClusterID: clusterID, Ranges: own.Ranges, Marks: view.Marks(), Furthest: view.Fleet.Furthest.Floor(), From: request.From}
	if page.From == 0 {
		page.From = max(1, min(table.Horizon(), view.OwnLeasesBefore))
	}
	ranges := shared(own.Ranges)
	isOwn := func(a address.Address) bool {
		return slices.ContainsFunc(ranges, func(r address.Address) bool { return r.Covers(a) })
	}
	next, err := table.PageAfter(request.Seen, view.Position, page.From, pageAddresses, isOwn)
	if errors.Is(err, lease.ErrBehind) { // The follower can tell another cluster from a node that is behind.
		return page, nil
	} else if err != nil {
		return nil, api.Errorf(api.CodeUnavailable, "%v", err)
	}
	page.Cursor, page.Complete, page.More = next.Next, min(next.Before, view.OwnLeasesBefore), next.Before != hop.Forever
	if rest := view.RestBefore.Floor(); !page.More && rest > max(request.Rest, page.Complete) {
		page.Rest, page.Awaited = rest, view.OwnAwaited.Within(own.Ranges)
	}
	also := request.Also[:min(len(request.Also), pageAddresses)]
	if request.Seen.Read == 0 {
		also = slices.Concat(also, ranges)
	}
	for _, a := range also {
		if next.From[a] = page.From; !isOwn(a) {
			delete(next.From, a)
		}
	}
	// An event may be too late for the follower and not for this region. The follower then gives its own notice.
	byStart, horizon := map[hop.Time][]address.Address{}, table.Horizon()
	for _, a := range slices.SortedFunc(maps.Keys(next.From), address.Address.Compare) {
		from := next.From[a]
		if from < horizon { // They share one reading of the archive.
			from = min(from, page.From)
		}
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
	routes := request.Seen
	page.Routes, page.AllRoutes = table.RoutesSince(&routes, page.From, request.Roles)
	page.Cursor.RouteEvents, page.Cursor.RouteClaims, page.Cursor.LastRoutes = routes.RouteEvents, routes.RouteClaims, routes.LastRoutes
	maps.DeleteFunc(page.Routes, func(service string, _ []lease.RouteTenure) bool {
		region, _ := own.Locate(service)
		return region != own.Name
	})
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

func shared(prefixes []netip.Prefix) (ranges []address.Address) {
	for _, p := range prefixes {
		ranges = append(ranges, address.FromPrefix(address.Shared, p))
	}
	return ranges
}
