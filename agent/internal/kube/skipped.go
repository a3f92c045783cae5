package kube

import (
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file passes on the addresses that objects had only between two snapshots, as when a watch catches up.

func nodeLoses(next, earlier []*ledger.Holder) bool {
	return addresses(next[0].Addresses).lacksAny(earlier[0].Addresses) || addresses(next[1].Addresses).lacksAny(earlier[1].Addresses)
}

func (s *service) loses(earlier *service) bool {
	return s.addresses.lacksAny(earlier.addresses) || earlier.leadsOutside && !s.leadsOutside
}

// loses is true of a gain too, since only the version before it shows that an address was taken out and put back.
func (e *endpoints) loses(earlier *endpoints) bool {
	return e.outside.lacksAny(earlier.outside) || e.addresses.lacksAny(earlier.addresses) || earlier.addresses.lacksAny(e.addresses)
}

// reroutings returns, by Service, its Front's Rerouted: when it last got endpoints that no snapshot may show.
func (f *fleet) reroutings(outside view[*endpoints]) map[qualifiedName]map[string]hop.Time {
	unseen, times := outside.past(), map[qualifiedName]map[string]hop.Time{}
	skipped := map[string]bool{}
	for _, e := range outside.skipped {
		skipped[e.uid] = true
	}
	for _, e := range outside.objects {
		if outside.relisted || skipped[e.uid] {
			unseen = append(unseen, e)
		}
	}
	tenants := f.tenantsOf(unseen)
	for _, e := range unseen {
		if times[e.service] == nil {
			times[e.service] = map[string]hop.Time{}
		}
		times[e.service][ledger.Fewer] = max(times[e.service][ledger.Fewer], e.shrunk)
		for _, a := range e.addresses {
			service := ""
			if all := tenants[a.Range]; len(all) == 1 {
				service = all[0]
			}
			times[e.service][service] = max(times[e.service][service], a.Written)
		}
	}
	return times
}

// tenantsOf returns the services of the pods that have had some slices' addresses since the last snapshot.
func (f *fleet) tenantsOf(all []*endpoints) map[netip.Prefix][]string {
	tenants := map[netip.Prefix][]string{}
	for _, e := range all {
		for _, a := range e.addresses {
			tenants[a.Range] = nil
		}
	}
	if len(tenants) == 0 {
		return nil
	}
	for _, h := range slices.Concat(f.Skipped, f.Holders) {
		for _, a := range h.Addresses {
			if services, listed := tenants[a.Range]; listed && h.Member && !slices.Contains(services, h.Service) {
				tenants[a.Range] = append(services, h.Service)
			}
		}
	}
	return tenants
}

// past returns the versions that are not among a view's objects.
func (v view[T]) past() []T { return slices.Concat(v.skipped, v.deleted) }

// addSkippedPods returns those that it can't name yet.
func (f *fleet) addSkippedPods(pods []*pod) (unnamed []*pod) {
	for _, p := range pods {
		if f.namePod(p); p.Wait {
			unnamed = append(unnamed, p)
		} else {
			f.Skipped = append(f.Skipped, &p.Holder)
		}
	}
	return unnamed
}

// addPastServices adds the addresses of Services and of their outside endpoints, where either is of the past.
func (f *fleet) addPastServices(services view[*service], outside view[*endpoints]) {
	past, all := map[qualifiedName][]*endpoints{}, map[qualifiedName][]*endpoints{}
	for _, e := range outside.past() {
		past[e.service] = append(past[e.service], e)
	}
	for _, e := range slices.Concat(outside.past(), outside.objects) {
		all[e.service] = append(all[e.service], e)
	}
	add := func(s *service, own addresses, behind []*endpoints) {
		for i := 0; i < len(behind) && s.leadsOutside; i++ {
			dated := slices.Clone(behind[i].addresses)
			own = slices.Concat(own, slices.DeleteFunc(dated, func(a ledger.Address) bool { return !behind[i].outside.has(a.Range) }))
		}
		if len(own) > 0 {
			h := s.holder(nil)
			h.Addresses, f.Skipped = own, append(f.Skipped, h)
		}
	}
	for _, s := range services.past() {
		add(s, s.addresses, all[s.qualifiedName])
	}
	for _, s := range services.objects {
		add(s, nil, past[s.qualifiedName])
	}
}
