package node

import (
	"cmp"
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

// HasProbes is as in query.Node.
func (n *Node) HasProbes() bool {
	known := n.probes.gathered.Load()
	return known != nil && !known.IsEmpty()
}

// Unprobed is as in query.Node.
func (n *Node) Unprobed(service string, hasCallers bool, asked progress.Span) (hidden bool, machine string) {
	known, leases := n.probes.gathered.Load(), n.Leases()
	if known != nil && known.strays[service].IsValid() {
		return false, cmp.Or(known.unprobedMachine, "the machine that has "+known.strays[service].String())
	}
	if known == nil || leases == nil || known.IsEmpty() || hasCallers && known.unprobedMachine == "" {
		return false, ""
	}
	id, leased := leases.Service(service)
	cached, _ := known.unprobed.Load(service)
	p, found := cached.(presence)
	if leased && !found {
		clock, _ := cluster{n}.Clock()
		for a, since := range leases.HeldSince(id, clock) {
			has := passesOrIsRemote(leases, known.Table, a, known.Watches)
			before := known.BeforeProbe(leases.NetworkName(a.Network), a.IP.Netip(), since)
			p = presence{p.watched || has, p.unwatched || !has, p.beforeProbes.Hull(before)}
		}
		known.unprobed.Store(service, p)
	}
	hidden = max(p.beforeProbes.From, asked.From) < min(p.beforeProbes.To, asked.To)
	hidden = hidden || leased && !hasCallers && len(n.whenUnprobed(known, service, id).Within(asked.From, asked.To)) > 0
	if !p.unwatched {
		return hidden, ""
	}
	return hidden || !p.watched, known.unprobedMachine
}

// pastProbes is what a node needs to keep the control log's record of unprobed services. Every node searches, since any may come to lead.
type pastProbes struct {
	probed.History
	news atomic.Pointer[control.UnprobedSearch]
	// searchedAt belongs to the probes' lane.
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

// findUnprobedMachine returns the first by name of the machines that leases show, and at none of whose addresses a probe runs.
func (n *Node) findUnprobedMachine(probes *probed.Table) (first string) {
	leases := n.Leases()
	if leases == nil || probes.IsEmpty() {
		return ""
	}
	names, hasProbe := leases.Names(), map[hop.ServiceID]bool{}
	clock, _ := cluster{n}.Clock()
	for a, machine := range leases.HeldBy(func(s hop.ServiceID) bool { return kubename.IsNode(names.Name(s)) }, clock) {
		hasProbe[machine] = hasProbe[machine] || passesOrIsRemote(leases, probes, a, probes.RunsAt)
	}
	for machine, has := range hasProbe {
		if name := names.Name(machine); !has && (first == "" || name < first) {
			first = name
		}
	}
	return first
}

// passesOrIsRemote reports whether an address passes a test for a probe. Another region's always does, since only that region knows its probe.
func passesOrIsRemote(leases *lease.Table, probes *probed.Table, a address.Address, test func(string, netip.Addr) bool) bool {
	ip, network := a.IP.Netip(), leases.NetworkName(a.Network)
	return network == "" && slices.ContainsFunc(probes.Elsewhere, func(r netip.Prefix) bool { return r.Contains(ip) }) || test(network, ip)
}
