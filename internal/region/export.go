package region

import (
	"cmp"
	"errors"
	"maps"
	"net/netip"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// The bounds of a page. Only tests change them.
var (
	// pageAddresses is four requests, if each address has one tenure.
	pageAddresses = 20_000
	// A page ends with the address whose tenures reach pageBytes, and is made from pageRecords at a time.
	pageBytes, pageRecords = 8 << 20, 40_000
	// sliceRecords bounds what a follower that is catching up must hold before it can settle any.
	sliceRecords = 200_000
)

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
	// Vouched is as in lease.Reader, or 0 before version 9. Without it a page is in no slice, and defers nothing.
	Vouched hop.Time `cbor:",omitempty"`
	// Forgotten is as in control.Peer. Notices is the fingerprint of the last that the follower has had. Both are from version 9 on.
	Forgotten []control.FormerRange `cbor:",omitempty"`
	Notices   uint64                `cbor:",omitempty"`
}

// after returns the request that follows a page which has left more, as if that had been stored.
func (r *LeasesRequest) after(page *LeasesPage, from hop.Time) LeasesRequest {
	next := LeasesRequest{Seen: page.Cursor, From: max(r.From, from), Rest: r.Rest, Forgotten: r.Forgotten, Notices: r.Notices}
	if r.Vouched != 0 {
		next.Vouched = max(r.Vouched, page.Complete)
	}
	return next
}

// A LeasesPage is the next changes after a cursor.
//
// Invariant: once a follower has applied it and all before it, it has every owner in the region's ranges, and every
// route of its services, before Complete. By their sources' word none of those changes.
type LeasesPage struct {
	ClusterID string
	Ranges    []netip.Prefix
	// Former has the other ranges that the page speaks for. FoundedAt and OrderedAt are as in control.Peer.
	Former               []control.FormerRange `cbor:",omitempty"`
	FoundedAt, OrderedAt hop.Time              `cbor:",omitempty"`
	// Notices has all those about the region's own leases, unless the request has their fingerprint.
	Notices control.Notices `cbor:",omitempty"`
	Marks   control.Marks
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
	// Deferred has, in order, those of the request's Also that did not fit.
	Deferred []address.Address `cbor:",omitempty"`
	// AllRoutes means that no other service has any.
	Routes    map[string][]lease.RouteTenure `cbor:",omitempty"`
	AllRoutes bool                           `cbor:",omitempty"`
	// Labels has every team and tier that the region's own sources give, if HasLabels.
	Labels    []api.ServiceLabels `cbor:",omitempty"`
	HasLabels bool                `cbor:",omitempty"`
	// From is the time from which a listing has its tenures. The page has routes from then too, or from RoutesFrom if that is given.
	From       hop.Time
	RoutesFrom hop.Time `cbor:",omitempty"`
}

// held returns the ranges that the page speaks for.
func (p *LeasesPage) held() (all heldRanges) {
	for _, r := range p.Ranges {
		all = append(all, heldRange{address.FromPrefix(address.Shared, r), hop.Forever})
	}
	for _, r := range p.Former {
		all = append(all, heldRange{address.FromPrefix(address.Shared, r.Prefix), r.Until})
	}
	return all
}

func fingerprint(notices control.Notices) uint64 { return xxhash.Sum64(codec.Append(nil, notices)) }

func (p *LeasesPage) defers(a address.Address) bool {
	_, found := slices.BinarySearchFunc(p.Deferred, a, address.Address.Compare)
	return found
}

// AddressTenures are all those of an IP or range from a time on. In a lease.Slice they are as that leaves them.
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
	if request.Vouched != 0 {
		page.addPast(view, request)
	}
	ranges := page.held()
	reader := lease.Reader{
		Position: view.Position, Complete: view.OwnLeasesBefore, From: page.From, Wanted: ranges.hold,
		Most: lease.Bound{Addresses: pageAddresses, Records: pageRecords}, Vouched: request.Vouched,
	}
	if request.Vouched != 0 && view.Rules >= compat.Second {
		reader.SliceRecords = sliceRecords
	}
	next, err := table.PageAfter(request.Seen, reader)
	if err == nil {
		err = (&pageFiller{page: page, table: table, regions: own, ranges: ranges, room: pageBytes}).fill(request, &next)
	}
	if errors.Is(err, lease.ErrBehind) { // The follower can tell another cluster from a node that is behind.
		return page, nil
	} else if err != nil {
		return nil, api.Errorf(api.CodeUnavailable, "%v", err)
	}
	page.Cursor, page.Complete, page.More = next.Next, min(next.Before, view.OwnLeasesBefore), next.Before != hop.Forever
	if rest := view.RestBefore.Floor(); !page.More && rest > max(request.Rest, page.Complete) {
		page.Rest, page.Awaited = rest, view.OwnAwaited.Within(own.Ranges)
	}
	if next.EndsSlice && page.Cursor.Listing != 0 { // Every address has come, and the follower states no progress until the listing ends.
		page.More, page.Marks.AsOf = false, page.Complete
	}
	page.Labels, page.HasLabels = ownLabels(view, request)
	routes := request.Seen
	// A route may be too late for the follower and not for this region, as an address may.
	if changed := max(table.RoutesChangedFrom(routes), table.Horizon(), 1); changed < page.From && request.Vouched != 0 {
		page.RoutesFrom = changed
	}
	page.Routes, page.AllRoutes = table.RoutesSince(&routes, cmp.Or(page.RoutesFrom, page.From), request.Roles)
	page.Cursor.RouteEvents, page.Cursor.RouteClaims, page.Cursor.LastRoutes = routes.RouteEvents, routes.RouteClaims, routes.LastRoutes
	maps.DeleteFunc(page.Routes, func(service string, _ []lease.RouteTenure) bool {
		region, _ := own.Locate(service)
		return region != own.Name
	})
	return page, nil
}

