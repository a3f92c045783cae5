package query

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// awaited never returns nil.
func awaited(view *control.View) []api.Awaited {
	if view == nil {
		return []api.Awaited{}
	}
	return append([]api.Awaited{}, view.Awaited...)
}

// awaitedInFleet lists each source once, with its oldest time. A region that is out of reach counts as one.
func awaitedInFleet(view *control.View, replies []reply) []api.Awaited {
	all := awaited(view)
	for _, reply := range replies {
		name := api.RegionPrefix + reply.Name
		if reply.share != nil {
			all = append(all, reply.share.Coverage.Awaited...)
		} else if reply.RetiredAt == 0 && !slices.ContainsFunc(all, func(a api.Awaited) bool { return a.Source == name }) {
			all = append(all, api.Awaited{Source: name, Since: reply.AsOf.UTC()})
		}
	}
	slices.SortStableFunc(all, func(a, b api.Awaited) int { return cmp.Or(cmp.Compare(a.Source, b.Source), a.Since.Compare(b.Since)) })
	return slices.CompactFunc(all, func(a, b api.Awaited) bool { return a.Source == b.Source })
}

// inDoubt reports whether a source that is passed over may still change an IP's holder at a time, in one of some networks.
func inDoubt(view *control.View, table *lease.Table, ip netip.Addr, networks []api.NetworkHistory, at hop.Time) (doubted bool) {
	ips := make([]address.Address, len(networks))
	for i, n := range networks {
		ips[i] = Address{ip, n.Network}.in(table)
	}
	err := table.InDoubt(view.Doubts, ips, view.Position, at, at+1, func(address.Address, []lease.DoubtSpan) { doubted = true })
	return doubted || err != nil
}
