package kube

import (
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// shareOutsideAddresses finds the external and load balancer IPs that are not one service's own: a node's address, or one that
// Services of different owners have on different ports. That one becomes a virtual IP. It returns each Service's such hosts.
func (f *fleet) shareOutsideAddresses(services []*service, holders map[*service]*ledger.Holder) map[*service][]string {
	users := map[netip.Prefix][]*service{}
	for _, s := range services {
		for _, a := range s.addresses {
			if a.Basis == ledger.Heard {
				users[a.Range] = append(users[a.Range], s)
			}
		}
	}
	hosts := map[*service][]string{}
	lead := func(address netip.Prefix, host string) {
		for _, s := range users[address] {
			hosts[s] = append(hosts[s], host)
		}
		delete(users, address)
	}
	for _, h := range f.Holders {
		for i := 0; h.Machine && i < len(h.Addresses); i++ {
			lead(h.Addresses[i].Range, h.Service)
		}
	}
	owner := func(s *service) ledger.Owner { return f.ownerOf(holders[s]) }
	for address, sharing := range users {
		if !slices.ContainsFunc(sharing, func(s *service) bool { return owner(s) != owner(sharing[0]) }) {
			continue
		}
		shared, created := ledger.Address{Range: address, Basis: ledger.Heard, Written: hop.Forever}, hop.Forever
		for _, s := range sharing {
			h := holders[s]
			i := slices.IndexFunc(h.Addresses, func(a ledger.Address) bool { return a.Range == address })
			shared.Written, created = min(shared.Written, max(h.Addresses[i].Written, h.Created)), min(created, h.Created)
			h.Addresses = slices.Delete(slices.Clone(h.Addresses), i, i+1)
		}
		name := "svc@" + address.Addr().String()
		f.Holders = append(f.Holders, &ledger.Holder{
			Workload: name, Owner: ledger.Owner{Service: name, Role: api.RoleFront}, Addresses: addresses{shared}, Front: &ledger.VirtualIP{}, Created: created,
		})
		lead(address, name)
	}
	return hosts
}
