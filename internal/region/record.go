package region

import (
	"encoding/base64"
	"maps"
	"net/netip"
	"slices"
	"strconv"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// recordSource is the one source of an api.LeaseRecord.
const recordSource = "export"

// recordAddresses is how many a page has. Each page looks at all that is in memory, so there must be few.
const recordAddresses = 40_000

var everyAddress = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0"), netip.MustParsePrefix("::/0")}

// Record returns a page of the owners and routes that a cluster goes by in [from, to). Unlike Export, it has the peers' too.
func Record(view *control.View, table *lease.Table, from, to hop.Time, after string) (*api.LeaseRecord, *api.Error) {
	var last *address.Address
	if raw, err := base64.RawURLEncoding.DecodeString(after); after != "" && (err != nil || codec.Decode(raw, &last) != nil) {
		return nil, api.Errorf(api.CodeInvalid, "after is not the next of an earlier page")
	}
	from = max(from, view.ExpiredBefore(), 1)
	addresses, more, err := table.AddressesAfter(last, from, recordAddresses)
	if err != nil {
		return nil, api.Errorf(api.CodeUnavailable, "%v", err)
	}
	record := &api.LeaseRecord{Region: view.Regions.Name, From: from.UTC(), SettledBefore: view.PublishedSettled().UTC(), Requests: []api.LeaseRequest{}}
	if more {
		record.Next = base64.RawURLEncoding.EncodeToString(codec.Append(nil, addresses[len(addresses)-1]))
	}
	byNetwork := map[string][]api.Claim{}
	add := func(network string, c api.Claim, start hop.Time) {
		if c.ID = strconv.FormatInt(int64(start), 36); start < to {
			byNetwork[network] = append(byNetwork[network], c)
		}
	}
	err = table.Tenures(addresses, from, func(a address.Address, tenures []lease.Tenure) {
		for _, t := range tenures {
			c := t.Claim(a)
			if t.Service == api.Unattributed { // A claim that is only possible leaves its address to nobody.
				c.Service, c.Workload, c.Possible, c.Sure = "nobody", "nobody", c.Sure, api.Period{}
			}
			add(table.NetworkName(a.Network), c, t.From)
		}
	})
	if err != nil {
		return nil, api.Errorf(api.CodeUnavailable, "%v", err)
	}
	if after == "" {
		routes, _ := table.RoutesSince(&lease.Cursor{}, from, false)
		for _, service := range slices.Sorted(maps.Keys(routes)) {
			for _, t := range routes[service] {
				add("", t.Claim(service), t.From)
			}
		}
		record.Requests = append(record.Requests, api.LeaseRequest{Source: recordSource, Open: true, Run: "1", Clock: view.Clock.UTC()})
	}
	for _, network := range slices.Sorted(maps.Keys(byNetwork)) {
		for claims := range slices.Chunk(byNetwork[network], requestClaims) {
			request := api.LeaseRequest{Source: recordSource, Epoch: 1, Claims: claims}
			if network != "" {
				request.Scope = api.Scope{Network: network, Local: everyAddress}
			}
			record.Requests = append(record.Requests, request)
		}
	}
	return record, nil
}
