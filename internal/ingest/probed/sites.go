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
			all[at.network].add(at.prefix, interval{probes[i].Since, hop.Forever})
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
func (t *Table) Watches(network string, a netip.Addr) bool { return t.siteOf(network, a) != interval{} }

func (t *Table) siteOf(network string, a netip.Addr) interval {
	if rs := t.sites()[network]; rs != nil {
		return (&finder{ranges: rs}).find(keyOf(a))
	}
	return interval{}
}

// BeforeProbe returns the part of a lease in which the fleet had probes, and the machine that now has its address had none yet.
// Those that start within Slack of each other count as starting together.
func (t *Table) BeforeProbe(network string, a netip.Addr, heldSince hop.Time) progress.Span {
	return t.before(t.siteOf(network, a).since, heldSince)
}

func (t *Table) before(probedSince, heldSince hop.Time) progress.Span {
	if from := max(heldSince, t.firstSince); probedSince.Add(-Slack) > from {
		return progress.Span{From: from, To: probedSince}
	}
	return progress.Span{}
}

// RunsAt reports whether an address is that of a machine whose probe has not stopped. A guest's host does not count.
func (t *Table) RunsAt(network string, a netip.Addr) bool {
	return slices.ContainsFunc(t.owners().owners[netRange{network, api.Range(a)}], func(p *Probe) bool { return !p.Stopped })
}

// BeforeOwnProbe returns the time in which the fleet had probes, and none had yet run on the machine with this address. A guest's host does not count.
func (t *Table) BeforeOwnProbe(network string, a netip.Addr) progress.Span {
	since := hop.Forever
	for _, p := range t.owners().owners[netRange{network, api.Range(a)}] {
		since = min(since, p.Since)
	}
	if since == hop.Forever {
		return progress.Span{To: since}
	}
	return t.before(since, 0)
}
