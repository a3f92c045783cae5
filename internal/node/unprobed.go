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

// Unprobed is as in query.Node.
func (n *Node) Unprobed(service string, hasCallers bool, asked progress.Span) (hidden bool, machine string) {
	known, leases := n.probes.gathered.Load(), n.Leases()
	if known == nil || leases == nil || known.IsEmpty() || hasCallers && known.unprobedMachine() == "" {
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
	return hidden || !p.watched, known.unprobedMachine()
}

// findUnprobedMachine returns the first by name of the machines that leases show, and at none of whose addresses a probe runs.
func (n *Node) findUnprobedMachine(probes *probed.Table) (first string) {
	leases := n.Leases()
	if leases == nil {
		return ""
	}
	names, hasProbe := leases.Names(), map[hop.ServiceID]bool{}
	clock, _ := cluster{n}.Clock()
	for a, machine := range leases.HeldBy(func(s hop.ServiceID) bool { return kubename.IsNode(names.Name(s)) }, clock) {
		hasProbe[machine] = hasProbe[machine] || probes.RunsAt(leases.NetworkName(a.Network), a.IP.Netip())
	}
	for machine, has := range hasProbe {
		if name := names.Name(machine); !has && (first == "" || name < first) {
			first = name
		}
	}
	return first
}
