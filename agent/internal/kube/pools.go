package kube

import (
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
)

// pools returns the ranges from which pods get addresses: those that were given, and the nodes'.
//
// A pod outside them all shows that there is a pool which Kubernetes does not record, such as a cloud's subnet. Its bounds are
// unknown, so the pool is then every address of that family. A pod that has outlived its node shows nothing.
func (s *Source) pools(nodes [][]*ledger.Holder, cilium []ciliumNode, live []*pod) ledger.Pools {
	ranges, present := slices.Clone(s.Pools), make(map[string]bool, len(nodes))
	for _, holders := range nodes {
		present[holders[0].Node] = true
		for _, a := range holders[1].Addresses {
			ranges = append(ranges, a.Range)
		}
	}
	for _, node := range cilium {
		ranges = append(ranges, node.ranges...)
	}
	pools, unbounded := ledger.NewPools(ranges...), false
	for _, p := range live {
		for _, a := range p.Addresses {
			if pools.Hold(a.Range) || !present[p.Node] {
				continue
			}
			if !s.unbounded {
				s.log.Warn("a pod's address is in no node's range, so all flows would be parked while this source is silent, and all ranges lose the time of an unreported pod; give the pods' subnets with --scope",
					"pod", p.namespace+"/"+p.Name, "address", a.Range.Addr())
			}
			pools, unbounded = ledger.NewPools(append(pools, netip.PrefixFrom(a.Range.Addr(), 0).Masked())...), true
		}
	}
	s.unbounded = unbounded
	return pools
}

// bounds reports whether the ranges that were given hold every address of the holders. Only then are they taken to hold the
// next ones too: Kubernetes records no range for a new node, its pods, a load balancer or an outside endpoint.
func (s *Source) bounds(holders []*ledger.Holder) bool {
	given := ledger.NewPools(s.Pools...)
	for _, h := range holders {
		if slices.ContainsFunc(h.Addresses, func(a ledger.Address) bool { return !given.Hold(a.Range) }) {
			return false
		}
	}
	return len(given) > 0
}

// reservation leases the ranges that were given to nobody, so that an address between tenants does not take a wider range's name.
func (s *Source) reservation() *ledger.Holder {
	var given addresses
	for _, p := range s.Pools {
		if !p.IsSingleIP() {
			given.addRange(ledger.Assigned, p)
		}
	}
	return &ledger.Holder{Workload: "scope", Owner: ledger.Owner{Service: api.Unattributed}, Addresses: given, Timeless: true}
}
