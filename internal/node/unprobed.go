package node

import (
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/kubename"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/ingest/probed"
)

// A presence says whether a service has addresses on machines with a probe, and others.
type presence struct {
	watched, unwatched bool
	// beforeProbes covers the times at which it held one of the former, and that machine had no probe yet.
	beforeProbes progress.Span
}

// KnowsProbes is as in query.Node.
func (n *Node) KnowsProbes() bool { return n.probes.gathered.Load() != nil }

// Unprobed is as in query.Node.
func (n *Node) Unprobed(service string, hasCallers bool, asked progress.Span) (hidden bool, machine string) {
	known, leases := n.probes.gathered.Load(), n.Leases()
	if known == nil || leases == nil || known.IsEmpty() || hasCallers && known.unprobed().first == "" {
		return false, ""
	}
	id, leased := leases.Service(service)
	cached, _ := known.presences.Load(service)
	p, found := cached.(presence)
	if leased && !found {
		clock, _ := cluster{n}.Clock()
		for a, since := range leases.HeldSince(id, clock) {
			network, ip := leases.NetworkName(a.Network), a.IP.Netip()
			has := known.Watches(network, ip)
			p = presence{p.watched || has, p.unwatched || !has, p.beforeProbes.Hull(known.BeforeProbe(network, ip, since))}
		}
		known.presences.Store(service, p)
	}
	hidden = max(p.beforeProbes.From, asked.From) < min(p.beforeProbes.To, asked.To)
	if !p.unwatched {
		return hidden, ""
	}
	return hidden || !p.watched, known.unprobed().first
}

// BeforeProbes is as in query.Node.
func (n *Node) BeforeProbes() map[string]progress.Span {
	known := n.probes.gathered.Load()
	if known == nil || known.IsEmpty() {
		return nil
	}
	return known.unprobed().beforeProbes
}

// unprobedMachines are those that leases show, and at none of whose addresses a probe runs.
type unprobedMachines struct {
	// first is the first by name.
	first string
	// beforeProbes is as in query.Node, and so has machines that have a probe by now.
	beforeProbes map[string]progress.Span
}

func (n *Node) findUnprobedMachines(probes *probed.Table) (found unprobedMachines) {
	leases := n.Leases()
	if leases == nil {
		return found
	}
	names, hasProbe, before := leases.Names(), map[hop.ServiceID]bool{}, map[hop.ServiceID]progress.Span{}
	clock, _ := cluster{n}.Clock()
	for a, machine := range leases.HeldBy(func(s hop.ServiceID) bool { return kubename.IsNode(names.Name(s)) }, clock) {
		network, ip := leases.NetworkName(a.Network), a.IP.Netip()
		hasProbe[machine] = hasProbe[machine] || probes.RunsAt(network, ip)
		span := probes.BeforeOwnProbe(network, ip)
		if other, seen := before[machine]; !seen || span.To < other.To {
			before[machine] = span
		}
	}
	found.beforeProbes = map[string]progress.Span{}
	for machine, has := range hasProbe {
		name := names.Name(machine)
		if !has && (found.first == "" || name < found.first) {
			found.first = name
		}
		if !before[machine].Empty() {
			found.beforeProbes[name] = before[machine]
		}
	}
	return found
}
