package probed

import (
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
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

// IsEmpty reports whether no probe has described its machine, as in a fleet with other senders.
func (t *Table) IsEmpty() bool { return len(t.probes) == 0 }

// Watches reports whether an address is on a machine with a probe. A guest that has no route there is known only while it makes calls.
func (t *Table) Watches(network string, a netip.Addr) bool { return t.siteOf(network, a) != span{} }

func (t *Table) siteOf(network string, a netip.Addr) span {
	if rs := t.sites()[network]; rs != nil {
		return (&finder{ranges: rs}).find(keyOf(a))
	}
	return span{}
}

// BeforeProbe returns the part of a lease in which the fleet had probes, and the machine that now has its address had none yet.
// Those that start within Slack of each other count as starting together.
func (t *Table) BeforeProbe(network string, a netip.Addr, heldSince hop.Time) progress.Span {
	if from, to := max(heldSince, t.firstSince), t.siteOf(network, a).since; to.Add(-Slack) > from {
		return progress.Span{From: from, To: to}
	}
	return progress.Span{}
}

// RunsAt reports whether an address is that of a machine whose probe has not stopped. A guest's host does not count.
func (t *Table) RunsAt(network string, a netip.Addr) bool {
	return slices.ContainsFunc(t.owners().owners[netRange{network, api.Range(a)}], func(p *Probe) bool { return !p.Stopped })
}

// HasRunAt is RunsAt for a probe that may have stopped.
func (t *Table) HasRunAt(network string, a netip.Addr) bool {
	return len(t.owners().owners[netRange{network, api.Range(a)}]) > 0
}
