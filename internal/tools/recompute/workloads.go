package recompute

import (
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
)

// Labels are those of a lease that may name the cause of an outage.
type Labels struct{ Node, Zone, Version string }

// A labelling gives a workload's claim its labels from a time on.
type labelling struct {
	Claim
	Labels
	since int64
}

// A Workload is a time [From, Until) in which a service held an IP. Its times are Unix nanoseconds.
type Workload struct {
	Labels
	IP          netip.Addr
	From, Until int64
}

// labelsAt returns those that a claim last got by a time. Among the copies of one acquire, the greatest of each wins.
func (h *history) labelsAt(c Claim, t int64) (l Labels) {
	latest := int64(-1)
	for _, e := range h.labellings {
		switch {
		case e.Claim != c || e.since > t || e.since < latest:
		case e.since > latest:
			l, latest = e.Labels, e.since
		default:
			l = Labels{max(l.Node, e.Node), max(l.Zone, e.Zone), max(l.Version, e.Version)}
		}
	}
	return l
}

// Workloads completes the leases, and returns each service's, in no order. It leaves out ranges, and virtual IPs that are on no machine.
func (m *Map) Workloads() map[string][]Workload {
	m.LeasesComplete()
	all := map[string][]Workload{}
	for at, h := range m.leases {
		instants := append(slices.Clone(h.instants), never)
		for i, t := range instants[:len(instants)-1] {
			claims := h.claimsAt(t)
			if !at.prefix.IsSingleIP() || t == never || len(claims) != 1 {
				continue
			}
			if l := h.labelsAt(claims[0], t); claims[0].Role != api.RoleFront || l.Node != "" {
				all[claims[0].Service] = append(all[claims[0].Service], Workload{l, at.prefix.Addr(), t, instants[i+1]})
			}
		}
	}
	return all
}

// An IPRow names a window's failed flows to one port of a workload.
type IPRow struct {
	Callee Stop
	IP     netip.Addr
}

// FailedByIP completes the leases, and returns the failed flows of the window that starts at a Unix second. It needs CountPorts.
func (m *Map) FailedByIP(start int64) map[IPRow]int64 {
	m.LeasesComplete()
	rows := map[IPRow]int64{}
	for h, flows := range m.hops[start] {
		if h.kind == byPort && h.ip.IsValid() {
			rows[IPRow{Stop{Service: h.callee.service, Role: h.callee.role, Port: h.port}, h.ip}] += flows
		}
	}
	return rows
}
