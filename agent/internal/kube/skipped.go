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

// reroutings returns, by Service, the changes to its endpoints that no snapshot may show.
func (f *fleet) reroutings(outside view[*endpoints]) map[qualifiedName]ledger.Rerouting {
	unseen, found := outside.past(), map[qualifiedName]ledger.Rerouting{}
	skipped := map[string]bool{}
	for _, e := range outside.skipped {
		skipped[e.uid] = true
	}
	for _, e := range outside.objects {
		if outside.relisted || skipped[e.uid] {
			unseen = append(unseen, e)
		}
	}
	tenants, only := f.tenantsOf(unseen), map[qualifiedName]string{}
	for _, e := range slices.Concat(outside.past(), outside.objects) {
		if uid, seen := only[e.service]; !seen {
			only[e.service] = e.uid
		} else if uid != e.uid {
			only[e.service] = "" // No version shows what the other slices had at its time.
		}
	}
	for _, e := range unseen {
		r, services := found[e.service], []string(nil)
		if r.Got == nil {
			r.Got = map[string]hop.Time{}
		}
		for _, a := range e.addresses {
			service := e.serviceAmong(tenants[a.Range])
			r.Got[service], services = max(r.Got[service], a.Written), append(services, service)
		}
		if e.shrunk != 0 && e.shrunk >= r.Shrunk && only[e.service] == e.uid {
			r.Shrunk, r.Remaining = e.shrunk, services
		}
		found[e.service] = r
	}
	for i, e := range slices.Concat(outside.deleted, outside.objects) {
		r, lost := found[e.service], e.lost
		if i < len(outside.deleted) && len(e.addresses) > 0 {
			lost = f.now
		}
		if only[e.service] == "" && lost > r.Unordered {
			r.Unordered = lost
			found[e.service] = r
		}
	}
	return found
}

// serviceAmong returns the service that e means by an address, given the pods that have had it, or "" if that is not known.
func (e *endpoints) serviceAmong(pods []*ledger.Holder) string {
	if named := slices.DeleteFunc(slices.Clone(pods), func(h *ledger.Holder) bool { return !slices.Contains(e.targets, h.Workload) }); len(named) > 0 {
		pods = named
	}
	if len(pods) == 0 || slices.ContainsFunc(pods, func(h *ledger.Holder) bool { return h.Service != pods[0].Service }) {
		return ""
	}
	return pods[0].Service
}

// tenantsOf returns the pods that have had some slices' addresses since the last snapshot.
func (f *fleet) tenantsOf(all []*endpoints) map[netip.Prefix][]*ledger.Holder {
	tenants := map[netip.Prefix][]*ledger.Holder{}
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
			if pods, listed := tenants[a.Range]; listed && h.Member {
				tenants[a.Range] = append(pods, h)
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
