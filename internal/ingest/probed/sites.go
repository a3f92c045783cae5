package probed

import (
	"net/netip"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// sites has, by network, the addresses of the machines whose probes have not stopped, and the ranges of their guests.
type sites map[string]*ranges

func newSites(probes []Probe) sites {
	all := sites{}
	for i := range probes {
		for r := range probes[i].Machine.Ranges() {
			if probes[i].Stopped || r.Passing || r.Until != 0 {
				continue
			}
			at := rangeOf(probes[i].Machine, r)
			if all[at.network] == nil {
				all[at.network] = &ranges{}
			}
			all[at.network].add(at.prefix, span{probes[i].Since, hop.Forever})
		}
	}
	for _, rs := range all {
		rs.sort()
	}
	return all
}

// Watches reports whether an address is on a machine with a probe. A guest that has no route there is known only while it makes calls.
func (t *Table) Watches(network string, a netip.Addr) bool {
	rs := t.sites()[network]
	return rs != nil && (&finder{ranges: rs}).find(keyOf(a)) != span{}
}
