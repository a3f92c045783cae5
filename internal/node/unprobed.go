package node

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/kubename"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A presence says whether a service has addresses on machines with a probe, and others.
type presence struct {
	watched, unwatched bool
	// beforeProbes covers the times at which it held one of the former, and that machine had no probe yet.
	beforeProbes progress.Span
}

// KnowsProbes is as in query.Node.
func (n *Node) KnowsProbes() bool { return n.probes.gathered.Load() != nil }

// HasProbes is as in query.Node.
func (n *Node) HasProbes() bool {
	known := n.probes.gathered.Load()
	return known != nil && !known.IsEmpty()
}

// Unprobed is as in query.Node.
func (n *Node) Unprobed(service string, hasCallers bool, asked progress.Span) (hidden bool, machine string) {
	known, leases := n.probes.gathered.Load(), n.Leases()
	if known == nil || leases == nil || known.IsEmpty() {
		return false, ""
	}
	machine, stray := known.unprobed().first, known.strays[service]
	if machine == "" && stray.IsValid() {
		machine = "the machine that has " + stray.String()
	}
	if hasCallers && machine == "" {
		return false, ""
	}
	id, leased := leases.Service(service)
	cached, _ := known.presences.Load(service)
	p, found := cached.(presence)
	if leased && !found {
		clock, _ := cluster{n}.Clock()
		for a, since := range leases.HeldSince(id, clock) {
			has := passesOrIsRemote(leases, known.Table, a, known.Watches)
			before := known.BeforeProbe(leases.NetworkName(a.Network), a.IP.Netip(), since)
			p = presence{p.watched || has, p.unwatched || !has, p.beforeProbes.Hull(before)}
		}
		known.presences.Store(service, p)
	}
	hidden = max(p.beforeProbes.From, asked.From) < min(p.beforeProbes.To, asked.To)
	hidden = hidden || leased && !hasCallers && len(n.whenUnprobed(known, service, id).Within(asked.From, asked.To)) > 0
	if !p.unwatched && !stray.IsValid() {
		return hidden, ""
	}
	return hidden || !p.watched, machine
}

// BeforeProbes is as in query.Node.
func (n *Node) BeforeProbes() map[string]progress.Span {
	known := n.probes.gathered.Load()
	if known == nil || known.IsEmpty() {
		return nil
	}
	return known.unprobed().beforeProbes
}

// pastProbes is what a node needs to keep the control log's record of unprobed services. Every node searches, since any may come to lead.
type pastProbes struct {
	probed.History
	news atomic.Pointer[control.UnprobedSearch]
	// searchedAt belongs to the probes' executor.
	searchedAt hop.Time
}

// searchUnprobed takes a reading of the machines. Only final time is recorded, since a probe that is cut off may yet describe an address.
func (n *Node) searchUnprobed(probes *probed.Table, view *control.View, every time.Duration, clock hop.Time) {
	past, leases := &n.probes.past, n.Leases()
	if leases == nil {
		return
	}
	past.Add(probes, clock, every, leases.Horizon())
	if clock < past.searchedAt || clock >= past.searchedAt.Add(every) {
		past.searchedAt = clock
		past.news.Store(past.Search(leases, view, func(hop.ServiceID) bool { return true }, view.FinalBefore).News(view.Unprobed))
	}
}

// whenUnprobed returns a service's record, with what the control log has yet to be told.
func (n *Node) whenUnprobed(known *gathered, service string, id hop.ServiceID) progress.Spans {
	cached, _ := known.wasUnprobed.Load(service)
	spans, found := cached.(progress.Spans)
	if view, leases := n.View(), n.Leases(); !found && view != nil && leases != nil {
		spans = n.probes.past.Search(leases, view, func(s hop.ServiceID) bool { return s == id }, view.FixedBefore).Revise(view.Unprobed, service)
		known.wasUnprobed.Store(service, spans)
	}
	return spans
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
		hasProbe[machine] = hasProbe[machine] || passesOrIsRemote(leases, probes, a, probes.RunsAt)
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

// passesOrIsRemote reports whether an address passes a test for a probe. Another region's always does, since only that region knows its probe.
func passesOrIsRemote(leases *lease.Table, probes *probed.Table, a address.Address, test func(string, netip.Addr) bool) bool {
	ip, network := a.IP.Netip(), leases.NetworkName(a.Network)
	return network == "" && slices.ContainsFunc(probes.Elsewhere, func(r netip.Prefix) bool { return r.Contains(ip) }) || test(network, ip)
}
