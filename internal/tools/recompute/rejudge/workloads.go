package rejudge

import (
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

func (f *facts) Service(name string) (hop.ServiceID, bool) { return f.id(name), true }

func (f *facts) Workloads(s hop.ServiceID, _ hop.Time) (all []lease.Workload) {
	for _, w := range f.workloads()[f.names[s]] {
		all = append(all, lease.Workload{IP: address.IPFrom(w.IP), From: hop.Time(w.From), Until: hop.Time(w.Until), Node: w.Node, Zone: w.Zone, Version: w.Version})
	}
	return all
}

func (f *facts) HasLeased(s hop.ServiceID) bool { return len(f.workloads()[f.names[s]]) > 0 }

func (f *facts) Spread() (nodes, zones bool) {
	named := [2]map[string]bool{{"": true}, {"": true}}
	for _, workloads := range f.workloads() {
		for _, w := range workloads {
			named[0][w.Node], named[1][w.Zone] = true, true
		}
	}
	return len(named[0]) > 2, len(named[1]) > 2
}