// addPast adds what a follower keeps of the region from version 9 on, and the ranges that it still needs.
func (p *LeasesPage) addPast(view *control.View, request *LeasesRequest) {
	p.FoundedAt, p.OrderedAt = view.FoundedAt(), view.RangesOrderedAt()
	if notices := view.OwnLeaseNotices(); fingerprint(notices) != request.Notices {
		p.Notices = notices
	}
	for _, r := range slices.Concat(view.Regions.Dropped, request.Forgotten[:min(len(request.Forgotten), api.MaxRegionRanges)]) {
		if r.Until == hop.Forever && p.OrderedAt != 0 { // The follower learns that only from this page.
			r.Until = p.OrderedAt
		}
		if r.Until > p.From && r.Prefix.IsValid() {
			p.Former = append(p.Former, r)
		}
	}
}

// A pageFiller adds addresses to a page while that has room.
type pageFiller struct {
	page    *LeasesPage
	table   *lease.Table
	regions *control.Regions
	ranges  heldRanges
	room    int
}

// fill adds those that a request asks for, and then those that have changed. It ends next at the last that fits.
func (f *pageFiller) fill(request *LeasesRequest, next *lease.Page) error {
	asked := slices.DeleteFunc(slices.Clone(request.Also[:min(len(request.Also), pageAddresses)]), func(a address.Address) bool { return !f.ranges.hold(a) })
	mayDefer := request.Vouched != 0
	if request.Seen.Read == 0 {
		asked, mayDefer = slices.AppendSeq(asked, f.ranges.addresses), false
	}
	slices.SortFunc(asked, address.Address.Compare)
	asked = slices.Compact(asked)
	n, err := f.add(asked, func(address.Address) hop.Time { return f.page.From }, hop.Forever, mayDefer)
	if err != nil {
		return err
	}
	f.page.Deferred = asked[n:]
	for _, a := range asked[:n] {
		delete(next.From, a)
	}
	// An event may be too late for the follower and not for this region. The follower then gives its own notice.
	changed := slices.SortedFunc(maps.Keys(next.From), address.Address.Compare)
	if n, err = f.add(changed, func(a address.Address) hop.Time { return next.From[a] }, next.Until, true); err == nil && n < len(changed) {
		next.EndAt(changed[n-1])
	}
	slices.SortFunc(f.page.Addresses, func(a, b AddressTenures) int { return a.Address.Compare(b.Address) })
	return err
}

// add returns how many of some sorted addresses it has added: the first of them, and all unless it may stop.
func (f *pageFiller) add(addresses []address.Address, from func(address.Address) hop.Time, until hop.Time, mayStop bool) (n int, err error) {
	err = f.table.Tenures(addresses, from, until, pageRecords, func(a address.Address, tenures []lease.Tenure) bool {
		if f.ranges.has(a) {
			tenures = withoutGaps(tenures, from(a))
		}
		// A range that has changed hands has its other holder's copy too, which that one speaks for.
		tenures = slices.DeleteFunc(endedAt(tenures, f.ranges.until(a)), func(t lease.Tenure) bool { return f.regions.IsCopied(t.Service) })
		for i := range tenures {
			f.room -= tenures[i].Bytes()
		}
		f.page.Addresses = append(f.page.Addresses, AddressTenures{Address: a, From: from(a), Tenures: tenures})
		n++
		return f.room > 0 || !mayStop
	})
	return n, err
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

func endedAt(tenures []lease.Tenure, end hop.Time) []lease.Tenure {
	for i := range tenures {
		tenures[i].Until = min(tenures[i].Until, end)
	}
	return slices.DeleteFunc(tenures, func(t lease.Tenure) bool { return t.From >= t.Until })
}
